#include "operator/distributed/spool_replication.h"

#include <fstream>

#include "core/error.h"
#include "core/parallel_tasks.h"
#include "nodes/sensor/recorder.h"

namespace peerex {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SpoolFile, sensor, slot_index, capture_id, size)

namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr TimeNs kCallTimeoutNs = 4 * kSecond;
constexpr std::uintmax_t kMaxThreadCount = 12;
constexpr const char* kReplicaDirectory = "spools";

std::vector<fs::path> list_directory(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator(); entry.increment(error))
    paths.push_back(*entry);
  return paths;
}

/// The replies in flight must fit into the session's send queue, beside its other messages.
int choose_thread_count(const std::vector<SpoolFile>& files) {
  std::uintmax_t max_size = 1;
  for (const SpoolFile& file : files) max_size = std::max(max_size, file.size);
  return static_cast<int>(std::clamp<std::uintmax_t>(HostNetwork::kMaxMessageSize / 8 / max_size, 1, kMaxThreadCount));
}

}  // namespace

SpoolReplication::SpoolReplication(const PlantDirectory& directory, const Layout& layout, const Placement& placement,
                                   HostCalls& calls)
    : directory_(directory),
      layout_(layout),
      calls_(calls),
      sensors_(placement.list_nodes(0, placement.station_hosts[0])) {
  std::erase_if(sensors_, [&](NodeId node) { return layout.get_role(node) != NodeRole::kSensor; });
}

void SpoolReplication::update_replicas(HostId owner, std::uint64_t run_number, bool adds_replicas) {
  const std::scoped_lock lock(mutex_);
  std::set<fs::path>& replica_paths = get_replica_paths(run_number);
  if (!adds_replicas && replica_paths.empty()) return;
  const std::optional<json> reply = call_host(owner, run_number, {{"action", "list"}});
  if (!reply) return;
  std::set<fs::path> freed_paths = replica_paths;
  std::vector<SpoolFile> sources;
  std::vector<SpoolFile> replicas;
  for (const SpoolFile file : *reply) {
    SpoolFile replica{.sensor = file.sensor, .capture_id = file.capture_id};
    freed_paths.erase(get_path(replica));
    if (!adds_replicas || file.slot_index == SpoolFile::kReplica) continue;
    replica_paths.insert(get_path(replica));
    replica.size = inspect_file(replica).size;
    if (replica.size >= file.size) continue;
    sources.push_back(file);
    replicas.push_back(replica);
  }
  std::atomic<bool> has_failed = false;
  run_parallel_tasks(sources.size(), choose_thread_count(sources), [&](std::size_t index) {
    if (!has_failed && !fetch_file(owner, run_number, sources[index], replicas[index])) has_failed = true;
  });
  for (const fs::path& path : freed_paths) {
    remove(path);
    replica_paths.erase(path);
  }
}

void SpoolReplication::collect_own_replicas() const {
  const std::vector<SpoolFile> files = list_files();
  run_parallel_tasks(sensors_.size(), kMaxThreadCount, [&](std::size_t index) {
    for (const SpoolFile& file : files) {
      if (file.sensor != sensors_[index] || file.slot_index != SpoolFile::kReplica) continue;
      const std::optional<SpoolFile> slot = find_slot(file);
      if (slot && slot->size < file.size) {
        create_durable_directories(get_path(*slot).parent_path());
        rename(get_path(file), get_path(*slot));
      } else if (slot) {
        remove(get_path(file));
      }
    }
  });
}

void SpoolReplication::collect_spools(HostId host, std::uint64_t run_number) const {
  const std::vector<SpoolFile> files = call_host(host, run_number, {{"action", "list"}}).value_or(json::array());
  std::vector<std::vector<SpoolFile>> collected_files(sensors_.size());
  std::atomic<bool> has_failed = false;
  run_parallel_tasks(sensors_.size(), choose_thread_count(files), [&](std::size_t index) {
    for (const SpoolFile& file : files) {
      const std::optional<SpoolFile> slot = file.sensor == sensors_[index] ? find_slot(file) : std::nullopt;
      if (!slot || has_failed) continue;
      if (slot->size >= file.size || fetch_file(host, run_number, file, *slot)) {
        collected_files[index].push_back(file);
      } else {
        has_failed = true;
      }
    }
  });
  std::vector<SpoolFile> released_files;
  for (const auto& group : collected_files) released_files.insert(released_files.end(), group.begin(), group.end());
  if (!released_files.empty())
    std::ignore = call_host(host, run_number, {{"action", "release"}, {"files", released_files}});
}

json SpoolReplication::serve_call(const json& call) {
  if (call.at("action") == "list") return list_files();
  if (call.at("action") == "read") {
    const fs::path path = get_path(call.at("file"));
    return (exists(path) ? read_file(path) : "").erase(0, call.at("offset").get<std::size_t>());
  }
  const std::scoped_lock lock(mutex_);
  for (const SpoolFile file : call.at("files")) {
    if (file.slot_index == SpoolFile::kReplica) {
      get_replica_paths(call.at("run")).insert(get_path(file));
    } else {
      remove(get_path(file));
    }
  }
  return true;
}

std::set<fs::path>& SpoolReplication::get_replica_paths(std::uint64_t run_number) {
  if (std::exchange(replicated_run_, run_number) != run_number) replica_paths_.clear();
  return replica_paths_;
}

std::optional<json> SpoolReplication::call_host(HostId host, std::uint64_t run_number, json call) const {
  call.update({{"call", "access_spools"}, {"run", run_number}});
  return calls_.call_host(host, call, kCallTimeoutNs);
}

bool SpoolReplication::fetch_file(HostId host, std::uint64_t run_number, const SpoolFile& source,
                                  const SpoolFile& destination) const {
  const std::optional<json> reply =
      call_host(host, run_number, {{"action", "read"}, {"file", source}, {"offset", destination.size}});
  if (!reply) return false;
  const fs::path path = get_path(destination);
  std::string content = destination.size > 0 ? read_file(path).substr(0, destination.size) : "";
  content += reply->get_ref<const std::string&>();
  // A running sensor may be in the middle of a segment, or have reused the slot.
  const std::optional<SpoolContent> spool = decode_spool(std::as_bytes(std::span(content)));
  if (!spool || spool->info.capture_id != source.capture_id || spool->valid_size <= destination.size) return true;
  create_durable_directories(path.parent_path());
  content.resize(spool->valid_size);
  replace_file_durably(path, content);
  return true;
}

std::vector<SpoolFile> SpoolReplication::list_files() const {
  std::vector<SpoolFile> files;
  for (const NodeId sensor : sensors_) {
    for (const fs::path& path : list_directory(directory_.get_node_directory(layout_, sensor))) {
      for (int slot_index = 0; slot_index < int{kCaptureSlotCount}; ++slot_index) {
        if (path.filename() == get_spool_name(slot_index)) files.push_back(inspect_file({sensor, slot_index}));
      }
    }
    for (const fs::path& path : list_directory(get_path({sensor}).parent_path())) {
      if (path.extension() == ".bin")
        files.push_back(
            inspect_file({.sensor = sensor, .capture_id = std::strtoull(path.stem().c_str(), nullptr, 16)}));
    }
  }
  std::erase_if(files, [](const SpoolFile& file) { return file.size == 0; });
  return files;
}

std::optional<SpoolFile> SpoolReplication::find_slot(const SpoolFile& file) const {
  std::optional<SpoolFile> free_slot;
  for (int slot_index = 0; slot_index < int{kCaptureSlotCount}; ++slot_index) {
    const SpoolFile slot = inspect_file({file.sensor, slot_index});
    if (slot.size == 0) free_slot = slot;
    if (slot.size == 0 || slot.capture_id != file.capture_id) continue;
    // A power loss can leave a torn segment at the end.
    const std::string content = read_file(get_path(slot));
    const std::size_t valid_size = decode_spool(std::as_bytes(std::span(content))).value_or(SpoolContent()).valid_size;
    return SpoolFile{file.sensor, slot_index, file.capture_id, valid_size};
  }
  return free_slot;
}

SpoolFile SpoolReplication::inspect_file(SpoolFile file) const {
  std::ifstream stream(get_path(file), std::ios::binary);
  SpoolHeader header;
  const bool is_valid = stream.read(reinterpret_cast<char*>(&header), sizeof header) &&
                        header.header_crc == seal_spool_header(header).header_crc;
  file.capture_id = header.info.capture_id;
  file.size = is_valid ? static_cast<std::uintmax_t>(stream.seekg(0, std::ios::end).tellg()) : 0;
  return file;
}

fs::path SpoolReplication::get_path(const SpoolFile& file) const {
  if (std::ranges::count(sensors_, file.sensor) == 0)
    throw InputError("node {} is no sensor of the station's host", file.sensor);
  if (file.slot_index != SpoolFile::kReplica)
    return directory_.get_node_directory(layout_, file.sensor) / get_spool_name(file.slot_index);
  return directory_.get_state_directory() / kReplicaDirectory / layout_.get_node_name(file.sensor) /
         fmt::format("{:016x}.bin", file.capture_id);
}

}  // namespace peerex
