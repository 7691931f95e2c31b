#include <benchmark/benchmark.h>

#include <vector>

#include "control/regulator.h"
#include "physics/transducer.h"

namespace peerex {
namespace {

/// The reference plant, with every bridge firing at its initial angle.
struct SteadyStation {
  Scenario scenario = parse_scenario("grid.fluctuation_pu = 0.0001");
  StationPhysics physics{scenario, 0};
  std::vector<UnitFiring> firings{scenario.plant.units.size()};
  std::vector<UnitSnapshot> snapshots{scenario.plant.units.size()};
  Regulator regulator{scenario.plant.units[0], 1e-3};

  SteadyStation() {
    physics.step(firings, snapshots);
    for (std::size_t unit = 0; unit < firings.size(); ++unit) {
      firings[unit].commands.fill(regulator.make_initial_state(snapshots[unit].measurement, {0, 1})[kIntegratorIndex]);
      firings[unit].fired_mask = 0xff;
    }
  }
};

void step_station(benchmark::State& state) {
  SteadyStation station;
  for ([[maybe_unused]] auto iteration : state) station.physics.step(station.firings, station.snapshots);
}
// Without regulation the machines drift, so the plant time is bounded.
BENCHMARK(step_station)->Iterations(20'000);

void solve_load_flow(benchmark::State& state) {
  const Scenario scenario = parse_scenario("");
  for ([[maybe_unused]] auto iteration : state) benchmark::DoNotOptimize(StationPhysics(scenario, 0));
}
BENCHMARK(solve_load_flow);

void read_transducer(benchmark::State& state) {
  SteadyStation station;
  Transducer transducer(station.scenario.plant, 4, 1);
  WaveformSynthesiser synthesiser(station.scenario.plant);
  std::int64_t read_count = 0;
  SensorReading reading;
  for ([[maybe_unused]] auto iteration : state) {
    station.snapshots[0].time_ns += kMillisecond;
    station.snapshots[0].time_ns = read_count++ / station.scenario.plant.layout.sensors_per_unit * kMillisecond;
    transducer.read(station.snapshots[0], synthesiser, reading);
    benchmark::DoNotOptimize(reading);
  }
}
BENCHMARK(read_transducer);

void step_regulator(benchmark::State& state) {
  const SteadyStation station;
  const Measurement& measurement = station.snapshots[0].measurement;
  RegulatorState regulator_state = station.regulator.make_initial_state(measurement, {0, 1});
  for ([[maybe_unused]] auto iteration : state)
    benchmark::DoNotOptimize(station.regulator.step(measurement, {0, 1}, regulator_state));
}
BENCHMARK(step_regulator);

}  // namespace
}  // namespace peerex
