#include "operator/service/echo_server.h"

#include "operator/plant/control_socket.h"
#include "pubsub/wire.h"

namespace peerex {

void EchoServer::add_client(SimulationControl& control, FileDescriptor connection, Filter filter) {
  clients_.push_back({std::move(connection), std::move(filter)});
  install_taps(control);
}

void EchoServer::send_frames(SimulationControl& control) {
  for (Client& client : clients_) {
    if (!client.packet.empty() && send_control_packet(client.connection.get(), client.packet)) client.packet.clear();
  }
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
    if (client.packet.size() + sizeof(EchoFrameHeader) + payload.size() > kMaxControlPacketBytes) {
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
