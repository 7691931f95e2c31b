#include "cluster/remote/remote_protocol.h"

#include <zstd.h>

namespace peerex {
namespace {

constexpr int kCompressionLevel = 1;

/// Returns the result of a zstd function, or throws if it is an error.
std::size_t check_zstd(std::size_t result) {
  if (ZSTD_isError(result))
    throw std::runtime_error(fmt::format("message between hosts: {}", ZSTD_getErrorName(result)));
  return result;
}

}  // namespace

NodeId check_node(std::span<const NodeId> nodes, NodeId node) {
  if (std::ranges::binary_search(nodes, node)) return node;
  throw std::runtime_error(fmt::format("node {} is not placed on this host", node));
}

void begin_reply(std::vector<std::byte>& reply, RemoteStatus status) {
  reply.assign(get_bytes(status).begin(), get_bytes(status).end());
}

std::vector<std::byte> make_error_reply(std::string_view text) {
  std::vector<std::byte> reply(sizeof(RemoteStatus) + text.size());
  ByteStreamWriter writer(reply);
  writer.write_value(RemoteStatus::kError);
  writer.write_bytes(std::as_bytes(std::span(text)));
  return reply;
}

RemoteChannel::RemoteChannel(HostNetwork& network, int station, HostId node_host, const ContinuedRun* run)
    : network_(network),
      peer_(node_host),
      command_stream_(make_stream_id(HostProtocol::kNodeCommands, station << 8 | node_host)),
      send_stream_(command_stream_),
      receive_stream_(make_stream_id(HostProtocol::kNodeReplies, station << 8 | node_host)) {
  if (node_host != network.get_own_id()) return;
  peer_ = get_run_placement(network, run).station_hosts[station];
  std::swap(send_stream_, receive_stream_);
}

void RemoteChannel::send_message(HostSessionId session, ByteView content) const {
  if (!network_.send_message(peer_, session, send_stream_, compress_bytes(content)))
    network_.end_session(peer_, session);
}

std::optional<HostMessage> RemoteChannel::receive_message() const {
  std::optional<HostMessage> message = network_.receive_message(receive_stream_, kReceiveTimeoutNs);
  if (!message || message->sender != peer_) return std::nullopt;
  message->content = decompress_bytes(message->content);
  return message;
}

std::vector<std::byte> compress_bytes(ByteView content) {
  thread_local const std::shared_ptr<ZSTD_CCtx> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  std::vector<std::byte> compressed(ZSTD_compressBound(content.size()));
  compressed.resize(check_zstd(ZSTD_compressCCtx(context.get(), compressed.data(), compressed.size(), content.data(),
                                                 content.size(), kCompressionLevel)));
  return compressed;
}

std::vector<std::byte> decompress_bytes(ByteView compressed) {
  thread_local const std::shared_ptr<ZSTD_DCtx> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  const std::size_t size = check_zstd(ZSTD_getFrameContentSize(compressed.data(), compressed.size()));
  std::vector<std::byte> content(std::min(size, HostNetwork::kMaxMessageSize));
  check_zstd(ZSTD_decompressDCtx(context.get(), content.data(), content.size(), compressed.data(), compressed.size()));
  return content;
}

}  // namespace peerex
