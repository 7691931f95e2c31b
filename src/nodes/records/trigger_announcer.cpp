#include "nodes/records/trigger_announcer.h"

#include <algorithm>
#include "core/state_archive.h"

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
/// A node that forgot a trigger as soon as it is settled would adopt it again from a peer that does not know that yet.
constexpr std::ptrdiff_t kMaxSettledTriggerCount = 128;
/// An announcement always has this many of the newest triggers. The oldest unsettled ones have the rest of it.
constexpr std::ptrdiff_t kNewestTriggerCount = kMaxAnnouncedTriggerCount / 2;

}  // namespace

TriggerAnnouncer::TriggerAnnouncer(const BootContext& context, NodeCore& core)
    : core_(core),
      is_sensor_(context.plant.layout.get_role(context.node) == NodeRole::kSensor),
      node_(context.node),
      unit_(context.plant.layout.get_unit(context.node)),
      layout_(context.plant.layout),
      holdoff_cycles_(get_trigger_holdoff_cycles(context.plant)),
      post_trigger_cycles_(get_post_trigger_cycles(context.plant)) {
  triggers_.reserve(kMaxTriggerCount);
}

void TriggerAnnouncer::receive_messages(Cycle own_cycle) {
  Reader<RecordCredit>(core_.get_participant()).for_each([this](const RecordCredit& credit, const MessageInfo&) {
    const bool is_settled = credit.kind == CreditKind::kTriggerSettled;
    if (!is_settled && credit.kind != CreditKind::kTriggerAccepted) return;
    add_trigger(credit.key.trigger_cycle, is_settled ? TriggerState::kSettled : TriggerState::kAccepted);
    // An archive that works through a backlog cannot confirm the triggers that wait for their announcement.
    if (!is_settled || has_backlog_) extend_deadlines();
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
    if (state == TriggerState::kAccepted || std::ranges::any_of(triggers_, is_related)) {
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
  const Trigger proposal{.cycle = cycle,
                         .earliest_cycle = std::min(previous_cycle_ + 1, cycle),
                         .deadline_step = get_step() + kProposalTimeoutSteps};
  if (std::ranges::none_of(triggers_, [&](const Trigger& known) { return is_covered_by(proposal, known.cycle); }))
    insert_trigger(proposal);
}

bool TriggerAnnouncer::has_trigger_near(Cycle cycle) const {
  return std::ranges::any_of(triggers_, [&](const Trigger& trigger) { return is_covered_by(trigger, cycle); });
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
    if (state != TriggerState::kSettled || std::exchange(known->state, state) == state) return;
    timer_step_ = get_step();
    if (has_backlog_) {
      repeat_steps_ = kMinRepeatSteps;
      schedule_announcement(repeat_steps_ + node_ % kJitterSteps);
    }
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

void TriggerAnnouncer::insert_trigger(const Trigger& trigger) {
  if (triggers_.size() == kMaxTriggerCount ||
      std::ranges::count_if(triggers_, &Trigger::is_settled) >= kMaxSettledTriggerCount) {
    const auto settled = std::ranges::find_if(triggers_, &Trigger::is_settled);
    triggers_.erase(settled != triggers_.end() ? settled : triggers_.begin());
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
  const bool is_full = triggers_.size() == kMaxTriggerCount && std::ranges::none_of(triggers_, &Trigger::is_settled);
  if (std::exchange(is_full_, is_full) != is_full) core_.set_alarm(Alarm::kCapacityExceeded, node_, is_full);
  core_.set_alarm(Alarm::kRecordLost, node_,
                  is_sensor_ && std::ranges::count(triggers_, TriggerState::kExpired, &Trigger::state) > 0);
}

void TriggerAnnouncer::run_timers(StepOutput& output) {
  timer_step_ = kNever;
  for (Trigger& trigger : triggers_) timer_step_ = std::min(timer_step_, advance_trigger(trigger, output));
  update_alarms();
  if (get_step() >= announcement_step_) announce_triggers();
  timer_step_ = std::min(timer_step_, announcement_step_);
}

void TriggerAnnouncer::announce_triggers() {
  TriggerList list;
  StaticVector<Cycle, kMaxAnnouncedTriggerCount> cycles;
  const auto older = std::span(triggers_).first(std::max(std::ssize(triggers_) - kNewestTriggerCount, 0L));
  const std::ptrdiff_t older_settled_count = std::ranges::count_if(older, &Trigger::is_settled);
  std::ptrdiff_t older_slot_count = kMaxAnnouncedTriggerCount - kNewestTriggerCount;
  has_backlog_ = std::ssize(older) - older_settled_count > older_slot_count;
  // The oldest settled triggers give way first, and then the newest unsettled ones among `older`.
  std::ptrdiff_t skip_count = std::ssize(older) - older_slot_count;
  for (const Trigger& trigger : triggers_) {
    if (&trigger < older.data() + older.size() &&
        ((trigger.is_settled() && skip_count-- > 0) || older_slot_count-- <= 0)) {
      continue;
    }
    // The other sensors' rings are overwriting the samples of this proposal.
    if (is_sensor_ && !trigger.is_accepted()) repeat_steps_ = kMinRepeatSteps;
    // A controller can see the trigger contact one cycle before the sensors do, so it lets them go first.
    if (!is_sensor_ && trigger.state == TriggerState::kProposed) continue;
    list.states[cycles.size()] = trigger.state;
    cycles.push_back(trigger.cycle);
  }
  const ByteView tail = std::as_bytes(std::span(cycles.data(), cycles.size()));
  if (!cycles.empty() && !Writer<TriggerList>(core_.get_participant()).write_with_tail(list, tail)) return;
  const bool is_settled = std::ranges::all_of(triggers_, &Trigger::is_settled);
  announcement_step_ = get_step() + (is_settled ? kSettledRepeatSteps : repeat_steps_) + node_ % kJitterSteps;
  repeat_steps_ = std::min(2 * repeat_steps_, kMaxRepeatSteps);
}

template <typename Archive>
void TriggerAnnouncer::serialize(Archive& archive) {
  archive(timer_step_, previous_cycle_, has_changed_, is_full_, has_backlog_, announcement_step_, repeat_steps_,
          acceptance_step_, triggers_);
  archive.require(triggers_.size() <= kMaxTriggerCount, "a node has too many triggers");
  for (const Trigger& trigger : triggers_)
    archive.require(is_valid_counter(trigger.cycle) && trigger.state <= TriggerState::kExpired, "a trigger is invalid");
}
PEEREX_INSTANTIATE_SERIALIZE(TriggerAnnouncer);

}  // namespace peerex
