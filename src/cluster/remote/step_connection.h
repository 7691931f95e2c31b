#pragma once

#include "cluster/link/tls_connection.h"
#include "cluster/remote/delta_codec.h"

namespace peerex {

/// The dedicated connection between one worker of a simulator and one node host. Its messages are sequences of step
/// entries, and the two ends send in turn. An ordinary batch is compressed into one packet.
class StepConnection {
 public:
  explicit StepConnection(std::unique_ptr<TlsConnection> connection) : connection_(std::move(connection)) {}

  /// Does not block.
  void send_message(ByteView entries);
  /// Returns nullopt after `timeout_ns`. The result is aligned to 8 bytes, and is valid until the next call.
  [[nodiscard]] std::optional<ByteView> receive_message(TimeNs timeout_ns);
  [[nodiscard]] bool is_open() const { return connection_->is_open(); }
  [[nodiscard]] TrafficCounts get_traffic() const { return connection_->get_traffic(); }

 private:
  /// Replaces the content of encoded_.
  void encode_entries(ByteView entries);

  std::unique_ptr<TlsConnection> connection_;
  DeltaCodec codec_;
  /// In both directions.
  std::uint32_t message_count_ = 0;
  std::vector<std::byte> encoded_;
  std::vector<std::byte> received_;
};

}  // namespace peerex
