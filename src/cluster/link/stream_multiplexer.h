#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "core/bytes.h"

namespace peerex {

/// Selects the queue in which the receiver finds a message.
using HostStreamId = std::uint32_t;

/// The messages of one session between two hosts, as chunks for a series of connections. It does no I/O.
///
/// The streams take turns chunk by chunk, so a large message does not delay other streams. A chunk is kept until the
/// peer has acknowledged it, so the session continues without loss when its connection is replaced.
class StreamMultiplexer {
 public:
  /// The limit of one message, and of all that are not yet acknowledged.
  static constexpr std::size_t kMaxQueuedBytes = std::size_t{64} << 20;
  /// With its headers, a chunk fits one TLS record.
  static constexpr std::size_t kMaxChunkSize = 16'000;

  /// A message of several chunks waits while this much is in flight. That bounds the queue before a small message, in
  /// the kernels and the network, and a transfer to this much for each round trip.
  static constexpr std::size_t kTransferWindowSize = 256 << 10;

  enum class ChunkType : std::uint32_t { kAcknowledgement, kPart, kLastPart };
  struct ChunkHeader {
    std::uint64_t received_count = 0;
    std::uint64_t sequence = 0;
    HostStreamId stream = 0;
    ChunkType type = ChunkType::kAcknowledgement;
  };
  struct Chunk {
    ChunkHeader header;
    std::vector<std::byte> content;
  };
  /// Moves from the content and returns true, or returns false if the stream's queue is full.
  using Deliver = std::function<bool(HostStreamId, std::vector<std::byte>&)>;

  explicit StreamMultiplexer(Deliver deliver) : deliver_(std::move(deliver)) {}

  /// Returns false, having queued nothing, if the message would exceed kMaxQueuedBytes.
  [[nodiscard]] bool queue_message(HostStreamId stream, ByteView content);
  /// Returns the next chunk to send, which is valid until the next call of any function, or null.
  [[nodiscard]] const Chunk* take_chunk();
  [[nodiscard]] bool has_chunk() const {
    return sent_count_ < unacknowledged_.size() || find_next_stream() || is_acknowledgement_due_;
  }
  /// Makes take_chunk() return a chunk even if there is nothing to send.
  void request_acknowledgement() { is_acknowledgement_due_ = true; }
  /// Makes take_chunk() start again from the oldest unacknowledged chunk, for a new connection.
  void restart_transmission() { sent_count_ = 0; }
  [[nodiscard]] bool is_flushed() const { return unacknowledged_.empty() && unsent_.empty(); }

  /// Offers a message again that its stream had refused. Returns true if receive_chunk() may be called.
  [[nodiscard]] bool try_unblock();
  /// `bytes` is a header followed by the content.
  void receive_chunk(ByteView bytes);

 private:
  /// Returns the stream whose turn it is to send a new chunk.
  [[nodiscard]] std::optional<HostStreamId> find_next_stream() const;

  Deliver deliver_;

  /// No queue is empty.
  std::map<HostStreamId, std::deque<Chunk>> unsent_;
  std::size_t unsent_chunk_count_ = 0;
  HostStreamId previous_stream_ = 0;
  /// The first one has the sequence number acknowledged_count_; the connection has had the first sent_count_.
  std::deque<Chunk> unacknowledged_;
  std::uint64_t acknowledged_count_ = 0;
  std::size_t sent_count_ = 0;
  std::size_t unacknowledged_byte_count_ = 0;
  /// Unsent or unacknowledged.
  std::size_t queued_byte_count_ = 0;

  std::uint64_t received_count_ = 0;
  bool is_acknowledgement_due_ = false;
  Chunk acknowledgement_;
  std::map<HostStreamId, std::vector<std::byte>> partial_messages_;
  /// Its entry in partial_messages_ is complete.
  std::optional<HostStreamId> blocked_stream_;
};

}  // namespace peerex
