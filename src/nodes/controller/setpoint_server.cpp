#include "nodes/controller/setpoint_server.h"

namespace peerex {

void SetpointServer::serve_polls() {
  const bool is_driving = replica_->get_state().is_driving();
  replicator_.exchange_pages();
  if (is_driving) store_->set_target(replica_->get_state().target);
  // All writes precede all replies, so that a read sees the other gateway's write of the same cycle.
  const Reader<SetpointPoll> polls(*participant_);
  polls.for_each([this](const SetpointPoll& poll, const MessageInfo& info) { apply_poll(poll, info); });
  // Before the catch-up, a new row can stand in for another entry that was lost with the disk.
  if (replicator_.is_caught_up()) store_->get_table().establish_rows();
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
  if (is_contended) return;
  replica_->adopt_target(write.target);
  store_->set_target(replica_->get_state().target);
}

void SetpointServer::send_reply(const SetpointPoll& poll, const MessageInfo& info) {
  if (!(replicator_.is_caught_up() && replica_->get_state().is_driving()) && !replica_->is_unit_blank()) return;

  const RequestTable& table = store_->get_table();
  static_assert(kMaxGatewayCount == 2);
  const RequestKeys& other_keys = polled_keys_[(info.source + 1) % kMaxGatewayCount];
  SetpointReply::Items items;
  for (const SetpointPoll::Item& item : decode_items<SetpointPoll>(info.tail)) {
    const RequestTable::Row* row = table.find_row(item.target.request_key);
    if (row != nullptr) {
      const bool is_settled = !replicator_.is_unsettled(*row);
      items.push_back({row->entry, is_settled && store_->is_synced(*row), is_settled && store_->is_entry_synced(*row)});
    } else if (std::ranges::count(other_keys, item.target.request_key) != 0) {
      items.push_back({.entry = {.request_key = item.target.request_key}});
    }
  }
  const SetpointReply reply{info.incarnation, poll.poll_number, replica_->get_setpoint().version,
                            replica_->get_fenced_version(), table.get_eviction_version()};
  Writer<SetpointReply>(*participant_).write_with_tail(reply, encode_items(items), {.destination = info.source});
}

}  // namespace peerex
