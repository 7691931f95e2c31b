#include "physics/stability_probe.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <ranges>
#include <utility>

#include "config/names.h"
#include "control/dispatch.h"
#include "control/regulator.h"
#include "core/error.h"
#include "core/portable_math.h"
#include "core/random.h"
#include "core/shared_memory.h"
#include "physics/ideal_coordinator.h"
#include "physics/joint_load_flow.h"
#include "plugin/child_worker.h"
#include "plugin/failure_log.h"
#include "plugin/library.h"

namespace peerex {
namespace {

/// For this long the source's phase is shifted, which excites the swing against the grid, and each regulator's voltage
/// has its own offset, which excites the voltage loops and the swings between units. The response stays linear.
constexpr TimeNs kPulseNs = 200 * kMillisecond;
constexpr double kPhaseShiftTurns = 2e-4;
constexpr double kMaxVoltageOffsetPu = 5e-4;
/// An amplitude is the range of the voltage in an interval, or this many times that of the speed if that is larger.
constexpr TimeNs kIntervalNs = 3 * kSecond;
constexpr double kSpeedWeight = 10;
/// The response has decayed at this part of the first interval's amplitude, and has grown at this multiple.
constexpr double kDecayedRatio = 2e-3;
constexpr double kGrownRatio = 5;
/// At least ten times the disturbance. A response that reaches the field ceiling in the first interval cannot grow
/// further.
constexpr double kGrownAmplitudePu = 0.1;
/// Otherwise the last kComparedIntervalCount intervals are compared with as many before them.
constexpr int kMaxIntervalCount = 20;
constexpr int kComparedIntervalCount = 5;
/// A swing must lose a fifth in 10 reversals, which is a damping ratio of 0.7%. That leaves a margin for larger swings,
/// which the governor's rate limit damps less. A response without reversals must only not grow.
constexpr double kMaxRemainingRatio = 0.8;
constexpr double kReversalCount = 10;
/// Far above the rounding errors, and far below a response that has not decayed.
constexpr double kMinReversalPu = 1e-8;
/// A swing with a period of up to kSlowSpanIntervalCount intervals, and more, shows in the changes of the intervals'
/// mean voltages. It is followed until those are below kMinSlowChangePu, or for two such spans after the first
/// kMaxIntervalCount intervals. It needs an outer loop unless it is far larger.
constexpr std::size_t kSlowSpanIntervalCount = 40;
constexpr double kMinSlowChangePu = 5e-8;
constexpr double kMinOuterLoopChangePu = 1e-9;
/// The bands of the voltage promise.
constexpr double kMaxDriftPu = 0.01;
constexpr double kMaxFieldCurrentDriftPu = 0.05;

struct ProbeSize {
  /// Of the pulse.
  double scale = 1;
  /// A response has also decayed if its last interval has at most this amplitude.
  double min_amplitude_pu = 0;
};

/// A plug-in need not be linear. Its pulse exceeds a deadband, and a response has decayed once it is below the swings
/// that the promise counts, like the limit cycle of a quantised command.
constexpr ProbeSize kPluginProbeSize{.scale = 20, .min_amplitude_pu = 0.001};

struct ValueRange {
  double low = HUGE_VAL;
  double high = -HUGE_VAL;

  void add_value(double value) {
    low = std::min(low, value);
    high = std::isnan(value) ? HUGE_VAL : std::max(high, value);
  }
};

struct ReversalCounter {
  int count = 0;
  double direction = 1;
  double extreme = -HUGE_VAL;

  void add_value(double value) {
    const double advance = direction * (value - extreme);
    if (advance < -kMinReversalPu) {
      ++count;
      direction = -direction;
    }
    if (advance > 0 || advance < -kMinReversalPu) extreme = value;
  }
};

/// Of one unit in one interval.
struct Response {
  double amplitude = 0;
  /// Of the voltage.
  int reversal_count = 0;
  double mean_voltage_pu = 0;
};

class ProbedStation {
 public:
  /// Calls no plug-in.
  ProbedStation(const Scenario& scenario, std::span<const Setpoint> setpoints, std::string_view owner_name)
      : size_(has_plugin(scenario.plant) ? kPluginProbeSize : ProbeSize{}),
        cycle_ns_(from_us(scenario.plant.timing.cycle_us)),
        grid_(GridSchedule(scenario).get_equivalent(0)),
        generators_(create_steady_generators(scenario, grid_, resolve_joint_setpoints(scenario, grid_, setpoints))) {
    if (std::ranges::any_of(setpoints, is_joint, &Setpoint::mode)) coordinator_.emplace(scenario.plant);
    double max_step_s = to_seconds(kMillisecond);
    Random random(1);
    for (std::size_t index = 0; index < generators_.size(); ++index) {
      const Regulator regulator(scenario.plant, static_cast<UnitId>(index), owner_name);
      const Measurement measurement = measure_generator(index, 0);
      units_.push_back({regulator,
                        setpoints[index],
                        {},
                        measurement,
                        measurement.voltage_pu,
                        random.draw_real(0.2, 1) * (index % 2 == 0 ? 1 : -1) * size_.scale * kMaxVoltageOffsetPu});
      max_step_s = std::min(max_step_s, generators_[index].get_max_step_s());
    }
    step_count_ = static_cast<int>(std::ceil(to_seconds(cycle_ns_) / max_step_s));
  }

  [[nodiscard]] const ProbeSize& get_size() const { return size_; }

  [[nodiscard]] bool has_outer_loop() const {
    return std::ranges::any_of(units_, [](const Unit& unit) {
      const ControlMode mode = unit.setpoint.mode;
      return mode == ControlMode::kReactivePower || mode == ControlMode::kPowerFactor || is_joint(mode);
    });
  }

  [[nodiscard]] std::vector<Measurement> list_measurements() const {
    std::vector<Measurement> measurements(units_.size());
    std::ranges::transform(units_, measurements.begin(), &Unit::measurement);
    return measurements;
  }

  /// Advances by kIntervalNs, and returns each unit's response.
  std::vector<Response> measure_responses() {
    std::vector<ValueRange> voltages(units_.size());
    std::vector<ValueRange> speeds(units_.size());
    std::vector<double> offset_sums_pu(units_.size());
    int cycle_count = 0;
    for (const TimeNs end_ns = time_ns_ + kIntervalNs; time_ns_ < end_ns; time_ns_ += cycle_ns_) {
      advance_cycle();
      ++cycle_count;
      for (std::size_t index = 0; index < units_.size(); ++index) {
        const Measurement& measurement = units_[index].measurement;
        voltages[index].add_value(measurement.voltage_pu);
        offset_sums_pu[index] += measurement.voltage_pu - units_[index].initial_voltage_pu;
        speeds[index].add_value(measurement.is_breaker_closed() ? kSpeedWeight * measurement.speed_deviation_pu : 0);
        units_[index].reversals.add_value(measurement.voltage_pu);
      }
    }
    std::vector<Response> responses;
    for (std::size_t index = 0; index < units_.size(); ++index) {
      const double amplitude =
          std::max(voltages[index].high - voltages[index].low, speeds[index].high - speeds[index].low);
      responses.push_back({std::isnan(amplitude) ? HUGE_VAL : amplitude,
                           std::exchange(units_[index].reversals.count, 0),
                           units_[index].initial_voltage_pu + offset_sums_pu[index] / cycle_count});
    }
    return responses;
  }

  /// Returns the first unit that has left the result of the load flow, which knows no limit inside an exciter.
  [[nodiscard]] std::optional<UnitId> find_drifted_unit() const {
    const auto found = std::ranges::find_if(units_, [](const Unit& unit) {
      if (unit.setpoint.mode == ControlMode::kFieldCurrent)
        return std::abs(unit.regulator.compute_steady_error(unit.measurement, unit.setpoint)) > kMaxFieldCurrentDriftPu;
      // With droop, the regulated voltage drifts further than the terminal voltage.
      if (unit.setpoint.mode == ControlMode::kVoltage &&
          std::abs(unit.regulator.compute_steady_error(unit.measurement, unit.setpoint)) > kMaxDriftPu)
        return true;
      return std::abs(unit.measurement.voltage_pu - unit.initial_voltage_pu) > kMaxDriftPu;
    });
    return found == units_.end() ? std::nullopt : std::optional(static_cast<UnitId>(found - units_.begin()));
  }

 private:
  struct Unit {
    Regulator regulator;
    Setpoint setpoint;
    RegulatorState state;
    /// At the start of the last cycle: a command fires one cycle after its sample.
    Measurement measurement;
    double initial_voltage_pu;
    double voltage_offset_pu;
    ReversalCounter reversals;
  };

  [[nodiscard]] Measurement measure_generator(std::size_t index, double fraction) const {
    return generators_[index].get_output(fraction).get_measurement(generators_[index].is_breaker_closed());
  }

  void advance_cycle() {
    const bool is_pulse = time_ns_ < kPulseNs;
    for (std::size_t index = 0; index < units_.size(); ++index) {
      Unit& unit = units_[index];
      if (time_ns_ == 0) unit.state = unit.regulator.make_initial_state(unit.measurement, unit.setpoint);
      Measurement sample = std::exchange(unit.measurement, measure_generator(index, time_ns_ > 0 ? 1 : 0));
      if (is_pulse) sample.voltage_pu += unit.voltage_offset_pu;
      const JointOrder* const order = coordinator_ ? coordinator_->get_order() : nullptr;
      const RegulatorOutput output =
          unit.regulator.step(sample, unit.regulator.apply_order(sample, unit.setpoint, order), unit.state);
      generators_[index].set_supply({.command = output.command}, 0);
      if (!coordinator_) continue;
      coordinator_->update_unit(index,
                                {unit.setpoint, sample, unit.regulator.is_limited(output.limiter_mask, unit.state)});
    }
    if (coordinator_) coordinator_->advance_cycle();
    GridEquivalent grid = grid_;
    if (is_pulse)
      grid.source_voltage_pu =
          multiply_phasors(grid.source_voltage_pu, make_unit_phasor(size_.scale * kPhaseShiftTurns));
    for (int step = 0; step < step_count_; ++step)
      advance_generators(generators_, grid, grid, to_seconds(cycle_ns_) / step_count_);
  }

  ProbeSize size_;
  TimeNs cycle_ns_;
  TimeNs time_ns_ = 0;
  /// Of each cycle.
  int step_count_ = 1;
  GridEquivalent grid_;
  std::vector<Generator> generators_;
  std::vector<Unit> units_;
  std::optional<IdealCoordinator> coordinator_;
};

/// `largest` has the largest response of each of the kMaxIntervalCount intervals.
bool is_damped(std::span<const Response> largest) {
  const std::span<const Response> last = largest.last(kComparedIntervalCount);
  const std::span<const Response> previous =
      largest.first(largest.size() - kComparedIntervalCount).last(kComparedIntervalCount);
  int reversal_count = 0;
  for (const Response& response : last) reversal_count += response.reversal_count;
  return std::ranges::max(last, {}, &Response::amplitude).amplitude <=
         compute_power(kMaxRemainingRatio, reversal_count / kReversalCount) *
             std::ranges::max(previous, {}, &Response::amplitude).amplitude;
}

/// By interval and unit.
using ResponseSeries = std::vector<std::vector<Response>>;

/// Returns the largest change of the unit's mean voltage in the `count` intervals before `end_index`.
double find_largest_change_pu(const ResponseSeries& series, std::size_t unit, std::size_t end_index,
                              std::size_t count) {
  double change_pu = 0;
  for (std::size_t index = end_index - count; index < end_index; ++index) {
    change_pu =
        std::max(change_pu, std::abs(series[index][unit].mean_voltage_pu - series[index - 1][unit].mean_voltage_pu));
  }
  return change_pu;
}

/// Continues a response whose fast swings have decayed. The range of one interval is only the slope of a slow swing,
/// which vanishes at each crest.
ProbeResult measure_slow_stability(ProbedStation& station, ResponseSeries series) {
  const auto units = std::views::iota(std::size_t{0}, series.front().size());
  const double min_change_pu =
      station.get_size().scale * (station.has_outer_loop() ? kMinOuterLoopChangePu : kMinSlowChangePu);
  const auto has_decayed = [&](std::size_t unit) {
    const std::size_t count = std::max<std::size_t>(series.size() / 3, 2);
    return series.size() > count && find_largest_change_pu(series, unit, series.size(), count) <= min_change_pu;
  };
  while (series.size() < kMaxIntervalCount + 2 * kSlowSpanIntervalCount) {
    if (std::ranges::all_of(units, has_decayed)) return {};
    series.push_back(station.measure_responses());
  }
  ProbeResult result;
  for (const std::size_t unit : units) {
    ReversalCounter reversals;
    ValueRange means;
    for (const std::vector<Response>& responses : std::span(series).last(2 * kSlowSpanIntervalCount)) {
      reversals.add_value(responses[unit].mean_voltage_pu);
      means.add_value(responses[unit].mean_voltage_pu);
    }
    if (reversals.count < 2 || means.high - means.low <= station.get_size().min_amplitude_pu) continue;
    const double last_pu = find_largest_change_pu(series, unit, series.size(), kSlowSpanIntervalCount);
    const double previous_pu =
        find_largest_change_pu(series, unit, series.size() - kSlowSpanIntervalCount, kSlowSpanIntervalCount);
    if (last_pu <= compute_power(kMaxRemainingRatio, reversals.count / (2 * kReversalCount)) * previous_pu) continue;
    result.unstable_units.push_back(static_cast<UnitId>(unit));
    result.has_grown |= last_pu > kGrownRatio * previous_pu;
  }
  return result;
}

ProbeResult measure_stability(ProbedStation& station) {
  ResponseSeries series;
  std::vector<Response> largest;
  bool has_grown = false;
  while (!has_grown && std::ssize(largest) < kMaxIntervalCount) {
    const std::vector<Response>& responses = series.emplace_back(station.measure_responses());
    const double amplitude = largest.emplace_back(std::ranges::max(responses, {}, &Response::amplitude)).amplitude;
    has_grown = amplitude > kGrownAmplitudePu || amplitude > kGrownRatio * largest.front().amplitude;
    if (!has_grown && amplitude <= kDecayedRatio * largest.front().amplitude)
      return measure_slow_stability(station, std::move(series));
  }
  std::vector<UnitId> units;
  if (!has_grown && (largest.back().amplitude <= station.get_size().min_amplitude_pu || is_damped(largest)))
    return measure_slow_stability(station, std::move(series));
  const std::vector<Response>& responses = series.back();
  for (std::size_t index = 0; index < responses.size(); ++index) {
    if (responses[index].amplitude >= largest.back().amplitude / 2) units.push_back(static_cast<UnitId>(index));
  }
  return {.unstable_units = std::move(units), .has_grown = has_grown};
}

/// Leaves the parent's `station` unchanged.
ProbeResult measure_stability_in_child(ProbedStation& station, std::size_t unit_count, std::string_view owner_name) {
  // One flag for each unstable unit, and then has_grown.
  const SharedMemory memory(unit_count + 1);
  const std::span flags(memory.get_pointer<bool>(), unit_count + 1);
  ChildWorker worker("peerex:probe", [&] {
    const ProbeResult result = measure_stability(station);
    for (const UnitId unit : result.unstable_units) flags[unit] = true;
    if (const std::optional<UnitId> unit = station.find_drifted_unit(); unit && result.unstable_units.empty())
      flags[*unit] = true;
    flags.back() = result.has_grown;
  });
  for (bool is_retry = false; !worker.run_work(); is_retry = true) {
    const PluginFailure failure = take_plugin_failure(owner_name).failure;
    if (is_retry) return {.plugin_failure = failure == PluginFailure::kNone ? PluginFailure::kProcessEnded : failure};
  }
  ProbeResult result{.has_grown = flags.back()};
  for (std::size_t index = 0; index < unit_count; ++index) {
    if (flags[index]) result.unstable_units.push_back(static_cast<UnitId>(index));
  }
  return result;
}

}  // namespace

bool has_plugin(const PlantConfig& plant) {
  return std::ranges::any_of(plant.units, [](const UnitConfig& unit) { return !unit.regulator.plugin.empty(); });
}

bool can_probe_stability(const PlantConfig& plant) {
  return std::ranges::all_of(plant.units, [](const UnitConfig& unit) {
    return unit.regulator.plugin.empty() || is_plugin_loaded(unit.regulator.plugin);
  });
}

PlantConfig resolve_biases(const PlantConfig& plant) {
  PlantConfig resolved = plant;
  for (std::size_t unit = 0; unit < plant.units.size(); ++unit)
    resolved.units[unit] = resolve_bias(plant, static_cast<UnitId>(unit));
  return resolved;
}

bool has_active_limiter(const PlantConfig& plant, std::span<const Measurement> equilibrium) {
  for (std::size_t unit = 0; unit < equilibrium.size(); ++unit) {
    // This setpoint has no error of its own.
    const Setpoint setpoint{.value_pu = equilibrium[unit].field_current_pu, .mode = ControlMode::kFieldCurrent};
    if (Regulator(plant, static_cast<UnitId>(unit)).compute_steady_error(equilibrium[unit], setpoint) != 0) return true;
  }
  return false;
}

ProbeResult probe_stability(const Scenario& scenario, std::span<const Setpoint> setpoints) {
  // The threads of a campaign share the failure log.
  const std::string owner_name = fmt::format("stability test {}", gettid());
  ProbedStation station(scenario, setpoints, owner_name);
  std::vector<Measurement> equilibrium = station.list_measurements();
  ProbeResult result = has_plugin(scenario.plant) ? measure_stability_in_child(station, setpoints.size(), owner_name)
                                                  : measure_stability(station);
  result.equilibrium = std::move(equilibrium);
  if (has_plugin(scenario.plant)) return result;
  if (const std::optional<UnitId> unit = station.find_drifted_unit(); unit && result.unstable_units.empty()) {
    throw InputError(
        "{}: the voltage drifts out of the setpoint's band, as when regulator.vamax, vamin, vimax or vimin limits the "
        "exciter",
        get_unit_name(*unit));
  }
  return result;
}

bool is_unloaded_speed_stable(const PlantConfig& plant, std::span<const UnitId> units) {
  // This swing can take minutes, and does not depend on the excitation.
  constexpr double kStepS = 0.01;
  constexpr int kStepsPerInterval = 30'000;
  constexpr int kIntervalCount = 4;
  constexpr double kInitialSpeedPu = 0.01;
  constexpr double kSettledRangePu = 1e-4;
  const std::vector<double> rating_ratios = compute_rating_ratios(plant);
  // Each with its unit's rating ratio.
  std::vector<std::pair<HydroGovernor, double>> governors;
  double inertia_s = 0;
  double damping_pu = 0;
  for (const UnitId unit : units) {
    const GeneratorConfig& machine = plant.units[unit].generator;
    const GovernorConfig& governor = plant.units[unit].governor;
    inertia_s += rating_ratios[unit] * 2 * machine.h;
    damping_pu += rating_ratios[unit] * machine.d;
    if (governor.enabled) {
      governors.emplace_back(HydroGovernor(governor, machine.breaker_closed ? machine.active_power_pu : 0, 0),
                             rating_ratios[unit]);
    }
  }
  if (governors.empty()) return true;
  double speed_pu = kInitialSpeedPu;
  double previous_range_pu = 0;
  double range_pu = 0;
  for (int interval = 0; interval < kIntervalCount; ++interval) {
    ValueRange speeds;
    for (int step = 0; step < kStepsPerInterval; ++step) {
      double power_pu = 0;
      for (auto& [governor, rating_ratio] : governors)
        power_pu += rating_ratio * governor.step(speed_pu, false, kStepS);
      speed_pu += kStepS * (power_pu / (1 + speed_pu) - damping_pu * speed_pu) / inertia_s;
      speeds.add_value(speed_pu);
    }
    previous_range_pu = std::exchange(range_pu, speeds.high - speeds.low);
    if (range_pu < kSettledRangePu) return true;
  }
  return range_pu < kMaxRemainingRatio * previous_range_pu;
}

}  // namespace peerex
