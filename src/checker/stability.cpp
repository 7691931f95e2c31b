#include "checker/checker.h"
#include "checker/promises.h"
#include "core/error.h"
#include "physics/stability_probe.h"

namespace peerex {
namespace {

/// Returns the station with the lines, the source voltage and the breakers of the window's end, and nothing that
/// varies.
Scenario make_final_scenario(const StationEvidence& station, const StationDisturbances& disturbances) {
  const TimeNs time_ns = station.window.end_ns - 1;
  Scenario scenario{.seed = station.run.get_scenario().seed, .plant = station.plant};
  GridConfig& grid = scenario.plant.grid;
  const auto next_segment =
      std::ranges::upper_bound(disturbances.source_segments, time_ns, {}, &SourceSegment::start_ns);
  grid.voltage_pu =
      std::prev(next_segment)
          ->get_voltage_pu(time_ns, GridSourceCursor(station.run.get_scenario()).read_source(time_ns).voltage_pu);
  grid.fluctuation_pu = 0;
  grid.lines = list_lines_in_service(station, time_ns);
  for (std::size_t unit = 0; unit < disturbances.traces.size(); ++unit) {
    UnitConfig& config = scenario.plant.units[unit];
    config.generator.breaker_closed = disturbances.traces[unit].is_finally_synchronised;
    // No limiter keeps a unit from its setpoint, and one that heats up would disturb the response.
    config.regulator.limiters.enabled = false;
  }
  return scenario;
}

}  // namespace

void check_stability(const StationEvidence& station, const StationDisturbances& disturbances,
                     std::span<UnitAssessment> units) {
  // The verdicts so far do not decide this: those of a running plant's window include its lead-in.
  const auto has_settled = [](const UnitAssessment& unit) {
    return unit.in_service_ns != kNever && unit.get_promise(Promise::kVoltage).open_questions.empty();
  };
  const auto has_failed = [](const MachineTrace& trace) { return trace.trip_mask != 0 || !trace.failures.empty(); };
  if (!can_probe_stability(station.plant) || !std::ranges::all_of(units, has_settled) ||
      std::ranges::any_of(disturbances.traces, has_failed))
    return;
  const auto add_open_question = [&](UnitId unit, std::string message) {
    PromiseLog(station, unit, units[unit].get_promise(Promise::kVoltage)).add_open_question(std::move(message));
    units[unit].verdict = std::max(units[unit].verdict, Verdict::kUndecided);
  };
  std::vector<Setpoint> setpoints;
  setpoints.reserve(disturbances.traces.size());
  for (const MachineTrace& trace : disturbances.traces) {
    Setpoint& setpoint = setpoints.emplace_back(trace.setpoints.back().setpoint);
    // With the breaker closed, kOff holds the voltage that it found.
    if (setpoint.mode == ControlMode::kOff && trace.is_finally_synchronised)
      setpoint = {.value_pu = trace.final_voltage_pu};
  }
  Scenario scenario = make_final_scenario(station, disturbances);
  // The load flow needs a line, even if no machine is connected to it.
  if (std::ranges::none_of(disturbances.traces, &MachineTrace::is_finally_synchronised))
    scenario.plant.grid.lines = station.plant.grid.lines;
  try {
    for (const UnitId unit : find_unstable_units(scenario, setpoints))
      add_open_question(unit,
                        "the final operating point is not stable: the response to a small disturbance grows, or has a "
                        "damping ratio below 0.7%");
  } catch (const InputError& error) {
    add_open_question(0, fmt::format("the final setpoints and grid have no equilibrium: {}", error.what()));
  }
}

bool can_probe_stability(const PlantConfig& plant) {
  return std::ranges::all_of(plant.units, [](const UnitConfig& unit) { return unit.regulator.plugin.empty(); });
}

}  // namespace peerex
