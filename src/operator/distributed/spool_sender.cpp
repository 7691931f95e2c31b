#include "operator/distributed/spool_sender.h"

#include <algorithm>
#include <cstring>

namespace peerex {
namespace {

/// A sensor writes a segment's samples, and then its header before them. Returns nullopt for any other writes.
std::optional<std::string> assemble_segment(std::span<const FileWrite> writes) {
  const FileWrite& header = writes.back();
  if (header.data.size() != sizeof(SpoolHeader)) return std::nullopt;
  std::string segment;
  for (const auto& [offset, data] : writes) {
    if (offset < header.offset) return std::nullopt;
    segment.resize(std::max(segment.size(), offset - header.offset + data.size()));
    std::memcpy(segment.data() + (offset - header.offset), data.data(), data.size());
  }
  return segment;
}

}  // namespace

void SpoolSender::set_run(std::optional<Run> run) {
  const std::scoped_lock lock(mutex_);
  run_ = std::move(run);
  replicated_cycles_.clear();
  failed_hosts_.clear();
}

std::vector<HostId> SpoolSender::order_hosts(std::vector<HostId> hosts) const {
  const std::scoped_lock lock(mutex_);
  std::ranges::stable_partition(hosts, [&](HostId host) { return !failed_hosts_.contains(host); });
  return hosts;
}

bool SpoolSender::has_run() const {
  const std::scoped_lock lock(mutex_);
  return run_.has_value();
}

std::shared_ptr<void> SpoolSender::send_segment(NodeId node, std::string_view path, std::span<const FileWrite> writes) {
  std::optional<SpoolFile> file = spools_.parse_spool_name(node, path);
  const std::optional<std::string> segment = file ? assemble_segment(writes) : std::nullopt;
  if (!file || !segment) return nullptr;
  const auto header = load_value<SpoolHeader>(writes.back().data.data());
  file->capture_id = header.info.capture_id;

  std::unique_lock lock(mutex_);
  const Run run = run_.value();
  const auto pending = pending_replicas_.insert(pending_replicas_.end(), file->get_replica());
  lock.unlock();

  std::size_t replica_count = 0;
  send_permits_.acquire();
  for (const HostId host : order_hosts(run.list_hosts())) {
    if (replica_count == run.replica_count) break;
    const bool is_stored = spools_.send_segment(host, run.number, *file, writes.back().offset, *segment);
    const std::scoped_lock result_lock(mutex_);
    if (is_stored) {
      ++replica_count;
      failed_hosts_.erase(host);
    } else {
      failed_hosts_.insert(host);
    }
  }
  send_permits_.release();

  lock.lock();
  if (replica_count > 0 && header.info.is_provisional == 0 &&
      header.sample_offset + header.sample_count == header.info.buffer_sample_count) {
    std::set<Cycle>& cycles = replicated_cycles_[node];
    cycles.insert(header.info.trigger_cycle);
    if (cycles.size() > kMaxReplicatedCycleCount) cycles.erase(cycles.begin());
  }
  return {nullptr, [this, pending](void*) {
            const std::scoped_lock pending_lock(mutex_);
            pending_replicas_.erase(pending);
          }};
}

std::vector<SpoolFile> SpoolSender::list_pending_replicas() const {
  const std::scoped_lock lock(mutex_);
  return {pending_replicas_.begin(), pending_replicas_.end()};
}

bool SpoolSender::is_unreplicated(const RecordKey& key) const {
  const std::scoped_lock lock(mutex_);
  if (!run_ || key.trigger_cycle < run_->first_cycle) return false;
  const NodeId sensor = get_sensor_node(layout_, key);
  const auto replicated = replicated_cycles_.find(sensor);
  if (replicated == replicated_cycles_.end()) return spools_.has_sensor(sensor);
  const std::set<Cycle>& cycles = replicated->second;
  return !cycles.contains(key.trigger_cycle) &&
         (cycles.size() < kMaxReplicatedCycleCount || key.trigger_cycle > *cycles.begin());
}

}  // namespace peerex
