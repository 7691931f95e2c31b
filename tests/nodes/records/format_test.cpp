#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "config/scenario.h"
#include "core/random.h"
#include "nodes/archive/catalog.h"
#include "nodes/archive/receive_window.h"
#include "nodes/records/send_window.h"
#include "nodes/sensor/record_timing.h"
#include "nodes/sensor/sample_ring.h"
#include "nodes/sensor/spool_format.h"
#include "tests/nodes/records/fake_disk.h"

namespace peerex {
namespace {

using Samples = std::vector<WaveformSample>;

const PlantConfig& get_reference_plant() {
  static const PlantConfig plant = parse_scenario("").plant;
  return plant;
}

Samples make_samples(std::int64_t first_index, std::size_t count) {
  Samples samples(count);
  for (WaveformSample& sample : samples) sample[0] = static_cast<std::int16_t>(first_index++);
  return samples;
}

TEST(Comtrade, ConfigHasCrlfDayFirstDatesAndADeclaredRate) {
  const PlantConfig& plant = get_reference_plant();
  // 12:34:56.500 on 3 February 2027; u02 samples 25 µs into the cycle, and its next sample is 78.125 µs into it.
  const RecordKey key{.unit = 1, .sensor_index = 2, .trigger_cycle = 1'801'658'096'500};
  EXPECT_EQ(format_comtrade_config(get_record_settings(plant, 1), key, RecordTiming(plant, 1).get_extent(1500), 38'400,
                                   false),
            "peerex,u02.s3,2013\r\n"
            "8,8A,0D\r\n"
            "1,Va,A,stator,pu,0.0001,0,0,-32767,32767,1,1,P\r\n"
            "2,Vb,B,stator,pu,0.0001,0,0,-32767,32767,1,1,P\r\n"
            "3,Vc,C,stator,pu,0.0001,0,0,-32767,32767,1,1,P\r\n"
            "4,Ia,A,stator,pu,0.0004,0,0,-32767,32767,1,1,P\r\n"
            "5,Ib,B,stator,pu,0.0004,0,0,-32767,32767,1,1,P\r\n"
            "6,Ic,C,stator,pu,0.0004,0,0,-32767,32767,1,1,P\r\n"
            "7,Efd,,field,pu,0.0004,0,0,-32767,32767,1,1,P\r\n"
            "8,Ifd,,field,pu,0.0004,0,0,-32767,32767,1,1,P\r\n"
            "50\r\n1\r\n12800,38400\r\n"
            "03/02/2027,12:34:55.500078\r\n"
            "03/02/2027,12:34:56.500025\r\n"
            "BINARY\r\n1\r\n0,0\r\n0,3\r\n");
}

TEST(Comtrade, EveryCycleNumberGivesAWellFormedDate) {
  for (const Cycle trigger_cycle : {-(Cycle{1} << 52), Cycle{-1}, Cycle{1} << 32, Cycle{1} << 52}) {
    EXPECT_THAT(
        format_comtrade_config(get_record_settings(get_reference_plant(), 0), {.trigger_cycle = trigger_cycle}, {}, 1,
                               true),
        testing::ContainsRegex("\n([0-3][0-9]/[01][0-9]/[0-9]{4},[0-2][0-9](:[0-5][0-9]){2}\\.[0-9]{6}\r\n){2}"));
  }
}

TEST(Comtrade, RowsAreNumberedFromOneWithRoundedTimestamps) {
  const Samples samples = make_samples(0, 38'400);
  std::vector<ComtradeRow> rows(samples.size());
  encode_comtrade_rows(std::as_bytes(std::span(samples).first(88)), 0, 12'800, rows.data());
  encode_comtrade_rows(std::as_bytes(std::span(samples).subspan(88)), 88, 12'800, rows.data() + 88);
  for (std::uint32_t index = 0; index < rows.size(); ++index) {
    ASSERT_EQ(rows[index].sample_number, index + 1);
    ASSERT_EQ(rows[index].timestamp_us, std::lround(index * 78.125));
    ASSERT_EQ(rows[index].values, samples[index]);
  }
}

RC_GTEST_PROP(RecordTiming, EveryRecordHasTheSameLengthAndEndsWithABlock, (std::uint32_t cycle_offset)) {
  const RecordTiming timing(get_reference_plant(), *rc::gen::inRange(0, 40));
  const Cycle trigger_cycle = Cycle{1000} + cycle_offset;
  const RecordExtent extent = timing.get_extent(trigger_cycle);
  RC_ASSERT(extent.sample_count == 38'400U);
  RC_ASSERT(timing.get_cycle(extent.get_end_index()) == trigger_cycle + 2000);
}

RC_GTEST_PROP(SampleRing, HoldsTheNewestSamplesWithSkippedOnesMissing, ()) {
  const std::size_t capacity = *rc::gen::inRange(1, 7000);
  SampleRing ring(capacity);
  Samples history = make_samples(0, 1);
  ring.append_samples(0, history);
  for (int count = *rc::gen::inRange(0, 30); count > 0; --count) {
    const std::int64_t first_index =
        std::max<std::int64_t>(0, std::ssize(history) + *rc::gen::element(0, 0, 0, -5, -40, 7, 120, 3000, 8000));
    const Samples block = make_samples(first_index, *rc::gen::inRange<std::size_t>(1, 33) * *rc::gen::element(1, 100));
    ring.append_samples(first_index, block);
    while (std::ssize(history) < first_index) history.push_back(kMissingSample);
    while (history.size() < first_index + block.size()) history.push_back(block[history.size() - first_index]);
  }
  Samples content(ring.get_first_index(), kMissingSample);
  for (std::int64_t index = ring.get_first_index(); index < ring.get_end_index(); index = std::ssize(content)) {
    const std::span part = ring.get_block(index)->get_samples(index, ring.get_end_index());
    content.insert(content.end(), part.begin(), part.end());
  }
  const std::size_t kept_count = std::min(capacity, history.size());
  RC_ASSERT(content.size() == history.size());
  RC_ASSERT(std::ranges::equal(std::span(content).last(kept_count), std::span(history).last(kept_count)));
}

SpoolHeader make_spool_header(const CaptureInfo& info, std::size_t sample_offset,
                              std::span<const WaveformSample> samples) {
  return seal_spool_header({.samples_crc = compute_crc32c(std::as_bytes(samples)),
                            .sample_count = static_cast<std::uint32_t>(samples.size()),
                            .sample_offset = sample_offset,
                            .info = info});
}

RC_GTEST_PROP(SpoolFormat, DamageKeepsExactlyTheSegmentsBeforeIt,
              (const std::vector<Samples>& segments, bool is_truncated)) {
  const CaptureInfo info{.capture_id = 7, .extent = {0, 0, 100'000, 12'800}, .buffer_sample_count = 100'000};
  std::vector<std::byte> file;
  Samples samples;
  std::map<std::size_t, std::size_t> sample_counts_by_size{{0, 0}};
  for (const Samples& segment : segments) {
    std::ranges::copy(get_bytes(make_spool_header(info, samples.size(), segment)), std::back_inserter(file));
    std::ranges::copy(std::as_bytes(std::span(segment)), std::back_inserter(file));
    std::ranges::copy(segment, std::back_inserter(samples));
    sample_counts_by_size[file.size()] = samples.size();
  }
  // An earlier capture of the same slot left a valid segment at exactly the next position.
  CaptureInfo earlier_info = info;
  earlier_info.capture_id = 6;
  if (!segments.empty())
    std::ranges::copy(get_bytes(make_spool_header(earlier_info, samples.size(), {})), std::back_inserter(file));
  file.emplace_back();

  const auto damage_offset = *rc::gen::inRange<std::size_t>(0, file.size());
  file[damage_offset] ^= std::byte{1} << *rc::gen::inRange(0, 8);
  if (is_truncated) file.resize(damage_offset);
  const auto [expected_size, expected_count] = *std::prev(sample_counts_by_size.upper_bound(damage_offset));
  const SpoolContent content = decode_spool(file).value_or(SpoolContent{info});
  samples.resize(expected_count);
  RC_ASSERT(content.valid_size == expected_size && content.info == info && content.samples == samples);
}

CatalogEntry make_complete_entry(Cycle trigger_cycle) {
  return seal_entry({.stage = RecordStage::kComplete,
                     .is_final = 1,
                     .key = {.trigger_cycle = trigger_cycle},
                     .extent = {0, 0, 10, 12'800},
                     .rows = {10, 10, 10}});
}

TEST(IndexFormat, RefusesEachFlippedBitOtherVersionsAndContradictions) {
  const Layout& layout = get_reference_plant().layout;
  const CatalogEntry entry = make_complete_entry(5);
  EXPECT_EQ(decode_entry(get_bytes(entry), layout), entry);
  for (std::size_t bit = 0; bit < 8 * sizeof entry; ++bit) {
    auto bytes = std::bit_cast<std::array<std::byte, sizeof entry>>(entry);
    bytes[bit / 8] ^= std::byte{1} << bit % 8;
    EXPECT_EQ(decode_entry(bytes, layout), std::nullopt);
  }
  std::vector<CatalogEntry> invalid_entries(4, entry);
  ++invalid_entries[0].version;
  invalid_entries[1].key.unit = 40;
  invalid_entries[2].rows = {10, 9, 9};
  invalid_entries[3].stage = RecordStage::kLost;
  for (const CatalogEntry& invalid : invalid_entries)
    EXPECT_EQ(decode_entry(get_bytes(seal_entry(invalid)), layout), std::nullopt);
}

TEST(Catalog, RefusesRecordsBeyondItsCapacityAndNeverReusesAnUndecodableSlot) {
  std::array entries{make_complete_entry(1), make_complete_entry(2)};
  ++entries[0].version;
  Catalog catalog(get_reference_plant().layout, std::as_bytes(std::span(entries)), 3);
  EXPECT_EQ(catalog.add_record({.trigger_cycle = 3})->slot_index, 2);
  EXPECT_EQ(catalog.add_record({.trigger_cycle = 4}), nullptr);
  catalog.erase_record({.trigger_cycle = 2});
  EXPECT_EQ(catalog.add_record({.trigger_cycle = 4})->slot_index, 1);
}

RC_GTEST_PROP(ReceiveWindow, OrdersChunksThatArriveShuffledAndRepeated, ()) {
  constexpr std::uint32_t kChunkSampleCount = 3;
  const Samples samples = make_samples(0, *rc::gen::inRange(1, 1000));
  RecordChunk chunk{.extent = {0, 0, static_cast<std::uint32_t>(samples.size()), 12'800}};
  Random random(*rc::gen::arbitrary<std::uint64_t>());
  FakeDisk disk;
  RowBufferPool pool(disk, std::size_t{ReceiveWindow::kSegmentChunkCount} * kChunkSampleCount);
  RowSummary expected_summary;
  ReceiveWindow window(pool, kChunkSampleCount);
  window.start_transfer({}, {}, 0);
  Samples received;
  while (!window.is_finished()) {
    chunk.chunk_index = random.draw_integer(0, (std::ssize(samples) - 1) / kChunkSampleCount);
    const ByteView bytes = get_chunk_bytes(samples, chunk.chunk_index, kChunkSampleCount);
    RC_ASSERT_FALSE(window.add_chunk(chunk, bytes.subspan(sizeof(WaveformSample))));
    window.add_chunk(chunk, bytes);
    const std::span rows = window.get_ready_rows(false);
    for (const ComtradeRow& row : rows) received.push_back(row.values);
    if (rows.empty()) continue;
    expected_summary.add_rows(rows);
    window.consume_rows(rows);
    RC_ASSERT(window.get_summary() == expected_summary);
  }
  RC_ASSERT(received == samples);
}

}  // namespace
}  // namespace peerex
