#pragma once

#include "cluster/replication/replication.h"
#include "core/file.h"
#include "operator/distributed/host_monitor.h"

namespace peerex {

/// Serves one host's control socket, on a thread of its own. A request that changes the plant goes to the executor, and
/// is answered when this host's replica finds it in the log. The replica answers the others directly. Thread-safe.
///
/// A request that is in the log of one host can take effect at any later time. So one that cannot be repeated, and a
/// stop, is held until a majority has answered a probe; without that, it certainly has no effect.
class RequestRouter {
 public:
  /// The references outlive the router. It refuses requests once it has known no executor for `timeout_ns`, and
  /// sooner if this host is isolated. A client's request without an "expiry_time" expires after `timeout_ns`.
  RequestRouter(const FileDescriptor& listener, const HostNetwork& network, Replication& replication,
                HostMonitor& monitor, TimeNs timeout_ns);

  /// While the replica is absent or far behind, requests are refused at once, so that their clients use another host.
  void set_replica_current(bool is_current) { is_replica_current_ = is_current; }
  /// A fault or its cancellation gets this number as "run", because it can reach the log only after a later `up`.
  void set_run_number(std::uint64_t number) { run_number_ = number; }
  [[nodiscard]] bool is_replica_current() const { return is_replica_current_; }
  [[nodiscard]] bool is_serving() const { return is_replica_current_ && has_recent_executor_; }
  /// The replica's ConnectionSource.
  [[nodiscard]] FileDescriptor accept_connection();
  /// Returns the connection that waits for the reply to `request`, or an invalid descriptor.
  [[nodiscard]] FileDescriptor take_connection(const LoggedRequest& request);
  /// Drops the requests up to `sequence_number`, whose effects the replica's checkpoint has.
  void forget_requests(std::uint64_t sequence_number);
  /// From now on, sends no request to an executor. Returns whether a stop has been sent, and so can take effect.
  [[nodiscard]] bool stop_forwarding();
  /// Returns the monotonic time at which `peerex down` asked this host to stop, or kNever.
  [[nodiscard]] TimeNs get_stop_time_ns() const { return stop_time_ns_; }

 private:
  struct PendingRequest {
    FileDescriptor connection;
    std::string packet;
    /// In this host's monotonic time. The request is forgotten some time after it.
    TimeNs expiry_ns = kNever;
    bool is_unrepeatable = false;
    bool is_stop = false;
  };

  struct HeldRequest {
    std::uint64_t probe_number = 0;
    PendingRequest request;
  };

  void run_thread(const std::stop_token& stop);
  void route_request(FileDescriptor connection, const std::string& packet);
  /// Returns whether another request would exceed the descriptors for clients. Requires mutex_.
  [[nodiscard]] bool lacks_descriptors() const;
  void hold_request(PendingRequest request);
  /// Makes the held requests pending once a majority has answered, and refuses those that are about to expire.
  void release_requests(TimeNs now_ns);
  /// Sends each request that `executor` has not got.
  void forward_requests(const StationExecutor& executor);

  const FileDescriptor& listener_;
  const HostNetwork& network_;
  Replication& replication_;
  HostMonitor& monitor_;
  TimeNs timeout_ns_;
  /// Of the connections whose request is unread, and of all others.
  std::size_t max_new_connection_count_;
  std::size_t max_held_connection_count_;
  std::atomic<bool> is_replica_current_ = false;
  std::atomic<std::uint64_t> run_number_ = 0;
  std::atomic<bool> has_recent_executor_ = false;
  std::atomic<TimeNs> stop_time_ns_ = kNever;
  std::mutex mutex_;
  std::deque<FileDescriptor> local_connections_;
  /// By sequence number.
  std::map<std::uint64_t, PendingRequest> pending_requests_;
  std::uint64_t request_count_ = 0;
  std::deque<HeldRequest> held_requests_;
  TimeNs probe_time_ns_ = 0;
  /// The requests up to that number have been sent to the executor of this epoch, in this session.
  std::pair<Epoch, HostSessionId> receiver_;
  std::uint64_t sent_count_ = 0;
  bool has_sent_stop_ = false;
  bool is_forwarding_ = true;
  std::jthread thread_;
};

}  // namespace peerex
