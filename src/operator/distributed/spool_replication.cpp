#include "operator/distributed/spool_replication.h"

#include <fcntl.h>
#include <unistd.h>

#include "core/error.h"
#include "core/parallel_tasks.h"
#include "nodes/sensor/recorder.h"

namespace peerex {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SpoolFile, sensor, slot_index, capture_id, size, trigger_cycle)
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
  for (const NodeId sensor : sensors_) replicas_.try_emplace(sensor);
}

void SpoolReplication::update_replicas(HostId owner, std::uint64_t run_number, bool adds_replicas) {
  // A replica that arrives during the call can be newer than the list.
  std::set<CaptureKey> freed_captures;
  for (auto& [sensor, replicas] : replicas_) {
    const std::scoped_lock lock(replicas.mutex);
    for (const auto& [capture_id, state] : replicas.get_states(run_number)) freed_captures.emplace(sensor, capture_id);
  }
  if (!adds_replicas && freed_captures.empty()) return;
  const std::optional<json> reply = call_host(owner, run_number, {{"action", "list"}});
  if (!reply) return;
  const SpoolList list = *reply;
  if (!list.is_complete) freed_captures.clear();
  std::vector<SpoolFile> sources;
  for (const SpoolFile& file : list.files) {
    freed_captures.erase({file.sensor, file.capture_id});
    if (adds_replicas && file.slot_index != SpoolFile::kReplica) sources.push_back(file);
  }
  for (const auto& [sensor, capture_id] : freed_captures) {
    SensorReplicas& replicas = replicas_.at(sensor);
    const std::scoped_lock lock(replicas.mutex);
    ReplicaStates& states = replicas.get_states(run_number);
    if (states[capture_id] == ReplicaState::kCollected || states[capture_id] == ReplicaState::kPrefix)
      remove(get_path({.sensor = sensor, .capture_id = capture_id}));
    states.erase(capture_id);
  }
  std::atomic<bool> has_failed = false;
  run_parallel_tasks(sources.size(), choose_thread_count(sources), [&](std::size_t index) {
    if (!has_failed && !update_replica(owner, run_number, sources[index])) has_failed = true;
  });
}

bool SpoolReplication::update_replica(HostId owner, std::uint64_t run_number, const SpoolFile& source) {
  SensorReplicas& replicas = replicas_.at(source.sensor);
  const std::scoped_lock lock(replicas.mutex);
  ReplicaState& state = replicas.get_states(run_number)[source.capture_id];
  const bool is_prefix = state == ReplicaState::kPrefix;
  if (state == ReplicaState::kBetter ||
      (is_prefix && inspect_file(source.get_replica()).value_or(SpoolFile()).size >= source.size)) {
    return true;
  }
  const std::string stored_content = read_replica(source);
  const std::size_t offset = is_prefix ? decode_content(stored_content).valid_size : 0;
  const std::optional<std::string> suffix = fetch_file(owner, run_number, source, offset);
  if (suffix) store_replica(source, stored_content, offset, *suffix, state);
  return suffix.has_value();
}

bool SpoolReplication::send_segment(HostId host, std::uint64_t run_number, const SpoolFile& file, std::size_t offset,
                                    const std::string& segment) const try {
  const auto append_bytes = [&](std::size_t first_offset, const std::string& bytes) {
    return call_host(host, run_number,
                     {{"action", "append"}, {"file", file}, {"offset", first_offset}, {"content", bytes}});
  };
  std::optional<json> reply = append_bytes(offset, segment);
  if (reply && !reply->get<bool>() && offset > 0) {
    const std::scoped_lock lock(resend_mutex_);
    reply = append_bytes(0, read_file(get_path(file)).substr(0, offset) + segment);
  }
  return reply && reply->get<bool>();
} catch (const std::system_error&) {
  return false;
}

bool SpoolReplication::append_segment(const json& call) {
  const SpoolFile source = call.at("file");
  const std::size_t offset = call.at("offset");
  SensorReplicas& replicas = replicas_.at(source.sensor);
  const std::scoped_lock lock(replicas.mutex);
  ReplicaState& state = replicas.get_states(call.at("run"))[source.capture_id];
  if (offset > 0 && state != ReplicaState::kPrefix) return false;
  return store_replica(source, read_replica(source), offset, call.at("content").get_ref<const std::string&>(), state);
}

bool SpoolReplication::store_replica(const SpoolFile& source, const std::string& stored_content, std::size_t offset,
                                     const std::string& suffix, ReplicaState& state) const {
  const std::string content = stored_content.substr(0, offset) + suffix;
  // A running sensor may be in the middle of a segment, or have reused the slot.
  const SpoolContent spool = decode_content(content);
  if (spool.valid_size <= offset || spool.info.capture_id != source.capture_id) return false;
  if (count_measured_samples(decode_content(stored_content)) > count_measured_samples(spool)) {
    state = ReplicaState::kBetter;
    return true;
  }
  const std::string_view valid_content(content.data(), spool.valid_size);
  if (valid_content != stored_content) store_spool(get_path(source.get_replica()), valid_content);
  state = ReplicaState::kPrefix;
  return true;
}

std::string SpoolReplication::read_replica(const SpoolFile& source) const {
  const SpoolFile replica = source.get_replica();
  return inspect_file(replica).value_or(SpoolFile()).size > 0 ? read_file(get_path(replica)) : "";
}

void SpoolReplication::collect_spools(const std::vector<HostId>& hosts, std::uint64_t run_number,
                                      const std::function<CopyCounts()>& count_copies) const {
  std::vector<std::vector<SpoolFile>> lists{list_files().files};
  for (const HostId host : hosts)
    lists.push_back(call_host(host, run_number, {{"action", "list"}}).value_or(SpoolList()).get<SpoolList>().files);
  const std::set<CaptureKey> captures = select_captures(lists, count_copies);
  const auto is_omitted = [&](const SpoolFile& file) { return !captures.contains({file.sensor, file.capture_id}); };
  for (const SpoolFile& file : lists.front()) {
    if (file.slot_index != SpoolFile::kReplica && is_omitted(file)) free_slot(file);
  }
  for (std::vector<SpoolFile>& files : lists) std::erase_if(files, is_omitted);
  collect_own_replicas(lists.front());
  for (std::size_t index = 0; index < hosts.size(); ++index)
    collect_remote_files(hosts[index], run_number, lists[index + 1]);
}

std::set<SpoolReplication::CaptureKey> SpoolReplication::select_captures(
    const std::vector<std::vector<SpoolFile>>& lists, const std::function<CopyCounts()>& count_copies) {
  std::map<NodeId, std::vector<SpoolFile>> sensor_files;
  for (const std::vector<SpoolFile>& list : lists) {
    for (const SpoolFile& file : list) {
      std::vector<SpoolFile>& files = sensor_files[file.sensor];
      if (std::ranges::count(files, file.capture_id, &SpoolFile::capture_id) == 0) files.push_back(file);
    }
  }
  const auto exceeds_slots = [](const auto& entry) { return entry.second.size() > kCaptureSlotCount; };
  CopyCounts copy_counts = std::ranges::any_of(sensor_files, exceeds_slots) ? count_copies() : CopyCounts();
  std::set<CaptureKey> captures;
  for (auto& [sensor, files] : sensor_files) {
    std::ranges::sort(files, {}, [&](const SpoolFile& file) {
      return std::pair(copy_counts[{file.sensor, file.trigger_cycle}], -file.trigger_cycle);
    });
    files.resize(std::min<std::size_t>(files.size(), kCaptureSlotCount));
    for (const SpoolFile& file : files) captures.emplace(sensor, file.capture_id);
  }
  return captures;
}

void SpoolReplication::free_slot(const SpoolFile& slot) const {
  if (is_better(read_spool(slot), decode_content(read_replica(slot))))
    store_spool(get_path(slot.get_replica()), read_file(get_path(slot)));
  remove(get_path(slot));
}

void SpoolReplication::collect_own_replicas(const std::vector<SpoolFile>& files) const {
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

void SpoolReplication::collect_remote_files(HostId host, std::uint64_t run_number,
                                            const std::vector<SpoolFile>& files) const {
  std::vector<std::vector<SpoolFile>> collected_files(sensors_.size());
  std::atomic<bool> has_failed = false;
  run_parallel_tasks(sensors_.size(), choose_thread_count(files), [&](std::size_t index) {
    for (const SpoolFile& file : files) {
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

json SpoolReplication::serve_call(const json& call, const std::vector<SpoolFile>& pending_replicas) {
  if (call.at("action") == "list") {
    SpoolList list = list_files();
    list.files.insert(list.files.end(), pending_replicas.begin(), pending_replicas.end());
    return list;
  }
  if (call.at("action") == "append") return append_segment(call);
  if (call.at("action") == "read")
    return read_file(get_path(call.at("file"))).erase(0, call.at("offset").get<std::size_t>());
  for (const SpoolFile file : call.at("files")) {
    if (file.slot_index == SpoolFile::kReplica) {
      SensorReplicas& replicas = replicas_.at(file.sensor);
      const std::scoped_lock lock(replicas.mutex);
      replicas.get_states(call.at("run"))[file.capture_id] = ReplicaState::kCollected;
    } else {
      remove(get_path(file));
    }
  }
  return true;
}

std::optional<SpoolFile> SpoolReplication::parse_spool_name(NodeId node, std::string_view name) const {
  for (int slot_index = 0; slot_index < int{kCaptureSlotCount}; ++slot_index) {
    if (name == get_spool_name(slot_index) && has_sensor(node)) return SpoolFile{node, slot_index};
  }
  return std::nullopt;
}

SpoolReplication::ReplicaStates& SpoolReplication::SensorReplicas::get_states(std::uint64_t current_run_number) {
  if (std::exchange(run_number, current_run_number) != current_run_number) states.clear();
  return states;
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
      if (const std::optional<SpoolFile> name = parse_spool_name(sensor, path.filename().native())) add_file(*name);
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
  file.trigger_cycle = header.info.trigger_cycle;
  if (header_size == sizeof header && header.header_crc == seal_spool_header(header).header_crc) file.size = size;
  return file;
}

fs::path SpoolReplication::get_path(const SpoolFile& file) const {
  if (!has_sensor(file.sensor)) throw InputError("node {} is no sensor of the station's host", file.sensor);
  if (file.slot_index != SpoolFile::kReplica)
    return directory_.get_node_directory(layout_, file.sensor) / get_spool_name(file.slot_index);
  return directory_.get_state_directory() / kReplicaDirectory / layout_.get_node_name(file.sensor) /
         fmt::format("{:016x}.bin", file.capture_id);
}

}  // namespace peerex
