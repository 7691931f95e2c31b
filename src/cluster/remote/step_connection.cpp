#include "cluster/remote/step_connection.h"

#include "cluster/remote/remote_protocol.h"

namespace peerex {
namespace {

/// The first byte of a message.
enum class Compression : std::uint8_t { kDelta, kZstd };

/// Beyond two packets, zstd is tried too. It suits frames that a node did not get in its previous step, such as those
/// of discovery.
constexpr std::size_t kMaxOrdinarySize = 2800;

}  // namespace

void StepConnection::encode_entries(ByteView entries) {
  encoded_.clear();
  const std::uint32_t direction = message_count_++ % 2;
  while (!entries.empty()) {
    const auto entry = ByteStreamReader(entries).read_value<StepEntry>();
    ByteStreamReader reader(entries);
    codec_.encode_record(2 * entry.node + direction, reader.read_bytes(sizeof entry + entry.size), encoded_);
    entries = reader.get_remaining_bytes();
  }
}

void StepConnection::send_message(ByteView entries) {
  encode_entries(entries);
  if (encoded_.size() > kMaxOrdinarySize) {
    const std::vector<std::byte> compressed = compress_bytes(entries);
    if (compressed.size() < encoded_.size())
      return connection_->send_message(get_bytes(Compression::kZstd), compressed);
  }
  connection_->send_message(get_bytes(Compression::kDelta), encoded_);
}

std::optional<ByteView> StepConnection::receive_message(TimeNs timeout_ns) {
  const std::optional<ByteView> message = connection_->receive_message(timeout_ns);
  if (!message) return std::nullopt;
  ByteStreamReader reader(*message);
  if (reader.read_value<Compression>() == Compression::kZstd) {
    received_ = decompress_bytes(reader.get_remaining_bytes());
    // The sender's codec has seen these entries.
    encode_entries(received_);
    return received_;
  }
  ++message_count_;
  received_.clear();
  while (!reader.get_remaining_bytes().empty())
    append_bytes(received_, codec_.decode_record(reader, TlsConnection::kMaxMessageSize - received_.size()));
  return received_;
}

}  // namespace peerex
