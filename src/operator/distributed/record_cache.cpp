#include "operator/distributed/record_cache.h"

#include <set>

#include "core/error.h"
#include "history/checksum.h"
#include "history/unavailable_files.h"
#include "nodes/archive/catalog.h"
#include "operator/service/settled_records_file.h"
#include "operator/view/record_index.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr TimeNs kFetchTimeoutNs = 4 * kSecond;
/// The host has just sent the archive's index, so a record file that takes longer does not show a hung disk.
constexpr TimeNs kRecordFetchTimeoutNs = 10 * kSecond;
/// The first reply for a larger file has only its size, from which the timeout of a second call follows.
constexpr std::size_t kMaxFirstReplyBytes = 64 << 10;
constexpr std::int64_t kMinCopyBytesPerSecond = 32'000;
constexpr int kMaxPassCount = 4;

std::optional<std::string> read_existing_file(const fs::path& path) try {
  return read_file(path);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_file_or_directory) throw;
  return std::nullopt;
}

json make_read_call(const fs::path& path, const std::string& copy_checksum) {
  return {{"call", "read_file"}, {"path", path.string()}, {"checksum", copy_checksum}};
}

std::optional<json> request_file(HostCalls& calls, HostId host, json call) {
  const TimeNs timeout_ns =
      call.at("path").get<std::string>().ends_with(".bin") ? kFetchTimeoutNs : kRecordFetchTimeoutNs;
  call["max_size"] = kMaxFirstReplyBytes;
  std::optional<json> reply = calls.call_host(host, call, timeout_ns);
  if (!reply || !reply->contains("size")) return reply;
  call.erase("max_size");
  return calls.call_host(host, call,
                         timeout_ns + reply->at("size").get<std::int64_t>() * (kSecond / kMinCopyBytesPerSecond));
}

}  // namespace

RecordCache::RecordCache(const PlantDirectory& directory, const PlantConfig& plant, const Placement& placement,
                         HostId self, HostCalls& calls, const SpoolSender& spool_sender)
    : directory_(directory),
      plant_(plant),
      layout_(get_widest_layout(plant.layout)),
      self_(self),
      calls_(calls),
      spool_sender_(spool_sender),
      settled_revisions_(placement.hosts.size()) {
  const Layout& layout = plant.layout;
  for (int index = 0; index < layout.archive_count; ++index) {
    const NodeId node = layout.get_node(NodeRole::kArchive, kNoUnit, index);
    archives_.push_back({placement.node_hosts[0][node], PlantDirectory("").get_node_directory(layout, node)});
  }
}

json RecordCache::fetch_for_gateway(const std::string& name, HostId owner, bool may_skip_copy) {
  const std::size_t first_index = first_archive_index_;
  bool has_intact_copy = false;
  bool has_skipped_copy = false;
  const auto is_selected = [&](const std::string& other, Cycle, bool) {
    if (other != name || has_intact_copy) return false;
    has_skipped_copy = may_skip_copy && archives_[first_index % archives_.size()].host == self_;
    return !has_skipped_copy;
  };
  // This thread must not read the files of a local archive, which can hang.
  const bool verifies_copy = !name.empty() && std::ranges::count(archives_, self_, &Archive::host) == 0;
  std::vector<std::string> sources;
  for (std::size_t offset = 0; offset < archives_.size(); ++offset) {
    if (verifies_copy && offset > sources.size())
      has_intact_copy = RecordIndex(directory_, plant_).read_record_file(name + ".dat").has_value();
    const std::size_t index = (first_index + offset) % archives_.size();
    const Archive& archive = archives_[index];
    if ((archive.host == self_ ? copy_local_index(archive) : fetch_archive(archive, is_selected)) ==
        FetchResult::kFailed) {
      sources.push_back(archive.path.filename());
      first_archive_index_ = index + 1;
    }
  }
  std::ranges::sort(sources);
  const std::size_t archive_count = archives_.size() - sources.size();
  if (owner != self_ && fetch_file(owner, PlantDirectory("").get_unarchived_index_path(),
                                   directory_.get_unarchived_index_path()) == FetchResult::kFailed) {
    sources.emplace_back("simulator");
  }
  json reply = json::object();
  if (!sources.empty()) reply = {{"unavailable_sources", sources}, {"available_archive_count", archive_count}};
  if (has_skipped_copy) reply["has_skipped_copy"] = true;
  return reply;
}

bool RecordCache::fetch_for_checker(Cycle first_cycle, Cycle compared_cycle,
                                    const std::function<bool(HostId)>& is_in_run) {
  const auto is_selected = [&](const std::string&, Cycle cycle, bool has_copy) {
    return cycle >= (has_copy ? compared_cycle : first_cycle);
  };
  bool has_failed = false;
  for (const Archive& archive : archives_) {
    if (archive.host == self_) continue;
    const fs::path local_path = directory_.get_path() / archive.path;
    const std::string name = archive.path.filename();
    create_durable_directories(local_path / "records");
    replace_file(get_unavailable_notice_path(local_path),
                 fmt::format("the records of {} could not be copied from its host\n", name));
    const FetchResult result = fetch_archive(archive, is_selected);
    has_failed |= result == FetchResult::kFailed;
    if (result == FetchResult::kCopied) {
      if (is_in_run(archive.host)) {
        remove(get_later_changes_notice_path(local_path));
      } else {
        replace_file(get_later_changes_notice_path(local_path),
                     fmt::format("the host of {} had left the run when its records were copied\n", name));
      }
      sync_directory(local_path / "records");
      remove(get_unavailable_notice_path(local_path));
    }
    sync_directory(local_path);
  }
  return !has_failed;
}

SpoolReplication::CopyCounts RecordCache::count_copies() {
  SpoolReplication::CopyCounts counts;
  for (const Archive& archive : archives_) {
    const json reply =
        request_file(calls_, archive.host, make_read_call(archive.path / kIndexPath, "")).value_or(json::object());
    for (const CatalogEntry& entry : decode_entries(reply.value("content", ""), plant_.layout)) {
      if (entry.stage == RecordStage::kComplete)
        ++counts[{get_sensor_node(plant_.layout, entry.key), entry.key.trigger_cycle}];
    }
  }
  return counts;
}

void RecordCache::fetch_settled_records(HostId host) {
  json call = make_read_call(PlantDirectory("").get_settled_records_path(), "");
  call["host"] = self_;
  call["known_revision"] = read_settled_revision(directory_.get_settled_records_path());
  const json reply = request_file(calls_, host, call).value_or(json::object());
  if (reply.contains("content"))
    replace_file_durably(directory_.get_settled_records_path(), reply.at("content").get_ref<const std::string&>());
}

RecordCache::FetchResult RecordCache::fetch_archive(const Archive& archive, const RecordFilter& is_selected,
                                                    int pass_index) try {
  const fs::path local_path = directory_.get_path() / archive.path;
  const auto fetch_archive_file = [&](const fs::path& path) {
    return fetch_file(archive.host, archive.path / path, local_path / path);
  };
  const FetchResult index_result = fetch_archive_file(kIndexPath);
  if (index_result == FetchResult::kFailed) return index_result;
  std::unique_lock lock(mutex_);
  std::set<std::string> complete_names;
  std::vector<fs::path> selected_paths;
  for (const CatalogEntry& entry : decode_entries(read_existing_file(local_path / kIndexPath).value_or(""), layout_)) {
    if (entry.stage != RecordStage::kComplete) continue;
    const std::string path = get_stored_path(layout_, entry.key, entry.stage);
    const std::string& name = *complete_names.insert(fs::path(path).filename()).first;
    for (const char* extension : {".dat", ".cfg"}) {
      const bool has_copy = exists(local_path / (path + extension));
      if ((pass_index == 0 || !has_copy) && is_selected(name, entry.key.trigger_cycle, has_copy))
        selected_paths.emplace_back(path + extension);
    }
  }
  // The copies follow the archive's retention.
  std::error_code no_directory;
  for (const fs::path& path : fs::directory_iterator(local_path / "records", no_directory)) {
    if (!complete_names.contains(path.stem())) remove(path);
  }
  lock.unlock();
  bool has_missing_file = false;
  for (const fs::path& path : selected_paths) {
    const FetchResult result = fetch_archive_file(path);
    if (result == FetchResult::kFailed) return result;
    has_missing_file |= result == FetchResult::kMissing;
  }
  // Retention may have replaced the file by a record that the index did not list yet.
  return has_missing_file && pass_index + 1 < kMaxPassCount ? fetch_archive(archive, is_selected, pass_index + 1)
                                                            : index_result;
} catch (const std::system_error&) {
  return FetchResult::kFailed;
}

RecordCache::FetchResult RecordCache::copy_local_index(const Archive& archive) {
  const fs::path path = directory_.get_listed_index_path(archive.path.filename());
  if (spool_sender_.has_run()) return fetch_file(self_, archive.path / kIndexPath, path);
  std::error_code error;
  return exists(path, error) && !remove(path, error) && error ? FetchResult::kFailed : FetchResult::kCopied;
}

RecordCache::FetchResult RecordCache::fetch_file(HostId host, const fs::path& path, const fs::path& local_path) try {
  const std::uint64_t fetch_number = ++fetch_count_;
  const std::optional<std::string> copy = read_existing_file(local_path);
  const std::optional<json> reply =
      request_file(calls_, host, make_read_call(path, copy ? compute_checksum_text(*copy) : ""));
  if (!reply) return FetchResult::kFailed;
  const std::scoped_lock lock(mutex_);
  const FetchResult result = reply->at("exists") ? FetchResult::kCopied : FetchResult::kMissing;
  const bool is_index = local_path.extension() == ".bin";
  if (is_index && index_fetch_numbers_[local_path] > fetch_number) return result;
  if (result == FetchResult::kMissing && copy) remove(local_path);
  if (reply->contains("content")) {
    create_directories(local_path.parent_path());
    replace_file(local_path, reply->at("content").get_ref<const std::string&>());
  }
  if (is_index) index_fetch_numbers_[local_path] = fetch_number;
  return result;
} catch (const std::system_error&) {
  return FetchResult::kFailed;
}

std::string RecordCache::mark_unreplicated_records(std::string_view index) const {
  std::string content;
  for (CatalogEntry entry : decode_entries(index, layout_)) {
    if (entry.stage == RecordStage::kComplete && spool_sender_.is_unreplicated(entry.key)) {
      entry.is_unconfirmed = 1;
      entry = seal_entry(entry);
    }
    content.append(reinterpret_cast<const char*>(&entry), sizeof entry);
  }
  return content;
}

json RecordCache::serve_file(const json& request) {
  const fs::path path = request.at("path").get<std::string>();
  const auto has_path = [&](const Archive& archive) {
    return archive.host == self_ &&
           (path == archive.path / kIndexPath || path.parent_path() == archive.path / "records");
  };
  if (path == PlantDirectory("").get_settled_records_path()) {
    settled_revisions_.at(request.at("host")) = request.at("known_revision").get<Cycle>();
    if (read_settled_revision(directory_.get_path() / path) <= request.at("known_revision").get<Cycle>())
      return json::object();
  } else if (path != PlantDirectory("").get_unarchived_index_path() && std::ranges::none_of(archives_, has_path)) {
    throw InputError("{} is not a file of an archive on this host", path.string());
  }
  std::optional<std::string> content = read_existing_file(directory_.get_path() / path);
  // If this host has every archive, they release the spools without waiting for any other host.
  const bool has_remote_archive = std::ranges::count(archives_, self_, &Archive::host) < std::ssize(archives_);
  if (content && path.filename() == kIndexPath && has_remote_archive && spool_sender_.has_run())
    content = mark_unreplicated_records(*content);
  json reply{{"exists", content.has_value()}};
  if (!content || compute_checksum_text(*content) == request.at("checksum").get<std::string>()) return reply;
  if (content->size() > request.value("max_size", content->size())) {
    reply["size"] = content->size();
  } else {
    reply["content"] = std::move(*content);
  }
  return reply;
}

}  // namespace peerex
