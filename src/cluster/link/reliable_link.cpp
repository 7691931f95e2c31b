#include "cluster/link/reliable_link.h"

#include "core/byte_stream.h"

namespace peerex {
namespace {

/// One bit of PacketHeader::received_mask for each fragment.
constexpr std::size_t kWindowSize = 64;
constexpr TimeNs kRetransmissionMarginNs = kMillisecond;
constexpr int kMaxBackoffExponent = 5;

}  // namespace

struct ReliableLink::PacketHeader {
  PacketTimestamps timestamps;
  std::uint64_t received_count;
  /// Bit n: fragment received_count + n has arrived.
  std::uint64_t received_mask;
  std::uint64_t sequence;
  HostStreamId stream;
  PacketType type;
};

bool ReliableLink::send_message(HostStreamId stream, ByteView content, TimeNs now_ns) {
  if (outgoing_.size() * kMaxFragmentSize + content.size() > kMaxQueuedBytes) return false;
  do {
    const ByteView part = content.first(std::min(content.size(), kMaxFragmentSize));
    content = content.subspan(part.size());
    outgoing_.push_back(
        {content.empty() ? PacketType::kLastFragment : PacketType::kFragment, stream, {part.begin(), part.end()}});
  } while (!content.empty());
  send_due_fragments(now_ns);
  return true;
}

void ReliableLink::send_datagram(HostStreamId stream, ByteView content, TimeNs now_ns) {
  send_packet(PacketType::kDatagram, stream, 0, content, now_ns);
}

void ReliableLink::receive_packet(ByteView packet, TimeNs now_ns) {
  if (packet.size() < sizeof(PacketHeader)) return;
  const auto header = load_value<PacketHeader>(packet.data());
  clock_.add_timestamps(header.timestamps, now_ns);
  apply_acknowledgement(header);

  std::vector content(packet.begin() + sizeof header, packet.end());
  if (header.type == PacketType::kDatagram) {
    callbacks_.deliver(header.stream, content);
  } else if (header.type != PacketType::kAcknowledgement) {
    next_acknowledgement_ns_ = now_ns;
    if (header.sequence - received_count_ >= kWindowSize) return;
    incoming_.try_emplace(header.sequence, Fragment{header.type, header.stream, std::move(content)});
  }
}

void ReliableLink::update(TimeNs now_ns) {
  deliver_messages();
  send_due_fragments(now_ns);
  if (now_ns >= next_acknowledgement_ns_) send_packet(PacketType::kAcknowledgement, 0, 0, {}, now_ns);
}

void ReliableLink::apply_acknowledgement(const PacketHeader& header) {
  for (; acknowledged_count_ < header.received_count && !outgoing_.empty(); ++acknowledged_count_)
    outgoing_.pop_front();
  if (header.received_count != acknowledged_count_) return;
  for (std::size_t index = 0; index < std::min(kWindowSize, outgoing_.size()); ++index) {
    if ((header.received_mask >> index & 1) != 0) outgoing_[index].next_transmission_ns = kNever;
  }
}

void ReliableLink::deliver_messages() {
  for (; incoming_.contains(received_count_); incoming_.erase(received_count_++)) {
    const Fragment& fragment = incoming_.at(received_count_);
    partial_message_.insert(partial_message_.end(), fragment.content.begin(), fragment.content.end());
    if (partial_message_.size() <= kMaxQueuedBytes && fragment.type != PacketType::kLastFragment) continue;
    if (partial_message_.size() > kMaxQueuedBytes || !callbacks_.deliver(fragment.stream, partial_message_)) {
      partial_message_.resize(partial_message_.size() - fragment.content.size());
      return;
    }
    partial_message_.clear();
  }
}

void ReliableLink::send_due_fragments(TimeNs now_ns) {
  // A pause of either host inflates the mean round trip, hence the upper limit.
  const TimeNs timeout_ns = 2 * clock_.get_mean_round_trip_ns() + kRetransmissionMarginNs;
  const TimeNs max_timeout_ns = 4 * heartbeat_interval_ns_;
  for (std::size_t index = 0; index < std::min(kWindowSize, outgoing_.size()); ++index) {
    Fragment& fragment = outgoing_[index];
    if (fragment.next_transmission_ns > now_ns) continue;
    const int exponent = std::min(fragment.transmission_count++, kMaxBackoffExponent);
    fragment.next_transmission_ns = now_ns + std::min(timeout_ns << exponent, max_timeout_ns);
    send_packet(fragment.type, fragment.stream, acknowledged_count_ + index, fragment.content, now_ns, exponent > 0);
  }
}

void ReliableLink::send_packet(PacketType type, HostStreamId stream, std::uint64_t sequence, ByteView content,
                               TimeNs now_ns, bool is_retransmission) {
  static_assert(sizeof(PacketHeader) + kMaxFragmentSize == SecureSession::kMaxPayloadSize);
  PacketHeader header{clock_.make_timestamps(now_ns), received_count_, 0, sequence, stream, type};
  for (const auto& [number, fragment] : incoming_)
    header.received_mask |= std::uint64_t{1} << (number - received_count_);
  std::array<std::byte, SecureSession::kMaxPayloadSize> buffer;
  ByteStreamWriter writer(buffer);
  writer.write_value(header);
  writer.write_bytes(content);
  callbacks_.transmit(writer.get_written_bytes(), is_retransmission);
  next_acknowledgement_ns_ = now_ns + heartbeat_interval_ns_;
}

}  // namespace peerex
