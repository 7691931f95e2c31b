#include "operator/gateway/station_setpoint.h"

#include <fmt/core.h>

#include "control/regulator.h"
#include "core/request_id.h"
#include "nodes/gateway/request_queue.h"
#include "operator/gateway/audit_reports.h"
#include "operator/plant/token.h"
#include "operator/view/plant_json.h"

namespace peerex {
namespace {

namespace asio = boost::asio;
using nlohmann::json;

struct Submissions {
  /// By UnitId.
  std::vector<ClientReply> replies;
  std::size_t pending_count;
  asio::steady_timer timer;
  TimeNs latency_ns = 0;
  bool is_host_unavailable = true;
};

Awaitable<void> submit_to_unit(FrontEnd& front_end, SetpointSubmission submission, json audit_report,
                               std::shared_ptr<Submissions> all) {
  const SetpointOutcome outcome = co_await front_end.attempt_setpoint(submission, std::move(audit_report));
  all->replies[submission.unit] = outcome.reply;
  all->latency_ns = std::max(all->latency_ns, outcome.latency_ns);
  all->is_host_unavailable &= outcome.is_host_unavailable;
  if (--all->pending_count == 0) all->timer.expires_at(WallTime::min());
}

/// Of several reasons, the first of these tells the client most about a repetition.
constexpr std::array kReasonsByPrecedence{ReplyReason::kRequestIdConflict, ReplyReason::kRequestIdExpired,
                                          ReplyReason::kTimeout, ReplyReason::kNoQuorum, ReplyReason::kOverloaded};

StationOutcome combine_replies(const SetpointSubmission& submission, std::vector<ClientReply> replies) {
  const auto count_replies = [&](ReplyReason reason) {
    return std::ranges::count(replies, reason, &ClientReply::reason);
  };
  const bool has_acknowledgement = count_replies(ReplyReason::kNone) > 0;
  const auto* const reason = std::ranges::find_if(kReasonsByPrecedence, count_replies);
  StationOutcome outcome;
  if (reason == kReasonsByPrecedence.end()) {
    // Joint control that no unit is in has ended already.
    outcome.reply = has_acknowledgement || submission.mode == ControlMode::kHold
                        ? ClientReply{.result = SetpointResult::kAcknowledged}
                        : ClientReply{.result = SetpointResult::kRefused, .reason = ReplyReason::kNotParticipating};
  } else {
    const auto is_excluded = [](const ClientReply& reply) {
      return reply.result == SetpointResult::kRefused || reply.reason == ReplyReason::kNotParticipating ||
             reply.reason == ReplyReason::kRequestIdConflict;
    };
    outcome.reply = {
        .result = std::ranges::all_of(replies, is_excluded) ? SetpointResult::kRefused : SetpointResult::kUnknown,
        .reason = *reason};
    outcome.is_partial =
        has_acknowledgement && *reason != ReplyReason::kRequestIdConflict && *reason != ReplyReason::kRequestIdExpired;
  }
  outcome.unit_replies = std::move(replies);
  return outcome;
}

std::string_view get_reason_name(const StationOutcome& outcome) {
  return outcome.is_partial ? "partial" : get_name(outcome.reply.reason);
}

HttpResponse make_station_response(const SetpointSubmission& submission, const StationOutcome& outcome) {
  json body{{"result", get_name(outcome.reply.result)}, {"request_id", submission.request_id}};
  int acknowledged_count = 0;
  int participant_count = 0;
  for (std::size_t unit = 0; const ClientReply& reply : outcome.unit_replies) {
    json& entry =
        body["units"][get_unit_name(unit++)] = {{"result", get_name(reply.result)}, {"version", reply.version}};
    if (reply.result != SetpointResult::kAcknowledged) entry["reason"] = get_name(reply.reason);
    if (reply.reason == ReplyReason::kNotParticipating) entry["result"] = "skipped";
    acknowledged_count += reply.result == SetpointResult::kAcknowledged ? 1 : 0;
    participant_count += reply.reason != ReplyReason::kNotParticipating ? 1 : 0;
  }
  if (outcome.reply.result == SetpointResult::kAcknowledged) return make_json_response(body);
  const ReplyReason reason = outcome.reply.reason;
  body["reason"] = get_reason_name(outcome);
  if (outcome.reply.result == SetpointResult::kRefused) {
    body["error"] = reason == ReplyReason::kNotParticipating
                        ? "every unit is off or in field_current mode"
                        : "request_id was already used with another value_pu or mode";
    return make_json_response(body, HttpStatus::conflict);
  }
  const bool needs_new_id = reason == ReplyReason::kRequestIdExpired || reason == ReplyReason::kRequestIdConflict;
  body["error"] = fmt::format(
      "{} of {} units have acknowledged the request, and {}", acknowledged_count, participant_count,
      needs_new_id ? "it can no longer be repeated safely; see \"units\", check the station, and use a new request_id"
                   : "the others may or may not take it; see \"units\", and send it again");
  return make_json_response(body, HttpStatus::gateway_timeout);
}

/// Returns why the value of `submission` is invalid for a unit, or an empty string.
std::string describe_invalid_target(const PlantConfig& plant, const SetpointSubmission& submission) {
  for (std::size_t unit = 0; unit < plant.units.size(); ++unit) {
    const RegulatorConfig& regulator = plant.units[unit].regulator;
    if (!is_valid_setpoint(regulator, submission.mode, submission.value_pu))
      return describe_invalid_value(regulator, submission.mode, submission.value_pu) + " in " + get_unit_name(unit);
  }
  return "";
}

Awaitable<HttpResponse> reject_invalid_target(FrontEnd& front_end, SetpointSubmission submission, std::string error) {
  const ClientRequest request{
      .value_pu = submission.value_pu, .mode = submission.mode, .kind = submission.declared_kind};
  ClientReply reply{.result = SetpointResult::kRefused, .reason = ReplyReason::kInvalidValue};
  if (may_have_been_valid(request, front_end.get_model().get_plant())) {
    reply = {.result = SetpointResult::kUnknown, .reason = ReplyReason::kRequestIdExpired};
    error += "; an earlier run with other limits may have applied this request_id";
  }
  if (!submission.is_overloaded) {
    front_end.count_result(reply.result, 0);
    co_await front_end.log_result(complete_report(make_setpoint_report(front_end.get_model(), submission), reply));
  }
  json body{{"result", get_name(reply.result)}, {"reason", get_name(reply.reason)}, {"error", std::move(error)}};
  if (reply.result == SetpointResult::kRefused) co_return make_json_response(body, HttpStatus::unprocessable_entity);
  body["request_id"] = submission.request_id;
  co_return make_json_response(body, HttpStatus::gateway_timeout);
}

}  // namespace

Awaitable<StationOutcome> attempt_station_setpoint(FrontEnd& front_end, SetpointSubmission submission,
                                                   json audit_report) {
  const auto executor = co_await asio::this_coro::executor;
  const std::size_t unit_count = front_end.get_model().get_plant().units.size();
  const auto all = std::make_shared<Submissions>(std::vector<ClientReply>(unit_count), unit_count,
                                                 asio::steady_timer(executor, WallTime::max()));
  SetpointSubmission part = submission;
  part.is_station_part = true;
  for (std::size_t unit = 0; unit < unit_count; ++unit) {
    part.unit = static_cast<UnitId>(unit);
    front_end.spawn_task(submit_to_unit(front_end, part, audit_report, all));
  }
  boost::system::error_code cancellation;
  co_await all->timer.async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
  StationOutcome outcome = combine_replies(submission, std::move(all->replies));
  outcome.is_host_unavailable = all->is_host_unavailable;
  co_await front_end.finish_station_attempt(submission, outcome.reply.result, all->latency_ns);
  co_return outcome;
}

Awaitable<HttpResponse> submit_station_setpoint(FrontEnd& front_end, SetpointSubmission submission) {
  const PlantModel& model = front_end.get_model();
  const bool is_generated = submission.request_id.empty();
  const bool is_notice = submission.declared_kind == AttemptKind::kAbandoned;
  if (is_generated) submission.declared_kind = AttemptKind::kFirst;
  if (is_gateway_request_id(submission.request_id) && !is_notice) submission.declared_kind = AttemptKind::kRetry;
  std::string error = describe_invalid_target(model.get_plant(), submission);
  if (!error.empty()) co_return co_await reject_invalid_target(front_end, submission, std::move(error));
  if (is_generated)
    submission.request_id =
        make_gateway_request_id(model.get_request_id_version(kNoUnit, submission.mode), generate_token());
  json report;
  if (!is_notice && !submission.is_overloaded) report = make_setpoint_report(model, submission);
  const StationOutcome outcome = co_await attempt_station_setpoint(front_end, submission, report);
  if (outcome.is_host_unavailable && is_generated) co_return make_unavailable_host_response("");
  if (!report.is_null() && !outcome.is_host_unavailable) {
    report["result"] = get_name(outcome.reply.result);
    report["reason"] = get_reason_name(outcome);
    co_await front_end.log_result(std::move(report));
  }
  co_return make_station_response(submission, outcome);
}

}  // namespace peerex
