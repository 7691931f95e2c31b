#include "cli/plant_command.h"
#include "config/event.h"
#include "core/error.h"
#include "operator/plant/control_socket.h"

namespace peerex {
namespace {

using nlohmann::json;

/// Returns a number or a JSON list if `text` is one, and otherwise a string.
json parse_value(const std::string& text) {
  char* end = nullptr;
  const double number = std::strtod(text.c_str(), &end);
  if (json::accept(text)) return json::parse(text);
  return !text.empty() && *end == '\0' && std::isfinite(number) ? json(number) : json(text);
}

class FaultCommand : public PlantCommand {
  void add_plant_options(std::vector<Option>& options) override {
    std::vector<std::string> types = list_choices<EventType>();
    std::erase(types, get_name(EventType::kSetpoint));
    options = {
        {"TYPE", &type_, "An event type of the scenario files", true, std::nullopt, types},
        {"ARGUMENTS", &arguments_, "Targets and KEY=VALUE parameters, such as u12.c1 disk=empty duration_ms=500"}};
  }

  int run_on_plant(const PlantDirectory& directory) override {
    directory.require_running();
    const json reply = receive_simulator_reply(
        send_simulator_request(directory, SimulatorCommand::kFault, {{"event", make_event()}}).get());
    for (const json& fault : reply["faults"]) {
      const std::string target = fault["target"];
      const json& end_ms = fault["end_ms"];
      fmt::print("{} from {:.3f} ms until {}\n", target.empty() ? type_ : type_ + " " + target,
                 fault["start_ms"].get<double>(),
                 end_ms.is_null() ? "the plant stops" : fmt::format("{:.3f} ms", end_ms.get<double>()));
    }
    const std::size_t unlisted_count = reply["total_count"].get<std::size_t>() - reply["faults"].size();
    if (unlisted_count > 0) fmt::print("and {} more\n", unlisted_count);
    return 0;
  }

  [[nodiscard]] json make_event() const {
    json event{{"type", type_}};
    const auto add_key = [&event](const std::string& key, const json& value) {
      if (!event.emplace(key, value).second) throw InputError("{} is given twice", key);
    };
    json targets;
    for (const std::string& argument : arguments_) {
      const std::size_t separator = argument.find('=');
      if (separator == std::string::npos) {
        targets.push_back(argument);
      } else {
        add_key(argument.substr(0, separator), parse_value(argument.substr(separator + 1)));
      }
    }
    if (!targets.is_null()) add_key("target", targets);
    return event;
  }

  std::string type_;
  std::vector<std::string> arguments_;
};

const CommandRegistration<FaultCommand> kRegistration("fault", "Inject a fault into the running plant");

}  // namespace
}  // namespace peerex
