#include "checker/limits.h"
#include "checker/promises.h"

namespace peerex {
namespace {

constexpr Clause kCommandWhileJoining{"command_while_joining", true};
constexpr Clause kStateMismatch{"state_mismatch", true};
constexpr Clause kSlowRejoin{"slow_rejoin"};

constexpr double kMatchTolerance = 0.002;
/// A joiner must match a peer that has been driving, and audible, for this long.
constexpr Cycle kEstablishedCycleCount = 5;

/// Returns whether a value of `own` is within `tolerance` of the range of the peers' values, which contains their
/// median.
template <typename Value>
bool is_in_range(const ControllerObservation& own, std::span<const ControllerObservation> peers,
                 Value ControllerObservation::*member) {
  const auto [low, high] = std::ranges::minmax(peers, {}, member);
  return own.*member >= low.*member - kMatchTolerance && own.*member <= high.*member + kMatchTolerance;
}

bool has_matching_state(const ControllerObservation& own, std::span<const ControllerObservation> peers) {
  return std::ranges::find(peers, own.setpoint, &ControllerObservation::setpoint) != peers.end() &&
         is_in_range(own, peers, &ControllerObservation::integrator) &&
         is_in_range(own, peers, &ControllerObservation::command) &&
         is_in_range(own, peers, &ControllerObservation::state_sum);
}

class RejoinChecker {
 public:
  RejoinChecker(const UnitEvidence& evidence, UnitAssessment& assessment)
      : evidence_(evidence),
        faults_(evidence.station.faults),
        cycle_ns_(evidence.cycle_ns),
        metrics_(assessment.metrics),
        log_(evidence.station, evidence.unit, assessment.get_promise(Promise::kRejoin)) {}

  void check_gate(const ControllerTrace& trace) {
    for (const TimeInterval& interval : trace.commanding_while_joining) {
      log_.add_checks(1);
      log_.add_breach({kCommandWhileJoining, trace.node, interval, evidence_.beyond_premise.covers(interval)},
                      "published commands in the state joining");
    }
    for (const auto& [time_ns, row] : trace.first_commands) {
      log_.add_checks(1);
      if (has_established_peer(trace.node, time_ns)) check_first_command(trace.node, time_ns, row);
    }
  }

  void check_progress(const ControllerTrace& trace, std::vector<RejoinInterval>& rejoins) {
    const IntervalSet gaps = evidence_.find_command_gaps(trace);
    if (gaps.empty()) return;
    const IntervalSet opportunities = evidence_.find_rejoin_opportunities(trace.node);
    for (const TimeInterval& attempt : opportunities& gaps) {
      const TimeInterval gap = gaps.find_next(attempt.start_ns);
      const Cycle limit = evidence_.get_rejoin_cycle_count(trace.node, {gap.start_ns, attempt.end_ns});
      const Cycle cycle_count = ceil_div(attempt.get_duration_ns(), cycle_ns_);
      const bool has_rejoined = trace.commanding.contains(attempt.end_ns);
      if (!has_rejoined && cycle_count <= limit) continue;

      log_.add_checks(1);
      raise_maximum(metrics_.max_rejoin_cycles, static_cast<double>(cycle_count), attempt.end_ns,
                    [&] { return evidence_.get_node_name(trace.node); });
      if (has_rejoined) rejoins.push_back({trace.node, attempt.start_ns, attempt.end_ns, limit == kRestartCycleCount});
      if (cycle_count <= limit) continue;
      const bool had_time_within_premise =
          std::ranges::any_of(IntervalSet{attempt} - evidence_.unable_to_start,
                              [&](const TimeInterval& part) { return part.get_duration_ns() > limit * cycle_ns_; });
      log_.add_breach({kSlowRejoin, trace.node, attempt, !had_time_within_premise},
                      "could reach a driving peer for {} cycles and published no command; the limit is {}", cycle_count,
                      limit);
    }
  }

 private:
  /// A peer counts if the joiner could hear it, or if the bridges could, whose witnesses tell the joiner of it.
  [[nodiscard]] bool has_established_peer(NodeId joiner, TimeNs time_ns) const {
    const TimeInterval recent{time_ns - kEstablishedCycleCount * cycle_ns_, time_ns};
    return std::ranges::any_of(evidence_.controllers, [&](const ControllerTrace& peer) {
      if (peer.node == joiner || !peer.commanding.covers(recent) ||
          faults_.get_node(peer.node).faulted.overlaps(recent)) {
        return false;
      }
      const auto hears_peer = [&](NodeId node) { return !faults_.find_outages(peer.node, node).overlaps(recent); };
      return hears_peer(joiner) || std::ranges::all_of(evidence_.get_nodes(NodeRole::kBridge), hears_peer);
    });
  }

  /// The match may be in the cycle of the first command or in the one before: a setpoint or a sample that reaches only
  /// some controllers in the later cycle separates peers that have never been apart, too.
  void check_first_command(NodeId joiner, TimeNs time_ns, const ControllerObservation& first) {
    std::array<std::optional<ControllerObservation>, 2> own{first};
    std::array<std::vector<ControllerObservation>, 2> peers;
    for (const NodeId node : evidence_.get_nodes(NodeRole::kController)) {
      visit_rows<ControllerObservation>(evidence_.station.history, node,
                                        {time_ns - 3 * cycle_ns_, time_ns + 2 * cycle_ns_},
                                        [&](TimeNs, const ControllerObservation& row) {
                                          if (row.cycle != first.cycle && row.cycle != first.cycle - 1) return;
                                          const Cycle age = first.cycle - row.cycle;
                                          if (node == joiner && age == 1) own[age] = row;
                                          if (node != joiner && row.command_published != 0) peers[age].push_back(row);
                                        });
    }
    if (has_matching_state(first, peers[0]) || (own[1] && has_matching_state(*own[1], peers[1]))) return;

    const auto describe = [](const ControllerObservation& row) {
      return fmt::format("cycle {}, setpoint_version {}, integrator {:.5f}, command {:.5f} and state_sum {:.4f}",
                         row.cycle, row.setpoint.version, row.integrator, row.command, row.state_sum);
    };
    log_.add_breach({kStateMismatch, joiner, {time_ns, time_ns}, evidence_.beyond_premise.contains(time_ns - 1)},
                    "published its first command with {}; a driving peer had {}", describe(first),
                    peers[0].empty() ? "another cycle" : describe(peers[0].front()));
  }

  const UnitEvidence& evidence_;
  const FaultTimeline& faults_;
  TimeNs cycle_ns_;
  CheckMetrics& metrics_;
  PromiseLog log_;
};

}  // namespace

std::vector<RejoinInterval> check_rejoin(const UnitEvidence& evidence, UnitAssessment& assessment) {
  RejoinChecker checker(evidence, assessment);
  std::vector<RejoinInterval> rejoins;
  for (const ControllerTrace& trace : evidence.controllers) {
    checker.check_gate(trace);
    checker.check_progress(trace, rejoins);
  }
  return rejoins;
}

}  // namespace peerex
