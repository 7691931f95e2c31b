#include <fmt/core.h>
#include <gmock/gmock.h>

#include "tests/nodes/gateway/monitored_run.h"

namespace peerex {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

TEST(MachineAlarms, ShortCircuitRaisesVoltageOutOfBand) {
  const MonitoredRun run(R"(
    duration_ms = 1500
    plant.unit_count = 1
    event = [{at_ms = 100, type = "grid_fault", reactance_pu = 0.1, duration_ms = 100}])");
  EXPECT_THAT(run.list_rows(), ElementsAre("+voltage_out_of_band u01", "-voltage_out_of_band u01"));
}

TEST(MachineAlarms, SetpointStepRaisesNothing) {
  const MonitoredRun run(R"(
    duration_ms = 11000
    plant.unit_count = 1
    event = [{at_ms = 100, type = "setpoint", target = "u01", value_pu = 1.04}])");
  EXPECT_THAT(run.list_rows(), IsEmpty());
}

TEST(MachineAlarms, TripNamesItsUnitAndFunctionOnly) {
  const MonitoredRun run(R"(
    duration_ms = 25000
    plant.unit_count = 4
    regulator.limiters_enabled = false
    event = [{at_ms = 1100, type = "setpoint", target = "u01", mode = "field_current", value_pu = 0}])");
  EXPECT_THAT(run.list_active(),
              ElementsAre("voltage_out_of_band u01", "unit_tripped u01 loss_of_field", "breaker_open u01"));
  EXPECT_THAT(run.list_rows(), testing::Each(testing::HasSubstr(" u01")));
  EXPECT_EQ(run.get_model().summarize_unit(0).regulation.get_mode_name(), "tripped");
}

TEST(MachineAlarms, PoleSlipRaisesLostSynchronismOnce) {
  const MonitoredRun run(R"(
    duration_ms = 3000
    plant.unit_count = 1
    event = [{at_ms = 100, type = "grid_fault", reactance_pu = 0.001, duration_ms = 450}])");
  EXPECT_THAT(run.list_rows(Alarm::kLostSynchronism), ElementsAre("+lost_synchronism u01"));
}

TEST(MachineAlarms, LoadRejectionRaisesBreakerOpen) {
  const MonitoredRun run(R"(
    duration_ms = 3000
    plant.unit_count = 2
    event = [{at_ms = 100, type = "load_rejection", target = "u02"}])");
  EXPECT_THAT(run.list_active(), Contains("breaker_open u02"));
  EXPECT_THAT(run.list_rows(Alarm::kLostSynchronism), IsEmpty());
}

TEST(MachineAlarms, UnitWithoutSensorsKeepsItsAlarmAndIsNotShownAsRegulating) {
  const MonitoredRun run(R"(
    duration_ms = 600
    plant.unit_count = 1
    event = [{at_ms = 10, type = "load_rejection", target = "u01"}, {at_ms = 100, type = "crash", target = "u01.s*"}])");
  EXPECT_THAT(run.list_active(), Contains("breaker_open u01"));
  EXPECT_EQ(run.get_model().summarize_unit(0).regulation.note, "No controller drives the bridges");
  EXPECT_EQ(run.get_model().summarize_unit(0).regulation.get_mode_name(), "none");
}

TEST(MachineAlarms, LimiterThatKeepsAUnitFromItsSetpointIsNamed) {
  const MonitoredRun run(R"(
    duration_ms = 12000
    plant.unit_count = 4
    event = [{at_ms = 100, type = "setpoint", target = "u01", value_pu = 0.9}])");
  EXPECT_THAT(run.list_active(), ElementsAre("voltage_out_of_band u01", testing::StartsWith("limiter_active u01 ")));
}

TEST(MachineAlarms, ControllersThatStopDrivingClearNoAlarm) {
  const MonitoredRun run(R"(
    duration_ms = 13500
    plant.unit_count = 4
    event = [{at_ms = 100, type = "setpoint", target = "u01", value_pu = 0.9},
             {at_ms = 12000, type = "crash", target = "u01.s*"}])");
  EXPECT_THAT(run.list_active(), Contains("voltage_out_of_band u01"));
  EXPECT_THAT(run.list_active(), Contains(testing::StartsWith("limiter_active u01 ")));
  EXPECT_THAT(run.list_rows(Alarm::kVoltageOutOfBand), ElementsAre("+voltage_out_of_band u01"));
}

TEST(MachineAlarms, LostVoltageSensingIsNoVoltageAlarm) {
  const MonitoredRun run(R"(
    duration_ms = 600
    plant.unit_count = 1
    event = [{at_ms = 100, type = "sensor_fault", target = "u01.s*", mode = "gain", gain = 0}])");
  EXPECT_THAT(run.list_active(), Contains("voltage_measurement_lost u01.c1"));
  EXPECT_THAT(run.list_rows(Alarm::kVoltageOutOfBand), IsEmpty());
}

TEST(MachineAlarms, DrivingPeersOverruleTheAlarmThatAStoppedControllerKeeps) {
  const MonitoredRun run(R"(
    duration_ms = 1500
    plant.unit_count = 1
    event = [{at_ms = 100, type = "grid_fault", reactance_pu = 0.1, duration_ms = 100},
             {at_ms = 150, type = "isolate", target = "u01.c1", from = "u01.s*"}])");
  EXPECT_THAT(run.list_rows(Alarm::kVoltageOutOfBand), Contains("+voltage_out_of_band u01"));
  EXPECT_THAT(run.list_active(), testing::Not(Contains("voltage_out_of_band u01")));
}

TEST(MachineAlarms, LateControlMessagesRaiseDeadlineMissed) {
  const MonitoredRun run(R"(
    duration_ms = 1300
    plant.unit_count = 2
    event = [{at_ms = 100, type = "slow", target = "u02.s3", delay_us = 500, duration_ms = 20},
             {at_ms = 100, type = "pause", target = ["u01.c1", "u01.b1"], duration_ms = 3}])");
  EXPECT_THAT(run.list_rows(Alarm::kDeadlineMissed), ElementsAre("+deadline_missed u02", "-deadline_missed u02"));
}

TEST(MachineAlarms, ExpiredControlMessagesRaiseDeadlineMissed) {
  for (const std::string_view fault : {R"("slow", delay_us = 5000)", R"("slow", delay_us = 100000)",
                                       R"("clock_error", offset_us = -10000)", R"("clock_error", offset_us = 10000)"}) {
    const MonitoredRun run(fmt::format(R"(
      duration_ms = 1300
      plant.unit_count = 2
      event = [{{at_ms = 10, target = ["u01.c1", "u02.s1"], type = {}}}])",
                                       fault));
    EXPECT_THAT(run.list_active(), testing::IsSupersetOf({"deadline_missed u01", "deadline_missed u02"})) << fault;
  }
}

}  // namespace
}  // namespace peerex
