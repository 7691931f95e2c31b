#include <gmock/gmock.h>

#include "checkpoint/checkpoint_directory.h"
#include "core/file.h"
#include "core/temporary_directory.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

StateBytes make_large_content(int fill_value) {
  return StateBytes(SavedFile::kMaxInlineBytes + 1, static_cast<std::byte>(fill_value));
}

/// One node has a small file, a large one that never changes, and a large one that depends on the time.
Checkpoint make_checkpoint(int time_s, const std::shared_ptr<ContentStore>& contents) {
  const SavedFiles files{save_file("store", StateBytes(3, std::byte{7}), *contents),
                         save_file("record", make_large_content(0), *contents),
                         save_file("spool", make_large_content(time_s), *contents)};
  return {.time_ns = time_s * kSecond,
          .sections = {{"empty", {}}, {"state", StateBytes(100, static_cast<std::byte>(time_s))}},
          .disks = make_saved_disks({files}),
          .contents = contents};
}

TEST(CheckpointFormat, RejectsEveryTruncationAndEveryChangedByte) {
  StateBytes bytes = encode_checkpoint(make_checkpoint(1, std::make_shared<MemoryContentStore>()));
  EXPECT_EQ(decode_checkpoint(bytes).sections.at("state"), StateBytes(100, std::byte{1}));
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    EXPECT_THROW(std::ignore = decode_checkpoint(ByteView(bytes).first(index)), StateError) << index;
    bytes[index] ^= std::byte{0x10};
    EXPECT_THROW(std::ignore = decode_checkpoint(bytes), StateError) << index;
    bytes[index] ^= std::byte{0x10};
  }
}

TEST(CheckpointFormat, NamesTheOtherProgram) {
  constexpr std::size_t kPrefixSize = 32;
  StateBytes bytes = encode_checkpoint({});
  bytes[kPrefixSize + sizeof(std::uint64_t)] = std::byte{'X'};
  const ContentId id = compute_content_id(ByteView(bytes).subspan(kPrefixSize, load_value<std::uint64_t>(&bytes[8])));
  std::memcpy(&bytes[16], &id, sizeof id);
  EXPECT_THAT([&] { std::ignore = decode_checkpoint(bytes); },
              ThrowsMessage<ForeignCheckpointError>(HasSubstr("written by \"Xeerex")));
}

class CheckpointDirectoryTest : public testing::Test {
 protected:
  void write_checkpoints(int count) {
    CheckpointDirectory directory(path_, options_);
    for (int time_s = 1; time_s <= count; ++time_s)
      directory.write_checkpoint(make_checkpoint(time_s, directory.open_contents()));
  }
  [[nodiscard]] CheckpointDirectory open_directory() const { return {path_, options_}; }
  [[nodiscard]] std::ptrdiff_t count_contents() const {
    return std::distance(fs::directory_iterator(path_ / "contents"), {});
  }

  TemporaryDirectory temporary_;
  fs::path path_ = temporary_.get_path() / "checkpoints";
  std::vector<std::string> warnings_;
  CheckpointDirectoryOptions options_{.inputs = {{"seed", "1"}, {"plant_file", "abc"}},
                                      .on_warning = [this](const std::string& line) { warnings_.push_back(line); }};
};

TEST_F(CheckpointDirectoryTest, KeepsTheNewestTwoAndOneCopyOfEachOfTheirContents) {
  write_checkpoints(5);
  EXPECT_THAT(open_directory().list_times(), ElementsAre(4 * kSecond, 5 * kSecond));
  EXPECT_EQ(count_contents(), 3);
  const Checkpoint checkpoint = open_directory().read_newest(4 * kSecond).value();
  EXPECT_EQ(read_saved_file(checkpoint.disks.get()[0][2], *checkpoint.contents), make_large_content(4));
  EXPECT_THAT(warnings_, ElementsAre());
}

TEST_F(CheckpointDirectoryTest, SpreadsTheOlderCheckpointsEvenly) {
  options_.max_count = 6;
  write_checkpoints(26);
  const std::vector<TimeNs> times_ns = open_directory().list_times();
  ASSERT_EQ(times_ns.size(), 6U);
  for (TimeNs previous_ns = 0; const TimeNs time_ns : times_ns)
    EXPECT_LE(time_ns - std::exchange(previous_ns, time_ns), 8 * kSecond);
}

TEST_F(CheckpointDirectoryTest, CountsTheContentsOfOlderCheckpointsAgainstTheByteLimit) {
  options_.max_count = 100;
  options_.max_bytes = 7 * SavedFile::kMaxInlineBytes / 2;
  write_checkpoints(6);
  EXPECT_EQ(open_directory().list_times().size(), 4U);
}

TEST_F(CheckpointDirectoryTest, ReportsADamagedFileOrContentAndUsesTheCheckpointBefore) {
  options_.max_count = 3;
  write_checkpoints(3);
  fs::resize_file(open_directory().get_file_path(3 * kSecond), 100);
  replace_file(path_ / "contents" / format_content_id(compute_content_id(make_large_content(2))), "other");
  EXPECT_EQ(open_directory().read_newest().value().time_ns, kSecond);
  EXPECT_THAT(warnings_, ElementsAre(HasSubstr("3000000000.checkpoint is damaged: the state is truncated"),
                                     HasSubstr("has a wrong checksum")));
}

TEST_F(CheckpointDirectoryTest, NamesAChangedInput) {
  write_checkpoints(1);
  options_.inputs["seed"] = "2";
  EXPECT_THAT([&] { std::ignore = open_directory().read_newest(); },
              ThrowsMessage<ForeignCheckpointError>(testing::EndsWith("since the checkpoint: \"seed\"")));
}

TEST_F(CheckpointDirectoryTest, AFailedWriteWarnsAndLeavesOnlyTheEarlierCheckpoints) {
  write_checkpoints(1);
  CheckpointDirectory directory = open_directory();
  directory.write_checkpoint(make_checkpoint(2, directory.open_contents()),
                             [](Checkpoint&) { throw std::runtime_error("no space"); });
  EXPECT_FALSE(directory.wait_for_write());
  EXPECT_THAT(warnings_, ElementsAre("cannot save the checkpoint at 2000.000 ms: no space\n"));
  EXPECT_EQ(directory.read_newest().value().time_ns, kSecond);
  EXPECT_EQ(count_contents(), 2);
}

}  // namespace
}  // namespace peerex
