#pragma once

#include <array>

#include "config/machine.h"
#include "core/waveform_channels.h"

namespace peerex {

/// A quantity at a machine's terminal, and how users see it.
struct TerminalQuantity {
  /// For example "voltage_kv", "Voltage" and "kV".
  std::string_view key;
  std::string_view title;
  std::string_view unit;
  /// The value of 1 pu, or 0 if the plant file lacks a rating that it needs.
  double base = 0;
};

inline constexpr std::size_t kTerminalQuantityCount = 4;
using TerminalValues = std::array<double, kTerminalQuantityCount>;

/// Returns line-to-line voltage, active power, reactive power and stator current.
[[nodiscard]] std::array<TerminalQuantity, kTerminalQuantityCount> list_terminal_quantities(
    const GeneratorConfig& machine);

/// Returns those quantities in pu.
[[nodiscard]] TerminalValues compute_terminal_values_pu(double voltage_pu, double active_power_pu,
                                                        double reactive_power_pu);

/// Returns kWaveformChannels with the stator's in kV from phase to neutral and in kA, as far as the ratings allow.
[[nodiscard]] std::array<WaveformChannel, kWaveformChannelCount> list_record_channels(const GeneratorConfig& machine);

/// Returns how often the field voltage channel's scale must double for its range to cover the rectifier's ceiling.
[[nodiscard]] int compute_field_scale_exponent(const RegulatorConfig& regulator);

}  // namespace peerex
