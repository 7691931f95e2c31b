#include "operator/view/plant_json.h"

#include <fmt/format.h>

#include "config/ratings.h"
#include "control/regulator.h"
#include "core/machine_observation.h"
#include "operator/view/station_summary.h"

namespace peerex {
namespace {

using nlohmann::json;

json list_limiters(std::uint8_t limiter_mask) {
  json names = json::array();
  for (std::size_t index = 0; index < get_enum_names(Limiter{}).size(); ++index) {
    if (limiter_mask >> index & 1) names.push_back(get_name(static_cast<Limiter>(index)));
  }
  return names;
}

json describe_detail(const ControllerStatus& status) {
  return {{"state", get_name(status.state)},
          {"command", status.state == ControllerState::kDriving ? json(widen_float(status.command)) : json()},
          {"setpoint", describe_setpoint(status.setpoint)},
          {"voltage_pu", widen_float(status.measurement.voltage_pu)},
          {"peer_count", std::popcount(status.peer_mask)},
          {"sensor_count", std::popcount(status.sensor_mask)}};
}

json describe_detail(const Sample& sample) { return describe_sample(sample); }

json describe_detail(const BridgeStatus& status) {
  return {{"state", status.hold_reason == HoldReason::kNone ? "firing" : "holding"},
          {"hold_reason", get_name(status.hold_reason)},
          {"command", widen_float(status.command)},
          {"current_pu", widen_float(status.current_pu)},
          {"controller_count", std::popcount(status.heard_mask)}};
}

json describe_age(const PlantModel& model, NodeId node) {
  const std::optional<std::int64_t> age_cycles = model.get_view().nodes[node].age_cycles;
  return age_cycles ? json(to_ms(*age_cycles * from_us(model.get_plant().timing.cycle_us))) : json();
}

json describe_node(const PlantModel& model, NodeId node) {
  return {{"name", model.get_plant().layout.get_node_name(node)},
          {"stale", model.is_node_stale(node)},
          {"age_ms", describe_age(model, node)}};
}

template <typename Status>
json describe_nodes(const PlantModel& model, const std::vector<RoleView<Status>>& nodes) {
  json rows = json::array();
  for (const RoleView<Status>& node : nodes) {
    json& row = rows.emplace_back(describe_node(model, node.node));
    if (node.status) row.update(describe_detail(*node.status));
  }
  return rows;
}

json describe_regulation(const Regulation& regulation) {
  return {{"mode", regulation.get_mode_name()},
          {"quantity", regulation.quantity},
          {"unit", regulation.quantity.ends_with("_pu") ? "pu" : ""},
          {"measured", widen_float(regulation.measured)},
          {"target", std::isnan(regulation.target) ? json() : json(regulation.target)},
          {"note", regulation.note.empty() ? json() : json(regulation.note)}};
}

/// Adds the values in kV, MW, Mvar and kA that the machine's ratings allow.
json describe_measurement(const Sample& sample, const GeneratorConfig& machine) {
  json measurement = describe_sample(sample);
  TerminalValues values_pu =
      compute_terminal_values_pu(sample.voltage_pu, sample.active_power_pu, sample.reactive_power_pu);
  // An open breaker carries no stator current. For a de-excited machine, power over voltage is a ratio of noise.
  if (sample.breaker_closed < 0.5) values_pu.back() = 0;
  for (std::size_t index = 0; const TerminalQuantity& quantity : list_terminal_quantities(machine)) {
    const auto value = static_cast<float>(values_pu[index++] * quantity.base);
    if (quantity.base > 0) measurement[quantity.key] = widen_float(value);
  }
  return measurement;
}

json describe_unit_summary(const PlantModel& model, UnitId unit) {
  UnitSummary summary = model.summarize_unit(unit);
  const std::optional<ControllerStatus>& status = summary.status;
  if (status && summary.regulation.note.empty())
    summary.regulation.note = describe_reference_limit(*status, model.get_plant().units[unit].regulator);
  return {{"name", get_unit_name(unit)},
          {"stale", summary.is_stale},
          {"age_ms", describe_age(model, model.get_view().units[unit].summary.node)},
          {"setpoint", status ? describe_setpoint(status->setpoint) : json()},
          {"measurement",
           status ? describe_measurement(status->measurement, model.get_plant().units[unit].generator) : json()},
          {"regulation", status ? describe_regulation(summary.regulation) : json()},
          {"limiters", list_limiters(status ? status->limiter_mask : 0)},
          {"driving_controller_count", summary.driving_controller_count},
          {"valid_sensor_count", summary.valid_sensor_count},
          {"firing_bridge_count", summary.firing_bridge_count},
          {"alarm_count", summary.alarm_count}};
}

/// Closed intervals. A mode that ignores its value has none.
using Ranges = std::vector<std::pair<double, double>>;

Ranges list_setpoint_ranges(const RegulatorConfig& config, ControlMode mode) {
  switch (mode) {
    case ControlMode::kVoltage:
    case ControlMode::kBusVoltage:
      return {{config.setpoint_min_pu, config.setpoint_max_pu}};
    case ControlMode::kFieldCurrent:
      return {{0, config.field_setpoint_max_pu}};
    case ControlMode::kReactivePower:
    case ControlMode::kStationReactivePower:
      return {{-config.reactive_setpoint_max_pu, config.reactive_setpoint_max_pu}};
    case ControlMode::kPowerFactor:
      return {{config.power_factor_min, 1}, {-1, -config.power_factor_min}};
    case ControlMode::kOff:
    case ControlMode::kHold:
      break;
  }
  return {};
}

std::string format_ranges(const Ranges& ranges) {
  std::string text;
  for (const auto& [low, high] : ranges) text += fmt::format("{}{} to {}", text.empty() ? "" : ", or ", low, high);
  return ranges.empty() ? "any finite number" : text;
}

void add_limits(json& document, std::string_view mode_name, const Ranges& ranges) {
  document["setpoint_limits"][mode_name] = format_ranges(ranges);
  document["setpoint_ranges"][mode_name] = ranges;
}

/// A station's target must be valid in every unit.
Ranges list_station_ranges(const PlantConfig& plant, ControlMode mode) {
  Ranges ranges = list_setpoint_ranges(plant.units[0].regulator, mode);
  for (const UnitConfig& unit : plant.units) {
    for (const auto& [low, high] : list_setpoint_ranges(unit.regulator, mode))
      ranges[0] = {std::max(ranges[0].first, low), std::min(ranges[0].second, high)};
  }
  return ranges;
}

}  // namespace

json describe_station(const PlantModel& model) {
  const StationSummary station = summarize_station(model);
  json units = json::array();
  for (const UnitId unit : station.units) units.push_back(get_unit_name(unit));
  json document{{"mode", get_name(station.mode)},
                {"value_pu", station.target_pu},
                {"version", model.get_request_id_version(kNoUnit, ControlMode::kHold)},
                {"stale", station.is_stale},
                {"units", std::move(units)},
                {"bus_voltage_pu", widen_float(station.bus_voltage_pu)},
                {"reactive_power_pu", widen_float(station.reactive_power_pu)}};
  for (const std::string_view mode : get_enum_names(StationMode{}))
    add_limits(document, mode,
               list_station_ranges(model.get_plant(), get_unit_mode(parse_enum<StationMode>(mode).value())));
  return document;
}

double widen_float(float value) { return std::strtod(fmt::to_string(value).c_str(), nullptr); }

json describe_sample(const Sample& sample) {
  return {{"voltage_pu", widen_float(sample.voltage_pu)},
          {"active_power_pu", widen_float(sample.active_power_pu)},
          {"reactive_power_pu", widen_float(sample.reactive_power_pu)},
          {"power_factor", widen_float(compute_power_factor(sample))},
          {"field_current_pu", widen_float(sample.field_current_pu)},
          {"field_voltage_pu", widen_float(sample.field_voltage_pu)},
          {"speed_deviation_pu", widen_float(sample.speed_deviation_pu)},
          {"breaker_closed", std::isnan(sample.breaker_closed)
                                 ? json()
                                 : json(Measurement{.breaker_closed = sample.breaker_closed}.is_breaker_closed())}};
}

json describe_setpoint(const Setpoint& setpoint) {
  return {{"mode", get_name(setpoint.mode)}, {"value_pu", setpoint.value_pu}, {"version", setpoint.version}};
}

std::string describe_setpoint_limits(const RegulatorConfig& config, ControlMode mode) {
  return format_ranges(list_setpoint_ranges(config, mode));
}

std::string describe_invalid_value(const RegulatorConfig& config, ControlMode mode, double value_pu) {
  return fmt::format(
      "value_pu = {}: mode {} accepts {}{}", value_pu, get_name(mode), describe_setpoint_limits(config, mode),
      is_implausibly_small(value_pu) ? fmt::format(", but no magnitude between 0 and {}", kMinSetpointMagnitudePu)
                                     : "");
}

json describe_plant_status(const PlantModel& model) {
  const Layout& layout = model.get_plant().layout;
  json status{{"gateway", layout.get_node_name(model.get_gateway())},
              {"station", describe_station(model)},
              {"alarm_count", model.get_alarms().size()},
              {"alarms_stale", model.are_alarms_stale()},
              {"controllers_per_unit", layout.controllers_per_unit},
              {"sensors_per_unit", layout.sensors_per_unit},
              {"bridges_per_unit", layout.bridges_per_unit}};
  for (int unit = 0; unit < layout.unit_count; ++unit) status["units"].push_back(describe_unit_summary(model, unit));
  for (const std::string_view name : get_enum_names(Alarm{})) status["alarm_counts"][name] = 0;
  for (const auto& [key, group] : model.get_alarms())
    ++status["alarm_counts"][get_name(key.alarm)].get_ref<json::number_integer_t&>();
  status["stale"] = std::all_of(status["units"].begin(), status["units"].end(),
                                [](const json& unit) { return unit["stale"].get<bool>(); });
  for (int node = layout.get_node(NodeRole::kGateway, kNoUnit, 0); node < layout.get_node_count(); ++node)
    status["station_nodes"].push_back(describe_node(model, node));
  return status;
}

json describe_unit_status(const PlantModel& model, UnitId unit) {
  const UnitView& view = model.get_view().units[unit];
  json status = describe_unit_summary(model, unit);
  status["controllers"] = describe_nodes(model, view.controllers);
  status["sensors"] = describe_nodes(model, view.sensors);
  status["bridges"] = describe_nodes(model, view.bridges);
  for (const std::string_view mode : get_enum_names(ControlMode{})) {
    if (is_station_mode(parse_enum<ControlMode>(mode).value())) continue;
    add_limits(status, mode,
               list_setpoint_ranges(model.get_plant().units[unit].regulator, parse_enum<ControlMode>(mode).value()));
  }
  return status;
}

}  // namespace peerex
