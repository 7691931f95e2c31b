#pragma once

#include "cluster/replication/replication.h"
#include "core/file.h"
#include "operator/distributed/host_monitor.h"

namespace peerex {

/// Serves one host's control socket, on a thread of its own. A request that changes the plant goes to the executor, and
/// is answered when this host's replica finds it in the log. The replica answers the others directly. Thread-safe.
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
  /// Returns the monotonic time at which `peerex down` asked this host to stop, or kNever.
  [[nodiscard]] TimeNs get_stop_time_ns() const { return stop_time_ns_; }

 private:
  struct PendingRequest {
    FileDescriptor connection;
    std::string packet;
    /// In this host's monotonic time. The request is forgotten some time after it.
    TimeNs expiry_ns = kNever;
    bool is_unrepeatable = false;
    /// The last executor that it was sent to.
    Epoch epoch = 0;
  };

  void run_thread(const std::stop_token& stop);
  void route_request(FileDescriptor connection, const std::string& packet);
  /// Returns whether another request would exceed the descriptors for clients. Requires mutex_.
  [[nodiscard]] bool lacks_descriptors() const;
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
  std::jthread thread_;
};

}  // namespace peerex
