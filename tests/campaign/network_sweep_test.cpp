#include "tests/support/plant_run.h"

namespace peerex {
namespace {

/// Repeats a transient and a fault 20 times; each fault starts and ends 50 us later in the cycle.
void expect_bumpless_sweep(std::string_view type, std::string_view target) {
  SCOPED_TRACE(target);
  const PlantRun run(fmt::format(R"(
    duration_ms = 600
    plant.unit_count = 1
    [[event]]
    at_ms = 1
    type = "grid_fault"
    reactance_pu = 0.5
    duration_ms = 10
    repeat_count = 20
    repeat_interval_ms = 30
    [[event]]
    at_ms = 3
    type = "{}"
    target = "{}"
    duration_ms = 20.3
    repeat_count = 20
    repeat_interval_ms = 30.05)",
                                 type, target));
  EXPECT_TRUE(run.has_no_breach());
  EXPECT_GT(run.get_metrics().max_voltage_error_pct.value, 5);
  EXPECT_EQ(run.get_metrics().missed_cycle_count, 0);
  EXPECT_LE(run.get_metrics().max_twin_deviation_pct.value, 0.05);
}

TEST(NetworkSweep, NoLinkOrSwitchCostsACycleAtAnyPhase) {
  for (const Scenario scenario = parse_scenario("plant.unit_count = 1");
       const LanTopology& lan : scenario.plant.topology) {
    for (int index = 0; index < std::ssize(lan.devices); ++index) {
      const Device& device = lan.devices[index];
      if (device.parent != kNoDevice) expect_bumpless_sweep("link_down", device.link_name);
      if (index >= scenario.plant.layout.get_node_count()) expect_bumpless_sweep("switch_reboot", device.name);
    }
  }
}

}  // namespace
}  // namespace peerex
