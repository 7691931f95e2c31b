#pragma once

#include <chrono>

#include "operator/plant/control_socket.h"
#include "operator/service/attempt_tracker.h"
#include "operator/service/audit_service.h"
#include "operator/service/echo_server.h"
#include "operator/service/fault_schedule.h"
#include "operator/service/network_sampler.h"
#include "operator/service/pending_writes.h"
#include "operator/service/plant_trends.h"
#include "operator/service/request_expiry.h"
#include "operator/service/trigger_journal.h"
#include "simulator/engine/simulation.h"

namespace peerex {

/// Returns a non-blocking connection of the control socket, or an invalid descriptor if none is waiting.
using ConnectionSource = std::function<FileDescriptor()>;

/// Serves a request for a backup or a snapshot, and takes its socket. Throws InputError to refuse it. In a request to
/// restore one, "audit" is the logged entry, whose result is still unknown.
using SnapshotHandler = std::function<void(SimulatorCommand, const nlohmann::json& request, FileDescriptor& socket)>;

/// The simulator's end of the control socket during one run.
class SimulatorService {
 public:
  /// The arguments outlive the service. `cascade` is null for a single station.
  SimulatorService(const Scenario& scenario, const ConnectionSource& accept_connection, TriggerJournal& triggers,
                   AuditService& audit, CascadeMember* cascade);

  /// Has the simulation report the results of setpoints. It extends options.on_finish, so set that first.
  void observe_attempts(SimulationOptions& options);
  /// Starts the faults that are due, and answers the waiting requests; it waits for no client. Call it from
  /// SimulationOptions::on_cycle.
  void serve_requests(SimulationControl& control);
  /// Executes a request that RequestExpiry has marked, and replies if `socket` is valid. Its effect on the plant
  /// depends on nothing else, so every replica has the same.
  void execute_request(SimulationControl& control, const nlohmann::json& request, FileDescriptor socket);

  void set_snapshot_handler(SnapshotHandler handler) { handle_snapshot_request_ = std::move(handler); }
  void raise_next_fault_id(std::int64_t id) { faults_.raise_next_id(id); }

  [[nodiscard]] PlantTrends& get_trends() { return trends_; }
  /// Returns the time from which serve_requests() must be called in each cycle. Every replica has the same.
  [[nodiscard]] TimeNs get_next_change_ns() const {
    return trigger_requests_.empty() ? faults_.get_next_change_ns() : -kNever;
  }
  [[nodiscard]] bool is_stop_requested() const { return is_stop_requested_; }

  /// The connections are no part of the state.
  template <typename Archive>
  void serialize(Archive& archive) {
    archive(attempts_, pending_writes_, faults_, trigger_requests_, trends_, samplers_, telemetry_time_ns_);
    for (const TriggerRequest& request : trigger_requests_) {
      for (const UnitId unit : request.units)
        archive.require(unit < plant_.layout.unit_count, "a trigger's unit is out of range");
    }
  }

 private:
  using Clock = std::chrono::steady_clock;

  struct Connection {
    FileDescriptor socket;
    Clock::time_point deadline;
  };

  /// A request for triggers now, which is answered once they are durable.
  struct TriggerRequest {
    FileDescriptor socket;
    std::string reply;
    /// As JSON.
    std::string audit_report;
    /// Those that have not accepted the trigger yet.
    std::vector<UnitId> units;
    TimeNs start_ns = 0;
    bool has_accepted_unit = false;

    template <typename Archive>
    void serialize(Archive& archive) {
      archive(audit_report, units, start_ns, has_accepted_unit);
    }
  };

  /// Returns whether it has answered the request.
  bool confirm_triggers(TriggerRequest& request, TimeNs time_ns);
  /// Returns the reply, or an empty string if that comes later. Takes `socket` if the connection stays open.
  std::string handle_request(SimulationControl& control, const nlohmann::json& request, FileDescriptor& socket);
  /// Logs a request whose execution is `apply_change`, also if that throws InputError.
  void apply_audited_change(const nlohmann::json& request, nlohmann::json report,
                            const std::function<void(nlohmann::json& report)>& apply_change);
  nlohmann::json inject_setpoint(SimulationControl& control, const nlohmann::json& request);
  void inject_fault(SimulationControl& control, const nlohmann::json& request, FileDescriptor& socket);
  void clear_faults(SimulationControl& control, const nlohmann::json& request, FileDescriptor& socket);
  void restore_snapshot(nlohmann::json request, FileDescriptor& socket);
  void log_acknowledged_attempts();
  void add_audit_report(const nlohmann::json& request, FileDescriptor& socket);
  [[nodiscard]] EchoServer::Filter parse_echo_filter(const nlohmann::json& request) const;
  void update_telemetry(SimulationControl& control);

  const PlantConfig& plant_;
  const ConnectionSource& accept_connection_;
  SnapshotHandler handle_snapshot_request_;
  std::vector<Connection> connections_;
  RequestExpiry expiry_;
  EchoServer echo_server_;
  TriggerJournal& triggers_;
  AuditService& audit_;
  AttemptTracker attempts_{plant_.layout.unit_count};
  PendingWrites pending_writes_{plant_.layout.unit_count};
  std::vector<TriggerRequest> trigger_requests_;
  FaultSchedule faults_;
  bool is_stop_requested_ = false;
  std::array<NetworkSampler, kLanCount> samplers_;
  PlantTrends trends_{plant_.layout.unit_count};
  Clock::time_point telemetry_wall_time_ = Clock::now();
  TimeNs telemetry_time_ns_;
  std::string telemetry_;
};

}  // namespace peerex
