#pragma once

#include "operator/runner/plant_runner.h"

namespace peerex {

/// Keeps a cascade running in one directory. Each station is a PlantRunner in a process of its own, with a directory
/// below this one. If one of these processes is lost, its station has no verdict, and the others continue.
class CascadeRunner {
 public:
  /// As PlantRunner's. The stations get consecutive ports.
  CascadeRunner(const PlantDirectory& directory, Scenario scenario, const PlantRunnerOptions& options);

  /// Those of s1, but with the cascade's directory.
  [[nodiscard]] const FrontEndOptions& get_front_end_options() const { return front_end_; }

  /// Returns the exit status of the merged verdict, after `peerex down`, SIGINT or SIGTERM. `on_ready` is called once,
  /// when all stations have ended their warm-up. Requires that the process has no other thread.
  [[nodiscard]] int run_until_stopped(RunOptions options, const std::function<void()>& on_ready);

 private:
  void claim_stations(const PlantRunnerOptions& options);
  [[noreturn]] void run_station(int station, RunOptions options);
  /// Returns each station's exit status. Throws if one has failed before all were ready.
  [[nodiscard]] std::vector<int> supervise_stations(const std::vector<pid_t>& process_ids,
                                                    const std::function<void()>& on_ready);
  void record_loss(int station, const std::string& cause);
  void serve_requests();
  /// Writes replay.toml and the merged reports, and returns the summary.
  [[nodiscard]] std::string write_results(double wall_s) const;

  Scenario scenario_;
  FrontEndOptions front_end_;
  FileDescriptor lock_;
  PlantState state_;
  FileDescriptor control_listener_;
  std::vector<FileDescriptor> connections_;
  CascadeLink link_;
  /// Of the stations in scenario_.station_losses_ns.
  std::map<int, std::string> loss_causes_;
  std::vector<PlantDirectory> station_directories_;
  /// Empty once the stations have their processes.
  std::vector<std::unique_ptr<PlantRunner>> stations_;
};

}  // namespace peerex
