#include "control/sensor_supervisor.h"

#include <bit>
#include <limits>

// The reasons for these rules and values are in journal/lost-voltage-sensing.md.

namespace peerex {
namespace {

constexpr double kNan = std::numeric_limits<double>::quiet_NaN();

/// The tolerance between sensors.
constexpr double kMinTolerancePu = 0.01;
constexpr double kNoiseToleranceFactor = 12;
/// The tolerance between a sensor and the estimate, relative to that between sensors.
constexpr double kEstimateToleranceFactor = 2;

/// A sensor is excluded when the time integral of its error reaches this. A large error forces the field faster, and
/// is less likely to be a coincidence of both estimates' errors.
constexpr double kErrorIntegralPuS = 0.01;
/// The error that a sensor is charged with at most, and if other sensors agree with the estimate.
constexpr double kMaxErrorPu = 1;
constexpr double kRecoveryTimeS = 0.02;
/// Evidence against a sensor expires in this time, so that the bursts of an intermittent fault add up.
constexpr double kEvidenceLifetimeS = 2;
/// The last estimate stays valid for this long while the command passes through 0.
constexpr double kMaxEstimateAgeS = 0.01;

/// The fewest sensors that can form two groups which each agree.
constexpr int kMinTieCount = 4;
/// A larger change of the field current is a transient, in which the steady-state equations can favour wrong sensors.
constexpr double kMaxSteadyFieldChangePu = 0.1;
/// The rotor swing and the transient flux decay in this time.
constexpr double kTransientDecayS = 2;
/// After a longer gap in the samples, a steady state is a better guess of the fluxes than their last values.
constexpr double kMaxObserverGapS = 0.02;
/// The observer has started in a steady state if its uncertainty stays within the tolerance for this long.
constexpr double kSteadyStartTimeS = 0.1;

constexpr std::uint8_t kFrozenCycleCount = 30;
/// With less noise than this, a healthy voltage can keep its float value while the field current changes a little.
constexpr double kMinVisibleNoisePu = 1e-5;
constexpr float kNoiselessFieldChangePu = 0.01F;

void assign_bit(std::uint8_t& mask, std::size_t index, bool value) {
  mask = static_cast<std::uint8_t>((mask & ~(1U << index)) | (static_cast<unsigned>(value) << index));
}

bool has_bit(std::uint8_t mask, std::size_t index) { return (mask >> index & 1U) != 0; }

/// Returns `median` with the quantities that depend on the voltage transformer taken from `sample`.
Measurement make_reading(Measurement median, const SensorSample& sample) {
  median.voltage_pu = sample.values[kVoltageIndex];
  median.active_power_pu = sample.values[kActivePowerIndex];
  median.reactive_power_pu = sample.values[kReactivePowerIndex];
  return median;
}

}  // namespace

SensorSupervisor::SensorSupervisor(const UnitConfig& unit, double noise_rms_pu, double cycle_s)
    : min_field_change_pu_(noise_rms_pu < kMinVisibleNoisePu ? kNoiselessFieldChangePu : 0),
      tolerance_pu_(std::max(kMinTolerancePu, kNoiseToleranceFactor * noise_rms_pu)),
      cycle_s_(cycle_s),
      max_setpoint_pu_(unit.regulator.setpoint_max_pu),
      observer_(unit.generator, cycle_s),
      estimator_(unit) {}

void SensorSupervisor::update(std::span<const SensorSample> samples, const SelectedMeasurement& selected,
                              double command) {
  const double median_pu = selected.measurement.voltage_pu;
  std::uint8_t valid_mask = 0;
  std::uint8_t near_mask = 0;
  std::uint8_t far_mask = 0;
  float min_voltage_pu = HUGE_VALF;
  float max_voltage_pu = -HUGE_VALF;
  for (std::size_t index = 0; index < samples.size(); ++index) {
    if (samples[index].cycle < selected.oldest_sample_cycle) continue;
    const SampleValues& values = samples[index].values;
    const double distance_pu = std::abs(values[kVoltageIndex] - median_pu);
    assign_bit(frozen_mask_, index, update_frozen_count(values, states_[index]));
    assign_bit(valid_mask, index, std::isfinite(values[kVoltageIndex]));
    assign_bit(near_mask, index, distance_pu <= tolerance_pu_ / 2);
    assign_bit(far_mask, index, !(distance_pu <= tolerance_pu_));
    min_voltage_pu = std::min(min_voltage_pu, values[kVoltageIndex]);
    max_voltage_pu = std::max(max_voltage_pu, values[kVoltageIndex]);
  }
  // The median of an even split lies between the two groups, and outvotes neither.
  const std::uint8_t blameless_mask = near_mask == 0 ? selected.sensor_mask : near_mask;
  outvoted_mask_ = (outvoted_mask_ | far_mask) & ~blameless_mask;
  if (near_mask == 0 && std::popcount(selected.sensor_mask) == 2) readmit_recovering_sensors();

  const double estimate_pu = update_estimate(selected.measurement, command);
  const bool is_tie = near_mask == 0 && std::popcount(selected.sensor_mask) >= kMinTieCount;
  update_observer(selected, is_tie);
  if (near_mask == valid_mask && near_mask != 0) observer_.compare_voltage(min_voltage_pu, max_voltage_pu);
  const bool has_rotor_settled = update_transient_age_s(selected.measurement, is_tie) >= kTransientDecayS;
  const bool is_contradicted = std::abs(median_pu - estimate_pu) > kEstimateToleranceFactor * tolerance_pu_;
  if (near_mask != valid_mask || is_contradicted || has_progress_ || implausible_mask_ != 0) {
    References references = find_references(samples, valid_mask & ~frozen_mask_, median_pu, estimate_pu);
    const bool is_estimate_wrong = !std::isnan(estimate_pu) && std::isnan(references.nearest_pu);
    const bool is_command_missing =
        std::isnan(estimate_pu) && std::isnan(command) && !estimator_.has_independent_supply();
    if (is_tie && has_rotor_settled && (is_estimate_wrong || is_command_missing)) {
      // The median of a tie is wrong in any case, and the estimate fails while the bridges fire different commands.
      references = find_references(samples, selected.sensor_mask, median_pu, find_best_reading_pu(samples, selected));
      references.estimate_pu = kNan;
    }
    if (is_tie && has_observer_converged()) {
      const References observed = find_references(samples, selected.sensor_mask, median_pu, observer_.get_voltage_pu());
      // The regulator does not correct an overvoltage that the median hides, so the protection would trip the unit.
      if (observed.is_nearest_shared &&
          observed.nearest_pu > std::max(max_setpoint_pu_, median_pu + kEstimateToleranceFactor * tolerance_pu_) &&
          observer_.is_better_voltage(observed.nearest_pu, median_pu)) {
        references = observed;
        references.is_overvoltage = true;
      }
    }
    references.is_disputed = max_voltage_pu - min_voltage_pu > tolerance_pu_;
    update_plausibility(samples, valid_mask, selected.measurement, references);
    update_probation(samples.size());
  }
}

double SensorSupervisor::update_estimate(const Measurement& median, double command) {
  estimate_age_s_ += cycle_s_;
  if (!(std::abs(command) < VoltageEstimator::kMinCommand && estimate_age_s_ <= kMaxEstimateAgeS)) {
    last_estimate_pu_ = estimator_.estimate_voltage_pu(median, command);
    estimate_age_s_ = 0;
  }
  return last_estimate_pu_;
}

double SensorSupervisor::update_transient_age_s(const Measurement& median, bool is_tie) {
  const double step_pu = median.field_current_pu - std::exchange(last_field_current_pu_, median.field_current_pu);
  transient_age_s_ = std::abs(step_pu) > kEstimateToleranceFactor * tolerance_pu_ ? 0 : transient_age_s_ + cycle_s_;
  if (std::isnan(steady_field_current_pu_)) steady_field_current_pu_ = median.field_current_pu;
  if (std::abs(median.field_current_pu - steady_field_current_pu_) > kMaxSteadyFieldChangePu) {
    steady_field_current_pu_ = median.field_current_pu;
    if (!is_tie) transient_age_s_ = 0;
  }
  return transient_age_s_;
}

void SensorSupervisor::update_observer(const SelectedMeasurement& selected, bool is_tie) {
  const double time_s = static_cast<double>(selected.oldest_sample_cycle) * cycle_s_;
  const double elapsed_s = time_s - observer_time_s_;
  // A cycle with an old sample advances the observer too, so it must not count as a gap later.
  observer_time_s_ = std::max(time_s, observer_time_s_ + cycle_s_);
  if (std::abs(elapsed_s) > kMaxObserverGapS + cycle_s_) observer_.reset();
  observer_age_s_ += cycle_s_;
  if (std::isnan(observer_.get_voltage_pu())) {
    has_steady_start_ = !is_tie;
    observer_age_s_ = 0;
    observer_time_s_ = time_s;
  } else {
    // The fluxes also changed in the cycles without a sample.
    for (long cycle = 1; cycle < std::lround(elapsed_s / cycle_s_); ++cycle) observer_.update(selected.measurement);
  }
  observer_.update(selected.measurement);
  if (observer_age_s_ < kSteadyStartTimeS) has_steady_start_ &= observer_.get_uncertainty_pu() <= tolerance_pu_;
}

bool SensorSupervisor::has_observer_converged() const {
  return observer_age_s_ >= (has_steady_start_ ? kSteadyStartTimeS : kTransientDecayS);
}

void SensorSupervisor::readmit_recovering_sensors() {
  for (std::size_t index = 0; index < states_.size(); ++index) {
    if (!has_bit(implausible_mask_, index) || states_[index].progress == 0) continue;
    assign_bit(implausible_mask_, index, false);
    states_[index].progress = 0;
  }
}

void SensorSupervisor::update_probation(std::size_t sensor_count) {
  if (std::cmp_less(2 * std::popcount(implausible_mask_), sensor_count)) return;
  for (std::size_t index = 0; index < sensor_count; ++index) {
    if (has_bit(implausible_mask_, index)) states_[index].probation = 1;
  }
}

void SensorSupervisor::adopt_excluded_mask(std::uint8_t excluded_mask) {
  for (std::size_t index = 0; index < states_.size(); ++index) {
    if (has_bit(get_excluded_mask() ^ excluded_mask, index)) {
      assign_bit(implausible_mask_, index, has_bit(excluded_mask, index));
      states_[index].progress = 0;
    }
  }
}

void SensorSupervisor::set_adopted_probation(bool is_active) {
  adopted_probation_ = is_active ? 1 : 0;
  has_progress_ |= is_active;
}

bool SensorSupervisor::update_frozen_count(const SampleValues& values, SensorState& state) const {
  if (values[kVoltageIndex] != state.voltage_pu) {
    state.voltage_pu = values[kVoltageIndex];
    state.field_current_pu = values[kFieldCurrentIndex];
    state.unchanged_cycle_count = 0;
  } else if (state.unchanged_cycle_count < kFrozenCycleCount &&
             std::abs(values[kFieldCurrentIndex] - state.field_current_pu) > min_field_change_pu_) {
    ++state.unchanged_cycle_count;
  }
  return state.unchanged_cycle_count == kFrozenCycleCount;
}

SensorSupervisor::References SensorSupervisor::find_references(std::span<const SensorSample> samples,
                                                               std::uint8_t candidate_mask, double median_pu,
                                                               double estimate_pu) const {
  double nearest_pu = kNan;
  double distance_pu = kEstimateToleranceFactor * tolerance_pu_;
  for (std::size_t index = 0; index < samples.size(); ++index) {
    const double voltage_pu = samples[index].values[kVoltageIndex];
    if (!has_bit(candidate_mask, index) || !(std::abs(voltage_pu - estimate_pu) < distance_pu)) continue;
    nearest_pu = voltage_pu;
    distance_pu = std::abs(voltage_pu - estimate_pu);
  }
  int member_count = 0;
  for (std::size_t index = 0; index < samples.size(); ++index) {
    member_count += static_cast<int>(has_bit(candidate_mask, index) &&
                                     std::abs(samples[index].values[kVoltageIndex] - nearest_pu) <= tolerance_pu_ / 2);
  }
  return {median_pu, estimate_pu, nearest_pu, member_count >= 2};
}

double SensorSupervisor::find_best_reading_pu(std::span<const SensorSample> samples,
                                              const SelectedMeasurement& selected) const {
  double best_pu = kNan;
  double min_residual_pu = HUGE_VAL;
  for (std::size_t index = 0; index < samples.size(); ++index) {
    if (!has_bit(selected.sensor_mask, index)) continue;
    const Measurement reading = make_reading(selected.measurement, samples[index]);
    const double residual_pu = std::abs(estimator_.compute_field_residual_pu(reading, reading.voltage_pu));
    if (!(residual_pu < min_residual_pu)) continue;
    best_pu = reading.voltage_pu;
    min_residual_pu = residual_pu;
  }
  return best_pu;
}

void SensorSupervisor::update_plausibility(std::span<const SensorSample> samples, std::uint8_t valid_mask,
                                           const Measurement& median, const References& references) {
  const double estimate_pu = references.estimate_pu;
  const auto expiry = static_cast<float>(cycle_s_ / kEvidenceLifetimeS);
  adopted_probation_ = std::max(adopted_probation_ - expiry, 0.0F);
  has_progress_ = adopted_probation_ > 0;
  has_probation_ = false;
  for (std::size_t index = 0; index < samples.size(); ++index) {
    if (!has_bit(valid_mask, index)) continue;
    const Measurement reading = make_reading(median, samples[index]);

    const bool is_implausible = has_bit(implausible_mask_, index);
    float& progress = states_[index].progress;
    float& probation = states_[index].probation;
    if (is_implausible) {
      progress = has_recovered(reading, references) ? progress + static_cast<float>(cycle_s_ / kRecoveryTimeS) : 0;
    } else if (!std::isnan(estimate_pu) || !std::isnan(references.nearest_pu) || estimator_.has_independent_supply()) {
      // An independent supply normally has no estimate, but evidence and probation must expire.
      const double error_pu = compute_error_pu(reading, references, 1);
      probation = std::max(probation - expiry, 0.0F);
      progress = error_pu > 0 ? progress + static_cast<float>(error_pu * cycle_s_ / kErrorIntegralPuS)
                              : std::max(progress - expiry, 0.0F);
      if (error_pu > 0 && (probation > 0 || adopted_probation_ > 0)) progress = 1;
      assign_bit(intermittent_mask_, index, probation > 0 && (error_pu > 0 || has_bit(intermittent_mask_, index)));
    }
    if (progress >= 1) {
      progress = 0;
      assign_bit(implausible_mask_, index, !is_implausible);
    }
    has_progress_ |= progress > 0 || probation > 0;
    has_probation_ |= probation > 0;

    // A wrong majority does not outvote a sensor that both estimates prefer.
    if (has_bit(outvoted_mask_, index) &&
        std::abs(reading.voltage_pu - estimate_pu) < std::abs(median.voltage_pu - estimate_pu) &&
        estimator_.is_better_voltage(median, reading.voltage_pu)) {
      assign_bit(outvoted_mask_, index, false);
    }
  }
}

double SensorSupervisor::compute_error_pu(const Measurement& reading, const References& references,
                                          double margin) const {
  const auto is_better_voltage = [&](double voltage_pu) {
    if (references.is_overvoltage) return observer_.is_better_voltage(voltage_pu, reading.voltage_pu);
    // Both of the estimator's checks can be wrong in a transient beside faulty bridges. The observer has no veto for
    // unanimous sensors, because it may have started from their common error.
    const bool is_vetoed = references.is_disputed && has_observer_converged() &&
                           observer_.is_better_voltage(reading.voltage_pu, voltage_pu);
    return !is_vetoed && estimator_.is_better_voltage(reading, voltage_pu);
  };
  const double gap_pu = std::abs(reading.voltage_pu - references.nearest_pu);
  if (gap_pu > margin * tolerance_pu_ && is_better_voltage(references.nearest_pu)) {
    return references.is_nearest_shared ? kMaxErrorPu : std::min(gap_pu, kMaxErrorPu);
  }
  const double error_pu = std::abs(reading.voltage_pu - references.estimate_pu);
  const bool is_wrong =
      error_pu > margin * kEstimateToleranceFactor * tolerance_pu_ && is_better_voltage(references.estimate_pu);
  return is_wrong ? std::min(error_pu, kMaxErrorPu) : 0;
}

bool SensorSupervisor::has_recovered(const Measurement& reading, const References& references) const {
  if (!std::isnan(references.median_pu)) {
    // No estimate can exclude the remaining sensors if they fail later, so their median is not a sufficient reference.
    const double observed_pu = observer_.get_voltage_pu();
    if (estimator_.has_independent_supply() && std::isnan(references.estimate_pu) && has_observer_converged() &&
        std::abs(reading.voltage_pu - observed_pu) < std::abs(references.median_pu - observed_pu)) {
      return true;
    }
    return std::abs(reading.voltage_pu - references.median_pu) <= tolerance_pu_ / 2 &&
           compute_error_pu(reading, references, 0.5) == 0;
  }
  const double max_error_pu = kEstimateToleranceFactor * tolerance_pu_ / 2;
  return std::abs(reading.voltage_pu - references.estimate_pu) <= max_error_pu ||
         std::abs(estimator_.compute_field_residual_pu(reading, reading.voltage_pu)) <= max_error_pu;
}

}  // namespace peerex
