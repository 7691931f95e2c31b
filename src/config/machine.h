#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "config/fields.h"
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

enum class AntiWindup : std::uint8_t { kConditional, kBackCalculation };
constexpr auto get_enum_names(AntiWindup) { return make_names("conditional", "back_calculation"); }

/// The most first-order stages of the stabiliser's ramp-tracking filter: pss_m * pss_n.
inline constexpr int kMaxRampFilterOrder = 8;

/// The pss_ keys of [regulator]: a PSS2B whose input 1 is speed deviation and whose input 2 is electrical power.
/// A washout or lag with time constant 0 is bypassed.
struct StabiliserConfig {
  bool enabled = true;
  double tw1 = 2, tw2 = 2, t6 = 0;
  double tw3 = 2, tw4 = 0, t7 = 2;
  /// A negative value selects t7 / (2 h), which makes the power path the integral of accelerating power.
  double ks2 = -1;
  double ks3 = 1;
  /// Ramp-tracking filter ((1 + s t8) / (1 + s t9)^m)^n.
  double t8 = 3, t9 = 0.6;
  int m = 5, n = 1;
  /// Gain and the lead-lag stages t1/t2, t3/t4 and t10/t11.
  double ks1 = 7.5, t1 = 0.125, t2 = 0.02, t3 = 0.125, t4 = 0.02, t10 = 0, t11 = 0;
  double vsi1_max = 0.1, vsi1_min = -0.1, vsi2_max = 2, vsi2_min = -2, vst_max = 0.1, vst_min = -0.1;

  template <typename Visitor>
  void visit_fields(Visitor& visit) {
    visit("pss_enabled", enabled);
    visit("pss_tw1", tw1, Range{0, 100});
    visit("pss_tw2", tw2, Range{0, 100});
    visit("pss_t6", t6, Range{0, 100});
    visit("pss_tw3", tw3, Range{0, 100});
    visit("pss_tw4", tw4, Range{0, 100});
    visit("pss_t7", t7, Range{0, 100});
    visit("pss_ks2", ks2, Range{-1, 100});
    visit("pss_ks3", ks3, Range{0, 100});
    visit("pss_t8", t8, Range{0, 10});
    visit("pss_t9", t9, Range{0, 10});
    visit("pss_m", m, Range{0, kMaxRampFilterOrder});
    visit("pss_n", n, Range{0, kMaxRampFilterOrder});
    visit("pss_ks1", ks1, Range{0, 1000});
    visit("pss_t1", t1, Range{0, 100});
    visit("pss_t2", t2, Range{0, 100});
    visit("pss_t3", t3, Range{0, 100});
    visit("pss_t4", t4, Range{0, 100});
    visit("pss_t10", t10, Range{0, 100});
    visit("pss_t11", t11, Range{0, 100});
    visit("pss_vsi1_max", vsi1_max, Range{-10'000, 10'000});
    visit("pss_vsi1_min", vsi1_min, Range{-10'000, 10'000});
    visit("pss_vsi2_max", vsi2_max, Range{-10'000, 10'000});
    visit("pss_vsi2_min", vsi2_min, Range{-10'000, 10'000});
    visit("pss_vst_max", vst_max, Range{0, 1});
    visit("pss_vst_min", vst_min, Range{-1, 0});
  }
};

/// The limiter keys of [regulator].
struct LimiterConfig {
  bool enabled = true;
  /// Continuous field current. 0 selects 105% of the field current at rated load and power factor 0.9.
  double oel_limit_pu = 0;
  /// The field may carry oel_peak_ratio times its continuous current for oel_peak_time_s, and less for longer.
  double oel_peak_ratio = 2, oel_peak_time_s = 10;
  /// Lowest reactive power at rated voltage, with active power 0 and 1.
  double uel_q0_pu = -0.55, uel_q1_pu = -0.4;
  double vhz_limit_pu = 1.12;
  /// Continuous stator current, and the time for which the stator may carry 1.5 times that current.
  double scl_limit_pu = 1.05, scl_time_s = 30;
  /// On the grid, the part of a setpoint change that is applied at once, and the rate at which the rest follows.
  double step_limit_pu = 0.02, step_ramp_pu_s = 0.04;

  template <typename Visitor>
  void visit_fields(Visitor& visit) {
    visit("limiters_enabled", enabled);
    visit("oel_limit_pu", oel_limit_pu, Range{0, 20});
    visit("oel_peak_ratio", oel_peak_ratio, Range{1.01, 10});
    visit("oel_peak_time_s", oel_peak_time_s, Range{0, 1000});
    visit("uel_q0_pu", uel_q0_pu, Range{-2, 0.5});
    visit("uel_q1_pu", uel_q1_pu, Range{-2, 0.5});
    visit("vhz_limit_pu", vhz_limit_pu, Range{0.9, 2});
    visit("scl_limit_pu", scl_limit_pu, Range{0.1, 5});
    visit("scl_time_s", scl_time_s, Range{0, 1000});
    visit("step_limit_pu", step_limit_pu, Range{0, 1});
    visit("step_ramp_pu_s", step_ramp_pu_s, Range{0.001, 100});
  }
};

/// [regulator]
struct RegulatorConfig {
  double tr = 0, kpr = 0, kir = 0, vrmax = 0, vrmin = 0, kp = 0, kc = 0, ks = 0;
  AntiWindup anti_windup = AntiWindup::kConditional;
  double droop_pu = 0;
  double setpoint_min_pu = 0;
  double setpoint_max_pu = 0;
  /// Lag of the PI controller's output (ESST4B's TA), in addition to the plant's own delay.
  double ta = 0;
  /// Rate at which the voltage reference follows a new setpoint; 0 is a step.
  double ramp_pu_s = 0;
  /// The same after a transfer from another mode, and during soft start.
  double transfer_ramp_pu_s = 0.01, soft_start_ramp_pu_s = 0.1;
  /// The flashing source's field voltage, and the terminal voltage at which it is switched off.
  double flashing_voltage_pu = 1, flashing_end_pu = 0.2;
  /// Voltage error that is equivalent to 1 pu of field-current error, and to 1 pu of reactive-current error.
  double field_current_gain = 0.3, reactive_current_gain = 0.4;
  double field_ramp_pu_s = 0.1;
  /// Rate of the voltage reference for 1 pu of reactive-power error.
  double reactive_power_gain_per_s = 0.15;
  double field_setpoint_max_pu = 4, reactive_setpoint_max_pu = 1, power_factor_min = 0.7;
  /// Seeded relative variation of the commutating impedance between a unit's bridges.
  double bridge_impedance_spread = 0.1;
  StabiliserConfig stabiliser;
  LimiterConfig limiters;

  template <typename Visitor>
  void visit_fields(Visitor& visit) {
    visit("tr", tr, Range{0, 1});
    visit("kpr", kpr, Range{0, 1000});
    visit("kir", kir, Range{0, 1000});
    visit("vrmax", vrmax, Range{0, 1});
    visit("vrmin", vrmin, Range{-1, 0});
    visit("kp", kp, Range{0.1, 100});
    visit("kc", kc, Range{0, 2});
    visit("anti_windup", anti_windup);
    visit("ks", ks, Range{0, 100});
    visit("droop_pu", droop_pu, Range{-0.2, 0.2});
    visit("setpoint_min_pu", setpoint_min_pu, Range{0.5, 1.5});
    visit("setpoint_max_pu", setpoint_max_pu, Range{0.5, 1.5});
    visit("ta", ta, Range{0, 1});
    visit("ramp_pu_s", ramp_pu_s, Range{0, 100});
    visit("transfer_ramp_pu_s", transfer_ramp_pu_s, Range{0.001, 10});
    visit("soft_start_ramp_pu_s", soft_start_ramp_pu_s, Range{0.001, 10});
    visit("flashing_voltage_pu", flashing_voltage_pu, Range{0.05, 5});
    visit("flashing_end_pu", flashing_end_pu, Range{0.02, 0.5});
    visit("field_current_gain", field_current_gain, Range{0.001, 10});
    visit("reactive_current_gain", reactive_current_gain, Range{0.001, 10});
    visit("field_ramp_pu_s", field_ramp_pu_s, Range{0.001, 100});
    visit("reactive_power_gain_per_s", reactive_power_gain_per_s, Range{0.001, 10});
    visit("field_setpoint_max_pu", field_setpoint_max_pu, Range{0, 20});
    visit("reactive_setpoint_max_pu", reactive_setpoint_max_pu, Range{0, 2});
    visit("power_factor_min", power_factor_min, Range{0.1, 1});
    visit("bridge_impedance_spread", bridge_impedance_spread, Range{0, 0.3});
    stabiliser.visit_fields(visit);
    limiters.visit_fields(visit);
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
