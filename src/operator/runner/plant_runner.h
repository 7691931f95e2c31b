#pragma once

#include "operator/gateway/serving_gateway.h"
#include "simulator/runner/runner.h"

namespace peerex {

struct PlantRunnerOptions {
  std::string address = GatewayEndpoints().address;
  /// Unset: the directory's previous port or the default, or else the next free one.
  std::optional<int> http_port;
  std::optional<int> modbus_port;
  bool allow_modbus_writes = false;
  /// The requests and faults in replay.toml, and in each event log that continues it.
  int max_event_count = 100'000;
};

/// Keeps a plant running in one directory. Each PlantRunner makes one run on the same node data.
class PlantRunner {
 public:
  /// Runs and reports one scenario, and returns its exit status.
  using RunFunction = std::function<int(const Scenario&, const RunOptions&)>;

  /// Claims the directory and the ports. Throws InputError. It starts no thread, so the caller may fork afterwards.
  PlantRunner(const PlantDirectory& directory, Scenario scenario, const PlantRunnerOptions& options);

  [[nodiscard]] const FrontEndOptions& get_front_end_options() const { return front_end_; }
  [[nodiscard]] const Layout& get_layout() const { return scenario_.plant.layout; }

  /// Returns the run's exit status, after `peerex down`, SIGINT or SIGTERM. `on_ready` is called once,
  /// when the warm-up has ended.
  [[nodiscard]] int run_until_stopped(RunOptions options, const RunFunction& run, std::function<void()> on_ready);

 private:
  void prepare_run(RunOptions& options);
  void reject_other_cycle_length() const;
  /// Calls `write`, and warns of the first failure. A full or failing disk must not stop the plant.
  void try_write(const RunOptions& options, const std::function<void()>& write);
  void extend_cycle_limit(TimeNs time_ns);
  [[nodiscard]] Cycle get_cycle(TimeNs time_ns) const;

  Scenario scenario_;
  std::size_t max_event_count_;
  FrontEndOptions front_end_;
  FileDescriptor lock_;
  PlantState state_;
  PortReservations ports_;
  FileDescriptor control_listener_;
  bool has_reported_write_error_ = false;
};

}  // namespace peerex
