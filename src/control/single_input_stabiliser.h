#pragma once

#include <memory>
#include <span>
#include <vector>

#include "config/regulator.h"
#include "control/filter.h"
#include "core/signals.h"

namespace peerex {

/// IEEEST or STAB2A: one measurement passes through a chain of filters, a gain and a limit.
class SingleInputStabiliser {
 public:
  /// Returns null for a dual-input model.
  [[nodiscard]] static std::shared_ptr<const SingleInputStabiliser> create(const StabiliserConfig& config,
                                                                           double cycle_s);

  SingleInputStabiliser(const IeeestConfig& config, double cycle_s);
  SingleInputStabiliser(const Stab2aConfig& config, double cycle_s);

  [[nodiscard]] std::size_t get_state_size() const { return 2 * second_order_stages_.size() + stages_.size(); }
  /// Sets the first get_state_size() components to the steady state at `measurement`.
  void reset_state(const Measurement& measurement, std::span<double> state) const;
  /// Advances them by one cycle and returns the stabilising signal.
  double step(const Measurement& measurement, std::span<double> state) const;

 private:
  double Measurement::*input_;
  std::vector<SecondOrderFilter> second_order_stages_;
  std::vector<FirstOrderFilter> stages_;
  double gain_;
  double min_output_pu_, max_output_pu_;
  /// See IeeestConfig::vcl and vcu.
  double min_voltage_pu_ = 0, max_voltage_pu_ = 0;
};

}  // namespace peerex
