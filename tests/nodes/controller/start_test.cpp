#include <gtest/gtest.h>

#include "config/scenario.h"
#include "nodes/controller/replica.h"

namespace peerex {
namespace {

/// Runs a controller beside three joining peers. The bridges hear its probes but never its commands.
/// Returns one character for each cycle: D if it drives, otherwise a dot.
std::string trace_unheard_starts(int bridge_count, bool has_old_samples, int cycle_count) {
  const PlantConfig plant =
      parse_scenario("duration_ms = 1\nplant.bridges_per_unit = " + std::to_string(bridge_count)).plant;
  Replica replica(Regulator(plant.units.front(), 1e-3), plant, {});
  const Measurement measurement{.voltage_pu = 1, .field_current_pu = 1.4, .field_voltage_pu = 1.4};
  const PeerState peer{.origin = has_old_samples ? SetpointOrigin::kStore : SetpointOrigin::kMemory};
  std::string trace;
  for (Cycle cycle = 0; cycle < cycle_count; ++cycle) {
    const Witness witness{.probe_mask = !replica.get_state().is_driving()};
    ReplicaInput input{.cycle = cycle,
                       .measurement = &measurement,
                       .has_old_samples = has_old_samples,
                       .witness = &witness,
                       .own_mask = 1};
    while (input.joining_peers.size() < kControllersPerUnit - 1) input.joining_peers.push_back(&peer);
    replica.begin_cycle(input);
    replica.regulate(input);
    trace += replica.get_state().is_driving() ? 'D' : '.';
  }
  return trace;
}

TEST(Start, IsRetriedOnceAndThenWaitsForARound) { EXPECT_EQ(trace_unheard_starts(4, false, 14), "...D.D....D.D."); }

TEST(Start, WithTwoBridgesWaitsForARoundAfterEachFailure) {
  EXPECT_EQ(trace_unheard_starts(2, false, 14), "..DD...DD...DD");
}

TEST(Start, WithOldSamplesAndNoStateWaitsForTwoRounds) { EXPECT_EQ(trace_unheard_starts(4, true, 8), ".......D"); }

}  // namespace
}  // namespace peerex
