#include "operator/gateway/arrival_clock.h"

// The tcp_info of <netinet/tcp.h>, which Asio includes, lacks tcpi_bytes_received.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

namespace peerex {
namespace {

using Clock = std::chrono::steady_clock;

/// Returns zeros for a closed socket.
tcp_info read_tcp_info(int socket) {
  tcp_info information{};
  socklen_t size = sizeof information;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &information, &size);
  return information;
}

}  // namespace

ArrivalClock::ArrivalClock(int socket) : socket_(socket) {
  const Time now = Clock::now();
  // Until data is sent, tcpi_last_data_sent counts from the handshake, however long the connection waited for accept().
  samples_.push_back({now - std::chrono::milliseconds(read_tcp_info(socket).tcpi_last_data_sent)});
}

void ArrivalClock::sample_byte_count() {
  const Time now = Clock::now();
  const std::uint64_t byte_count = read_tcp_info(socket_).tcpi_bytes_received;
  if (byte_count == samples_.back().byte_count) samples_.pop_back();
  samples_.push_back({now, byte_count});
}

ArrivalClock::Time ArrivalClock::get_arrival_time(std::size_t buffered_byte_count) {
  // In this order, a pause or new data between the calls can only make the result earlier.
  const Time now = Clock::now();
  const tcp_info information = read_tcp_info(socket_);
  int unread_byte_count = 0;
  ioctl(socket_, FIONREAD, &unread_byte_count);
  const std::uint64_t later_byte_count = buffered_byte_count + unread_byte_count;
  // tcpi_bytes_received counts a FIN as one byte.
  while (samples_.size() > 1 && samples_[1].byte_count + later_byte_count + 1 < information.tcpi_bytes_received)
    samples_.pop_front();
  return later_byte_count == 0 ? now - std::chrono::milliseconds(information.tcpi_last_data_recv)
                               : samples_.front().time;
}

}  // namespace peerex
