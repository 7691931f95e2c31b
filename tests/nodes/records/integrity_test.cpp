#include <gmock/gmock.h>

#include "nodes/archive/catalog.h"
#include "nodes/sensor/spool_format.h"
#include "tests/nodes/records/record_station.h"

namespace peerex {
namespace {

using TestNode = RecordStation::TestNode;

constexpr Cycle kTriggerCycle = 200;
/// Longer than one pass of the scrubber over three records, and a repair.
constexpr Cycle kScrubCycleCount = 1500;
constexpr const char* kConfigPath = "records/u01_s2_200.cfg";
constexpr const char* kDataPath = "records/u01_s2_200.dat";

class IntegrityTest : public testing::Test {
 protected:
  IntegrityTest() {
    station_.run_cycles(kTriggerCycle);
    station_.close_trigger_contact();
  }

  void finish_dump() {
    ASSERT_TRUE(station_.run_until_all(RecordStage::kComplete));
    station_.run_cycles(300);
    expected_files_ = list_record_files(archive1_);
  }

  static FakeDisk::Files list_record_files(const TestNode& archive) {
    FakeDisk::Files files = archive.disk.files;
    files.erase(std::string(kIndexPath));
    return files;
  }

  std::vector<CatalogEntry> read_index(const TestNode& archive) const {
    const std::vector<std::byte> file = archive.disk.read_file(kIndexPath).value_or(std::vector<std::byte>());
    return decode_entries({reinterpret_cast<const char*>(file.data()), file.size()}, station_.plant.layout);
  }

  /// Rewrites the archive's index in version 1.
  void downgrade_index(TestNode& archive) const {
    std::vector<std::byte> file;
    for (CatalogEntry entry : read_index(archive)) {
      entry.version = 1;
      entry.entry_crc = compute_crc32c(get_bytes(entry).first(kLegacyEntryBytes).subspan(sizeof entry.entry_crc));
      std::ranges::copy(get_bytes(entry).first(kLegacyEntryBytes), std::back_inserter(file));
    }
    archive.disk.files.at(std::string(kIndexPath)) = file;
  }

  void expect_first_frequency() const {
    const std::vector<std::byte>& config = expected_files_.at(kConfigPath);
    EXPECT_THAT(std::string(reinterpret_cast<const char*>(config.data()), config.size()),
                testing::HasSubstr("\r\n50\r\n"));
  }

  void restart_with_other_ratings() {
    station_.plant.frequency_hz = 60;
    station_.plant.units[0].generator.rating_mva = 150;
    station_.restart_plant(station_.cycle + 1);
  }

  RecordStation station_{{"generator.rating_mva=100", "generator.rated_voltage_kv=13.8"}};
  TestNode& archive1_ = station_.get_archive(0);
  TestNode& archive2_ = station_.get_archive(1);
  FakeDisk::Files expected_files_;
};

TEST_F(IntegrityTest, AnOutcomeIsConfirmedOnlyAfterItsFirstWriteIsSynced) {
  std::map<RecordKey, std::vector<bool>> confirmations;
  for (int count = 0; count < 1000; ++count) {
    station_.run_cycles(1);
    for (const CatalogEntry& entry : read_index(archive1_)) {
      if (entry.stage == RecordStage::kComplete) confirmations[entry.key].push_back(entry.is_unconfirmed == 0);
    }
  }
  ASSERT_EQ(confirmations.size(), 3);
  for (const auto& [key, states] : confirmations) EXPECT_TRUE(!states.front() && states.back());
}

TEST_F(IntegrityTest, AnUnconfirmedOutcomeIsConfirmedAfterAPowerLoss) {
  const auto has_unconfirmed_entry = [&] {
    return std::ranges::count(read_index(archive1_), 1U, &CatalogEntry::is_unconfirmed) > 0;
  };
  for (int count = 0; count < 1000 && !has_unconfirmed_entry(); ++count) station_.run_cycles(1);
  ASSERT_TRUE(has_unconfirmed_entry());
  RecordStation::crash_node(archive1_);
  station_.boot_node(archive1_);
  finish_dump();
  EXPECT_FALSE(has_unconfirmed_entry());
}

TEST_F(IntegrityTest, ATruncatedConfigIsRewrittenAtBootWithoutTheOtherArchive) {
  finish_dump();
  for (TestNode* archive : {&archive1_, &archive2_}) RecordStation::crash_node(*archive);
  archive1_.disk.files.at(kConfigPath).pop_back();
  station_.boot_node(archive1_);
  station_.run_cycles(90);
  EXPECT_TRUE(list_record_files(archive1_) == expected_files_);
}

TEST_F(IntegrityTest, TheScrubberRepairsAFlippedBitInEitherFile) {
  finish_dump();
  for (const char* path : {kConfigPath, kDataPath}) {
    archive1_.disk.files.at(path)[50] ^= std::byte{1};
    bool has_raised_alarm = false;
    for (int count = 0; count < kScrubCycleCount; ++count) {
      station_.run_cycles(1);
      has_raised_alarm |= archive1_.alarms.contains({Alarm::kStoreDamaged, archive1_.id});
    }
    EXPECT_TRUE(list_record_files(archive1_) == expected_files_) << path;
    EXPECT_EQ(has_raised_alarm, path == kDataPath);
    EXPECT_FALSE(archive1_.alarms.contains({Alarm::kStoreDamaged, archive1_.id}));
  }
  EXPECT_EQ(station_.lost_report_count, 0);
}

TEST_F(IntegrityTest, AReadErrorDiscardsNoRecord) {
  finish_dump();
  RecordStation::crash_node(archive2_);
  for (int count = 0; count < kScrubCycleCount; ++count) {
    archive1_.disk.failing_request_number = archive1_.disk.request_count;
    station_.run_cycles(1);
  }
  EXPECT_TRUE(archive1_.alarms.contains({Alarm::kDiskError, archive1_.id}));
  EXPECT_TRUE(list_record_files(archive1_) == expected_files_);
  EXPECT_EQ(station_.lost_report_count, 0);
}

TEST_F(IntegrityTest, TemporarilyMissingFilesRaiseAnAlarmAndDiscardNoRecord) {
  finish_dump();
  const std::vector<CatalogEntry> expected_entries = read_index(archive1_);
  // The files vanish before the scrubber's first read of a record, and between its two reads.
  for (const Cycle delay_cycles : {0, 50, 100}) {
    station_.run_cycles(delay_cycles);
    for (TestNode* archive : {&archive1_, &archive2_}) {
      for (const auto& [path, content] : expected_files_) archive->disk.files.erase(path);
    }
    station_.run_cycles(kScrubCycleCount);
    for (TestNode* archive : {&archive1_, &archive2_}) {
      EXPECT_TRUE(archive->alarms.contains({Alarm::kStoreDamaged, archive->id}));
      EXPECT_TRUE(list_record_files(*archive).empty());
      archive->disk.files.insert(expected_files_.begin(), expected_files_.end());
    }
    station_.run_cycles(kScrubCycleCount);
    EXPECT_FALSE(archive1_.alarms.contains({Alarm::kStoreDamaged, archive1_.id}));
  }
  EXPECT_TRUE(read_index(archive1_) == expected_entries);
  for (TestNode* archive : {&archive1_, &archive2_}) EXPECT_TRUE(list_record_files(*archive) == expected_files_);
  EXPECT_EQ(station_.lost_report_count, 0);
}

TEST_F(IntegrityTest, AMissingDataFileIsFetchedFromTheOtherArchive) {
  finish_dump();
  for (const char* path : {kConfigPath, kDataPath}) archive1_.disk.files.erase(path);
  station_.run_cycles(2 * kScrubCycleCount);
  EXPECT_TRUE(list_record_files(archive1_) == expected_files_);
  EXPECT_FALSE(archive1_.alarms.contains({Alarm::kStoreDamaged, archive1_.id}));
  EXPECT_EQ(station_.lost_report_count, 0);
}

TEST_F(IntegrityTest, ACopiedLossOfAnEarlierRunRaisesNoAlarm) {
  TestNode& sensor = station_.get_sensor(0);
  station_.run_cycles(100);
  station_.restart_with_empty_disk(sensor);
  station_.run_cycles(kScrubCycleCount);
  ASSERT_TRUE(archive1_.alarms.contains({Alarm::kRecordLost, sensor.id}));
  station_.restart_plant(station_.cycle + 1);
  station_.restart_with_empty_disk(archive1_);
  station_.run_cycles(kScrubCycleCount);
  ASSERT_EQ(station_.get_outcome(0, 0, kTriggerCycle).stage, RecordStage::kLost);
  EXPECT_FALSE(archive1_.alarms.contains({Alarm::kRecordLost, sensor.id}));
}

TEST(RecordLostAlarm, StaysEndedAfterABootWhateverTheOrderOfTheIndex) {
  RecordStation station;
  TestNode& archive = station.get_archive(0);
  TestNode& sensor = station.get_sensor(0);
  station.close_trigger_contact();
  station.run_cycles(100);
  station.restart_with_empty_disk(sensor);
  station.run_cycles(1000);
  ASSERT_TRUE(archive.alarms.contains({Alarm::kRecordLost, sensor.id}));
  station.close_trigger_contact();
  station.run_cycles(1000);
  RecordStation::crash_node(archive);
  std::vector<std::byte>& index = archive.disk.files.at(std::string(kIndexPath));
  std::ranges::rotate(index, index.begin() + std::ssize(index) / 2);
  station.boot_node(archive);
  station.run_cycles(100);
  EXPECT_FALSE(archive.alarms.contains({Alarm::kRecordLost, sensor.id}));
}

TEST_F(IntegrityTest, ARepairDoesNotWaitForTheTimeoutOfASilentSensor) {
  finish_dump();
  RecordStation::crash_node(station_.get_sensor(0));
  station_.close_trigger_contact();
  station_.run_cycles(50);
  station_.restart_with_empty_disk(archive1_);
  station_.run_cycles(600);
  EXPECT_EQ(station_.get_outcome(0, 0, kTriggerCycle).stage, RecordStage::kComplete);
}

TEST(Repair, DoesNotWaitForTheEndOfACapture) {
  RecordStation station({"recorder.post_trigger_ms=3000"});
  station.run_cycles(kTriggerCycle);
  station.close_trigger_contact();
  station.run_cycles(3500);
  station.close_trigger_contact();
  station.run_cycles(100);
  station.restart_with_empty_disk(station.get_archive(0));
  station.run_cycles(1500);
  EXPECT_EQ(station.get_outcome(0, 0, kTriggerCycle).stage, RecordStage::kComplete);
}

TEST(Repair, KeepsItsProgressWhenItsSensorHasANewRecord) {
  // The three records take 2,681 ms at this rate.
  RecordStation station({"recorder.dump_rate_mbit_s=1"});
  station.run_cycles(kTriggerCycle);
  station.close_trigger_contact();
  station.run_cycles(3500);
  station.restart_with_empty_disk(station.get_archive(0));
  station.run_cycles(2400);
  station.close_trigger_contact();
  station.run_cycles(1000);
  EXPECT_EQ(station.get_outcome(0, 0, kTriggerCycle).stage, RecordStage::kComplete);
}

TEST_F(IntegrityTest, ARepairKeepsTheSettingsOfTheTrigger) {
  finish_dump();
  restart_with_other_ratings();
  station_.restart_with_empty_disk(archive1_);
  station_.run_cycles(kScrubCycleCount);
  EXPECT_TRUE(list_record_files(archive1_) == expected_files_);
}

TEST_F(IntegrityTest, ASpooledRecordKeepsTheSettingsOfTheTrigger) {
  station_.run_cycles(50);
  for (TestNode* archive : {&archive1_, &archive2_}) RecordStation::crash_node(*archive);
  // Only the second archive knows the trigger.
  archive1_.disk.files.clear();
  station_.run_cycles(500);
  restart_with_other_ratings();
  finish_dump();
  expect_first_frequency();
}

TEST_F(IntegrityTest, ASpooledRecordThatNoArchiveKnewKeepsTheSettingsOfTheTrigger) {
  for (TestNode* archive : {&archive1_, &archive2_}) RecordStation::crash_node(*archive);
  station_.run_cycles(500);
  restart_with_other_ratings();
  finish_dump();
  expect_first_frequency();
}

TEST_F(IntegrityTest, ASpoolOfVersion1IsUploaded) {
  for (TestNode* archive : {&archive1_, &archive2_}) RecordStation::crash_node(*archive);
  station_.run_cycles(500);
  std::vector<std::byte>& file = station_.get_sensor(1).disk.files.begin()->second;
  std::vector<std::byte> legacy_file;
  for (ByteView unread = file; !unread.empty();) {
    auto header = load_value<SpoolHeader>(unread.data());
    header.version = 1;
    header = seal_spool_header(header);
    const ByteView samples = unread.subspan(sizeof header, header.sample_count * sizeof(WaveformSample));
    std::ranges::copy(get_bytes(header).first(80), std::back_inserter(legacy_file));
    std::ranges::copy(samples, std::back_inserter(legacy_file));
    unread = unread.subspan(sizeof header + samples.size());
  }
  file = legacy_file;
  station_.restart_plant(station_.cycle + 1);
  finish_dump();
  expect_first_frequency();
}

TEST_F(IntegrityTest, AnIndexOfVersion1IsMigratedWhereverAPowerLossInterruptsThat) {
  finish_dump();
  restart_with_other_ratings();
  for (int cycle_count = 0; cycle_count < 60; cycle_count += 5) {
    RecordStation::crash_node(archive1_);
    downgrade_index(archive1_);
    station_.boot_node(archive1_);
    station_.run_cycles(cycle_count);
    RecordStation::crash_node(archive1_);
    station_.boot_node(archive1_);
    station_.run_cycles(100);
    const std::vector<CatalogEntry> entries = read_index(archive1_);
    ASSERT_EQ(entries.size(), 3);
    for (const CatalogEntry& entry : entries) {
      EXPECT_EQ(entry.stage, RecordStage::kComplete);
      EXPECT_EQ(entry.settings.frequency_hz, 50);
      EXPECT_EQ(entry.settings.sensor_count, 3);
    }
  }
  station_.restart_with_empty_disk(archive2_);
  station_.run_cycles(kScrubCycleCount);
  for (TestNode* archive : {&archive1_, &archive2_}) EXPECT_TRUE(list_record_files(*archive) == expected_files_);
}

TEST_F(IntegrityTest, AnIntactDataFileOutlivesTheLossOfEveryConfigFile) {
  finish_dump();
  for (const bool is_version_1 : {false, true}) {
    for (TestNode* archive : {&archive1_, &archive2_}) {
      RecordStation::crash_node(*archive);
      if (is_version_1) downgrade_index(*archive);
      archive->disk.files.erase("records/u01_s1_200.cfg");
      archive->disk.files.at(kConfigPath)[0] ^= std::byte{1};
    }
    // With version 1, only the third record has the ratings.
    restart_with_other_ratings();
    station_.run_cycles(kScrubCycleCount);
    for (TestNode* archive : {&archive1_, &archive2_}) EXPECT_TRUE(list_record_files(*archive) == expected_files_);
  }
  EXPECT_EQ(station_.lost_report_count, 0);
}

TEST_F(IntegrityTest, ADataFileThatIsDamagedBetweenRunsRaisesAnAlarmAndIsLostAsDiskError) {
  finish_dump();
  for (TestNode* archive : {&archive1_, &archive2_}) {
    RecordStation::crash_node(*archive);
    archive->disk.files.at(kDataPath).pop_back();
  }
  station_.boot_node(archive1_);
  station_.run_cycles(2);
  EXPECT_TRUE(archive1_.alarms.contains({Alarm::kStoreDamaged, archive1_.id}));
  station_.restart_plant(station_.cycle + 1);
  station_.run_cycles(kScrubCycleCount);
  for (const int archive : {0, 1})
    EXPECT_EQ(station_.get_outcome(archive, 1, kTriggerCycle).reason, RecordLossReason::kDiskError);
}

TEST_F(IntegrityTest, AStalledDiskRaisesAnAlarmUntilItCompletesARequest) {
  const std::array nodes{&archive1_, &station_.get_sensor(0)};
  for (TestNode* node : nodes) node->disk.extra_delay_cycles = 2000;
  station_.run_cycles(1000);
  for (TestNode* node : nodes) {
    EXPECT_TRUE(node->alarms.contains({Alarm::kDiskError, node->id}));
    node->disk.extra_delay_cycles = 0;
  }
  station_.run_cycles(2500);
  for (TestNode* node : nodes) EXPECT_FALSE(node->alarms.contains({Alarm::kDiskError, node->id}));
}

TEST_F(IntegrityTest, AHigherRetentionCountListsNoDeletedRecordAsLost) {
  station_.plant.recorder.retention_count = 1;
  station_.run_cycles(1000);
  station_.restart_plant(station_.cycle + 1);
  station_.run_cycles(kTriggerCycle);
  station_.close_trigger_contact();
  // The first sensor loses its second record, and so keeps its first.
  station_.run_cycles(100);
  station_.restart_with_empty_disk(station_.get_sensor(0));
  station_.run_cycles(kScrubCycleCount);
  ASSERT_EQ(read_index(archive1_).size(), 4);
  station_.plant.recorder.retention_count = 0;
  station_.restart_plant(station_.cycle + 1);
  station_.restart_with_empty_disk(archive2_);
  station_.run_cycles(kScrubCycleCount);
  for (TestNode* archive : {&archive1_, &archive2_}) EXPECT_EQ(read_index(*archive).size(), 4);
}

TEST(ComtradeConfig, ParsesForACycleThatIsNoWholeNumberOfMicroseconds) {
  const RecordExtent extent{0, 999'921'875, 10, 12'800};
  for (const TimeNs phase_ns : {0, 300, 34'722}) {
    const RecordSettings settings{.frequency_hz = 60, .cycle_ns = 1'388'889, .phase_ns = phase_ns};
    for (Cycle offset = 0; offset < 1000; ++offset) {
      const RecordKey key{.trigger_cycle = 1'301'658'096'000 + offset};
      const std::string text = format_comtrade_config(settings, key, extent, 10, false);
      ASSERT_TRUE(parse_comtrade_config(text, key, extent, settings.cycle_ns)) << text;
    }
  }
}

TEST(ComtradeConfig, ParsesForEveryPhaseAndRefusesEveryPrefix) {
  const RecordKey key{.unit = 1, .trigger_cycle = 1'801'658'096'999};
  const RecordExtent extent{0, 999'921'875, 10, 12'800};
  RecordSettings settings{.frequency_hz = 60, .voltage_scale_kv = 1e-3 / 3, .cycle_ns = kMillisecond};
  std::string text;
  for (; settings.phase_ns < kMillisecond; settings.phase_ns += 997) {
    text = format_comtrade_config(settings, key, extent, 10, false);
    ASSERT_TRUE(parse_comtrade_config(text, key, extent, kMillisecond)) << text;
  }
  for (std::size_t size = 0; size < text.size(); ++size)
    EXPECT_FALSE(parse_comtrade_config(text.substr(0, size), key, extent, kMillisecond)) << size;
}

}  // namespace
}  // namespace peerex
