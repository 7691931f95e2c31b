#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "config/regulator.h"
#include "control/stabiliser.h"
#include "core/signals.h"

namespace peerex {

/// A synchronised machine that is this far below the lowest valid setpoint is in a grid fault.
inline constexpr double kFaultMarginPu = 0.05;
inline constexpr double kMinDivisorPu = 0.01;
/// ESST4B's integrator and the components of a disabled stabiliser.
inline constexpr std::size_t kMaxExciterStateSize = 1 + Stabiliser::kStateSize;

struct ExciterInput {
  /// Unfiltered. The voltage is NaN if its measurement is lost.
  Measurement measurement;
  /// The error of the active loop or limiter, as a voltage.
  double error_pu = 0;
  double stabiliser_pu = 0;
  std::uint8_t limiter_mask = 0;
};

/// A control law that replaces ESST4B's PI controller. It holds only constants; the caller holds the state.
class Exciter {
 public:
  using State = std::span<double>;

  virtual ~Exciter() = default;

  [[nodiscard]] virtual std::size_t get_state_size() const = 0;
  /// Returns the error with which the law sustains the measured field current.
  [[nodiscard]] virtual double get_steady_offset_pu(const Measurement& measurement) const = 0;
  /// Sets `state` to the steady state at `measurement`, which `command` sustains.
  virtual void reset_state(const Measurement& measurement, double command, State state) const = 0;
  /// Advances `state` by one cycle and returns the command, which the caller limits to vrmin and vrmax.
  [[nodiscard]] virtual double step(const ExciterInput& input, State state) const = 0;
};

/// Returns null for ESST4B without a plug-in.
[[nodiscard]] std::shared_ptr<const Exciter> create_exciter(const RegulatorConfig& config, double cycle_s,
                                                            std::string_view owner_name);

/// Returns the measured voltage, or a rough estimate if the measurement is lost.
[[nodiscard]] double get_usable_voltage_pu(const Measurement& measurement);

/// Returns the command that sustains the measured field current outside a grid fault. The field voltage is no measure
/// of that command: in a transient it consists mostly of the proportional term.
[[nodiscard]] double get_sustaining_command(const RegulatorSettings& config, bool has_independent_supply,
                                            const Measurement& measurement);

}  // namespace peerex
