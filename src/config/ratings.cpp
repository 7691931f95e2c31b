#include "config/ratings.h"

#include <cmath>
#include <numbers>

namespace peerex {

std::array<TerminalQuantity, kTerminalQuantityCount> list_terminal_quantities(const GeneratorConfig& machine) {
  const double current_ka =
      machine.rated_voltage_kv > 0 ? machine.rating_mva / (std::numbers::sqrt3 * machine.rated_voltage_kv) : 0;
  return {{{"voltage_kv", "Voltage", "kV", machine.rated_voltage_kv},
           {"active_power_mw", "Active power", "MW", machine.rating_mva},
           {"reactive_power_mvar", "Reactive power", "Mvar", machine.rating_mva},
           {"stator_current_ka", "Stator current", "kA", current_ka}}};
}

TerminalValues compute_terminal_values_pu(double voltage_pu, double active_power_pu, double reactive_power_pu) {
  const double apparent_power_pu = std::sqrt(active_power_pu * active_power_pu + reactive_power_pu * reactive_power_pu);
  return {voltage_pu, active_power_pu, reactive_power_pu, voltage_pu <= 0 ? 0 : apparent_power_pu / voltage_pu};
}

std::array<WaveformChannel, kWaveformChannelCount> list_record_channels(const GeneratorConfig& machine) {
  const auto [voltage, active_power, reactive_power, current] = list_terminal_quantities(machine);
  std::array channels = kWaveformChannels;
  for (WaveformChannel& channel : channels) {
    const bool is_voltage = channel.name.starts_with('V');
    const TerminalQuantity& quantity = is_voltage ? voltage : current;
    if (channel.phase.empty() || quantity.base == 0) continue;
    channel.unit = quantity.unit;
    channel.scale *= is_voltage ? quantity.base / std::numbers::sqrt3 : quantity.base;
  }
  return channels;
}

int compute_field_scale_exponent(const RegulatorConfig& regulator) {
  const double supply_pu = regulator.has_independent_supply() ? 1 : RegulatorConfig::kVoltageLimitRange.maximum;
  constexpr double kRangePu = kMaxWaveformCount * kWaveformChannels[kFieldVoltageChannel].scale;
  int exponent = 0;
  while (std::ldexp(kRangePu, exponent) < regulator.kp * supply_pu) ++exponent;
  return exponent;
}

}  // namespace peerex
