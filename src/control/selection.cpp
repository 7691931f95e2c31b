#include "control/selection.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <tuple>

#include "core/static_vector.h"

namespace peerex {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();
constexpr double kNan = std::numeric_limits<double>::quiet_NaN();
/// An outlier is farther from its neighbour than this fraction of the range of all values. Among six, it would bias the
/// median by a quarter of one sensor's noise, which no filter removes (journal/twin-deviation.md).
constexpr float kOutlierGapRatio = 0.7F;
/// Voltage, active power and reactive power, which depend on a sensor's voltage transformer.
constexpr std::size_t kScreenedColumnCount = 3;

/// Beyond anything that a machine produces, even in a terminal short circuit. Noise makes a zero voltage negative.
constexpr SampleValues kMinValues{-0.5F, -50, -50, -100, -500, -1, 0};
constexpr SampleValues kMaxValues{3, 50, 50, 100, 500, 2, 1};

using FloatLanes [[gnu::vector_size(16)]] = float;
using IntegerLanes [[gnu::vector_size(16)]] = int;
constexpr std::size_t kLaneCount = 4;
/// The lanes of the first vector that follow the screened columns.
constexpr IntegerLanes kUnscreenedLanes{0, 0, 0, -1};
constexpr std::size_t kVectorCount = sizeof(SampleValues) / sizeof(FloatLanes);
using SampleRow = std::array<FloatLanes, kVectorCount>;
using SampleRows = std::array<SampleRow, kMaxSensorsPerUnit>;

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
    for (std::size_t index = 0; index < kVectorCount; ++index) {
      const FloatLanes first = rows[low_index][index];
      const FloatLanes second = rows[high_index][index];
      rows[low_index][index] = first < second ? first : second;
      rows[high_index][index] = first > second ? first : second;
    }
  }
}

using SortedCommands = StaticVector<const FiringCommand*, kControllersPerUnit>;

auto get_sort_key(const FiringCommand* command) {
  return std::tuple(command->value, command->setpoint.version, command->sample_cycle);
}

/// Of an even count, returns the middle command that is nearer to `reference_value`.
const FiringCommand& select_median(const SortedCommands& commands, double reference_value) {
  const FiringCommand& lower = *commands[(commands.size() - 1) / 2];
  const FiringCommand& upper = *commands[commands.size() / 2];
  return std::abs(lower.value - reference_value) < std::abs(upper.value - reference_value) ? lower : upper;
}

}  // namespace

std::optional<SelectedMeasurement> select_measurement(const std::array<SensorSample, kMaxSensorsPerUnit>& samples,
                                                      Cycle cycle, std::uint8_t excluded_mask) {
  const bool has_vote = std::ranges::count(samples, cycle, &SensorSample::cycle) >= kMinVotingSampleCount;
  const Cycle min_cycle = has_vote ? cycle : cycle + 1 - kMaxSampleAgeCycles;

  SelectedMeasurement selected{.oldest_sample_cycle = cycle};
  SampleRows rows;
  std::array<IntegerLanes, kVectorCount> valid_counts{};
  for (std::size_t sensor = 0; sensor < samples.size(); ++sensor) {
    const SensorSample& sample = samples[sensor];
    rows[sensor].fill(FloatLanes{} + kInfinity);
    if (sample.cycle < min_cycle || sample.cycle > cycle) continue;
    for (std::size_t index = 0; index < kVectorCount; ++index) {
      const FloatLanes values = std::bit_cast<SampleRow>(sample.values)[index];
      // A true lane is -1.
      IntegerLanes is_valid = (values >= std::bit_cast<SampleRow>(kMinValues)[index]) &
                              (values <= std::bit_cast<SampleRow>(kMaxValues)[index]);
      if (index == 0 && (excluded_mask >> sensor & 1U) != 0) is_valid &= kUnscreenedLanes;
      rows[sensor][index] = is_valid ? values : rows[sensor][index];
      valid_counts[index] -= is_valid;
    }
    ++selected.sample_count;
    selected.oldest_sample_cycle = std::min(selected.oldest_sample_cycle, sample.cycle);
    if (rows[sensor][0][kVoltageIndex] != kInfinity) selected.sensor_mask |= 1U << sensor;
  }

  sort_columns(rows);
  const auto get_median = [&](std::size_t column) {
    const std::size_t index = column / kLaneCount;
    const std::size_t lane = column % kLaneCount;
    const auto get_value = [&](int rank) { return rows[rank][index][lane]; };
    const int last_rank = valid_counts[index][lane] - 1;
    if (last_rank < 0) return kNan;
    // The sum of the lowest and the highest rank that count.
    int rank_sum = last_rank;
    if (column < kScreenedColumnCount && last_rank >= kMinVotingSampleCount) {
      const float max_gap = kOutlierGapRatio * (get_value(last_rank) - get_value(0));
      rank_sum += static_cast<int>(get_value(1) - get_value(0) > max_gap);
      rank_sum -= static_cast<int>(get_value(last_rank) - get_value(last_rank - 1) > max_gap);
    }
    return (double{get_value(rank_sum / 2)} + get_value((rank_sum + 1) / 2)) / 2;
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
  const auto is_identical = [&](const RegulatorState* state) { return are_identical(*state, *states.front()); };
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

const FiringCommand& select_command(std::span<const FiringCommand* const> commands, double last_value) {
  const auto is_identical = [&](const FiringCommand* command) {
    return command->cycle == commands.front()->cycle && get_sort_key(command) == get_sort_key(commands.front());
  };
  if (std::ranges::all_of(commands.subspan(1), is_identical)) return *commands.front();

  const Cycle newest_cycle = std::ranges::max(commands, {}, &FiringCommand::cycle)->cycle;
  SortedCommands newest;
  SortedCommands older;
  for (const FiringCommand* command : commands) {
    SortedCommands& sorted = command->cycle == newest_cycle ? newest : older;
    sorted.insert(std::ranges::upper_bound(sorted, get_sort_key(command), {}, get_sort_key), command);
  }
  if (older.size() < 2) return select_median(newest, last_value);
  const FiringCommand& older_median = select_median(older, last_value);
  return newest.size() < older.size() ? older_median : select_median(newest, older_median.value);
}

}  // namespace peerex
