#pragma once

#include "cluster/link/tls_connection.h"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

namespace peerex {

/// The dedicated connection between one worker of a simulator and one node host. Each direction is one compressed
/// stream, because a batch of steps differs little from the batch before it.
class StepConnection {
 public:
  explicit StepConnection(std::unique_ptr<TlsConnection> connection);

  /// Does not block.
  void send_message(ByteView content);
  /// Returns nullopt after a few milliseconds. The result is aligned to 8 bytes, and is valid until the next call.
  [[nodiscard]] std::optional<ByteView> receive_message();
  [[nodiscard]] bool is_open() const { return connection_->is_open(); }
  [[nodiscard]] TrafficCounts get_traffic() const { return connection_->get_traffic(); }

 private:
  std::unique_ptr<TlsConnection> connection_;
  std::shared_ptr<ZSTD_CCtx_s> compressor_;
  std::shared_ptr<ZSTD_DCtx_s> decompressor_;
  std::vector<std::byte> compressed_;
  std::vector<std::byte> received_;
};

}  // namespace peerex
