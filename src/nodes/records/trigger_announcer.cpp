#include "nodes/records/trigger_announcer.h"

#include <algorithm>

namespace peerex {
namespace {

constexpr std::int64_t kProposalTimeoutSteps = 20;
/// Allows for five announcements, each of which a working archive answers.
constexpr std::int64_t kArchiveTimeoutSteps = 1500;
constexpr std::int64_t kMinRepeatSteps = 16;
/// Settled triggers are repeated too, so that archives which all lost their disks report the records as lost.
constexpr std::int64_t kMaxRepeatSteps = 256;
constexpr std::int64_t kSettledRepeatSteps = 1024;
/// Spreads the announcements of all units, which would otherwise fill the archives' receive queues in one step.
constexpr std::int64_t kJitterSteps = 31;
constexpr std::size_t kMaxDeferredEventCount = 4096;
constexpr std::size_t kMaxEvictedTriggerCount = 4096;
/// Gives the other sensors time to find their own deferred event covered, before its trigger is evicted.
constexpr std::int64_t kDeferredProposalSteps = 32;

}  // namespace

TriggerAnnouncer::TriggerAnnouncer(const BootContext& context, NodeCore& core)
    : core_(core),
      is_sensor_(context.plant.layout.get_role(context.node) == NodeRole::kSensor),
      node_(context.node),
      unit_(context.plant.layout.get_unit(context.node)),
      layout_(context.plant.layout),
      holdoff_cycles_(get_trigger_holdoff_cycles(context.plant)),
      post_trigger_cycles_(get_post_trigger_cycles(context.plant)),
      deferred_cycles_(is_sensor_ ? kMaxDeferredEventCount : 0),
      evicted_cycles_(kMaxEvictedTriggerCount) {
  triggers_.reserve(kMaxTriggerCount);
}

void TriggerAnnouncer::receive_messages(Cycle own_cycle) {
  Reader<RecordCredit>(core_.get_participant()).for_each([this](const RecordCredit& credit, const MessageInfo&) {
    if (credit.kind == CreditKind::kTriggerAccepted) {
      add_trigger(credit.key.trigger_cycle, TriggerState::kAccepted);
      extend_deadlines();
    }
    if (credit.kind == CreditKind::kTriggerSettled) add_trigger(credit.key.trigger_cycle, TriggerState::kSettled);
  });
  Cycle proposed_cycle = kNever;
  Reader<TriggerList>(core_.get_participant()).for_each([&](const TriggerList& list, const MessageInfo& info) {
    const Cycle cycle = receive_list(list, info.tail);
    if (may_propose(layout_, info, own_cycle, holdoff_cycles_)) proposed_cycle = std::min(proposed_cycle, cycle);
  });
  if (proposed_cycle != kNever && may_accept(proposed_cycle)) add_trigger(proposed_cycle, TriggerState::kAccepted);
}

Cycle TriggerAnnouncer::receive_list(const TriggerList& list, ByteView cycles) {
  Cycle proposed_cycle = kNever;
  for_each_trigger(list, cycles, [&](Cycle cycle, TriggerState state) {
    if (state < TriggerState::kAccepted) {
      if (may_accept(cycle)) proposed_cycle = std::min(proposed_cycle, cycle);
      return;
    }
    // Adopting every settled or expired trigger would bring back the ones that this node has evicted.
    const auto is_related = [&](const Trigger& trigger) {
      return trigger.is_accepted() ? trigger.cycle == cycle : is_covered_by(trigger, cycle);
    };
    if (std::ranges::any_of(triggers_, is_related) ||
        (state == TriggerState::kAccepted && std::ranges::count(evicted_cycles_, cycle) == 0)) {
      // The sender may be the only node that reaches no archive.
      add_trigger(cycle, state == TriggerState::kExpired ? TriggerState::kAccepted : state);
    }
  });
  return proposed_cycle;
}

bool TriggerAnnouncer::may_accept(Cycle proposed_cycle) {
  for (const Trigger& trigger : triggers_) {
    if (std::abs(trigger.cycle - proposed_cycle) > holdoff_cycles_) continue;
    // Of two proposals the earlier one wins. In both cases the proposer lacks this node's list.
    if (trigger.is_accepted() || trigger.cycle < proposed_cycle) {
      if (is_sensor_) schedule_announcement(0);
      return false;
    }
  }
  return is_sensor_;
}

void TriggerAnnouncer::propose_trigger(Cycle cycle) {
  if (!is_sensor_ && get_step() - acceptance_step_ <= holdoff_cycles_) return;
  insert_proposal(cycle, std::min(previous_cycle_ + 1, cycle));
}

bool TriggerAnnouncer::has_trigger_near(Cycle cycle) const {
  return std::ranges::any_of(triggers_, [&](const Trigger& trigger) { return is_covered_by(trigger, cycle); });
}

bool TriggerAnnouncer::is_table_full() const {
  return triggers_.size() == kMaxTriggerCount && std::ranges::all_of(triggers_, [](const Trigger& trigger) {
           return trigger.state <= TriggerState::kAccepted;
         });
}

void TriggerAnnouncer::insert_proposal(Cycle cycle, Cycle earliest_cycle) {
  const Trigger proposal{
      .cycle = cycle, .earliest_cycle = earliest_cycle, .deadline_step = get_step() + kProposalTimeoutSteps};
  if (std::ranges::any_of(triggers_, [&](const Trigger& known) { return is_covered_by(proposal, known.cycle); }))
    return;
  if (is_table_full() && !deferred_cycles_.full() &&
      (deferred_cycles_.empty() || !is_covered_by(proposal, deferred_cycles_.back()))) {
    deferred_cycles_.push_back(cycle);
    timer_step_ = get_step();
  }
  insert_trigger(proposal);
}

void TriggerAnnouncer::propose_deferred_event() {
  if (get_step() < deferred_proposal_step_) return;
  deferred_proposal_step_ = get_step() + kDeferredProposalSteps;
  if (is_table_full()) return;
  insert_proposal(deferred_cycles_.front(), deferred_cycles_.front());
  deferred_cycles_.pop_front();
}

void TriggerAnnouncer::discard_proposals() {
  triggers_.erase(std::remove_if(triggers_.begin(), triggers_.end(), std::not_fn(&Trigger::is_accepted)),
                  triggers_.end());
}

bool TriggerAnnouncer::is_covered_by(const Trigger& proposal, Cycle trigger_cycle) const {
  return trigger_cycle >= proposal.earliest_cycle - holdoff_cycles_ &&
         trigger_cycle <= proposal.cycle + holdoff_cycles_;
}

void TriggerAnnouncer::add_trigger(Cycle cycle, TriggerState state) {
  if (!is_valid_counter(cycle)) return;
  const auto known = std::ranges::find(triggers_, cycle, &Trigger::cycle);
  if (known != triggers_.end() && known->is_accepted()) {
    if (state == TriggerState::kSettled && std::exchange(known->state, state) != state) timer_step_ = get_step();
    return;
  }
  // A controller's cycle follows its clock, which may be wrong, so it also relates events to triggers by its steps.
  acceptance_step_ = get_step();
  const auto is_replaced = [&](const Trigger& own) {
    return (!own.is_accepted() && is_covered_by(own, cycle)) || (!is_sensor_ && own.state == TriggerState::kProposed);
  };
  triggers_.erase(std::remove_if(triggers_.begin(), triggers_.end(), is_replaced), triggers_.end());
  insert_trigger({.cycle = cycle,
                  .earliest_cycle = cycle,
                  .deadline_step = get_step() + post_trigger_cycles_ + kArchiveTimeoutSteps,
                  .state = state});
}

void TriggerAnnouncer::extend_deadlines() {
  for (Trigger& trigger : triggers_) {
    if (trigger.is_accepted())
      trigger.deadline_step = std::max(trigger.deadline_step, get_step() + kArchiveTimeoutSteps);
  }
}

bool TriggerAnnouncer::evict_trigger() {
  auto evicted = std::ranges::find(triggers_, TriggerState::kSettled, &Trigger::state);
  if (evicted == triggers_.end()) {
    evicted = std::ranges::find(triggers_, TriggerState::kExpired, &Trigger::state);
    if (evicted == triggers_.end()) return false;
    evicted_cycles_.push_back(evicted->cycle);
  }
  triggers_.erase(evicted);
  return true;
}

void TriggerAnnouncer::restore_evicted_triggers() {
  for (; !evicted_cycles_.empty() && std::ranges::count(triggers_, TriggerState::kSettled, &Trigger::state) > 0;
       evicted_cycles_.pop_front()) {
    const Cycle cycle = evicted_cycles_.front();
    if (std::ranges::count(triggers_, cycle, &Trigger::cycle) > 0) continue;
    insert_trigger({.cycle = cycle, .earliest_cycle = cycle, .state = TriggerState::kExpired, .is_reported = true});
  }
}

void TriggerAnnouncer::insert_trigger(const Trigger& trigger) {
  if (triggers_.size() == kMaxTriggerCount && !evict_trigger()) {
    is_overflowing_ = true;
    core_.set_alarm(Alarm::kCapacityExceeded, node_, true);
    return;
  }
  triggers_.push_back(trigger);
  has_changed_ = true;
  timer_step_ = get_step();
  repeat_steps_ = kMinRepeatSteps;
  schedule_announcement(is_sensor_ ? 0 : node_ % kJitterSteps);
}

void TriggerAnnouncer::schedule_announcement(std::int64_t delay_steps) {
  announcement_step_ = std::min(announcement_step_, get_step() + delay_steps);
  timer_step_ = std::min(timer_step_, announcement_step_);
}

std::int64_t TriggerAnnouncer::advance_trigger(Trigger& trigger, StepOutput& output) {
  auto& notifications = output.notifications;
  if (notifications.size() + 1 + layout_.sensors_per_unit > notifications.capacity()) return get_step();
  if (trigger.is_accepted() && !std::exchange(trigger.is_reported, true)) {
    notifications.emplace_back(RecordObservation{.trigger_cycle = trigger.cycle, .unit = unit_});
  }
  if (trigger.state != TriggerState::kProposed && trigger.state != TriggerState::kAccepted) return kNever;
  if (get_step() < trigger.deadline_step) return trigger.deadline_step;
  if (trigger.state == TriggerState::kProposed) {
    trigger.state = TriggerState::kOverdue;
    has_changed_ = true;
    schedule_announcement(0);
    return kNever;
  }
  trigger.state = TriggerState::kExpired;
  for (int index = 0; index < layout_.sensors_per_unit; ++index) {
    const RecordKey key{unit_, static_cast<std::uint16_t>(index), 0, trigger.cycle};
    notifications.emplace_back(make_loss_report(layout_, key, RecordLossReason::kNotArchived));
  }
  return kNever;
}

void TriggerAnnouncer::update_alarms() {
  if (!is_table_full() && std::exchange(is_overflowing_, false))
    core_.set_alarm(Alarm::kCapacityExceeded, node_, false);
  core_.set_alarm(Alarm::kRecordLost, node_,
                  is_sensor_ && std::ranges::count(triggers_, TriggerState::kExpired, &Trigger::state) > 0);
}

void TriggerAnnouncer::run_timers(StepOutput& output) {
  if (!deferred_cycles_.empty()) propose_deferred_event();
  restore_evicted_triggers();
  timer_step_ = deferred_cycles_.empty() ? kNever : deferred_proposal_step_;
  for (Trigger& trigger : triggers_) timer_step_ = std::min(timer_step_, advance_trigger(trigger, output));
  update_alarms();
  if (get_step() >= announcement_step_) announce_triggers();
  timer_step_ = std::min(timer_step_, announcement_step_);
}

void TriggerAnnouncer::announce_triggers() {
  TriggerList list;
  StaticVector<Cycle, kMaxTriggerCount> cycles;
  bool is_settled = true;
  for (const Trigger& trigger : triggers_) {
    is_settled &= trigger.state == TriggerState::kSettled;
    // The other sensors' rings are overwriting the samples of this proposal.
    if (is_sensor_ && !trigger.is_accepted()) repeat_steps_ = kMinRepeatSteps;
    // A controller can see the trigger contact one cycle before the sensors do, so it lets them go first.
    if (!is_sensor_ && trigger.state == TriggerState::kProposed) continue;
    list.states[cycles.size()] = trigger.state;
    cycles.push_back(trigger.cycle);
  }
  const ByteView tail = std::as_bytes(std::span(cycles.data(), cycles.size()));
  if (!cycles.empty() && !Writer<TriggerList>(core_.get_participant()).write_with_tail(list, tail)) return;
  announcement_step_ = get_step() + (is_settled ? kSettledRepeatSteps : repeat_steps_) + node_ % kJitterSteps;
  repeat_steps_ = std::min(2 * repeat_steps_, kMaxRepeatSteps);
}

}  // namespace peerex
