#pragma once

#include <set>

#include "core/file.h"
#include "simulator/engine/simulation.h"

namespace peerex {

/// Copies the frames that chosen nodes transmit to the clients of `peerex echo`. It never waits for a client.
class EchoServer {
 public:
  static constexpr std::size_t kMaxClientCount = 8;

  struct Filter {
    Topic topic;
    LanId lan;
    std::set<NodeId> sources;
  };

  EchoServer() = default;
  EchoServer(const EchoServer&) = delete;
  EchoServer& operator=(const EchoServer&) = delete;
  /// Sends each client its last frames and skipped count, even if it is not reading.
  ~EchoServer();

  [[nodiscard]] bool is_full() const { return clients_.size() == kMaxClientCount; }
  void add_client(SimulationControl& control, FileDescriptor connection, Filter filter);
  /// Sends the collected frames, and removes the clients that have disconnected.
  void send_frames(SimulationControl& control);

 private:
  /// Between callbacks, only the thread that advances the filter's LAN modifies a client.
  struct Client {
    FileDescriptor connection;
    Filter filter;
    std::string packet;
    std::uint32_t skipped_count = 0;
  };

  static void send_packet(Client& client);
  void install_taps(SimulationControl& control);
  void collect_frame(LanId lan, NodeId source, const Delivery& delivery);

  std::vector<Client> clients_;
};

}  // namespace peerex
