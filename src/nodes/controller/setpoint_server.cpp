#include "nodes/controller/setpoint_server.h"

#include <bit>

namespace peerex {
namespace {

/// Tables differ for a cycle or two whenever a write reaches the peers in different cycles.
constexpr int kRepairDelayCycles = 3;
/// A peer that hears nobody never gets an equal table. In this time it has sent its own twice.
constexpr int kCatchUpTimeoutCycles = kRepairDelayCycles + 2 * RequestTable::kCapacity / kMaxEntriesPerPage;

}  // namespace

void SetpointServer::compare_table_digest(std::size_t peer_index, std::uint64_t digest) {
  const RequestTable& table = store_->get_table();
  heard_peer_mask_ |= 1U << peer_index;
  if (digest != table.get_digest()) {
    has_table_mismatch_ = true;
    return;
  }
  if (std::exchange(compared_revision_, table.get_revision()) != table.get_revision()) equal_peer_mask_ = 0;
  equal_peer_mask_ |= 1U << peer_index;
  matched_peer_mask_ |= equal_peer_mask_;
  if (std::popcount(equal_peer_mask_) >= kQuorumSize - 1) confirmed_revision_ = compared_revision_;
}

void SetpointServer::serve_polls() {
  const bool is_driving = replica_->get_state().is_driving();
  merge_pages();
  send_page();
  update_catch_up();
  if (is_driving) store_->set_target(replica_->get_state().target);
  // All writes precede all replies, so that a read sees the other gateway's write of the same cycle.
  const Reader<SetpointPoll> polls(*participant_);
  polls.for_each([this](const SetpointPoll& poll, const MessageInfo& info) { apply_poll(poll, info); });
  if (is_driving) store_->sync_changes();
  polls.for_each([this](const SetpointPoll& poll, const MessageInfo& info) { send_reply(poll, info); });
}

void SetpointServer::apply_poll(const SetpointPoll& poll, const MessageInfo& info) {
  RequestKeys& keys = polled_keys_[info.source % kMaxGatewayCount];
  keys.clear();
  for (const SetpointPoll::Item& item : decode_items<SetpointPoll>(info.tail)) {
    apply_write(item, (poll.contended_mask >> keys.size() & 1U) != 0);
    keys.push_back(item.target.request_key);
  }
}

void SetpointServer::apply_write(const SetpointPoll::Item& write, bool is_contended) {
  const Setpoint& setpoint = write.target.setpoint;
  const Cycle cycle = participant_->get_cycle();
  const bool is_in_lifespan = write.read_cycle <= cycle && write.read_cycle >= cycle - kSetpointLifespanCycles;
  if (setpoint.version == 0 || !is_in_lifespan || !is_valid_setpoint(*config_, setpoint.mode, setpoint.value_pu))
    return;

  if (replica_->is_unit_blank()) {
    replica_->initialise_target(write.target);
    return;
  }

  // A request keeps the version under which it first arrived. The reply tells the gateway.
  const RequestTable::Row* row = store_->get_table().find_row(write.target.request_key);
  const RequestEntry entry = make_request_entry(write.target);
  if (row != nullptr && row->entry != entry) return;
  if (!replica_->get_state().is_driving()) {
    if (!is_contended) replica_->preview_setpoint(setpoint);
    return;
  }
  store_->get_table().insert_entry(entry);
  // The peers may acknowledge the request with a lower version. This one would then replace the requests in between.
  if (is_contended && (row == nullptr || row->revision > confirmed_revision_)) return;
  replica_->adopt_target(write.target);
  store_->set_target(replica_->get_state().target);
}

void SetpointServer::send_reply(const SetpointPoll& poll, const MessageInfo& info) {
  if (!(is_caught_up_ && replica_->get_state().is_driving()) && !replica_->is_unit_blank()) return;

  const RequestTable& table = store_->get_table();
  static_assert(kMaxGatewayCount == 2);
  const RequestKeys& other_keys = polled_keys_[(info.source + 1) % kMaxGatewayCount];
  SetpointReply::Items items;
  for (const SetpointPoll::Item& item : decode_items<SetpointPoll>(info.tail)) {
    const RequestTable::Row* row = table.find_row(item.target.request_key);
    if (row != nullptr) {
      items.push_back({row->entry, store_->is_synced(*row)});
    } else if (std::ranges::count(other_keys, item.target.request_key) != 0) {
      items.push_back({.entry = {.request_key = item.target.request_key}});
    }
  }
  const SetpointReply reply{info.incarnation, poll.poll_number, replica_->get_setpoint().version,
                            replica_->get_fenced_version(), table.get_eviction_version()};
  Writer<SetpointReply>(*participant_).write_with_tail(reply, encode_items(items), {.destination = info.source});
}

void SetpointServer::merge_entry(const RequestEntry& entry, bool is_confirmed) {
  // Concurrent attempts can give one request two versions. Only the one that reached a quorum can be acknowledged.
  RequestTable& table = store_->get_table();
  const RequestTable::Row* row = table.find_row(entry.request_key);
  if (row == nullptr || (row->revision <= confirmed_revision_) == is_confirmed) {
    table.insert_entry(entry);
  } else if (is_confirmed && row->entry != entry) {
    table.replace_entry(entry);
  }
}

void SetpointServer::update_catch_up() {
  // The disk may have lost requests that this controller vouched for. One of any two peers has each of them, unless
  // other disks were lost too, so the third peer counts whenever it is heard.
  is_caught_up_ = std::popcount(matched_peer_mask_) >= kQuorumSize - 1;
  for (unsigned mask = std::exchange(heard_peer_mask_, 0) & ~matched_peer_mask_; mask != 0; mask &= mask - 1) {
    std::uint8_t& cycle_count = unmatched_cycle_counts_[std::countr_zero(mask)];
    if (cycle_count == kCatchUpTimeoutCycles) continue;
    ++cycle_count;
    is_caught_up_ = false;
  }
}

void SetpointServer::merge_pages() {
  RequestTable& table = store_->get_table();
  Reader<RequestTablePage>(*participant_).for_each([&](const RequestTablePage& page, const MessageInfo& info) {
    if (page.table_digest == table.get_digest()) return;
    const RequestTablePage::Items entries = decode_items<RequestTablePage>(info.tail);
    for (std::size_t index = 0; index < entries.size(); ++index) {
      merge_entry(entries[index], (page.confirmed_mask >> index & 1U) != 0);
    }
  });
}

void SetpointServer::send_page() {
  const RequestTable& table = store_->get_table();
  // A controller that hears no peer may still be heard, and have the only copy of a request.
  const bool has_mismatch = std::exchange(has_table_mismatch_, false) || heard_peer_mask_ == 0;
  mismatch_cycle_count_ = has_mismatch ? std::min(mismatch_cycle_count_ + 1, kRepairDelayCycles) : 0;
  if (mismatch_cycle_count_ < kRepairDelayCycles || table.get_rows().empty()) return;

  const std::span<const RequestTable::Row> rows = table.get_rows();
  if (next_page_row_ >= rows.size()) next_page_row_ = 0;
  RequestTablePage page{table.get_digest()};
  RequestTablePage::Items entries;
  while (next_page_row_ < rows.size() && entries.size() < kMaxEntriesPerPage) {
    if (rows[next_page_row_].revision <= confirmed_revision_) page.confirmed_mask |= 1U << entries.size();
    entries.push_back(rows[next_page_row_++].entry);
  }
  Writer<RequestTablePage>(*participant_).write_with_tail(page, encode_items(entries));
}

}  // namespace peerex
