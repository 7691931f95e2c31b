#pragma once

#include <nlohmann/json.hpp>

#include "cluster/remote/remote_protocol.h"
#include "executor/process/process_executor.h"

namespace peerex {

/// The simulator's executor for the nodes on one other host. Each call of run_steps() is one round trip.
///
/// If the host is silent for the failure timeout, each of its nodes fails as killed at its next step. The crashes are
/// sent when the host is back, so a host that was only paused or cut off rolls its disks back to the same instants.
class RemoteHost final : public NodeExecutor {
 public:
  /// Waits without limit until the host has created its part of the run.
  RemoteHost(HostNetwork& network, int station, HostId host, const PlantConfig& plant);
  /// Tells the host to exit; without finish_run() it reports that the run failed.
  ~RemoteHost() override;

  void start_node(NodeId node, std::uint64_t incarnation) override;
  void crash_node(NodeId node, TimeNs time_ns, DiskState disk) override;
  void set_paused(NodeId node, bool is_paused) override;
  /// Only one worker may call it.
  void run_steps(int worker_index, std::span<const StepRequest> requests, StepSink& sink) override;
  [[nodiscard]] ProcessChange poll_failed_node(NodeId node) override;

  /// Lets a failed host rejoin if it is back, and then returns the nodes whose data it has lost.
  [[nodiscard]] std::vector<NodeId> try_rejoin(TimeNs time_ns);
  /// Ends the host's nodes. Returns nullopt if the host has failed.
  [[nodiscard]] std::optional<ProcessStatistics> finish_run();
  /// Requires finish_run(). Throws if the host has failed.
  void copy_files(NodeId node, const std::filesystem::path& destination);
  /// Returns the host's entry for the report.
  [[nodiscard]] nlohmann::json describe_host() const;

 private:
  enum class NodeState : std::uint8_t {
    kOnHost,
    kLost,         ///< Its host has failed, and the simulator has not yet crashed it.
    kRestartable,  ///< Crashed; it restarts when its host rejoins.
    kKilled,       ///< Its process was killed from outside.
  };

  struct RemoteNode {
    NodeState state = NodeState::kOnHost;
    /// Stands for all crashes since the last reply, which confirms every command before it.
    std::optional<RemoteCommand> unconfirmed_crash;
  };

  void send_command(const RemoteCommand& command) const;
  /// Returns nullopt if the host has failed. The result is valid until the next call.
  [[nodiscard]] std::optional<ByteStreamReader> call_host(const RemoteCommand& command, ByteView content = {});
  [[nodiscard]] bool wait_for_reply();
  void handle_host_failure(double wait_ms);

  HostNetwork& network_;
  RemoteChannel channel_;
  std::uint64_t run_id_ = 0;
  /// kNoHostSession while the host has failed.
  HostSessionId session_ = kNoHostSession;
  std::map<NodeId, RemoteNode> nodes_;
  TimeNs time_ns_ = 0;
  double max_wait_ms_ = 0;
  int failure_count_ = 0;
  int rejoin_count_ = 0;

  std::vector<std::byte> buffer_;
  std::vector<std::byte> reply_;
  StepOutput output_;
};

}  // namespace peerex
