#include <gmock/gmock.h>

#include <deque>

#include "physics/station.h"

namespace peerex {
namespace {

const std::string kPlant = "duration_ms = 3000\nplant.unit_count = 2\ngrid.fluctuation_pu = 0\n";
const std::string kCascade = kPlant + "plant.station_count = 3\n";
const std::string kFault = "[[event]]\nat_ms = 105.5\ntype = 'grid_fault'\nduration_ms = 100\nreactance_pu = 0.1\n";

/// Returns the twin's voltage at the first unit of the first station, for each millisecond.
std::vector<double> run_stations(const std::string& text) {
  const Scenario cascade = parse_scenario(text);
  const int station_count = cascade.plant.station_count;
  std::vector<std::vector<StationInjection>> logs(station_count);
  std::deque<StationPhysics> stations;
  for (int station = 0; station < station_count; ++station) {
    const Scenario scenario = station_count > 1 ? select_station(cascade, station) : cascade;
    StationPhysics& physics = stations.emplace_back(scenario, 0);
    for (const Event& event : scenario.events) physics.schedule_event(event);
    if (station_count == 1) break;
    physics.set_exchange([&logs, station](const StationInjection& own, std::span<StationInjection> injections) {
      const std::size_t round = logs[station].size();
      logs[station].push_back(own);
      for (std::size_t other = 0; round > 0 && other < logs.size(); ++other) injections[other] = logs[other][round - 1];
    });
  }
  std::vector<double> voltages_pu;
  const std::vector<UnitFiring> firings(2);
  std::vector<UnitSnapshot> snapshots(2);
  for (TimeNs time_ns = 0; time_ns < cascade.duration_ns; time_ns += kMillisecond) {
    for (int station = station_count - 1; station >= 0; --station) stations[station].step(firings, snapshots);
    voltages_pu.push_back(snapshots.front().machine.twin_voltage_pu);
  }
  return voltages_pu;
}

auto is_near(const std::vector<double>& expected_pu, double tolerance_pu) {
  return testing::Pointwise(testing::DoubleNear(tolerance_pu), expected_pu);
}

TEST(CascadeGrid, StationsThatDifferStartInEquilibrium) {
  EXPECT_THAT(run_stations(kCascade), testing::Each(testing::DoubleNear(1, 1e-9)));
}

TEST(CascadeGrid, EqualStationsFollowOneStationThatIsSolvedWithoutDelay) {
  const std::string events = "generator.parameter_spread = 0\n" + kFault;
  const std::vector<double> expected_pu = run_stations(kPlant + events);
  EXPECT_THAT(run_stations(kCascade + "grid.exchange_interval_ms = 1\n" + events), is_near(expected_pu, 1e-4));
  EXPECT_THAT(run_stations(kCascade + events), is_near(expected_pu, 2e-3));
}

TEST(CascadeGrid, FaultInAnotherStationActsAtOnceThroughTheSharedLine) {
  const std::string fault = kFault + "target = 's2'";
  const std::vector<double> voltages_pu = run_stations(kCascade + fault);
  EXPECT_NEAR(voltages_pu[105], 1, 1e-9);
  EXPECT_LT(voltages_pu[106], 0.99);
  EXPECT_THAT(run_stations(kCascade + "grid.shared_ratio = 0\n" + fault), testing::Each(testing::DoubleNear(1, 1e-9)));
}

TEST(CascadeGrid, LoadRejectionInAnotherStationActsOneIntervalAfterTheNextExchange) {
  const auto voltages_pu =
      run_stations(kCascade + "event = [{at_ms = 105, type = 'load_rejection', target = 's3.u*'}]");
  EXPECT_NEAR(voltages_pu[139], 1, 1e-9);
  EXPECT_GT(std::abs(voltages_pu[140] - 1), 1e-5);
}

}  // namespace
}  // namespace peerex
