#include "checker/disk_losses.h"

namespace peerex {
namespace {

/// Time for a discovery query, its reply and the first state.
constexpr Cycle kContactCycleCount = 5;
/// Enough to send a whole request table.
constexpr Cycle kTransferCycleCount = 15;

/// Returns when the controller's table certainly has the request of `proof`.
TimeInterval find_holding_interval(const UnitEvidence& evidence, const ControllerTrace& trace,
                                   const RequestAttempt& proof) {
  const FaultTimeline& faults = evidence.station.faults;
  const NodeFaults& own_faults = faults.get_node(trace.node);
  const TimeInterval request{proof.sent_ns, proof.replied_ns};
  const IntervalSet receiving = trace.commanding - own_faults.faulted - faults.find_outages(proof.gateway, trace.node);
  TimeNs start_ns = receiving.covers(request) ? request.end_ns : kNever;
  for (const DrivingSpan& span : trace.driving_spans) {
    if (proof.is_acknowledged() && span.setpoint.version == proof.reply.version)
      start_ns = std::min(start_ns, span.start_ns);
  }
  if (start_ns == kNever) return {kNever, kNever};

  const TimeNs synced_ns = evidence.find_sync_time(trace, start_ns);
  TimeNs end_ns = kNever;
  for (const auto& [event, interval] : own_faults.spans) {
    if (event->type == EventType::kCrash && interval.end_ns > start_ns &&
        (event->disk != DiskState::kKept || interval.start_ns < synced_ns)) {
      end_ns = std::min(end_ns, interval.start_ns);
    }
  }
  return {start_ns, end_ns};
}

/// Returns whether every peer has synced a table that was `offered` to it after its last loss of a disk before
/// `time_ns`.
bool has_reached_peers(const UnitEvidence& evidence, NodeId holder, const IntervalSet& offered, TimeNs time_ns) {
  return std::ranges::all_of(evidence.controllers, [&](const ControllerTrace& peer) {
    const NodeFaults& faults = evidence.station.faults.get_node(peer.node);
    IntervalSet unable = faults.stopped;
    for (const auto& [event, interval] : faults.spans) {
      if (event->disk != DiskState::kKept && interval.start_ns < time_ns) unable.add({-kNever, interval.end_ns});
    }
    return peer.node == holder || std::ranges::any_of(offered - unable, [&](const TimeInterval& contact) {
             const TimeNs received_ns = contact.start_ns + kTransferCycleCount * evidence.cycle_ns;
             const TimeNs synced_ns = evidence.find_sync_time(peer, received_ns);
             return received_ns <= contact.end_ns && synced_ns <= time_ns &&
                    !faults.crashed.overlaps({received_ns, synced_ns});
           });
  });
}

}  // namespace

IntervalSet find_audible_times(const UnitEvidence& evidence, NodeId controller) {
  const FaultTimeline& faults = evidence.station.faults;
  IntervalSet inaudible = faults.get_node(controller).stopped | faults.get_node(controller).throttled;
  for (const NodeId peer : evidence.get_nodes(NodeRole::kController)) {
    inaudible |= faults.get_node(peer).get_intervals(EventType::kClockError);
    if (peer != controller) inaudible |= faults.find_mutual_outages(controller, peer);
  }
  return ~inaudible.widen(0, kContactCycleCount * evidence.cycle_ns);
}

IntervalSet find_hidden_starts(const UnitEvidence& evidence, NodeId controller) {
  const FaultTimeline& faults = evidence.station.faults;
  IntervalSet reaching;
  for (const NodeId peer : evidence.get_nodes(NodeRole::kController)) {
    if (peer == controller) continue;
    reaching |= ~faults.find_outages(controller, peer);
    for (const NodeId bridge : evidence.get_nodes(NodeRole::kBridge)) {
      reaching |= ~(faults.find_outages(controller, bridge) | faults.get_node(bridge).stopped |
                    faults.find_outages(bridge, peer));
    }
  }
  IntervalSet starts;
  for (const ControllerTrace& peer : evidence.controllers) {
    if (peer.node == controller) continue;
    for (const TimeInterval& commanding : peer.commanding)
      starts.add({commanding.start_ns - evidence.cycle_ns, commanding.start_ns});
  }
  return starts & (~reaching).widen(0, kContactCycleCount * evidence.cycle_ns);
}

bool is_kept_by_bridges(const UnitEvidence& evidence, const RequestAttempt& acknowledged, TimeNs time_ns) {
  const FaultTimeline& faults = evidence.station.faults;
  return std::ranges::any_of(evidence.controllers, [&](const ControllerTrace& source) {
    const auto span = std::ranges::find_if(source.driving_spans, [&](const DrivingSpan& candidate) {
      return candidate.setpoint.version >= acknowledged.reply.version && candidate.end_ns > acknowledged.sent_ns;
    });
    if (span == source.driving_spans.end() || span->start_ns > acknowledged.replied_ns) return false;
    const TimeNs start_ns = std::max(span->start_ns, acknowledged.sent_ns);
    const TimeInterval first_command{start_ns - evidence.cycle_ns, start_ns + 2 * evidence.cycle_ns};
    const auto is_unreliable = [&](NodeId bridge) {
      IntervalSet unavailable = faults.get_node(bridge).faulted_or_rejoining;
      for (const NodeId controller : evidence.get_nodes(NodeRole::kController))
        unavailable |= faults.find_mutual_outages(bridge, controller);
      return unavailable.overlaps({first_command.start_ns, time_ns});
    };
    return !faults.get_node(source.node).faulted.overlaps(first_command) &&
           std::ranges::count_if(evidence.get_nodes(NodeRole::kBridge), is_unreliable) <= 1;
  });
}

bool is_request_id_lost(const UnitEvidence& evidence, const RequestAttempt& proof, const RequestAttempt& attempt) {
  if (!evidence.request_id_erasures.overlaps({proof.sent_ns, attempt.replied_ns})) return false;
  return std::ranges::none_of(evidence.controllers, [&](const ControllerTrace& holder) {
    const IntervalSet offered =
        find_audible_times(evidence, holder.node) & IntervalSet{find_holding_interval(evidence, holder, proof)};
    return offered.covers({attempt.sent_ns, attempt.replied_ns}) ||
           (has_reached_peers(evidence, holder.node, offered, attempt.sent_ns) &&
            has_reached_peers(evidence, holder.node, offered, attempt.replied_ns));
  });
}

}  // namespace peerex
