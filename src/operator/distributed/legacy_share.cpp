#include "operator/distributed/legacy_share.h"

#include <fcntl.h>

#include <set>

#include "core/directory_change.h"
#include "core/error.h"
#include "core/file_tree.h"
#include "core/state_archive.h"
#include "history/checksum.h"
#include "operator/distributed/peer_watcher.h"
#include "operator/distributed/share_merger.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

/// Has the executor's copy of each host's share.
constexpr const char* kCopiesPath = "operator/collected";
/// Has this host's share, once a run's files replace it.
constexpr const char* kPreservedPath = "operator/share";
/// An empty file in the share of an interrupted run.
constexpr const char* kInterruptedMarkerPath = "operator/interrupted";

/// Returns `directory` / `path`. Throws InputError if that is outside `directory`.
fs::path join_paths(const fs::path& directory, const fs::path& path) {
  if (path.is_absolute() || std::ranges::count(path, fs::path("..")) > 0)
    throw InputError("the path {} of a host's share is outside its directory", path.string());
  return directory / path;
}

/// The names of the records and the cycle marker tell two states of one plant apart.
std::string compute_share_checksum(const PlantDirectory& share, const std::vector<std::string>& names) {
  std::string text = json(names).dump();
  for (const std::string_view name : {kLegacyAgreementPath, std::string_view("operator/identity.json")})
    text += try_read_file(share.get_path() / name).value_or("");
  return compute_checksum_text(text);
}

std::set<std::string> parse_share_checksums(const std::optional<std::string>& text) {
  const json document = json::parse(text.value_or(""), nullptr, false);
  return document.is_object() ? document.value("checksums", std::set<std::string>()) : std::set<std::string>();
}

std::string format_share_checksums(const std::map<HostId, PlantDirectory>& shares,
                                   const std::map<HostId, std::vector<std::string>>& lists) {
  std::set<std::string> checksums;
  for (const auto& [host, share] : shares) checksums.insert(compute_share_checksum(share, lists.at(host)));
  return json{{"format_version", 1}, {"checksums", checksums}}.dump(1) + '\n';
}

void add_share_copy(const PlantDirectory& directory, const std::vector<std::string>& names, DirectoryChange& change) {
  change.remove_tree(kPreservedPath);
  change.create_directory(kPreservedPath);
  for (const fs::path name : names) {
    const fs::path source = directory.get_path() / name;
    // No node ever modifies a complete record.
    name.parent_path().filename() == "records" ? change.link_file(source, kPreservedPath / name)
                                               : change.copy_file(source, kPreservedPath / name);
  }
}

}  // namespace

LegacyShare::LegacyShare(const HostDirectory& host, HostNetwork& network)
    : host_(host), network_(network), thread_([this](const std::stop_token& stop) {
        serve_calls(
            network_, HostProtocol::kHostCalls,
            [this](ByteView message, FileDescriptor&) { return serve_call(message); }, stop);
      }) {}

bool LegacyShare::is_preserved() const { return exists(host_.get_directory().get_path() / kPreservedPath); }

PlantDirectory LegacyShare::get_share() const {
  const PlantDirectory& directory = host_.get_directory();
  return is_preserved() ? PlantDirectory(directory.get_path() / kPreservedPath) : directory;
}

std::vector<std::string> LegacyShare::list_files() const {
  const PlantDirectory& directory = host_.get_directory();
  if (is_preserved()) {
    const std::vector<fs::path> paths = list_tree(directory.get_path() / kPreservedPath).files;
    std::vector<std::string> names(paths.begin(), paths.end());
    std::ranges::sort(names);
    return names;
  }
  // Release 0.4.0 merged the others' shares in place. Such a host has only what it had copied when it was interrupted.
  const bool has_only_copies = exists(directory.get_state_directory() / "shares") && !is_legacy_share(directory);
  return has_only_copies ? std::vector<std::string>() : list_share_files(host_);
}

StateBytes LegacyShare::serve_call(ByteView message) const {
  Request request;
  load_state_bytes(message, request);
  const std::scoped_lock lock(mutex_);
  if (request.path.empty()) return save_state_bytes(list_files());
  return save_state_bytes(
      read_chunk(open_file(join_paths(get_share().get_path(), request.path), O_RDONLY), request.offset));
}

auto LegacyShare::connect_to_host(HostId host) const {
  // A server closes a connection that stays idle, so each sequence of calls gets a new one.
  auto caller =
      host == host_.get_own_id() ? nullptr : std::make_unique<HostCaller>(network_, host, HostProtocol::kHostCalls);
  return [this, caller = std::move(caller)](const Request& request, auto& result) {
    const StateBytes own_reply = caller ? StateBytes() : serve_call(save_state_bytes(request));
    const std::optional<ByteView> reply = caller ? caller->call_host(save_state_bytes(request)) : own_reply;
    if (reply) load_state_bytes(*reply, result);
    return reply.has_value();
  };
}

std::optional<LegacyShare::FileLists> LegacyShare::fetch_lists(const HostSet& hosts) const {
  FileLists lists;
  for (std::size_t host = 0; host < hosts.size(); ++host) {
    if (hosts[host] && !connect_to_host(host)({}, lists[host])) return std::nullopt;
  }
  return lists;
}

std::optional<std::map<HostId, PlantDirectory>> LegacyShare::fetch_shares(const FileLists& lists) const {
  const fs::path copies_path = host_.get_directory().get_path() / kCopiesPath;
  remove_all(copies_path);
  create_directory(copies_path);
  // The copies include the audit log.
  permissions(copies_path, fs::perms::owner_all);
  std::map<HostId, PlantDirectory> shares;
  for (const auto& [host, names] : lists) {
    const fs::path path = copies_path / std::to_string(host);
    const auto call_host = connect_to_host(host);
    for (const std::string& name : names) {
      create_directories(join_paths(path, name).parent_path());
      const FileDescriptor file = open_file(path / name, O_WRONLY | O_CREAT | O_EXCL, get_checkpoint_file_mode(name));
      StateBytes chunk;
      for (std::uint64_t offset = 0;; offset += chunk.size()) {
        if (!call_host({name, offset}, chunk)) return std::nullopt;
        if (chunk.empty()) break;
        write_all(file, chunk);
      }
    }
    shares.emplace(host, path);
  }
  return shares;
}

std::optional<RunSource> LegacyShare::collect_shares() {
  const Placement& placement = host_.get_placement();
  HostSet founders;
  for (std::size_t host = 0; host < placement.get_founder_count(); ++host) founders.set(host);
  std::optional<FileLists> lists = fetch_lists(founders);
  if (!lists) return std::nullopt;
  std::erase_if(*lists, [](const auto& entry) { return entry.second.empty(); });
  const auto restored = std::ranges::find_if(
      *lists, [](const auto& entry) { return std::ranges::count(entry.second, kLegacyAgreementPath) == 0; });
  const bool is_restored = restored != lists->end();
  if (is_restored) {
    // The name of the cycle marker tells two backups apart.
    if (!std::ranges::all_of(*lists, [&](const auto& entry) { return entry.second == restored->second; })) {
      throw InputError("host {} has a restored plant, so each other host needs the same backup or an empty directory",
                       placement.hosts[restored->first].name);
    }
    // `peerex user` can have changed each copy since.
    FileLists audit_lists = *lists;
    for (auto& [host, names] : audit_lists)
      std::erase_if(names, [](const std::string& name) { return !name.starts_with("operator/audit/"); });
    const auto audit_logs = fetch_shares(audit_lists);
    if (!audit_logs) return std::nullopt;
    const HostId source = select_restored_copy(*audit_logs, placement);
    std::erase_if(*lists, [&](const auto& entry) { return entry.first != source; });
  }
  const auto shares = fetch_shares(*lists);
  if (!shares) return std::nullopt;
  const std::string checksums = format_share_checksums(*shares, *lists);
  RunSource source{is_restored ? shares->begin()->second
                               : PlantDirectory(host_.get_directory().get_path() / kCopiesPath / "merged")};
  create_directories(source.directory.get_state_directory());
  if (!is_restored && !shares->empty()) source.end = merge_shares(*shares, host_, source.directory);
  replace_file(source.directory.get_state_directory() / kShareListName, checksums);
  return source;
}

void LegacyShare::preserve_share(const CheckpointStore& store) {
  const PlantDirectory& directory = host_.get_directory();
  if (has_replicated_run(directory) || is_preserved()) return;
  const std::scoped_lock lock(mutex_);
  const std::vector<std::string> names = list_files();
  const bool is_merged =
      names.empty() ||
      parse_share_checksums(store.read_file(fs::path(kInitialStateDirectory) / "operator" / kShareListName))
          .contains(compute_share_checksum(directory, names));
  // A volume with only the nodes' disks has outlasted the rest of its host's directory.
  const auto has_origin = [](const std::string& name) {
    return name.starts_with("operator/") && name != "operator/scenario.toml";
  };
  if (!is_merged && std::ranges::any_of(names, has_origin)) {
    throw ForeignShareError(fmt::format(
        "directory {} belongs to another plant than that of the other hosts, or that plant has started without its "
        "data; move it aside, because its records may be the only copy, and start this host with an empty directory",
        directory.get_path().string()));
  }
  DirectoryChange change(directory.get_path());
  add_share_copy(directory, names, change);
  change.commit();
  if (!is_merged)
    log_host_message(fmt::format("the files of {} are of unknown origin, and are kept in {} until you delete them",
                                 (directory.get_path() / "nodes").string(), get_share().get_path().string()));
}

void LegacyShare::remove_files() const {
  const PlantDirectory& directory = host_.get_directory();
  remove_share_files(directory);
  remove_all(directory.get_path() / kCopiesPath);
}

void LegacyShare::remove_preserved_share() {
  const PlantDirectory& directory = host_.get_directory();
  if (!is_preserved()) return;
  const std::scoped_lock lock(mutex_);
  const std::vector<std::string> names = list_files();
  if (!names.empty() && std::ranges::count(names, kInterruptedMarkerPath) == 0 &&
      !parse_share_checksums(try_read_file(directory.get_state_directory() / kShareListName))
           .contains(compute_share_checksum(get_share(), names)))
    return;
  DirectoryChange change(directory.get_path());
  change.remove_tree(kPreservedPath);
  change.commit();
}

bool LegacyShare::offer_interrupted_run() {
  const PlantDirectory& directory = host_.get_directory();
  const fs::path marker_path = fs::path(kPreservedPath) / kInterruptedMarkerPath;
  if (exists(directory.get_path() / marker_path)) return false;
  const std::scoped_lock lock(mutex_);
  DirectoryChange change(directory.get_path());
  add_share_copy(directory, list_share_files(host_), change);
  change.write_file(marker_path, std::string());
  change.commit();
  return true;
}

std::optional<PlantDirectory> LegacyShare::collect_interrupted_run(const HostSet& hosts) {
  const std::optional<FileLists> lists = fetch_lists(hosts);
  const auto has_marker = [](const auto& entry) {
    return std::ranges::count(entry.second, kInterruptedMarkerPath) > 0;
  };
  if (!lists || !std::ranges::all_of(*lists, has_marker)) return std::nullopt;
  const auto shares = fetch_shares(*lists);
  if (!shares) return std::nullopt;
  return select_newest_replica(*shares, host_.get_scenario().plant);
}

}  // namespace peerex
