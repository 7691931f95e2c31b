#include "checker/setpoint/station_requests.h"

#include "checker/promises.h"
#include "checker/setpoint/request_groups.h"
#include "config/unit_ids.h"
#include "core/request_id.h"

namespace peerex {
namespace {

/// A gateway records an id with a version that is 16 cycles old, and a request lasts up to 100 cycles.
constexpr Cycle kConcurrencyCycleCount = 116;

bool has_earlier_attempt(const StationEvidence& station, TimeNs end_ns, const auto& is_match) {
  return std::ranges::any_of(station.attempts, [&](const std::vector<RequestAttempt>& attempts) {
    const auto end = std::ranges::upper_bound(attempts, end_ns, {}, &RequestAttempt::sent_ns);
    return std::any_of(std::make_reverse_iterator(end), attempts.rend(), is_match);
  });
}

/// Returns whether faults can have kept the statuses of three controllers of one unit from the attempt's gateway.
bool may_lack_statuses(const StationEvidence& station, const RequestAttempt& attempt) {
  const TimeInterval interval{attempt.sent_ns, attempt.replied_ns};
  const auto is_unheard = [&](NodeId node) {
    return station.faults.get_node(node).faulted_or_rejoining.overlaps(interval) ||
           station.faults.find_mutual_outages(node, attempt.gateway).overlaps(interval);
  };
  return station.faults.get_node(attempt.gateway).faulted_or_rejoining.overlaps(interval) ||
         std::ranges::any_of(get_unit_ids(station.layout), [&](UnitId unit) {
           return std::ranges::count_if(get_role_nodes(station.layout, NodeRole::kController, unit), is_unheard) >= 3;
         });
}

/// Returns when the request was sent whose version the declared `attempt` names, or -1 if the evidence does not show
/// that every earlier request has a lower one. After a restart of the whole plant, versions can lead plant time; only
/// one in a station's mode then exceeds those of the other units.
TimeNs find_named_request_ns(const UnitEvidence& evidence, const RequestAttempt& attempt) {
  const std::vector<RequestAttempt>& attempts = evidence.station.attempts[evidence.unit];
  const auto named = std::ranges::find_if(attempts, [&](const RequestAttempt& other) {
    return other.is_acknowledged() && hash_version(other.reply.version) == attempt.request.version_tag;
  });
  const bool is_ordered =
      named != attempts.end() && !may_be_retry(named->request.kind) && is_station_mode(named->request.mode);
  return is_ordered ? named->sent_ns : -1;
}

}  // namespace

bool has_station_conflict(const UnitEvidence& evidence, const RequestAttempt& attempt) {
  return is_station_mode(attempt.request.mode) &&
         has_earlier_attempt(evidence.station, attempt.replied_ns, [&](const RequestAttempt& other) {
           return other.request.request_key == attempt.request.request_key &&
                  get_content_key(other) != get_content_key(attempt);
         });
}

bool may_be_overtaken(const UnitEvidence& evidence, const RequestAttempt& attempt) {
  return (is_joint(attempt.request.mode) || attempt.request.kind == AttemptKind::kConditional) &&
         std::ranges::any_of(evidence.station.attempts[evidence.unit], [&](const RequestAttempt& other) {
           return other.sent_ns < attempt.replied_ns && other.replied_ns > attempt.sent_ns &&
                  !is_notice(other.request.kind) && other.request.request_key != attempt.request.request_key;
         });
}

bool may_expire_by_other_request(const UnitEvidence& evidence, const RequestAttempt& attempt,
                                 const RequestAttempt& first) {
  const StationEvidence& station = evidence.station;
  const ClientRequest& request = attempt.request;
  const bool is_declared = compares_version(request.kind);
  if (!is_station_mode(request.mode) ||
      (!is_declared && (request.kind != AttemptKind::kRetriable || &first == &attempt)))
    return false;
  const TimeNs start_ns = (is_declared ? find_named_request_ns(evidence, attempt) : first.sent_ns) -
                          kConcurrencyCycleCount * evidence.cycle_ns;
  if (start_ns < station.window.start_ns && (station.window.start_ns > 0 || station.plant.has_used_disks)) return true;
  const auto may_be_newer = [&](const RequestAttempt& other) {
    // One part of a conditional request that fails cancels the others.
    if (other.request.request_key == request.request_key)
      return request.kind == AttemptKind::kConditional && other.request.unit != request.unit &&
             other.reply.reason == ReplyReason::kRequestIdExpired;
    if (other.replied_ns < start_ns || is_notice(other.request.kind)) return false;
    const bool may_leave_binding = other.request.unit == request.unit && has_request_id(other.request.kind) &&
                                   (!other.is_acknowledged() || other.replied_ns > attempt.sent_ns);
    return may_leave_binding || (is_joint(request.mode) && is_joint(other.request.mode) &&
                                 get_content_key(other) != get_content_key(attempt));
  };
  return has_earlier_attempt(station, attempt.replied_ns, may_be_newer) ||
         (is_joint(request.mode) && may_be_retry(request.kind) && may_lack_statuses(station, attempt));
}

}  // namespace peerex
