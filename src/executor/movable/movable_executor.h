#pragma once

#include "executor/process/process_executor.h"

namespace peerex {

/// Runs each node either in its own process or on the simulator's threads, and moves nodes between the two while the
/// plant runs. A move changes no result. The nodes start on the threads.
class MovableExecutor final : public NodeExecutor {
 public:
  /// The nodes that `needs_process` selects always have a process. See make_process_executor() for `statistics`.
  MovableExecutor(const HostEnvironment& environment, const WorkerAssignment& assignment, Transport transport,
                  const std::function<bool(NodeId)>& needs_process, ProcessStatistics* statistics = nullptr);

  /// Gives a process to exactly the nodes that need one or that `is_selected` selects. Call it between segments.
  /// Returns false, and leaves some nodes where they are, if a process that had to move has died.
  [[nodiscard]] bool move_nodes(const std::function<bool(NodeId)>& is_selected);
  [[nodiscard]] int count_processes() const;

  void start_node(NodeId node, std::uint64_t incarnation) override;
  void crash_node(NodeId node, TimeNs time_ns, DiskState disk) override;
  void set_paused(NodeId node, bool is_paused) override;
  void run_steps(int worker_index, std::span<const StepRequest> requests, StepSink& sink) override;
  [[nodiscard]] std::optional<StateBytes> save_node(NodeId node) override { return get_owner(node).save_node(node); }
  [[nodiscard]] bool save_disks(Checkpoint& checkpoint) override;
  void release_node(NodeId node) override { get_owner(node).release_node(node); }
  void load_disks(const Checkpoint& checkpoint) override { threads_->load_disks(checkpoint); }
  void load_node(NodeId node, ByteView state) override { get_owner(node).load_node(node, state); }
  [[nodiscard]] bool finish_run() override { return processes_->finish_run() && threads_->finish_run(); }
  [[nodiscard]] ProcessChange poll_failed_node(NodeId node) override { return get_owner(node).poll_failed_node(node); }
  [[nodiscard]] TimeNs get_cpu_time_ns(NodeId node) const override { return get_owner(node).get_cpu_time_ns(node); }
  [[nodiscard]] std::chrono::steady_clock::time_point get_sigterm_time(NodeId node) const override {
    return processes_->get_sigterm_time(node);
  }

 private:
  struct NodeStatus {
    bool needs_process = false;
    bool has_process = false;
    bool is_paused = false;
  };

  [[nodiscard]] NodeExecutor& get_owner(NodeId node) const {
    return nodes_[node].has_process ? *processes_ : *threads_;
  }
  [[nodiscard]] bool move_node(NodeId node);

  Layout layout_;
  /// May be null.
  FileVerifiers* file_verifiers_;
  std::vector<int> cpus_;
  std::vector<NodeStatus> nodes_;
  std::unique_ptr<NodeExecutor> processes_;
  std::unique_ptr<NodeExecutor> threads_;
};

}  // namespace peerex
