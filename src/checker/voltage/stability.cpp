#include "checker/voltage/stability.h"

#include "checker/limits.h"
#include "checker/promises.h"
#include "checker/voltage/final_state.h"
#include "checker/voltage/remote_stations.h"
#include "config/unit_ids.h"
#include "core/error.h"
#include "physics/load_flow.h"
#include "physics/phasor.h"
#include "physics/sequence_network.h"
#include "physics/stability_probe.h"
#include "physics/thermal_rating.h"
#include "physics/turbine.h"

namespace peerex {
namespace {

constexpr double kOpenLineReactancePu = 1e6;
/// Through lines of a lower total admittance, the probe's phase shift hardly reaches the rotors.
constexpr double kMinProbedAdmittancePu = 1.0 / 300;
/// An island's rotors must not be on course to slip a pole within this time.
constexpr double kIslandHorizonS = 1200;

/// Returns the unit's last row up to `time_ns`, or the first row of the window.
MachineObservation read_machine_row(const StationEvidence& station, std::size_t unit, TimeNs time_ns) {
  const TimeNs start_ns = std::max(time_ns + 1 - station.cycle_ns, station.window.start_ns);
  MachineObservation result;
  visit_rows<MachineObservation>(station.history, static_cast<UnitId>(unit), {start_ns, start_ns + station.cycle_ns},
                                 [&](TimeNs, const MachineObservation& row) { result = row; });
  return result;
}

/// Returns whether a limiter holds any unit at `time_ns`, or will once an overloaded winding is hot.
bool has_limited_unit(const StationEvidence& station, TimeNs time_ns) {
  constexpr unsigned kLimiterMask = (1U << kLimiterCount) - 1;
  for (const UnitId unit : get_unit_ids(station.layout)) {
    if (!station.plant.units[unit].regulator.limiters.enabled) continue;
    const MachineObservation row = read_machine_row(station, unit, time_ns);
    const ThermalRating rating(station.plant.units[unit]);
    const auto is_overloaded = [&](Limiter limiter) { return rating.compute_overload_pu(limiter, row) > 0; };
    if ((row.twin_limiter_mask & kLimiterMask) != 0 || std::ranges::any_of(kThermalLimiters, is_overloaded))
      return true;
  }
  return false;
}

/// Replaces the grid by its positive-sequence Thevenin equivalent with the grid faults that last at `time_ns`.
void apply_grid_faults(const StationEvidence& station, TimeNs time_ns, PlantConfig& plant) {
  const PlantConfig unfaulted_plant = plant;
  GridConfig& grid = plant.grid;
  const auto compute_admittance_pu = [&] {
    Phasor admittance_pu;
    for (const LineConfig& line : grid.lines) admittance_pu += divide_phasors(1, {line.r_pu, line.x_pu});
    return get_magnitude(admittance_pu);
  };
  for (const auto& [event, interval] : station.faults.get_spans()) {
    if (event->type != EventType::kGridFault || !interval.contains(time_ns)) continue;
    const double source_current_pu = grid.voltage_pu * compute_admittance_pu();
    grid.lines.push_back({.r_pu = 0, .x_pu = compute_equivalent_reactance_pu(unfaulted_plant, *event)});
    grid.voltage_pu = source_current_pu / compute_admittance_pu();
  }
}

std::vector<Setpoint> list_setpoints_in_force(const StationDisturbances& disturbances, TimeNs time_ns) {
  std::vector<Setpoint> setpoints;
  for (const MachineTrace& trace : disturbances.traces) {
    const auto next_change = std::ranges::upper_bound(trace.setpoints.begin() + 1, trace.setpoints.end(), time_ns, {},
                                                      &SetpointChange::time_ns);
    setpoints.push_back(std::prev(next_change)->setpoint);
  }
  return setpoints;
}

/// Returns the newest setpoints that the units' first bridges fired in the window's last cycles.
std::vector<Setpoint> predict_final_setpoints(const StationEvidence& station) {
  constexpr Cycle kCycleCount = 4;
  const TimeInterval final_cycles{station.window.end_ns - kCycleCount * station.cycle_ns, station.window.end_ns};
  std::vector<Setpoint> setpoints;
  for (const UnitId unit : get_unit_ids(station.layout)) {
    SetpointCollector collector;
    visit_rows<Firing>(station.history, station.layout.get_node(NodeRole::kBridge, unit, 0), final_cycles,
                       std::bind_front(&SetpointCollector::add_firing, &collector));
    setpoints.push_back(collector.list_changes(station.plant.units[unit]).back().setpoint);
  }
  return setpoints;
}

/// Gives a synchronised unit of `model` the load that its turbine approaches at `speed_deviation_pu`, the grid's speed.
/// `present_power_pu` selects the load on the way there instead.
void set_steady_load(const StationEvidence& station, UnitId unit, double speed_deviation_pu,
                     std::optional<double> present_power_pu, Scenario& model) {
  const UnitConfig& original = station.plant.units[unit];
  const double initial_speed_pu =
      original.generator.breaker_closed ? station.plant.grid.initial_speed_deviation_pu.value_or(0) : 0;
  if (original.generator.breaker_closed && speed_deviation_pu == initial_speed_pu) return;
  // The load flow multiplies the nominal load by the unit's spread.
  GeneratorConfig spread = original.generator;
  spread.active_power_pu = 1;
  apply_parameter_spread(model.seed, unit, spread);
  const double initial_pu =
      original.generator.breaker_closed ? spread.active_power_pu * original.generator.active_power_pu : 0;
  double power_pu = compute_steady_power_pu(original, initial_pu, initial_speed_pu, speed_deviation_pu);
  if (present_power_pu)
    power_pu = std::clamp(*present_power_pu, std::min(initial_pu, power_pu), std::max(initial_pu, power_pu));
  UnitConfig& config = model.plant.units[unit];
  config.generator.active_power_pu = power_pu / spread.active_power_pu;
  // The model turns at rated speed, where the load of a gate at its limit needs a slightly different opening.
  constexpr double kRoundingPu = 1e-9;
  const double gate_pu = compute_steady_gate_pu(config.governor, power_pu, 0);
  config.governor.gmin = std::min(config.governor.gmin, gate_pu - kRoundingPu);
  config.governor.gmax = std::max(config.governor.gmax, gate_pu + kRoundingPu);
}

/// A station in which nothing varies.
struct StationModel {
  /// Its limiters act as they do with hot windings.
  Scenario scenario;
  std::vector<Setpoint> setpoints;
};

/// Returns the station with `setpoints`, and the grid and breakers of `time_ns`. At the end of the window, each unit
/// has the load that it approaches. With `common_bus_pu`, the lines end at a cascade's common bus with that voltage.
StationModel make_station_model(const StationEvidence& station, std::vector<Setpoint> setpoints, TimeNs time_ns,
                                std::optional<double> common_bus_pu = {}) {
  Scenario scenario{.seed = station.run.get_scenario().seed, .plant = resolve_biases(station.plant)};
  GridConfig& grid = scenario.plant.grid;
  const std::vector<SourceSegment> source_segments = list_source_segments(station);
  const auto next_segment = std::ranges::upper_bound(source_segments, time_ns, {}, &SourceSegment::start_ns);
  const GridSource recorded = GridSourceCursor(station.run.get_scenario()).read_source(std::max<TimeNs>(time_ns, 0));
  grid.voltage_pu = std::prev(next_segment)->get_voltage_pu(time_ns, recorded.voltage_pu);
  grid.fluctuation_pu = 0;
  if (grid.initial_speed_deviation_pu) grid.initial_speed_deviation_pu = 0;
  bool is_any_synchronised = false;
  for (const UnitId unit : get_unit_ids(station.layout)) {
    const MachineObservation row = read_machine_row(station, unit, time_ns);
    UnitConfig& config = scenario.plant.units[unit];
    config.generator.breaker_closed = row.breaker_closed != 0;
    is_any_synchronised |= config.generator.breaker_closed;
    if (config.generator.breaker_closed) {
      const bool is_final = time_ns == station.window.end_ns - 1;
      set_steady_load(station, unit, recorded.speed_deviation_pu,
                      is_final ? std::nullopt : std::optional<double>(row.active_power_pu), scenario);
    }
    // A limiter that heats up would disturb the response.
    LimiterConfig& limiters = config.regulator.limiters;
    limiters.oel_peak_time_s = limiters.scl_time_s = 0;
    Setpoint& setpoint = setpoints[unit];
    // With the breaker closed, kOff and kHold keep the voltage that they found.
    if ((setpoint.mode == ControlMode::kOff || setpoint.mode == ControlMode::kHold) && config.generator.breaker_closed)
      setpoint = {.value_pu = compensate_voltage(row, config.regulator.droop_pu)};
  }
  // The load flow needs a line, even if no machine is connected to it, or the station is an island.
  if (is_any_synchronised) grid.lines = list_lines_in_service(station, time_ns);
  if (common_bus_pu) {
    grid.voltage_pu = *common_bus_pu;
    for (LineConfig& line : grid.lines) {
      line.r_pu *= 1 - grid.shared_ratio;
      line.x_pu *= 1 - grid.shared_ratio;
    }
  }
  if (grid.lines.empty()) grid.lines = {{.x_pu = kOpenLineReactancePu}};
  if (is_any_synchronised) apply_grid_faults(station, time_ns, scenario.plant);
  return {std::move(scenario), std::move(setpoints)};
}

/// Sets `equilibrium`, if there is one.
StabilityResult probe_operating_point(StationModel model, TimeNs time_ns, bool has_limiters,
                                      std::vector<Measurement>& equilibrium) try {
  for (UnitConfig& config : model.scenario.plant.units) config.regulator.limiters.enabled &= has_limiters;
  ProbeResult result = probe_stability(model.scenario, model.setpoints);
  equilibrium = std::move(result.equilibrium);
  if (result.plugin_failure != PluginFailure::kNone) {
    return {.time_ns = time_ns,
            .error = fmt::format("{}: it {}", kProbePluginFailedText, describe_plugin_failure(result.plugin_failure))};
  }
  return {.time_ns = time_ns, .unstable_units = result.unstable_units, .has_grown = result.has_grown};
} catch (const InputError& error) {
  return {.time_ns = time_ns, .error = fmt::format("{}: {}", kNoEquilibriumText, error.what())};
}

/// Probes without limiters. At the end of the window it also probes with those that act or are going to, and judges the
/// equilibrium itself. `assumes_equal_stations` is set if the model stands for a cascade whose stations act alike.
StabilityResult probe_model(const StationEvidence& station, const StationModel& model,
                            const std::vector<Setpoint>& setpoints, TimeNs time_ns, bool assumes_equal_stations) {
  constexpr double kFinalLoadBandPu = 0.02;
  const PlantConfig& plant = model.scenario.plant;
  std::vector<Measurement> unlimited;
  StabilityResult result = probe_operating_point(model, time_ns, false, unlimited);
  if (!result.unstable_units.empty() || !result.error.empty() || time_ns != station.window.end_ns - 1) return result;
  const bool is_overloaded = has_overloaded_unit(plant, unlimited);
  std::vector<Measurement> limited = unlimited;
  if (is_overloaded || has_active_limiter(plant, unlimited) || has_limited_unit(station, time_ns)) {
    result = probe_operating_point(model, time_ns, true, limited);
    if (!result.unstable_units.empty()) result.error = kUnstableText;
    if (!result.error.empty()) {
      result.error += ", once the limiters hold the currents at their continuous limits";
      return result;
    }
  }
  // A winding may carry an overload until it is hot, so only a protection is judged after that.
  const std::vector<Measurement>& cold = is_overloaded ? unlimited : limited;
  for (const UnitId unit : get_unit_ids(station.layout)) {
    result.error = describe_steady_pickup(plant.units[unit], cold[unit]);
    if (result.error.empty()) result.error = describe_steady_pickup(plant.units[unit], limited[unit]);
    // Once the load is final, the model with the measured common bus has the unit's error.
    const double load_change_pu = cold[unit].active_power_pu - read_machine_row(station, unit, time_ns).active_power_pu;
    if (result.error.empty() && (!assumes_equal_stations || std::abs(load_change_pu) > kFinalLoadBandPu))
      result.error = describe_steady_error(plant.units[unit], cold[unit], setpoints[unit]);
    if (result.error.empty()) continue;
    result.unstable_units = {unit};
    break;
  }
  return result;
}

/// The other stations of a cascade can swing with this one or against it. The first gives it the grid of a single
/// station, and the second holds the voltage of the common bus, so both are probed.
StabilityResult probe_station(const StationEvidence& station, const std::vector<Setpoint>& setpoints, TimeNs time_ns) {
  std::optional<CascadeVoltages> cascade;
  if (station.run.get_scenario().station) {
    std::vector<MachineObservation> rows;
    for (const UnitId unit : get_unit_ids(station.layout)) rows.push_back(read_machine_row(station, unit, time_ns));
    cascade = compute_cascade_voltages(station, rows, time_ns);
  }
  StabilityResult result =
      probe_model(station, make_station_model(station, setpoints, time_ns), setpoints, time_ns, cascade.has_value());
  if (!cascade || !result.unstable_units.empty() || !result.error.empty()) return result;
  return probe_model(station, make_station_model(station, setpoints, time_ns, cascade->common_bus_pu), setpoints,
                     time_ns, false);
}

/// Returns the open questions about the speed of the units that the grid does not hold at `time_ns`, which
/// probe_operating_point() does not excite.
std::vector<std::pair<UnitId, std::string>> check_free_speeds(const StationEvidence& station, TimeNs time_ns) {
  const std::vector<LineConfig> lines = list_lines_in_service(station, time_ns);
  const GridSource source = GridSourceCursor(station.run.get_scenario()).read_source(time_ns);
  std::vector<std::pair<UnitId, std::string>> questions;
  std::vector<UnitId> connected_units;
  for (const UnitId unit : get_unit_ids(station.layout)) {
    const MachineObservation row = read_machine_row(station, unit, time_ns);
    if (row.breaker_closed == 0) {
      if (!is_unloaded_speed_stable(station.plant, {&unit, 1})) {
        questions.emplace_back(
            unit, fmt::format("{}: with the breaker open, the governor keeps the speed swinging", kUnstableText));
      }
      continue;
    }
    connected_units.push_back(unit);
    const double slip_hz = (row.speed_deviation_pu - source.speed_deviation_pu) * station.plant.frequency_hz;
    if (lines.empty() && std::abs(row.rotor_angle_rad / kRadiansPerTurn + slip_hz * kIslandHorizonS) > 0.5) {
      questions.emplace_back(
          unit, fmt::format("no line is in service, and the rotor drifts by {:.2g} Hz towards a pole slip", slip_hz));
    }
  }
  double admittance_pu = 0;
  for (const LineConfig& line : lines) admittance_pu += 1 / get_magnitude({line.r_pu, line.x_pu});
  if (admittance_pu >= kMinProbedAdmittancePu || is_unloaded_speed_stable(station.plant, connected_units))
    return questions;
  for (const UnitId unit : connected_units) {
    if (!station.plant.units[unit].governor.enabled) continue;
    questions.emplace(questions.begin(), unit,
                      fmt::format("{}: in an island, the governor keeps the speed swinging", kUnstableText));
  }
  return questions;
}

}  // namespace

void StabilityChecker::start_final_test() {
  // A plug-in's test forks, and its result is recorded.
  if (has_plugin(station_.plant)) return;
  early_setpoints_ = std::async(std::launch::deferred, predict_final_setpoints, std::cref(station_));
  early_result_ = std::async(std::launch::async, [this, setpoints = early_setpoints_] {
    return probe_station(station_, setpoints.get(), station_.window.end_ns - 1);
  });
}

std::optional<StabilityResult> StabilityChecker::test_operating_point(const StationDisturbances& disturbances,
                                                                      TimeNs time_ns) {
  const std::vector<Setpoint> setpoints = list_setpoints_in_force(disturbances, time_ns);
  if (early_result_.valid() && time_ns == station_.window.end_ns - 1 && setpoints == early_setpoints_.get())
    return early_result_.get();
  if (!has_plugin(station_.plant)) return probe_station(station_, setpoints, time_ns);
  if (can_probe_stability(station_.plant))
    return plugin_results_.emplace_back(probe_station(station_, setpoints, time_ns));
  const auto stored = std::ranges::find(stored_results_, time_ns, &StabilityResult::time_ns);
  if (stored == stored_results_.end()) return std::nullopt;
  return plugin_results_.emplace_back(*stored);
}

bool StabilityChecker::is_unstable_at(const StationDisturbances& disturbances, TimeNs time_ns) {
  if (station_.window.start_ns > 0 && time_ns < station_.window.start_ns) return false;
  for (std::size_t unit = 0; unit < disturbances.traces.size(); ++unit) {
    // The model has no limiters, so it does not describe a unit that one has been holding off its setpoint.
    if (read_machine_row(station_, unit, time_ns).twin_limiter_mask != 0 &&
        read_machine_row(station_, unit, time_ns - kFailureWindowNs).twin_limiter_mask != 0)
      return false;
  }
  const std::optional<StabilityResult> result = test_operating_point(disturbances, time_ns);
  return result && result->has_grown;
}

void StabilityChecker::check_final_stability(const StationDisturbances& disturbances, CheckResult& result) {
  // The verdicts so far do not decide this: those of a running plant's window include its lead-in.
  const auto has_settled = [](const UnitAssessment& unit) {
    return unit.in_service_ns != kNever && unit.get_promise(Promise::kVoltage).open_questions.empty();
  };
  const auto has_failed = [](const MachineTrace& trace) { return trace.trip_mask != 0 || !trace.failures.empty(); };
  const auto add_open_question = [&](UnitId unit, std::string message) {
    UnitAssessment& assessment = result.units[unit];
    PromiseLog(station_, unit, assessment.get_promise(Promise::kVoltage)).add_open_question(std::move(message));
    assessment.verdict = std::max(assessment.verdict, Verdict::kUndecided);
  };
  std::optional<StabilityResult> stability;
  if (std::ranges::all_of(result.units, has_settled) && std::ranges::none_of(disturbances.traces, has_failed)) {
    const TimeNs end_ns = station_.window.end_ns - 1;
    stability = test_operating_point(disturbances, end_ns);
    result.is_stability_untested = !stability;
    for (const UnitId unit : get_unit_ids(station_.layout)) {
      std::string message =
          describe_pending_trip(station_.plant.units[unit], read_machine_row(station_, unit, end_ns - kSecond),
                                read_machine_row(station_, unit, end_ns));
      if (!message.empty()) add_open_question(unit, std::move(message));
    }
  }
  result.plugin_stability_results = plugin_results_;
  if (!stability) return;
  for (auto& [unit, message] : check_free_speeds(station_, stability->time_ns))
    add_open_question(unit, std::move(message));
  if (!stability->error.empty() && stability->unstable_units.empty()) add_open_question(0, stability->error);
  for (const UnitId unit : stability->unstable_units) {
    if (unit >= result.units.size())
      throw EvidenceError("plugin_stability in report.json has unit index {}, but unit_count is {}", unit,
                          result.units.size());
    add_open_question(
        unit, !stability->error.empty()
                  ? stability->error
                  : fmt::format("{}: the response to a small disturbance grows, or has a damping ratio below 0.7%",
                                kUnstableText));
  }
}

}  // namespace peerex
