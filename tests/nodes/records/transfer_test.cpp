#include <gmock/gmock.h>

#include "nodes/archive/collector.h"
#include "nodes/sensor/recorder.h"
#include "tests/nodes/records/record_station.h"

namespace peerex {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using TestNode = RecordStation::TestNode;

constexpr Cycle kTriggerCycle = 200;

class TransferTest : public testing::Test {
 protected:
  TransferTest() {
    station_.run_cycles(kTriggerCycle);
    station_.close_trigger_contact();
  }

  /// Ends when the sensors have freed their copies.
  void finish_dump() {
    ASSERT_TRUE(station_.run_until_all(RecordStage::kComplete));
    station_.run_cycles(300);
    ASSERT_THAT(RecordStation::list_paths(sensor_), IsEmpty());
  }

  /// Expects that `node_count` nodes each reported the three records as not archived, and that nothing else was lost.
  void expect_only_not_archived_reports(int node_count) {
    EXPECT_EQ(station_.not_archived_report_count, 3 * node_count);
    EXPECT_EQ(station_.lost_report_count, 3 * node_count);
  }

  RecordObservation get_outcome(int archive_index = 0) { return station_.get_outcome(archive_index, 0, kTriggerCycle); }

  RecordStation station_;
  TestNode& sensor_ = station_.get_sensor(0);
  TestNode& archive1_ = station_.get_archive(0);
  TestNode& archive2_ = station_.get_archive(1);
};

TEST_F(TransferTest, BothArchivesShareOneStreamAndNothingIsLeftBehind) {
  int data_frame_count = 0;
  station_.route_frame = [&](const RecordStation::Frame& frame, const TestNode& receiver) {
    EXPECT_FALSE(frame.envelope.is_retransmission);
    const bool has_samples = frame.payload.size() > sizeof(FrameHeader) + sizeof(RecordChunk);
    if (&receiver == &archive1_ && frame.get_header().topic == Topic::kRecordChunk && has_samples) ++data_frame_count;
    return std::vector<Cycle>{1};
  };
  finish_dump();
  EXPECT_EQ(data_frame_count, 3 * ceil_div(RecordStation::kRecordSampleCount, 88));
  EXPECT_EQ(get_outcome().sample_count, RecordStation::kRecordSampleCount);
  EXPECT_THAT(RecordStation::list_paths(archive2_),
              ElementsAre("index.bin", "records/u01_s1_200.cfg", "records/u01_s1_200.dat", "records/u01_s2_200.cfg",
                          "records/u01_s2_200.dat", "records/u01_s3_200.cfg", "records/u01_s3_200.dat"));
}

TEST_F(TransferTest, APauseLosesOnlyTheSkippedSamples) {
  station_.run_cycles(100);
  sensor_.is_paused = true;
  station_.run_cycles(5);
  sensor_.is_paused = false;
  station_.run_cycles(500);
  EXPECT_EQ(get_outcome().reason, RecordLossReason::kSampleGap);
  EXPECT_EQ(get_outcome().sample_count, RecordStation::kRecordSampleCount - 64);
  EXPECT_TRUE(archive1_.alarms.contains({Alarm::kRecordLost, sensor_.id}));

  station_.close_trigger_contact();
  station_.run_cycles(700);
  EXPECT_FALSE(archive1_.alarms.contains({Alarm::kRecordLost, sensor_.id}));
}

TEST_F(TransferTest, WhatArrivedFromADeadSensorIsKeptAndRepaired) {
  station_.run_cycles(200);
  RecordStation::crash_node(sensor_);
  station_.run_cycles(kSourceTimeoutSteps + 100);
  const RecordObservation outcome = get_outcome();
  EXPECT_EQ(outcome.reason, RecordLossReason::kSourceUnreachable);
  EXPECT_GT(outcome.sample_count, 3700);

  station_.restart_with_empty_disk(archive1_);
  station_.run_cycles(kSourceTimeoutSteps + 300);
  EXPECT_EQ(get_outcome().sample_count, outcome.sample_count);
}

TEST_F(TransferTest, ALostRecordResumesAndCompletesAcrossAnArchiveRestart) {
  station_.run_cycles(200);
  sensor_.can_send = false;
  station_.run_cycles(kSourceTimeoutSteps + 100);
  EXPECT_EQ(get_outcome().stage, RecordStage::kLost);
  RecordStation::crash_node(archive1_);
  station_.boot_node(archive1_);
  sensor_.can_send = true;
  station_.route_frame = [&](const RecordStation::Frame& frame, const TestNode&) {
    const auto chunk = decode_message<RecordChunk>(*decode_frame(frame.payload));
    EXPECT_FALSE(chunk && chunk->kind == ChunkKind::kData && chunk->chunk_index < 40);
    return std::vector<Cycle>{1};
  };
  finish_dump();
  EXPECT_THAT(RecordStation::list_paths(archive1_, "partial/"), IsEmpty());
  EXPECT_FALSE(archive2_.alarms.contains({Alarm::kRecordLost, sensor_.id}));
}

TEST_F(TransferTest, ASensorThatSendsButCannotReceiveTimesOut) {
  station_.run_cycles(3);
  sensor_.can_receive = false;
  station_.run_cycles(kSourceTimeoutSteps + 100);
  EXPECT_EQ(get_outcome().reason, RecordLossReason::kSourceUnreachable);
}

TEST_F(TransferTest, TheSpoolOutlastsDeadArchivesAndAPowerLoss) {
  for (TestNode* archive : {&archive1_, &archive2_}) RecordStation::crash_node(*archive);
  station_.run_cycles(3000);
  RecordStation::crash_node(sensor_);
  for (TestNode* node : {&sensor_, &archive1_}) station_.boot_node(*node);
  EXPECT_TRUE(station_.run_until_all(RecordStage::kComplete));
  station_.run_cycles(500);
  EXPECT_THAT(RecordStation::list_paths(sensor_), ElementsAre("spool0.bin")) << "one archive has not released it";
  station_.boot_node(archive2_);
  finish_dump();
  expect_only_not_archived_reports(4);
}

TEST_F(TransferTest, AFullSpoolFreesRecordsThatOnlyOneArchiveHas) {
  RecordStation::crash_node(archive2_);
  for (std::size_t count = 0; count < kCaptureSlotCount + 2; ++count) {
    station_.run_cycles(200);
    station_.close_trigger_contact();
  }
  EXPECT_TRUE(station_.run_until_all(RecordStage::kComplete));
  station_.boot_node(archive2_);
  finish_dump();
  EXPECT_EQ(station_.lost_report_count, 0);
}

TEST_F(TransferTest, StalledArchivesLoseNothing) {
  station_.run_cycles(50);
  archive1_.is_paused = archive2_.is_paused = true;
  station_.run_cycles(3000);
  archive1_.is_paused = archive2_.is_paused = false;
  finish_dump();
  expect_only_not_archived_reports(4);
}

TEST_F(TransferTest, EachWipedArchiveIsRepairedFromTheOther) {
  finish_dump();
  FakeDisk::Files expected_files = archive1_.disk.files;
  for (TestNode* archive : {&archive1_, &archive2_}) {
    station_.restart_with_empty_disk(*archive);
    finish_dump();
    expected_files["index.bin"] = archive->disk.files["index.bin"];
    EXPECT_TRUE(archive->disk.files == expected_files);
  }
  EXPECT_EQ(station_.lost_report_count, 0);
}

TEST_F(TransferTest, AnOfferThatIsNotHonouredHidesNoCopyOfTheOtherArchive) {
  ASSERT_TRUE(station_.run_until_all(RecordStage::kComplete));
  const FakeDisk::Files spooled_files = sensor_.disk.files;
  finish_dump();
  // The wiped archive syncs the record as lost before it learns of the other's copy, and then gets none of its data.
  bool is_catalog_delivered = false;
  station_.route_frame = [&](const RecordStation::Frame& frame, const TestNode& receiver) {
    const bool is_repair = frame.get_header().source == archive1_.id && &receiver == &archive2_;
    const bool is_lost = is_repair && (!is_catalog_delivered || frame.payload.size() > 1000);
    return is_lost ? std::vector<Cycle>{} : std::vector<Cycle>{1};
  };
  station_.restart_with_empty_disk(archive2_);
  station_.run_cycles(1600);
  ASSERT_EQ(get_outcome(1).reason, RecordLossReason::kDiskError);
  is_catalog_delivered = true;
  station_.run_cycles(100);
  // A new record keeps the sensor's channel busy. The sensor offers the old one again, and then loses it.
  station_.close_trigger_contact();
  station_.run_cycles(50);
  RecordStation::crash_node(sensor_);
  sensor_.disk.files = spooled_files;
  station_.boot_node(sensor_);
  station_.run_cycles(150);
  station_.restart_with_empty_disk(sensor_);
  station_.route_frame = nullptr;
  station_.run_cycles(1500);
  EXPECT_EQ(get_outcome(1).stage, RecordStage::kComplete);
}

TEST_F(TransferTest, RecordsAreReportedLostAfterBothArchivesAreWiped) {
  finish_dump();
  station_.run_cycles(2000);
  for (TestNode* archive : {&archive1_, &archive2_}) station_.restart_with_empty_disk(*archive);
  EXPECT_TRUE(station_.run_until_all(RecordStage::kLost, 1300));
  EXPECT_EQ(get_outcome().reason, RecordLossReason::kDiskError);
}

TEST_F(TransferTest, MissingFilesAndADamagedIndexAreRepairedAtBoot) {
  finish_dump();
  RecordStation::crash_node(archive1_);
  archive1_.disk.files.erase("records/u01_s2_200.cfg");
  archive1_.disk.files.at("records/u01_s3_200.dat").pop_back();
  archive1_.disk.files.at("index.bin")[20] ^= std::byte{1};
  station_.boot_node(archive1_);
  finish_dump();
  EXPECT_EQ(station_.lost_report_count, 0);
}

TEST_F(TransferTest, ACorruptFileIsNeverCopied) {
  finish_dump();
  archive1_.disk.files.at("records/u01_s1_200.dat")[1000] ^= std::byte{1};
  station_.restart_with_empty_disk(archive2_);
  station_.run_cycles(1000);
  EXPECT_EQ(get_outcome(0).reason, RecordLossReason::kDiskError);
  EXPECT_EQ(get_outcome(1).reason, RecordLossReason::kDiskError);
  EXPECT_THAT(RecordStation::list_paths(archive1_, "records/u01_s1"), ElementsAre("records/u01_s1_200.dat"));
}

TEST_F(TransferTest, ASensorsFailingDiskRaisesAnAlarmAndCostsNoRecord) {
  sensor_.disk.fault = StorageStatus::kIoError;
  EXPECT_TRUE(station_.run_until_all(RecordStage::kComplete));
  EXPECT_TRUE(sensor_.alarms.contains({Alarm::kDiskError, sensor_.id}));
  sensor_.disk.fault = StorageStatus::kOk;
  station_.run_cycles(400);
  EXPECT_FALSE(sensor_.alarms.contains({Alarm::kDiskError, sensor_.id}));
}

TEST_F(TransferTest, ArchivesWithFailingDisksCompleteTheRecordsWhenTheyRecover) {
  station_.run_cycles(200);
  archive1_.disk.fault = StorageStatus::kNoSpace;
  archive2_.disk.fault = StorageStatus::kIoError;
  station_.run_cycles(3000);
  for (TestNode* archive : {&archive1_, &archive2_}) {
    EXPECT_THAT(archive->outcomes, IsEmpty());
    EXPECT_TRUE(archive->alarms.contains({Alarm::kDiskError, archive->id}));
    archive->disk.fault = StorageStatus::kOk;
  }
  finish_dump();
  expect_only_not_archived_reports(6);
}

TEST_F(TransferTest, ADiskFaultWhileALossIsCommittedOnlyDelaysTheReport) {
  station_.run_cycles(200);
  RecordStation::crash_node(sensor_);
  RecordStation::crash_node(archive2_);
  station_.run_cycles(kSourceTimeoutSteps - 100);
  archive1_.disk.fault = StorageStatus::kIoError;
  station_.run_cycles(200);
  archive1_.disk.fault = StorageStatus::kOk;
  station_.run_cycles(kSourceTimeoutSteps + 300);
  EXPECT_EQ(get_outcome().reason, RecordLossReason::kSourceUnreachable);
}

TEST_F(TransferTest, AStalledRepairDoesNotDelayANewRecord) {
  finish_dump();
  archive2_.disk.extra_delay_cycles = 60'000;
  station_.restart_with_empty_disk(archive1_);
  station_.run_cycles(200);
  const Cycle trigger_cycle = station_.close_trigger_contact();
  station_.run_cycles(600);
  EXPECT_EQ(station_.get_outcome(0, 0, trigger_cycle).stage, RecordStage::kComplete);
}

TEST_F(TransferTest, SlowDisksWithShortQueuesOnlyCostTime) {
  for (auto& [id, node] : station_.nodes) {
    node.disk.extra_delay_cycles = 300;
    node.disk.queue_capacity = 2;
  }
  EXPECT_TRUE(station_.run_until_all(RecordStage::kComplete, 10'000));
  EXPECT_EQ(station_.lost_report_count, 0);
}

TEST_F(TransferTest, APlantRestartKeepsArchivedAndSpooledRecords) {
  finish_dump();
  for (TestNode* archive : {&archive1_, &archive2_}) RecordStation::crash_node(*archive);
  const Cycle spooled_cycle = station_.close_trigger_contact();
  station_.run_cycles(500);
  const Cycle interrupted_cycle = station_.close_trigger_contact();
  station_.run_cycles(100);

  station_.restart_plant(station_.cycle + 1);
  station_.run_cycles(200);
  const Cycle new_cycle = station_.close_trigger_contact();
  station_.run_cycles(2500);
  for (const Cycle trigger_cycle : {kTriggerCycle, spooled_cycle, new_cycle}) {
    EXPECT_EQ(station_.get_outcome(1, 0, trigger_cycle).stage, RecordStage::kComplete) << trigger_cycle;
  }
  EXPECT_EQ(station_.get_outcome(1, 0, interrupted_cycle).reason, RecordLossReason::kSourceRestarted);
  EXPECT_GE(station_.get_outcome(1, 0, interrupted_cycle).sample_count, 1280) << "the pre-trigger was spooled";
}

/// Returns a station whose archives have catalogs of about 100 pages, and have just restarted.
std::unique_ptr<RecordStation> restart_with_large_catalogs() {
  auto station = std::make_unique<RecordStation>(std::vector<std::string>{
      "recorder.pre_trigger_ms=0", "recorder.post_trigger_ms=10", "network.max_payload_bytes=512"});
  for (int count = 0; count < 240; ++count) {
    station->run_cycles(40);
    station->close_trigger_contact();
  }
  EXPECT_TRUE(station->run_until_all(RecordStage::kComplete));
  for (const int archive : {0, 1}) {
    RecordStation::crash_node(station->get_archive(archive));
    station->boot_node(station->get_archive(archive));
  }
  return station;
}

TEST(Transfer, ALargeCatalogDelaysNoRecordAfterARestart) {
  const auto station = restart_with_large_catalogs();
  const Cycle trigger_cycle = station->close_trigger_contact();
  station->run_cycles(150);
  EXPECT_EQ(station->get_outcome(0, 0, trigger_cycle).stage, RecordStage::kComplete);
}

/// Restarts the plant with `count` lost records of the first trigger cycles in each index, for each sensor.
void restart_with_lost_records(RecordStation& station, Cycle count, RecordLossReason reason) {
  const bool is_final = reason != RecordLossReason::kSourceUnreachable;
  std::vector<std::byte> index;
  for (Cycle cycle = 0; cycle < count; ++cycle) {
    for (std::uint16_t sensor_index = 0; sensor_index < 3; ++sensor_index) {
      const CatalogEntry entry = seal_entry({.stage = RecordStage::kLost,
                                             .reason = reason,
                                             .is_final = static_cast<std::uint8_t>(is_final),
                                             .key = {0, sensor_index, 0, cycle},
                                             .settings = get_record_settings(station.plant, 0)});
      std::ranges::copy(get_bytes(entry), std::back_inserter(index));
    }
  }
  station.restart_plant(count);
  station.run_cycles(200);
  for (const int archive : {0, 1}) {
    RecordStation::crash_node(station.get_archive(archive));
    station.get_archive(archive).disk.files["index.bin"] = index;
    station.boot_node(station.get_archive(archive));
  }
}

TEST(Transfer, NeitherAHugeCatalogNorUnreachableRecordsDelayANewRecordAfterARestart) {
  for (const auto& [count, reason] : {std::pair(Cycle{30'000}, RecordLossReason::kSampleGap),
                                      std::pair(Cycle{300}, RecordLossReason::kSourceUnreachable)}) {
    RecordStation station({"network.max_payload_bytes=512"});
    restart_with_lost_records(station, count, reason);
    const Cycle trigger_cycle = station.close_trigger_contact();
    station.run_cycles(800);
    EXPECT_EQ(station.get_outcome(0, 0, trigger_cycle).stage, RecordStage::kComplete) << count;
  }
}

TEST(Transfer, AHugeCatalogDelaysNoLossAfterARestart) {
  RecordStation station({"network.max_payload_bytes=512"});
  restart_with_lost_records(station, 30'000, RecordLossReason::kSampleGap);
  RecordStation::crash_node(station.get_sensor(1));
  const Cycle trigger_cycle = station.close_trigger_contact();
  station.run_cycles(1700);
  EXPECT_EQ(station.get_outcome(0, 1, trigger_cycle).reason, RecordLossReason::kSourceUnreachable);
}

TEST(Transfer, AWipedArchiveReportsNoFreedRecordLostWhileItReadsAHugeCatalog) {
  RecordStation station({"network.max_payload_bytes=512"});
  restart_with_lost_records(station, 30'000, RecordLossReason::kSampleGap);
  // The third sensor's timeout keeps the trigger unsettled after the others have freed their records.
  RecordStation::crash_node(station.get_sensor(2));
  const Cycle trigger_cycle = station.close_trigger_contact();
  station.run_cycles(650);
  ASSERT_EQ(station.get_outcome(1, 0, trigger_cycle).stage, RecordStage::kComplete);
  station.restart_with_empty_disk(station.get_archive(1));
  station.run_cycles(1000);
  EXPECT_NE(station.get_outcome(1, 0, trigger_cycle).stage, RecordStage::kLost);
}

TEST(Transfer, AnArchiveThatStillReadsTheOthersCatalogKeepsTriggersFromExpiring) {
  const auto station = restart_with_large_catalogs();
  station->route_frame = [&](const RecordStation::Frame& frame, const TestNode& receiver) {
    const bool is_between_archives =
        receiver.role == NodeRole::kArchive && station->nodes.at(frame.get_header().source).role == NodeRole::kArchive;
    // Without data the records stay pending, and the offers keep their transfers from timing out.
    if (frame.get_header().topic == Topic::kRecordChunk &&
        load_value<RecordChunk>(frame.payload.data() + sizeof(FrameHeader)).kind != ChunkKind::kOffer) {
      return std::vector<Cycle>();
    }
    return std::vector<Cycle>{is_between_archives ? 120 : 1};
  };
  const Cycle trigger_cycle = station->close_trigger_contact();
  station->run_cycles(1600);
  ASSERT_EQ(station->get_outcome(0, 0, trigger_cycle).stage, RecordStage::kTriggered);
  EXPECT_EQ(station->not_archived_report_count, 0);
}

TEST(Transfer, CreditsEnforceTheDumpRate) {
  for (const bool is_shaped : {true, false}) {
    RecordStation station(
        {"recorder.dump_rate_mbit_s=1", is_shaped ? "network.shaping=true" : "network.shaping=false"});
    station.run_cycles(kTriggerCycle);
    station.close_trigger_contact();
    EXPECT_TRUE(station.run_until_all(RecordStage::kComplete));
    // 219 frames of 1,530 bytes take 2,681 ms.
    EXPECT_NEAR(station.cycle - kTriggerCycle, is_shaped ? 2750 : 470, 70);
  }
}

TEST(Transfer, WorksWithOneArchiveAndSmallFrames) {
  RecordStation station({"plant.archive_count=1", "network.max_payload_bytes=512", "recorder.sample_rate_hz=4410"});
  station.run_cycles(kTriggerCycle);
  station.close_trigger_contact();
  EXPECT_TRUE(station.run_until_all(RecordStage::kComplete, 500));
  station.run_cycles(300);
  EXPECT_THAT(RecordStation::list_paths(station.get_sensor(0)), IsEmpty());
}

TEST(Retention, KeepsTheNewestRecordsAndNeverTradesACompleteOneForALostOne) {
  RecordStation station({"recorder.retention_count=2"});
  for (int count = 1; count <= 6; ++count) {
    station.run_cycles(1000);
    if (count == 3) RecordStation::crash_node(station.get_sensor(0));
    station.close_trigger_contact();
  }
  for (const bool is_wiped : {false, true}) {
    if (is_wiped) station.restart_with_empty_disk(station.get_archive(0));
    station.run_cycles(4000);
    EXPECT_THAT(RecordStation::list_paths(station.get_archive(0), "records/u01_s1"),
                ElementsAre("records/u01_s1_1000.cfg", "records/u01_s1_1000.dat", "records/u01_s1_2000.cfg",
                            "records/u01_s1_2000.dat"));
    EXPECT_THAT(RecordStation::list_paths(station.get_archive(0), "records/u01_s2"),
                ElementsAre("records/u01_s2_5000.cfg", "records/u01_s2_5000.dat", "records/u01_s2_6000.cfg",
                            "records/u01_s2_6000.dat"));
    EXPECT_NE(station.get_outcome(0, 1, 1000).stage, RecordStage::kLost) << "a deleted record is not a lost one";
    EXPECT_LE(station.get_archive(0).disk.files.at("index.bin").size(), 13 * sizeof(CatalogEntry));
    const int change_count = station.get_archive(0).disk.change_count;
    station.run_cycles(3000);
    EXPECT_EQ(station.get_archive(0).disk.change_count, change_count) << "deleted records are not fetched again";
  }
}

}  // namespace
}  // namespace peerex
