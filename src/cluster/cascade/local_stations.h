#pragma once

#include <thread>

#include "cluster/cascade/station_run.h"
#include "core/hung_process.h"
#include "executor/process/process_supervisor.h"

namespace peerex {

struct StationOutput {
  int station = 0;
  OutputType type = OutputType::kProgress;
  std::string payload;
};

/// Throws InputError if the stations cannot run with these options.
void validate_stations(const Scenario& scenario, const RunOptions& options, const Placement& placement);

/// Runs executions of any station on this host, each as an ordinary run in a process of its own. One that has nodes on
/// other hosts needs this process's HostNetwork, so it runs in a thread; a second such one does without its racks.
///
/// send_round() and confirm_events() do not block, and may run concurrently with poll_outputs().
class LocalStations {
 public:
  /// `network` may be null. The arguments outlive the object. Divides the cores by size among the stations that
  /// `placement` puts on host `self`. A recomputation gets all of them, because the other stations wait for it.
  LocalStations(const Scenario& scenario, const RunOptions& options, const Placement& placement, HostId self,
                HostNetwork* network, bool use_color);
  ~LocalStations();

  /// Requires that the station is not running. A recomputation repeats `logged_events`.
  void start_station(int station, const ExecutionStart& start, const std::string& logged_events);
  /// Returns once the station writes nothing any more.
  void stop_station(int station);
  /// Returns at most one output of each station, after a few milliseconds at most. Stops a station after its last
  /// output, and one whose process has been stopped for the failure timeout, or held by a debugger.
  [[nodiscard]] std::vector<StationOutput> poll_outputs();

  /// `exchanges` is indexed by station, and is empty for a station that has ended.
  void send_round(int station, std::span<const std::string> exchanges) const;
  void confirm_events(int station) const { send_input(station, {.confirms_events = true}); }
  /// Returns the unscripted events of a station that is waiting for confirm_events(), as [[event]] tables.
  [[nodiscard]] std::string read_added_events(int station) const;

 private:
  using Clock = std::chrono::steady_clock;

  struct SocketPair {
    SocketPair();
    FileDescriptor host_end;
    FileDescriptor simulator_end;
  };

  struct Station {
    SocketPair process_sockets;
    /// Null unless the station is running.
    std::atomic<const SocketPair*> sockets = nullptr;
    Clock::time_point running_time;
    /// A simulator may sleep for as long as it waits for another station.
    HangDetector hang_detector{kTracingStopStates};
  };

  void run_child(int station, bool is_recomputation) const;
  [[nodiscard]] StationContext make_context(int station, const SocketPair& sockets) const;
  [[nodiscard]] std::optional<StationOutput> receive_output(int station);
  /// Returns how the simulator's process has failed, or an empty string.
  [[nodiscard]] std::string find_process_failure(int station);
  void send_input(int station, const SimulatorInput& input) const;

  const Scenario& scenario_;
  const RunOptions& options_;
  const Placement& placement_;
  HostId self_;
  HostNetwork* network_;
  bool use_color_;
  std::vector<Station> stations_;
  SocketPair thread_sockets_;
  std::optional<ProcessSupervisor> supervisor_;
  std::jthread thread_;
};

}  // namespace peerex
