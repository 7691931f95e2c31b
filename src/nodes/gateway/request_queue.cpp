#include "nodes/gateway/request_queue.h"

#include <algorithm>
#include <utility>

#include "config/schedule.h"
#include "control/regulator.h"
#include "core/request_id.h"
#include "nodes/gateway/plant_monitor.h"

namespace peerex {
namespace {

using IdState = RequestIdTracker::IdState;

constexpr Cycle kFirstWrappedCycle = Cycle{1} << 47;
constexpr Cycle kWrapPeriodCycles = Cycle{1} << 46;
/// These leave at least a quarter of their ranges for counting, whatever the clocks say. Versions stay below 2^53.
constexpr std::uint64_t kMaxTimeVersion = (kFirstWrappedCycle + kWrapPeriodCycles) * kVersionsPerCycle;
constexpr std::uint64_t kMaxTimeRound = std::uint64_t{1} << (kRoundBitCount - 1);
constexpr std::uint64_t kMaxVersionSkip = std::uint64_t{1} << 24;
/// So many requests begin in one cycle that their versions do not run ahead of plant time.
constexpr int kMaxStartsPerCycle = kVersionTicksPerCycle / 2;
/// The other rounds remain for the head of the queue.
constexpr std::size_t kMaxEarlyLookupCount = kMaxProposalsPerPoll / 2;
/// A shorter gap between two steps is jitter or a backlog. In a slow plant, a client can give up during a longer one.
constexpr std::int64_t kMinPauseCycles = 10;
/// StepInput::request_wait_cycles in a gateway that neither pauses nor has a backlog.
constexpr std::int64_t kMaxNoticeWaitCycles = 1;
/// The cycles of a unit and of a gateway begin at different instants.
constexpr Cycle kMaxPhaseCycles = 1;
/// The period of a status and its transit.
constexpr std::int64_t kMaxStatusWaitCycles = kStatusPeriodCycles + 10;

ClientReply make_reply(const ClientRequest& request, std::uint64_t version, SetpointResult result, ReplyReason reason) {
  return {request.attempt_id, version, request.unit, result, reason};
}

bool has_content(const Binding& binding, const ClientRequest& request) {
  const std::uint64_t content_hash = hash_content(request.mode, request.value_pu);
  return binding.content_hash == content_hash || binding.content_hash == mark_skipped(content_hash);
}

bool has_lookup_result(const BindingProposer& proposer, const ClientRequest& request) {
  return proposer.has_quorum() && (!may_be_retry(request.kind) || proposer.are_promises_conclusive());
}

bool has_conflict(const BindingProposer& proposer, const ClientRequest& request) {
  return proposer.is_bound() && !has_content(proposer.get_highest_binding(), request);
}

/// Returns the result of a request whose id has the binding `chosen`, which is for another mode or value.
ClientReply make_conflict_reply(const ClientRequest& request, const Binding& chosen) {
  return chosen.content_hash == kExpiredContentHash
             ? make_reply(request, 0, SetpointResult::kUnknown, ReplyReason::kRequestIdExpired)
             : make_reply(request, 0, SetpointResult::kRefused, ReplyReason::kRequestIdConflict);
}

/// A request for the whole station must not excite a machine, end manual control, or change a unit that it has not set.
bool can_enter_mode(ControlMode requested, ControlMode present) {
  if (requested == ControlMode::kHold) return is_station_mode(present);
  return !is_joint(requested) || (present != ControlMode::kOff && present != ControlMode::kFieldCurrent);
}

/// Returns the version of the newest request that `request` would replace in its unit, other than itself with
/// `own_version`. A station request that has skipped the unit has left only a binding.
std::uint64_t get_replaced_version(const ClientRequest& request, const ReplyHistory::Reading& reading,
                                   std::uint64_t own_version) {
  return is_station_mode(request.mode) && reading.highest_version != own_version ? reading.highest_version
                                                                                 : reading.setpoint.version;
}

/// Returns the version of the station's target if `request` would change that, and otherwise 0.
std::uint64_t get_replaced_target_version(const ClientRequest& request, const PlantMonitor* monitor) {
  if (!is_joint(request.mode) || monitor == nullptr) return 0;
  const Setpoint& target = monitor->get_station_target();
  return have_equal_content(target, {.value_pu = request.value_pu, .mode = request.mode}) ? 0 : target.version;
}

ReplyReason get_cancellation_reason(const ClientRequest& request, const StationRequests* requests) {
  return requests != nullptr ? requests->get_cancellation_reason(request) : ReplyReason::kNone;
}

/// Returns the lowest multiple of `step` that is above `last`, and at least cycle × `ticks_per_cycle` × `step`.
std::uint64_t get_next_number(std::uint64_t last, Cycle cycle, std::uint64_t ticks_per_cycle, std::uint64_t step,
                              std::uint64_t max_time_number) {
  const auto max_cycle = static_cast<Cycle>(max_time_number / ticks_per_cycle / step);
  return std::max(last / step + 1, std::clamp(cycle, Cycle{0}, max_cycle) * ticks_per_cycle) * step;
}

/// Returns the time of `reading`, by the SteadyClock. The controllers' clocks only refine it within the round trip.
Cycle find_version_cycle(const ReplyHistory::Reading& reading, const RequestQueue::StepContext& context) {
  if (!context.version_cycle) return reading.cycle;
  const Cycle poll_cycle = *context.version_cycle - (context.now - reading.oldest_poll_number);
  const bool is_plausible =
      reading.cycle >= poll_cycle - kMaxPhaseCycles && reading.cycle <= *context.version_cycle + kMaxPhaseCycles;
  return is_plausible ? reading.cycle : poll_cycle;
}

/// Returns the last cycle before `overtake_time`, on the time base of the versions.
Cycle find_max_version_cycle(std::int64_t overtake_time, Cycle version_cycle,
                             const RequestQueue::StepContext& context) {
  if (overtake_time == kNever) return kNever;
  return wrap_version_cycle(context.version_cycle.value_or(version_cycle)) - (context.now - overtake_time) - 1;
}

/// Returns by how much a sync outlasts the one that the constant terms of the timeouts cover.
int get_excess_sync_cycles(const TimingConfig& timing) { return std::max(get_sync_cycles(timing) - 2, 0); }

}  // namespace

Cycle wrap_version_cycle(Cycle cycle) {
  return cycle < kFirstWrappedCycle ? cycle : kFirstWrappedCycle + cycle % kWrapPeriodCycles;
}

bool may_have_been_valid(const ClientRequest& request, const PlantConfig& plant) {
  return plant.has_used_disks && may_be_retry(request.kind) &&
         is_valid_setpoint(make_widest_setpoint_limits(), request.mode, request.value_pu);
}

ClientReply make_unwritten_reply(const ClientRequest& request, ReplyReason reason) {
  const bool is_only = request.kind == AttemptKind::kOnly || request.kind == AttemptKind::kAnonymous ||
                       request.kind == AttemptKind::kConditional;
  return make_reply(request, 0, is_only ? SetpointResult::kRefused : SetpointResult::kUnknown, reason);
}

RequestQueue::RequestQueue(const PlantConfig& plant, int gateway_index, std::uint64_t incarnation,
                           Cycle link_delay_cycles)
    : gateway_count_(plant.layout.gateway_count),
      gateway_index_(gateway_index),
      incarnation_(incarnation),
      first_cycle_(plant.timing.first_cycle - kWarmUpCycleCount),
      timeout_cycles_(32 + 4 * get_round_trip_cycles(plant.timing) + 2 * get_excess_sync_cycles(plant.timing)),
      binding_timeout_cycles_(16 + 12 * get_round_trip_cycles(plant.timing) + 6 * get_excess_sync_cycles(plant.timing)),
      // The sync of a header can wait for that of the previous one.
      write_timeout_cycles_(kSetpointLifespanCycles + Cycle{2} * get_excess_sync_cycles(plant.timing) +
                            2 * link_delay_cycles),
      backoff_cycles_(2 * get_round_trip_cycles(plant.timing) + 2 + get_sync_cycles(plant.timing)) {}

bool RequestQueue::add_request(const ClientRequest& request, std::int64_t now, bool is_valid, std::int64_t wait_cycles,
                               std::uint64_t known_version, std::uint64_t named_version) {
  if (attempts_.size() == kCapacity) return false;
  attempts_.push_back({.request = request,
                       .deadline = now + timeout_cycles_,
                       .arrival_time = now - wait_cycles,
                       .step_time = now - wait_cycles,
                       .known_version = known_version,
                       .named_version = named_version,
                       .is_valid = is_valid});
  return true;
}

void RequestQueue::add_order_notice(const ClientRequest& notice, std::int64_t now, std::int64_t wait_cycles) {
  for (Attempt& attempt : attempts_) {
    if (attempt.request.request_key != notice.request_key || attempt.phase > Phase::kReading) continue;
    attempt.overtake_time = std::min(attempt.overtake_time, now);
    // The cycle in which a delayed notice was sent is unknown. One in a station's mode precedes the later write in this
    // gateway's own input, so that write has no version before `now`, unless a notice for it arrives in this step too.
    const bool is_first_step = attempt.step_time == attempt.arrival_time;
    const bool is_late = wait_cycles > kMaxNoticeWaitCycles && (!is_station_mode(notice.mode) || is_first_step);
    attempt.is_cancelled |= is_late || (notice.kind == AttemptKind::kShed && attempt.phase == Phase::kQueued);
  }
}

void RequestQueue::add_reply(std::size_t controller_index, Cycle cycle, const SetpointReply& reply,
                             const SetpointReply::Items& items) {
  if (attempts_.empty()) return;
  replies_.add_reply(controller_index, cycle, reply);
  if (reply.eviction_tag != 0)
    eviction_limit_ =
        std::max(eviction_limit_.value_or(0), expand_version_tag(reply.eviction_tag, reply.bound_version));
  for (std::size_t index = 0; index < items.size(); ++index) {
    const BindingVote vote{.binding = items[index].binding,
                           .promised_ballot = items[index].promised_ballot,
                           .is_promised = (reply.promised_mask >> index & 1U) != 0,
                           .is_accepted = (reply.accepted_mask >> index & 1U) != 0,
                           .is_complete = reply.is_complete != 0,
                           .pending_mask = reply.pending_mask};
    last_round_ = std::max(last_round_, get_round(vote.promised_ballot));
    if (Round* round = find_round(vote.binding.request_key)) round->proposer.add_vote(controller_index, vote);
  }
}

RequestQueue::Poll RequestQueue::advance_requests(const StepContext& context, std::vector<ClientReply>& results) {
  const std::int64_t now = context.now;
  // A phase takes up to two round trips.
  for (Attempt& attempt : attempts_)
    attempt.extension_cycles = std::max(attempt.extension_cycles, 2 * context.queueing_cycles);
  finish_attempts(context, results);
  start_early_lookups(context);
  start_attempts(context);
  Poll poll{{.poll_number = now}, {}};
  for (Round& round : rounds_) {
    retry_round(round, now, context.clock_cycle);
    poll.items.push_back(round.proposer.get_proposal());
  }
  for (const Attempt& attempt : attempts_) {
    if (attempt.write_cycle == kNoCycle || attempt.setpoint.version < poll.header.write.version) continue;
    poll.header.set_write(attempt.setpoint, attempt.is_new_version);
    poll.header.write_cycle = attempt.write_cycle;
  }
  if (attempts_.empty()) {
    replies_.clear_replies();
    eviction_limit_.reset();
  }
  return poll;
}

void RequestQueue::finish_attempts(const StepContext& context, std::vector<ClientReply>& results) {
  bool has_progress = false;
  for (auto attempt = attempts_.begin(); attempt != attempts_.end();) {
    // Waiting behind requests that make progress is no reason for a timeout.
    if (attempt->phase <= Phase::kReading && has_progress) attempt->deadline = context.now + timeout_cycles_;
    const bool was_bound = attempt->phase > Phase::kBinding;
    const std::optional<ClientReply> result = advance_attempt(*attempt, context);
    has_progress |= has_request_id(attempt->request.kind) && !was_bound && attempt->phase > Phase::kBinding;
    if (result) {
      has_progress |= result->result == SetpointResult::kAcknowledged;
      results.push_back(*result);
      if (context.station_requests != nullptr) {
        const bool has_failed_condition =
            attempt->request.kind == AttemptKind::kConditional && result->reason == ReplyReason::kRequestIdExpired;
        if (has_failed_condition || result->reason == ReplyReason::kRequestIdConflict)
          context.station_requests->cancel_parts(attempt->request, result->reason);
        context.station_requests->remove_part(attempt->request);
      }
    }
    attempt = result ? attempts_.erase(attempt) : std::next(attempt);
  }
  const auto unused = std::ranges::remove_if(rounds_, [&](const Round& round) {
    return std::ranges::none_of(attempts_, [&](const Attempt& attempt) {
      return attempt.request.request_key == round.get_request_key() &&
             (attempt.needs_binding() || needs_early_lookup(attempt, context));
    });
  });
  rounds_.erase(unused.begin(), unused.end());
}

bool RequestQueue::needs_early_lookup(const Attempt& attempt, const StepContext& context) {
  return attempt.phase == Phase::kQueued && context.station_requests != nullptr &&
         context.station_requests->needs_lookup(attempt.request);
}

void RequestQueue::start_early_lookups(const StepContext& context) {
  std::size_t lookup_count = 0;
  for (const Attempt& attempt : attempts_) {
    if (!needs_early_lookup(attempt, context)) continue;
    if (rounds_.size() == kMaxProposalsPerPoll || lookup_count++ == kMaxEarlyLookupCount) return;
    if (find_round(attempt.request.request_key) == nullptr)
      rounds_.push_back(make_round(attempt.request.request_key, context.clock_cycle));
  }
}

void RequestQueue::advance_early_lookup(Attempt& attempt, const StepContext& context) {
  const Round* const round = find_round(attempt.request.request_key);
  if (round == nullptr || !has_lookup_result(round->proposer, attempt.request)) return;
  if (!has_conflict(round->proposer, attempt.request)) return context.station_requests->finish_lookup(attempt.request);
  // An attempt with a conflict writes nothing, so it can overtake the queue.
  attempt.phase = Phase::kReading;
  attempt.first_poll_number = context.now;
  attempt.deadline = context.now + timeout_cycles_;
}

void RequestQueue::start_attempts(const StepContext& context) {
  int start_count = 0;
  // Requests begin in the order of their arrival, which is then the order of their versions.
  for (Attempt& attempt : attempts_) {
    if (attempt.phase != Phase::kQueued) continue;
    const bool has_round = needs_early_lookup(attempt, context) && find_round(attempt.request.request_key) != nullptr;
    if ((rounds_.size() == kMaxProposalsPerPoll && !has_round) || start_count++ == kMaxStartsPerCycle) return;
    attempt.phase = Phase::kReading;
    attempt.first_poll_number = context.now;
    if (attempt.needs_binding() && find_round(attempt.request.request_key) == nullptr)
      rounds_.push_back(make_round(attempt.request.request_key, context.clock_cycle));
  }
}

std::optional<ClientReply> RequestQueue::advance_attempt(Attempt& attempt, const StepContext& context) {
  const std::int64_t now = context.now;
  const ClientRequest& request = attempt.request;
  if (attempt.is_cancelled) return make_unwritten_reply(request, ReplyReason::kTimeout);
  attempt.was_paused |= now - std::exchange(attempt.step_time, now) >= kMinPauseCycles;
  if (now > attempt.deadline + attempt.extension_cycles) {
    return attempt.phase == Phase::kWriting
               ? make_reply(request, attempt.setpoint.version, SetpointResult::kUnknown, ReplyReason::kTimeout)
               : make_unwritten_reply(request, ReplyReason::kNoQuorum);
  }
  if (needs_early_lookup(attempt, context)) advance_early_lookup(attempt, context);
  if (attempt.phase != Phase::kQueued && attempt.phase != Phase::kWriting) {
    const std::optional<ReplyHistory::Reading> reading = replies_.find_reading(attempt.first_poll_number);
    const bool is_read = request.kind == AttemptKind::kRead;
    if (!reading || (is_read && !reading->are_all_driving)) return std::nullopt;
    if (attempt.phase == Phase::kReading) {
      const Cycle version_cycle = wrap_version_cycle(find_version_cycle(*reading, context));
      // The other gateway's time base is one of these two.
      const Cycle arrival_cycle =
          std::min(version_cycle, wrap_version_cycle(reading->cycle)) - (now - attempt.arrival_time);
      attempt.is_superseded = attempt.was_paused && is_recent_peer_version(reading->setpoint.version, arrival_cycle);
      const std::uint64_t highest_version = std::max(reading->highest_version, attempt.known_version);
      const Cycle max_cycle = find_max_version_cycle(attempt.overtake_time, version_cycle, context);
      attempt.setpoint =
          is_read ? reading->setpoint
                  : Setpoint{assign_version(highest_version, version_cycle, max_cycle), request.value_pu, request.mode};
      attempt.is_superseded |= static_cast<Cycle>(attempt.setpoint.version / kVersionsPerCycle) > max_cycle;
      if (attempt.is_superseded && request.kind == AttemptKind::kAnonymous)
        return make_unwritten_reply(request, ReplyReason::kTimeout);
      attempt.can_enter_mode = is_read || can_enter_mode(request.mode, reading->setpoint.mode);
      if (!attempt.can_enter_mode && request.kind == AttemptKind::kAnonymous)
        return make_unwritten_reply(request, ReplyReason::kNotParticipating);
      attempt.phase = Phase::kBinding;
      attempt.deadline = now + binding_timeout_cycles_;
      // What the read has left of its time covers the wait for statuses in classify_unbound_id().
      if (is_joint(request.mode) && may_be_retry(request.kind))
        attempt.deadline = std::max(attempt.deadline, attempt.arrival_time + timeout_cycles_ + binding_timeout_cycles_);
    }
    if (attempt.needs_binding()) {
      BindingProposer& proposer = find_round(request.request_key)->proposer;
      if (const auto result = propose_binding(attempt, *reading, proposer, context)) return result;
      const std::optional<Binding>& chosen = proposer.get_chosen_binding();
      if (!chosen || !attempt.is_valid) return std::nullopt;
      if (context.request_ids != nullptr) context.request_ids->add_binding(request, chosen->version);
      if (const auto result = check_binding(attempt, *reading, *chosen, context)) return result;
      attempt.is_new_version = std::exchange(attempt.setpoint.version, chosen->version) == chosen->version;
      if (request.kind == AttemptKind::kConditional) {
        // Each later read finds the binding, and so gives a higher version. A request with a lower one has read before,
        // and by this poll it has either been acknowledged or timed out.
        attempt.phase = Phase::kAwaitingWriters;
        attempt.compared_version = reading->setpoint.version;
        attempt.decision_poll_number =
            now + timeout_cycles_ + binding_timeout_cycles_ + write_timeout_cycles_ + 3 * attempt.extension_cycles;
        attempt.deadline = attempt.decision_poll_number + timeout_cycles_;
      }
    }
    if (attempt.phase == Phase::kAwaitingWriters) {
      // Of two conditional attempts, the one with the lower version yields, unless it has decided before the other's
      // wait.
      const std::uint64_t target_version = get_replaced_target_version(request, context.monitor);
      if (reading->setpoint.version != attempt.compared_version ||
          reading->highest_version > attempt.setpoint.version ||
          target_version > get_named_version(attempt, attempt.compared_version) ||
          get_cancellation_reason(request, context.station_requests) != ReplyReason::kNone)
        return make_unwritten_reply(request, ReplyReason::kRequestIdExpired);
      if (reading->oldest_poll_number < attempt.decision_poll_number) return std::nullopt;
    }
    attempt.phase = Phase::kWriting;
    attempt.deadline = reading->oldest_poll_number + write_timeout_cycles_;
    // A read writes nothing, which could revive a version whose lifespan has ended.
    if (!is_read) attempt.write_cycle = reading->cycle;
  }
  if (attempt.phase != Phase::kWriting || !replies_.is_committed(attempt.setpoint.version, attempt.first_poll_number))
    return std::nullopt;
  // Another setpoint of the unit can overtake the write, and does not set the station's target in its stead. A target
  // that the write has set arrives with a later reply, or with the unit's next status.
  const std::uint64_t target_version = get_replaced_target_version(request, context.monitor);
  if (target_version != 0 && target_version < attempt.setpoint.version) {
    if (now < attempt.deadline) return std::nullopt;
    const std::optional<ReplyHistory::Reading> reading = replies_.find_reading(attempt.first_poll_number);
    if (!reading || reading->setpoint.version <= attempt.setpoint.version) return std::nullopt;
    return make_reply(request, 0, SetpointResult::kUnknown, ReplyReason::kRequestIdExpired);
  }
  // A read that began after the previous one had ended finds a lower version only if the unit has lost its stores.
  if (request.kind == AttemptKind::kRead &&
      (attempt.setpoint.version >= committed_setpoint_.version || attempt.first_poll_number > committed_time_)) {
    committed_setpoint_ = attempt.setpoint;
    committed_time_ = now;
  }
  return make_reply(request, attempt.setpoint.version, SetpointResult::kAcknowledged, ReplyReason::kNone);
}

std::optional<ClientReply> RequestQueue::propose_binding(const Attempt& attempt, const ReplyHistory::Reading& reading,
                                                         BindingProposer& proposer, const StepContext& context) const {
  const ClientRequest& request = attempt.request;
  if (!has_lookup_result(proposer, request)) return std::nullopt;
  const ClientReply expired_reply = make_unwritten_reply(request, ReplyReason::kRequestIdExpired);
  const std::uint64_t content_hash = hash_content(request.mode, request.value_pu);
  if (!attempt.is_valid) {
    const std::uint64_t bound_hash = proposer.get_highest_binding().content_hash;
    if (proposer.is_bound() && (bound_hash == content_hash || bound_hash == kExpiredContentHash)) return expired_reply;
    return make_reply(request, 0, SetpointResult::kRefused, ReplyReason::kInvalidValue);
  }
  // The lookup of a conflicting binding ends with the attempt, which cancels the other parts.
  StationRequests* const station = context.station_requests;
  if (station != nullptr && !has_conflict(proposer, request)) station->finish_lookup(request);
  if (!proposer.can_propose()) return std::nullopt;
  if (!proposer.is_bound()) {
    if (const ReplyReason reason = get_cancellation_reason(request, station); reason != ReplyReason::kNone)
      return make_unwritten_reply(request, reason);
    if (station != nullptr && station->is_lookup_pending(request)) return std::nullopt;
    // A unit that the request skips still binds its id: that refuses a reuse, and expires the retries of older
    // requests.
    const IdState state = attempt.can_enter_mode ? classify_unbound_id(attempt, reading, context) : IdState::kNew;
    if (state == IdState::kExpired) return expired_reply;
    if (attempt.is_superseded) return make_unwritten_reply(request, ReplyReason::kTimeout);
    if (state == IdState::kPending) return std::nullopt;
  }
  proposer.propose_binding(attempt.setpoint.version,
                           attempt.can_enter_mode ? content_hash : mark_skipped(content_hash));
  if (context.request_ids != nullptr) context.request_ids->add_binding(request, proposer.get_proposal().version);
  return std::nullopt;
}

std::optional<ClientReply> RequestQueue::check_binding(const Attempt& attempt, const ReplyHistory::Reading& reading,
                                                       const Binding& chosen, const StepContext& context) const {
  const ClientRequest& request = attempt.request;
  const std::uint64_t unit_version = reading.setpoint.version;
  if (!has_content(chosen, request)) return make_conflict_reply(request, chosen);
  if (chosen.content_hash != hash_content(request.mode, request.value_pu)) {
    return make_unwritten_reply(
        request, attempt.can_enter_mode ? ReplyReason::kRequestIdExpired : ReplyReason::kNotParticipating);
  }
  // The write of a version that the unit has passed changes nothing.
  const bool is_passed = chosen.version <= unit_version;
  if (is_passed && request.kind != AttemptKind::kConditional && chosen.version != attempt.setpoint.version)
    return std::nullopt;
  if (!attempt.can_enter_mode) return make_unwritten_reply(request, ReplyReason::kNotParticipating);
  if (const ReplyReason reason = get_cancellation_reason(request, context.station_requests);
      reason != ReplyReason::kNone)
    return make_unwritten_reply(request, reason);
  // A binding that no quorum had yet can be above a version that was acknowledged after it, if it leads plant time.
  const bool is_checked =
      request.kind == AttemptKind::kConditional ||
      (!is_passed && (request.kind == AttemptKind::kRetry || chosen.version != attempt.setpoint.version));
  if (is_checked && classify_id(attempt, unit_version, get_replaced_version(request, reading, chosen.version),
                                context.request_ids) == IdState::kExpired)
    return make_unwritten_reply(request, ReplyReason::kRequestIdExpired);
  return std::nullopt;
}

IdState RequestQueue::classify_unbound_id(const Attempt& attempt, const ReplyHistory::Reading& reading,
                                          const StepContext& context) const {
  const ClientRequest& request = attempt.request;
  const std::uint64_t unit_version = reading.setpoint.version;
  const std::uint64_t newest_version =
      std::max(get_replaced_version(request, reading, 0), get_replaced_target_version(request, context.monitor));
  const IdState state = classify_id(attempt, unit_version, newest_version, context.request_ids);
  if (state != IdState::kNew || !is_joint(request.mode) || !may_be_retry(request.kind) || context.monitor == nullptr)
    return state;
  // Any unit can have set the target, so the retry of a known attempt waits for a new status of each.
  if (classify_id(attempt, unit_version, kUnknownVersion, context.request_ids) == IdState::kNew ||
      context.monitor->find_station_target_time() >= attempt.arrival_time)
    return IdState::kNew;
  return context.now < attempt.arrival_time + kMaxStatusWaitCycles ? IdState::kPending : IdState::kExpired;
}

std::uint64_t RequestQueue::get_named_version(const Attempt& attempt, std::uint64_t unit_version) {
  return attempt.request.version_tag == hash_version(unit_version) ? unit_version : attempt.named_version;
}

IdState RequestQueue::classify_id(const Attempt& attempt, std::uint64_t unit_version, std::uint64_t newest_version,
                                  RequestIdTracker* request_ids) const {
  const ClientRequest& request = attempt.request;
  if (compares_version(request.kind)) {
    const std::uint64_t named_version = get_named_version(attempt, unit_version);
    return named_version != kUnknownVersion && newest_version <= named_version ? IdState::kNew : IdState::kExpired;
  }
  if (may_be_retry(request.kind) && request.version_tag != 0 && eviction_limit_ &&
      expand_version_tag(request.version_tag, attempt.setpoint.version) <= *eviction_limit_)
    return IdState::kExpired;
  return request_ids != nullptr ? request_ids->classify_id(request, newest_version, eviction_limit_) : IdState::kNew;
}

bool RequestQueue::is_recent_peer_version(std::uint64_t version, Cycle first_cycle) const {
  return version != 0 && version % gateway_count_ != gateway_index_ &&
         static_cast<Cycle>(version / kVersionsPerCycle) >= first_cycle;
}

std::uint64_t RequestQueue::assign_version(std::uint64_t highest_version, Cycle version_cycle, Cycle max_cycle) {
  const auto get_next_version = [&](std::uint64_t last_version, Cycle cycle) {
    return gateway_index_ +
           get_next_number(last_version, cycle, kVersionsPerCycle / gateway_count_, gateway_count_, kMaxTimeVersion);
  };
  // Time keeps a restarted gateway from repeating a version that no quorum shows, unless the versions are ahead of it.
  if (last_version_ == 0 && highest_version > get_next_version(0, version_cycle + kVoteWindowCycles))
    last_version_ = highest_version + incarnation_ % kMaxVersionSkip;
  last_version_ = get_next_version(std::max(last_version_, highest_version), std::min(version_cycle, max_cycle));
  return last_version_;
}

RequestQueue::Round* RequestQueue::find_round(std::uint64_t request_key) {
  const auto round = std::ranges::find(rounds_, request_key, &Round::get_request_key);
  return round != rounds_.end() ? &*round : nullptr;
}

RequestQueue::Round RequestQueue::make_round(std::uint64_t request_key, Cycle clock_cycle) {
  last_round_ =
      gateway_index_ + get_next_number(last_round_, clock_cycle - first_cycle_, 1, gateway_count_, kMaxTimeRound);
  return {BindingProposer(request_key, last_round_)};
}

void RequestQueue::retry_round(Round& round, std::int64_t now, Cycle clock_cycle) {
  if (round.proposer.is_preempted()) round.retry_time = std::min(round.retry_time, now + backoff_cycles_);
  if (round.proposer.is_epoch_outdated() || now >= round.retry_time)
    round = make_round(round.get_request_key(), clock_cycle);
}

}  // namespace peerex
