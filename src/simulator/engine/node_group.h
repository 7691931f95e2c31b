#pragma once

#include <chrono>
#include <deque>
#include <functional>

#include "simulator/engine/control_predictor.h"

namespace peerex {

/// How far both LANs and the physics have come.
struct Progress {
  /// Every frame that arrives by this time has been delivered.
  TimeNs network_ns = kNever;
  /// The packets published before these times have been delivered or dropped.
  TimeNs control_resolved_ns = kNever;
  TimeNs background_resolved_ns = kNever;
  /// So have the copies that faults made of the control packets published before this time.
  TimeNs copies_resolved_ns = kNever;
  TimeNs physics_ns = 0;

  bool operator==(const Progress&) const = default;
};

/// The next step of a node, or its next two.
struct ReadyStep {
  NodeId node;
  bool is_pair;
};

/// Nodes that always run on one worker: a unit, the gateways, or an archive. It decides which of their steps can run.
///
/// A step may run before the LANs have reached its latch instant, as soon as all its inputs are certain. The inputs are
/// the same either way, so the order in which threads advance never affects a run's result.
class alignas(2 * kCacheLineBytes) NodeGroup {
 public:
  /// Passes on the generated requests up to its argument, and returns the time of the next one.
  using RequestSource = std::function<TimeNs(TimeNs)>;

  /// `nodes` are consecutive in `plant`, which outlives the group. Only the gateways have a request source.
  NodeGroup(SimulatedPlant& plant, std::span<SimulatedNode> nodes, RequestSource request_source = {});

  [[nodiscard]] std::span<SimulatedNode> get_nodes() const { return nodes_; }
  /// Null unless the group is a unit.
  [[nodiscard]] ControlPredictor* get_predictor() { return predictor_ ? &*predictor_ : nullptr; }

  /// Must be called after steps have run, and after an event.
  void read_timers();
  /// Appends the steps that can run now, and returns whether there are any.
  bool select_steps(const Progress& progress, bool runs_steps_early, std::vector<ReadyStep>& steps);

  /// The earliest instants of the steps that have not run; kNever if there is none.
  [[nodiscard]] TimeNs get_next_latch_ns() const { return next_latch_ns_; }
  [[nodiscard]] TimeNs get_next_release_ns() const { return next_release_ns_; }
  [[nodiscard]] TimeNs get_next_firing_ns() const { return next_firing_ns_; }

  /// The wall time of the group's steps; the load balancer resets it.
  std::chrono::nanoseconds busy_time{};

 private:
  /// The group's nodes of one role.
  struct RoleNodes {
    NodeRole role;
    std::span<SimulatedNode> nodes;
    TimeNs next_latch_ns = kNever;
    /// No node of the role publishes a control frame sooner.
    TimeNs next_control_ns = kNever;
  };

  /// Returns the latest latch instant of a step of `role` whose inputs are certain.
  [[nodiscard]] TimeNs find_latch_limit_ns(const RoleNodes& role, const Progress& progress,
                                           bool runs_steps_early) const;
  /// The same for the control frames alone, if the LANs are behind.
  [[nodiscard]] TimeNs find_control_limit_ns(NodeRole role, const Progress& progress) const;
  /// Returns whether the node's next step waits for the one after it, so that its process wakes once for both.
  [[nodiscard]] bool is_first_of_pair(const SimulatedNode& node) const;
  [[nodiscard]] const RoleNodes& get_role(NodeRole role) const {
    return *std::ranges::find(roles_, role, &RoleNodes::role);
  }

  SimulatedPlant& plant_;
  std::span<SimulatedNode> nodes_;
  StaticVector<RoleNodes, 3> roles_;
  TimeNs next_latch_ns_ = kNever;
  TimeNs next_release_ns_ = kNever;
  TimeNs next_firing_ns_ = kNever;
  std::optional<ControlPredictor> predictor_;
  RequestSource request_source_;
};

/// Returns the units in their order, then the gateways, then each archive.
[[nodiscard]] std::deque<NodeGroup> make_node_groups(SimulatedPlant& plant, NodeGroup::RequestSource request_source);

}  // namespace peerex
