#include "operator/plant/legacy_request_ids.h"

#include "core/error.h"

namespace peerex {
namespace {

std::filesystem::path get_tables_path(const PlantDirectory& directory) {
  return directory.get_state_directory() / "request-tables.v1.json";
}

}  // namespace

std::vector<LegacyRequestId> read_legacy_request_ids(const PlantDirectory& directory) {
  const std::filesystem::path path = directory.get_request_ids_path();
  const std::string content = is_regular_file(path) ? read_file(path) : "";
  const ByteView bytes = std::as_bytes(std::span(content));
  std::vector<LegacyRequestId> ids;
  for (std::size_t offset = 0; offset + sizeof(LegacyRequestId) <= bytes.size(); offset += sizeof(LegacyRequestId))
    ids.push_back(load_value<LegacyRequestId>(&bytes[offset]));
  return ids;
}

LegacyRequestIds::LegacyRequestIds(const PlantDirectory& directory) : ids_(read_legacy_request_ids(directory)) {
  std::ranges::sort(ids_);
  const std::filesystem::path path = get_tables_path(directory);
  if (!exists(path)) return;
  try {
    nlohmann::json::parse(read_file(path)).get_to(tables_);
  } catch (const nlohmann::json::exception& error) {
    throw InputError("{}: {}; delete the file to forget the request ids from before the upgrade", path.string(),
                     error.what());
  }
}

void LegacyRequestIds::add_ids(const PlantDirectory& directory, std::span<const LegacyRequestId> ids) {
  const std::size_t previous_count = ids_.size();
  ids_.insert(ids_.end(), ids.begin(), ids.end());
  std::ranges::sort(ids_);
  ids_.erase(std::ranges::unique(ids_).begin(), ids_.end());
  if (ids_.size() == previous_count) return;
  std::vector<LegacyRequestId> listed_ids = ids_;
  std::ranges::stable_sort(listed_ids, {}, &LegacyRequestId::cycle);
  replace_file_durably(directory.get_request_ids_path(),
                       {reinterpret_cast<const char*>(listed_ids.data()), std::span(listed_ids).size_bytes()});
}

void LegacyRequestIds::add_table(const PlantDirectory& directory, UnitId unit, LegacyTable table) {
  if (tables_.emplace(unit, std::move(table)).second)
    replace_file_durably(get_tables_path(directory), nlohmann::json(tables_).dump() + '\n');
}

bool LegacyRequestIds::is_expired(UnitId unit, std::uint64_t request_key) const {
  const auto table = tables_.find(unit);
  const auto id = std::ranges::lower_bound(ids_, request_key, {}, &LegacyRequestId::request_key);
  return table != tables_.end() && id != ids_.end() && id->request_key == request_key && table->second.is_expired(*id);
}

}  // namespace peerex
