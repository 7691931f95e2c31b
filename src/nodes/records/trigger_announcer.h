#pragma once

#include <vector>

#include "nodes/common/node_core.h"
#include "nodes/records/messages.h"

namespace peerex {

/// A node forgets its oldest unsettled trigger only for one more than this.
inline constexpr std::size_t kMaxTriggerCount = 4096;

/// Agrees on a unit's triggers and repeats them to the unit and the archives. Every sensor and controller embeds one.
///
/// An event that a node sees is only a proposal. It becomes a trigger when another node accepts it, and is dropped if
/// a known trigger lies within the hold-off, so a node that was cut off adds no second trigger for the same event.
/// Accepted triggers are never merged or withdrawn. If no archive settles or confirms one, the node reports its records
/// lost, and keeps announcing it. Does not allocate; O(1) in a step without trigger traffic.
class TriggerAnnouncer {
 public:
  struct Trigger {
    Cycle cycle = 0;
    /// A node that skipped steps knows only that its event lies in [earliest_cycle, cycle].
    Cycle earliest_cycle = 0;
    /// When a proposal becomes overdue, or an accepted trigger expires.
    std::int64_t deadline_step = 0;
    TriggerState state = TriggerState::kProposed;
    bool is_reported = false;

    [[nodiscard]] bool is_accepted() const { return state >= TriggerState::kAccepted; }
    [[nodiscard]] bool is_settled() const { return state == TriggerState::kSettled; }
  };

  TriggerAnnouncer(const BootContext& context, NodeCore& core);

  /// Call once in each step, between the core's begin_step() and end_step(). `has_event` proposes a trigger at
  /// `cycle`. Returns whether get_triggers() changed since the previous call.
  bool step(Cycle cycle, bool has_event, StepOutput& output) {
    const Participant& participant = core_.get_participant();
    if (!participant.get_accepted_frames(TriggerList::kTopic).empty() ||
        !participant.get_accepted_frames(RecordCredit::kTopic).empty()) {
      receive_messages(cycle);
    }
    if (!is_sensor_ && std::abs(cycle - previous_cycle_) > holdoff_cycles_) [[unlikely]] {
      discard_proposals();
    } else if (has_event) {
      propose_trigger(cycle);
    }
    previous_cycle_ = cycle;
    if (get_step() >= timer_step_) run_timers(output);
    return std::exchange(has_changed_, false);
  }

  /// Adds a trigger or advances its state. Raises capacity_exceeded if kMaxTriggerCount triggers have no outcome.
  void add_trigger(Cycle cycle, TriggerState state);

  /// Returns whether a trigger or proposal lies within the hold-off of `cycle`.
  [[nodiscard]] bool has_trigger_near(Cycle cycle) const;
  [[nodiscard]] std::span<const Trigger> get_triggers() const { return triggers_; }

  template <typename Archive>
  void serialize(Archive& archive);

 private:
  [[nodiscard]] std::int64_t get_step() const { return core_.get_participant().get_step(); }
  void receive_messages(Cycle own_cycle);
  /// Returns the earliest proposal of the list that this node may accept, or kNever.
  Cycle receive_list(const TriggerList& list, ByteView cycles);
  [[nodiscard]] bool may_accept(Cycle proposed_cycle);
  void propose_trigger(Cycle cycle);
  /// After a long gap or a clock step a controller cannot tell when the contact closed, and it has no samples to keep.
  void discard_proposals();
  [[nodiscard]] bool is_covered_by(const Trigger& proposal, Cycle trigger_cycle) const;
  void insert_trigger(const Trigger& trigger);
  void extend_deadlines();
  /// Applies the trigger's timeout and reports it. Returns the step in which to call it again, or kNever.
  std::int64_t advance_trigger(Trigger& trigger, StepOutput& output);
  void update_alarms();
  void schedule_announcement(std::int64_t delay_steps);
  void run_timers(StepOutput& output);
  void announce_triggers();

  NodeCore& core_;
  std::int64_t timer_step_ = kNever;
  Cycle previous_cycle_ = kNever;
  bool has_changed_ = false;
  bool is_sensor_;
  bool is_full_ = false;
  /// The last announcement had no room for every unsettled trigger.
  bool has_backlog_ = false;
  NodeId node_;
  UnitId unit_;
  const Layout& layout_;
  Cycle holdoff_cycles_;
  Cycle post_trigger_cycles_;
  std::int64_t announcement_step_ = kNever;
  std::int64_t repeat_steps_ = 0;
  /// When this node last learned of an accepted trigger.
  std::int64_t acceptance_step_ = kNoCycle;
  /// At most kMaxTriggerCount, in the order of insertion. They are on the heap, which keeps the embedding node compact.
  std::vector<Trigger> triggers_;
};

/// A controller's proposal has the cycle of its clock, and no samples to confirm that. So it counts only if that clock
/// agrees with `own_cycle`.
[[nodiscard]] inline bool may_propose(const Layout& layout, const MessageInfo& sender, Cycle own_cycle,
                                      Cycle holdoff_cycles) {
  return layout.get_role(sender.source) == NodeRole::kSensor || std::abs(sender.cycle - own_cycle) <= holdoff_cycles;
}

/// Calls handle(Cycle, TriggerState) for each valid entry of a received list; `cycles` is the message's tail.
template <typename Handler>
void for_each_trigger(const TriggerList& list, ByteView cycles, Handler handle) {
  for (std::size_t index = 0; index < std::min(cycles.size() / sizeof(Cycle), kMaxAnnouncedTriggerCount); ++index) {
    const auto cycle = load_value<Cycle>(cycles.data() + index * sizeof(Cycle));
    if (is_valid_counter(cycle) && list.states[index] <= TriggerState::kExpired) handle(cycle, list.states[index]);
  }
}

}  // namespace peerex
