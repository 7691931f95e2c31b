#pragma once

#include "sweep/sweep_plan.h"

namespace peerex {

/// A run may learn of an event this many cycles before it starts; see SimulationControl::find_injection_time_ns().
inline constexpr Cycle kEventLeadCycleCount = 8;

/// What a sweep needs to know of a valid point before it runs it.
struct PointOutline {
  struct EventOutline {
    std::uint64_t checksum = 0;
    /// The event, or the request that it waits for, does not start sooner.
    TimeNs earliest_ns = 0;
    bool is_grid_event = false;
  };

  int point = 0;
  /// Of the whole scenario.
  std::string checksum;
  /// Of all that a run reads before its first event.
  std::string setup_checksum;
  std::vector<EventOutline> events;
  TimeNs cycle_ns = 0;
  TimeNs duration_ns = 0;
  Layout layout;
  double run_bytes = 0;
  /// A plug-in's twins run in a process of their own, which a fork would share instead of copying.
  bool has_plugin = false;
};

[[nodiscard]] PointOutline outline_point(int point, const Scenario& scenario);

/// Points that differ only in some events. One run without those events forks each point just before its first one.
struct PointGroup {
  struct Member {
    int point = 0;
    /// Its run equals the group's until this time.
    TimeNs divergence_ns = 0;
    /// PointOutline::checksum.
    std::string checksum;
  };

  /// By divergence_ns.
  std::vector<Member> members;
  /// As in SimulationOptions.
  std::vector<bool> is_event_postponed;
  int thread_count = 1;
  /// The run is the only member's from its start.
  bool is_single = false;
};

/// Throws InputError if the scenario's files have changed since the point was outlined.
[[nodiscard]] Scenario load_member(const SweepPlan& plan, const PointGroup::Member& member);

[[nodiscard]] PointGroup make_single_group(const PointOutline& outline, int thread_count = 1);

/// Puts each point in one group. If `thread_count` is above 1, each point of a large plant is a group of its own and
/// gets that many threads, which ends sooner than a shared beginning on one.
[[nodiscard]] std::vector<PointGroup> group_points(std::span<const PointOutline> outlines, int thread_count);

}  // namespace peerex
