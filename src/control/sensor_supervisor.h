#pragma once

#include "control/flux_observer.h"
#include "control/selection.h"
#include "control/voltage_estimator.h"

namespace peerex {

/// Finds the sensors whose voltage inputs are wrong, also if they are a majority. See docs/control-protocol.md.
class SensorSupervisor {
 public:
  SensorSupervisor(const UnitConfig& unit, double noise_rms_pu, double cycle_s);

  /// Call it once in each cycle. `selected` is the selection from `samples` without the excluded sensors.
  /// `command` is the one that the bridges were firing at the sampling instant, or NaN if that is unknown.
  void update(std::span<const SensorSample> samples, const SelectedMeasurement& selected, double command);

  /// Replaces the verdicts with another supervisor's get_excluded_mask(). Inputs that this one found frozen stay
  /// excluded.
  void adopt_excluded_mask(std::uint8_t excluded_mask);
  /// Begins or ends a probation of every sensor, which stands for another supervisor's has_own_probation().
  void set_adopted_probation(bool is_active);
  /// An adopted probation does not count, so that successive joiners cannot prolong one.
  [[nodiscard]] bool has_own_probation() const { return has_probation_; }

  /// Bit k: the voltage and powers of sensor k must not be used.
  [[nodiscard]] std::uint8_t get_excluded_mask() const { return frozen_mask_ | implausible_mask_; }
  /// Bit k: sensor k is excluded, invalid, outvoted or intermittent.
  [[nodiscard]] std::uint8_t get_rejected_mask() const {
    return get_excluded_mask() | outvoted_mask_ | intermittent_mask_;
  }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(frozen_mask_, implausible_mask_, outvoted_mask_, intermittent_mask_, has_progress_, has_probation_,
            has_steady_start_, adopted_probation_, observer_time_s_, observer_age_s_, last_field_current_pu_,
            steady_field_current_pu_, transient_age_s_, last_estimate_pu_, estimate_age_s_, states_, observer_);
  }

 private:
  struct SensorState {
    /// The readings at the last change of the voltage.
    float voltage_pu = 0;
    float field_current_pu = 0;
    /// The cycles since then in which the field current differed.
    std::uint8_t unchanged_cycle_count = 0;
    /// Rises from 0 while the evidence contradicts the sensor's bit in implausible_mask_, which changes at 1.
    float progress = 0;
    /// Above 0, one wrong sample excludes the sensor. It falls from 1 after an exclusion that the median could not
    /// outvote.
    float probation = 0;
  };

  /// What one cycle's measurements say of the true voltage. Each is NaN if it is unknown.
  struct References {
    double median_pu;
    double estimate_pu;
    /// The reading nearest to estimate_pu or, in a tie in which none is near, find_best_reading_pu().
    double nearest_pu;
    /// Another sensor agrees with nearest_pu.
    bool is_nearest_shared;
    /// estimate_pu is the observer's, and confirms the higher half of a tie, which is above max_setpoint_pu_.
    bool is_overvoltage = false;
    /// Two valid sensors, excluded or not, differ by more than the tolerance.
    bool is_disputed = false;
  };

  [[nodiscard]] double update_estimate(const Measurement& median, double command);
  /// Returns the time since the last step of the field current, which only a switching in the grid causes, or its last
  /// large change without a tie. A tie changes the field current itself.
  [[nodiscard]] double update_transient_age_s(const Measurement& median, bool is_tie);
  void update_observer(const SelectedMeasurement& selected, bool is_tie);
  [[nodiscard]] bool has_observer_converged() const;
  /// Gives two sensors that disagree a third for their vote: an excluded one that was right in the previous cycle.
  void readmit_recovering_sensors();
  void update_probation(std::size_t sensor_count);
  [[nodiscard]] bool update_frozen_count(const SampleValues& values, SensorState& state) const;
  [[nodiscard]] References find_references(std::span<const SensorSample> samples, std::uint8_t candidate_mask,
                                           double median_pu, double estimate_pu) const;
  /// Returns the voltage of the selected sensor that best explains the field current.
  [[nodiscard]] double find_best_reading_pu(std::span<const SensorSample> samples,
                                            const SelectedMeasurement& selected) const;
  void update_plausibility(std::span<const SensorSample> samples, std::uint8_t valid_mask, const Measurement& median,
                           const References& references);
  /// Returns the evidence against a sensor in pu, or 0 if there is none beyond `margin` times the tolerances.
  [[nodiscard]] double compute_error_pu(const Measurement& reading, const References& references, double margin) const;
  [[nodiscard]] bool has_recovered(const Measurement& reading, const References& references) const;

  std::uint8_t frozen_mask_ = 0;
  std::uint8_t implausible_mask_ = 0;
  std::uint8_t outvoted_mask_ = 0;
  /// The sensors that were excluded again during their present probation.
  std::uint8_t intermittent_mask_ = 0;
  bool has_progress_ = false;
  bool has_probation_ = false;
  /// Nothing has contradicted the steady state that the observer started from.
  bool has_steady_start_ = false;
  float adopted_probation_ = 0;
  float min_field_change_pu_;
  double tolerance_pu_;
  double cycle_s_;
  double max_setpoint_pu_;
  /// The time up to which the observer has integrated.
  double observer_time_s_ = 0;
  double observer_age_s_ = 0;
  double last_field_current_pu_ = NAN;
  double steady_field_current_pu_ = NAN;
  double transient_age_s_ = HUGE_VAL;
  double last_estimate_pu_ = 0;
  double estimate_age_s_ = HUGE_VAL;
  std::array<SensorState, kMaxSensorsPerUnit> states_;
  FluxObserver observer_;
  VoltageEstimator estimator_;
};

}  // namespace peerex
