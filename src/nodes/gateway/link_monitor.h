#pragma once

#include "nodes/gateway/alarm_collector.h"

namespace peerex {

/// Raises link_down. No node has a carrier signal, so it infers the link from the path alarms of all nodes.
///
/// A direction of a link has failed if the paths across it that have the shortest lease are down: all of them or, on a
/// switch's link, nine tenths. Those of unreachable nodes do not count. A node that is silent on both LANs has no path
/// alarms, so a link to a switch with further switches behind it has also failed if all their nodes are silent.
/// A link behind a failed one is not named. A named link stays so while no node behind it is reachable.
/// A new failure needs evidence that is neither outdated nor explained by a named link; see discard_new_failures().
/// A failed link whose evidence another failure could give as well masks those behind it, but is not named; see
/// mark_ambiguous_links() and may_have_common_cause().
///
/// Neighbouring links of a ring share nearly all their paths, so one has failed only if all its paths of every lease
/// are down. The rule above tells sooner that some ring link has failed, and then masks the links of all trees.
class LinkMonitor {
 public:
  explicit LinkMonitor(const BootContext& context);
  LinkMonitor(LinkMonitor&&) = delete;

  /// `is_silent` is indexed by NodeId. O(paths) if an alarm or the silence has changed, and otherwise O(nodes).
  void update_alarms(const AlarmCollector& collector, const std::vector<bool>& is_silent, NodeCore& core);

  template <typename Archive>
  void serialize(Archive& archive);

 private:
  /// For each NodeId, the longest lease in cycles with which its paths count; 0 if none does.
  using LeaseLimits = std::vector<std::uint16_t>;
  /// The supervision of one node by another.
  struct Path {
    NodeId observer;
    NodeId subject;
    std::uint16_t lease_cycles;
    /// In paths_.
    std::uint32_t index = 0;

    auto operator<=>(const Path&) const = default;
    [[nodiscard]] bool exceeds_limits(const LeaseLimits& limits) const {
      return lease_cycles > std::min(limits[observer], limits[subject]);
    }
  };
  /// A path whose observer has declared its subject dead, or else that is down on `lan`.
  struct PathAlarm {
    Path path;
    bool is_dead;
    LanId lan;
  };
  using PathAlarms = std::vector<PathAlarm>;
  /// One direction of a link: those of its paths between reachable nodes that have the shortest lease.
  struct PortCount {
    std::uint16_t lease_cycles = kInfiniteCycles;
    int path_count = 0;
    int down_count = 0;
    /// Their observers have declared the subject dead, which says nothing about one LAN.
    int dead_count = 0;
    /// Those of `down_count` whose alarms can be outdated; see RetainedAlarms.
    int outdated_count = 0;
    bool has_failed = false;
    /// The paths of any lease that cross no failed port of a named link, and those of them that are down.
    int independent_count = 0;
    int independent_down_count = 0;
    /// A named link directly behind it has a shorter lease, so a failure of their switch shows there first.
    bool is_detected_late = false;
    /// The paths of any lease between reachable nodes, and those of them that are down or dead.
    int total_count = 0;
    int total_alarm_count = 0;
  };
  struct Link {
    /// Towards the root, and from it.
    std::array<PortCount, 2> ports;
    DeviceId parent = kNoDevice;
    int depth = 0;
    bool has_switch_behind = false;
    /// Since when the link has been failing and not masked by another; kNoStep if it is not.
    StepIndex failure_step = kNoStep;
    /// The shortest lease of a port that has failed since `failure_step`.
    std::uint16_t failure_lease_cycles = kInfiniteCycles;
    /// The links behind it are not named before this step.
    StepIndex masking_end_step = 0;
    bool has_reachable_node = true;
    /// Before this step, the absence of path alarms does not show that the link works.
    StepIndex evidence_step = 0;
    bool is_named = false;
    /// It is named, and its own node is unsettled or the paths between settled nodes still show its failure.
    bool is_confirmed = false;
    /// The path alarms cannot tell its failure from that of other links.
    bool is_ambiguous = false;
    /// The last step in which it was failing, and neither named nor masked.
    std::optional<StepIndex> unexplained_step;

    template <typename Archive>
    void serialize(Archive& archive) {
      archive(ports, failure_step, failure_lease_cycles, masking_end_step, has_reachable_node, evidence_step, is_named,
              is_confirmed, is_ambiguous, unexplained_step);
    }
  };
  /// An observer's path alarms on one LAN from before it became unreachable. A paused observer cannot clear them.
  struct RetainedAlarms {
    bool was_unreachable = true;
    bool is_active = false;
    /// Before this step, they can be those of a failure that has ended.
    StepIndex outdated_end_step = 0;
  };
  /// Until when the alarms of a returned node's paths can be missing.
  struct SettlingTimers {
    bool was_unreachable = false;
    /// For the control lease and the heartbeat lease; kNoStep if the timer starts at the node's next return.
    std::array<StepIndex, 2> end_steps{};
  };

  /// The ports that each path crosses on one LAN. Walking the tree in each update took up to 15 ms.
  struct Routes {
    /// Each is twice the DeviceId, plus the index in Link::ports.
    std::vector<std::uint32_t> ports;
    /// The start of each path's ports, and the end of the last one's.
    std::vector<std::uint32_t> offsets{0};
  };

  void add_route(LanId lan, const Path& path);
  template <typename Visitor>
  void visit_ports(LanId lan, const Path& path, Visitor visit);
  /// Omits an observer's path_down alarm about a subject that it has declared dead, which is only waiting to clear.
  [[nodiscard]] PathAlarms list_path_alarms(const AlarmCollector& collector) const;
  /// Returns the nodes that most of their heard observers with the shortest lease have not declared dead.
  [[nodiscard]] std::vector<bool> find_supported_nodes(const PathAlarms& alarms,
                                                       const std::vector<bool>& is_silent) const;
  /// Returns the supported nodes, and those that two such observers hear on the same single LAN.
  [[nodiscard]] std::vector<bool> find_live_nodes(const PathAlarms& alarms, const std::vector<bool>& is_silent,
                                                  const std::vector<bool>& is_supported) const;
  /// Returns nullptr unless `observer` supervises `subject`.
  [[nodiscard]] const Path* find_path(NodeId observer, NodeId subject) const;
  void update_retained_alarms(LanId lan, const AlarmCollector& collector, const std::vector<bool>& is_unreachable,
                              StepIndex step);
  /// Returns limits that exclude the paths of unreachable nodes, and those whose alarms can still be missing.
  [[nodiscard]] LeaseLimits update_settling_timers(const std::vector<bool>& is_unreachable, StepIndex step);
  /// Sets Link::is_confirmed. Overwrites each PortCount, so call it before count_paths().
  void confirm_named_links(LanId lan, const PathAlarms& alarms, const LeaseLimits& settled_limits, StepIndex step);
  void count_paths(LanId lan, const PathAlarms& alarms, const LeaseLimits& limits, StepIndex step);
  /// Resets each PortCount, and sets its `lease_cycles` and `path_count`.
  void count_reachable_paths(LanId lan, const LeaseLimits& limits);
  void mark_failed_ports(LanId lan);
  void count_independent_paths(LanId lan, const PathAlarms& alarms, const std::vector<bool>& is_unreachable);
  void mark_late_detected_ports(LanId lan);
  /// Unmarks a port of a link that is not yet failing if all its alarms can be outdated, or if none of its
  /// independent paths is down.
  void discard_new_failures(LanId lan, const PathAlarms& alarms, const std::vector<bool>& is_unreachable);
  [[nodiscard]] std::vector<bool> find_failed_links(LanId lan, const std::vector<bool>& is_silent,
                                                    const std::vector<bool>& is_supported) const;
  /// Returns, by DeviceId, the ring's links whose paths within `limits` are all down.
  [[nodiscard]] std::vector<bool> find_cut_ring_links(LanId lan, const PathAlarms& alarms, const LeaseLimits& limits);
  /// Sets Link::is_ambiguous. Requires failed_links_.
  void mark_ambiguous_links(LanId lan, const PathAlarms& alarms, const LeaseLimits& limits);
  /// Returns, by DeviceId, whether a down path crosses the link and no failed link that `is_rival(link, other)`
  /// selects.
  template <typename Predicate>
  [[nodiscard]] std::vector<bool> find_exclusive_paths(LanId lan, const PathAlarms& alarms, const LeaseLimits& limits,
                                                       Predicate is_rival);
  [[nodiscard]] bool is_behind(LanId lan, DeviceId device, DeviceId uplink) const;
  /// Returns whether so many other links behind the same root link have just failed, that a lossy or flapping link in
  /// front of them is the likelier cause. Such a link takes down only some paths, mostly in one direction.
  [[nodiscard]] bool may_have_common_cause(LanId lan, DeviceId device, StepIndex step) const;
  void report_links(LanId lan, const std::vector<bool>& has_failed, NodeCore& core);

  const PlantConfig& plant_;
  NodeId node_;
  /// Sorted; one for each pair of nodes.
  std::vector<Path> paths_;
  /// The paths of each observer.
  std::vector<std::span<const Path>> observer_paths_;
  /// Indexed by the subject.
  std::vector<std::uint16_t> shortest_leases_cycles_;
  /// Indexed by LanId and DeviceId.
  std::array<std::vector<Link>, kLanCount> links_;
  std::array<Routes, kLanCount> routes_;
  /// Indexed by LanId and NodeId.
  std::array<std::vector<RetainedAlarms>, kLanCount> retained_alarms_;
  /// Indexed by NodeId.
  std::vector<SettlingTimers> settling_timers_;
  /// The step of the last update_settling_timers().
  StepIndex settling_update_step_ = 0;
  /// The future values of RetainedAlarms::outdated_end_step and of SettlingTimers::end_steps.
  std::deque<StepIndex> recount_steps_;
  std::uint64_t counted_revision_ = 0;
  std::vector<bool> counted_silence_;
  /// For each LAN, the limits of its PortCount::path_count.
  std::array<LeaseLimits, kLanCount> counted_limits_;
  std::array<std::vector<bool>, kLanCount> failed_links_;
  /// report_links() has found nothing to do since failed_links_ last changed.
  std::array<bool, kLanCount> is_lan_healthy_{};
};

}  // namespace peerex
