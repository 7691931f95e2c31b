#include "executor/process/process_executor.h"

#include <sys/rseq.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "core/cpus.h"
#include "core/error.h"
#include "core/trace.h"
#include "executor/interface/step_codec.h"
#include "executor/process/process_supervisor.h"
#include "executor/process/program_pages.h"
#include "executor/process/state_transfer.h"
#include "executor/process/worker_driver.h"
#include "plugin/failure_log.h"
#include "storage/directory_restoration.h"
#include "storage/disk_service.h"

namespace peerex {
namespace {

/// Otherwise the kernel writes the thread's CPU number to one more page after each context switch.
void unregister_restartable_sequences() {
  syscall(SYS_rseq, static_cast<char*>(__builtin_thread_pointer()) + __rseq_offset, sizeof(rseq), RSEQ_FLAG_UNREGISTER,
          RSEQ_SIG);
}

/// Lets a stopped process run for one transfer of its state, and ends the transfer of a dead one.
class TransferWatch final : public ReplyHandler {
 public:
  TransferWatch(ProcessSupervisor& supervisor, const DiskQueues& queues, const Layout& layout, NodeId node,
                const std::function<void()>& on_delay)
      : supervisor_(supervisor),
        request_{.node = node},
        on_delay_(on_delay),
        watchdog_(supervisor, queues, layout, node) {}

  [[nodiscard]] Activation get_activation() const { return {&request_, 1}; }
  void handle_reply(Activation /*activation*/, StepDecoder /*outputs*/) override {}

  bool handle_delay(Activation /*activation*/) override {
    on_delay_();
    supervisor_.check_server(request_.node);
    if (supervisor_.get_state(request_.node) == ChildState::kRunning) watchdog_.check_process();
    return continue_process();
  }

  /// Returns false if the process is dead.
  bool continue_process() {
    const ChildState state = supervisor_.get_state(request_.node);
    if (state != ChildState::kStopped) return state == ChildState::kRunning;
    supervisor_.suspend_stop(request_.node);
    return is_stop_suspended_ = true;
  }

  void restore_stop() {
    if (is_stop_suspended_) supervisor_.restore_stop(request_.node);
  }

 private:
  ProcessSupervisor& supervisor_;
  StepRequest request_;
  const std::function<void()>& on_delay_;
  NodeWatchdog watchdog_;
  bool is_stop_suspended_ = false;
};

class ProcessExecutor final : public NodeExecutor {
 public:
  ProcessExecutor(const HostEnvironment& environment, const WorkerAssignment& assignment, Transport transport,
                  ProcessStatistics* statistics, std::function<void()> on_delay)
      : environment_(environment),
        statistics_(statistics),
        on_delay_(std::move(on_delay)),
        transport_(transport == Transport::kSharedMemory
                       ? make_shared_memory_transport(environment.plant)
                       : make_socket_transport(environment.plant, assignment.worker_cpus.size(), transport)),
        queues_(environment.plant.layout),
        loads_state_(assignment.node_workers.size() * sizeof(bool)),
        supervisor_(get_supervisor_options(assignment)),
        drivers_(assignment.worker_cpus.size()),
        nodes_(assignment.node_workers.size()) {
    disks_.emplace(environment_, queues_);
  }

  ~ProcessExecutor() override { add_statistics(); }

  bool finish_run() override {
    disks_->shut_down();
    add_statistics();
    return true;
  }

  void start_node(NodeId node, std::uint64_t incarnation) override { start_process(node, incarnation, false); }

  std::optional<StateBytes> save_node(NodeId node) override {
    if (!nodes_[node].has_power) return StateBytes();
    TransferWatch watch(supervisor_, queues_, environment_.plant.layout, node, on_delay_);
    if (!watch.continue_process()) return std::nullopt;
    std::optional<StateBytes> state = receive_node_state(*transport_, watch.get_activation(), watch);
    watch.restore_stop();
    return state;
  }

  void release_node(NodeId node) override {
    supervisor_.kill_child(node);
    nodes_[node].has_power = false;
    disks_->release_disk(node);
  }

  bool save_disks(Checkpoint& checkpoint) override { return disks_->save_disks(checkpoint); }
  void load_disks(const Checkpoint& checkpoint) override { restore_node_directories(environment_, checkpoint); }

  void load_node(NodeId node, ByteView state) override {
    nodes_[node].has_started = true;
    if (state.empty()) return;
    start_process(node, 0, true);
    TransferWatch watch(supervisor_, queues_, environment_.plant.layout, node, on_delay_);
    if (!send_node_state(*transport_, watch.get_activation(), watch, state))
      throw NodeProcessError(fmt::format("the process of node {} ended while it loaded its state",
                                         environment_.plant.layout.get_node_name(node)));
    watch.restore_stop();
  }

  void crash_node(NodeId node, TimeNs time_ns, DiskState disk) override {
    supervisor_.kill_child(node);
    nodes_[node].has_power = false;
    disks_->cut_power(node, time_ns, disk);
  }

  void set_paused(NodeId node, bool is_paused) override { supervisor_.set_paused(node, is_paused); }

  void run_steps(int worker_index, std::span<const StepRequest> requests, StepSink& sink) override {
    std::unique_ptr<WorkerDriver>& driver = drivers_[worker_index];
    if (!driver) {
      request_time_slice(kWorkerTimeSliceNs);
      supervisor_.publish_process_table();
      driver = std::make_unique<WorkerDriver>(environment_.plant.layout, supervisor_, queues_, *transport_,
                                              worker_index, on_delay_);
    }
    driver->run_steps(requests, sink);
  }

  [[nodiscard]] TimeNs get_cpu_time_ns(NodeId node) const override { return supervisor_.get_cpu_time_ns(node); }

  [[nodiscard]] std::chrono::steady_clock::time_point get_sigterm_time(NodeId node) const override {
    return supervisor_.get_sigterm_time(node);
  }

  ProcessChange poll_failed_node(NodeId node) override {
    const ChildState state = supervisor_.get_state(node);
    if (state == ChildState::kRunning) return ProcessChange::kContinued;
    return state == ChildState::kStopped ? ProcessChange::kStopped : ProcessChange::kKilled;
  }

 private:
  struct NodeStatus {
    bool has_started = false;
    bool has_power = false;
  };

  void start_process(NodeId node, std::uint64_t incarnation, bool loads_state) {
    nodes_[node] = {.has_started = true, .has_power = true};
    loads_state_.get_pointer<bool>()[node] = loads_state;
    transport_->reset_node(node);
    supervisor_.start_child(node, incarnation);
  }

  /// Only the first call has an effect.
  void add_statistics() {
    ProcessStatistics* const statistics = std::exchange(statistics_, nullptr);
    if (statistics == nullptr) return;
    statistics->process_count += static_cast<int>(std::ranges::count(nodes_, true, &NodeStatus::has_started));
    transport_->add_statistics(*statistics);
  }

  SupervisorOptions get_supervisor_options(const WorkerAssignment& assignment) {
    SupervisorOptions options{.process_table_path = environment_.run_directory / "processes.json",
                              .run_child = std::bind_front(&ProcessExecutor::run_node, this),
                              .unused_memory = environment_.launcher_memory};
    for (const int worker_index : assignment.node_workers) {
      options.children.push_back(
          {environment_.plant.layout.get_node_name(options.children.size()), assignment.worker_cpus[worker_index]});
    }
    return options;
  }

  /// The main function of a node's process.
  void run_node(NodeId node, std::uint64_t incarnation) {
    request_time_slice(kShortTimeSliceNs);
    queues_.unmap_other_queues(node);
    unregister_restartable_sequences();
    StepServer server(environment_, queues_, node,
                      loads_state_.get_pointer<bool>()[node] ? std::nullopt : std::optional(incarnation));
    trace_event("node_booted", node);
    transport_->serve_steps(node, server);
  }

  HostEnvironment environment_;
  ProcessStatistics* statistics_;
  std::function<void()> on_delay_;
  std::unique_ptr<StepTransport> transport_;
  DiskQueues queues_;
  /// For each node, whether its newest process gets a saved state instead of booting.
  SharedMemory loads_state_;
  /// Its threads start after the supervisor has forked, and end after the nodes have.
  std::optional<DiskService> disks_;
  ProcessSupervisor supervisor_;
  std::vector<std::unique_ptr<WorkerDriver>> drivers_;
  std::vector<NodeStatus> nodes_;
};

}  // namespace

ExecutorFactory make_process_executor(Transport transport, ProcessStatistics* statistics,
                                      const std::function<void()>& on_delay) {
  return [=](const HostEnvironment& environment, const WorkerAssignment& assignment) {
    move_program_to_huge_pages();
    create_plugin_failure_log();
    return std::make_unique<ProcessExecutor>(environment, assignment, transport, statistics, on_delay);
  };
}

}  // namespace peerex
