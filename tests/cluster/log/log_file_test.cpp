#include "cluster/log/log_file.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/agreement/agreement_file.h"
#include "core/error.h"
#include "core/temporary_directory.h"

namespace peerex {
namespace {

using testing::ElementsAre;
using enum ReplicaStatus;

class LogFileTest : public testing::Test {
 protected:
  LogFileTest() {
    file.store_record({{.status = kCurrent}, {5, 77, {"first", "replaced"}}, true});
    file.store_record({{.promised_epoch = 2, .status = kCurrent}, {6, 0, {"second"}}});
    file.store_record({{.promised_epoch = 3, .status = kCurrent}, {7, 0, {"third"}}});
  }

  void damage_entry(std::string_view entry) const {
    std::string bytes = read_file(path);
    ++bytes.at(bytes.find(entry));
    replace_file(path, bytes);
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "log";
  LogFile file{path, 1};
};

TEST_F(LogFileTest, LaterRecordsReplaceTheSuffix) {
  const LogRecord sum = file.load_records();
  EXPECT_EQ(sum.header.promised_epoch, 3);
  EXPECT_EQ(sum.header.status, kCurrent);
  EXPECT_EQ(std::pair(sum.suffix.first_index, sum.suffix.checksum), std::pair(5UL, 77UL));
  EXPECT_THAT(sum.suffix.entries, ElementsAre("first", "second", "third"));
}

TEST_F(LogFileTest, GrowsAndShrinks) {
  for (std::uint64_t index = 8; index < 20; ++index) file.store_record({{}, {index, 0, {std::string(5000, 'x')}}});
  EXPECT_EQ(file.load_records().suffix.entries.size(), 15);
  file.store_record({{}, {19, 0, {"last"}}, true});
  EXPECT_THAT(file.load_records().suffix.entries, ElementsAre("last"));
  EXPECT_LT(file_size(path), 10'000);
}

TEST_F(LogFileTest, IncompleteLastRecordIsDropped) {
  damage_entry("third");
  EXPECT_THAT(file.load_records().suffix.entries, ElementsAre("first", "second"));
  EXPECT_EQ(file.load_records().header.status, kCurrent);
}

TEST_F(LogFileTest, DamagedEarlierRecordMakesTheDiskOld) {
  damage_entry("second");
  EXPECT_EQ(file.load_records().header.status, kMissing);
}

TEST_F(LogFileTest, OnlyTheLastStoredStateIsCurrentAndNoneAfterAReboot) {
  const std::uint64_t identifier = draw_incarnation();
  const VolatileChecksum checksum(identifier, "a", "log");
  LogFile checked_file(path, 1, checksum);
  const auto load_status = [&] { return checked_file.load_records().header.status; };
  checked_file.store_record({{.promised_epoch = 1, .status = kCurrent}, {}, true});
  const std::string snapshot = read_file(path);
  checked_file.store_record({{.promised_epoch = 2, .status = kCurrent}});
  const std::string content = read_file(path);
  EXPECT_EQ(load_status(), kCurrent);

  replace_file(path, snapshot);
  EXPECT_EQ(load_status(), kUnverified);
  replace_file(path, content);
  EXPECT_THROW(checksum.store_state({}, [] { throw std::runtime_error("crash"); }), std::runtime_error);
  EXPECT_EQ(load_status(), kCurrent);

  EXPECT_TRUE(std::filesystem::remove(fmt::format("/dev/shm/peerex-{:016x}-a-log", identifier)));
  EXPECT_EQ(load_status(), kUnverified);
}

TEST_F(LogFileTest, KeepsTheBranchIndicesAndOnlyItsOwnerMayReadIt) {
  file.store_record({{}, {8}, false, {3, 7}});
  EXPECT_THAT(file.load_records().branch_indices, ElementsAre(3, 7));
  EXPECT_EQ(status(path).permissions(), std::filesystem::perms(0600));
}

TEST_F(LogFileTest, HasVersion1UntilARecordNeedsVersion2) {
  constexpr std::size_t kVersionOffset = 16;
  file.store_record({{.gap_index = 7}, {8}, false, {7}});
  EXPECT_EQ(read_file(path).at(kVersionOffset), 1);
  EXPECT_THAT(file.load_records().branch_indices, ElementsAre(7));
  file.store_record({{.gap_index = 8}, {8, 0, {"fourth"}}, false, {7}});
  file.store_record({{.gap_index = 8}, {9, 0, {"fifth"}}, false, {8}});
  EXPECT_EQ(read_file(path).at(kVersionOffset), 2);
  EXPECT_THAT(file.load_records().suffix.entries, ElementsAre("first", "second", "third", "fourth", "fifth"));
}

TEST_F(LogFileTest, DamagedFileIsNotConvertedToVersion2) {
  damage_entry("second");
  EXPECT_THROW(file.store_record({{}, {8}, false, {3}}), std::system_error);
}

TEST_F(LogFileTest, Version1OpensWholeAndItsLostHostRefusesTheTruncatedLogOfTheOthers) {
  constexpr std::uint64_t kIdentifier = 0x7ccd7fc35a298fa5;
  const std::filesystem::path fixtures = PEEREX_SOURCE_DIRECTORY "/tests/system/fixtures/replication_version_1";
  const LogRecord lost = LogFile(fixtures / "log_of_lost_host", kIdentifier).load_records();
  const LogRecord continued = LogFile(fixtures / "log_after_declaration", kIdentifier).load_records();
  for (const LogRecord& record : {lost, continued}) {
    EXPECT_EQ(record.header.status, kCurrent);
    EXPECT_EQ(record.suffix.entries.size(), record.header.position.end.index);
  }
  EXPECT_THAT(lost.suffix.entries, testing::Contains(testing::HasSubstr("setpoint")));
  EXPECT_THAT(continued.branch_indices, ElementsAre(continued.header.gap_index));

  ReplicatedLog log({.quorum = {3}, .incarnation = 1, .send_message = [](const HostSet&, const LogMessage&) {}}, lost);
  LogMessage message{.header = continued.header, .first_index = lost.header.position.end.index + 1};
  message.branch_indices = continued.branch_indices;
  EXPECT_THROW(log.receive_message(2, message, 0), InputError);
}

TEST_F(LogFileTest, FileOfAnotherPlantCountsAsAbsent) {
  EXPECT_EQ(LogFile(path, 2).load_records().header.status, kMissing);
  EXPECT_THAT(LogFile(path, 2).load_records().suffix.entries, ElementsAre());
}

}  // namespace
}  // namespace peerex
