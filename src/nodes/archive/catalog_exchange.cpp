#include "nodes/archive/catalog_exchange.h"

namespace peerex {
namespace {

constexpr std::int64_t kPollIntervalSteps = 100;
constexpr std::int64_t kRetryIntervalSteps = 20;
constexpr std::int64_t kPeerTimeoutSteps = 300;
constexpr std::int64_t kRescanDelaySteps = 5000;
/// One page for each round trip would be slower than a storm of triggers in 40 units changes the catalog.
constexpr int kMaxPagesPerQuery = 16;
/// A reader that is further behind needs over 0.25 s, and gets a preview.
constexpr std::uint64_t kMinPreviewLag = 8192;
constexpr int kPreviewPagesPerQuery = 4;
/// The after_revision of a preview's pages. They are not repeated after a loss, because the reader gets them anyway.
constexpr std::uint64_t kPreviewRevision = UINT64_MAX;

std::size_t get_page_entry_count(const NetworkConfig& network) {
  return (network.max_payload_bytes - sizeof(FrameHeader) - sizeof(RepairMessage<CatalogPage>)) / sizeof(CatalogEntry);
}

}  // namespace

std::vector<CatalogEntry> CatalogExchange::step() {
  std::vector<CatalogEntry> entries;
  ++step_count_;
  if (plant_.layout.archive_count == 1) {
    has_caught_up_ = true;
    return entries;
  }
  for_each_repair_message<CatalogQuery>(participant_,
                                        [this](const CatalogQuery& query, const MessageInfo&) { answer_query(query); });
  for_each_repair_message<CatalogPage>(
      participant_, [&](const CatalogPage& page, const MessageInfo& info) { receive_page(page, info, entries); });
  if (step_count_ >= query_step_ && write_repair_message(participant_, CatalogQuery{peer_revision_})) {
    query_step_ = step_count_ + kRetryIntervalSteps;
  }
  has_caught_up_ |= step_count_ >= kPeerTimeoutSteps && !is_peer_reachable();
  return entries;
}

void CatalogExchange::schedule_rescan() { rescan_step_ = std::min(rescan_step_, step_count_ + kRescanDelaySteps); }

void CatalogExchange::answer_query(const CatalogQuery& query) {
  const std::size_t page_size = get_page_entry_count(plant_.network);
  CatalogPage page{query.after_revision, query.after_revision};
  if (query.after_revision == 0) preview_revision_ = catalog_.get_last_revision() + 1;
  const bool has_preview = preview_revision_ > kMinPreviewLag &&
                           preview_revision_ - kMinPreviewLag > query.after_revision &&
                           catalog_.get_last_revision() < preview_revision_ + kMinPreviewLag;
  if (has_preview) send_preview();
  for (int page_count = has_preview ? kPreviewPagesPerQuery : 0; page_count < kMaxPagesPerQuery; ++page_count) {
    page.after_revision = page.last_revision;
    std::vector<CatalogEntry> entries;
    while (entries.size() < page_size) {
      const CatalogRecord* record = catalog_.find_next_revision(page.last_revision);
      if (record == nullptr) break;
      entries.push_back(record->entry);
      page.last_revision = record->revision;
    }
    if (!write_repair_message(participant_, page, std::as_bytes(std::span(entries))) || entries.size() < page_size)
      return;
  }
}

void CatalogExchange::send_preview() {
  for (int page_count = 0; page_count < kPreviewPagesPerQuery; ++page_count) {
    std::vector<CatalogEntry> entries;
    std::uint64_t revision = preview_revision_;
    while (entries.size() < get_page_entry_count(plant_.network)) {
      const CatalogRecord* record = catalog_.find_previous_revision(revision);
      if (record == nullptr) break;
      entries.push_back(record->entry);
      revision = record->revision;
    }
    if (entries.empty() ||
        !write_repair_message(participant_, CatalogPage{kPreviewRevision}, std::as_bytes(std::span(entries))))
      return;
    preview_revision_ = revision;
  }
}

void CatalogExchange::receive_page(const CatalogPage& page, const MessageInfo& info,
                                   std::vector<CatalogEntry>& entries) {
  if (std::exchange(peer_incarnation_, info.incarnation) != info.incarnation) peer_revision_ = 0;
  reachable_until_step_ = step_count_ + kPeerTimeoutSteps;
  if (page.after_revision != peer_revision_ && page.after_revision != kPreviewRevision) return;
  for (std::size_t offset = 0; offset < info.tail.size(); offset += sizeof(CatalogEntry)) {
    if (const auto entry = decode_entry(info.tail.subspan(offset), get_widest_layout(plant_.layout)))
      entries.push_back(*entry);
  }
  if (page.after_revision == kPreviewRevision) return;
  peer_revision_ = page.last_revision;
  // A busy peer may never have an empty page.
  const bool is_last_page = info.tail.size() < get_page_entry_count(plant_.network) * sizeof(CatalogEntry);
  has_caught_up_ |= is_last_page;
  if (is_last_page && step_count_ >= rescan_step_) {
    rescan_step_ = kNever;
    peer_revision_ = 0;
  }
  query_step_ = step_count_ + (info.tail.empty() ? kPollIntervalSteps : 0);
}

}  // namespace peerex
