#include "operator/gateway/front_end.h"

#include <sys/eventfd.h>
#include <sys/socket.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <set>

#include "config/event.h"
#include "config/unit_ids.h"
#include "control/regulator.h"
#include "core/error.h"
#include "core/random.h"
#include "core/request_id.h"
#include "core/resource_limits.h"
#include "nodes/gateway/request_queue.h"
#include "operator/gateway/audit_reports.h"
#include "operator/gateway/peer_client.h"
#include "operator/gateway/worker_thread.h"
#include "operator/plant/token.h"
#include "operator/view/plant_json.h"
#include "operator/view/resume_clock.h"

namespace peerex {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;

constexpr std::chrono::seconds kSimulatorTimeout{5};
/// The gateway replies within about 100 cycles, so this expires only if plant time has almost stopped.
constexpr std::chrono::seconds kReplyTimeout{20};
/// Half of the default timeout of libmodbus. The next write of a client that has given up can wait in a pause of the
/// other gateway, where no quorum read shows it.
constexpr std::chrono::milliseconds kMaxWaitInPause{250};
constexpr std::chrono::milliseconds kTelemetryPollInterval{500};
constexpr std::chrono::milliseconds kMajorityPollInterval{250};
/// How long an unknown result waits for a gateway that does not answer. That gateway still records it when it resumes.
constexpr std::chrono::milliseconds kRecordTimeout{500};
/// How long a result waits for its audit entry, as during a failover. The entry is still written afterwards.
constexpr std::chrono::seconds kAuditTimeout{2};
/// Shorter than kRecordTimeout and than any failover.
constexpr std::chrono::milliseconds kMaxStepInterval{250};
/// A request can have waited in a socket during several pauses.
constexpr std::size_t kMinRememberedPauseCount = 64;
/// A quarter of a unit's request queue. No other host knows a stored attempt until it is recorded.
constexpr std::size_t kMaxConcurrentRecordCount = RequestQueue::kCapacity / 4;
/// How long queues are shed after the last sign of an overload.
constexpr std::chrono::seconds kSheddingDuration{10};
/// Twice the longest segment of a running plant. A greater difference comes from a fault of a gateway's clock.
constexpr Cycle kMaxGatewaySkewCycles = 8;

RetryPolicy get_retry_policy(AttemptKind kind) {
  if (!has_request_id(kind)) return RetryPolicy::kImpossible;
  if (kind == AttemptKind::kFirst) return RetryPolicy::kFirst;
  if (kind == AttemptKind::kRetry) return RetryPolicy::kRetry;
  if (kind == AttemptKind::kAbandoned) return RetryPolicy::kAbandoned;
  if (kind == AttemptKind::kConditional) return RetryPolicy::kConditional;
  if (kind == AttemptKind::kExpired) return RetryPolicy::kExpired;
  return kind == AttemptKind::kOnly ? RetryPolicy::kNone : RetryPolicy::kPossible;
}

AttemptKind get_attempt_kind(const SetpointSubmission& submission) {
  if (submission.request_id.empty())
    return submission.returns_request_id ? AttemptKind::kOnly : AttemptKind::kAnonymous;
  if (submission.is_station_part || submission.declared_kind == AttemptKind::kAbandoned ||
      submission.declared_kind == AttemptKind::kConditional)
    return submission.declared_kind;
  return is_gateway_request_id(submission.request_id) ? AttemptKind::kRetry : submission.declared_kind;
}

/// Returns at once if `timer` is null.
Awaitable<void> wait_for_timer(std::shared_ptr<asio::steady_timer> timer) {
  boost::system::error_code cancellation;
  if (timer) co_await timer->async_wait(asio::redirect_error(use_awaitable, cancellation));
}

}  // namespace

Awaitable<std::shared_ptr<void>> reserve_outgoing_connection() {
  thread_local CoroutineMutex reservations(get_open_file_limit() / 8);
  return reservations.acquire_lock();
}

Awaitable<void> wait_until_supersedable(WallTime arrival_time) {
  // The second half covers the error of the offsets between the hosts' clocks.
  asio::steady_timer timer(co_await asio::this_coro::executor, arrival_time + 2 * kMinClientTimeout);
  co_await timer.async_wait(use_awaitable);
}

Awaitable<void> sleep_for(std::chrono::milliseconds duration) {
  asio::steady_timer timer(co_await asio::this_coro::executor, duration);
  co_await timer.async_wait(use_awaitable);
}

FrontEnd::FrontEnd(const PlantConfig& plant, NodeId gateway, const FrontEndOptions& options,
                   SharedGatewayState& shared_state)
    : options_(options),
      step_times_(shared_state.step_times),
      shared_step_time_ns_(shared_state.step_times.at(plant.layout.get_role_index(gateway))),
      model_(plant, gateway),
      last_arrival_times_(plant.layout.unit_count),
      report_signal_(context_, check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")),
      unrecorded_attempts_(options.directory.get_state_directory(), plant.layout, gateway,
                           shared_state.attempt_write_counts) {
  spawn_task(receive_reports());
  spawn_task(record_stored_attempts());
  spawn_task(poll_telemetry());
  spawn_task(audit_reader_.follow_state());
  if (options.log_timeout) spawn_task(poll_gateway_addresses());
}

bool FrontEnd::post_report(StepReport report) {
  const bool is_queued = reports_.push(std::make_shared<StepReport>(std::move(report)));
  eventfd_write(report_signal_.native_handle(), 1);
  return is_queued;
}

void FrontEnd::run_event_loop(const std::stop_token& stop_token) {
  const std::stop_callback on_stop(stop_token, [this] { context_.stop(); });
  context_.run();
}

void FrontEnd::spawn_task(Awaitable<void> task) {
  asio::co_spawn(context_, std::move(task), [](const std::exception_ptr& error) {
    if (error) std::rethrow_exception(error);
  });
}

Awaitable<void> FrontEnd::log_result(nlohmann::json audit_report) {
  // The simulator may have stopped answering, and the log says `unknown` already.
  const bool is_timeout = audit_report["result"] == get_name(SetpointResult::kUnknown) &&
                          audit_report["reason"] == get_name(ReplyReason::kTimeout);
  const bool is_acknowledged = audit_report["result"] == get_name(SetpointResult::kAcknowledged);
  const auto timer = std::make_shared<asio::steady_timer>(context_, kAuditTimeout);
  asio::co_spawn(context_, call_simulator(SimulatorCommand::kAudit, {{"audit", std::move(audit_report)}}),
                 [timer, is_acknowledged](const std::exception_ptr& error, const nlohmann::json& /*reply*/) {
                   // The simulator derives an acknowledgement itself, and if it has been killed, this process ends in
                   // the wait.
                   if (!error || !is_acknowledged) timer->expires_at(WallTime::min());
                 });
  return wait_for_timer(is_timeout ? nullptr : timer);
}

const std::string& FrontEnd::format_plant_status() {
  const bool is_stale = model_.is_view_stale();
  if (std::exchange(is_model_text_stale_, is_stale) != is_stale || model_text_.empty())
    model_text_ = format_json(describe_plant_status(model_));
  return model_text_;
}

Awaitable<SetpointOutcome> FrontEnd::submit_setpoint(SetpointSubmission submission) {
  if (submission.declared_kind == AttemptKind::kAbandoned || submission.is_overloaded)
    co_return co_await attempt_setpoint(submission, nullptr);
  nlohmann::json report = make_setpoint_report(model_, submission);
  SetpointOutcome outcome = co_await attempt_setpoint(submission, report);
  if (outcome.is_host_unavailable) co_return outcome;
  if (submission.returns_request_id) report["request_id"] = outcome.request_id;
  co_await log_result(complete_report(std::move(report), outcome.reply));
  co_return outcome;
}

Awaitable<SetpointOutcome> FrontEnd::attempt_setpoint(SetpointSubmission submission, nlohmann::json audit_report) {
  const auto& [unit, mode, value_pu, request_id, arrival_time, returns_request_id, declared_kind, actor, is_overloaded,
               is_station_part, generated_request_id] = submission;
  const TimeNs start_ns = step_time_ns_;
  SetpointOutcome outcome{.reply = {.result = SetpointResult::kRefused, .reason = ReplyReason::kInvalidValue},
                          .request_id = select_request_id(submission),
                          .reply_time_ns = start_ns};
  const bool is_valid = is_valid_setpoint(model_.get_plant().units[unit].regulator, mode, value_pu);
  ClientRequest request{.request_key = derive_seed(0, outcome.request_id),
                        .value_pu = value_pu,
                        .unit = unit,
                        .mode = mode,
                        .kind = get_attempt_kind(submission)};
  if (request.kind == AttemptKind::kAbandoned) {
    outcome.reply = *(co_await execute_request(request, request_id, arrival_time, std::nullopt))->reply;
    co_return outcome;
  }
  const bool needs_controllers = !is_overloaded && (is_valid || may_have_been_valid(request, model_.get_plant()));
  const WallTime decision_time = std::chrono::steady_clock::now();
  const std::uint64_t arrival_version = get_version_at_arrival(unit, mode, arrival_time);
  bool is_superseded = false;
  if (needs_controllers) is_superseded = co_await is_superseded_in_pause(unit, arrival_time);
  bool is_recorded = true;
  if (needs_controllers && is_valid && request.kind == AttemptKind::kRetriable) {
    const std::optional<UnrecordedAttempt> stored = co_await unrecorded_attempts_.find_attempt(unit, request_id);
    if (stored) is_recorded = co_await record_stored_attempt(*stored);
  }
  bool is_answered_by_step = false;
  bool may_reach_log = false;
  if (is_overloaded) {
    outcome.reply = make_unwritten_reply(request, ReplyReason::kOverloaded);
  } else if (needs_controllers && options_.legacy_request_ids.is_expired(unit, request.request_key)) {
    outcome.reply = {.result = SetpointResult::kUnknown, .reason = ReplyReason::kRequestIdExpired};
  } else if (is_superseded || !is_recorded) {
    outcome.reply = make_unwritten_reply(request, ReplyReason::kTimeout);
  } else if (needs_controllers) {
    const auto pending =
        co_await execute_request(request, outcome.request_id, arrival_time, decision_time, std::move(audit_report));
    outcome.reply = *pending->reply;
    is_answered_by_step = pending->reply_time_ns.has_value();
    outcome.is_host_unavailable = pending->is_host_unavailable;
    may_reach_log = options_.log_timeout && !is_answered_by_step && !outcome.is_host_unavailable;
    if (is_answered_by_step && outcome.reply.reason == ReplyReason::kTimeout && decision_time < shedding_end_time_)
      start_shedding();
    outcome.reply_time_ns = pending->reply_time_ns.value_or(step_time_ns_);
    outcome.latency_ns = std::max<TimeNs>(outcome.reply_time_ns - start_ns, 0);
  }
  if (outcome.reply.result == SetpointResult::kAcknowledged) {
    model_.add_acknowledgement(unit, {outcome.reply.version, value_pu, mode});
    model_text_.clear();
  }
  // Every retry of an id that a gateway has generated counts as declared.
  if (outcome.reply.result == SetpointResult::kUnknown && !is_gateway_request_id(outcome.request_id)) {
    // The client of a late attempt can have given up long ago, and a step records only the present version.
    const bool is_late = arrival_time < get_resume_time() ||
                         (!is_answered_by_step && std::chrono::steady_clock::now() > arrival_time + kMinClientTimeout);
    if (is_late && is_valid) {
      unrecorded_attempts_.add_attempt({unit, mode, value_pu, request_id, arrival_version});
      co_await unrecorded_attempts_.write_changes();
    }
    co_await record_unknown_result(submission, request, is_answered_by_step);
  }
  if (may_reach_log && outcome.reply.result == SetpointResult::kUnknown) co_await wait_until_supersedable(arrival_time);
  // A client that never learns a generated id cannot have it applied after the refusal.
  if (outcome.reply.result == SetpointResult::kRefused) outcome.request_id = request_id;
  if (!is_station_part && !is_overloaded) count_result(outcome.reply.result, outcome.latency_ns);
  co_return outcome;
}

std::string FrontEnd::select_request_id(const SetpointSubmission& submission) const {
  if (!submission.request_id.empty()) return submission.request_id;
  if (!submission.generated_request_id.empty()) return submission.generated_request_id;
  return make_gateway_request_id(model_.get_request_id_version(submission.unit, submission.mode), generate_token());
}

void FrontEnd::start_shedding() { shedding_end_time_ = std::chrono::steady_clock::now() + kSheddingDuration; }

Awaitable<void> FrontEnd::finish_station_attempt(SetpointSubmission submission, SetpointResult result,
                                                 TimeNs latency_ns) {
  if (submission.declared_kind == AttemptKind::kAbandoned) co_return;
  if (!submission.is_overloaded) count_result(result, latency_ns);
  if (result == SetpointResult::kUnknown && !is_gateway_request_id(submission.request_id))
    co_await notify_other_gateway(submission);
}

Awaitable<void> FrontEnd::notify_other_gateway(SetpointSubmission submission) {
  const Layout& layout = model_.get_plant().layout;
  const int index = layout.get_role_index(model_.get_gateway());
  if (layout.gateway_count > 1) co_await report_abandoned_attempt(options_, 1 - index, submission, kRecordTimeout);
}

Awaitable<void> FrontEnd::record_unknown_result(SetpointSubmission submission, ClientRequest request,
                                                bool is_recorded) {
  const auto timer = std::make_shared<asio::steady_timer>(context_, kRecordTimeout);
  if (!is_recorded) {
    request.kind = AttemptKind::kAbandoned;
    asio::co_spawn(context_, execute_request(request, submission.request_id, submission.arrival_time, std::nullopt),
                   [timer](const std::exception_ptr& /*error*/, const std::shared_ptr<PendingRequest>& /*pending*/) {
                     timer->expires_at(WallTime::min());
                   });
  }
  if (!submission.is_station_part) co_await notify_other_gateway(submission);
  if (!is_recorded) co_await wait_for_timer(timer);
}

Awaitable<std::optional<Setpoint>> FrontEnd::read_setpoint(UnitId unit, WallTime arrival_time) {
  const ClientRequest request{.unit = unit, .kind = AttemptKind::kRead};
  const auto pending = co_await execute_request(request, generate_token(), arrival_time, std::nullopt);
  if (pending->reply->result != SetpointResult::kAcknowledged) co_return std::nullopt;
  co_return pending->committed_setpoint;
}

Awaitable<bool> FrontEnd::is_superseded_in_pause(UnitId unit, WallTime arrival_time) {
  record_versions_before_pause();
  last_arrival_times_[unit] = std::max(last_arrival_times_[unit], arrival_time);
  const auto pause = versions_before_pauses_.lower_bound(arrival_time);
  if (pause == versions_before_pauses_.end()) co_return false;
  const WallTime resume_time = versions_before_pauses_.rbegin()->first;
  if (resume_time > arrival_time + kMaxWaitInPause) co_return true;
  const std::uint64_t previous_version = pause->second[unit];
  const std::optional<Setpoint> setpoint = co_await read_setpoint(unit, arrival_time);
  // After another stop, the result of the read can be outdated.
  co_return !setpoint || setpoint->version > previous_version || get_resume_time() != resume_time ||
      last_arrival_times_[unit] > arrival_time;
}

std::uint64_t FrontEnd::get_version_at_arrival(UnitId unit, ControlMode mode, WallTime arrival_time) {
  record_versions_before_pause();
  const auto pause = versions_before_pauses_.lower_bound(arrival_time);
  if (pause == versions_before_pauses_.end()) return model_.get_request_id_version(unit, mode);
  return is_station_mode(mode) ? std::ranges::max(pause->second) : pause->second[unit];
}

void FrontEnd::record_versions_before_pause() {
  const auto [pause, is_new] = versions_before_pauses_.try_emplace(get_resume_time());
  if (!is_new) return;
  for (const UnitId unit : get_unit_ids(model_.get_plant().layout))
    pause->second.push_back(model_.get_known_version(unit));
  while (versions_before_pauses_.size() > kMinRememberedPauseCount &&
         versions_before_pauses_.begin()->first < pause->first - kMaxWaitInPause)
    versions_before_pauses_.erase(versions_before_pauses_.begin());
}

Awaitable<std::shared_ptr<FrontEnd::PendingRequest>> FrontEnd::execute_request(ClientRequest request,
                                                                               std::string request_id,
                                                                               WallTime arrival_time,
                                                                               std::optional<WallTime> decision_time,
                                                                               nlohmann::json audit_report) {
  request.request_key = derive_seed(0, request_id);
  const auto pending =
      std::make_shared<PendingRequest>(PendingRequest{request, asio::steady_timer(context_, kReplyTimeout)});
  nlohmann::json arguments{{"unit", request.unit},
                           {"mode", request.mode},
                           {"value_pu", request.value_pu},
                           {"request_id", request_id},
                           {"retry_policy", get_retry_policy(request.kind)},
                           {"is_read", request.kind == AttemptKind::kRead},
                           {"gateway", model_.get_gateway()}};
  if (!audit_report.is_null()) arguments["audit"] = std::move(audit_report);
  if (std::chrono::steady_clock::now() < shedding_end_time_) arguments["sheds_queue"] = true;
  // A notice writes nothing, so it is never too late.
  if (!is_notice(request.kind)) arguments["expiry_time"] = (arrival_time + kMaxRequestAge).time_since_epoch().count();
  pending->decision_time = decision_time;
  pending_requests_.push_back(pending);
  if (options_.log_timeout) spawn_task(watch_majority(pending));
  const UnrecordedAttempt attempt{request.unit, request.mode, request.value_pu, request_id,
                                  model_.get_request_id_version(request.unit, request.mode)};
  const bool needs_record =
      has_request_id(request.kind) && !is_gateway_request_id(request_id) && std::isfinite(request.value_pu);
  if (needs_record) spawn_task(store_stalled_attempt(pending, attempt));
  const std::optional<ClientReply> reply = co_await forward_request(pending, arguments);
  pending->reply = reply.value_or(ClientReply{.result = SetpointResult::kUnknown, .reason = ReplyReason::kTimeout});
  std::erase(pending_requests_, pending);
  if (pending->is_stored && pending->reply_time_ns) unrecorded_attempts_.remove_attempt(request.unit, request_id);
  if (needs_record && !reply) {
    unrecorded_attempts_.add_attempt(attempt);
    co_await unrecorded_attempts_.write_changes();
  }
  co_return pending;
}

Awaitable<void> FrontEnd::store_stalled_attempt(std::shared_ptr<PendingRequest> pending, UnrecordedAttempt attempt) {
  while (!pending->reply && !pending->is_stored) {
    const TimeNs start_ns = step_time_ns_;
    co_await sleep_for(kMaxStepInterval);
    if (pending->reply || step_time_ns_ != start_ns) continue;
    pending->is_stored = unrecorded_attempts_.add_attempt(attempt);
    co_await unrecorded_attempts_.write_changes();
  }
}

Awaitable<void> FrontEnd::store_lost_attempt(const SetpointSubmission& submission) {
  const std::string& request_id = submission.request_id;
  if (request_id.empty() || is_gateway_request_id(request_id) || !std::isfinite(submission.value_pu)) co_return;
  unrecorded_attempts_.add_attempt({submission.unit, submission.mode, submission.value_pu, request_id,
                                    get_version_at_arrival(submission.unit, submission.mode, submission.arrival_time)});
  co_await unrecorded_attempts_.write_changes();
}

Awaitable<bool> FrontEnd::record_stored_attempt(UnrecordedAttempt attempt) {
  const auto get_time = std::chrono::steady_clock::now;
  ClientRequest request{
      .value_pu = attempt.value_pu, .unit = attempt.unit, .mode = attempt.mode, .kind = AttemptKind::kAbandoned};
  const auto notice = co_await execute_request(request, attempt.request_id, get_time(), std::nullopt);
  if (!notice->reply_time_ns) co_return false;
  // That record expires a retry after any later setpoint. One from before it needs a record with version 0.
  const std::optional<Setpoint> setpoint = co_await read_setpoint(attempt.unit, get_time());
  if (!setpoint) co_return false;
  // In a station's mode, the newer request can have skipped the unit or have gone to another.
  const std::uint64_t station_version =
      is_station_mode(attempt.mode) ? model_.get_request_id_version(attempt.unit, attempt.mode) : 0;
  if (std::max(setpoint->version, station_version) > attempt.known_version &&
      hash_version(std::max(setpoint->version, station_version)) != parse_version_hash(attempt.request_id)) {
    request.kind = AttemptKind::kExpired;
    const auto expiry = co_await execute_request(request, attempt.request_id, get_time(), std::nullopt);
    if (!expiry->reply_time_ns) co_return false;
  }
  unrecorded_attempts_.remove_attempt(attempt.unit, attempt.request_id);
  co_return true;
}

Awaitable<void> FrontEnd::record_stored_attempts() {
  while (true) {
    const TimeNs start_ns = step_time_ns_;
    co_await sleep_for(kMaxStepInterval);
    if (step_time_ns_ <= std::max<TimeNs>(start_ns, 0)) continue;
    std::vector<UnrecordedAttempt> attempts = unrecorded_attempts_.list_attempts();
    std::set<UnitId> failed_units;
    std::size_t task_count = std::min(attempts.size(), kMaxConcurrentRecordCount);
    const auto timer = std::make_shared<asio::steady_timer>(context_, WallTime::max());
    for (std::size_t count = task_count; count > 0; --count) {
      asio::co_spawn(context_, record_listed_attempts(attempts, failed_units), [&](const std::exception_ptr& error) {
        if (error) std::rethrow_exception(error);
        if (--task_count == 0) timer->expires_at(WallTime::min());
      });
    }
    if (task_count > 0) co_await wait_for_timer(timer);
    co_await unrecorded_attempts_.write_changes();
  }
}

Awaitable<void> FrontEnd::record_listed_attempts(std::vector<UnrecordedAttempt>& attempts,
                                                 std::set<UnitId>& failed_units) {
  while (!attempts.empty()) {
    const UnrecordedAttempt attempt = std::move(attempts.back());
    attempts.pop_back();
    const bool is_pending = std::ranges::any_of(pending_requests_, [&](const auto& pending) {
      return pending->request.request_key == derive_seed(0, attempt.request_id);
    });
    if (is_pending || failed_units.contains(attempt.unit) ||
        !unrecorded_attempts_.has_own_attempt(attempt.unit, attempt.request_id))
      continue;
    // A unit without a quorum must not add a notice to the history in each pass.
    const std::optional<Setpoint> setpoint = co_await read_setpoint(attempt.unit, std::chrono::steady_clock::now());
    if (setpoint) {
      std::ignore = co_await record_stored_attempt(attempt);
    } else {
      failed_units.insert(attempt.unit);
    }
  }
}

Awaitable<std::optional<ClientReply>> FrontEnd::forward_request(std::shared_ptr<PendingRequest> pending,
                                                                nlohmann::json arguments) {
  try {
    const std::string packet = co_await exchange_packets(SimulatorCommand::kSetpoint, std::move(arguments),
                                                         pending->decision_time, &pending->socket);
    pending->read_execution_time(packet);
    pending->is_host_unavailable = nlohmann::json::parse(packet, nullptr, false).contains("is_unavailable");
    const nlohmann::json reply = parse_simulator_reply(packet);
    if (reply.value("is_log_full", false)) co_return make_unwritten_reply(pending->request, ReplyReason::kOverloaded);
    if (reply.at("is_expired")) co_return make_unwritten_reply(pending->request, ReplyReason::kTimeout);
  } catch (const std::runtime_error&) {
    co_return std::nullopt;
  }
  boost::system::error_code cancellation;
  if (!pending->reply) co_await pending->timer.async_wait(asio::redirect_error(use_awaitable, cancellation));
  co_return pending->reply;
}

Awaitable<nlohmann::json> FrontEnd::call_simulator(SimulatorCommand command, nlohmann::json arguments,
                                                   std::optional<WallTime> decision_time) {
  const std::string packet = co_await exchange_packets(command, std::move(arguments), decision_time);
  co_return parse_simulator_reply(packet);
}

Awaitable<std::string> FrontEnd::exchange_packets(SimulatorCommand command, nlohmann::json arguments,
                                                  std::optional<WallTime> decision_time, int* open_socket) {
  const WallTime deadline = std::chrono::steady_clock::now() + options_.log_timeout.value_or(kSimulatorTimeout);
  const bool needs_confirmation = is_unrepeatable(command, arguments);
  if (needs_confirmation || command == SimulatorCommand::kSynchronize)
    arguments["expiry_time"] = deadline.time_since_epoch().count();
  const std::shared_ptr<void> reservation = co_await reserve_outgoing_connection();
  FileDescriptor connection = [&] {
    const SendGuard guard;
    return send_simulator_request(options_.directory, command, std::move(arguments), SOCK_NONBLOCK, [&](int socket) {
      if (decision_time) SendGuard::watch_socket(socket, *decision_time);
    });
  }();
  const auto descriptor =
      std::make_shared<asio::posix::stream_descriptor>(context_, check_system_call(dup(connection.get()), "dup"));
  connection = {};
  const int socket = descriptor->native_handle();
  // The timer's handler also runs when the timer is destroyed, which is after this coroutine's last wait.
  asio::steady_timer timer(context_, deadline);
  timer.async_wait([descriptor](const boost::system::error_code& /*error*/) {
    if (descriptor->is_open()) descriptor->cancel();
  });
  if (open_socket != nullptr) *open_socket = socket;
  std::optional<std::string> packet;
  // A wait can complete spuriously.
  while (!(packet = receive_control_packet(socket)) && std::chrono::steady_clock::now() < deadline) {
    boost::system::error_code cancellation;
    co_await descriptor->async_wait(asio::posix::descriptor_base::wait_read,
                                    asio::redirect_error(use_awaitable, cancellation));
  }
  if (open_socket != nullptr) *open_socket = -1;
  descriptor->close();
  if (options_.log_timeout && needs_confirmation && packet.value_or("").empty()) {
    throw UnconfirmedRequest(
        std::string(
            "no majority of the hosts has confirmed the request in time; it can still take effect, which the next "
            "successful GET /api/v1/") +
        (changes_faults(command) ? "faults" : "alarms") + " shows");
  }
  co_return std::move(packet).value_or("");
}

Awaitable<bool> FrontEnd::synchronize_view() {
  if (!options_.log_timeout) co_await wait_for_other_gateway();
  apply_reports();
  if (!options_.log_timeout) co_return true;
  // The requests that wait here share the next entry of the log.
  const WallTime call_time = std::chrono::steady_clock::now();
  const std::shared_ptr<void> lock = co_await synchronization_mutex_.acquire_lock();
  if (synchronization_start_time_ >= call_time) co_return true;
  if (synchronization_failure_time_ >= call_time) co_return false;
  try {
    const WallTime start_time = std::chrono::steady_clock::now();
    nlohmann::json arguments{{"gateway", model_.get_gateway()}};
    run_ = co_await call_simulator(SimulatorCommand::kSynchronize, std::move(arguments));
    synchronization_start_time_ = start_time;
  } catch (const std::runtime_error&) {
    synchronization_failure_time_ = std::chrono::steady_clock::now();
    co_return false;
  }
  apply_reports();
  co_return true;
}

Awaitable<void> FrontEnd::wait_for_other_gateway() {
  const TimeNs time_ns = std::ranges::max_element(step_times_)->load();
  const TimeNs min_time_ns = time_ns - kMaxGatewaySkewCycles * from_us(model_.get_plant().timing.cycle_us);
  const WallTime deadline = std::chrono::steady_clock::now() + kMaxStepInterval;
  // The plant can stand still between the two gateways' steps, as on a loaded machine.
  while (step_time_ns_ < time_ns && step_time_ns_ >= min_time_ns &&
         (!model_.is_view_stale() || std::chrono::steady_clock::now() < deadline))
    co_await sleep_for(std::chrono::milliseconds(1));
}

Awaitable<void> FrontEnd::watch_majority(std::weak_ptr<PendingRequest> request) {
  bool has_majority = true;
  while (has_majority) {
    co_await sleep_for(kMajorityPollInterval);
    if (request.expired()) co_return;
    has_majority = co_await synchronize_view();
  }
  if (const auto pending = request.lock()) pending->timer.expires_at(WallTime::min());
}

Awaitable<void> FrontEnd::receive_reports() {
  for (eventfd_t count = 0;;) {
    co_await report_signal_.async_read_some(asio::buffer(&count, sizeof count), use_awaitable);
    apply_reports();
  }
}

/// Clients read this copy, so that no number of them adds work to the simulator.
Awaitable<void> FrontEnd::poll_telemetry() {
  while (true) {
    try {
      telemetry_ = co_await call_simulator(SimulatorCommand::kTelemetry, nullptr);
    } catch (const std::runtime_error&) {
      telemetry_.clear();
    }
    co_await sleep_for(kTelemetryPollInterval);
  }
}

Awaitable<void> FrontEnd::poll_gateway_addresses() {
  while (true) {
    co_await sleep_for(kTelemetryPollInterval);
    try {
      GatewayEndpoints endpoints;
      const std::function<void()> task = [&] { endpoints = options_.directory.read_state().endpoints; };
      co_await run_in_worker_thread(task);
      options_.endpoints.gateway_addresses = std::move(endpoints.gateway_addresses);
      options_.endpoints.console_addresses = std::move(endpoints.console_addresses);
    } catch (const std::runtime_error&) {
      // The addresses that were read last stay in use.
      continue;
    }
  }
}

void FrontEnd::apply_reports() {
  // The time must be that of no earlier step than the last report, and of no later one than the first missing report.
  do {
    model_time_ns_ = step_time_ns_;
    reports_.consume_all([this](const std::shared_ptr<StepReport>& report) { apply_report(*report); });
  } while (model_time_ns_ != step_time_ns_);
}

void FrontEnd::PendingRequest::read_execution_time(std::string_view packet) {
  const auto document = nlohmann::json::parse(packet, nullptr, false);
  if (document.contains("execution_time") && document["is_expired"] == false)
    execution_time = WallTime(WallTime::duration(document["execution_time"].get<WallTime::rep>()));
}

void FrontEnd::apply_report(StepReport& report) {
  record_versions_before_pause();
  model_.add_alarm_entries(report.alarm_entries);
  if (report.view) {
    model_.update_view(std::move(*report.view), report.time_ns, report.wall_time);
    model_text_.clear();
  }
  const auto get_content = [](const ClientRequest& request) {
    return std::tuple(request.request_key, request.unit, request.mode, request.value_pu);
  };
  for (const ClientRequest& request : report.requests) {
    const auto pending = std::ranges::find_if(pending_requests_, [&](const auto& candidate) {
      if (candidate->request.attempt_id != 0 || get_content(candidate->request) != get_content(request)) return false;
      // A replica that lags can step through an earlier attempt with the same content. The simulator replies to this
      // one before it reaches a step.
      if (candidate->socket >= 0)
        candidate->read_execution_time(receive_control_packet(candidate->socket, MSG_PEEK).value_or(""));
      return candidate->execution_time <= report.wall_time;
    });
    if (pending != pending_requests_.end()) (*pending)->request.attempt_id = request.attempt_id;
  }
  for (std::size_t index = 0; index < report.replies.size(); ++index) {
    const ClientReply& reply = report.replies[index];
    for (const auto& pending : pending_requests_) {
      if (pending->request.attempt_id != reply.attempt_id) continue;
      pending->reply = reply;
      pending->committed_setpoint = report.committed_setpoints[index];
      pending->reply_time_ns = report.time_ns;
      pending->timer.cancel();
    }
  }
}

}  // namespace peerex
