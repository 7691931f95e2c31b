#include "cluster/remote/remote_nodes.h"

#include "history/run_info.h"
#include "storage/data_directory.h"

namespace peerex {
namespace {

/// Passes each call to the executor of the node's worker. The remote executors belong to the last workers.
class RoutingExecutor final : public NodeExecutor {
 public:
  RoutingExecutor(std::unique_ptr<NodeExecutor> local, std::span<NodeExecutor* const> remotes,
                  const WorkerAssignment& assignment)
      : local_(std::move(local)),
        node_workers_(assignment.node_workers),
        executors_(assignment.worker_cpus.size() - remotes.size(), local_.get()) {
    executors_.insert(executors_.end(), remotes.begin(), remotes.end());
  }

  void start_node(NodeId node, std::uint64_t incarnation) override { get_executor(node).start_node(node, incarnation); }
  void crash_node(NodeId node, TimeNs time_ns, DiskState disk) override {
    get_executor(node).crash_node(node, time_ns, disk);
  }
  void set_paused(NodeId node, bool is_paused) override { get_executor(node).set_paused(node, is_paused); }
  void run_steps(int worker_index, std::span<const StepRequest> requests, StepSink& sink) override {
    executors_[worker_index]->run_steps(worker_index, requests, sink);
  }
  ProcessChange poll_failed_node(NodeId node) override { return get_executor(node).poll_failed_node(node); }

 private:
  NodeExecutor& get_executor(NodeId node) { return *executors_[node_workers_[node]]; }

  std::unique_ptr<NodeExecutor> local_;
  std::vector<int> node_workers_;
  std::vector<NodeExecutor*> executors_;
};

template <typename Argument, typename Function>
void prepend_callback(std::function<void(Argument)>& callback, Function first) {
  callback = [first, second = callback](Argument argument) {
    first(argument);
    if (second) second(argument);
  };
}

}  // namespace

RemoteNodes::RemoteNodes(HostNetwork& network, int station, RunOptions& options)
    : network_(network), station_(station), transport_(options.transport) {
  for (const HostId host : network.get_placement().node_hosts[station]) {
    if (host != network.get_own_id()) hosts_.try_emplace(host);
  }
  if (hosts_.empty()) return;
  if (options.runtime != Runtime::kLockstep) {
    throw InputError("--runtime {} cannot run nodes on other hosts", get_name(options.runtime));
  }
  options.policy = SchedulingPolicy{.max_batch_size = network.get_placement().node_hosts[station].size()};
  options.edit_assignment = std::bind_front(&RemoteNodes::add_workers, this);
  options.simulation.create_executor = std::bind_front(&RemoteNodes::create_executor, this);
  prepend_callback(options.simulation.on_cycle, std::bind_front(&RemoteNodes::rejoin_hosts, this));
  prepend_callback(options.edit_run_info, std::bind_front(&RemoteNodes::finish_run, this));
}

void RemoteNodes::add_workers(WorkerAssignment& assignment) const {
  for (const auto& [host, remote] : hosts_) {
    for (const NodeId node : network_.get_placement().list_nodes(station_, host)) {
      assignment.node_workers[node] = static_cast<int>(assignment.worker_cpus.size());
    }
    assignment.worker_cpus.push_back(-1);
  }
}

std::unique_ptr<NodeExecutor> RemoteNodes::create_executor(const HostEnvironment& environment,
                                                           const WorkerAssignment& assignment) {
  std::unique_ptr<NodeExecutor> local = make_process_executor(transport_, &statistics_)(environment, assignment);
  std::vector<NodeExecutor*> remotes;
  for (auto& [host, remote] : hosts_) {
    remote = std::make_unique<RemoteHost>(network_, station_, host, environment.plant);
    remotes.push_back(remote.get());
    for (const NodeId node : network_.get_placement().list_nodes(station_, host)) {
      const std::filesystem::path path = DataDirectory(environment, node).get_path();
      remove_all(path);
      if (environment.plant.layout.get_role(node) == NodeRole::kArchive) remote_archive_paths_[node] = path;
      ++statistics_.process_count;
    }
  }
  return std::make_unique<RoutingExecutor>(std::move(local), remotes, assignment);
}

void RemoteNodes::rejoin_hosts(SimulationControl& control) {
  for (const auto& [host, remote] : hosts_) {
    // The checker and replay.toml learn of a lost disk from a second crash, which overlaps the first.
    for (const NodeId node : remote->try_rejoin(control.get_time_ns())) {
      control.inject_event(
          {.type = EventType::kCrash, .duration_ns = 2 * kMillisecond, .target = node, .disk = DiskState::kEmpty});
    }
  }
}

void RemoteNodes::finish_run(RunInfo& info) {
  for (const auto& [host, remote] : hosts_) {
    const ProcessStatistics statistics = remote->finish_run().value_or(ProcessStatistics());
    statistics_.foreign_datagram_count += statistics.foreign_datagram_count;
    statistics_.retransmission_count += statistics.retransmission_count;
    info.details["hosts"].push_back(remote->describe_host());
  }
  for (const auto& [node, path] : remote_archive_paths_) {
    hosts_.at(network_.get_placement().node_hosts[station_][node])->copy_files(node, path);
  }
  info.process_count = statistics_.process_count;
  nlohmann::json& transport = info.details["transport"];
  transport["foreign_datagram_count"] = statistics_.foreign_datagram_count + network_.get_rejected_counts().get_total();
  transport["retransmission_count"] = statistics_.retransmission_count;
  release_hosts();
}

void RemoteNodes::release_hosts() {
  if (hosts_.empty()) return;
  hosts_.clear();
  network_.flush_messages();
}

}  // namespace peerex
