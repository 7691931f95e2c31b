#include "operator/service/settled_records_file.h"

#include "core/file.h"

namespace peerex {
namespace {

constexpr std::uint8_t kSettledFormatVersion = 1;

struct SettledEntry {
  Cycle trigger_cycle = 0;
  std::uint8_t unit = 0;
  std::uint8_t sensor_index = 0;
  std::uint8_t archive_mask = 0;
  std::uint8_t version = kSettledFormatVersion;
  std::uint32_t crc32c = 0;

  bool operator==(const SettledEntry&) const = default;
};
static_assert(sizeof(SettledEntry) == 16 && kMaxUnitsPerStation <= 256);

SettledEntry encode_record(const SettledRecord& record) {
  SettledEntry entry{.trigger_cycle = record.key.trigger_cycle,
                     .unit = static_cast<std::uint8_t>(record.key.unit),
                     .sensor_index = static_cast<std::uint8_t>(record.key.sensor_index),
                     .archive_mask = static_cast<std::uint8_t>(record.archive_mask)};
  entry.crc32c = compute_crc32c(get_bytes(entry).first(offsetof(SettledEntry, crc32c)));
  return entry;
}

/// The first entry of the file. Its archive_mask of 0 tells it from a record.
SettledEntry encode_revision(Cycle revision) { return encode_record({{.trigger_cycle = revision}}); }

}  // namespace

Cycle read_settled_revision(const std::filesystem::path& path) {
  const std::string content = try_read_file(path).value_or("");
  if (content.size() < sizeof(SettledEntry)) return 0;
  const auto entry = load_value<SettledEntry>(std::as_bytes(std::span(content)).data());
  return entry == encode_revision(entry.trigger_cycle) ? entry.trigger_cycle : 0;
}

std::vector<SettledRecord> read_settled_records(const std::filesystem::path& path, const Layout& layout) {
  const std::string content = try_read_file(path).value_or("");
  const ByteView bytes = std::as_bytes(std::span(content));
  std::vector<SettledRecord> records;
  for (std::size_t offset = 0; offset + sizeof(SettledEntry) <= bytes.size(); offset += sizeof(SettledEntry)) {
    const auto entry = load_value<SettledEntry>(bytes.data() + offset);
    const SettledRecord record{{entry.unit, entry.sensor_index, 0, entry.trigger_cycle}, entry.archive_mask};
    if (entry == encode_record(record) && entry.archive_mask != 0 && is_valid(record.key, layout))
      records.push_back(record);
  }
  return records;
}

void write_settled_records(const std::filesystem::path& path, const std::vector<SettledRecord>& records) {
  std::vector<SettledEntry> entries;
  entries.reserve(records.size());
  for (const SettledRecord& record : records) entries.push_back(encode_record(record));
  replace_file_durably(path, {reinterpret_cast<const char*>(entries.data()), entries.size() * sizeof(SettledEntry)});
}

}  // namespace peerex
