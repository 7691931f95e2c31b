#pragma once

#include "cluster/link/host_network.h"
#include "core/byte_stream.h"
#include "executor/interface/node_executor.h"

// The messages between a station's simulator and a host of some of its nodes. They name only nodes that the host's own
// placement file assigns to it: no path, program or configuration comes from the network.

namespace peerex {

/// A shorter reply to kReadFile is the end of the file.
inline constexpr std::size_t kFileChunkSize = 4 << 20;
/// How long a receiver waits before it looks for a failure.
inline constexpr TimeNs kReceiveTimeoutNs = 10 * kMillisecond;

/// One run of a plant that keeps running. It continues on the hosts' disks, which nobody creates, clears or copies, and
/// it starts without the hosts that are absent.
struct ContinuedRun {
  /// Replaces the assignments of the network's placement.
  Placement placement;
  std::uint64_t number = 0;
  /// Returns whether a host, which may be this one, is ready to run its nodes in this run. Thread-safe.
  std::function<bool(HostId)> is_served_by;
  /// Returns false on a host of nodes while it is cut off from the majority.
  std::function<bool()> may_run_gateways;
  /// Called on the simulator's host, on any thread, before the run continues without a gateway's host. May block.
  std::function<void(HostId)> on_gateway_host_failed;
  /// Called once a host has executed all commands so far, so that it has no node from before a failure.
  std::function<void(HostId)> on_host_confirmed;
};

[[nodiscard]] inline const Placement& get_run_placement(const HostNetwork& network, const ContinuedRun* run) {
  return run != nullptr ? run->placement : network.get_placement();
}

/// Steps are not among these: each worker sends its batches, which are step entries, on a StepConnection.
enum class RemoteAction : std::uint32_t {
  // No reply.
  kStart,      ///< `argument` is the incarnation.
  kCrash,      ///< `argument` is the plant time.
  kSetPaused,  ///< `argument` is 0 or 1.
  kExit,
  // One reply each.
  // In the first two, `argument` identifies the run, and the worker of each of the host's nodes follows as an int.
  kCreateRun,  ///< Creates the nodes' data directories. Reply: empty.
  kRejoinRun,  ///< Reply: the NodeId of each node whose data directory is gone.
  kConfirm,    ///< Reply: empty.
  kPoll,       ///< Reply: a ProcessChange.
  kFinish,     ///< Ends the nodes. Reply: ProcessStatistics.
  kListFiles,  ///< Reply: the node's paths, each followed by a newline.
  kReadFile,   ///< `argument` is an index into the last list, and a 64-bit offset follows. Reply: the next bytes.
};

struct RemoteCommand {
  RemoteAction action;
  NodeId node = kNoNode;
  DiskState disk = DiskState::kKept;
  std::uint8_t padding = 0;
  std::uint64_t argument = 0;
};

/// Starts each reply to a command. The message of an error follows it.
enum class RemoteStatus : std::uint64_t { kOk, kError };

/// Followed by an encoded request or output. A reply's entry for a failed step has the failure of a plug-in, if any,
/// and one for kNoNode has the message of an error. Both are padded with null characters.
struct StepEntry {
  std::uint32_t size = 0;
  NodeId node = kNoNode;
  ProcessChange failure = ProcessChange::kKilled;
  std::uint8_t has_failed = 0;
};

inline void append_bytes(std::vector<std::byte>& message, ByteView bytes) {
  message.insert(message.end(), bytes.begin(), bytes.end());
}

inline void append_step_entry(std::vector<std::byte>& message, StepEntry entry, ByteView content) {
  entry.size = content.size();
  append_bytes(message, get_bytes(entry));
  append_bytes(message, content);
}

/// Returns `node`, or throws if the sorted `nodes` lack it.
NodeId check_node(std::span<const NodeId> nodes, NodeId node);
/// Replaces the content of `reply`.
void begin_reply(std::vector<std::byte>& reply, RemoteStatus status);
[[nodiscard]] std::vector<std::byte> make_error_reply(std::string_view text);

[[nodiscard]] std::vector<std::byte> compress_bytes(ByteView content);
/// Throws if the content is damaged or exceeds HostNetwork::kMaxMessageSize.
[[nodiscard]] std::vector<std::byte> decompress_bytes(ByteView compressed);

/// One end of the two streams of compressed commands and replies between a station's simulator and one node host.
class RemoteChannel {
 public:
  RemoteChannel(HostNetwork& network, int station, HostId node_host, const ContinuedRun* run);

  [[nodiscard]] HostId get_peer() const { return peer_; }
  [[nodiscard]] const std::string& get_peer_name() const { return network_.get_placement().hosts[peer_].name; }
  [[nodiscard]] HostStatus get_peer_status() const { return network_.get_status(peer_); }
  /// The stream of the step connections.
  [[nodiscard]] HostStreamId get_command_stream() const { return command_stream_; }
  /// A message that cannot be queued ends the session, so that none is ever missing from the middle of one.
  void send_message(HostSessionId session, ByteView content) const;
  /// Returns nullopt after a few milliseconds.
  [[nodiscard]] std::optional<HostMessage> receive_message() const;

 private:
  HostNetwork& network_;
  HostId peer_;
  HostStreamId command_stream_;
  HostStreamId send_stream_;
  HostStreamId receive_stream_;
};

}  // namespace peerex
