#include <fmt/core.h>
#include <gmock/gmock.h>

#include "tests/nodes/gateway/monitored_run.h"

namespace peerex {
namespace {

/// Sends 20 rising setpoints through gateway1, and returns the longest time in cycles for which gateway2 then showed an
/// older one as current. It counts only the views that a front end would receive at once.
double measure_status_lag(std::string_view settings, std::string_view fault) {
  std::string events(fault);
  for (int index = 1; index <= 20; ++index) {
    events += fmt::format(R"({{at_ms = {}, type = "setpoint", target = "u01", gateway = "gateway1", value_pu = {}}},)",
                          50 + 13.1 * index, 1 + index * 1e-4);
  }
  std::map<TimeNs, std::uint64_t> current_versions;
  std::uint64_t revision = 0;
  PlantView view;
  const MonitoredRun run(fmt::format("duration_ms = 400\n{}\nevent = [{}]", settings, events),
                         [&](int index, TimeNs time_ns, const PlantMonitor& monitor) {
                           if (index == 0) return;
                           if (std::exchange(revision, monitor.get_view_revision()) != revision || time_ns < 0)
                             view = monitor.get_plant_view();
                           const auto& [node, status] = view.units[0].summary;
                           if (status && !view.nodes[node].is_stale())
                             current_versions[time_ns] = status->setpoint.version;
                         });
  TimeNs max_lag_ns = 0;
  int acknowledgement_count = 0;
  for (const auto& [reply_ns, reply] : run.get_run().read_rows<ClientReply>("gateway1")) {
    if (reply.result != SetpointResult::kAcknowledged) continue;
    ++acknowledgement_count;
    for (const auto& [time_ns, version] : current_versions) {
      if (version < reply.version) max_lag_ns = std::max(max_lag_ns, time_ns - reply_ns);
    }
  }
  EXPECT_GE(acknowledgement_count, 10);
  EXPECT_GT(current_versions.size(), 200);
  return to_ms(max_lag_ns);
}

TEST(Status, OtherGatewayFollowsAnAcknowledgementWithinFiveCycles) {
  for (const int poll_us : {350, 875, 1875, 2875})
    EXPECT_LE(measure_status_lag(fmt::format("plant.unit_count = 1\ntiming.background_poll_us = {}", poll_us), ""), 4);
}

TEST(Status, ResumedGatewayDoesNotShowQueuedStatusesAsCurrent) {
  EXPECT_LE(measure_status_lag("plant.unit_count = 10",
                               R"({at_ms = 60, type = "pause", target = "gateway2", duration_ms = 150},)"),
            4);
}

TEST(Status, GatewayOfTheReferencePlantNoticesThatItIsCutOff) {
  EXPECT_LE(measure_status_lag("", R"({at_ms = 60, type = "isolate", target = "gateway2", duration_ms = 100},)"), 4);
}

TEST(Status, GatewayThatLosesOneUnitLearnsOfItsSetpointsFromTheOther) {
  for (const int poll_us : {350, 875, 1875, 2875}) {
    EXPECT_LE(measure_status_lag(
                  fmt::format("plant.unit_count = 4\ntiming.background_poll_us = {}", poll_us),
                  R"({at_ms = 60, type = "isolate", target = "gateway2", from = "u01.*", duration_ms = 100},)"),
              4);
  }
}

TEST(Status, GatewayThatLosesAUnitAndTheOtherGatewaysNoticesSaysStale) {
  constexpr std::string_view kUnitCut =
      R"({at_ms = 55, type = "isolate", target = "gateway2", from = "u01.c?", duration_ms = 200},)";
  for (const int poll_us : {350, 875, 1875, 2875}) {
    // The notices are lost from each phase of their period on: one, a few, or all.
    for (const int start_ms : {60, 61, 62, 63, 64, 65, 66, 67, 68, 69, 70, 71, 72}) {
      for (const int duration_ms : {1, 5, 300}) {
        const std::string faults = fmt::format(
            R"({}{{at_ms = {}, type = "isolate", target = "gateway2", from = "gateway1", duration_ms = {}}},)",
            kUnitCut, start_ms, duration_ms);
        EXPECT_LE(
            measure_status_lag(fmt::format("plant.unit_count = 1\ntiming.background_poll_us = {}", poll_us), faults), 4)
            << poll_us << faults;
      }
    }
  }
}

std::string make_delay_settings(int poll_us, std::string_view node, int lan_a_delay_us, int lan_b_delay_us) {
  return fmt::format(
      "plant.unit_count = 1\ntiming.background_poll_us = {0}\nlink.'{1}/a'.delay_us = {2}\nlink.'{1}/b'.delay_us = {3}",
      poll_us, node, lan_a_delay_us, lan_b_delay_us);
}

TEST(Status, DistantGatewayAllowsForTheDelayOfNotices) {
  constexpr std::string_view kUnitCut =
      R"({at_ms = 150, type = "isolate", target = "gateway2", from = "u01.c?", duration_ms = 60},)";
  for (const int poll_us : {350, 1875}) {
    for (const int delay_us : {4900, 7500}) {
      const std::string settings = make_delay_settings(poll_us, "gateway2", delay_us, delay_us);
      EXPECT_LE(measure_status_lag(settings, kUnitCut), 4) << settings;
      for (int start_ms = 152; start_ms < 166; start_ms += 3) {
        const std::string faults = fmt::format(
            R"({}{{at_ms = {}, type = "isolate", target = "gateway2", from = "gateway1", duration_ms = 20}},)",
            kUnitCut, start_ms);
        EXPECT_LT(measure_status_lag(settings, faults), 5) << settings << faults;
      }
    }
  }
}

TEST(Status, GatewayThatHearsOnlyTheUnitsFollowsTheirSetpoints) {
  for (const int poll_us : {350, 875, 1875, 2875}) {
    EXPECT_LE(measure_status_lag(fmt::format("plant.unit_count = 1\ntiming.background_poll_us = {}", poll_us),
                                 R"({at_ms = 20, type = "isolate", target = "gateway2", from = "gateway1"},
                                    {at_ms = 200, type = "isolate", target = "gateway2", from = "u01.c?"},)"),
              4);
  }
}

TEST(Status, LossOfTheOtherGatewayMakesUnitsStaleOnlyForARoundTrip) {
  int stale_count = 0;
  const MonitoredRun run(R"(
    duration_ms = 600
    plant.unit_count = 3
    event = [{at_ms = 100, type = "crash", target = "gateway1", duration_ms = 300},
             {at_ms = 150, type = "setpoint", target = "u01", gateway = "gateway2", value_pu = 1.001, repeat_count = 10, repeat_interval_ms = 25.3}])",
                         [&](int index, TimeNs time_ns, const PlantMonitor& monitor) {
                           const PlantView view = monitor.get_plant_view();
                           stale_count +=
                               index == 1 && time_ns > 0 && view.nodes[view.units[0].summary.node].is_stale();
                         });
  EXPECT_EQ(run.get_run().get_result().metrics.setpoints_acknowledged, 10);
  EXPECT_THAT(stale_count, testing::AllOf(testing::Gt(0), testing::Le(7)));
}

/// Returns in how many steps gateway2 shows u01 as stale while gateway1 acknowledges 50 setpoints.
int count_stale_steps(std::string_view settings) {
  int stale_count = 0;
  const MonitoredRun run(std::string(settings) + R"(
    duration_ms = 1500
    event = [{at_ms = 100, type = "setpoint", target = "u01", gateway = "gateway1", value_pu = 1.001, repeat_count = 50, repeat_interval_ms = 25.3}])",
                         [&](int index, TimeNs time_ns, const PlantMonitor& monitor) {
                           const PlantView view = monitor.get_plant_view();
                           stale_count +=
                               index == 1 && time_ns > 0 && view.nodes[view.units[0].summary.node].is_stale();
                         });
  EXPECT_EQ(run.get_run().get_result().metrics.setpoints_acknowledged, 50);
  return stale_count;
}

TEST(Status, SetpointsOfTheOtherGatewayDoNotMakeAReachableUnitStale) {
  EXPECT_EQ(count_stale_steps("plant.unit_count = 1"), 0);
  EXPECT_EQ(count_stale_steps(make_delay_settings(1875, "gateway2", 7000, 1)), 0);
  EXPECT_EQ(count_stale_steps(make_delay_settings(1875, "gateway1", 4000, 4000)), 0);
  EXPECT_EQ(count_stale_steps(make_delay_settings(1875, "gateway2", 1500, 1500)), 0);
}

TEST(Regulation, NamesTheModeInForceAndItsOwnMeasurement) {
  const auto describe = [](ControlMode mode, float breaker_closed) {
    const Sample sample{1.02F, 0.8F, -0.6F, 1.5F, 0, 0, breaker_closed};
    const Regulation regulation =
        find_regulation({{.value_pu = 0.9, .mode = mode}, sample, 0, ControllerState::kDriving}, false);
    return fmt::format("{} {} {:.2f} {}", regulation.get_mode_name(), regulation.quantity, regulation.measured,
                       regulation.target);
  };
  EXPECT_EQ(describe(ControlMode::kVoltage, 1), "voltage voltage_pu 1.02 0.9");
  EXPECT_EQ(describe(ControlMode::kFieldCurrent, 1), "field_current field_current_pu 1.50 0.9");
  EXPECT_EQ(describe(ControlMode::kReactivePower, 1), "reactive_power reactive_power_pu -0.60 0.9");
  EXPECT_EQ(describe(ControlMode::kPowerFactor, 1), "power_factor power_factor -0.80 0.9");
  EXPECT_EQ(describe(ControlMode::kPowerFactor, 0), "voltage voltage_pu 1.02 nan");
  EXPECT_EQ(describe(ControlMode::kOff, 1), "voltage voltage_pu 1.02 nan");
  EXPECT_EQ(describe(ControlMode::kOff, 0), "off voltage_pu 1.02 nan");
}

}  // namespace
}  // namespace peerex
