#include "nodes/controller/setpoint_server.h"

#include <algorithm>

#include "core/request_id.h"
#include "nodes/messages/joint_order_message.h"

namespace peerex {
namespace {

using Phase = BindingCatchUp::Phase;

/// Covers a peer's discovery, a turn of each key range, and a sync.
int get_catch_up_timeout_cycles(const TimingConfig& timing) { return 16 + 2 * get_round_trip_cycles(timing); }

/// Stores the targets of this step's messages that have no order; see JointOrderMessage::status_cycle.
void store_announced_targets(const Participant& participant, SetpointStore& store) {
  Reader<JointOrderMessage>(participant).for_each([&](const JointOrderMessage& message, const MessageInfo&) {
    if (message.poll_number == JointOrderMessage::kPollNumber && message.status_cycle == kNoCycle)
      store.add_station_target(message.order.target);
  });
}

}  // namespace

SetpointServer::SetpointServer(const BootContext& context, NodeCore& core, Replica& replica, SetpointStore& store,
                               StampComparator& stamps)
    : core_(&core),
      replica_(&replica),
      store_(&store),
      stamps_(&stamps),
      node_(context.node),
      first_controller_(node_ - context.plant.layout.get_role_index(node_)),
      config_(&context.plant.units[context.plant.layout.get_unit(node_)].regulator),
      bindings_(std::make_unique<Bindings>(Bindings{{store, std::size_t{node_} - first_controller_, context.incarnation,
                                                     get_catch_up_timeout_cycles(context.plant.timing)},
                                                    BindingAcceptor(store),
                                                    EpochRateLimiter(context.plant.timing)})) {}

void SetpointServer::serve_frames() {
  const Participant& participant = core_->get_participant();
  Reader<BindingTransfer>(participant).for_each([this](const BindingTransfer& transfer, const MessageInfo& info) {
    handle_transfer(transfer, info);
  });
  if (is_recovering_) [[unlikely]]
    advance_recovery();

  // All writes precede all replies, so that a read sees the other gateway's write of the same cycle.
  const Reader<SetpointPoll> polls(participant);
  polls.for_each([this](const SetpointPoll& poll, const MessageInfo& info) { apply_poll(poll, info); });
  if (const PeerState& state = replica_->get_state(); state.is_driving()) {
    store_->set_setpoint(state.target);
    store_->set_absences(state.absent_mask, state.missed_version);
    if (state.target.mode == ControlMode::kHold) [[unlikely]] {
      store_->set_held_reference(
          std::clamp(state.regulator[kVoltageReferenceIndex], config_->setpoint_min_pu, config_->setpoint_max_pu));
    }
    if (replica_->is_setpoint_restored()) [[unlikely]]
      store_->mark_restored();
    update_stamp(state.target.version, nullptr);
  }
  store_->submit_writes();
  polls.for_each([this](const SetpointPoll& poll, const MessageInfo& info) { send_reply(poll, info); });

  update_alarm(Alarm::kDiskError, store_->has_disk_error(), has_disk_error_);
  update_alarm(Alarm::kSetpointRequired, replica_->is_setpoint_required() || store_->get_header().is_restored,
               is_setpoint_required_);
}

void SetpointServer::handle_transfer(const BindingTransfer& transfer, const MessageInfo& info) {
  const auto source_index = static_cast<std::size_t>(info.source - first_controller_);
  if (source_index >= kControllersPerUnit) return;
  if (transfer.kind != BindingTransfer::Kind::kQuery) {
    bindings_->catch_up.handle_page(source_index, {transfer, decode_items<BindingTransfer>(info.tail)});
    return;
  }
  const Cycle cycle = core_->get_participant().get_cycle();
  if (transfer.epoch == 0 && bindings_->epoch_limiter.must_defer_query(source_index, cycle)) return;
  if (transfer.epoch > store_->get_epoch()) bindings_->epoch_limiter.record_new_epoch(source_index, cycle);
  if (const auto page = bindings_->catch_up.answer_query(transfer)) {
    Writer<BindingTransfer>(core_->get_participant())
        .write_with_tail(page->header, encode_items(page->items), {.destination = info.source});
  }
}

void SetpointServer::advance_recovery() {
  BindingCatchUp& catch_up = bindings_->catch_up;
  Participant& participant = core_->get_participant();
  if (const std::optional<BindingTransfer> query = catch_up.advance_cycle())
    Writer<BindingTransfer>(participant).write(*query);

  const bool is_repaired = catch_up.get_phase() == Phase::kCaughtUp && store_->get_setpoint();
  update_alarm(Alarm::kStoreDamaged, store_->was_damaged() && !is_repaired, is_store_damaged_);
  is_recovering_ = !catch_up.is_finished() || is_store_damaged_;
}

void SetpointServer::apply_poll(const SetpointPoll& poll, const MessageInfo& info) {
  if (poll.poll_number == JointOrderMessage::kPollNumber)
    return store_announced_targets(core_->get_participant(), *store_);
  if (!replica_->is_write_gap()) apply_write(poll, info);
  if (bindings_->catch_up.get_phase() == Phase::kReadingEpochs) return;
  for (const Binding& proposal : decode_items<SetpointPoll>(info.tail)) {
    bindings_->acceptor.handle_proposal(proposal, info.incarnation);
    bindings_->epoch_limiter.record_proposal(core_->get_participant().get_cycle());
  }
}

void SetpointServer::apply_write(const SetpointPoll& poll, const MessageInfo& info) {
  const Setpoint setpoint = poll.get_write();
  const Cycle cycle = core_->get_participant().get_cycle();
  const bool is_in_lifespan = poll.write_cycle <= cycle && poll.write_cycle >= cycle - kSetpointLifespanCycles;
  if (setpoint.version == 0 || !is_in_lifespan || !is_valid_setpoint(*config_, setpoint.mode, setpoint.value_pu))
    return;
  if (replica_->get_state().is_driving()) {
    replica_->adopt_target(setpoint);
    // After the commit, a delayed poll can arrive when the peers already have the next setpoint.
    const bool is_committed = store_->get_header().is_committed && store_->get_setpoint() == setpoint;
    if (poll.is_new_version() && replica_->get_setpoint() == setpoint && !is_committed)
      update_stamp(setpoint.version, &info);
  } else if (replica_->is_setpoint_required()) {
    replica_->initialise_target(setpoint);
  } else {
    replica_->preview_setpoint(setpoint);
  }
}

void SetpointServer::send_reply(const SetpointPoll& poll, const MessageInfo& info) {
  const bool is_driving = replica_->get_state().is_driving();
  if (poll.poll_number == JointOrderMessage::kPollNumber || (!is_driving && !replica_->is_setpoint_required())) return;

  const Phase phase = bindings_->catch_up.get_phase();
  const std::uint64_t eviction_limit = store_->get_bindings().get_eviction_limit();
  SetpointReply reply{.gateway_incarnation = info.incarnation,
                      .poll_number = poll.poll_number,
                      .setpoint = replica_->get_setpoint(),
                      .synced_version = is_driving ? store_->get_synced_version() : 0,
                      .witnessed_version = replica_->get_witnessed_version(),
                      .bound_version = store_->get_bindings().get_highest_version(),
                      .is_complete = store_->is_complete(),
                      .pending_mask = bindings_->catch_up.get_pending_mask(),
                      .is_driving = is_driving,
                      .eviction_tag = eviction_limit != 0 ? make_version_tag(eviction_limit) : 0};
  SetpointReply::Items items;
  for (const Binding& proposal : decode_items<SetpointPoll>(info.tail)) {
    const std::optional<BindingVote> vote = bindings_->acceptor.get_vote(proposal.request_key, info.incarnation);
    if (!vote || phase == Phase::kReadingEpochs) break;
    reply.promised_mask |= static_cast<unsigned>(vote->is_promised) << items.size();
    reply.accepted_mask |= static_cast<unsigned>(vote->is_accepted) << items.size();
    items.push_back({vote->binding, vote->promised_ballot});
  }
  Writer<SetpointReply>(core_->get_participant())
      .write_with_tail(reply, encode_items(items), {.destination = info.source});
}

void SetpointServer::update_alarm(Alarm alarm, bool is_present, bool& was_present) {
  if (std::exchange(was_present, is_present) != is_present) [[unlikely]]
    core_->set_alarm(alarm, node_, is_present);
}

}  // namespace peerex
