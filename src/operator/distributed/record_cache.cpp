#include "operator/distributed/record_cache.h"

#include <set>

#include "core/error.h"
#include "history/checksum.h"
#include "history/unavailable_files.h"
#include "nodes/archive/catalog.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr TimeNs kFetchTimeoutNs = 4 * kSecond;

std::optional<std::string> read_existing_file(const fs::path& path) try {
  return read_file(path);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_file_or_directory) throw;
  return std::nullopt;
}

}  // namespace

RecordCache::RecordCache(const PlantDirectory& directory, const Layout& layout, const Placement& placement, HostId self,
                         HostCalls& calls)
    : directory_(directory), layout_(get_widest_layout(layout)), self_(self), calls_(calls) {
  for (int index = 0; index < layout.archive_count; ++index) {
    const NodeId node = layout.get_node(NodeRole::kArchive, kNoUnit, index);
    archives_.push_back({placement.node_hosts[0][node], PlantDirectory("").get_node_directory(layout, node)});
  }
}

bool RecordCache::fetch_for_gateway(const std::string& name, HostId owner) {
  bool has_all_archives = true;
  for (const Archive& archive : archives_) {
    if (archive.host != self_)
      has_all_archives &= fetch_archive(archive, [&](const std::string& other, Cycle) { return other == name; });
  }
  if (owner != self_) fetch_file(owner, PlantDirectory("").get_unarchived_index_path());
  return has_all_archives;
}

void RecordCache::fetch_for_checker(Cycle first_cycle) {
  for (const Archive& archive : archives_) {
    if (archive.host == self_) continue;
    const fs::path notice_path = get_unavailable_notice_path(directory_.get_path() / archive.path);
    create_directories(notice_path.parent_path());
    replace_file(notice_path, fmt::format("the records of {} could not be copied from its host\n",
                                          archive.path.filename().string()));
    if (fetch_archive(archive, [&](const std::string&, Cycle cycle) { return cycle >= first_cycle; }))
      remove(notice_path);
  }
}

bool RecordCache::fetch_archive(const Archive& archive, const RecordFilter& is_selected) {
  if (fetch_file(archive.host, archive.path / kIndexPath) != FetchResult::kCopied) return false;
  const fs::path local_path = directory_.get_path() / archive.path;
  std::unique_lock lock(mutex_);
  std::set<std::string> complete_names;
  std::vector<fs::path> missing_paths;
  for (const CatalogEntry& entry : decode_entries(read_file(local_path / kIndexPath), layout_)) {
    if (entry.stage != RecordStage::kComplete) continue;
    const std::string path = get_stored_path(layout_, entry.key, entry.stage);
    if (!is_selected(*complete_names.insert(fs::path(path).filename()).first, entry.key.trigger_cycle)) continue;
    for (const char* extension : {".dat", ".cfg"}) {
      if (!exists(local_path / (path + extension))) missing_paths.push_back(archive.path / (path + extension));
    }
  }
  // The copies follow the archive's retention.
  std::error_code no_directory;
  for (const fs::path& path : fs::directory_iterator(local_path / "records", no_directory)) {
    if (!complete_names.contains(path.stem())) remove(path);
  }
  lock.unlock();
  return std::ranges::none_of(
      missing_paths, [&](const fs::path& path) { return fetch_file(archive.host, path) == FetchResult::kNoReply; });
}

RecordCache::FetchResult RecordCache::fetch_file(HostId host, const fs::path& path) {
  const fs::path local_path = directory_.get_path() / path;
  const std::optional<std::string> copy = read_existing_file(local_path);
  const std::optional<json> reply = calls_.call_host(
      host, {{"call", "read_file"}, {"path", path.string()}, {"checksum", copy ? compute_checksum_text(*copy) : ""}},
      kFetchTimeoutNs);
  if (!reply) return FetchResult::kNoReply;
  if (!reply->at("exists")) return FetchResult::kMissing;
  if (reply->contains("content")) {
    const std::scoped_lock lock(mutex_);
    create_directories(local_path.parent_path());
    replace_file(local_path, reply->at("content").get_ref<const std::string&>());
  }
  return FetchResult::kCopied;
}

json RecordCache::serve_file(const json& request) const {
  const fs::path path = request.at("path").get<std::string>();
  const auto has_path = [&](const Archive& archive) {
    return archive.host == self_ &&
           (path == archive.path / kIndexPath || path.parent_path() == archive.path / "records");
  };
  if (path != PlantDirectory("").get_unarchived_index_path() && std::ranges::none_of(archives_, has_path))
    throw InputError("{} is not a file of an archive on this host", path.string());
  std::optional<std::string> content = read_existing_file(directory_.get_path() / path);
  json reply{{"exists", content.has_value()}};
  if (content && compute_checksum_text(*content) != request.at("checksum").get<std::string>())
    reply["content"] = std::move(*content);
  return reply;
}

}  // namespace peerex
