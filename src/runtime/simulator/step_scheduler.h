#pragma once

#include <span>
#include <vector>

#include "config/schedule.h"
#include "runtime/simulator/physics_coupling.h"
#include "runtime/world/node_clock.h"

namespace peerex {

/// One step of one node. Times are true unless they say otherwise.
struct Activation {
  TimeNs latch_ns = kNever;
  TimeNs release_ns = kNever;
  TimeNs local_time_ns = 0;
  Cycle cycle = 0;
  NodeId node = kNoNode;
};

/// How far the simulation has come.
struct Progress {
  /// The LANs have delivered everything that arrives by this time.
  TimeNs network_ns = 0;
  /// The LANs have delivered or dropped every control frame that was published before this time.
  TimeNs control_resolved_ns = 0;
  /// No event starts or ends before this time.
  TimeNs event_limit_ns = 0;
};

/// Decides which steps can run. A step may run before the network has reached its latch instant, as soon as all its
/// inputs are certain. The inputs are the same either way, so the choice never affects a run's result.
class StepScheduler {
 public:
  /// Every node is initially stopped.
  StepScheduler(const PlantConfig& plant, std::uint64_t seed);

  void start_node(NodeId node, TimeNs now_ns);
  void stop_node(NodeId node);
  void set_clock_fault(NodeId node, const Event* fault, TimeNs now_ns);
  /// Forgets the node's last selected step, which did not run, and stops the node.
  void cancel_last_step(NodeId node);

  /// Announces frames that a node publishes at publish_ns, later than their step's release instant.
  void add_late_publication(NodeId node, TimeNs publish_ns);

  /// Appends each step that can run to activations[node_workers[node]], and schedules that node's next step.
  void select_steps(const Progress& progress, const PhysicsCoupling& physics, std::span<const int> node_workers,
                    std::span<std::vector<Activation>> activations);

  /// The earliest times among the steps that the last selection left.
  struct Outlook {
    TimeNs latch_ns = kNever;
    TimeNs release_ns = kNever;
    TimeNs firing_ns = kNever;
  };
  [[nodiscard]] const Outlook& get_outlook() const { return outlook_; }

  [[nodiscard]] TimeNs get_next_release_ns(NodeId node) const { return timers_[node].next.release_ns; }
  /// Returns the latest release instant of any selected step. O(nodes).
  [[nodiscard]] TimeNs find_last_release_ns() const;

 private:
  struct Timer {
    NodeSchedule schedule;
    NodeClock clock;
    Activation next;
    TimeNs last_release_ns = -kNever;
    TimeNs previous_release_ns = -kNever;
  };

  void schedule_cycle(Timer& timer, Cycle cycle, TimeNs earliest_latch_ns) const;
  [[nodiscard]] Cycle find_first_cycle(const Timer& timer, TimeNs time_ns) const;
  /// Returns the release instant of the first step of `timers` whose control frames may still be undelivered.
  [[nodiscard]] static TimeNs find_unresolved_release_ns(std::span<const Timer> timers, TimeNs resolved_ns);

  Layout layout_;
  Cycle first_cycle_;
  std::vector<Timer> timers_;
  /// For each unit. Its steps do not run early until the frames of that time are resolved.
  std::vector<TimeNs> last_late_publications_ns_;
  Outlook outlook_;
};

}  // namespace peerex
