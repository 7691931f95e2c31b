#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "history/stored_run.h"
#include "tests/support/plant_run.h"

// Records in the whole plant: real waveforms, LANs and files, judged by the independent checker.

namespace peerex {
namespace {

struct RecordScenario {
  std::string_view name;
  /// Besides the grid fault that triggers the unit's six records at 300 ms. They end at 700 ms.
  std::string_view events;
  int lost_count = 0;
  RecordLossReason reason = RecordLossReason::kNone;
  int duration_ms = 1200;
};

void PrintTo(const RecordScenario& scenario, std::ostream* stream) { *stream << scenario.name; }

constexpr auto kScenarios = std::to_array<RecordScenario>({
    {"FrozenSensor", R"({ at_ms = 100, type = "sensor_fault", target = "u01.s1", mode = "frozen" })"},
    {"NanSensor", R"({ at_ms = 100, type = "sensor_fault", target = "u01.s1", mode = "nan" })"},
    {"SensorRestartsDuringThePreTrigger", R"({ at_ms = 220, type = "crash", target = "u01.s1", duration_ms = 9 })", 1,
     RecordLossReason::kSourceRestarted},
    {"SensorRestartsWithAnOldDisk",
     R"({ at_ms = 500, type = "crash", target = "u01.s1", duration_ms = 50, disk = "old" })", 1,
     RecordLossReason::kSourceRestarted},
    {"SensorPauses", R"({ at_ms = 500, type = "pause", target = "u01.s1", duration_ms = 3 })", 1,
     RecordLossReason::kSampleGap},
    {"AllSensorsStayDown", R"({ at_ms = 400, type = "crash", target = "u01.s*" })", 6,
     RecordLossReason::kSourceUnreachable, 1600},
    {"IsolatedSensorCompletesLater", R"({ at_ms = 290, type = "isolate", target = "u01.s1", duration_ms = 1200 })", 0,
     RecordLossReason::kNone, 2000},
    {"SlowSensor", R"({ at_ms = 100, type = "slow", target = "u01.s1", delay_us = 30000 })"},
    {"BabblingSensor",
     R"({ at_ms = 320, type = "babble", target = "u01.s1", traffic_class = "record", rate_mbit_s = 900, duration_ms = 300 })"},
    {"BabblingArchive",
     R"({ at_ms = 320, type = "babble", target = "archive1", traffic_class = "status", rate_mbit_s = 50, duration_ms = 300 })"},
    {"NoiseOnBothTrunks",
     R"({ at_ms = 290, type = "link_noise", target = "*.hall/up", loss_ratio = 0.3, corrupt_ratio = 0.2, duplicate_ratio = 0.3, duplicate_delay_us = 40000, duration_ms = 600 })"},
    {"ArchiveClocksStep",
     R"({ at_ms = 400, type = "clock_error", target = "archive1", offset_us = 5e6, duration_ms = 200 },
                            { at_ms = 400, type = "clock_error", target = "archive2", offset_us = -5e6, duration_ms = 200 })"},
    {"SensorClockIsOff", R"({ at_ms = 50, type = "clock_error", target = "u01.s1", offset_us = -20000 })"},
    {"ArchivesStall", R"({ at_ms = 350, type = "pause", target = "archive*", duration_ms = 1200 })", 0,
     RecordLossReason::kNone, 1900},
    {"ArchivesMissTheDumpAndSensorsLosePower",
     R"({ at_ms = 100, type = "crash", target = "archive*", duration_ms = 700, disk = "empty" },
        { at_ms = 750, type = "crash", target = "u01.s*", duration_ms = 5 })"},
    {"EachArchiveIsWipedInTurn",
     R"({ at_ms = 1000, type = "crash", target = "archive1", duration_ms = 10, disk = "empty" },
                                   { at_ms = 1400, type = "crash", target = "archive2", duration_ms = 10, disk = "old" })",
     0, RecordLossReason::kNone, 1800},
    {"DisksFail", R"({ at_ms = 500, type = "disk_fault", target = "archive1", mode = "full", duration_ms = 300 },
                    { at_ms = 710, type = "disk_fault", target = "archive2", mode = "sync_error", duration_ms = 100 },
                    { at_ms = 0, type = "disk_fault", target = "u01.s1", mode = "full" })",
     0, RecordLossReason::kNone, 1400},
    {"ArchiveDisksStayFull", R"({ at_ms = 100, type = "disk_fault", target = "archive*", mode = "full" })", 6,
     RecordLossReason::kNotArchived, 3400},
    {"ArchivesStayDown", R"({ at_ms = 100, type = "crash", target = "archive*" })", 6, RecordLossReason::kNotArchived,
     3400},
    {"LostRecordsCompleteWhenTheDisksHaveSpace",
     R"({ at_ms = 100, type = "disk_fault", target = "archive*", mode = "full", duration_ms = 2500 })", 0,
     RecordLossReason::kNone, 3400},
    {"DisksAreSlow",
     R"({ at_ms = 0, type = "disk_fault", target = ["archive*", "u01.s1"], mode = "slow", delay_us = 1e5 })"},
});

class PlantRecordsTest : public testing::TestWithParam<RecordScenario> {};

TEST_P(PlantRecordsTest, EveryRecordEndsAsExpected) {
  const RecordScenario& scenario = GetParam();
  const PlantRun run(fmt::format(R"(
    duration_ms = {}
    plant.unit_count = 1
    recorder = {{ pre_trigger_ms = 100, post_trigger_ms = 400 }}
    event = [{{ at_ms = 300, type = "grid_fault", duration_ms = 60, reactance_pu = 0.1 }}, {}])",
                                 scenario.duration_ms, scenario.events));
  EXPECT_EQ(run.get_verdict(Promise::kRecords), Verdict::kPass) << run.has_passed().message();
  EXPECT_EQ(run.get_metrics().records_lost, scenario.lost_count);
  EXPECT_EQ(run.get_metrics().records_complete, 6 - scenario.lost_count);
  for (const RecordOutcome& outcome : run.get_result().records) {
    const bool is_complete = outcome.stage == RecordStage::kComplete;
    EXPECT_EQ(outcome.copy_count, is_complete ? 2 : 0);
    EXPECT_EQ(outcome.reason, is_complete ? "" : get_name(scenario.reason));
  }
}

INSTANTIATE_TEST_SUITE_P(, PlantRecordsTest, testing::ValuesIn(kScenarios), testing::PrintToStringParamName());

TEST(PlantRecords, OverlappingRecordsDoNotStarveARepair) {
  const PlantRun run(R"(
    duration_ms = 2800
    plant.unit_count = 1
    recorder = { pre_trigger_ms = 20, post_trigger_ms = 200 }
    event = [{ at_ms = 100, type = "trigger_record", target = "u01", repeat_count = 18, repeat_interval_ms = 150 },
             { at_ms = 1000, type = "crash", target = "archive2", duration_ms = 50, disk = "empty" }])");
  EXPECT_EQ(run.get_metrics().records_lost, 0);
  EXPECT_GE(run.get_metrics().records_complete, 16 * 6);
  for (const RecordOutcome& record : run.get_result().records) {
    if (record.trigger_cycle < 2000) {
      EXPECT_EQ(record.copy_count, 2) << record.path;
    }
  }
}

TEST(PlantRecords, StalledArchivesAndFaultyDisksDelayNeitherControlNorSetpoints) {
  for (const char* fault :
       {"type = 'pause', target = 'archive*'", "type = 'disk_fault', target = ['archive*', 'u01.s*'], mode = 'full'",
        "type = 'disk_fault', target = ['archive*', 'u01.s*'], mode = 'sync_error'",
        "type = 'disk_fault', target = ['archive*', 'u01.s*'], mode = 'slow', delay_us = 5e6"}) {
    SCOPED_TRACE(fault);
    const PlantRun run(fmt::format(R"(
      duration_ms = 1200
      plant.unit_count = 1
      operators = {{ rate_per_s = 200, step_pu = 0.0001 }}
      recorder = {{ pre_trigger_ms = 100, post_trigger_ms = 400 }}
      event = [{{ at_ms = 100, type = "grid_fault", duration_ms = 60, reactance_pu = 0.1 }}, {{ at_ms = 150, {} }}])",
                                   fault));
    EXPECT_TRUE(run.has_no_breach());
    const CheckMetrics& metrics = run.get_metrics();
    EXPECT_EQ(metrics.records_complete, 0);
    EXPECT_EQ(metrics.missed_cycle_count, 0);
    EXPECT_LE(metrics.max_control_latency_us.value, 100);
    EXPECT_GE(metrics.setpoints_acknowledged, 200);
    // A request takes two round trips, each of up to two polls and a cycle, then a sync and the witnesses.
    EXPECT_LE(metrics.max_setpoint_reply_us.value, 4 * run.get_scenario().plant.timing.background_poll_us + 8'000);
  }
}

TEST(PlantRecords, CreditsHoldTheDumpAtItsRateAndWithoutThemAnOverloadedTrunkLosesNoRecord) {
  for (const bool is_shaped : {true, false}) {
    const PlantRun run(fmt::format(R"(
      duration_ms = 1500
      plant.unit_count = 2
      network = {{ shaping = {}, link_rate_mbit_s = 200, queue_capacity_bytes = 32768 }}
      recorder = {{ pre_trigger_ms = 700, post_trigger_ms = 200, dump_rate_mbit_s = 60 }}
      event = [{{ at_ms = 700, type = "trigger_record", target = "u*" }}])",
                                   is_shaped));
    EXPECT_EQ(run.get_metrics().records_complete, 12);
    const double peak_mbit_s = nlohmann::json::parse(
        StoredRun(run.get_directory()).read_details().summary)["metrics"]["peak_shared_record_mbit_s"];
    EXPECT_NEAR(peak_mbit_s, is_shaped ? 60 : 150, is_shaped ? 2 : 50);
  }
}

}  // namespace
}  // namespace peerex
