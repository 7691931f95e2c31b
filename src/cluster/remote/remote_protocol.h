#pragma once

#include "cluster/link/host_network.h"
#include "core/byte_stream.h"
#include "executor/interface/node_executor.h"

// The messages between a station's simulator and a host of some of its nodes. They name only nodes that the host's own
// placement file assigns to it: no path, program or configuration comes from the network.

namespace peerex {

enum class RemoteAction : std::uint32_t {
  // No reply.
  kStart,      ///< `argument` is the incarnation.
  kCrash,      ///< `argument` is the plant time.
  kSetPaused,  ///< `argument` is 0 or 1.
  kExit,
  // One reply each.
  kCreateRun,  ///< `argument` identifies the run. Creates the nodes' data directories. Reply: empty.
  kRejoinRun,  ///< `argument` identifies the run. Reply: the NodeId of each node whose data directory is gone.
  kRunSteps,   ///< Followed by step entries. Reply: step entries.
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

/// Starts each reply. The message of an error follows it.
enum class RemoteStatus : std::uint64_t { kOk, kError };

/// Followed by an encoded request or output. A reply's entry with no bytes is a failed step.
struct StepEntry {
  std::uint32_t size = 0;
  std::uint16_t request_index = 0;
  ProcessChange failure = ProcessChange::kKilled;
  std::uint8_t padding = 0;
};

inline void append_bytes(std::vector<std::byte>& message, ByteView bytes) {
  message.insert(message.end(), bytes.begin(), bytes.end());
}

inline void append_step_entry(std::vector<std::byte>& message, StepEntry entry, ByteView content) {
  entry.size = content.size();
  append_bytes(message, get_bytes(entry));
  append_bytes(message, content);
}

/// One end of the two streams between a station's simulator and one node host.
/// Messages are compressed, because most frames are in a batch twice, once from each LAN.
class RemoteChannel {
 public:
  RemoteChannel(HostNetwork& network, int station, HostId node_host);

  [[nodiscard]] HostId get_peer() const { return peer_; }
  [[nodiscard]] const std::string& get_peer_name() const { return network_.get_placement().hosts[peer_].name; }
  [[nodiscard]] HostStatus get_peer_status() const { return network_.get_status(peer_); }
  /// A message that cannot be queued ends the session, so that none is ever missing from the middle of one.
  void send_message(HostSessionId session, ByteView content) const;
  /// Returns nullopt after a few milliseconds.
  [[nodiscard]] std::optional<HostMessage> receive_message() const;

 private:
  HostNetwork& network_;
  HostId peer_;
  HostStreamId send_stream_;
  HostStreamId receive_stream_;
};

}  // namespace peerex
