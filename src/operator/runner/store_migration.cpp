#include "operator/runner/store_migration.h"

#include <map>
#include <ranges>

#include "control/regulator.h"
#include "core/file.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kLegacyTableCapacity = 160;

/// At offsets 0 and kStoreBlockBytes, followed by its entries. Generation n is in slot n mod 2.
struct LegacySlot {
  /// CRC32C of the rest of the slot and of the entries.
  std::uint32_t checksum;
  std::array<char, 8> magic;
  std::uint16_t format_version;
  std::uint8_t entry_count;
  std::uint8_t provisional_count;
  std::uint64_t generation;
  Setpoint setpoint;
  std::uint64_t request_key;
};

struct LegacyEntry {
  std::uint64_t version;
  std::uint64_t request_key;
  std::uint64_t content_hash;

  auto operator<=>(const LegacyEntry&) const = default;
};

/// The request id file is an array of these, oldest first, for all units.
struct LegacyRequestId {
  std::uint64_t request_key;
  Cycle cycle;
};

std::optional<LegacyStore> decode_slot(ByteView file, std::size_t offset) {
  if (file.size() < offset + sizeof(LegacySlot)) return std::nullopt;
  const ByteView bytes = file.subspan(offset);
  const auto slot = load_value<LegacySlot>(bytes.data());
  const std::size_t size = sizeof slot + slot.entry_count * sizeof(LegacyEntry);
  if (slot.magic != kStoreMagic || slot.format_version < 1 || slot.format_version > 2 || bytes.size() < size ||
      slot.checksum != compute_crc32c(bytes.first(size).subspan(sizeof slot.checksum)) ||
      !is_well_formed(slot.setpoint)) {
    return std::nullopt;
  }
  LegacyStore store{slot.generation, slot.setpoint, {}};
  // These formats held magnitudes that no interface accepts now. They regulate like 0.
  if (is_implausibly_small(store.setpoint.value_pu)) store.setpoint.value_pu = 0;
  for (std::size_t position = sizeof slot; position < size; position += sizeof(LegacyEntry)) {
    const auto entry = load_value<LegacyEntry>(&bytes[position]);
    store.bindings.push_back({entry.request_key, 0, entry.version, entry.content_hash});
  }
  return store;
}

/// Of the entries of one key, a retry used to get the most frequent, and of those the highest.
std::map<std::uint64_t, Binding> merge_tables(const std::map<fs::path, LegacyStore>& stores) {
  std::map<LegacyEntry, std::uint64_t> counts;
  for (const LegacyStore& store : std::views::values(stores)) {
    for (const Binding& binding : store.bindings)
      ++counts[{binding.version, binding.request_key, binding.content_hash}];
  }
  std::map<std::uint64_t, Binding> bindings;
  for (const auto& [entry, count] : counts) {
    Binding& binding = bindings[entry.request_key];
    if (count >= binding.ballot) binding = {entry.request_key, count, entry.version, entry.content_hash};
  }
  return bindings;
}

/// An id that is older than a full table may have been evicted from it. Its retry stays `request_id_expired`.
void add_expired_ids(ByteView id_file, const Layout& layout, std::map<std::uint64_t, Binding>& bindings) {
  if (bindings.size() < kLegacyTableCapacity) return;
  const std::uint64_t oldest_version = std::ranges::min(std::views::values(bindings), {}, &Binding::version).version;
  for (std::size_t count = id_file.size() / sizeof(LegacyRequestId);
       count > 0 && bindings.size() < BindingTable::kCapacity; --count) {
    const auto id = load_value<LegacyRequestId>(&id_file[(count - 1) * sizeof(LegacyRequestId)]);
    const std::uint64_t version = std::max<Cycle>(id.cycle, 1) * kVersionTicksPerCycle * layout.gateway_count;
    if (version < oldest_version)
      bindings.emplace(id.request_key, Binding{id.request_key, 1, version, kExpiredContentHash});
  }
}

}  // namespace

std::optional<LegacyStore> decode_legacy_store(ByteView file) {
  std::optional<LegacyStore> first = decode_slot(file, 0);
  std::optional<LegacyStore> second = decode_slot(file, kStoreBlockBytes);
  if (second) return first && first->generation > second->generation ? first : second;
  // A torn write damages the second slot, but does not leave less of it than its header.
  const bool is_cut_short = file.size() < kStoreBlockBytes + sizeof(LegacySlot) && first &&
                            (first->generation != 0 || (first->bindings.empty() && file.size() != sizeof(LegacySlot)));
  return is_cut_short ? std::nullopt : first;
}

fs::path get_store_path(const PlantDirectory& directory, const Layout& layout, UnitId unit, int controller_index) {
  return directory.get_node_directory(layout, layout.get_node(NodeRole::kController, unit, controller_index)) /
         kSetpointStorePath;
}

std::vector<std::byte> read_optional_file(const fs::path& path) {
  const std::string content = is_regular_file(path) ? read_file(path) : "";
  const ByteView bytes = std::as_bytes(std::span(content));
  return {bytes.begin(), bytes.end()};
}

void migrate_stores(const PlantDirectory& directory, const PlantConfig& plant) {
  const std::vector<std::byte> id_file = read_optional_file(directory.get_request_ids_path());
  for (int unit = 0; unit < plant.layout.unit_count; ++unit) {
    std::map<fs::path, LegacyStore> stores;
    for (int index = 0; index < int{kControllersPerUnit}; ++index) {
      const fs::path path = get_store_path(directory, plant.layout, unit, index);
      if (const auto store = decode_legacy_store(read_optional_file(path))) stores.emplace(path, *store);
    }
    std::map<std::uint64_t, Binding> bindings = merge_tables(stores);
    add_expired_ids(id_file, plant.layout, bindings);
    const auto values = std::views::values(bindings);
    for (const auto& [path, store] : stores) {
      const std::vector<std::byte> file =
          encode_store({.identity = get_store_identity(plant, unit), .setpoint = store.setpoint},
                       std::vector(values.begin(), values.end()));
      replace_file_durably(path, {reinterpret_cast<const char*>(file.data()), file.size()});
    }
  }
  remove(directory.get_request_ids_path());
}

}  // namespace peerex
