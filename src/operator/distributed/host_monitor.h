#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <set>
#include <thread>

#include "checker/result.h"
#include "cluster/link/host_network.h"
#include "cluster/replication/shared_state.h"
#include "operator/distributed/input_entry.h"

namespace peerex {

/// How far a replica has come. Another one of the same run may compute up to `cycle` once it has read that much log.
struct ReplicaProgress {
  Cycle cycle = 0;
  std::uint64_t log_index = 0;
  /// Of a follower: the cycles that it could have computed, beyond its next segment.
  Cycle lag_cycle_count = 0;
  /// The wall time that the replica has spent in segments. That of a follower includes no wait.
  TimeNs compute_time_ns = 0;
};

/// What a host tells the others.
struct ReplicaReport {
  BootId boot_id = 0;
  /// SharedState::identifier, or 0 until the host has joined a plant.
  std::uint64_t plant_identifier = 0;
  /// The last result of Replication::find_log_executor(). A host with another one may be on a lost branch of the log.
  std::optional<StationExecutor> log_executor;
  /// No run has reached this cycle, as far as the host's directory shows.
  Cycle cycle_limit = 0;
  /// The log index at which the run of its running replica starts, or 0.
  std::uint64_t replica_start_index = 0;
  /// Of its newest replica, even if that has ended. Its rack is ready for that run.
  std::uint64_t progress_start_index = 0;
  ReplicaProgress progress;
  /// The newest epoch under which it has given each node a process, and the drained hosts whose racks it then did not
  /// use.
  Epoch executed_epoch = 0;
  std::set<HostId> drained_hosts;
  /// All hosts whose racks it then did not use.
  std::set<HostId> unused_hosts;
  /// The wall time for which the plant has waited for the log in that epoch.
  TimeNs log_wait_ns = 0;
  /// Counts the intervals in which it has waited for a rack. It ends such a wait itself.
  std::uint64_t rack_wait_count = 0;
  /// By cycle: its own checksums of the state, where the executor has logged others. See checksum_vote.h.
  std::map<Cycle, std::uint64_t> disputed_checksums;
  /// RunEnd::number and is_reported, or 0 and false.
  std::uint64_t finished_run_number = 0;
  bool is_verdict_reported = false;
  /// Once a stop has ended its run: whether `peerex down` waits for this host, the verdict, and the stopped processes
  /// that have yet to finish.
  bool has_stop_client = false;
  Verdict verdict = Verdict::kNoVerdict;
  std::vector<BootId> awaited_boots;
  /// In network byte order: its --address, or 0; and its own address as it knows it.
  std::uint32_t listen_address = 0;
  std::uint32_t own_address = 0;
  /// One bit for each gateway index whose ports it serves.
  std::uint32_t gateway_mask = 0;
  /// If it listens on 0.0.0.0: its machine's addresses other than loopback.
  std::vector<std::uint32_t> interface_addresses;
};

/// A request that a host has sent to the executor of `epoch`.
struct ForwardedRequest {
  Epoch epoch = 0;
  LoggedRequest request;
};

/// Exchanges the reports and forwarded requests of a running plant's hosts, on a thread of its own. Thread-safe.
class HostMonitor {
 public:
  /// `network` outlives the object. The report gets a new boot_id.
  HostMonitor(HostNetwork& network, ReplicaReport report);

  [[nodiscard]] BootId get_boot_id() const { return boot_id_; }
  /// Changes this host's report, and sends it.
  void update_report(const std::function<void(ReplicaReport&)>& change);
  /// Sets the progress in this host's report. Unless `is_urgent`, it leaves with the next periodic one.
  void set_progress(ReplicaProgress progress, bool is_urgent);
  /// Returns the newest report of each host that has been heard, this one included, except those of another plant.
  [[nodiscard]] std::map<HostId, ReplicaReport> list_reports() const;
  /// Likewise, without the hosts that have failed.
  [[nodiscard]] std::map<HostId, ReplicaReport> list_live_reports() const;
  /// Likewise, with only the hosts whose log is known to agree with this one's.
  [[nodiscard]] std::map<HostId, ReplicaReport> list_agreeing_reports() const;
  /// Returns the greatest progress in the run that starts at `start_index`, of another host whose log agrees with this
  /// one's, once that is beyond `cycle` or after `timeout_ns`.
  [[nodiscard]] ReplicaProgress wait_for_progress(std::uint64_t start_index, Cycle cycle, TimeNs timeout_ns) const;

  /// Converts this host's monotonic time into the lowest that `host` can then have, so that no deadline is extended.
  /// Returns nullopt if that host has not been heard.
  [[nodiscard]] std::optional<TimeNs> convert_time_ns(HostId host, TimeNs time_ns) const;
  /// `executor` may be this host. Returns false if `session` has ended or its queue is full. The requests of a session
  /// arrive in order, but those in transit are lost when it ends.
  [[nodiscard]] bool forward_request(HostId executor, HostSessionId session, const ForwardedRequest& request);
  /// Asks each live host for a reply. Returns the probe's number, which exceeds those of the earlier ones.
  std::uint64_t send_probe();
  /// Returns this host, and those that have answered the probe `number` or a later one.
  [[nodiscard]] HostSet list_probed_hosts(std::uint64_t number) const;
  /// Removes and returns the oldest received requests of `epoch`, about 1 MiB at most, once there is one or after
  /// `stop`. Drops those of earlier epochs.
  [[nodiscard]] std::vector<LoggedRequest> take_requests(Epoch epoch, const std::stop_token& stop);

 private:
  void run_thread(const std::stop_token& stop);
  /// A datagram is cheaper, but a firewall may pass only the session.
  void send_report(bool uses_session);
  void queue_request(ForwardedRequest request);
  /// These two require mutex_.
  [[nodiscard]] bool is_foreign(const ReplicaReport& report) const;
  [[nodiscard]] bool has_agreeing_log(const ReplicaReport& report) const;

  HostNetwork& network_;
  BootId boot_id_;
  mutable std::mutex mutex_;
  mutable std::condition_variable change_;
  std::condition_variable_any request_arrival_;
  std::map<HostId, ReplicaReport> reports_;
  /// Datagrams can overtake each other, so each report has a number.
  std::map<HostId, std::uint64_t> report_numbers_;
  /// A lower bound of each host's monotonic clock minus this one's.
  std::map<HostId, TimeNs> clock_offsets_ns_;
  std::deque<ForwardedRequest> requests_;
  std::atomic<std::uint64_t> probe_count_ = 0;
  /// By host, the highest number of a probe that it has answered.
  std::map<HostId, std::uint64_t> answered_probes_;
  std::jthread thread_;
};

}  // namespace peerex
