#include "cluster/link/stream_multiplexer.h"

#include <algorithm>

namespace peerex {

bool StreamMultiplexer::queue_message(HostStreamId stream, ByteView content) {
  const std::size_t overhead_size = (unacknowledged_.size() + unsent_chunk_count_) * sizeof(Chunk);
  if (queued_byte_count_ + overhead_size + content.size() > kMaxQueuedBytes) return false;
  queued_byte_count_ += content.size();
  do {
    const ByteView part = content.first(std::min(content.size(), kMaxChunkSize));
    content = content.subspan(part.size());
    const ChunkType type = content.empty() ? ChunkType::kLastPart : ChunkType::kPart;
    unsent_[stream].push_back({{.stream = stream, .type = type}, {part.begin(), part.end()}});
    ++unsent_chunk_count_;
  } while (!content.empty());
  return true;
}

std::optional<HostStreamId> StreamMultiplexer::find_next_stream() const {
  std::optional<HostStreamId> first_stream;
  for (const auto& [stream, chunks] : unsent_) {
    if (chunks.front().header.type == ChunkType::kPart && unacknowledged_byte_count_ >= kTransferWindowSize) continue;
    if (stream > previous_stream_) return stream;
    if (!first_stream) first_stream = stream;
  }
  return first_stream;
}

const StreamMultiplexer::Chunk* StreamMultiplexer::take_chunk() {
  if (!has_chunk()) return nullptr;
  if (const std::optional<HostStreamId> stream = find_next_stream(); stream && sent_count_ == unacknowledged_.size()) {
    const auto next = unsent_.find(*stream);
    previous_stream_ = *stream;
    unacknowledged_byte_count_ += next->second.front().content.size();
    unacknowledged_.push_back(std::move(next->second.front()));
    unacknowledged_.back().header.sequence = acknowledged_count_ + sent_count_;
    next->second.pop_front();
    --unsent_chunk_count_;
    if (next->second.empty()) unsent_.erase(next);
  }
  Chunk& chunk = sent_count_ < unacknowledged_.size() ? unacknowledged_[sent_count_++] : acknowledgement_;
  chunk.header.received_count = received_count_;
  is_acknowledgement_due_ = false;
  return &chunk;
}

bool StreamMultiplexer::try_unblock() {
  if (blocked_stream_ && deliver_(*blocked_stream_, partial_messages_[*blocked_stream_])) {
    partial_messages_.erase(*blocked_stream_);
    blocked_stream_.reset();
  }
  return !blocked_stream_;
}

void StreamMultiplexer::receive_chunk(ByteView bytes) {
  if (bytes.size() < sizeof(ChunkHeader)) return;
  const auto header = load_value<ChunkHeader>(bytes.data());
  for (; acknowledged_count_ < header.received_count && !unacknowledged_.empty(); ++acknowledged_count_) {
    queued_byte_count_ -= unacknowledged_.front().content.size();
    unacknowledged_byte_count_ -= unacknowledged_.front().content.size();
    unacknowledged_.pop_front();
    if (sent_count_ > 0) --sent_count_;
  }
  if (header.type == ChunkType::kAcknowledgement) return;
  is_acknowledgement_due_ = true;
  // An earlier connection has delivered a chunk with a lower number.
  if (header.sequence != received_count_) return;
  ++received_count_;
  std::vector<std::byte>& message = partial_messages_[header.stream];
  message.insert(message.end(), bytes.begin() + sizeof header, bytes.end());
  if (header.type != ChunkType::kLastPart) return;
  blocked_stream_ = header.stream;
  std::ignore = try_unblock();
}

}  // namespace peerex
