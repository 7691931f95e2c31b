#pragma once

#include <chrono>
#include <thread>

#include "cluster/cascade/station_logs.h"
#include "cluster/link/host_network.h"
#include "executor/process/process_supervisor.h"
#include "simulator/runner/runner.h"

namespace peerex {

struct StationOutput {
  int station = 0;
  bool is_final = false;
  /// A StationInjection. If is_final, why the station failed; empty if it has written its reports.
  std::string payload;
};

/// Runs the simulators of this host's stations, each as an ordinary run in a process of its own. A station that has
/// nodes on other hosts needs this process's HostNetwork, so it runs in a thread and must be the only one.
class LocalStations {
 public:
  /// `network` may be null. The arguments outlive the object. Divides the cores among the stations.
  LocalStations(const Scenario& cascade, const std::vector<int>& stations, const RunOptions& options,
                HostNetwork* network);
  ~LocalStations();

  /// Waits a few milliseconds at most. Ends a simulator that has been stopped for the failure timeout.
  [[nodiscard]] std::vector<StationOutput> poll_outputs();
  /// Does not block. May run concurrently with poll_outputs().
  void send_round(const std::vector<LogEntry>& entries) const;

 private:
  using Clock = std::chrono::steady_clock;

  struct Station {
    int index = 0;
    FileDescriptor socket;
    FileDescriptor simulator_socket;
    Clock::time_point running_time = Clock::now();
    bool has_ended = false;
  };

  /// Returns how the simulator's process has failed, or an empty string.
  [[nodiscard]] std::string find_process_failure(std::size_t child_index);

  std::chrono::nanoseconds failure_timeout_;
  std::vector<Station> stations_;
  std::optional<ProcessSupervisor> supervisor_;
  std::jthread thread_;
};

}  // namespace peerex
