#include "operator/gateway/iec104_commands.h"

#include "config/unit_ids.h"
#include "control/regulator.h"
#include "core/request_id.h"
#include "operator/gateway/audit_reports.h"
#include "operator/gateway/station_setpoint.h"
#include "operator/plant/token.h"
#include "operator/view/plant_json.h"
#include "operator/view/point_table.h"

namespace peerex {
namespace {

using iec104::Bytes;
using iec104::Cause;
using iec104::Command;

constexpr std::uint32_t kFirstSetpointOffset = 200;

/// Sets the unit, which is kNoUnit for the station, and the mode. Returns false if `address` is no setpoint's.
bool parse_address(std::uint32_t address, const Layout& layout, SetpointSubmission& submission) {
  const auto number = static_cast<int>(address / kAddressesPerUnit);
  const std::uint32_t mode = address % kAddressesPerUnit - kFirstSetpointOffset;
  const auto last_mode = number == 0 ? std::uint8_t(StationMode::kOff) : std::uint8_t(ControlMode::kOff);
  if (number > layout.unit_count || mode > last_mode) return false;
  submission.unit = number == 0 ? kNoUnit : number - 1;
  submission.mode = number == 0 ? get_unit_mode(static_cast<StationMode>(mode)) : static_cast<ControlMode>(mode);
  return true;
}

bool is_addressed(const SetpointSubmission& submission, UnitId unit) {
  return submission.unit == kNoUnit || submission.unit == unit;
}

}  // namespace

Awaitable<std::vector<Bytes>> SetpointCommands::handle_command(Command command, SetpointSubmission submission) {
  using Replies = std::vector<Bytes>;
  const auto make_reply = [&](bool is_positive, Cause cause) {
    return Replies(1, is_positive ? encode_confirmation(command, cause) : encode_refusal(command, cause));
  };
  if (!parse_address(command.address, front_end_.get_model().get_plant().layout, submission))
    co_return make_reply(false, Cause::kUnknownObjectAddress);
  submission.value_pu = widen_float(command.value);
  auto selection = selections_.extract(command.address);
  if (command.cause == Cause::kDeactivation) co_return make_reply(!selection.empty(), Cause::kDeactivationConfirmation);
  if (!front_end_.get_options().allow_iec104_writes || command.is_test ||
      executing_addresses_.contains(command.address))
    co_return make_reply(false, Cause::kActivationConfirmation);
  const bool is_selection = (command.qualifier & iec104::kSelectFlag) != 0;
  ClientReply reply{.result = SetpointResult::kRefused};
  if (is_selection) reply.reason = select_point(command, submission);
  if (is_selection && reply.reason == ReplyReason::kNone) co_return make_reply(true, Cause::kActivationConfirmation);

  executing_addresses_.insert(command.address);
  nlohmann::json report = make_setpoint_report(front_end_.get_model(), submission);
  if (!is_selection && !selection.empty() && selection.mapped().value == command.value &&
      std::chrono::steady_clock::now() <= selection.mapped().expiry_time) {
    reply = co_await execute_selection(std::move(selection.mapped()), submission, report);
  } else if (!is_selection) {
    report["reason"] = "not_selected";
  }
  co_await front_end_.log_result(complete_report(std::move(report), reply));
  const SetpointResult result = reply.result;
  executing_addresses_.erase(command.address);
  if (result == SetpointResult::kUnknown) co_return Replies();
  Replies replies = make_reply(result == SetpointResult::kAcknowledged, Cause::kActivationConfirmation);
  if (result == SetpointResult::kAcknowledged)
    replies.push_back(encode_confirmation(command, Cause::kActivationTermination));
  co_return replies;
}

ReplyReason SetpointCommands::select_point(const Command& command, const SetpointSubmission& submission) {
  const PlantModel& model = front_end_.get_model();
  const std::vector<UnitConfig>& units = model.get_plant().units;
  // A selection that has waited in the socket would take the versions of setpoints that are newer than itself.
  if (std::chrono::steady_clock::now() > submission.arrival_time + kMaxRequestAge) return ReplyReason::kTimeout;
  Selection selection{
      command.value, submission.arrival_time + kSelectionTimeout,
      make_gateway_request_id(model.get_request_id_version(submission.unit, submission.mode), generate_token()),
      std::vector<std::uint64_t>(units.size())};
  for (const UnitId unit : get_unit_ids(model.get_plant().layout)) {
    if (!is_addressed(submission, unit)) continue;
    if (!is_valid_setpoint(units[unit].regulator, submission.mode, submission.value_pu))
      return ReplyReason::kInvalidValue;
    selection.versions[unit] = model.get_known_version(unit);
  }
  selections_[command.address] = std::move(selection);
  return ReplyReason::kNone;
}

Awaitable<ClientReply> SetpointCommands::execute_selection(Selection selection, SetpointSubmission submission,
                                                           nlohmann::json audit_report) {
  submission.request_id = selection.request_id;
  submission.declared_kind = AttemptKind::kConditional;
  if (submission.unit != kNoUnit) {
    const SetpointOutcome outcome = co_await front_end_.attempt_setpoint(submission, audit_report);
    co_return outcome.reply;
  }
  const PlantModel& model = front_end_.get_model();
  // The id names only the highest of the units' versions.
  for (const UnitId unit : get_unit_ids(model.get_plant().layout)) {
    if (selection.versions[unit] == model.get_known_version(unit)) continue;
    front_end_.count_result(SetpointResult::kRefused, 0);
    co_return ClientReply{.result = SetpointResult::kRefused, .reason = ReplyReason::kRequestIdExpired};
  }
  const StationOutcome outcome = co_await attempt_station_setpoint(front_end_, submission, audit_report);
  co_return outcome.reply;
}

}  // namespace peerex
