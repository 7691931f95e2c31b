#pragma once

#include "control/flux_observer.h"
#include "control/selection.h"

namespace peerex {

/// Votes on the samples without the sensors whose voltage inputs are wrong, also if those are a majority. A sensor's
/// verdict changes only on conclusive evidence. See docs/design/control-protocol.md.
class SensorSupervisor {
 public:
  using Samples = std::array<SensorSample, kMaxSensorsPerUnit>;

  SensorSupervisor(const UnitConfig& unit, double noise_rms_pu, double cycle_s);

  /// Call it once in each cycle. Updates the verdicts, and returns select_measurement() without the excluded sensors.
  /// Its voltage is NaN also if the others are far apart, and no majority of the samples is near it.
  std::optional<SelectedMeasurement> vote_samples(const Samples& samples, Cycle cycle);

  /// Replaces the verdicts with another supervisor's get_excluded_mask(). Inputs that this one found frozen stay
  /// excluded. The next vote_samples() changes them only on conclusive evidence, also after expect_unit_start().
  void adopt_excluded_mask(std::uint8_t excluded_mask) {
    implausible_mask_ = excluded_mask;
    has_adopted_mask_ = true;
  }
  /// Call it while most controllers are joining, since no settled observer can then outvote this one. It has no effect
  /// once this observer has settled: the verdicts outlast a gap, and the estimate after a gap is no basis for a guess.
  void expect_unit_start() { is_settling_ = !has_settled_; }

  /// Returns nullptr without a stator current. If the rotor angle is too large for an estimate, the voltage is 0.
  [[nodiscard]] const VoltageEstimate* find_estimate() const { return has_stator_current_ ? &estimate_ : nullptr; }
  /// Bit k: the voltage and powers of sensor k must not be used.
  [[nodiscard]] std::uint8_t get_excluded_mask() const { return frozen_mask_ | implausible_mask_; }
  /// Bit k: sensor k is excluded, invalid, outvoted or intermittent.
  [[nodiscard]] std::uint8_t get_rejected_mask() const {
    return get_excluded_mask() | outvoted_mask_ | intermittent_mask_;
  }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(frozen_mask_, implausible_mask_, outvoted_mask_, intermittent_mask_, states_, estimate_cycle_, estimate_,
            observer_, is_settling_, has_settled_, has_adopted_mask_, has_stator_current_);
  }

 private:
  struct SensorState {
    /// The readings at the last change of the voltage.
    float voltage_pu = 0;
    float field_current_pu = 0;
    /// Rises by 1 at each exclusion, and decays.
    float exclusion_count = 0;
    /// The cycles since that change in which the field current differed.
    std::uint8_t unchanged_cycle_count = 0;
  };

  /// Also sets the members that describe this cycle's fresh samples.
  void update_frozen_mask(const Samples& samples, std::uint8_t fresh_mask);
  /// Returns the sensors of `mask`, which are fresh, whose voltage is within `distance_pu` of `voltage_pu`.
  [[nodiscard]] std::uint8_t find_near_sensors(const Samples& samples, unsigned mask, double voltage_pu,
                                               double distance_pu) const;
  /// Returns the median of the samples in `newest_mask`, with each power divided by its voltage.
  [[nodiscard]] std::optional<Measurement> vote_currents(const Samples& samples, std::uint8_t newest_mask,
                                                         const SelectedMeasurement& selected) const;
  /// Returns an estimate that holds for each sample of `selected`.
  VoltageEstimate update_estimate(const Samples& samples, std::uint8_t fresh_mask, const SelectedMeasurement& selected,
                                  Cycle current_cycle);
  /// Returns the next implausible_mask_. With `may_guess`, an uncertain estimate overrules much higher readings.
  [[nodiscard]] std::uint8_t judge_sensors(const Samples& samples, std::uint8_t fresh_mask, const Measurement& median,
                                           const VoltageEstimate& estimate, bool may_guess) const;
  void update_intermittent_mask(std::uint8_t newly_excluded_mask);
  void update_outvoted_mask(const Samples& samples, std::uint8_t fresh_mask, const SelectedMeasurement& selected,
                            const VoltageEstimate& estimate);

  std::uint8_t frozen_mask_ = 0;
  std::uint8_t implausible_mask_ = 0;
  std::uint8_t outvoted_mask_ = 0;
  std::uint8_t intermittent_mask_ = 0;
  bool is_settling_ = false;
  bool has_settled_ = false;
  bool has_adopted_mask_ = false;
  bool has_stator_current_ = false;
  std::array<SensorState, kMaxSensorsPerUnit> states_;
  Cycle estimate_cycle_ = 0;
  VoltageEstimate estimate_;
  FluxObserver observer_;

  // These follow from the members above and the samples, and let a cycle with healthy sensors skip its loops.
  /// The range of the fresh voltages; infinite if one is NaN.
  double lowest_voltage_pu_ = -HUGE_VAL;
  double highest_voltage_pu_ = HUGE_VAL;
  /// The fresh sensors whose unchanged_cycle_count is not 0.
  std::uint8_t unchanged_mask_ = 0;
  /// False only if every exclusion_count is 0.
  bool may_have_exclusion_count_ = true;

  float min_field_change_pu_;
  float exclusion_decay_;
  /// Two right sensors differ by less, and a right sensor differs from the true voltage by less than half of it.
  double tolerance_pu_;
  /// The lowest terminal voltage for each pu of field voltage: 0 with an independent supply.
  double min_supply_ratio_;
};

}  // namespace peerex
