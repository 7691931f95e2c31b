#include "cluster/remote/remote_nodes.h"

#include "core/cpus.h"
#include "executor/interface/remote_steps.h"
#include "history/run_info.h"
#include "storage/data_directory.h"

namespace peerex {
namespace {

constexpr std::size_t kMinCpuCountForIdleCpus = 8;

/// Passes each call to the local executor or to the node's host.
class RoutingExecutor final : public NodeExecutor, RemoteSteps {
 public:
  /// `node_hosts` is null for each local node.
  RoutingExecutor(std::unique_ptr<NodeExecutor> local, std::vector<RemoteHost*> hosts,
                  std::vector<RemoteHost*> node_hosts)
      : local_(std::move(local)), hosts_(std::move(hosts)), node_hosts_(std::move(node_hosts)) {}

  void start_node(NodeId node, std::uint64_t incarnation) override {
    visit_owner(node, [&](auto& owner) { owner.start_node(node, incarnation); });
  }
  void crash_node(NodeId node, TimeNs time_ns, DiskState disk) override {
    visit_owner(node, [&](auto& owner) { owner.crash_node(node, time_ns, disk); });
  }
  void set_paused(NodeId node, bool is_paused) override {
    visit_owner(node, [&](auto& owner) { owner.set_paused(node, is_paused); });
  }
  ProcessChange poll_failed_node(NodeId node) override {
    return node_hosts_[node] != nullptr ? node_hosts_[node]->poll_failed_node(node) : local_->poll_failed_node(node);
  }

  void run_steps(int worker_index, std::span<const StepRequest> requests, StepSink& sink) override {
    local_->run_steps(worker_index, requests, sink);
  }
  RemoteSteps* get_remote_steps() override { return this; }

 private:
  [[nodiscard]] bool is_remote_node(NodeId node) const override { return node_hosts_[node] != nullptr; }

  void send_steps(int worker_index, std::span<const StepRequest> requests, StepSink& sink) override {
    for (const StepRequest& request : requests) node_hosts_[request.node]->add_step(worker_index, request);
    for (RemoteHost* host : hosts_) host->send_steps(worker_index, sink);
  }

  bool collect_steps(int worker_index, StepSink& sink, TimeNs timeout_ns) override {
    bool is_complete = true;
    for (RemoteHost* host : hosts_)
      is_complete &= host->collect_steps(worker_index, sink, is_complete ? timeout_ns : 0);
    return is_complete;
  }

  template <typename Function>
  void visit_owner(NodeId node, Function function) {
    node_hosts_[node] != nullptr ? function(*node_hosts_[node]) : function(*local_);
  }

  std::unique_ptr<NodeExecutor> local_;
  std::vector<RemoteHost*> hosts_;
  std::vector<RemoteHost*> node_hosts_;
};

template <typename Argument, typename Function>
void prepend_callback(std::function<void(Argument)>& callback, Function first) {
  callback = [first, second = callback](Argument argument) {
    first(argument);
    if (second) second(argument);
  };
}

}  // namespace

RemoteNodes::RemoteNodes(HostNetwork& network, int station, RunOptions& options, const ContinuedRun* run)
    : network_(network), run_(run), station_(station), transport_(options.transport), stop_(options.stop) {
  for (const HostId host : get_run_placement(network, run).node_hosts[station]) {
    if (host != network.get_own_id()) hosts_.try_emplace(host);
  }
  if (hosts_.empty()) return;
  // A pair gives up the cycle of slack in which the local steps overlap the round trip.
  options.policy = SchedulingPolicy{.pairs_steps = false};
  // A worker that spins for longer than a round trip never sleeps, which a paced run must.
  if (options.simulation.speed == 0) options.policy->max_spin_ns = 20 * kMillisecond;
  // Each reply passes the kernel's network threads, which would otherwise wait for a worker's time slice.
  options.idle_cpu_count = get_allowed_cpus().size() >= kMinCpuCountForIdleCpus ? 2 : 0;
  // In a continued run, a local node without a directory has lost its disk, and must not get a new plant's files.
  options.is_remote_node = [&network, station, run](NodeId node) {
    return run != nullptr || network.get_placement().node_hosts[station][node] != network.get_own_id();
  };
  options.simulation.create_executor = std::bind_front(&RemoteNodes::create_executor, this);
  prepend_callback(options.simulation.on_cycle, std::bind_front(&RemoteNodes::rejoin_hosts, this));
  prepend_callback(options.edit_run_info, std::bind_front(&RemoteNodes::finish_run, this));
}

std::unique_ptr<NodeExecutor> RemoteNodes::create_executor(const HostEnvironment& environment,
                                                           const WorkerAssignment& assignment) {
  std::unique_ptr<NodeExecutor> local = make_process_executor(transport_, &statistics_)(environment, assignment);
  std::vector<RemoteHost*> remotes;
  std::vector<RemoteHost*> node_hosts(assignment.node_workers.size());
  for (auto& [host, remote] : hosts_) {
    remote = std::make_unique<RemoteHost>(network_, station_, host, environment, assignment, run_, stop_);
    remotes.push_back(remote.get());
    for (const NodeId node : get_run_placement(network_, run_).list_nodes(station_, host)) {
      node_hosts[node] = remote.get();
      ++statistics_.process_count;
      if (run_ != nullptr) continue;
      const std::filesystem::path path = DataDirectory(environment, node).get_path();
      if (environment.plant.layout.get_role(node) == NodeRole::kArchive) remote_archive_paths_[node] = path;
    }
  }
  return std::make_unique<RoutingExecutor>(std::move(local), remotes, node_hosts);
}

std::vector<HostId> RemoteNodes::take_failed_hosts() {
  std::vector<HostId> hosts;
  for (const auto& [host, remote] : hosts_) {
    if (remote->take_failure()) hosts.push_back(host);
  }
  return hosts;
}

void RemoteNodes::rejoin_hosts(SimulationControl& control) {
  for (const auto& [host, remote] : hosts_) {
    // The checker and replay.toml learn of a lost disk from a second crash, which overlaps the first.
    for (const auto& [node, disk] : remote->try_rejoin(control.get_time_ns())) {
      control.inject_event({.type = EventType::kCrash, .duration_ns = 2 * kMillisecond, .target = node, .disk = disk});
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
    const HostId host = network_.get_placement().node_hosts[station_][node];
    create_durable_directories(path);
    if (!hosts_.at(host)->copy_files(node, path)) {
      throw std::runtime_error(fmt::format("host {} has failed with the files of {}",
                                           network_.get_placement().hosts[host].name, path.filename().string()));
    }
    sync_directory_tree(path);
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
