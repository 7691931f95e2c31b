#include "control/sensor_supervisor.h"

#include <bit>
#include <utility>

// The reasons for these rules and values are in journal/one-voltage-observer.md.

namespace peerex {
namespace {

using Samples = SensorSupervisor::Samples;

constexpr double kMinTolerancePu = 0.01;
constexpr double kNoiseToleranceFactor = 12;
/// The estimate overrules even unanimous sensors beyond their noise, this error, and its uncertainty with a margin.
constexpr double kMaxCommonErrorPu = 0.015;
constexpr double kMaxMarginPu = 0.02;
/// After a start of the unit, even an unsettled estimate below 1 pu overrules readings that are this much higher: those
/// above 1 pu, or any once the uncertainty is below kMaxRoughUncertaintyPu.
constexpr double kMaxExcessPu = 0.1;
constexpr double kMaxRoughUncertaintyPu = 0.2;
/// A higher uncertainty can grow again, as wrong readings de-excite the machine.
constexpr double kSettledUncertaintyPu = 0.03;
/// The largest error that the regulator may follow for lack of evidence.
constexpr double kMaxUndecidedErrorPu = 0.05;

/// A sensor is intermittent from its third exclusion in quick succession.
constexpr float kIntermittentExclusionCount = 2;
constexpr double kExclusionDecayTimeS = 1;

constexpr std::uint8_t kFrozenCycleCount = 30;
/// With less noise than this, a healthy voltage can keep its float value while the field current changes a little.
constexpr double kMinVisibleNoisePu = 1e-5;
constexpr float kNoiselessFieldChangePu = 0.01F;

bool has_bit(unsigned mask, std::size_t index) { return (mask >> index & 1U) != 0; }

/// Returns the sensors of `mask` for whose index `predicate` holds.
template <typename Predicate>
std::uint8_t filter_sensors(unsigned mask, const Predicate& predicate) {
  unsigned result = 0;
  for (; mask != 0; mask &= mask - 1) {
    const int index = std::countr_zero(mask);
    result |= static_cast<unsigned>(predicate(index)) << index;
  }
  return static_cast<std::uint8_t>(result);
}

/// A voltage transformer's gain cancels in power over voltage, so even an excluded sensor gives the stator current.
[[gnu::noinline]] std::optional<Measurement> vote_each_current(const Samples& samples, std::uint8_t newest_mask,
                                                               std::uint8_t usable_mask) {
  Samples currents;
  for (std::size_t index = 0; index < currents.size(); ++index) {
    if (!has_bit(newest_mask, index)) continue;
    currents[index] = {0, samples[index].values};
    SampleValues& values = currents[index].values;
    values[kActivePowerIndex] /= values[kVoltageIndex];
    values[kReactivePowerIndex] /= values[kVoltageIndex];
  }
  const std::optional<SelectedMeasurement> vote = select_measurement(currents, 0, ~usable_mask);
  return vote ? std::optional(vote->measurement) : std::nullopt;
}

}  // namespace

inline std::uint8_t SensorSupervisor::find_near_sensors(const Samples& samples, unsigned mask, double voltage_pu,
                                                        double distance_pu) const {
  const auto is_near = [&](double reading_pu) { return std::abs(reading_pu - voltage_pu) <= distance_pu; };
  if (is_near(lowest_voltage_pu_) && is_near(highest_voltage_pu_) && distance_pu < HUGE_VAL) [[likely]]
    return mask;
  return filter_sensors(mask, [&](int index) { return is_near(samples[index].values[kVoltageIndex]); });
}

SensorSupervisor::SensorSupervisor(const UnitConfig& unit, double noise_rms_pu, double cycle_s)
    : observer_(unit.generator, noise_rms_pu, cycle_s),
      min_field_change_pu_(noise_rms_pu < kMinVisibleNoisePu ? kNoiselessFieldChangePu : 0),
      exclusion_decay_(static_cast<float>(cycle_s / kExclusionDecayTimeS)),
      tolerance_pu_(std::max(kMinTolerancePu, kNoiseToleranceFactor * noise_rms_pu)),
      min_supply_ratio_(unit.regulator.has_independent_supply() ? 0 : 1 / unit.regulator.kp) {}

std::optional<SelectedMeasurement> SensorSupervisor::vote_samples(const Samples& samples, Cycle cycle) {
  const bool has_adopted_mask = std::exchange(has_adopted_mask_, false);
  const std::uint8_t excluded_mask = get_excluded_mask();
  std::optional<SelectedMeasurement> selected = select_measurement(samples, cycle, excluded_mask);
  if (!selected) return selected;
  const std::uint8_t fresh_mask = selected->sample_mask;
  update_frozen_mask(samples, fresh_mask);
  const VoltageEstimate estimate = update_estimate(samples, fresh_mask, *selected, cycle);
  has_settled_ |= estimate.uncertainty_pu <= kSettledUncertaintyPu;
  is_settling_ &= !has_settled_;
  implausible_mask_ =
      judge_sensors(samples, fresh_mask, selected->measurement, estimate, is_settling_ && !has_adopted_mask);
  update_intermittent_mask(get_excluded_mask() & ~excluded_mask);
  // The sample that excludes a sensor must not reach the regulator, or each burst of an intermittent fault would.
  if (get_excluded_mask() != excluded_mask) selected = select_measurement(samples, cycle, get_excluded_mask());
  if (!selected) return selected;

  double& voltage_pu = selected->measurement.voltage_pu;
  const double max_error_pu = std::max(kMaxUndecidedErrorPu, tolerance_pu_ / 2);
  const std::uint8_t support_mask = find_near_sensors(samples, selected->sensor_mask, voltage_pu, max_error_pu);
  const bool is_undecided =
      support_mask != selected->sensor_mask && 2 * std::popcount(support_mask) <= selected->sample_count;
  update_outvoted_mask(samples, fresh_mask, *selected, estimate);
  if (is_undecided) {
    outvoted_mask_ &= ~selected->sensor_mask;
    voltage_pu = NAN;
    selected->sensor_mask = 0;
  }
  return selected;
}

void SensorSupervisor::update_frozen_mask(const Samples& samples, std::uint8_t fresh_mask) {
  float lowest_pu = HUGE_VALF;
  float highest_pu = -HUGE_VALF;
  float sum_pu = 0;
  unsigned frozen_mask = frozen_mask_ & ~fresh_mask;
  unsigned unchanged_mask = 0;
#pragma GCC unroll 8
  for (std::size_t index = 0; index < samples.size(); ++index) {
    if (!has_bit(fresh_mask, index)) continue;
    const SampleValues& values = samples[index].values;
    const float voltage_pu = values[kVoltageIndex];
    lowest_pu = std::min(voltage_pu, lowest_pu);
    highest_pu = std::max(voltage_pu, highest_pu);
    sum_pu += voltage_pu;
    SensorState& state = states_[index];
    if (voltage_pu != state.voltage_pu) [[likely]] {
      state.voltage_pu = voltage_pu;
      state.field_current_pu = values[kFieldCurrentIndex];
      state.unchanged_cycle_count = 0;
      continue;
    }
    if (state.unchanged_cycle_count < kFrozenCycleCount &&
        std::abs(values[kFieldCurrentIndex] - state.field_current_pu) > min_field_change_pu_)
      ++state.unchanged_cycle_count;
    unchanged_mask |= unsigned{state.unchanged_cycle_count != 0} << index;
    frozen_mask |= unsigned{state.unchanged_cycle_count == kFrozenCycleCount} << index;
  }
  frozen_mask_ = frozen_mask;
  unchanged_mask_ = unchanged_mask;
  lowest_voltage_pu_ = std::isnan(sum_pu) ? -HUGE_VAL : lowest_pu;
  highest_voltage_pu_ = std::isnan(sum_pu) ? HUGE_VAL : highest_pu;
}

std::optional<Measurement> SensorSupervisor::vote_currents(const Samples& samples, std::uint8_t newest_mask,
                                                           const SelectedMeasurement& selected) const {
  const double min_voltage_pu = std::max(FluxObserver::kMinVoltagePu, tolerance_pu_ / 2);
  std::uint8_t usable_mask = newest_mask & ~unchanged_mask_;
  if (lowest_voltage_pu_ < min_voltage_pu) {
    usable_mask = filter_sensors(
        usable_mask, [&](int index) { return std::abs(samples[index].values[kVoltageIndex]) >= min_voltage_pu; });
  }
  Measurement median = selected.measurement;
  // Sensors that all agree need no second vote.
  if (std::popcount(find_near_sensors(samples, usable_mask, median.voltage_pu, tolerance_pu_ / 2)) ==
      selected.sample_count) {
    median.active_power_pu /= median.voltage_pu;
    median.reactive_power_pu /= median.voltage_pu;
    return median;
  }
  return vote_each_current(samples, newest_mask, usable_mask);
}

VoltageEstimate SensorSupervisor::update_estimate(const Samples& samples, std::uint8_t fresh_mask,
                                                  const SelectedMeasurement& selected, Cycle current_cycle) {
  const Cycle oldest_cycle = selected.oldest_sample_cycle;
  const std::uint8_t newer_mask = filter_sensors(oldest_cycle == current_cycle ? 0 : fresh_mask,
                                                 [&](int index) { return samples[index].cycle != oldest_cycle; });
  const Cycle cycle = oldest_cycle + (newer_mask != 0 ? 1 : 0);
  if (cycle == estimate_cycle_) return estimate_;

  const std::optional<Measurement> inputs = vote_currents(samples, newer_mask != 0 ? newer_mask : fresh_mask, selected);
  if (!inputs) return {};
  has_stator_current_ = !std::isnan(inputs->active_power_pu);
  const Cycle missed_cycle_count = std::abs(cycle - std::exchange(estimate_cycle_, cycle) - 1);
  const VoltageEstimate previous = std::exchange(
      estimate_, observer_.update(*inputs, {inputs->active_power_pu, -inputs->reactive_power_pu}, missed_cycle_count));
  if (newer_mask == 0) return estimate_;
  return {estimate_.voltage_pu,
          std::max(estimate_.uncertainty_pu,
                   std::abs(previous.voltage_pu - estimate_.voltage_pu) + previous.uncertainty_pu)};
}

std::uint8_t SensorSupervisor::judge_sensors(const Samples& samples, std::uint8_t fresh_mask, const Measurement& median,
                                             const VoltageEstimate& estimate, bool may_guess) const {
  const auto get_voltage_pu = [&](int index) -> double { return samples[index].values[kVoltageIndex]; };
  const auto get_error_pu = [&](double voltage_pu) { return std::abs(voltage_pu - estimate.voltage_pu); };
  // Neither the flashing source nor the discharge resistor conducts, so the bridges make the field voltage.
  const bool is_supplied = min_supply_ratio_ > 0 && median.is_breaker_closed() && median.field_current_pu > 0;
  const double min_voltage_pu =
      is_supplied ? min_supply_ratio_ * std::abs(median.field_voltage_pu) - kMaxUndecidedErrorPu - tolerance_pu_
                  : -HUGE_VAL;
  const double noise_pu = tolerance_pu_ / 2;
  if (implausible_mask_ == 0 && estimate.voltage_pu - noise_pu > min_voltage_pu &&
      find_near_sensors(samples, fresh_mask, estimate.voltage_pu, noise_pu) == fresh_mask)
    return 0;
  // The reading that is nearest to the estimate.
  double best_pu = HUGE_VAL;
  const std::uint8_t valid_mask = filter_sensors(fresh_mask & ~frozen_mask_, [&](int index) {
    if (get_error_pu(get_voltage_pu(index)) < get_error_pu(best_pu)) best_pu = get_voltage_pu(index);
    return std::isfinite(get_voltage_pu(index));
  });
  const double max_right_pu = estimate.uncertainty_pu < kMaxRoughUncertaintyPu ? estimate.voltage_pu : 1;
  const bool calls_for_de_excitation =
      may_guess && best_pu > max_right_pu && estimate.voltage_pu < 1 && estimate.uncertainty_pu < HUGE_VAL;
  const double margin_pu = std::min(estimate.uncertainty_pu, kMaxMarginPu);
  const double max_error_pu = std::clamp(estimate.uncertainty_pu + margin_pu, kMaxCommonErrorPu,
                                         calls_for_de_excitation ? kMaxExcessPu : HUGE_VAL);
  const std::uint8_t wrong_mask = filter_sensors(valid_mask, [&](int index) {
    const double voltage_pu = get_voltage_pu(index);
    const double hysteresis_pu = has_bit(implausible_mask_, index) ? 0 : noise_pu;
    if (get_error_pu(voltage_pu) > max_error_pu + hysteresis_pu || voltage_pu < min_voltage_pu) return true;
    // It agrees with neither the median nor best_pu, and every voltage within the uncertainty is nearer to best_pu.
    return std::abs(voltage_pu - best_pu) > noise_pu + hysteresis_pu &&
           !(std::abs(voltage_pu - median.voltage_pu) <= noise_pu) &&
           get_error_pu((voltage_pu + best_pu) / 2) > estimate.uncertainty_pu;
  });
  const std::uint8_t trusted_mask = valid_mask & ~wrong_mask & ~implausible_mask_;
  const bool is_best_confirmed = estimate.uncertainty_pu < kMaxUndecidedErrorPu + noise_pu &&
                                 get_error_pu(best_pu) < std::max(kMaxCommonErrorPu, noise_pu);
  const std::uint8_t right_mask = filter_sensors(valid_mask & ~wrong_mask & implausible_mask_, [&](int index) {
    if (states_[index].unchanged_cycle_count > 0) return false;
    return find_near_sensors(samples, trusted_mask, get_voltage_pu(index), noise_pu) != 0 ||
           (is_best_confirmed && std::abs(get_voltage_pu(index) - best_pu) <= noise_pu);
  });
  return (implausible_mask_ | wrong_mask) & ~right_mask;
}

void SensorSupervisor::update_intermittent_mask(std::uint8_t newly_excluded_mask) {
  if (!std::exchange(may_have_exclusion_count_, false) && newly_excluded_mask == 0) return;
  intermittent_mask_ = filter_sensors(UINT8_MAX, [&](int index) {
    float& count = states_[index].exclusion_count;
    if (count == 0 && newly_excluded_mask == 0) return false;
    count = std::clamp(count + (has_bit(newly_excluded_mask, index) ? 1 : -exclusion_decay_), 0.0F,
                       kIntermittentExclusionCount + 1);
    may_have_exclusion_count_ |= count != 0;
    return count > kIntermittentExclusionCount;
  });
}

void SensorSupervisor::update_outvoted_mask(const Samples& samples, std::uint8_t fresh_mask,
                                            const SelectedMeasurement& selected, const VoltageEstimate& estimate) {
  const double median_pu = selected.measurement.voltage_pu;
  const std::uint8_t near_mask = find_near_sensors(samples, fresh_mask, median_pu, tolerance_pu_ / 2);
  outvoted_mask_ &= ~near_mask;
  if (near_mask == fresh_mask) return;
  outvoted_mask_ |= fresh_mask & ~find_near_sensors(samples, fresh_mask, median_pu, tolerance_pu_);
  // The median of an even split outvotes neither group, and a majority does not outvote a better reading.
  if (near_mask == 0) outvoted_mask_ &= ~selected.sensor_mask;
  outvoted_mask_ &= ~find_near_sensors(samples, fresh_mask, estimate.voltage_pu,
                                       std::abs(median_pu - estimate.voltage_pu) - estimate.uncertainty_pu);
}

}  // namespace peerex
