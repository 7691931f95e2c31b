#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "config/fields.h"
#include "config/regulator.h"
#include "core/enum_names.h"

namespace peerex {

/// What the turbine holds constant while the generator breaker is closed.
enum class TurbineModel : std::uint8_t { kConstantTorque, kConstantPower };
constexpr auto get_enum_names(TurbineModel) { return make_names("constant_torque", "constant_power"); }

/// [generator]: a GENSAL machine, its transformer, its protection and its operating point.
struct GeneratorConfig {
  double tdo_p = 0, tdo_pp = 0, tqo_pp = 0, h = 0, d = 0;
  double xd = 0, xq = 0, xd_p = 0, xd_pp = 0, xl = 0, s10 = 0, s12 = 0;
  double transformer_x_pu = 0;
  double active_power_pu = 0;
  double setpoint_pu = 0;
  double parameter_spread = 0;
  bool breaker_closed = true;
  TurbineModel turbine = TurbineModel::kConstantTorque;
  /// Time in which the guide vanes change the turbine's torque by 1 pu.
  double gate_stroke_s = 8;
  bool protection_enabled = true;
  double overvoltage_trip_pu = 1.3, overvoltage_delay_s = 0.2, loss_of_field_delay_s = 0.75;

  template <typename Visitor>
  void visit_fields(Visitor& visit) {
    visit("tdo_p", tdo_p, Range{0.1, 100});
    visit("tdo_pp", tdo_pp, Range{0.005, 1000});
    visit("tqo_pp", tqo_pp, Range{0.005, 1000});
    visit("h", h, Range{0.1, 100});
    visit("d", d, Range{0, 100});
    visit("xd", xd, Range{0.01, 10});
    visit("xq", xq, Range{0.01, 10});
    visit("xd_p", xd_p, Range{0.01, 10});
    visit("xd_pp", xd_pp, Range{0.01, 10});
    visit("xl", xl, Range{0, 10});
    visit("s10", s10, Range{0, 2});
    visit("s12", s12, Range{0, 5});
    visit("transformer_x_pu", transformer_x_pu, Range{0.001, 2});
    visit("active_power_pu", active_power_pu, Range{0, 1.5});
    visit("setpoint_pu", setpoint_pu, Range{0.5, 1.5});
    visit("parameter_spread", parameter_spread, Range{0, 0.5});
    visit("breaker_closed", breaker_closed);
    visit("turbine", turbine);
    visit("gate_stroke_s", gate_stroke_s, Range{0.1, 100});
    visit("protection_enabled", protection_enabled);
    visit("overvoltage_trip_pu", overvoltage_trip_pu, Range{1, 2});
    visit("overvoltage_delay_s", overvoltage_delay_s, Range{0, 100});
    visit("loss_of_field_delay_s", loss_of_field_delay_s, Range{0, 100});
  }
};

/// One unit's sections after its [unit.NAME.*] overrides. The physics applies parameter_spread.
struct UnitConfig {
  GeneratorConfig generator;
  RegulatorConfig regulator;
};

/// A combination of values that no real unit can have.
struct ParameterError {
  /// For example "generator.xd_p".
  std::string key;
  /// Names the key, its value and the violated relation, but not the unit.
  std::string message;
};

/// Checks the relations between a unit's keys. Requires each key to be within its Range.
[[nodiscard]] std::optional<ParameterError> find_parameter_error(const UnitConfig& unit);

}  // namespace peerex
