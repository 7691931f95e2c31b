#pragma once

#include <stop_token>

#include "cluster/link/host_network.h"
#include "core/state_archive_fwd.h"

// Requests and replies on a dedicated connection, one at a time, so that a large transfer builds no queue.

namespace peerex {

/// Returns the reply, of any size. If it throws or the reply is empty, the connection is closed instead. `file` starts
/// closed, and belongs to the connection.
using CallHandler = std::function<StateBytes(ByteView request, FileDescriptor& file)>;

/// Answers the calls of `protocol` until `stop`, with a thread for each caller.
void serve_calls(HostNetwork& network, HostProtocol protocol, const CallHandler& handle_call,
                 const std::stop_token& stop);

class HostCaller {
 public:
  /// `network` outlives the object.
  HostCaller(HostNetwork& network, HostId host, HostProtocol protocol, std::stop_token stop = {});

  /// Returns nullopt if the host has failed or closed the connection, if its disk has hung, or after `stop`. The reply
  /// is valid until the next call.
  [[nodiscard]] std::optional<ByteView> call_host(ByteView request);

 private:
  HostNetwork& network_;
  AcceptedConnection server_;
  std::stop_token stop_;
  StateBytes reply_;
};

/// Returns the next chunk of `file` for a reply; it is empty at the file's end. Throws std::system_error.
[[nodiscard]] StateBytes read_chunk(const FileDescriptor& file, std::uint64_t offset);

}  // namespace peerex
