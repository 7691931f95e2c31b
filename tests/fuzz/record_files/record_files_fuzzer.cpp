#include <algorithm>

#include "core/error.h"
#include "nodes/archive/catalog.h"
#include "nodes/sensor/spool_format.h"

namespace peerex {
namespace {

void check_spool(ByteView file) {
  const auto content = decode_spool(file);
  check_invariant(!content || (content->valid_size <= file.size() && content->info.contains(content->info.extent) &&
                               content->samples.size() <= content->info.buffer_sample_count),
                  "a decoded spool fits its file and its buffer");
}

void check_index(ByteView file) {
  constexpr Layout kLayout{2, 4, 6, 8, 2, 2};
  Catalog catalog(kLayout, file, 32);
  for (const auto& [key, record] : catalog.get_records()) {
    const CatalogEntry& entry = record.entry;
    check_invariant(
        is_valid(key, kLayout) && entry.rows.row_count <= kMaxRecordSampleCount && !is_better_entry(entry, entry),
        "a decoded entry is within its limits");
    std::ignore = format_entry_config(entry);
  }
  std::ignore = parse_comtrade_config({reinterpret_cast<const char*>(file.data()), file.size()}, {}, {}, kMillisecond);
}

/// Gives each segment valid checksums, which a fuzzer would not find.
std::vector<std::byte> seal_spool(ByteView input) {
  std::vector<std::byte> file;
  for (; input.size() >= sizeof(SpoolHeader); input = input.subspan(sizeof(SpoolHeader))) {
    const auto header = load_value<SpoolHeader>(input.data());
    const std::vector<WaveformSample> samples(header.sample_count % 16);
    std::ranges::copy(get_bytes(seal_spool_header({.samples_crc = compute_crc32c(std::as_bytes(std::span(samples))),
                                                   .sample_count = static_cast<std::uint32_t>(samples.size()),
                                                   .sample_offset = header.sample_offset,
                                                   .info = header.info})),
                      std::back_inserter(file));
    std::ranges::copy(std::as_bytes(std::span(samples)), std::back_inserter(file));
  }
  return file;
}

std::vector<std::byte> seal_index(ByteView input) {
  std::vector<std::byte> file;
  for (; input.size() >= sizeof(CatalogEntry); input = input.subspan(sizeof(CatalogEntry))) {
    std::ranges::copy(get_bytes(seal_entry(load_value<CatalogEntry>(input.data()))), std::back_inserter(file));
  }
  return file;
}

}  // namespace
}  // namespace peerex

/// Decodes the input as a sensor's spool file and as an archive's index, both as it is and with valid checksums.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const peerex::ByteView input = std::as_bytes(std::span(data, size));
  peerex::check_spool(input);
  peerex::check_spool(peerex::seal_spool(input));
  peerex::check_index(input);
  peerex::check_index(peerex::seal_index(input));
  return 0;
}
