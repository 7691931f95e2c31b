#include <fmt/core.h>
#include <gtest/gtest.h>

#include "tests/nodes/gateway/monitored_run.h"

namespace peerex {
namespace {

TEST(ConfirmationPolls, DoNotStarveTheSetpointsOfAThinGatewayLink) {
  const PlantRun run(R"(
    duration_ms = 900
    link."gateway?/?".rate_mbit_s = 100
    event = [{at_ms = 600, type = "setpoint", target = "u40", value_pu = 1.002, repeat_count = 2, repeat_interval_ms = 100}])");
  EXPECT_EQ(run.get_metrics().setpoints_acknowledged, 2);
}

TEST(ConfirmationPolls, DoNotStarveTheHeartbeatsOfAThinTrunk) {
  const PlantRun run(R"(
    duration_ms = 600
    plant.unit_count = 8
    network.topology = "unit-cells"
    link."?.hall/up".rate_mbit_s = 34)");
  EXPECT_TRUE(run.has_passed());
  EXPECT_EQ(run.get_metrics().false_death_count, 0);
}

TEST(ConfirmationPolls, KeepAUnitCurrentWhileAGatewayAndAControllerAreDown) {
  int stale_count = 0;
  const MonitoredRun run(R"(
    duration_ms = 600
    plant.unit_count = 3
    event = [{at_ms = 100, type = "crash", target = "gateway1", duration_ms = 400}, {at_ms = 200, type = "crash", target = "u0?.c2"}])",
                         [&](int index, TimeNs time_ns, const PlantMonitor& monitor) {
                           if (index == 0 || time_ns < 150 * kMillisecond) return;
                           const PlantView view = monitor.get_plant_view();
                           for (const auto& unit : view.units) stale_count += view.nodes[unit.summary.node].is_stale();
                         });
  EXPECT_EQ(stale_count, 0);
}

TEST(ConfirmationPolls, DoNotStallADumpWhileAGatewayIsDown) {
  const PlantRun run(R"(
    duration_ms = 9500
    plant.unit_count = 18
    network.topology = "unit-cells"
    link."?.hall/up".rate_mbit_s = 100
    recorder = {dump_rate_mbit_s = 85, pre_trigger_ms = 200, post_trigger_ms = 800}
    event = [{at_ms = 500, type = "crash", target = "gateway1"}, {at_ms = 1100, type = "trigger_record", target = "u*"}])");
  EXPECT_TRUE(run.has_passed());
}

TEST(ConfirmationPolls, SkipControllersThatDoNotConfirm) {
  for (const std::string_view fault : {R"("crash", target = "u01.c1")", R"("crash", target = "u01.c[12]")",
                                       R"("slow", target = "u01.c1", delay_us = 5000)",
                                       R"("isolate", target = "u01.c1", direction = "in", from = "gateway1")"}) {
    int stale_count = 0;
    const MonitoredRun run(fmt::format(R"(
      duration_ms = 600
      plant.unit_count = 1
      link."gateway?/?".delay_us = 1200
      event = [{{at_ms = 10, type = "pause", target = "gateway2"}}, {{at_ms = 100, type = {}}}])",
                                       fault),
                           [&](int /*index*/, TimeNs time_ns, const PlantMonitor& monitor) {
                             if (time_ns < 120 * kMillisecond) return;
                             const PlantView view = monitor.get_plant_view();
                             stale_count += view.nodes[view.units[0].summary.node].is_stale();
                           });
    EXPECT_EQ(stale_count, 0) << fault;
  }
}

}  // namespace
}  // namespace peerex
