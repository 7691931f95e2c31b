#include "operator/service/echo_server.h"

#include <sys/socket.h>

#include "operator/plant/control_socket.h"
#include "pubsub/wire.h"

namespace peerex {

EchoServer::~EchoServer() {
  for (Client& client : clients_) {
    // The kernel doubles this value, which makes room for one more packet in a full buffer.
    int buffer_bytes = 0;
    socklen_t option_size = sizeof buffer_bytes;
    getsockopt(client.connection.get(), SOL_SOCKET, SO_SNDBUF, &buffer_bytes, &option_size);
    setsockopt(client.connection.get(), SOL_SOCKET, SO_SNDBUF, &buffer_bytes, option_size);
    send_packet(client);
  }
}

void EchoServer::send_packet(Client& client) {
  const std::size_t frame_bytes = client.packet.size();
  if (client.skipped_count != 0) {
    const EchoFrameHeader trailer{.skipped_count = client.skipped_count};
    client.packet.append(reinterpret_cast<const char*>(&trailer), sizeof trailer);
  }
  const bool is_sent = !client.packet.empty() && send_control_packet(client.connection.get(), client.packet);
  client.packet.resize(is_sent ? 0 : frame_bytes);
  if (is_sent) client.skipped_count = 0;
}

void EchoServer::add_client(SimulationControl& control, FileDescriptor connection, Filter filter) {
  clients_.push_back({std::move(connection), std::move(filter)});
  install_taps(control);
}

void EchoServer::send_frames(SimulationControl& control) {
  for (Client& client : clients_) send_packet(client);
  const auto closed = std::ranges::find_if(
      clients_, [](const Client& client) { return receive_control_packet(client.connection.get()).has_value(); });
  if (closed == clients_.end()) return;
  for (const NodeId source : closed->filter.sources) control.get_lan(closed->filter.lan).set_link_tap(source, nullptr);
  clients_.erase(closed);
  install_taps(control);
}

void EchoServer::install_taps(SimulationControl& control) {
  for (const Client& client : clients_) {
    const LanId lan = client.filter.lan;
    for (const NodeId source : client.filter.sources) {
      control.get_lan(lan).set_link_tap(source, [this, lan, source](const Delivery& delivery, TimeNs /*watermark_ns*/) {
        if (delivery.receiver != source && !delivery.is_corrupt) collect_frame(lan, source, delivery);
      });
    }
  }
}

void EchoServer::collect_frame(LanId lan, NodeId source, const Delivery& delivery) {
  const ByteView payload = delivery.packet->get_payload();
  for (Client& client : clients_) {
    const Filter& filter = client.filter;
    if (filter.lan != lan || filter.topic != HeaderView(payload).get_topic() || !filter.sources.contains(source))
      continue;
    // The second header is the trailer of send_packet().
    if (client.packet.size() + 2 * sizeof(EchoFrameHeader) + payload.size() > kMaxControlPacketBytes) {
      ++client.skipped_count;
      continue;
    }
    const EchoFrameHeader header{delivery.packet->publish_time_ns, std::exchange(client.skipped_count, 0),
                                 static_cast<std::uint32_t>(payload.size())};
    client.packet.append(reinterpret_cast<const char*>(&header), sizeof header);
    client.packet.append(reinterpret_cast<const char*>(payload.data()), payload.size());
  }
}

}  // namespace peerex
