#include <gmock/gmock.h>

#include "nodes/records/messages.h"
#include "nodes/records/trigger_announcer.h"
#include "tests/nodes/records/record_station.h"

namespace peerex {
namespace {

using testing::ElementsAre;

class TriggerTest : public testing::Test {
 protected:
  TriggerTest() { station_.run_cycles(300); }

  RecordStation station_;
};

TEST_F(TriggerTest, SensorsThatDetectADipInDifferentCyclesAgreeOnTheFirst) {
  for (const int sensor : {1, 2, 0}) {
    station_.get_sensor(sensor).voltage_pu = 0.5;
    station_.run_cycles(1);
  }
  EXPECT_TRUE(station_.run_until_all(RecordStage::kComplete));
  EXPECT_THAT(station_.reported_triggers, ElementsAre(300));
  EXPECT_THAT(station_.get_controller().triggers, ElementsAre(300));
}

TEST_F(TriggerTest, ASlowRampThroughTheThresholdTriggersOnce) {
  station_.set_voltage(0.851);
  for (const int sensor : {0, 1, 2}) {
    station_.get_sensor(sensor).voltage_pu = 0.849;
    station_.run_cycles(300);
  }
  EXPECT_THAT(station_.reported_triggers, ElementsAre(300));
}

TEST_F(TriggerTest, FaultySensorsTriggerAtMostOnceAndStillRecordTheNextEvent) {
  station_.get_sensor(0).voltage_pu = 2;
  station_.get_sensor(1).voltage_pu = std::nan("");
  station_.run_cycles(200);
  station_.get_sensor(2).voltage_pu = 0.5;
  EXPECT_TRUE(station_.run_until_all(RecordStage::kComplete));
  EXPECT_THAT(station_.reported_triggers, ElementsAre(300, 500));
}

TEST_F(TriggerTest, AMachineAtStandstillDoesNotTrigger) {
  station_.set_voltage(0);
  station_.restart_plant(1000);
  station_.run_cycles(200);
  EXPECT_THAT(station_.reported_triggers, ElementsAre());
}

TEST_F(TriggerTest, ARetriggerAfterTheHoldOffGivesAnOverlappingWholeRecord) {
  for (const Cycle interval_cycles : {100, 1, 1}) {
    station_.close_trigger_contact();
    station_.run_cycles(interval_cycles);
  }
  EXPECT_TRUE(station_.run_until_all(RecordStage::kComplete));
  EXPECT_THAT(station_.reported_triggers, ElementsAre(300, 401));
  EXPECT_EQ(station_.get_outcome(0, 0, 401).sample_count, RecordStation::kRecordSampleCount);
}

TEST_F(TriggerTest, WrongClocksChangeNeitherTheTriggerNorTheRecord) {
  station_.get_controller().clock_offset_cycles = -7;
  station_.get_sensor(0).clock_offset_cycles = -3'600'000;
  station_.get_archive(0).clock_offset_cycles = 3'600'000;
  station_.run_cycles(10);
  station_.close_trigger_contact();
  station_.run_cycles(100);
  station_.get_archive(0).clock_offset_cycles = -3'600'000;
  EXPECT_TRUE(station_.run_until_all(RecordStage::kComplete));
  EXPECT_THAT(station_.reported_triggers, ElementsAre(310));
  EXPECT_EQ(station_.lost_report_count, 0);
}

TEST_F(TriggerTest, AControllerWhoseClockIsFarOffAddsNoTrigger) {
  station_.get_controller().clock_offset_cycles = 5000;
  station_.run_cycles(10);
  for (const Cycle interval_cycles : {50, 200, 200}) {
    station_.close_trigger_contact();
    station_.run_cycles(interval_cycles);
  }
  EXPECT_THAT(station_.reported_triggers, ElementsAre(310, 560));
}

TEST_F(TriggerTest, AnIsolatedSensorAdoptsTheUnitsTriggerForItsOwnCaptureEvenAfterAPowerLoss) {
  RecordStation::TestNode& sensor = station_.get_sensor(0);
  sensor.can_send = sensor.can_receive = false;
  station_.get_sensor(1).voltage_pu = 0.5;
  station_.run_cycles(7);
  sensor.voltage_pu = 0.5;
  station_.run_cycles(3000);
  EXPECT_EQ(station_.get_outcome(0, 0, 300).reason, RecordLossReason::kSourceUnreachable);
  RecordStation::crash_node(sensor);
  station_.boot_node(sensor);
  sensor.can_send = sensor.can_receive = true;
  EXPECT_TRUE(station_.run_until_all(RecordStage::kComplete));
  EXPECT_THAT(station_.reported_triggers, ElementsAre(300));
}

TEST_F(TriggerTest, NodesThatSeeTheContactAfterAPauseAddNoTrigger) {
  station_.get_controller().is_paused = station_.get_sensor(0).is_paused = true;
  station_.close_trigger_contact();
  station_.run_cycles(800);
  station_.get_controller().is_paused = station_.get_sensor(0).is_paused = false;
  station_.run_cycles(500);
  EXPECT_THAT(station_.reported_triggers, ElementsAre(300));
}

TEST_F(TriggerTest, AControllerAloneGetsAllRecordsReportedLost) {
  for (const int sensor : {0, 1, 2}) RecordStation::crash_node(station_.get_sensor(sensor));
  station_.close_trigger_contact();
  station_.run_cycles(500);
  for (const int archive : {0, 1}) station_.restart_with_empty_disk(station_.get_archive(archive));
  EXPECT_TRUE(station_.run_until_all(RecordStage::kLost, 1400));
  EXPECT_EQ(station_.get_outcome(1, 2, 300).reason, RecordLossReason::kSourceUnreachable);
}

TEST(Trigger, EachEventIsATriggerAtOnceHoweverManyAreUnsettled) {
  constexpr std::size_t kTriggerCount = 8 * kMaxAnnouncedTriggerCount;
  RecordStation station({"recorder.post_trigger_ms=1400"});
  station.run_cycles(300);
  for (const int archive : {0, 1}) RecordStation::crash_node(station.get_archive(archive));
  for (std::size_t count = 1; count <= kTriggerCount; ++count) {
    station.close_trigger_contact();
    station.run_cycles(110);
    ASSERT_EQ(station.reported_triggers.size(), count);
  }
  for (const int archive : {0, 1}) station.boot_node(station.get_archive(archive));
  station.run_cycles(4000);
  for (std::size_t index = 0; const Cycle trigger_cycle : station.reported_triggers) {
    const RecordObservation outcome = station.get_outcome(0, 0, trigger_cycle);
    EXPECT_EQ(outcome.stage, index < 8 ? RecordStage::kComplete : RecordStage::kLost) << index;
    EXPECT_EQ(outcome.reason, index < 8 ? RecordLossReason::kNone : RecordLossReason::kSpoolFull) << index;
    ++index;
  }
}

TEST(Trigger, AFullTableRaisesAnAlarmUntilATriggerIsSettled) {
  // The hold-off is half of the post-trigger interval.
  RecordStation station({"recorder.post_trigger_ms=10"});
  station.run_cycles(300);
  for (const int archive : {0, 1}) RecordStation::crash_node(station.get_archive(archive));
  const RecordStation::TestNode& sensor = station.get_sensor(0);
  for (std::size_t count = 0; count < kMaxTriggerCount + 2; ++count) {
    ASSERT_EQ(sensor.alarms.contains({Alarm::kCapacityExceeded, sensor.id}), count >= kMaxTriggerCount) << count;
    station.close_trigger_contact();
    station.run_cycles(12);
  }
  EXPECT_EQ(station.reported_triggers.size(), kMaxTriggerCount + 2);
  for (const int archive : {0, 1}) station.boot_node(station.get_archive(archive));
  station.run_cycles(1000);
  EXPECT_FALSE(sensor.alarms.contains({Alarm::kCapacityExceeded, sensor.id}));
}

TEST_F(TriggerTest, WithoutArchivesEveryTriggerEndsLostAndIsArchivedWhenTheyReturn) {
  constexpr std::size_t kTriggerCount = 2 * kMaxAnnouncedTriggerCount + 5;
  for (const int archive : {0, 1}) RecordStation::crash_node(station_.get_archive(archive));
  for (std::size_t count = 0; count < kTriggerCount; ++count) {
    station_.close_trigger_contact();
    station_.run_cycles(110);
  }
  station_.run_cycles(1900);
  const RecordStation::TestNode& sensor = station_.get_sensor(0);
  EXPECT_EQ(sensor.unarchived_records.size(), 3 * kTriggerCount);
  EXPECT_EQ(station_.get_controller().unarchived_records, sensor.unarchived_records);
  EXPECT_TRUE(sensor.alarms.contains({Alarm::kRecordLost, sensor.id}));

  for (const int archive : {0, 1}) station_.boot_node(station_.get_archive(archive));
  station_.run_cycles(2500);
  EXPECT_FALSE(sensor.alarms.contains({Alarm::kRecordLost, sensor.id}));
  ASSERT_EQ(station_.reported_triggers.size(), kTriggerCount);
  for (std::size_t index = 0; const Cycle trigger_cycle : station_.reported_triggers) {
    EXPECT_EQ(station_.get_outcome(0, 0, trigger_cycle).stage,
              index++ < 8 ? RecordStage::kComplete : RecordStage::kLost);
  }
}

TEST_F(TriggerTest, AnArchiveWithAnUnavailableDiskReportsRecordsLostWithoutTheUnit) {
  station_.get_archive(0).disk.fault = StorageStatus::kNoSpace;
  station_.get_archive(1).disk.extra_delay_cycles = 1'000'000;
  station_.close_trigger_contact();
  station_.run_cycles(50);
  for (const int sensor : {0, 1, 2}) RecordStation::crash_node(station_.get_sensor(sensor));
  RecordStation::crash_node(station_.get_controller());
  station_.run_cycles(1700);
  for (const int archive : {0, 1}) EXPECT_EQ(station_.get_archive(archive).unarchived_records.size(), 3);
}

TEST(Trigger, ATriggerThatArrivesAfterNewerRecordsHaveSupersededItEndsLost) {
  RecordStation station({"recorder.retention_count=1"});
  RecordStation::TestNode& sensor = station.get_sensor(0);
  station.run_cycles(300);
  sensor.can_send = false;
  sensor.has_manual_trigger = true;
  station.run_cycles(300);
  station.close_trigger_contact();
  station.run_cycles(700);
  sensor.can_send = true;
  station.run_cycles(1500);
  EXPECT_THAT(station.reported_triggers, ElementsAre(300, 600));
  EXPECT_EQ(station.get_outcome(0, 1, 300).reason, RecordLossReason::kSuperseded);
}

TEST_F(TriggerTest, AProposalThatIsCutOffForTheRingsWholeReserveLosesNothing) {
  RecordStation::TestNode& sensor = station_.get_sensor(0);
  sensor.can_send = false;
  sensor.has_manual_trigger = true;
  station_.run_cycles(1000);
  sensor.can_send = true;
  EXPECT_TRUE(station_.run_until_all(RecordStage::kComplete));
}

TEST(Trigger, ASlowTransferDoesNotExpire) {
  RecordStation station({"recorder.dump_rate_mbit_s=1", "recorder.pre_trigger_ms=500"});
  station.run_cycles(500);
  const Cycle trigger_cycle = station.close_trigger_contact();
  EXPECT_TRUE(station.run_until_all(RecordStage::kComplete, 6000));
  EXPECT_GT(station.cycle, trigger_cycle + 4000);
  EXPECT_EQ(station.lost_report_count, 0);
}

TEST(Trigger, AnEarlyTriggerHasAShortPreTrigger) {
  for (const Cycle trigger_cycle : {0, 30}) {
    RecordStation station;
    station.run_cycles(trigger_cycle);
    station.close_trigger_contact();
    EXPECT_TRUE(station.run_until_all(RecordStage::kComplete));
    EXPECT_EQ(station.get_outcome(0, 0, trigger_cycle).first_sample_index, 1);
    EXPECT_EQ(station.get_outcome(0, 0, trigger_cycle).sample_count, (trigger_cycle + 400) * 128 / 10);
  }
}

TEST(Trigger, RecordsSpanTheOverflowOf32BitCycleNumbers) {
  for (const Cycle boundary : {Cycle{1} << 31, Cycle{1} << 32}) {
    RecordStation station({"timing.first_cycle=" + std::to_string(boundary - 201)});
    station.run_cycles(200);
    station.close_trigger_contact();
    EXPECT_TRUE(station.run_until_all(RecordStage::kComplete));
    EXPECT_EQ(station.get_outcome(1, 0, boundary - 1).sample_count, RecordStation::kRecordSampleCount);
  }
}

}  // namespace
}  // namespace peerex
