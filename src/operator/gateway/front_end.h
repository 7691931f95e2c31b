#pragma once

#include <atomic>
#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/lockfree/spsc_queue.hpp>
#include <stop_token>

#include "operator/gateway/audit_reader.h"
#include "operator/gateway/coroutine_mutex.h"
#include "operator/gateway/serving_gateway.h"
#include "operator/gateway/unrecorded_attempts.h"
#include "operator/plant/actor.h"
#include "operator/plant/control_socket.h"
#include "operator/view/metrics.h"
#include "operator/view/plant_model.h"

namespace peerex {

template <typename Value>
using Awaitable = boost::asio::awaitable<Value>;
using WallTime = std::chrono::steady_clock::time_point;

/// A request that has timed out, and can still take effect.
struct UnconfirmedRequest : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// What one step of the gateway tells its front end.
struct StepReport {
  TimeNs time_ns;
  WallTime wall_time;
  std::vector<ClientRequest> requests;
  std::vector<ClientReply> replies;
  /// For each element of `replies`, GatewayNode::get_committed_setpoint() of its unit.
  std::vector<Setpoint> committed_setpoints;
  std::optional<PlantView> view;
  /// What the alarm log has gained since the last report with a view.
  std::vector<AlarmLogEntry> alarm_entries;
};

struct SetpointSubmission {
  UnitId unit = 0;
  ControlMode mode = ControlMode::kVoltage;
  double value_pu = 0;
  /// Empty if the client gave none; the request then cannot be a retry.
  std::string request_id;
  /// When the request reached the gateway's socket.
  WallTime arrival_time;
  /// The reply tells the client the id that is generated for it, which it may then send again.
  bool returns_request_id = false;
  /// What the client declares of `request_id`: AttemptKind::kRetriable, kFirst, kRetry, kAbandoned or
  /// kConditional.
  AttemptKind declared_kind = AttemptKind::kRetriable;
  Actor actor;
  /// The request is beyond the limit of its port. It writes nothing, and only its id is recorded.
  bool is_overloaded = false;
  /// It is one unit's part of a station request, which has decided `declared_kind` and calls
  /// FrontEnd::finish_station_attempt().
  bool is_station_part = false;
  /// If `request_id` is empty, this takes the place of the id that the gateway would generate.
  std::string generated_request_id;
};

struct SetpointOutcome {
  ClientReply reply;
  std::string request_id;
  TimeNs reply_time_ns = 0;
  /// Plant time from the gateway's last step before the submission to the step that gave the reply.
  TimeNs latency_ns = 0;
  /// This host lacks a majority or is catching up. The attempt has written nothing, and the times can be old.
  bool is_host_unavailable = false;
};

/// The state and the operations that a gateway's HTTP and Modbus servers share. The step thread calls only
/// set_step_time() and post_report(), which take no lock; everything else belongs to the event loop's thread.
class FrontEnd {
 public:
  FrontEnd(const PlantConfig& plant, NodeId gateway, const FrontEndOptions& options, SharedGatewayState& shared_state);

  void set_step_time(TimeNs time_ns) {
    // The other gateway must know a time before this one shows it.
    shared_step_time_ns_ = time_ns;
    step_time_ns_ = time_ns;
  }
  /// Discards the report and returns false if the queue is full; the requests that it concerns then end as unknown.
  bool post_report(StepReport report);

  /// Runs the tasks up to their first wait, before the event loop starts.
  void run_ready_tasks() { context_.poll(); }
  void run_event_loop(const std::stop_token& stop_token);
  /// Starts a task that nothing awaits. An exception from it terminates the process.
  void spawn_task(Awaitable<void> task);

  [[nodiscard]] const FrontEndOptions& get_options() const { return options_; }
  [[nodiscard]] TimeNs get_step_time_ns() const { return step_time_ns_; }
  /// Returns the plant time up to which get_model() has every report. The steps can be far ahead of it.
  [[nodiscard]] TimeNs get_model_time_ns() const { return model_time_ns_; }
  [[nodiscard]] const PlantModel& get_model() const { return model_; }
  /// Returns describe_plant_status() as text, which it builds once for each state of the model.
  [[nodiscard]] const std::string& format_plant_status();
  [[nodiscard]] const SetpointStatistics& get_statistics() const { return statistics_; }
  /// Returns a member of the simulator's telemetry, or null if the simulator does not answer.
  [[nodiscard]] nlohmann::json get_telemetry(const char* key) const { return telemetry_.value(key, nlohmann::json()); }

  /// Has the simulator deliver the request to this gateway's step as an event, and waits for the gateway's reply.
  /// The audit log gets the attempt and its result.
  [[nodiscard]] Awaitable<SetpointOutcome> submit_setpoint(SetpointSubmission submission);
  /// As submit_setpoint(), but the audit log gets only `audit_report`, before the attempt can have an effect.
  [[nodiscard]] Awaitable<SetpointOutcome> attempt_setpoint(SetpointSubmission submission, nlohmann::json audit_report);
  /// Counts the result of a station request, and tells the other gateway of one that is unknown.
  [[nodiscard]] Awaitable<void> finish_station_attempt(SetpointSubmission submission, SetpointResult result,
                                                       TimeNs latency_ns);
  void count_result(SetpointResult result, TimeNs latency_ns) { statistics_.add_result(result, latency_ns); }
  /// Returns the id of `submission`: the client's, the one that was generated for it, or a new one.
  [[nodiscard]] std::string select_request_id(const SetpointSubmission& submission) const;
  /// Call it when a client has given up a write. While that recurs, each write ends the much earlier ones that still
  /// wait in the unit's queues, so that the rest are answered in time.
  void start_shedding();
  /// Stores an attempt that another host has not answered, until this gateway's step has recorded its id.
  [[nodiscard]] Awaitable<void> store_lost_attempt(const SetpointSubmission& submission);
  [[nodiscard]] bool has_stored_attempt(const SetpointSubmission& submission) const {
    return unrecorded_attempts_.may_have_attempt(submission.unit, submission.request_id);
  }
  /// Logs a report that has a "result", and waits a limited time for that to be durable.
  [[nodiscard]] Awaitable<void> log_result(nlohmann::json audit_report);
  [[nodiscard]] AuditReader& get_audit_reader() { return audit_reader_; }
  /// Reads the setpoint in force from a quorum of controllers, by the same path. Returns nullopt if none answers.
  [[nodiscard]] Awaitable<std::optional<Setpoint>> read_setpoint(UnitId unit, WallTime arrival_time);
  /// Waits until this gateway is as current as the other was at the call and, on several hosts, until this host's
  /// replica is as current as any other was. Returns false if no majority confirms that.
  [[nodiscard]] Awaitable<bool> synchronize_view();
  /// Returns the description of the run that the last synchronize_view() got, or null.
  [[nodiscard]] const nlohmann::json& get_run() const { return run_; }
  /// Throws as send_simulator_request() and receive_simulator_reply() do.
  /// The request is not sent if the process has been stopped since `decision_time`.
  [[nodiscard]] Awaitable<nlohmann::json> call_simulator(SimulatorCommand command, nlohmann::json arguments,
                                                         std::optional<WallTime> decision_time = std::nullopt);
  /// As call_simulator(), but returns the reply unparsed, or an empty string if there is none. `open_socket`, if given,
  /// has the connection during the call.
  [[nodiscard]] Awaitable<std::string> exchange_packets(SimulatorCommand command, nlohmann::json arguments,
                                                        std::optional<WallTime> decision_time = std::nullopt,
                                                        int* open_socket = nullptr);

 private:
  struct PendingRequest {
    /// attempt_id is 0 until the request has reached a step.
    ClientRequest request;
    boost::asio::steady_timer timer;
    std::optional<ClientReply> reply;
    std::optional<TimeNs> reply_time_ns;
    Setpoint committed_setpoint;
    /// When a write was checked against the pauses.
    std::optional<WallTime> decision_time;
    /// It has added its id to unrecorded_attempts_.
    bool is_stored = false;
    bool is_host_unavailable = false;
    /// The connection to the simulator while its reply is unread, and when it has executed the request.
    int socket = -1;
    WallTime execution_time = WallTime::max();

    /// Takes the simulator's reply.
    void read_execution_time(std::string_view packet);
  };

  /// Returns whether a request has waited in a stopped process, and a newer write for `unit` may exist.
  [[nodiscard]] Awaitable<bool> is_superseded_in_pause(UnitId unit, WallTime arrival_time);
  /// Returns a version of `unit`, or in a station's `mode` of any unit, that each setpoint exceeds which was requested
  /// after `arrival_time`.
  [[nodiscard]] std::uint64_t get_version_at_arrival(UnitId unit, ControlMode mode, WallTime arrival_time);
  /// Has both gateways record that an attempt of `submission` has ended as unknown. `is_recorded`: this gateway's step
  /// has given that result, and so has recorded it.
  [[nodiscard]] Awaitable<void> record_unknown_result(SetpointSubmission submission, ClientRequest request,
                                                      bool is_recorded);
  [[nodiscard]] Awaitable<void> notify_other_gateway(SetpointSubmission submission);
  /// Call it before each change of the model's setpoints, and before reading versions_before_pauses_.
  void record_versions_before_pause();
  /// Returns the finished request, which has a reply.
  [[nodiscard]] Awaitable<std::shared_ptr<PendingRequest>> execute_request(ClientRequest request,
                                                                           std::string request_id,
                                                                           WallTime arrival_time,
                                                                           std::optional<WallTime> decision_time,
                                                                           nlohmann::json audit_report = nullptr);
  /// Returns nullopt if the simulator or the gateway's step has not answered.
  [[nodiscard]] Awaitable<std::optional<ClientReply>> forward_request(std::shared_ptr<PendingRequest> pending,
                                                                      nlohmann::json arguments);
  /// Stores `attempt` unless the gateway runs a step soon, because this host may be lost while the plant stands still.
  [[nodiscard]] Awaitable<void> store_stalled_attempt(std::shared_ptr<PendingRequest> pending,
                                                      UnrecordedAttempt attempt);
  /// Has the gateway's step record a stored attempt, and then removes it. Returns whether that has succeeded.
  [[nodiscard]] Awaitable<bool> record_stored_attempt(UnrecordedAttempt attempt);
  [[nodiscard]] Awaitable<void> record_stored_attempts();
  /// Records the elements of `attempts`, except for those of `failed_units`. Concurrent calls share both.
  [[nodiscard]] Awaitable<void> record_listed_attempts(std::vector<UnrecordedAttempt>& attempts,
                                                       std::set<UnitId>& failed_units);
  /// Ends the wait for the request's reply once this host has lost the majority, so that its client can use another.
  [[nodiscard]] Awaitable<void> watch_majority(std::weak_ptr<PendingRequest> request);
  /// The gateways can run on different workers, and so be apart by up to a segment.
  [[nodiscard]] Awaitable<void> wait_for_other_gateway();
  [[nodiscard]] Awaitable<void> receive_reports();
  [[nodiscard]] Awaitable<void> poll_telemetry();
  [[nodiscard]] Awaitable<void> poll_gateway_addresses();
  void apply_reports();
  void apply_report(StepReport& report);

  /// A copy, whose gateway_addresses follow a host that returns with another address.
  FrontEndOptions options_;
  std::atomic<TimeNs> step_time_ns_ = 0;
  const GatewayStepTimes& step_times_;
  std::atomic<TimeNs>& shared_step_time_ns_;
  TimeNs model_time_ns_ = 0;
  boost::lockfree::spsc_queue<std::shared_ptr<StepReport>, boost::lockfree::capacity<4096>> reports_;
  PlantModel model_;
  /// Of format_plant_status(): its result, which each change of the model clears, and the view's staleness then.
  std::string model_text_;
  bool is_model_text_stale_ = false;
  SetpointStatistics statistics_;
  AuditReader audit_reader_{options_.directory, options_.log_timeout.has_value()};
  /// For each recent result of get_resume_time(), the model's versions before that stop, by UnitId.
  std::map<WallTime, std::vector<std::uint64_t>> versions_before_pauses_;
  /// By UnitId, the latest arrival time of a write.
  std::vector<WallTime> last_arrival_times_;
  nlohmann::json telemetry_ = nlohmann::json::object();
  boost::asio::io_context context_{1};
  /// An eventfd.
  boost::asio::posix::stream_descriptor report_signal_;
  /// At most one for each connection.
  std::vector<std::shared_ptr<PendingRequest>> pending_requests_;
  UnrecordedAttempts unrecorded_attempts_;
  CoroutineMutex synchronization_mutex_;
  /// When the last successful synchronisation started, and when the last failed one ended.
  WallTime synchronization_start_time_;
  WallTime synchronization_failure_time_;
  WallTime shedding_end_time_;
  nlohmann::json run_;
};

/// Waits until the gateway may open another connection to the simulator or to a gateway, which it must close before it
/// destroys the result. These connections take at most an eighth of its descriptors.
[[nodiscard]] Awaitable<std::shared_ptr<void>> reserve_outgoing_connection();
/// Delays the result `unknown` of a write that may still be on its way to the log, until the client's next write would
/// supersede it.
[[nodiscard]] Awaitable<void> wait_until_supersedable(WallTime arrival_time);
[[nodiscard]] Awaitable<void> sleep_for(std::chrono::milliseconds duration);

}  // namespace peerex
