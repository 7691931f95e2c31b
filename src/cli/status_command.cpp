#include <fmt/format.h>

#include "cli/plant_command.h"
#include "operator/client/gateway_client.h"

namespace peerex {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxPrintedAlarmCount = 20;

/// Formats the value at the JSON pointer `path`, or "-" if there is none.
std::string format_field(const json& document, const char* path) {
  const json::json_pointer pointer(path);
  const json value = document.contains(pointer) ? document[pointer] : json();
  if (value.is_null()) return "-";
  if (value.is_number_float()) return fmt::format("{:.4f}", value.get<double>());
  return value.is_string() ? value.get<std::string>() : value.dump();
}

void print_units(const json& units) {
  constexpr std::string_view kRow = "{:<5} {:<14} {:>8} {:>8} {:>8} {:>8} {:>8} {:>8} {:>8} {:>7}{}\n";
  fmt::print(kRow, "unit", "mode", "setpoint", "voltage", "P", "Q", "driving", "sensors", "bridges", "alarms", "");
  for (const json& unit : units) {
    const auto get_field = std::bind_front(format_field, std::cref(unit));
    std::string notes = unit["stale"] ? "  STALE" : "";
    for (const json& limiter : unit["limiters"]) notes += "  " + limiter.get<std::string>();
    fmt::print(kRow, get_field("/name"), get_field("/setpoint/mode"), get_field("/setpoint/value_pu"),
               get_field("/measurement/voltage_pu"), get_field("/measurement/active_power_pu"),
               get_field("/measurement/reactive_power_pu"), get_field("/driving_controller_count"),
               get_field("/valid_sensor_count"), get_field("/firing_bridge_count"), get_field("/alarm_count"), notes);
  }
}

void print_nodes(const json& unit) {
  constexpr std::string_view kRow = "{:<8} {:<8} {:>8} {:>8} {:>8}{}\n";
  fmt::print("\n");
  fmt::print(kRow, "node", "state", "command", "voltage", "current", "");
  for (const char* role : {"controllers", "sensors", "bridges"}) {
    for (const json& node : unit[role]) {
      const auto get_field = std::bind_front(format_field, std::cref(node));
      fmt::print(kRow, get_field("/name"), get_field("/state"), get_field("/command"), get_field("/voltage_pu"),
                 get_field("/current_pu"), node["stale"] ? "  STALE" : "");
    }
  }
}

void print_alarms(const json& alarms, const std::string& unit_name) {
  std::size_t count = 0;
  for (const json& alarm : alarms) {
    const std::string subject = alarm["subject"];
    if (!subject.starts_with(unit_name) || ++count > kMaxPrintedAlarmCount) continue;
    fmt::print("alarm: {} {}{}, since {:.3f} s\n", format_field(alarm, "/alarm"), subject,
               alarm["lan"].is_null() ? "" : "/" + format_field(alarm, "/lan"), alarm["since_ms"].get<double>() / 1e3);
  }
  fmt::print("Active alarms: {}\n", count);
}

class StatusCommand : public PlantCommand {
  void add_plant_options(std::vector<Option>& options) override {
    options = {{"UNIT", &unit_name_, "Show this unit's nodes"}, {"--json", &is_json_, "Print the gateway's document"}};
  }

  int run_on_plant(const PlantDirectory& directory) override {
    GatewayClient client(directory);
    const json& status = client.get_status();
    const json unit = unit_name_.empty() ? json() : client.fetch_json("units/" + encode_url_component(unit_name_));
    if (is_json_) {
      fmt::print("{}\n", (unit.is_null() ? status : unit).dump(1));
      return 0;
    }
    fmt::print("Plant time {:.3f} s, speed {}, from {}. Console: {}\n", status["plant_ms"].get<double>() / 1e3,
               format_field(status, "/speed"), format_field(status, "/gateway"), client.get_console_url());
    print_units(unit.is_null() ? status["units"] : json::array({unit}));
    if (!unit.is_null()) print_nodes(unit);
    print_alarms(client.fetch_json("alarms")["active"], unit_name_);
    return 0;
  }

  std::string unit_name_;
  bool is_json_ = false;
};

const CommandRegistration<StatusCommand> kRegistration("status", "Show the running plant's units and alarms");

}  // namespace
}  // namespace peerex
