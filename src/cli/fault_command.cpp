#include "cli/plant_command.h"
#include "config/failure_groups.h"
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

std::string format_clear_command(const PlantDirectory& directory, const std::string& arguments) {
  const std::string station = directory.find_cascade() ? " --station " + directory.get_path().filename().string() : "";
  return directory.format_command("clear" + arguments + station);
}

void print_faults(const PlantDirectory& directory, const json& reply) {
  for (const json& fault : reply["faults"]) {
    const std::string target = fault["target"];
    const double start_ms = fault["start_ms"];
    const json& end_ms = fault["end_ms"];
    fmt::print("{} {} ", fault["type"].get<std::string>(), target.empty() ? "grid" : target);
    if (fault.value("cancelled", false)) {
      fmt::print("at {:.3f} ms is cancelled\n", start_ms);
    } else if (fault.value("ends_after_start", false)) {
      fmt::print("at {:.3f} ms is too close to be withdrawn: it starts, and ends at once\n", start_ms);
    } else if (end_ms == start_ms) {
      fmt::print("at {:.3f} ms\n", start_ms);
    } else {
      fmt::print(
          "from {:.3f} ms until {}\n", start_ms,
          end_ms.is_null() ? format_clear_command(directory, "") : fmt::format("{:.3f} ms", end_ms.get<double>()));
    }
  }
  const std::size_t unlisted_count = reply["total_count"].get<std::size_t>() - reply["faults"].size();
  if (unlisted_count > 0) fmt::print("and {} more\n", unlisted_count);
}

class FaultCommand : public PlantCommand {
  [[nodiscard]] CascadeScope get_cascade_scope() const override { return CascadeScope::kOneStation; }

  void add_plant_options(std::vector<Option>& options) override {
    std::vector<std::string> types = list_choices<EventType>();
    std::erase(types, get_name(EventType::kSetpoint));
    types.emplace_back(kGroupFailureType);
    options = {
        {"TYPE", &type_, "An event type of the scenario files", true, std::nullopt, types},
        {"ARGUMENTS", &arguments_, "Targets and KEY=VALUE parameters, such as u12.c1 disk=empty duration_ms=500"}};
  }

  int run_on_plant(const PlantDirectory& directory) override {
    directory.require_running();
    const json reply = receive_simulator_reply(
        send_simulator_request(directory, SimulatorCommand::kFault, {{"event", make_event()}}).get());
    print_faults(directory, reply);
    // A plant that an earlier release started replies without `id` and `cancelled`.
    if (reply.contains("id") && type_ != get_name(EventType::kTriggerRecord)) {
      fmt::print("{} ends or cancels this.\n", format_clear_command(directory, " --id " + reply["id"].dump()));
    }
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

class ClearCommand : public PlantCommand {
  [[nodiscard]] CascadeScope get_cascade_scope() const override { return CascadeScope::kOneStation; }

  void add_plant_options(std::vector<Option>& options) override {
    options = {
        {"TARGETS", &targets_, "Names or globs, such as u12.c1, 'u12.*', grid or clocks (default: every target)"},
        {"--type", &type_, "End only faults of this type", false, std::nullopt, list_choices<EventType>()},
        {"--all", &selects_all_, "Also end the faults that have a duration, and cancel the scheduled ones"},
        {"--id", &id_, "End or cancel the faults of the request with this id", false, Range{1, 9e15}}};
  }

  int run_on_plant(const PlantDirectory& directory) override {
    directory.require_running();
    json request{{"targets", targets_}, {"type", type_}, {"all", selects_all_}};
    if (id_) request["id"] = *id_;
    print_faults(directory,
                 receive_simulator_reply(send_simulator_request(directory, SimulatorCommand::kClear, request).get()));
    return 0;
  }

  std::vector<std::string> targets_{"*"};
  std::string type_;
  bool selects_all_ = false;
  std::optional<std::int64_t> id_;
};

const CommandRegistration<FaultCommand> kFaultRegistration("fault", "Inject a fault into the running plant");
const CommandRegistration<ClearCommand> kClearRegistration(
    "clear", "End or cancel the running plant's faults, and restart its killed nodes");

}  // namespace
}  // namespace peerex
