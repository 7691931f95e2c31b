#include "nodes/controller/table_replicator.h"

#include <bit>

namespace peerex {
namespace {

/// Tables differ for a cycle or two whenever a write reaches the peers in different cycles.
constexpr int kRepairDelayCycles = 3;
/// A peer that hears nobody never gets an equal table. In this time it has sent its own twice.
constexpr int kCatchUpTimeoutCycles = kRepairDelayCycles + 2 * RequestTable::kCapacity / kMaxEntriesPerPage;
/// After this many cycles lower provisional entries count too, because the others may never settle a dispute.
constexpr int kDisputeTimeoutCycles = 10;

}  // namespace

void TableReplicator::exchange_pages() {
  if (unsettled_cycle_count_ > 0) --unsettled_cycle_count_;
  update_catch_up();
  // A controller that hears no peer may still be heard, and have the only copy of a request.
  const bool has_mismatch = equal_peer_mask_ != heard_peer_mask_ || heard_peer_mask_ == 0;
  mismatch_cycle_count_ = has_mismatch ? std::min(mismatch_cycle_count_ + 1, kRepairDelayCycles) : 0;
  heard_peer_mask_ = equal_peer_mask_ = 0;

  bool has_different_page = false;
  Reader<RequestTablePage>(*participant_).for_each([&](const RequestTablePage& page, const MessageInfo& /*info*/) {
    has_different_page |= page.table_digest != table_->get_digest();
  });
  DisputedKeys disputed_keys;
  if (has_different_page) merge_pages(disputed_keys);
  dispute_cycle_count_ =
      has_mismatch ? std::min(dispute_cycle_count_ + int{!disputed_keys.empty()}, kDisputeTimeoutCycles) : 0;
  if (mismatch_cycle_count_ == kRepairDelayCycles || !disputed_keys.empty()) send_page(disputed_keys);
}

void TableReplicator::update_catch_up() {
  // The disk may have lost requests that this controller vouched for. One of any two peers has each of them, unless
  // other disks were lost too, so the third peer counts whenever it is heard.
  matched_peer_mask_ |= equal_peer_mask_;
  is_caught_up_ = std::popcount(matched_peer_mask_) >= kQuorumSize - 1;
  for (unsigned mask = heard_peer_mask_ & ~matched_peer_mask_; mask != 0; mask &= mask - 1) {
    std::uint8_t& cycle_count = unmatched_cycle_counts_[std::countr_zero(mask)];
    if (cycle_count == kCatchUpTimeoutCycles) continue;
    ++cycle_count;
    is_caught_up_ = false;
  }
}

TableReplicator::Pages TableReplicator::read_pages() const {
  // A peer counts once, however many of its pages arrive.
  std::array<std::optional<Page>, kControllersPerUnit> peer_pages;
  Reader<RequestTablePage>(*participant_).for_each([&](const RequestTablePage& header, const MessageInfo& info) {
    peer_pages[info.source % kControllersPerUnit] =
        Page{header, decode_items<RequestTablePage>(info.tail), info.cycle == participant_->get_cycle() - 1};
  });
  Pages pages;
  for (const std::optional<Page>& page : peer_pages) {
    if (page && pages.size() < Pages::capacity()) pages.push_back(*page);
  }
  return pages;
}

void TableReplicator::merge_pages(DisputedKeys& disputed_keys) {
  const Pages pages = read_pages();
  for (const Page& page : pages) {
    if (page.header.table_digest == table_->get_digest()) continue;
    for (const RequestEntry& entry : page.entries) {
      const RequestTable::Row* row = table_->find_row(entry.request_key);
      if (row == nullptr) {
        table_->insert_entry(entry);
      } else if (row->entry != entry && std::ranges::count(disputed_keys, entry.request_key) == 0 &&
                 disputed_keys.size() < DisputedKeys::capacity()) {
        disputed_keys.push_back(entry.request_key);
        resolve_dispute(*row, pages);
      }
    }
  }
}

void TableReplicator::resolve_dispute(const RequestTable::Row& row, const Pages& pages) {
  const bool has_timed_out = dispute_cycle_count_ == kDisputeTimeoutCycles;
  RequestEntries entries;
  if (!is_provisional(row)) entries.push_back(row.entry);
  for (const Page& page : pages) {
    const auto entry = std::ranges::find(page.entries, row.entry.request_key, &RequestEntry::request_key);
    if (entry == page.entries.end() || !page.is_timely) continue;
    const bool is_established = (page.header.provisional_mask >> (entry - page.entries.begin()) & 1U) == 0;
    // Without proof, the lower version wins: a retry with it cannot replace a newer request.
    if (is_established || (has_timed_out && *entry < row.entry)) entries.push_back(*entry);
  }
  // The entry may be acknowledged without this controller knowing. Only two peers that lack it rule that out.
  const std::size_t other_count = entries.size() - std::ranges::count(entries, row.entry);
  RequestEntry selected = row.entry;
  if (other_count > kControllersPerUnit - kQuorumSize) {
    selected = select_plurality(entries);
  } else if (is_provisional(row) && !entries.empty() && dispute_cycle_count_ >= kDisputeTimeoutCycles / 2) {
    // A peer with a lower entry never yields to this one.
    selected = std::min(selected, std::ranges::min(entries));
  }
  if (selected == row.entry) return;
  if (unsettled_cycle_count_ == 0) settled_revision_ = table_->get_revision();
  table_->replace_entry(selected);
  unsettled_cycle_count_ = kVoteWindowCycles;
}

void TableReplicator::send_page(const DisputedKeys& disputed_keys) {
  RequestTablePage page{table_->get_digest()};
  RequestTablePage::Items entries;
  const auto add_row = [&](const RequestTable::Row& row) {
    if (is_provisional(row)) page.provisional_mask |= 1U << entries.size();
    entries.push_back(row.entry);
  };
  // All peers answer a dispute in the next cycle, so its sender gets their entries together.
  for (const std::uint64_t key : disputed_keys) {
    if (const RequestTable::Row* row = table_->find_row(key)) add_row(*row);
  }
  const std::span<const RequestTable::Row> rows = table_->get_rows();
  if (next_page_row_ >= rows.size()) next_page_row_ = 0;
  while (next_page_row_ < rows.size() && entries.size() < kMaxEntriesPerPage) add_row(rows[next_page_row_++]);
  if (!entries.empty()) Writer<RequestTablePage>(*participant_).write_with_tail(page, encode_items(entries));
}

}  // namespace peerex
