#include "cli/plant_command.h"
#include "core/diagnostic.h"
#include "core/error.h"
#include "core/request_id.h"
#include "operator/client/gateway_client.h"

namespace peerex {
namespace {

class SetpointCommand : public PlantCommand {
  void add_plant_options(std::vector<Option>& options) override {
    options = {{"UNIT", &unit_name_, "Such as u07", true},
               {"VALUE", &value_pu_, "In pu of the mode's quantity", true},
               {"--mode", &mode_, "The quantity to regulate", false, std::nullopt, list_choices<ControlMode>()},
               {"--request-id", &request_id_, "Identifies the request, so that it can be repeated (default: a new id)"},
               {"--attempt",
                &attempt_,
                "Whether --request-id has been sent before; a retry never replaces a newer setpoint",
                false,
                std::nullopt,
                {"first", "retry"}}};
  }

  int run_on_plant(const PlantDirectory& directory) override {
    nlohmann::json request{{"value_pu", value_pu_}, {"mode", mode_}};
    if (!request_id_.empty()) request["request_id"] = request_id_;
    if (!attempt_.empty()) {
      if (request_id_.empty()) throw InputError("--attempt requires --request-id");
      request["attempt"] = attempt_;
    }
    const nlohmann::json outcome = GatewayClient(directory).write_setpoint(unit_name_, std::move(request));
    if (outcome["result"] == "acknowledged") {
      const std::string value = mode_ == get_name(ControlMode::kOff)           ? "(in force while the breaker is open)"
                                : mode_ == get_name(ControlMode::kPowerFactor) ? fmt::format("{}", value_pu_)
                                                                               : fmt::format("{} pu", value_pu_);
      fmt::print("acknowledged: {} {} {}, version {}\n", unit_name_, mode_, value, outcome["version"].dump());
      return 0;
    }
    const std::string reason = outcome["reason"];
    if (outcome["result"] == "unknown" && outcome.contains("error"))
      throw std::runtime_error(fmt::format("unknown ({}): {}", reason, outcome["error"].get<std::string>()));
    if (outcome["result"] == "unknown" && reason == get_name(ReplyReason::kRequestIdExpired)) {
      throw std::runtime_error(fmt::format(
          "unknown ({}): the request can no longer be repeated safely; check the unit's setpoint, and use a new id",
          reason));
    }
    if (outcome["result"] == "unknown") {
      const std::string request_id = outcome["request_id"];
      throw std::runtime_error(
          fmt::format("unknown ({}): the setpoint may or may not take effect; repeat it with --request-id {}{}", reason,
                      request_id, is_command_request_id(request_id) ? "" : " --attempt retry"));
    }
    const std::string message = fmt::format("refused ({}): {}", reason, outcome["error"].get<std::string>());
    if (reason == get_name(ReplyReason::kInvalidValue) || reason == get_name(ReplyReason::kRequestIdConflict))
      throw InputError("{}", message);
    print_diagnostic("peerex: {}\n", message);
    return 1;
  }

  std::string unit_name_;
  double value_pu_ = 0;
  std::string mode_ = "voltage";
  std::string request_id_;
  std::string attempt_;
};

const CommandRegistration<SetpointCommand> kRegistration(
    "setpoint", "Change a unit's setpoint; exits with 1 if refused and 3 if the result is unknown");

}  // namespace
}  // namespace peerex
