#include "operator/distributed/spool_replication.h"

#include <fcntl.h>
#include <unistd.h>

#include "core/error.h"
#include "core/parallel_tasks.h"
#include "nodes/sensor/recorder.h"

namespace peerex {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SpoolFile, sensor, slot_index, capture_id, size)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SpoolList, files, is_complete)

namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr TimeNs kCallTimeoutNs = 4 * kSecond;
constexpr std::uintmax_t kMaxThreadCount = 12;
constexpr const char* kReplicaDirectory = "spools";

/// An absent directory is empty. Any other error clears `is_complete`.
std::vector<fs::path> list_directory(const fs::path& directory, bool& is_complete) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator(); entry.increment(error))
    paths.push_back(*entry);
  if (error && error != std::errc::no_such_file_or_directory) is_complete = false;
  return paths;
}

SpoolContent decode_content(std::string_view content) {
  return decode_spool(std::as_bytes(std::span(content))).value_or(SpoolContent());
}

/// Sizes do not order the files of one capture, because a later run pads a partial copy with missing samples.
std::ptrdiff_t count_measured_samples(const SpoolContent& spool) {
  return std::ssize(spool.samples) - std::ranges::count(spool.samples, kMissingSample);
}

bool is_better(const SpoolContent& spool, const SpoolContent& other) {
  return std::pair(count_measured_samples(spool), spool.valid_size) >
         std::pair(count_measured_samples(other), other.valid_size);
}

SpoolFile get_replica(const SpoolFile& file) { return {.sensor = file.sensor, .capture_id = file.capture_id}; }

void store_spool(const fs::path& path, std::string_view content) {
  create_durable_directories(path.parent_path());
  replace_file_durably(path, content);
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
  ReplicaStates& states = get_replica_states(run_number);
  if (!adds_replicas && states.empty()) return;
  const std::optional<json> reply = call_host(owner, run_number, {{"action", "list"}});
  if (!reply) return;
  const SpoolList list = *reply;
  ReplicaStates freed_replicas = list.is_complete ? states : ReplicaStates();
  std::vector<SpoolFile> sources;
  for (const SpoolFile& file : list.files) {
    const fs::path path = get_path(get_replica(file));
    freed_replicas.erase(path);
    if (!adds_replicas || file.slot_index == SpoolFile::kReplica) continue;
    const ReplicaState state = states[path];
    if (state == ReplicaState::kBetter) continue;
    if (state != ReplicaState::kPrefix || inspect_file(get_replica(file)).value_or(SpoolFile()).size < file.size)
      sources.push_back(file);
  }
  std::atomic<bool> has_failed = false;
  run_parallel_tasks(sources.size(), choose_thread_count(sources), [&](std::size_t index) {
    const SpoolFile& source = sources[index];
    if (!has_failed && !update_replica(owner, run_number, source, states.at(get_path(get_replica(source)))))
      has_failed = true;
  });
  for (const auto& [path, state] : freed_replicas) {
    if (state == ReplicaState::kCollected || state == ReplicaState::kPrefix) remove(path);
    states.erase(path);
  }
}

bool SpoolReplication::update_replica(HostId owner, std::uint64_t run_number, const SpoolFile& source,
                                      ReplicaState& state) const {
  const fs::path path = get_path(get_replica(source));
  const std::string stored_content =
      inspect_file(get_replica(source)).value_or(SpoolFile()).size > 0 ? read_file(path) : "";
  const SpoolContent stored = decode_content(stored_content);
  const std::size_t offset = state == ReplicaState::kPrefix ? stored.valid_size : 0;
  const std::optional<std::string> suffix = fetch_file(owner, run_number, source, offset);
  if (!suffix) return false;
  const std::string content = stored_content.substr(0, offset) + *suffix;
  // A running sensor may be in the middle of a segment, or have reused the slot.
  const SpoolContent spool = decode_content(content);
  if (spool.valid_size <= offset || spool.info.capture_id != source.capture_id) return true;
  if (count_measured_samples(stored) > count_measured_samples(spool)) {
    state = ReplicaState::kBetter;
    return true;
  }
  const std::string_view valid_content(content.data(), spool.valid_size);
  if (valid_content != stored_content) store_spool(path, valid_content);
  state = ReplicaState::kPrefix;
  return true;
}

void SpoolReplication::collect_own_replicas() const {
  const std::vector<SpoolFile> files = list_files().files;
  run_parallel_tasks(sensors_.size(), kMaxThreadCount, [&](std::size_t index) {
    for (const SpoolFile& file : files) {
      if (file.sensor != sensors_[index] || file.slot_index != SpoolFile::kReplica) continue;
      const std::optional<SpoolFile> slot = find_slot(file);
      if (slot && is_better(read_spool(file), read_spool(*slot))) {
        create_durable_directories(get_path(*slot).parent_path());
        rename(get_path(file), get_path(*slot));
      } else if (slot) {
        remove(get_path(file));
      }
    }
  });
}

void SpoolReplication::collect_spools(HostId host, std::uint64_t run_number) const {
  const SpoolList list = call_host(host, run_number, {{"action", "list"}}).value_or(SpoolList());
  std::vector<std::vector<SpoolFile>> collected_files(sensors_.size());
  std::atomic<bool> has_failed = false;
  run_parallel_tasks(sensors_.size(), choose_thread_count(list.files), [&](std::size_t index) {
    for (const SpoolFile& file : list.files) {
      const std::optional<SpoolFile> slot = file.sensor == sensors_[index] ? find_slot(file) : std::nullopt;
      if (!slot || has_failed) continue;
      if (collect_spool(host, run_number, file, *slot)) {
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

bool SpoolReplication::collect_spool(HostId host, std::uint64_t run_number, const SpoolFile& source,
                                     const SpoolFile& slot) const {
  const SpoolContent stored = read_spool(slot);
  if (stored.valid_size >= source.size && count_measured_samples(stored) == stored.info.buffer_sample_count)
    return true;
  const std::optional<std::string> content = fetch_file(host, run_number, source, 0);
  if (!content) return false;
  // A power loss can leave a torn segment at the end.
  const SpoolContent spool = decode_content(*content);
  if (is_better(spool, stored)) store_spool(get_path(slot), {content->data(), spool.valid_size});
  return true;
}

json SpoolReplication::serve_call(const json& call) {
  if (call.at("action") == "list") return list_files();
  if (call.at("action") == "read")
    return read_file(get_path(call.at("file"))).erase(0, call.at("offset").get<std::size_t>());
  const std::scoped_lock lock(mutex_);
  for (const SpoolFile file : call.at("files")) {
    if (file.slot_index == SpoolFile::kReplica) {
      get_replica_states(call.at("run"))[get_path(file)] = ReplicaState::kCollected;
    } else {
      remove(get_path(file));
    }
  }
  return true;
}

SpoolReplication::ReplicaStates& SpoolReplication::get_replica_states(std::uint64_t run_number) {
  if (std::exchange(replicated_run_, run_number) != run_number) replica_states_.clear();
  return replica_states_;
}

std::optional<json> SpoolReplication::call_host(HostId host, std::uint64_t run_number, json call) const {
  call.update({{"call", "access_spools"}, {"run", run_number}});
  return calls_.call_host(host, call, kCallTimeoutNs);
}

std::optional<std::string> SpoolReplication::fetch_file(HostId host, std::uint64_t run_number, const SpoolFile& source,
                                                        std::size_t offset) const {
  const std::optional<json> reply =
      call_host(host, run_number, {{"action", "read"}, {"file", source}, {"offset", offset}});
  return reply ? std::optional(reply->get<std::string>()) : std::nullopt;
}

SpoolList SpoolReplication::list_files() const {
  SpoolList list;
  const auto add_file = [&](const SpoolFile& name) {
    const std::optional<SpoolFile> file = inspect_file(name);
    if (!file) list.is_complete = false;
    if (file && file->size > 0) list.files.push_back(*file);
  };
  for (const NodeId sensor : sensors_) {
    for (const fs::path& path : list_directory(directory_.get_node_directory(layout_, sensor), list.is_complete)) {
      for (int slot_index = 0; slot_index < int{kCaptureSlotCount}; ++slot_index) {
        if (path.filename() == get_spool_name(slot_index)) add_file({sensor, slot_index});
      }
    }
    for (const fs::path& path : list_directory(get_path({sensor}).parent_path(), list.is_complete)) {
      if (path.extension() == ".bin")
        add_file({.sensor = sensor, .capture_id = std::strtoull(path.stem().c_str(), nullptr, 16)});
    }
  }
  // A disk that has been unmounted gives no error but ENOENT.
  std::error_code error;
  list.is_complete &= is_directory(directory_.get_path() / "nodes", error) && exists(directory_.get_host_path(), error);
  return list;
}

std::optional<SpoolFile> SpoolReplication::find_slot(const SpoolFile& file) const {
  std::optional<SpoolFile> free_slot;
  for (int slot_index = 0; slot_index < int{kCaptureSlotCount}; ++slot_index) {
    const std::optional<SpoolFile> slot = inspect_file({file.sensor, slot_index});
    if (!slot) continue;
    if (slot->size == 0) free_slot = slot;
    if (slot->size > 0 && slot->capture_id == file.capture_id) return slot;
  }
  return free_slot;
}

SpoolContent SpoolReplication::read_spool(const SpoolFile& file) const {
  return file.size > 0 ? decode_content(read_file(get_path(file))) : SpoolContent();
}

std::optional<SpoolFile> SpoolReplication::inspect_file(SpoolFile file) const {
  file.size = 0;
  const fs::path path = get_path(file);
  const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (descriptor.get() < 0) return errno == ENOENT ? std::optional(file) : std::nullopt;
  SpoolHeader header;
  const ssize_t header_size = TEMP_FAILURE_RETRY(read(descriptor.get(), &header, sizeof header));
  const off_t size = lseek(descriptor.get(), 0, SEEK_END);
  if (header_size < 0 || size < 0) return std::nullopt;
  file.capture_id = header.info.capture_id;
  if (header_size == sizeof header && header.header_crc == seal_spool_header(header).header_crc) file.size = size;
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
