#include <bit>
#include <map>
#include <unordered_map>

#include "checker/evidence/disk_losses.h"
#include "checker/promises.h"
#include "checker/setpoint/setpoint_replies.h"
#include "config/event_file.h"

// The clauses about what the controllers drove towards. setpoint_replies.cpp has those about what clients were told.

namespace peerex {
namespace {

constexpr Clause kAppliedLate{"applied_late", true};
constexpr Clause kOlderReturned{"older_returned", true};
constexpr Clause kUnrequestedSetpoint{"unrequested_setpoint", true};
constexpr Clause kVersionConflict{"version_conflict", true};
constexpr Clause kSurfacedLate{"surfaced_late", true};

constexpr Cycle kApplyCycleCount = 5;
/// An unacknowledged version has expired this long after the last attempt of its request.
constexpr Cycle kExpiryCycleCount = 200;

/// Adding 0 turns -0 into 0.
std::uint64_t get_value_key(double value_pu) { return std::bit_cast<std::uint64_t>(value_pu + 0.0); }

class TargetChecker {
 public:
  TargetChecker(const UnitEvidence& evidence, AttemptSet refused_attempts, CheckMetrics& metrics, PromiseLog& log)
      : evidence_(evidence),
        station_(evidence.station),
        cycle_ns_(evidence.cycle_ns),
        metrics_(metrics),
        log_(log),
        refused_attempts_(std::move(refused_attempts)) {
    for (const RequestAttempt& attempt : station_.attempts[evidence.unit]) {
      const std::uint64_t value_key = get_value_key(attempt.request.value_pu);
      if (refused_attempts_.contains(&attempt)) {
        refused_by_value_[value_key].push_back(&attempt);
      } else {
        unrefused_by_value_and_version_[{value_key, attempt.reply.version}].push_back(&attempt);
      }
      if (!attempt.is_acknowledged()) continue;
      const RequestAttempt*& first = acknowledgements_[attempt.reply.version];
      if (first == nullptr || attempt.replied_ns < first->replied_ns) first = &attempt;
    }
    const RequestAttempt* earliest = nullptr;
    for (auto& [version, attempt] : std::views::reverse(acknowledgements_)) {
      if (earliest == nullptr || attempt->replied_ns < earliest->replied_ns) earliest = attempt;
      attempt = earliest;
    }
  }

  void check_all_spans() {
    std::vector<std::pair<const DrivingSpan*, NodeId>> spans;
    for (const ControllerTrace& trace : evidence_.controllers) {
      const DrivingSpan* previous = nullptr;
      for (const DrivingSpan& span : trace.driving_spans) {
        check_currency(trace.node, span, std::exchange(previous, &span));
        spans.emplace_back(&span, trace.node);
      }
    }
    std::ranges::stable_sort(spans, {}, [](const auto& entry) { return entry.first->start_ns; });
    for (const auto& [span, node] : spans) check_origin(node, *span);
  }

 private:
  [[nodiscard]] Breach make_breach(Clause clause, NodeId node, TimeInterval interval) const {
    return {clause, node, interval, evidence_.beyond_premise.contains(interval.start_ns)};
  }

  void check_currency(NodeId node, const DrivingSpan& span, const DrivingSpan* previous) {
    const std::uint64_t version = span.setpoint.version;
    const bool has_decreased = previous != nullptr && version < previous->setpoint.version;
    if (has_decreased && span.is_continuation) {
      log_.add_breach(make_breach(kOlderReturned, node, {span.start_ns, span.end_ns}),
                      "went from setpoint_version {} back to {} while driving", previous->setpoint.version, version);
      return;
    }
    // An erased setpoint must not hide that a later acknowledgement was not applied either.
    auto newer = acknowledgements_.upper_bound(version);
    for (; newer != acknowledgements_.end() && span.end_ns > newer->second->replied_ns;
         newer = acknowledgements_.upper_bound(newer->second->reply.version)) {
      const RequestAttempt& acknowledged = *newer->second;
      const bool is_erased = evidence_.is_erased(acknowledged.reply.version, {acknowledged.sent_ns, span.start_ns}) &&
                             !is_kept_by_bridges(evidence_, acknowledged, span.start_ns) &&
                             !is_returned_by_survivor(evidence_, acknowledged, {span.start_ns, span.end_ns});
      judge_stale_span(node, span, acknowledged,
                       has_decreased && previous->setpoint.version >= acknowledged.reply.version, is_erased);
      if (!is_erased) break;
    }
  }

  void judge_stale_span(NodeId node, const DrivingSpan& span, const RequestAttempt& acknowledged, bool has_returned,
                        bool is_erased) {
    const Cycle cycle_count = ceil_div(span.end_ns - acknowledged.replied_ns, cycle_ns_);
    log_.add_value("setpoint_apply_cycles", cycle_count, kApplyCycleCount);
    raise_maximum(metrics_.max_setpoint_apply_cycles, static_cast<double>(cycle_count), span.end_ns,
                  [&] { return evidence_.get_node_name(node); });
    if (cycle_count <= kApplyCycleCount && !(has_returned && span.start_ns > acknowledged.replied_ns)) return;

    // The stale target is a violation for as long as it lasts, so it is `fail` if any of it is within the premise.
    const TimeNs limit_ns = std::min(acknowledged.replied_ns + kApplyCycleCount * cycle_ns_, span.end_ns);
    const TimeInterval interval{std::max(span.start_ns, limit_ns), span.end_ns};
    Breach breach{has_returned ? kOlderReturned : kAppliedLate, node, interval,
                  evidence_.beyond_premise.covers(interval)};
    if (is_erased) breach = {kSetpointErased, node, interval, true};
    log_.add_breach(breach, "drove with setpoint_version {} until {} cycles after version {} was acknowledged",
                    span.setpoint.version, cycle_count, acknowledged.reply.version);
  }

  void check_origin(NodeId node, const DrivingSpan& span) {
    const Setpoint& setpoint = span.setpoint;
    const TimeInterval interval{span.start_ns, span.end_ns};
    const auto [entry, is_new] = origins_.try_emplace(setpoint.version, setpoint);
    const Setpoint& origin = entry->second;
    if (is_new) check_first_appearance(node, span);
    if (setpoint != origin) {
      log_.add_breach(make_breach(kVersionConflict, node, interval),
                      "drove with setpoint_version {} as {} {}, but that version was {} {}", setpoint.version,
                      get_name(setpoint.mode), setpoint.value_pu, get_name(origin.mode), origin.value_pu);
    } else if (const TimeNs expiry_ns = find_expiry_time(span).value_or(kNever);
               span.start_ns > expiry_ns && is_surfacing(node, span)) {
      log_.add_breach(
          is_restored(span) ? Breach{kSetpointErased, node, interval, true}
                            : make_breach(kSurfacedLate, node, interval),
          "applied the unacknowledged setpoint_version {}, which two driving peers lacked, {:.0f} ms after it expired",
          setpoint.version, to_ms(span.start_ns - expiry_ns));
    }
  }

  /// Returns whether three controllers had driven with the span's version, and several lost disks then erased it. Its
  /// survivor cannot know whether it was acknowledged, and must bring it back.
  [[nodiscard]] bool is_restored(const DrivingSpan& span) const {
    const std::uint64_t version = span.setpoint.version;
    return std::ranges::count_if(evidence_.controllers, [&](const ControllerTrace& trace) {
             const auto first = std::ranges::find(trace.driving_spans, version,
                                                  [](const DrivingSpan& other) { return other.setpoint.version; });
             return first != trace.driving_spans.end() && first->end_ns < span.start_ns &&
                    evidence_.is_erased(version, {first->start_ns, span.start_ns});
           }) >= 3;
  }

  /// Returns whether an attempt with the span's value had asked for its mode when it began.
  [[nodiscard]] static bool can_cause(const RequestAttempt& attempt, const DrivingSpan& span) {
    return attempt.request.mode == span.setpoint.mode && attempt.sent_ns <= span.start_ns;
  }

  /// Returns when the span's version expires, which each retry defers, or nullopt if no attempt accounts for it.
  [[nodiscard]] std::optional<TimeNs> find_expiry_time(const DrivingSpan& span) {
    std::optional<TimeNs> expiry_ns;
    if (span.setpoint.version == 0) return expiry_ns;
    for (const std::uint64_t version : {span.setpoint.version, std::uint64_t{0}}) {
      for (const RequestAttempt* attempt :
           unrefused_by_value_and_version_[{get_value_key(span.setpoint.value_pu), version}]) {
        if (can_cause(*attempt, span)) expiry_ns = std::max(expiry_ns.value_or(0), get_expiry_time(*attempt));
      }
      if (expiry_ns == kNever) break;
    }
    return expiry_ns;
  }

  void check_first_appearance(NodeId node, const DrivingSpan& span) {
    if (find_expiry_time(span) || is_initial(span)) return;
    const Setpoint& setpoint = span.setpoint;
    const RequestAttempt* refused = nullptr;
    for (const RequestAttempt* attempt : refused_by_value_[get_value_key(setpoint.value_pu)]) {
      if (can_cause(*attempt, span)) refused = attempt;
    }
    log_.add_breach(
        make_breach(refused != nullptr ? kRefusedApplied : kUnrequestedSetpoint, node, {span.start_ns, span.end_ns}),
        "drove with setpoint_version {} and setpoint_pu {}, {}", setpoint.version, setpoint.value_pu,
        refused != nullptr ? "which was refused as request_id " + refused->request_id
                           : "which no client had requested");
  }

  [[nodiscard]] TimeNs get_expiry_time(const RequestAttempt& attempt) const {
    if (attempt.is_acknowledged()) return kNever;
    // A fault of the gateway can delay the request for as long as it lasts.
    const TimeNs lifetime_ns = kExpiryCycleCount * cycle_ns_;
    const TimeInterval fault = station_.faults.get_node(attempt.gateway).faulted.find_next(attempt.sent_ns);
    const bool is_delayed = fault.start_ns < attempt.sent_ns + lifetime_ns &&
                            !station_.faults.get_node(attempt.gateway).crashed.covers(fault);
    return std::max(attempt.has_reply() ? attempt.replied_ns : attempt.sent_ns, is_delayed ? fault.end_ns : 0) +
           lifetime_ns;
  }

  /// A plant that starts on existing disks, or a retained window, begins with a version whose request is not in the
  /// history.
  [[nodiscard]] bool is_initial(const DrivingSpan& span) const {
    const Setpoint& setpoint = span.setpoint;
    if (setpoint.version == 0) return setpoint.value_pu == station_.plant.units[evidence_.unit].generator.setpoint_pu;
    const TimeNs window_start_ns = station_.window.start_ns;
    return origins_.size() == 1 ||
           (window_start_ns > 0 && span.start_ns < window_start_ns + kExpiryCycleCount * cycle_ns_);
  }

  /// Returns whether no controller had the span's version just before, and two reachable ones had an older version.
  [[nodiscard]] bool is_surfacing(NodeId node, const DrivingSpan& span) const {
    const TimeInterval recent{span.start_ns - kApplyCycleCount * cycle_ns_, span.start_ns - cycle_ns_ / 2};
    int older_count = 0;
    for (const ControllerTrace& peer : evidence_.controllers) {
      const auto current = std::ranges::lower_bound(peer.driving_spans, recent.end_ns, {}, &DrivingSpan::end_ns);
      if (current == peer.driving_spans.end() || current->start_ns > recent.end_ns) continue;
      if (current->setpoint.version >= span.setpoint.version) return false;
      const bool is_unreachable = station_.faults.get_node(peer.node).faulted.overlaps(recent) ||
                                  station_.faults.find_outages(peer.node, node).overlaps(recent);
      if (peer.commanding.covers(recent) && !is_unreachable) ++older_count;
    }
    return older_count >= 2;
  }

  const UnitEvidence& evidence_;
  const StationEvidence& station_;
  TimeNs cycle_ns_;
  CheckMetrics& metrics_;
  PromiseLog& log_;
  AttemptSet refused_attempts_;
  /// For each acknowledged version, the earliest acknowledgement of that version or of a newer one.
  std::map<std::uint64_t, const RequestAttempt*> acknowledgements_;
  std::unordered_map<std::uint64_t, std::vector<const RequestAttempt*>> refused_by_value_;
  /// The version is that of the reply, or 0.
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::vector<const RequestAttempt*>> unrefused_by_value_and_version_;
  std::unordered_map<std::uint64_t, Setpoint> origins_;
};

/// A run says nothing about an event with after_acknowledgement that has not started, although its request was sent.
void check_awaited_requests(const UnitEvidence& evidence, PromiseLog& log) {
  const StationEvidence& station = evidence.station;
  // The repetitions of an event share a key, and only the first must start.
  const auto get_key = [&](const Event& event) {
    Event repetition = event;
    repetition.start_ns = 0;
    // In a running plant, `clear` can have shortened the first.
    if (station.run.get_scenario().is_stopped_early) repetition.duration_ns = 0;
    return std::tuple(std::string_view(event.after_acknowledgement), event.type,
                      format_event(repetition, station.plant));
  };
  std::set<decltype(get_key(Event()))> waiting_keys;
  for (const Event& event : station.run.get_scenario().events) {
    if (!event.after_acknowledgement.empty()) waiting_keys.insert(get_key(event));
  }
  if (waiting_keys.empty()) return;
  std::set<std::string_view> sent_ids;
  for (const auto& [event, interval] : station.faults.get_spans()) {
    if (!event->after_acknowledgement.empty()) waiting_keys.erase(get_key(*event));
    if (event->type == EventType::kSetpoint && event->target == evidence.unit) sent_ids.insert(event->request_id);
  }
  for (const auto& [request_id, type, text] : waiting_keys) {
    if (!sent_ids.contains(request_id)) continue;
    log.add_open_question(fmt::format("{}: a {} awaits the request {}, which was not acknowledged in time",
                                      kEventNotStartedText, get_name(type), request_id));
    return;
  }
}

/// A request that would leave the unit unsettled if it were acknowledged must not pass because it is still in flight.
void check_final_requests(const UnitEvidence& evidence, PromiseLog& log) {
  constexpr Cycle kInFlightCycleCount = 100;
  constexpr double kRoundingPu = 1e-9;
  const TimeNs earliest_ns = evidence.station.window.end_ns - kInFlightCycleCount * evidence.cycle_ns;
  for (const RequestAttempt& attempt : evidence.station.attempts[evidence.unit]) {
    if (!attempt.is_in_flight()) continue;
    // A running gateway can take longer, if the disks are slow.
    const NodeFaults& faults = evidence.station.faults.get_node(attempt.gateway);
    const bool is_lost = faults.crashed.overlaps({attempt.sent_ns, kNever}) ||
                         faults.stopped.covers({earliest_ns, evidence.station.window.end_ns});
    if (attempt.sent_ns < earliest_ns && is_lost) continue;
    const auto is_its_event = [&](const EventSpan& span) {
      return span.event->type == EventType::kSetpoint && span.event->target == evidence.unit &&
             span.interval.start_ns >= std::min(earliest_ns, attempt.sent_ns) &&
             span.event->value_pu == attempt.request.value_pu;
    };
    // The traffic of [operators] is in flight however long the run is.
    if (std::ranges::none_of(evidence.station.faults.get_spans(), is_its_event)) continue;
    const auto is_far_from_request = [&](const ControllerTrace& trace) {
      if (trace.driving_spans.empty() || !trace.commanding.overlaps({attempt.sent_ns, kNever})) return false;
      const Setpoint& setpoint = trace.driving_spans.back().setpoint;
      const bool has_wide_band =
          setpoint.mode == ControlMode::kReactivePower || setpoint.mode == ControlMode::kFieldCurrent;
      return setpoint.mode != attempt.request.mode ||
             std::abs(setpoint.value_pu - attempt.request.value_pu) > (has_wide_band ? 0.05 : 0.01) + kRoundingPu;
    };
    if (std::ranges::none_of(evidence.controllers, is_far_from_request)) continue;
    log.add_open_question(fmt::format("the request {} is still in progress", attempt.request_id));
    return;
  }
}

}  // namespace

void check_setpoint(const UnitEvidence& evidence, UnitAssessment& assessment) {
  PromiseLog log(evidence.station, evidence.unit, assessment.get_promise(Promise::kSetpoint));
  AttemptSet refused_attempts = check_setpoint_replies(evidence, assessment.metrics, log);
  TargetChecker(evidence, std::move(refused_attempts), assessment.metrics, log).check_all_spans();
  check_awaited_requests(evidence, log);
  check_final_requests(evidence, log);
}

}  // namespace peerex
