#pragma once

#include <cstdint>

#include "config/fields.h"
#include "core/enum_names.h"

namespace peerex {

/// [generator]: a GENSAL machine, its transformer and its operating point.
struct GeneratorConfig {
  double tdo_p = 0, tdo_pp = 0, tqo_pp = 0, h = 0, d = 0;
  double xd = 0, xq = 0, xd_p = 0, xd_pp = 0, xl = 0, s10 = 0, s12 = 0;
  double transformer_x_pu = 0;
  double active_power_pu = 0;
  double setpoint_pu = 0;
  double parameter_spread = 0;
  bool breaker_closed = true;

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
    visit("transformer_x_pu", transformer_x_pu, Range{0, 2});
    visit("active_power_pu", active_power_pu, Range{0, 1.5});
    visit("setpoint_pu", setpoint_pu, Range{0.5, 1.5});
    visit("parameter_spread", parameter_spread, Range{0, 0.5});
    visit("breaker_closed", breaker_closed);
  }
};

enum class AntiWindup : std::uint8_t { kConditional, kBackCalculation };
constexpr auto get_enum_names(AntiWindup) { return make_names("conditional", "back_calculation"); }

/// [regulator]
struct RegulatorConfig {
  double tr = 0, kpr = 0, kir = 0, vrmax = 0, vrmin = 0, kp = 0, kc = 0, ks = 0;
  AntiWindup anti_windup = AntiWindup::kConditional;
  double droop_pu = 0;
  double setpoint_min_pu = 0;
  double setpoint_max_pu = 0;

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
  }
};

/// One unit's sections after its [unit.NAME.*] overrides. The physics applies parameter_spread.
struct UnitConfig {
  GeneratorConfig generator;
  RegulatorConfig regulator;
};

}  // namespace peerex
