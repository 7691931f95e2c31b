#include "cluster/remote/step_connection.h"

#include <zstd.h>

#include "cluster/remote/remote_protocol.h"

namespace peerex {
namespace {

/// 128 KiB hold several batches, and keep the streams of a worker in its core's cache.
constexpr int kWindowLog = 17;

}  // namespace

StepConnection::StepConnection(std::unique_ptr<TlsConnection> connection)
    : connection_(std::move(connection)),
      compressor_(ZSTD_createCCtx(), ZSTD_freeCCtx),
      decompressor_(ZSTD_createDCtx(), ZSTD_freeDCtx) {
  check_zstd(ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_compressionLevel, kCompressionLevel));
  check_zstd(ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_windowLog, kWindowLog));
}

void StepConnection::send_message(ByteView content) {
  compressed_.resize(std::max(compressed_.size(), ZSTD_compressBound(content.size()) + ZSTD_CStreamOutSize()));
  ZSTD_inBuffer input{content.data(), content.size(), 0};
  ZSTD_outBuffer output{compressed_.data(), compressed_.size(), 0};
  const std::size_t unwritten_size = check_zstd(ZSTD_compressStream2(compressor_.get(), &output, &input, ZSTD_e_flush));
  check_invariant(unwritten_size == 0, "a compressed message fits ZSTD_compressBound()");
  const auto size = static_cast<std::uint32_t>(content.size());
  connection_->send_message(get_bytes(size), ByteView(compressed_).first(output.pos));
}

std::optional<ByteView> StepConnection::receive_message() {
  const std::optional<ByteView> message = connection_->receive_message(kReceiveTimeoutNs);
  if (!message) return std::nullopt;
  ByteStreamReader reader(*message);
  const std::size_t size = reader.read_value<std::uint32_t>();
  received_.resize(std::clamp(size, received_.size(), TlsConnection::kMaxMessageSize));
  ZSTD_inBuffer input{reader.get_remaining_bytes().data(), reader.get_remaining_bytes().size(), 0};
  ZSTD_outBuffer output{received_.data(), received_.size(), 0};
  check_zstd(ZSTD_decompressStream(decompressor_.get(), &output, &input));
  if (output.pos != size || input.pos != input.size) throw std::runtime_error("a batch of steps has the wrong size");
  return ByteView(received_).first(size);
}

}  // namespace peerex
