#include <gmock/gmock.h>

#include "tests/nodes/records/record_station.h"

namespace peerex {
namespace {

using testing::IsEmpty;
using TestNode = RecordStation::TestNode;

constexpr Cycle kTriggerCycle = 100;

/// A dump, the release of the sensors' copies, and the repair of a wiped archive.
void run_dump_and_repair(RecordStation& station) {
  station.run_cycles(kTriggerCycle);
  station.close_trigger_contact();
  EXPECT_TRUE(station.run_until_all(RecordStage::kComplete, 1000));
  station.run_cycles(250);
  station.restart_with_empty_disk(station.get_archive(1));
  EXPECT_TRUE(station.run_until_all(RecordStage::kComplete, 600));
  EXPECT_EQ(station.reported_triggers.size(), 1);
  EXPECT_EQ(station.lost_report_count, 0);
}

TEST(FaultSweep, DroppingEachMessageInTurnLosesNothing) {
  int frame_count = 1;
  for (int dropped_number = 0; dropped_number < frame_count && !HasFailure(); ++dropped_number) {
    SCOPED_TRACE(dropped_number);
    RecordStation station({"recorder.pre_trigger_ms=10", "recorder.post_trigger_ms=20"});
    frame_count = 0;
    station.route_frame = [&](const RecordStation::Frame& frame, const TestNode&) {
      return frame.is_record_protocol() && frame_count++ == dropped_number ? std::vector<Cycle>{}
                                                                           : std::vector<Cycle>{1};
    };
    run_dump_and_repair(station);
    EXPECT_THAT(RecordStation::list_paths(station.get_sensor(0)), IsEmpty());
  }
  EXPECT_GT(frame_count, 150);
}

TEST(FaultSweep, FailingEachStorageRequestOfAnArchiveInTurnLosesNothing) {
  for (const int archive_index : {0, 1}) {
    int request_count = 1;
    for (int failing_number = 0; failing_number < request_count && !HasFailure(); ++failing_number) {
      SCOPED_TRACE(testing::Message() << "archive " << archive_index << ", request " << failing_number);
      RecordStation station;
      FakeDisk& disk = station.get_archive(archive_index).disk;
      disk.failing_request_number = failing_number;
      run_dump_and_repair(station);
      request_count = disk.request_count;
    }
    EXPECT_GT(request_count, 25);
  }
}

TEST(FaultSweep, ASensorCrashAtAnyMomentGivesAnOutcomeAndKeepsWhatArrived) {
  for (Cycle crash_delay = 0; crash_delay < 520 && !HasFailure(); crash_delay += crash_delay < 30 ? 1 : 7) {
    SCOPED_TRACE(crash_delay);
    for (const bool is_wiped : {false, true}) {
      RecordStation station;
      station.run_cycles(kTriggerCycle);
      station.close_trigger_contact();
      station.run_cycles(crash_delay);
      RecordStation::crash_node(station.get_sensor(0));
      if (is_wiped) station.get_sensor(0).disk.files.clear();
      station.run_cycles(10);
      station.boot_node(station.get_sensor(0));
      station.run_cycles(800 - crash_delay);

      const RecordObservation outcome = station.get_outcome(1, 0, kTriggerCycle);
      EXPECT_EQ(outcome.stage, crash_delay > 400 ? RecordStage::kComplete : RecordStage::kLost);
      EXPECT_EQ(outcome.reason, crash_delay > 400 ? RecordLossReason::kNone : RecordLossReason::kSourceRestarted);
      // Once the upload has caught up, only the outage and the chunk in progress are missing.
      EXPECT_GE(outcome.sample_count, crash_delay > 30 ? RecordStation::kRecordSampleCount - 128 - 88 : 4600);
      EXPECT_EQ(station.get_outcome(1, 1, kTriggerCycle).stage, RecordStage::kComplete);
      EXPECT_THAT(RecordStation::list_paths(station.get_sensor(0)), IsEmpty());
    }
  }
}

TEST(FaultSweep, APowerLossOfBothArchivesAtAnyMomentLosesNothing) {
  for (Cycle crash_delay = 0; crash_delay < 540 && !HasFailure(); crash_delay += 6) {
    SCOPED_TRACE(crash_delay);
    RecordStation station;
    station.run_cycles(kTriggerCycle);
    station.close_trigger_contact();
    station.run_cycles(crash_delay);
    RecordStation::crash_node(station.get_archive(0));
    station.boot_node(station.get_archive(0));
    station.restart_with_empty_disk(station.get_archive(1));
    EXPECT_TRUE(station.run_until_all(RecordStage::kComplete, 1000));
    station.run_cycles(50);
    EXPECT_EQ(station.lost_report_count, 0);
    EXPECT_EQ(station.get_archive(0).disk.files.size(), 7) << "the index and three records";
  }
}

/// Starts a random fault on a random node, and returns the function that ends it.
std::function<void()> start_random_fault(RecordStation& station, Random& random, bool may_lose_data) {
  TestNode& node = std::next(station.nodes.begin(), random.draw_integer(0, std::ssize(station.nodes) - 1))->second;
  const auto set_temporarily = [](auto& member, auto value, auto normal_value) -> std::function<void()> {
    member = value;
    return [&member, normal_value] { member = normal_value; };
  };
  const bool may_stop = may_lose_data || node.role != NodeRole::kSensor;
  switch (random.draw_integer(0, may_stop ? 7 : 4)) {
    case 0:
      return set_temporarily(node.can_send, false, true);
    case 1:
      return set_temporarily(node.can_receive, false, true);
    case 2:
      return set_temporarily(node.disk.fault, StorageStatus::kNoSpace, StorageStatus::kOk);
    case 3:
      return set_temporarily(node.disk.fault, StorageStatus::kIoError, StorageStatus::kOk);
    case 4:
      return set_temporarily(node.disk.extra_delay_cycles, random.draw_integer(10, 400), 0);
    case 5:
      return set_temporarily(node.is_paused, true, false);
    default:
      RecordStation::crash_node(node);
      if ((may_lose_data || &node == &station.get_archive(0)) && random.draw_real() < 0.5) node.disk.files.clear();
      return [&] {
        if (!node.program) station.boot_node(node);
      };
  }
}

void run_random_faults(RecordStation& station, std::uint64_t seed, bool may_lose_data) {
  Random random(seed);
  const double loss_ratio = random.draw_real(-0.3, 0.4);
  const Cycle max_delay_cycles = random.draw_real() < 0.5 ? 1 : 30;
  station.route_frame = [&](const RecordStation::Frame&, const TestNode&) {
    std::vector<Cycle> delays(random.draw_real() < loss_ratio ? 0 : random.draw_integer(1, 2));
    for (Cycle& delay : delays) delay = random.draw_integer(1, max_delay_cycles);
    return delays;
  };
  std::multimap<Cycle, std::function<void()>> actions;
  for (Cycle count = 0; count < 3; ++count) {
    actions.emplace(count * 700 + random.draw_integer(0, 400), [&] { station.close_trigger_contact(); });
  }
  for (std::int64_t count = random.draw_integer(1, 16); count > 0; --count) {
    actions.emplace(random.draw_integer(0, 3000), [&] {
      const Cycle duration_cycles = random.draw_integer(1, random.draw_real() < 0.5 ? 50 : 2000);
      actions.emplace(station.cycle + duration_cycles, start_random_fault(station, random, may_lose_data));
    });
  }
  for (const auto& [cycle, action] : actions) {
    station.run_cycles(cycle - station.cycle);
    action();
  }
  station.route_frame = nullptr;
  station.run_cycles(2500);
}

void check_recovery(RecordStation& station) {
  for (const auto& [id, node] : station.nodes) {
    EXPECT_THAT(RecordStation::list_paths(node, "incoming/"), IsEmpty());
    EXPECT_THAT(RecordStation::list_paths(node, "spool"), IsEmpty());
    EXPECT_FALSE(node.alarms.contains({Alarm::kDiskError, id}));
    for (const Cycle trigger_cycle : node.triggers) {
      for (const int sensor : {0, 1, 2}) {
        const RecordStage stage = station.get_outcome(0, sensor, trigger_cycle).stage;
        EXPECT_NE(stage, RecordStage::kTriggered) << "sensor " << sensor << ", trigger " << trigger_cycle;
        EXPECT_EQ(station.get_outcome(1, sensor, trigger_cycle).stage, stage);
      }
    }
  }
}

// --gtest_random_seed=N selects other seeds.
TEST(FaultSweep, RandomFaultsLeaveNoRecordPendingAndLoseNoneThatWasSampled) {
  constexpr std::uint64_t kRunCount = 100;
  const std::uint64_t first_seed = GTEST_FLAG_GET(random_seed) * kRunCount;
  for (std::uint64_t seed = first_seed; seed < first_seed + kRunCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    // Otherwise the sensors never stop, and only one of the archives is wiped.
    const bool may_lose_data = seed % 2 == 1;
    RecordStation station;
    run_random_faults(station, seed, may_lose_data);
    check_recovery(station);
    if (may_lose_data) continue;
    EXPECT_TRUE(station.run_until_all(RecordStage::kComplete, 0));
    EXPECT_THAT(station.reported_triggers, testing::SizeIs(3));
  }
}

}  // namespace
}  // namespace peerex
