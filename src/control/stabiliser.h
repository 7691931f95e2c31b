#pragma once

#include <array>
#include <memory>
#include <span>

#include "config/machine.h"
#include "control/filter.h"
#include "control/single_input_stabiliser.h"
#include "core/signals.h"

namespace peerex {

/// A unit's power system stabiliser. It computes PSS2A and PSS2B itself, and delegates the single-input models.
class Stabiliser {
 public:
  /// Three stages for each input, three lead-lag stages and the ramp-tracking filter.
  static constexpr std::size_t kStateSize = 9 + kMaxRampFilterOrder;
  using State = std::span<double, kStateSize>;

  Stabiliser(const StabiliserConfig& config, const GeneratorConfig& generator, double cycle_s);

  /// Makes a first start assume this speed. A restart then uses the measured speed and, if a governor responds to it,
  /// the measured power as it is.
  void expect_varying_frequency(double initial_speed_deviation_pu, bool has_governor);

  /// Sets `state` to the steady state at the measured power and rated speed, in which the output is 0.
  /// One sample's speed noise would remain in the washouts for seconds. If `is_restart`, or in a transient, the
  /// ramp-tracking filter starts with reduced time constants, which removes the error of this state sooner.
  void reset_state(const Measurement& measurement, State state, bool is_restart = false) const;

  /// Advances `state` by one cycle and returns the signal that is added to the voltage error.
  double step(const Measurement& measurement, State state) const;

  /// Returns whether the settings need component `index`. step() and reset_state() may overwrite the others too.
  [[nodiscard]] bool uses_component(std::size_t index) const;

 private:
  struct RampStages {
    FirstOrderFilter lead, lag;
  };

  /// Returns the stages with t8 and t9 multiplied by `time_ratio`.
  [[nodiscard]] RampStages make_ramp_stages(double time_ratio) const;
  [[nodiscard]] bool can_reduce_lag() const;
  /// Lets reduced time constants grow for one cycle, and returns this cycle's stages.
  [[nodiscard]] RampStages advance_ramp_stages(State state) const;
  void settle_state(const Measurement& measurement, double speed_deviation_pu, State state, bool is_restart) const;
  template <bool kIsReset>
  double run_stages(const Measurement& measurement, State state) const;

  struct Bounds {
    double minimum, maximum;

    [[nodiscard]] double clamp_value(double value) const { return std::clamp(value, minimum, maximum); }
  };

  bool is_enabled_;
  bool does_frequency_vary_ = false;
  bool does_power_vary_ = false;
  /// The ramp-tracking filter has ramp_lead_count_ lead stages, and then lag stages.
  std::uint8_t ramp_lead_count_, ramp_stage_count_;
  /// Bit k: stages_[k] is not bypassed.
  std::uint16_t stage_mask_ = 0;
  std::shared_ptr<const SingleInputStabiliser> single_input_;
  double ks1_, ks2_, ks3_;
  Bounds speed_bounds_, power_bounds_, output_bounds_;
  double initial_speed_deviation_pu_ = 0;
  double dispatch_pu_;
  double dispatch_tolerance_pu_;
  std::array<FirstOrderFilter, kStateSize - kMaxRampFilterOrder> stages_;
  double t8_, t9_, cycle_s_;
  RampStages ramp_stages_;
};

}  // namespace peerex
