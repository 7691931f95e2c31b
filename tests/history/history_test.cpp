#include <fcntl.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <thread>

#include "core/random.h"
#include "core/temporary_directory.h"
#include "history/event_file_writer.h"
#include "history/manifest.h"
#include "history/stored_run.h"

namespace peerex {
namespace {

constexpr int kSourceCount = 4;
constexpr std::int64_t kRowCount = 3000;
const Layout kLayout{1, 4, 6, 8, 2, 2};
const RunInfo kRunInfo{.duration_ns = kRowCount};

class RunDirectory : public TemporaryDirectory {
 public:
  RunDirectory() { replace_file(get_path() / "replay.toml", "plant.unit_count = 1"); }
};

WaveformChecksum make_row(int source, std::int64_t index) {
  return {index * index, 13, static_cast<std::uint32_t>(mix_bits(index * kSourceCount + source))};
}

void append_stream(HistoryWriter& writer, int source) {
  for (std::int64_t index = 0; index < kRowCount; ++index) writer.append(source, index, make_row(source, index));
}

std::string write_interleaved(const RunDirectory& directory, const HistoryOptions& options = {}) {
  HistoryWriter writer(directory.get_path(), kLayout, options);
  for (std::int64_t index = 0; index < kRowCount; ++index) {
    for (int source = 0; source < kSourceCount; ++source) writer.append(source, index, make_row(source, index));
  }
  return writer.finish(kRunInfo);
}

bool has_all_rows(const StoredRun& run, TimeInterval window) {
  for (int source = 0; source < kSourceCount; ++source) {
    std::vector<Timed<WaveformChecksum>> expected;
    for (TimeNs index = window.start_ns; index < window.end_ns; ++index)
      expected.push_back({index, make_row(source, index)});
    const auto rows = read_rows<WaveformChecksum>(run.get_history(), source, window);
    if (!std::ranges::equal(std::as_bytes(std::span(rows)), std::as_bytes(std::span(expected)))) return false;
  }
  return true;
}

TEST(BlockCodec, RestoresAnyRowsAndRejectsATruncatedBlock) {
  EXPECT_TRUE(rc::check([] {
    const auto word_count = *rc::gen::inRange<std::size_t>(1, kMaxRowBytes / 8 + 1);
    const auto row_count = *rc::gen::inRange<std::size_t>(1, kMaxBlockRowCount + 1);
    const auto noise_masks =
        *rc::gen::container<std::vector<std::uint64_t>>(word_count, rc::gen::arbitrary<std::uint64_t>());
    const auto stride = *rc::gen::arbitrary<std::uint64_t>();
    std::vector<std::uint64_t> words(word_count * row_count);
    for (std::size_t index = 0; index < words.size(); ++index)
      words[index] = index * stride + (mix_bits(index) & noise_masks[index % word_count]);
    const ByteView block = encode_block(std::as_bytes(std::span(words)), word_count * 8);
    std::vector<std::uint64_t> decoded(words.size());
    RC_ASSERT(decode_block(block, word_count * 8, std::as_writable_bytes(std::span(decoded))));
    RC_ASSERT(decoded == words);
    RC_ASSERT(!decode_block(block.first(block.size() - 1), word_count * 8, std::as_writable_bytes(std::span(decoded))));
  }));
}

TEST(History, ReadsExactlyTheRowsOfAnyWindow) {
  const RunDirectory directory;
  write_interleaved(directory, {.segment_bytes = 10'000});
  const StoredRun run(directory.get_path());
  EXPECT_GT(run.get_history().get_segment_count(), 3);
  EXPECT_TRUE(rc::check([&] {
    const TimeNs start_ns = *rc::gen::inRange<TimeNs>(0, kRowCount);
    RC_ASSERT(has_all_rows(run, {start_ns, *rc::gen::inRange(start_ns, kRowCount + 1)}));
  }));
}

TEST(History, DigestIsIndependentOfThreadsAndSegments) {
  const std::string digest = write_interleaved(RunDirectory());
  for (const bool has_flush_thread : {false, true}) {
    const RunDirectory directory;
    HistoryWriter writer(directory.get_path(), kLayout, {.segment_bytes = 1});
    if (has_flush_thread) writer.start_flush_thread();
    {
      std::vector<std::jthread> threads;
      threads.reserve(kSourceCount);
      for (int source = 0; source < kSourceCount; ++source)
        threads.emplace_back(append_stream, std::ref(writer), source);
    }
    EXPECT_EQ(writer.finish(kRunInfo), digest);
    EXPECT_TRUE(has_all_rows(StoredRun(directory.get_path()), {0, kRowCount}));
  }
}

TEST(History, DigestDependsOnValueTimeAndSource) {
  const auto compute_digest = [](int source, TimeNs time_ns, std::uint32_t value) {
    const RunDirectory directory;
    HistoryWriter writer(directory.get_path(), kLayout);
    writer.append(source, time_ns, DiscoveryObservation{value});
    return writer.finish(kRunInfo);
  };
  EXPECT_EQ(
      std::set({compute_digest(0, 0, 0), compute_digest(1, 0, 0), compute_digest(0, 1, 0), compute_digest(0, 0, 1)})
          .size(),
      4);
}

TEST(History, RetentionBoundsTheFilesAndKeepsAWholeWindow) {
  const RunDirectory directory;
  EXPECT_EQ(write_interleaved(directory, {.segment_bytes = 5'000, .retention_bytes = 15'000}),
            write_interleaved(RunDirectory()));
  std::uintmax_t total_bytes = 0;
  for (const auto& file : std::filesystem::directory_iterator(get_history_directory(directory.get_path())))
    total_bytes += file.file_size();
  EXPECT_LT(total_bytes, 40'000);
  const StoredRun run(directory.get_path());
  EXPECT_GT(run.get_window().start_ns, kRowCount / 3);
  EXPECT_TRUE(has_all_rows(run, run.get_window()));
}

void add_replay_checksum(const RunDirectory& directory) {
  EventFileWriter writer(directory.get_path(), 0, true);
  writer.append_text(read_file(get_event_file_path(directory.get_path(), 0)));
  writer.write_changes();
}

// The writer's destructor writes nothing, so it leaves what a kill leaves.
TEST(History, RecoversEveryRetainedRowOfAnUnfinishedRun) {
  bool is_first_case = true;
  EXPECT_TRUE(rc::check([&] {
    const std::int64_t row_count = *rc::gen::resize(100, rc::gen::inRange<std::int64_t>(1, kRowCount));
    const std::uint64_t retention_bytes = *rc::gen::element(0, 15'000);
    const RunDirectory directory;
    {
      HistoryWriter writer(directory.get_path(), kLayout, {5'000, retention_bytes, true});
      add_replay_checksum(directory);
      for (std::int64_t index = 0; index < row_count; ++index) {
        for (int source = 0; source < kSourceCount; ++source) writer.append(source, index, make_row(source, index));
        writer.append(0, index, EventRow{});
      }
      // The refusal takes kLockTimeout, and does not depend on the rows.
      if (std::exchange(is_first_case, false))
        RC_ASSERT_THROWS_AS(StoredRun(directory.get_path(), UnfinishedRun::kRecover), EvidenceError);
    }
    RC_ASSERT_THROWS_AS(StoredRun(directory.get_path(), UnfinishedRun::kRefuse), EvidenceError);
    const StoredRun run(directory.get_path(), UnfinishedRun::kRecover);
    RC_ASSERT(run.get_damage().empty());
    RC_ASSERT(run.get_window().end_ns == row_count);
    RC_ASSERT(run.get_window().start_ns == 0 || retention_bytes != 0UL);
    RC_ASSERT(has_all_rows(run, run.get_window()));
    RC_ASSERT(std::ssize(read_rows<EventRow>(run.get_history(), 0)) == row_count);
  }));
}

TEST(History, RecoveryRejectsATimeBeyondItsRowCount) {
  const RunDirectory directory;
  {
    HistoryWriter writer(directory.get_path(), kLayout, {.is_recoverable = true});
    for (const TimeNs time_ns : {TimeNs{0}, TimeNs{1} << 57}) writer.append(0, time_ns, make_row(0, 0));
  }
  EXPECT_THROW(StoredRun(directory.get_path(), UnfinishedRun::kRecover), EvidenceError);
}

/// An unfinished history of several segments.
class KilledRun : public testing::Test {
 protected:
  KilledRun() {
    HistoryWriter writer(directory.get_path(), kLayout, {.segment_bytes = 10'000, .is_recoverable = true});
    add_replay_checksum(directory);
    for (std::int64_t index = 0; index < kRowCount; ++index) {
      for (int source = 0; source < kSourceCount; ++source) writer.append(source, index, make_row(source, index));
      writer.append(0, index * kMillisecond, MachineObservation{});
    }
  }

  [[nodiscard]] StoredRun recover_run() const { return StoredRun(directory.get_path(), UnfinishedRun::kRecover); }

  /// Returns whether the only damage message contains `text`, and the recovered rows are correct.
  [[nodiscard]] bool reports_damage(std::string_view text) const {
    const StoredRun run = recover_run();
    for (int source = 0; source < kSourceCount; ++source) {
      const auto rows = read_rows<WaveformChecksum>(run.get_history(), source);
      EXPECT_GT(rows.size(), kRowCount / 2);
      for (const auto& [time_ns, row] : rows)
        EXPECT_TRUE(std::ranges::equal(get_bytes(row), get_bytes(make_row(source, time_ns))));
    }
    return run.get_damage().size() == 1 && run.get_damage()[0].find(text) != std::string::npos;
  }

  [[nodiscard]] bool is_intact() const {
    const StoredRun run = recover_run();
    return run.get_damage().empty() && has_all_rows(run, {0, kRowCount});
  }

  RunDirectory directory;
  std::filesystem::path segment_path = get_history_directory(directory.get_path()) / "main-000001.segment";
  std::filesystem::path index_path = get_index_log_path(segment_path);
  std::filesystem::path buffer_path = get_row_buffer_path(directory.get_path());
};

TEST_F(KilledRun, NamesATruncatedOrDeletedFile) {
  for (const std::filesystem::path& path : {segment_path, index_path, buffer_path}) {
    const std::string content = read_file(path);
    // The last size is a whole number of buffers or index records.
    const std::size_t element_size =
        path == buffer_path ? RowBufferHeader::get_buffer_size(sizeof(Timed<WaveformChecksum>)) : sizeof(IndexRecord);
    for (const std::size_t size : {std::size_t{0}, content.size() / 2 + 1, element_size}) {
      replace_file(path, content.substr(0, size));
      EXPECT_TRUE(reports_damage(path.string() + " is truncated")) << path << size;
    }
    remove(path);
    EXPECT_TRUE(reports_damage(path.string() + " is missing")) << path;
    replace_file(path, content);
  }
  EXPECT_TRUE(is_intact());
}

TEST_F(KilledRun, NamesADeletedReplayChecksum) {
  remove(get_event_checksum_path(directory.get_path(), 0));
  EXPECT_TRUE(reports_damage("replay-checksum.v2 is missing"));
}

TEST_F(KilledRun, NamesAFileWithAnAlteredByte) {
  for (const auto& [path, size] : {std::pair(segment_path, std::size_t{16}),
                                   {index_path, sizeof(IndexRecord)},
                                   {buffer_path, offsetof(RowBufferHeader, initialised_size)}}) {
    const std::string content = read_file(path);
    const FileDescriptor file = open_file(path, O_WRONLY);
    for (std::size_t offset = 0; offset < size; ++offset) {
      write_at(file, offset, get_bytes(static_cast<char>(content[offset] ^ 7)));
      EXPECT_TRUE(reports_damage(path.string() + " ")) << path << offset;
      write_at(file, offset, get_bytes(content[offset]));
    }
  }
}

TEST_F(KilledRun, ReportsABufferedTimeThatHidesLaterRows) {
  write_at(open_file(buffer_path, O_WRONLY), sizeof(RowBufferHeader), get_bytes(kUnusedRowTimeNs));
  EXPECT_TRUE(reports_damage("times out of order"));
}

TEST_F(KilledRun, ReportsASegmentThatWasDeletedWithItsIndex) {
  remove(segment_path);
  remove(index_path);
  EXPECT_TRUE(reports_damage("lacks a segment"));
}

TEST(Recovery, ReportsADeletedNewestSegmentWithoutMachineRows) {
  const RunDirectory directory;
  {
    HistoryWriter writer(directory.get_path(), kLayout, {.is_recoverable = true});
    add_replay_checksum(directory);
    writer.append(0, 0, MachineObservation{});
    for (std::int64_t index = 0; index < kRowCount; ++index) writer.append(0, index, make_row(0, index));
    std::ignore = writer.take_snapshot(0);
  }
  const std::filesystem::path segment_path = get_history_directory(directory.get_path()) / "main-000000.segment";
  EXPECT_TRUE(StoredRun(directory.get_path(), UnfinishedRun::kRecover).get_damage().empty());
  ASSERT_TRUE(remove(segment_path) && remove(get_index_log_path(segment_path)));
  EXPECT_EQ(StoredRun(directory.get_path(), UnfinishedRun::kRecover).get_damage().size(), 1);
}

TEST_F(KilledRun, ReportsEachOfTwoDeletedSegments) {
  for (const std::filesystem::path& path : {segment_path, segment_path.parent_path() / "main-000005.segment"}) {
    ASSERT_TRUE(remove(path));
    remove(get_index_log_path(path));
  }
  const std::string message = recover_run().get_damage()[0];
  EXPECT_NE(message.find("Missing: rows between"), message.rfind("Missing: rows between"));
}

TEST_F(KilledRun, ReportsAMissingSegmentBesideOtherDamage) {
  remove(segment_path);
  remove(index_path);
  write_at(open_file(buffer_path, O_WRONLY), sizeof(RowBufferHeader), get_bytes(kUnusedRowTimeNs));
  EXPECT_TRUE(reports_damage("times out of order"));
  EXPECT_TRUE(reports_damage("Missing: rows between"));
}

TEST_F(KilledRun, ReadsRecoveryFormatVersion1) {
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(segment_path.parent_path())) {
    if (path.extension() != kIndexLogExtension) continue;
    const std::string records = read_file(path);
    std::string log = records.substr(offsetof(IndexRecord, start_ns), sizeof(TimeNs));
    for (std::size_t offset = 0; offset < records.size(); offset += sizeof(IndexRecord))
      log += records.substr(offset, sizeof(BlockEntry));
    replace_file(path, log);
  }
  const auto header = load_value<RowBufferHeader>(reinterpret_cast<const std::byte*>(read_file(buffer_path).data()));
  write_at(open_file(buffer_path, O_WRONLY), 0, get_bytes(RowBufferHeader{1, header.stream_count, header.streams}));
  EXPECT_TRUE(is_intact());
}

TEST(History, KillDuringTheWriteOfABlockLosesNoRow) {
  const RunDirectory directory;
  const std::filesystem::path buffer_path = get_row_buffer_path(directory.get_path());
  const auto index_path = get_index_log_path(get_history_directory(directory.get_path()) / "main-000000.segment");
  std::string full_buffers;
  std::int64_t row_count = -1;
  for (HistoryWriter writer(directory.get_path(), kLayout, {.is_recoverable = true}); !exists(index_path);
       ++row_count) {
    full_buffers = read_file(buffer_path);
    writer.append(0, row_count + 1, make_row(0, row_count + 1));
  }
  add_replay_checksum(directory);
  const auto expect_all_rows = [&] {
    const StoredRun run(directory.get_path(), UnfinishedRun::kRecover);
    EXPECT_EQ(run.get_damage(), std::vector<std::string>());
    EXPECT_EQ(std::ssize(read_rows<WaveformChecksum>(run.get_history(), 0)), row_count);
  };
  // The kill comes while the rows are being marked unused, before that, and before the block is logged.
  replace_file(buffer_path, full_buffers);
  write_at(open_file(buffer_path, O_WRONLY), sizeof(RowBufferHeader), get_bytes(kUnusedRowTimeNs));
  expect_all_rows();
  replace_file(buffer_path, full_buffers);
  expect_all_rows();
  resize_file(index_path, 0);
  expect_all_rows();
}

TEST(History, FinishDeletesTheRecoveryFiles) {
  const RunDirectory directory;
  EXPECT_EQ(write_interleaved(directory, {.is_recoverable = true}), write_interleaved(RunDirectory()));
  EXPECT_FALSE(StoredRun(directory.get_path(), UnfinishedRun::kRecover).is_recovered());
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(get_history_directory(directory.get_path()))), 4);
}

TEST(History, RejectsDescendingTimes) {
  const RunDirectory directory;
  HistoryWriter writer(directory.get_path(), kLayout);
  for (const TimeNs time_ns : {5, 4}) writer.append(0, time_ns, EventRow{});
  writer.finish(kRunInfo);
  EXPECT_THROW(std::ignore = read_rows<EventRow>(StoredRun(directory.get_path()).get_history(), 0), EvidenceError);
}

TEST(History, RejectsAnUnfinishedRun) {
  const RunDirectory directory;
  HistoryWriter writer(directory.get_path(), kLayout);
  append_stream(writer, 0);
  EXPECT_THROW(StoredRun{directory.get_path()}, EvidenceError);
}

TEST(History, RejectsAnotherFormatVersion) {
  const RunDirectory directory;
  write_interleaved(directory);
  const std::filesystem::path history = get_history_directory(directory.get_path());
  auto manifest = nlohmann::json::parse(read_file(history / "manifest.json"));
  manifest["format_version"] = kHistoryFormatVersion + 1;
  replace_file(history / "manifest.json", manifest.dump());
  replace_file(history / "manifest.xxh128", compute_checksum_text(manifest.dump()));
  EXPECT_THROW(StoredRun{directory.get_path()}, EvidenceError);
}

}  // namespace
}  // namespace peerex
