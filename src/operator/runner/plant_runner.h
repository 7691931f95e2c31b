#pragma once

#include "operator/runner/plant_run.h"
#include "operator/runner/snapshots.h"

namespace peerex {

struct PlantRunnerOptions {
  /// Unset: 127.0.0.1, or the host's address in its placement.
  std::optional<std::string> address;
  /// Unset: the directory's previous port or the default, or else the next free one.
  std::optional<int> http_port;
  std::optional<int> modbus_port;
  /// Unset: IEC 60870-5-104 is off.
  std::optional<int> iec104_port;
  bool allow_modbus_writes = false;
  bool allow_iec104_writes = false;
  std::vector<std::string> dns_names;
  /// The requests and faults in replay.toml, and in each event log that continues it.
  int max_event_count = 100'000;
};

/// Keeps a plant running in one directory. It makes one run on the stored node data, and one more for each return to a
/// snapshot.
class PlantRunner {
 public:
  /// Claims the directory and the ports. Throws InputError. It starts no thread, so the caller may fork afterwards.
  /// `scenario` may be one station of a cascade, which then needs join_cascade().
  PlantRunner(const PlantDirectory& directory, Scenario scenario, const PlantRunnerOptions& options);

  [[nodiscard]] const FrontEndOptions& get_front_end_options() const { return front_end_; }

  /// Returns the lowest first cycle of a run that starts now.
  [[nodiscard]] Cycle find_first_cycle() const {
    return choose_first_cycle(scenario_.plant.timing, state_.cycle_limit);
  }
  /// `link` outlives the runner. `endpoints` are those of all stations.
  void join_cascade(CascadeLink& link, Cycle first_cycle, std::vector<GatewayEndpoints> endpoints);

  /// Returns the run's exit status, after `peerex down`, SIGINT or SIGTERM. `on_ready` is called once,
  /// when the warm-up has ended.
  [[nodiscard]] int run_until_stopped(RunOptions options, const RunFunction& run, std::function<void()> on_ready);

 private:
  /// Replaces the stored scenario and state, and moves the previous run aside.
  void record_start();
  void prepare_run(RunOptions& options);
  /// Makes `options` continue from next_snapshot_, after a run that has ended with `verdict`. Returns the reply for
  /// the request.
  [[nodiscard]] std::string prepare_return(Verdict verdict, AuditLog& audit_log, RunOptions& options);
  /// Makes `options` start a new run on the present disks, after a return that has failed.
  void prepare_restart(RunOptions& options);
  void extend_cycle_limit(Cycle cycle);

  Scenario scenario_;
  std::size_t max_event_count_;
  FrontEndOptions front_end_;
  FileDescriptor lock_;
  PlantState state_;
  PortReservations ports_;
  FileDescriptor control_listener_;
  CascadeLink* cascade_link_ = nullptr;
  /// The highest cycle of the runs that have ended. A return goes back to lower ones.
  Cycle ended_cycle_limit_ = 0;
  /// Set from a request to return until the present run has ended.
  std::optional<Snapshot> next_snapshot_;
  FileDescriptor return_socket_;
  nlohmann::json return_audit_entry_;
};

}  // namespace peerex
