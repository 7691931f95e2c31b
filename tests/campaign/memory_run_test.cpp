#include "simulator/runner/memory_run.h"

#include <gmock/gmock.h>

#include "campaign/schedule.h"
#include "history/checksum.h"
#include "tests/support/plant_run.h"

namespace peerex {
namespace {

TEST(MemoryRun, GivesTheDigestAndTheFindingsOfARunOnFiles) {
  std::int64_t record_count = 0;
  for (int index = 0; index < 12; ++index) {
    const Scenario scenario = generate_schedule(19, index).scenario;
    const PlantRun file_run(scenario);
    const MemoryRun memory_run(scenario, {});
    const CheckResult& expected = file_run.get_result();
    const CheckResult& actual = memory_run.get_result();
    EXPECT_EQ(actual.digest, expected.digest) << index;
    for (const Promise promise : kPromises) {
      EXPECT_EQ(actual.get_promise(promise).verdict, expected.get_promise(promise).verdict) << index;
      EXPECT_EQ(actual.get_promise(promise).check_count, expected.get_promise(promise).check_count) << index;
    }
    record_count += actual.metrics.records_complete;
  }
  EXPECT_GT(record_count, 0);
}

TEST(MemoryRun, MeasuresASwitchingAtTimeZeroInEveryStationOfACascade) {
  const MemoryRun run(parse_scenario(R"(
    duration_ms = 5000
    plant = { unit_count = 2, station_count = 3 }
    recorder = { pre_trigger_ms = 20, post_trigger_ms = 50 }
    event = [{ at_ms = 0, type = "grid_fault", reactance_pu = 0.5, duration_ms = 60 }])"),
                      {.job_count = 1});
  EXPECT_EQ(run.get_result().get_promise(Promise::kVoltage).violation_count, 0);
  EXPECT_EQ(run.get_result().verdict, Verdict::kPass);
}

TEST(MemoryRun, SeveralThreadsGiveTheSameDigest) {
  const Scenario scenario =
      generate_schedule(19, 1, std::array<std::string, 2>{"plant.unit_count=9", "duration_ms=900"}).scenario;
  EXPECT_EQ(MemoryRun(scenario, {.job_count = 3}).get_result().digest, MemoryRun(scenario, {}).get_result().digest);
}

TEST(MemoryHistory, EncodesTheRowsBeyondItsLimitAndReadsAllBack) {
  const Layout layout = parse_scenario("plant.unit_count = 1").plant.layout;
  MemoryHistory memory(layout, 1000 * sizeof(Timed<Firing>));
  HistoryWriter writer({}, layout, {.memory = &memory});
  for (Cycle cycle = 0; cycle < 3000; ++cycle) writer.append(1, cycle, Firing{.command_cycle = 7 * cycle});
  std::ignore = writer.finish_in_memory(1);

  const auto blocks = memory.get_blocks(get_stream_id<Firing>(1));
  EXPECT_FALSE(blocks.front().is_encoded);
  EXPECT_TRUE(blocks.back().is_encoded);
  const std::vector<Timed<Firing>> rows = read_rows<Firing>(HistoryReader(memory), 1, {5, 2900});
  ASSERT_EQ(rows.size(), 2895);
  for (Cycle cycle = 5; const Timed<Firing>& timed : rows) ASSERT_EQ(timed.row.command_cycle, 7 * cycle++);
}

}  // namespace
}  // namespace peerex
