#include "nodes/gateway/request_id_log.h"

#include <gtest/gtest.h>

#include "core/state_archive.h"

namespace peerex {
namespace {

constexpr std::size_t kSmallCapacity = 8;

/// Keys of different indices collide in the log's buckets.
std::uint64_t make_key(std::uint64_t index) { return index << 32 | index % 2; }

void add_ids(RequestIdLog& log, std::uint64_t first_index, std::uint64_t end_index) {
  for (std::uint64_t index = first_index; index < end_index; ++index)
    log.add_record(make_key(index), index, RequestIdRecord::kQueued, index);
}

std::vector<std::uint64_t> list_known_indices(const RequestIdLog& log) {
  std::vector<std::uint64_t> indices;
  for (std::uint64_t index = 0; index < 100; ++index) {
    if (log.find_record(make_key(index)) != nullptr) indices.push_back(index);
  }
  return indices;
}

void copy_records(const RequestIdLog& source, RequestIdLog& destination) {
  for (std::uint64_t position = source.get_begin(); position < source.get_end(); ++position)
    destination.merge_record(source.get_slot(position));
}

TEST(RequestIdLog, KeepsTheIdsOf24HoursAt20RequestsPerSecondInABoundedFile) {
  constexpr std::uint64_t kIdsPerDay = std::uint64_t{24} * 3600 * 20;
  constexpr std::uint64_t kIdCount = RequestIdLog::kCapacity + 1000;
  RequestIdLog log;
  for (std::uint64_t index = 0; index < kIdCount; ++index) {
    log.add_record(mix_bits(index), index, RequestIdRecord::kQueued, 0);
  }
  const std::vector<std::byte> file = log.encode_slots(0, RequestIdLog::kCapacity);
  EXPECT_EQ(file.size(), 64 << 20);
  const RequestIdLog loaded_log(file);
  for (std::uint64_t index = kIdCount - kIdsPerDay; index < kIdCount; index += 997) {
    ASSERT_NE(loaded_log.find_record(mix_bits(index)), nullptr);
    ASSERT_EQ(loaded_log.find_record(mix_bits(index))->version, index);
    ASSERT_EQ(loaded_log.find_record(mix_bits(index + kIdCount)), nullptr);
  }
  EXPECT_EQ(loaded_log.find_record(mix_bits(999)), nullptr);
}

TEST(RequestIdLog, KeepsTheLowestVersionAndAllFlagsOfAnId) {
  RequestIdLog log;
  log.add_record(1, 50, RequestIdRecord::kUnknown, 0);
  log.add_record(1, 70, RequestIdRecord::kQueued, 0);
  log.add_record(1, 60, RequestIdRecord::kUnknown, 0);
  EXPECT_EQ(log.find_record(1)->version, 50);
  EXPECT_EQ(log.find_record(1)->flags, RequestIdRecord::kQueued | RequestIdRecord::kUnknown);
  EXPECT_EQ(log.get_end(), 2);
}

TEST(RequestIdLog, LoadsTheIntactRecordsOfAWrappedFileAndContinuesAfterTheNewest) {
  RequestIdLog log({}, kSmallCapacity);
  add_ids(log, 0, 19);
  std::vector<std::byte> file = log.encode_slots(0, kSmallCapacity);
  file[13 % kSmallCapacity * sizeof(RequestIdRecord) + 9] ^= std::byte{1};
  RequestIdLog loaded_log(file, kSmallCapacity);
  add_ids(loaded_log, 19, 20);
  EXPECT_EQ(list_known_indices(loaded_log), (std::vector<std::uint64_t>{12, 14, 15, 16, 17, 18, 19}));

  RequestIdLog restored_log({}, kSmallCapacity);
  load_state_bytes(save_state_bytes(loaded_log), restored_log);
  EXPECT_EQ(restored_log.get_end(), 20);
  EXPECT_EQ(list_known_indices(restored_log), list_known_indices(loaded_log));
}

TEST(RequestIdLog, LoadsATruncatedFile) {
  RequestIdLog log({}, kSmallCapacity);
  add_ids(log, 0, 10);
  std::vector<std::byte> file = log.encode_slots(0, kSmallCapacity);
  file.resize(3 * sizeof(RequestIdRecord) + 5);
  EXPECT_EQ(list_known_indices(RequestIdLog(file, kSmallCapacity)), (std::vector<std::uint64_t>{2, 8, 9}));
}

TEST(RequestIdLog, OldLogOfAPeerEvictsNoNewerRecord) {
  RequestIdLog old_log({}, kSmallCapacity);
  RequestIdLog new_log({}, kSmallCapacity);
  add_ids(old_log, 0, 8);
  add_ids(new_log, 0, 13);
  const std::vector<std::uint64_t> expected_indices = list_known_indices(new_log);
  copy_records(old_log, new_log);
  copy_records(new_log, old_log);
  copy_records(old_log, new_log);
  EXPECT_EQ(new_log.get_end(), 13);
  EXPECT_EQ(list_known_indices(new_log), expected_indices);
  EXPECT_EQ(list_known_indices(old_log), expected_indices);
}

TEST(RequestIdLog, FullLogKeepsTheNewestIdsInWhateverOrderItCopiedThem) {
  constexpr std::uint64_t kCapacity = 256;
  constexpr std::uint64_t kRecentCount = 8;
  RequestIdLog peer_log({}, kCapacity);
  add_ids(peer_log, 1, kCapacity + 1);
  RequestIdLog log({}, kCapacity);
  std::uint64_t next_index = kCapacity + 1;
  for (std::uint64_t count = 0; count < kCapacity; ++count) {
    log.merge_record(peer_log.get_slot((count + kCapacity - kRecentCount) % kCapacity));
    if (count % 50 != 0) continue;
    add_ids(log, next_index, next_index + 1);
    ++next_index;
  }
  for (; next_index < 3 * kCapacity; ++next_index) {
    if (next_index % 100 == 0) log = RequestIdLog(log.encode_slots(0, kCapacity), kCapacity);
    add_ids(log, next_index, next_index + 1);
    for (std::uint64_t age = 0; age < kCapacity * 7 / 8; ++age)
      ASSERT_NE(log.find_record(make_key(next_index - age)), nullptr) << "id " << next_index << ", age " << age;
  }
}

TEST(RequestIdLog, OutdatedRecordThatIsOutOfOrderDoesNotHideItsSuccessor) {
  RequestIdLog log({}, kSmallCapacity);
  log.merge_record({.key = make_key(50), .version = 9, .sequence = 50});
  for (std::uint64_t index = 1; index < 7; ++index) log.merge_record({.key = make_key(index), .sequence = index});
  log.merge_record({.key = make_key(50), .version = 0, .sequence = 50});
  log.merge_record({.key = make_key(7), .sequence = 7});
  EXPECT_EQ(log.find_record(make_key(50))->version, 0);
  EXPECT_EQ(list_known_indices(log), (std::vector<std::uint64_t>{1, 2, 3, 4, 5, 6, 7, 50}));
}

}  // namespace
}  // namespace peerex
