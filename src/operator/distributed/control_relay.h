#pragma once

#include <deque>

#include "cluster/takeover/host_calls.h"
#include "operator/plant/control_socket.h"

namespace peerex {

/// The control connections that wait for this host's simulator. Thread-safe.
class SimulatorQueue {
 public:
  /// Sets the run that this host simulates, or 0, and ends the connections that the previous run has not accepted.
  void set_run(std::uint64_t number);
  /// Queues a non-blocking connection, or sends it an error unless this host simulates `run_number`.
  void add_connection(std::uint64_t run_number, FileDescriptor connection);
  /// See ConnectionSource.
  [[nodiscard]] FileDescriptor accept_connection();
  /// Passes on another host's "call_simulator", and returns the simulator's reply packet. Throws if there is none.
  [[nodiscard]] nlohmann::json serve_call(const nlohmann::json& call);

 private:
  std::mutex mutex_;
  std::uint64_t run_number_ = 0;
  std::deque<FileDescriptor> connections_;
};

/// Serves one host's control socket, and passes the requests of its gateways and commands to the simulator on
/// whichever host that runs.
class ControlRelay {
 public:
  struct Simulator {
    std::uint64_t run_number = 0;
    HostId host = 0;
  };

  /// Each may block, and is called on any thread.
  struct Callbacks {
    std::function<std::optional<Simulator>()> find_simulator;
    std::function<void()> stop_plant;
    /// See RecordCache::fetch_for_gateway().
    std::function<nlohmann::json(const std::string& name, HostId owner, bool may_skip_copy)> fetch_records;
  };

  /// The references outlive the relay.
  ControlRelay(const FileDescriptor& listener, const HostNetwork& network, HostCalls& calls, SimulatorQueue& queue,
               Callbacks callbacks);

 private:
  void accept_connections(const std::stop_token& stop);
  void serve_connection(FileDescriptor connection);
  /// Returns the reply, or an empty string if the local simulator has taken `connection`.
  [[nodiscard]] std::string route_request(nlohmann::json request, FileDescriptor& connection);

  const FileDescriptor& listener_;
  const HostNetwork& network_;
  HostCalls& calls_;
  SimulatorQueue& queue_;
  Callbacks callbacks_;
  std::jthread thread_;
};

}  // namespace peerex
