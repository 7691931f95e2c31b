#include "control/selection.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <tuple>

#include "core/static_vector.h"

namespace peerex {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();
constexpr double kNan = std::numeric_limits<double>::quiet_NaN();
constexpr int kMinVotingSampleCount = 3;

/// Beyond anything that a machine produces, even in a terminal short circuit. Noise makes a zero voltage negative.
constexpr SampleValues kMinValues{-0.5F, -50, -50, -100, -500, -1, 0};
constexpr SampleValues kMaxValues{3, 50, 50, 100, 500, 2, 1};

using SampleRows = std::array<SampleValues, kMaxSensorsPerUnit>;

/// Sorts each column with Batcher's network, which has no branch that noise could make unpredictable.
void sort_columns(SampleRows& rows) {
  static_assert(kMaxSensorsPerUnit == 8);
  // clang-format off
  constexpr std::array<std::pair<int, int>, 19> kComparators{{
      {0, 1}, {2, 3}, {4, 5}, {6, 7}, {0, 2}, {1, 3}, {4, 6}, {5, 7}, {1, 2}, {5, 6},
      {0, 4}, {1, 5}, {2, 6}, {3, 7}, {2, 4}, {3, 5}, {1, 2}, {3, 4}, {5, 6}}};
  // clang-format on
#pragma GCC unroll 19
  for (const auto& [low_index, high_index] : kComparators) {
    const SampleValues first = rows[low_index];
    const SampleValues second = rows[high_index];
    for (std::size_t column = 0; column < first.size(); ++column) {
      rows[low_index][column] = std::min(first[column], second[column]);
      rows[high_index][column] = std::max(first[column], second[column]);
    }
  }
}

}  // namespace

std::optional<SelectedMeasurement> select_measurement(const std::array<SensorSample, kMaxSensorsPerUnit>& samples,
                                                      Cycle cycle) {
  const bool has_vote = std::ranges::count(samples, cycle, &SensorSample::cycle) >= kMinVotingSampleCount;
  const Cycle min_cycle = has_vote ? cycle : cycle + 1 - kMaxSampleAgeCycles;

  SelectedMeasurement selected{.oldest_sample_cycle = cycle};
  SampleRows rows;
  std::array<int, SampleValues{}.size()> valid_counts{};
  for (std::size_t sensor = 0; sensor < samples.size(); ++sensor) {
    const SensorSample& sample = samples[sensor];
    rows[sensor].fill(kInfinity);
    if (sample.cycle < min_cycle || sample.cycle > cycle) continue;
    for (std::size_t column = 0; column < valid_counts.size(); ++column) {
      const float value = sample.values[column];
      const int is_valid =
          static_cast<int>(value >= kMinValues[column]) & static_cast<int>(value <= kMaxValues[column]);
      rows[sensor][column] = is_valid != 0 ? value : kInfinity;
      valid_counts[column] += is_valid;
    }
    selected.oldest_sample_cycle = std::min(selected.oldest_sample_cycle, sample.cycle);
    if (rows[sensor][kVoltageIndex] != kInfinity) selected.sensor_mask |= 1U << sensor;
  }

  sort_columns(rows);
  const auto get_median = [&](std::size_t column) {
    const int count = valid_counts[column];
    return count == 0 ? kNan : (double{rows[(count - 1) / 2][column]} + rows[count / 2][column]) / 2;
  };
  Measurement& median = selected.measurement;
  median = {get_median(0), get_median(1), get_median(2), get_median(3), get_median(4), get_median(5), get_median(6)};
  if (std::isnan(median.field_current_pu + median.field_voltage_pu + median.breaker_closed)) return std::nullopt;
  if (std::isnan(median.active_power_pu + median.reactive_power_pu)) median.voltage_pu = kNan;
  if (std::isnan(median.speed_deviation_pu)) median.speed_deviation_pu = 0;
  return selected;
}

RegulatorState select_state(std::span<const RegulatorState* const> states) {
  RegulatorState median = *states.front();
  const auto is_identical = [&](const RegulatorState* state) {
    return std::ranges::equal(get_bytes(*state), get_bytes(median));
  };
  if (std::ranges::all_of(states.subspan(1), is_identical)) return median;

  for (std::size_t index = 0; index < median.size(); ++index) {
    StaticVector<double, kControllersPerUnit> values;
    for (const RegulatorState* state : states) {
      values.insert(std::ranges::upper_bound(values, (*state)[index]), (*state)[index]);
    }
    median[index] = (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
  }
  return median;
}

HoldReason check_command(const FiringCommand& command, const CommandLimits& limits) {
  if (command.cycle >= limits.firing_cycle || command.sample_cycle > command.cycle) return HoldReason::kNoCommand;
  if (command.sample_cycle < limits.firing_cycle - kMaxSampleAgeCycles) return HoldReason::kStaleSample;
  if (!(command.value >= limits.min_value && command.value <= limits.max_value)) return HoldReason::kInvalidValue;
  if (command.cycle <= limits.last_applied_cycle) return HoldReason::kOutOfOrder;
  return HoldReason::kNone;
}

const FiringCommand& select_command(std::span<const FiringCommand* const> commands, double last_value) {
  const Cycle newest_cycle = std::ranges::max(commands, {}, &FiringCommand::cycle)->cycle;
  const auto get_sort_key = [](const FiringCommand* command) {
    return std::tuple(command->value, command->setpoint.version, command->sample_cycle);
  };
  StaticVector<const FiringCommand*, kControllersPerUnit> sorted;
  for (const FiringCommand* command : commands) {
    if (command->cycle != newest_cycle) continue;
    sorted.insert(std::ranges::upper_bound(sorted, get_sort_key(command), {}, get_sort_key), command);
  }
  const FiringCommand& lower = *sorted[(sorted.size() - 1) / 2];
  const FiringCommand& upper = *sorted[sorted.size() / 2];
  return std::abs(lower.value - last_value) < std::abs(upper.value - last_value) ? lower : upper;
}

}  // namespace peerex
