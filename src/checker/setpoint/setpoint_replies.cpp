#include "checker/setpoint/setpoint_replies.h"

#include <map>
#include <unordered_map>

#include "checker/evidence/disk_losses.h"
#include "checker/limits.h"
#include "checker/setpoint/binding_evictions.h"
#include "checker/setpoint/request_groups.h"
#include "checker/setpoint/station_requests.h"
#include "config/schedule.h"
#include "core/request_id.h"

namespace peerex {
namespace {

constexpr Clause kInvalidAcknowledged{"invalid_acknowledged", true};
constexpr Clause kAcknowledgedWithoutQuorum{"acknowledged_without_quorum", true};
constexpr Clause kVersionNotNewer{"version_not_newer", true};
constexpr Clause kRetryChangedVersion{"retry_changed_version", true};
constexpr Clause kRetryReplacedNewer{"retry_replaced_newer", true};
constexpr Clause kRetryRefused{"retry_refused", true};
constexpr Clause kNotAcknowledged{"not_acknowledged"};
/// An unknown result waits for the sync of the id log, which can queue behind the alarm log until it is overdue.
constexpr TimeNs kMaxLogSyncNs = 100 * kMillisecond;

constexpr int kQuorumSize = 3;
/// With syncs of up to 2 cycles.
constexpr Cycle kReplyCycleCount = 100;
/// Of the binding and of the setpoint, each of which can wait for that of an earlier request.
constexpr int kSyncsPerRequest = 4;
/// From the arrival of an id until both gateways have it, if the first must ask its peer.
constexpr Cycle kRecordCycleCount = 40;
/// A conditional attempt first waits out the three timeouts of a concurrent request, which also grow with a sync.
constexpr int kRepliesPerConditionalAttempt = 4;
constexpr std::uint64_t kVersionsPerCycle = 32;
constexpr double kMinMagnitudePu = 1e-6;

bool is_valid_request(const RegulatorConfig& regulator, const ClientRequest& request) {
  const double value_pu = request.value_pu;
  const bool has_value = request.mode != ControlMode::kOff && request.mode != ControlMode::kHold;
  if (has_value && value_pu != 0 && std::abs(value_pu) < kMinMagnitudePu) return false;
  switch (request.mode) {
    case ControlMode::kVoltage:
    case ControlMode::kBusVoltage:
      return value_pu >= regulator.setpoint_min_pu && value_pu <= regulator.setpoint_max_pu;
    case ControlMode::kFieldCurrent:
      return value_pu >= 0 && value_pu <= regulator.field_setpoint_max_pu;
    case ControlMode::kReactivePower:
    case ControlMode::kStationReactivePower:
      return std::abs(value_pu) <= regulator.reactive_setpoint_max_pu;
    case ControlMode::kPowerFactor:
      return std::abs(value_pu) >= regulator.power_factor_min && std::abs(value_pu) <= 1;
    case ControlMode::kOff:
    case ControlMode::kHold:
      return std::isfinite(value_pu);
  }
  return false;
}

/// Returns whether `attempt` has written nothing in favour of a much later write, or waits for the sync of that result.
bool has_yielded(const RequestAttempt& attempt) {
  return attempt.is_overtaken &&
         (!attempt.has_reply() || (attempt.reply.reason == ReplyReason::kTimeout && attempt.reply.version == 0));
}

class ReplyChecker {
 public:
  ReplyChecker(const UnitEvidence& evidence, CheckMetrics& metrics, PromiseLog& log)
      : evidence_(evidence),
        faults_(evidence.station.faults),
        metrics_(metrics),
        log_(log),
        double_losses_(find_double_losses(evidence)),
        incomplete_tables_(find_incomplete_tables(evidence)),
        evictions_(evidence) {
    for (const RequestAttempt& attempt : evidence.station.attempts[evidence.unit]) {
      const TimeNs crash_ns = faults_.get_node(attempt.gateway).crashed.find_next(attempt.sent_ns).start_ns;
      attempts_by_id_[attempt.request.request_key].add_attempt(attempt, std::max(crash_ns, attempt.sent_ns));
      if (attempt.is_acknowledged()) acknowledgements_.push_back(&attempt);
    }
    for (const std::vector<RequestAttempt>& attempts : evidence.station.attempts) attempt_count_ += attempts.size();
    for (auto& [key, id] : attempts_by_id_) {
      const RequestAttempt* const lowest = id.find_lowest_reply();
      id.find_proofs(lowest != nullptr && is_version_older(lowest->reply.version, id.attempts.front()->sent_ns));
    }
    std::ranges::stable_sort(acknowledgements_, {}, &RequestAttempt::replied_ns);
    for (const RequestAttempt* attempt : acknowledgements_) {
      std::vector<const RequestAttempt*>& newest = newest_acknowledgements_[attempt->gateway];
      if (newest.empty() || attempt->sent_ns > newest.back()->sent_ns) newest.push_back(attempt);
    }
    for (const NodeId node : evidence.get_nodes(NodeRole::kController)) {
      IntervalSet& unable = unable_to_sync_.emplace_back(faults_.get_node(node).stopped);
      for (const auto& [event, interval] : faults_.get_node(node).spans) {
        if (event->type != EventType::kDiskFault) continue;
        // The newest of overlapping disk faults applies.
        unable = event->disk_fault_mode == DiskFaultMode::kSyncError
                     ? unable | IntervalSet{interval}
                     : (unable - IntervalSet{interval}) | faults_.get_node(node).stopped;
      }
    }
  }

  /// Requires the attempts in the order in which they were sent.
  void check_attempt(const RequestAttempt& attempt) {
    if (is_notice(attempt.request.kind)) return;
    if (attempt.is_acknowledged()) {
      TimeNs& progress_ns = progress_times_ns_[attempt.gateway];
      progress_ns = std::max(progress_ns, attempt.replied_ns);
    }
    // An earlier check has judged a carried attempt, unless that was still queued.
    const TimeNs start_ns = std::max(attempt.sent_ns, progress_times_ns_[attempt.gateway]);
    if ((attempt.has_reply() ? attempt.replied_ns : start_ns) < evidence_.station.window.start_ns) {
      if (attempt.is_refused()) refused_attempts_.insert(&attempt);
      // A late reply moves it from this count to another, in the difference of two checks.
      if (attempt.is_in_flight()) count_result(attempt);
      return;
    }
    log_.add_checks(1);
    count_result(attempt);
    const IdAttempts& id = get_attempts_of_id(attempt);
    const RequestGroup& group = id.groups.at(get_content_key(attempt));
    const RequestAttempt* const first = group.first;
    bool was_acknowledged = false;
    for (const auto& [version, acknowledgements] : group.acknowledgements) {
      const auto end = std::ranges::lower_bound(acknowledgements, attempt.sent_ns, {}, &RequestAttempt::sent_ns);
      if (end == acknowledgements.begin()) continue;
      was_acknowledged = true;
      // The first leaves the controllers the most time to copy the id, and the last the least time to lose it.
      check_retry(attempt, *acknowledgements.front());
      if (end - 1 != acknowledgements.begin()) check_retry(attempt, **(end - 1));
    }
    // Any other refusal of a later attempt is a breach in itself.
    if (group.refused != nullptr && group.refused->sent_ns <= attempt.sent_ns) check_refusal(attempt, *group.refused);

    const bool is_valid = is_valid_request(evidence_.station.plant.units[evidence_.unit].regulator, attempt.request);
    const bool is_reused =
        attempt.reply.reason == ReplyReason::kRequestIdConflict
            ? id.conflicts.has_conflict(attempt) || has_station_conflict(evidence_, attempt) ||
                  (evidence_.station.plant.has_used_disks && evidence_.station.plant.timing.first_cycle != 0)
            : attempt.reply.reason == ReplyReason::kRequestIdExpired && may_expire(attempt, id, group);
    if (!was_acknowledged && !id.proofs.empty() && !attempt.is_refused() && attempt.reply.version != 0)
      check_earlier_binding(attempt, *id.proofs.front());
    if (attempt.is_acknowledged()) {
      check_acknowledgement(attempt, *first, is_valid);
    } else if (!is_valid || is_reused || is_exempt_from_station(attempt)) {
      return;
    } else if (!was_acknowledged && attempt.is_refused() && first != &attempt) {
      log_.add_breach(make_breach(kRetryRefused, attempt), "refused a retry of request_id {}", attempt.request_id);
    } else {
      check_progress(attempt, attempt.has_reply() ? 0 : start_ns - attempt.sent_ns,
                     may_await_log_sync(attempt, id, group) ? kMaxLogSyncNs : 0);
    }
  }

  [[nodiscard]] const AttemptSet& get_refused_attempts() const { return refused_attempts_; }

 private:
  [[nodiscard]] Breach make_breach(Clause clause, const RequestAttempt& attempt) const {
    const TimeInterval interval{attempt.sent_ns, get_reply_limit(attempt)};
    return {clause, attempt.gateway, interval, evidence_.beyond_premise.overlaps(interval)};
  }

  [[nodiscard]] TimeNs get_reply_limit(const RequestAttempt& attempt) const {
    const TimeNs sync_ns = from_us(evidence_.station.plant.timing.disk_sync_us);
    const TimeNs excess_ns = kSyncsPerRequest * std::max<TimeNs>(sync_ns - 2 * evidence_.cycle_ns, 0);
    const int factor = attempt.request.kind == AttemptKind::kConditional ? kRepliesPerConditionalAttempt : 1;
    return std::min(attempt.replied_ns, attempt.sent_ns + factor * (kReplyCycleCount * evidence_.cycle_ns + excess_ns));
  }

  [[nodiscard]] const IdAttempts& get_attempts_of_id(const RequestAttempt& attempt) const {
    return attempts_by_id_.at(attempt.request.request_key);
  }

  [[nodiscard]] bool is_version_older(std::uint64_t version, TimeNs sent_ns) const {
    const Cycle sent_cycle = evidence_.station.plant.timing.first_cycle + sent_ns / evidence_.cycle_ns;
    return static_cast<Cycle>(version / kVersionsPerCycle) < sent_cycle - kReplyCycleCount ||
           (sent_ns >= evidence_.station.window.start_ns && version <= get_initial_version());
  }

  [[nodiscard]] bool may_be_evicted(const RequestAttempt& attempt) const {
    const IdAttempts& id = get_attempts_of_id(attempt);
    const TimeNs end_ns = attempt.has_reply() ? attempt.replied_ns : get_reply_limit(attempt);
    return evictions_.can_evict_in_interval({id.attempts.front()->sent_ns, end_ns}, !id.proofs.empty());
  }

  /// Returns whether the gateway of `attempt` can lack the record of an id that `proof` made or found.
  [[nodiscard]] bool may_lack_record(const RequestAttempt& proof, const RequestAttempt& attempt) const {
    if (attempt_count_ >= kRecordedRequestCount) return true;
    const auto may_lack_own_copy = [&](NodeId gateway) {
      return faults_.get_node(gateway).impaired.overlaps({proof.sent_ns, attempt.replied_ns}) ||
             (gateway != proof.gateway &&
              faults_.find_mutual_outages(gateway, proof.gateway).overlaps({proof.sent_ns, proof.replied_ns}));
    };
    const Layout& layout = evidence_.station.layout;
    const NodeId peer =
        layout.get_node(NodeRole::kGateway, kNoUnit, layout.gateway_count - 1 - layout.get_role_index(attempt.gateway));
    const TimeInterval interval{attempt.sent_ns, get_reply_limit(attempt)};
    return may_lack_own_copy(attempt.gateway) &&
           (may_lack_own_copy(peer) || faults_.find_mutual_outages(attempt.gateway, peer).overlaps(interval));
  }

  /// Returns whether an earlier attempt can have ended without a binding, as far as the gateway of `attempt` can tell,
  /// and the unit can have a setpoint that a gateway did not know when the id first arrived.
  [[nodiscard]] bool may_be_superseded(const RequestAttempt& attempt, const IdAttempts& id) const {
    const RequestAttempt& first = *id.attempts.front();
    const bool has_unknown = id.first_unknown != nullptr && id.first_unknown->sent_ns < attempt.replied_ns;
    if (id.expiry_ns < attempt.replied_ns ||
        (has_unknown && id.first_unknown->reply.reason == ReplyReason::kRequestIdExpired))
      return true;
    const TimeInterval interval{first.sent_ns, attempt.replied_ns};
    const auto is_unconfirmed = [&](const RequestAttempt* other) {
      return other != &attempt && other->sent_ns < attempt.replied_ns && !id.unread_attempts.contains(other) &&
             (double_losses_.overlaps(interval) || may_hold_unconfirmed(*other, attempt, interval));
    };
    if (!has_unknown && std::ranges::none_of(id.attempts, is_unconfirmed)) return false;
    std::uint64_t known_version = std::numeric_limits<std::uint64_t>::max();
    for (int index = 0; index < evidence_.station.layout.gateway_count; ++index) {
      const NodeId gateway = evidence_.station.layout.get_node(NodeRole::kGateway, kNoUnit, index);
      const RequestAttempt* const known = find_newest_acknowledgement(gateway, first.sent_ns);
      const bool is_kept =
          known != nullptr && !faults_.get_node(gateway).crashed.overlaps({known->sent_ns, attempt.replied_ns});
      known_version = std::min(known_version, is_kept ? known->reply.version : 0);
    }
    return !is_driven_by_quorum(attempt, [&](const Setpoint& setpoint) { return setpoint.version <= known_version; });
  }

  /// Any three answers include two of such controllers, so their median is one that `accepts_setpoint`.
  [[nodiscard]] bool is_driven_by_quorum(const RequestAttempt& attempt, const auto& accepts_setpoint) const {
    return std::ranges::count_if(evidence_.controllers, [&](const ControllerTrace& trace) {
             const auto span =
                 std::ranges::lower_bound(trace.driving_spans, attempt.replied_ns, {}, &DrivingSpan::end_ns);
             return span != trace.driving_spans.end() && span->start_ns <= attempt.sent_ns &&
                    accepts_setpoint(span->setpoint);
           }) >= kQuorumSize;
  }

  [[nodiscard]] bool may_expire(const RequestAttempt& attempt, const IdAttempts& id, const RequestGroup& group) {
    const std::uint32_t tag = attempt.request.version_tag;
    if (id.attempts.front() != &attempt && may_be_evicted(attempt) && attempt.request.kind != AttemptKind::kRetry)
      return true;
    if (attempt.request.kind == AttemptKind::kRetriable && tag != 0 &&
        evictions_.can_evict_version(expand_version_tag(tag, evictions_.get_highest_version()), attempt.replied_ns))
      return true;
    for (const auto& [version, acknowledgements] : group.acknowledgements) {
      const RequestAttempt& proof = *acknowledgements.front();
      if (proof.replied_ns < attempt.sent_ns && !may_be_evicted(attempt) && !was_request_id_lost(proof, attempt) &&
          !evidence_.is_erased(version, {proof.sent_ns, attempt.replied_ns}))
        return false;
    }
    const auto is_named = [&](const Setpoint& setpoint) { return hash_version(setpoint.version) == tag; };
    if (compares_version(attempt.request.kind) && !is_driven_by_quorum(attempt, is_named)) return true;
    if (may_expire_by_other_request(evidence_, attempt, *id.attempts.front()) ||
        (attempt.has_reply() && may_be_overtaken(evidence_, attempt)))
      return true;
    return (attempt.request.kind == AttemptKind::kRetriable && may_be_superseded(attempt, id)) ||
           evictions_.may_precede_evidence(attempt);
  }

  /// Returns whether `attempt` has no reply, and request_id_expired would have been right within its time limit.
  [[nodiscard]] bool may_await_log_sync(const RequestAttempt& attempt, const IdAttempts& id,
                                        const RequestGroup& group) {
    if (attempt.has_reply() || (id.attempts.front() == &attempt && attempt.request.kind != AttemptKind::kRetry))
      return false;
    RequestAttempt answered = attempt;
    answered.replied_ns = get_reply_limit(attempt);
    return may_expire(answered, id, group);
  }

  [[nodiscard]] bool is_exempt_from_station(const RequestAttempt& attempt) const {
    const ControlMode requested = attempt.request.mode;
    return attempt.reply.reason == ReplyReason::kNotParticipating && is_station_mode(requested) &&
           !is_driven_by_quorum(attempt, [&](const Setpoint& setpoint) {
             if (requested == ControlMode::kHold) return is_station_mode(setpoint.mode);
             return setpoint.mode != ControlMode::kOff && setpoint.mode != ControlMode::kFieldCurrent;
           });
  }

  void count_result(const RequestAttempt& attempt) {
    // A station request that skips the unit is no setpoint for it.
    if (attempt.reply.reason == ReplyReason::kNotParticipating) return;
    if (!attempt.is_acknowledged()) {
      ++(attempt.is_refused() ? metrics_.setpoints_refused : metrics_.setpoints_unknown);
      return;
    }
    ++metrics_.setpoints_acknowledged;
    raise_maximum(metrics_.max_setpoint_reply_us, to_us(attempt.replied_ns - attempt.sent_ns), attempt.replied_ns,
                  [&] { return evidence_.get_node_name(attempt.gateway); });
    raise_maximum(metrics_.max_setpoint_apply_cycles, 0, attempt.replied_ns,
                  [&] { return get_unit_name(evidence_.unit); });
  }

  [[nodiscard]] bool is_id_lost(const RequestAttempt& proof, const RequestAttempt& attempt) const {
    return (double_losses_.overlaps({proof.sent_ns, attempt.replied_ns}) &&
            is_request_id_lost(evidence_, proof, attempt)) ||
           (may_be_evicted(attempt) && may_lack_record(proof, attempt));
  }

  /// An attempt that found the id lost has entered it anew, which the later attempts then find.
  [[nodiscard]] bool was_request_id_lost(const RequestAttempt& proof, const RequestAttempt& attempt) {
    if (!double_losses_.overlaps({proof.sent_ns, kNever}) && !evictions_.can_evict_any()) return false;
    const auto [entry, is_new] = loss_times_ns_.try_emplace(&proof, kNever);
    if (is_new) {
      const std::vector<const RequestAttempt*>& attempts = get_attempts_of_id(proof).attempts;
      const auto found = std::ranges::find_if(attempts, [&](const RequestAttempt* other) {
        return other->replied_ns > proof.replied_ns && is_id_lost(proof, *other);
      });
      if (found != attempts.end()) entry->second = (*found)->sent_ns;
    }
    return entry->second < attempt.replied_ns;
  }

  /// An id that was lost and then entered anew has two bindings. A controller that kept the first can bring it back.
  /// Returns whether `retry` has a version that is not new, of an id that had been entered anew by the time of `proof`.
  [[nodiscard]] bool returns_to_other_binding(const RequestAttempt& retry, const RequestAttempt& proof) {
    if ((double_losses_.empty() && !evictions_.can_evict_any()) || retry.reply.version == 0 ||
        retry.reply.version == proof.reply.version)
      return false;
    const std::uint64_t first_version = std::min(retry.reply.version, proof.reply.version);
    const std::uint64_t second_version = std::max(retry.reply.version, proof.reply.version);
    const auto [entry, is_new] =
        rebinding_times_ns_.try_emplace({retry.request.request_key, first_version, second_version}, kNever);
    if (is_new) {
      const std::vector<const RequestAttempt*>& attempts = get_attempts_of_id(retry).attempts;
      const auto found = std::ranges::find_if(attempts, [&](const RequestAttempt* second) {
        return second->reply.version == second_version &&
               std::ranges::any_of(attempts, [&](const RequestAttempt* first) {
                 // An attempt without a version in its reply can still have left a binding.
                 return first->sent_ns < second->sent_ns &&
                        (first->reply.version == 0 || first->reply.version == first_version) &&
                        is_id_lost(*first, *second);
               });
      });
      if (found != attempts.end()) entry->second = (*found)->sent_ns;
    }
    return entry->second <= proof.sent_ns;
  }

  void check_refusal(const RequestAttempt& attempt, const RequestAttempt& refused) {
    // The refusal of a reused id rests on the controllers' entry for that id.
    if (!attempt.is_refused() && refused.reply.reason == ReplyReason::kRequestIdConflict &&
        was_request_id_lost(refused, attempt)) {
      if (attempt.reply.version != 0) {
        log_.add_breach({kSetpointErased, attempt.gateway, {attempt.sent_ns, get_reply_limit(attempt)}, true},
                        "gave version {} to request_id {}, which was refused as reused", attempt.reply.version,
                        attempt.request_id);
      }
      return;
    }
    refused_attempts_.insert(&attempt);
    if (attempt.is_acknowledged()) {
      log_.add_breach(make_breach(kRefusedApplied, attempt), "acknowledged request_id {}, which {} refused",
                      attempt.request_id, evidence_.get_node_name(refused.gateway));
    }
  }

  void check_retry(const RequestAttempt& retry, const RequestAttempt& acknowledged) {
    if (!retry.is_refused() && (retry.reply.version == 0 || retry.reply.version == acknowledged.reply.version)) return;
    Breach breach = make_breach(retry.is_refused() ? kRetryRefused : kRetryChangedVersion, retry);
    // The attempt that was sent first can wait in a stopped gateway, and then be the one that finds the id lost.
    const bool has_overtaken = retry.is_acknowledged() && retry.replied_ns < acknowledged.replied_ns;
    if (was_request_id_lost(acknowledged, retry) || (has_overtaken && is_id_lost(retry, acknowledged)) ||
        returns_to_other_binding(retry, acknowledged)) {
      breach = {kSetpointErased, breach.node, breach.interval, true};
    }
    if (retry.is_refused()) {
      log_.add_breach(breach, "refused a retry of request_id {}, which was acknowledged", retry.request_id);
    } else {
      log_.add_breach(breach, "gave version {} to a retry of request_id {}, which was acknowledged with version {}",
                      retry.reply.version, retry.request_id, acknowledged.reply.version);
    }
  }

  /// `proof` showed a binding from before the evidence, although its value differs from that of `retry`.
  void check_earlier_binding(const RequestAttempt& retry, const RequestAttempt& proof) {
    if (proof.replied_ns >= retry.sent_ns || is_version_older(retry.reply.version, proof.sent_ns) ||
        !is_id_lost(proof, retry))
      return;
    log_.add_breach({kSetpointErased, retry.gateway, {retry.sent_ns, retry.replied_ns}, true},
                    "gave version {} to a retry of request_id {}, which was already bound", retry.reply.version,
                    retry.request_id);
  }

  void check_acknowledgement(const RequestAttempt& attempt, const RequestAttempt& first, bool is_valid) {
    if (!is_valid) {
      log_.add_breach(make_breach(kInvalidAcknowledged, attempt),
                      "acknowledged request_id {}, whose value_pu {} is invalid", attempt.request_id,
                      attempt.request.value_pu);
    }
    // The first attempt in the history can be a retry of one that precedes it.
    const bool may_precede_history =
        has_request_id(first.request.kind) && first.request.kind != AttemptKind::kOnly &&
        (attempt.reply.version <= get_initial_version() || is_of_earlier_run(attempt.reply.version));
    if (may_precede_history) return;

    const auto able_count = std::ranges::count_if(unable_to_sync_, [&](const IntervalSet& unable) {
      return !unable.covers({first.sent_ns, attempt.replied_ns});
    });
    if (able_count < kQuorumSize) {
      log_.add_breach(make_breach(kAcknowledgedWithoutQuorum, attempt),
                      "acknowledged request_id {} although only {} controllers could have synced it",
                      attempt.request_id, able_count);
    }
    while (acknowledged_count_ < acknowledgements_.size() &&
           acknowledgements_[acknowledged_count_]->replied_ns < attempt.sent_ns) {
      const RequestAttempt* const earlier = acknowledgements_[acknowledged_count_++];
      if (earlier->reply.version <= highest_version_) continue;
      highest_version_ = earlier->reply.version;
      highest_request_ = get_attempts_of_id(*earlier).attempts.front();
    }
    if (attempt.request.kind == AttemptKind::kRetry || is_recorded_retry(attempt)) check_known_retry(attempt);
    if (&first == &attempt && attempt.reply.version <= highest_version_) {
      log_.add_breach(make_breach(kVersionNotNewer, attempt),
                      "acknowledged request_id {} with version {}, but it was sent after version {} was acknowledged",
                      attempt.request_id, attempt.reply.version, highest_version_);
    }
  }

  /// Returns whether the gateway of `first` has worked, and been connected to that of `retry`, throughout `interval`.
  [[nodiscard]] bool can_reach_record(const RequestAttempt& first, const RequestAttempt& retry,
                                      TimeInterval interval) const {
    return retry.gateway == first.gateway ||
           (!faults_.get_node(first.gateway).impaired.overlaps(interval) &&
            !faults_.find_mutual_outages(first.gateway, retry.gateway).overlaps(interval));
  }

  /// Returns whether the gateway of `other` can have left the lookup of `attempt` unanswered.
  [[nodiscard]] bool may_hold_unconfirmed(const RequestAttempt& other, const RequestAttempt& attempt,
                                          TimeInterval interval) const {
    const NodeFaults& faults = faults_.get_node(other.gateway);
    return other.gateway != attempt.gateway &&
           (faults.stopped.overlaps(interval) || faults.throttled.overlaps(interval) ||
            faults.get_intervals(EventType::kClockError).overlaps(interval) ||
            faults_.find_mutual_outages(other.gateway, attempt.gateway).overlaps(interval));
  }

  /// Returns whether the gateway of an undeclared attempt must have the record of an earlier one without a result.
  [[nodiscard]] bool is_recorded_retry(const RequestAttempt& retry) const {
    const RequestAttempt* const first = get_attempts_of_id(retry).first_unknown;
    if (retry.request.kind != AttemptKind::kRetriable || first == nullptr || first->sent_ns > retry.sent_ns)
      return false;
    const TimeNs end_ns =
        first->has_reply() ? retry.replied_ns : first->sent_ns + kRecordCycleCount * evidence_.cycle_ns;
    return (first->has_reply() || first->sent_ns >= evidence_.station.window.start_ns) &&
           !faults_.get_node(retry.gateway).impaired.overlaps({first->sent_ns, retry.replied_ns}) &&
           can_reach_record(*first, retry, {first->sent_ns, end_ns});
  }

  /// Requires that `retry` is acknowledged, and that highest_version_ is that of the time at which it was sent.
  void check_known_retry(const RequestAttempt& retry) {
    const IdAttempts& id = get_attempts_of_id(retry);
    const auto sent_count =
        std::ranges::lower_bound(id.attempts, retry.replied_ns, {}, &RequestAttempt::sent_ns) - id.attempts.begin();
    // Another attempt can have written the version, unless all of them ended before the newer request began.
    if (highest_request_ == nullptr || retry.reply.version <= highest_version_ || sent_count < 2 ||
        id.attempts[sent_count - 1] != &retry || id.end_times_ns[sent_count - 2] >= highest_request_->sent_ns)
      return;
    // The retry of an earlier run's request is not newer.
    if (evidence_.station.plant.has_used_disks && may_be_retry(highest_request_->request.kind)) return;
    const TimeInterval interval{id.attempts.front()->sent_ns, retry.replied_ns};
    Breach breach = make_breach(kRetryReplacedNewer, retry);
    if (evidence_.is_erased(highest_version_, interval)) breach = {kSetpointErased, breach.node, breach.interval, true};
    log_.add_breach(breach, "gave version {} to the retry of request_id {}, above the newer version {}",
                    retry.reply.version, retry.request_id, highest_version_);
  }

  /// An earlier run can have bound a request id to a version that it never wrote.
  [[nodiscard]] bool is_of_earlier_run(std::uint64_t version) const {
    const Cycle first_cycle = evidence_.station.plant.timing.first_cycle - kWarmUpCycleCount;
    // Up to release 0.2.0, the versions of a plant with one gateway were half as high.
    const auto legacy_cycle = static_cast<Cycle>(version / (kVersionsPerCycle / 2));
    if (evidence_.station.layout.gateway_count == 1 && legacy_cycle >= first_cycle &&
        legacy_cycle - first_cycle <= kWarmUpCycleCount + evidence_.station.window.end_ns / evidence_.cycle_ns)
      return false;
    return static_cast<Cycle>(version / kVersionsPerCycle) < first_cycle;
  }

  [[nodiscard]] std::uint64_t get_initial_version() const {
    std::uint64_t version = std::numeric_limits<std::uint64_t>::max();
    for (const ControllerTrace& trace : evidence_.controllers) {
      if (!trace.driving_spans.empty()) version = std::min(version, trace.driving_spans.front().setpoint.version);
    }
    return version;
  }

  /// Of those that `gateway` had given by `time_ns`, returns the one that was sent last, or nullptr.
  [[nodiscard]] const RequestAttempt* find_newest_acknowledgement(NodeId gateway, TimeNs time_ns) const {
    const auto newest = newest_acknowledgements_.find(gateway);
    if (newest == newest_acknowledgements_.end()) return nullptr;
    const auto end = std::ranges::upper_bound(newest->second, time_ns, {}, &RequestAttempt::replied_ns);
    return end != newest->second.begin() ? *(end - 1) : nullptr;
  }

  /// After a fault, a gateway has rejoined for this unit once it has acknowledged a request that was sent since.
  [[nodiscard]] bool is_gateway_healthy(NodeId gateway, TimeInterval interval) const {
    if (!evidence_.get_unhealthy(gateway).overlaps(interval)) return true;
    const RequestAttempt* const newest = find_newest_acknowledgement(gateway, interval.start_ns);
    return newest != nullptr && !faults_.get_node(gateway).faulted.overlaps({newest->sent_ns, interval.end_ns});
  }

  /// A crash empties the gateway's queue without replies.
  [[nodiscard]] bool was_queue_full(const RequestAttempt& attempt) const {
    return attempt.queue_start_ns != kNever &&
           !faults_.get_node(attempt.gateway).crashed.overlaps({attempt.queue_start_ns, attempt.replied_ns});
  }

  /// An attempt that is still queued at the end has its full time after `queued_ns`, when those before it had ended.
  /// `sync_ns` extends the time limit.
  void check_progress(const RequestAttempt& attempt, TimeNs queued_ns, TimeNs sync_ns) {
    if (was_queue_full(attempt) || has_yielded(attempt)) return;
    const TimeInterval interval{attempt.sent_ns, get_reply_limit(attempt) + sync_ns};
    if (interval.end_ns + queued_ns >= evidence_.station.window.end_ns ||
        !is_gateway_healthy(attempt.gateway, interval))
      return;
    int healthy_count = 0;
    int able_count = 0;
    for (const NodeId node : evidence_.get_nodes(NodeRole::kController)) {
      if (faults_.find_mutual_outages(node, attempt.gateway).overlaps(interval)) continue;
      // A controller that other nodes' faults keep from driving is still healthy in the promise's words.
      const IntervalSet& unhealthy = evidence_.get_unhealthy(node);
      const NodeFaults& faults = faults_.get_node(node);
      healthy_count += std::ranges::none_of(
          IntervalSet{interval} & unhealthy & faults.faulted_or_rejoining,
          [&](const TimeInterval& part) { return faults.faulted.overlaps(unhealthy.find_next(part.start_ns)); });
      able_count += !unhealthy.overlaps(interval);
    }
    if (healthy_count < kQuorumSize) return;
    Breach breach = make_breach(kNotAcknowledged, attempt);
    breach.is_beyond_premise |=
        able_count < kQuorumSize || (may_be_retry(attempt.request.kind) && able_count < int{kControllersPerUnit} &&
                                     incomplete_tables_.overlaps(interval));
    log_.add_breach(
        breach, "the result of the valid request_id {} was {} ({}) although {} controllers were healthy and reachable",
        attempt.request_id, get_name(attempt.reply.result),
        attempt.has_reply() ? get_name(attempt.reply.reason) : "no reply", healthy_count);
  }

  const UnitEvidence& evidence_;
  const FaultTimeline& faults_;
  CheckMetrics& metrics_;
  PromiseLog& log_;
  IntervalSet double_losses_;
  IntervalSet incomplete_tables_;
  BindingEvictions evictions_;
  /// Of all units.
  std::size_t attempt_count_ = 0;
  /// By request key.
  std::unordered_map<std::uint64_t, IdAttempts> attempts_by_id_;
  /// For each proof, when the first attempt was sent that can have found its id lost.
  std::unordered_map<const RequestAttempt*, TimeNs> loss_times_ns_;
  /// For each request key and two versions, when the first attempt was sent that can have bound it to the second anew.
  std::map<std::tuple<std::uint64_t, std::uint64_t, std::uint64_t>, TimeNs> rebinding_times_ns_;
  /// For each gateway, in reply order, the acknowledgements that were sent later than all those before.
  std::map<NodeId, std::vector<const RequestAttempt*>> newest_acknowledgements_;
  /// By gateway, the latest acknowledgement of the attempts that have been checked.
  std::map<NodeId, TimeNs> progress_times_ns_;
  /// In reply order. highest_version_ is the maximum over the first acknowledged_count_ of them.
  std::vector<const RequestAttempt*> acknowledgements_;
  std::size_t acknowledged_count_ = 0;
  std::uint64_t highest_version_ = 0;
  /// The first attempt of the request that has highest_version_.
  const RequestAttempt* highest_request_ = nullptr;
  std::vector<IntervalSet> unable_to_sync_;
  AttemptSet refused_attempts_;
};

}  // namespace

AttemptSet check_setpoint_replies(const UnitEvidence& evidence, CheckMetrics& metrics, PromiseLog& log) {
  ReplyChecker checker(evidence, metrics, log);
  for (const RequestAttempt& attempt : evidence.station.attempts[evidence.unit]) checker.check_attempt(attempt);
  return checker.get_refused_attempts();
}

}  // namespace peerex
