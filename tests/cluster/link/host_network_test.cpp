#include "cluster/link/host_network.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <random>
#include <thread>

#include "core/error.h"

namespace peerex {
namespace {

constexpr TimeNs kTimeoutNs = 60 * kSecond;

template <typename Condition>
[[nodiscard]] bool wait_until(Condition is_met) {
  for (TimeNs waited_ns = 0; waited_ns < kTimeoutNs && !is_met(); waited_ns += kMillisecond) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return is_met();
}

std::vector<std::byte> make_content(std::size_t size) {
  std::vector<std::byte> content(size);
  std::ranges::generate(content, [random = std::minstd_rand(size)]() mutable { return std::byte(random() >> 8); });
  return content;
}

/// Drops each packet of over 500 bytes that `socket`, or a socket that it accepts, receives.
void filter_large_packets(int socket) {
  std::array<sock_filter, 4> drop_large_packets{{BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
                                                 BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, 500, 0, 1),
                                                 BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, 65'535)}};
  const sock_fprog filter{drop_large_packets.size(), drop_large_packets.data()};
  ASSERT_EQ(setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
}

/// Returns this process's first listening socket, or -1.
int find_listener() {
  for (int descriptor = 0; descriptor < FD_SETSIZE; ++descriptor) {
    int is_listening = 0;
    socklen_t size = sizeof is_listening;
    getsockopt(descriptor, SOL_SOCKET, SO_ACCEPTCONN, &is_listening, &size);
    if (is_listening != 0) return descriptor;
  }
  return -1;
}

class HostNetworkTest : public testing::Test {
 protected:
  HostNetworkTest() {
    // A loopback address that only this process uses.
    const int id = getpid();
    const std::string address = fmt::format("127.{}.{}.{}", 64 + (id >> 16), id >> 8 & 255, id & 255);
    placement_.hosts = {{"first", address, 17450}, {"second", address, 17451}};
    placement_.failure_timeout_ns = kTimeoutNs;
  }

  void start_host(HostId host, std::string_view run_description = "run") {
    hosts_[host].reset();
    hosts_[host].emplace(placement_, host, run_description);
  }

  void connect_hosts() {
    for (const HostId host : {0, 1}) start_host(host);
    for (const HostId host : {0, 1}) ASSERT_EQ(hosts_[host]->wait_for_session(1 - host), 1);
  }

  Placement placement_;
  std::array<std::optional<HostNetwork>, 2> hosts_;
};

TEST_F(HostNetworkTest, CarriesMessagesAndDatagramsInBothDirections) {
  connect_hosts();
  for (const HostId sender : {0, 1}) {
    HostNetwork& receiver = *hosts_[1 - sender];
    for (const std::size_t size : {0, 1, 16'000, 16'001, 5'000'000}) {
      ASSERT_TRUE(hosts_[sender]->send_message(1 - sender, 1, 5, make_content(size)));
      const HostMessage message = receiver.receive_message(5, kTimeoutNs).value();
      EXPECT_EQ(message.sender, sender);
      EXPECT_TRUE(message.content == make_content(size));
    }
    hosts_[sender]->send_datagram(1 - sender, 6, make_content(HostNetwork::kMaxDatagramSize));
    EXPECT_EQ(receiver.receive_message(6, kTimeoutNs).value().content, make_content(HostNetwork::kMaxDatagramSize));
    ASSERT_TRUE(wait_until([&] { return receiver.get_status(sender).clock.round_trip_ns != kNever; }));
    const ClockSample clock = receiver.get_status(sender).clock;
    EXPECT_LE(std::abs(clock.offset_ns), clock.round_trip_ns / 2 + 1);
  }
}

TEST_F(HostNetworkTest, StreamThatIsReadLateLosesNothing) {
  connect_hosts();
  constexpr int kMessageCount = 20'000;
  for (int index = 0; index < kMessageCount; ++index) ASSERT_TRUE(hosts_[0]->send_message(1, 1, 5, get_bytes(index)));
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  for (int index = 0; index < kMessageCount; ++index) {
    ASSERT_EQ(load_value<int>(hosts_[1]->receive_message(5, kTimeoutNs).value().content.data()), index);
  }
}

TEST_F(HostNetworkTest, RestartOrEndOfSessionAtEitherEndGivesANewSession) {
  connect_hosts();
  for (const HostId host : {0, 1}) {
    const HostId other = 1 - host;
    for (const bool is_restart : {false, true}) {
      const HostSessionId old_session = hosts_[other]->get_status(host).session;
      is_restart ? start_host(host) : hosts_[host]->end_session(other, hosts_[host]->get_status(other).session);
      ASSERT_TRUE(hosts_[host]->send_message(other, hosts_[host]->wait_for_session(other), 5, {}));
      EXPECT_EQ(hosts_[other]->receive_message(5, kTimeoutNs).value().session, old_session + 1);
      EXPECT_FALSE(hosts_[other]->send_message(host, old_session, 5, {}));
      EXPECT_EQ(hosts_[other]->open_connection(host, old_session, 5), nullptr);
    }
  }
}

TEST_F(HostNetworkTest, DedicatedConnectionCarriesRoundTripsAndReportsItsEnd) {
  connect_hosts();
  std::unique_ptr<TlsConnection> client = hosts_[1]->open_connection(0, 1, 9);
  const AcceptedConnection server = hosts_[0]->accept_connection(9, kTimeoutNs).value();
  EXPECT_EQ(server.sender, 1);
  std::jthread echo_thread([&] {
    while (const auto message = server.connection->receive_message(kTimeoutNs))
      server.connection->send_message(*message);
  });
  for (const std::size_t size : {0, 100, 20'000'000, 1}) {
    client->send_message(make_content(size));
    EXPECT_TRUE(std::ranges::equal(client->receive_message(kTimeoutNs).value(), make_content(size)));
  }
  client.reset();
  echo_thread.join();
  EXPECT_FALSE(server.connection->is_open());
}

TEST_F(HostNetworkTest, DedicatedConnectionThatDropsEveryPacketClosesWhileTheSessionContinues) {
  placement_.failure_timeout_ns = kSecond;
  connect_hosts();
  std::vector<std::unique_ptr<TlsConnection>> clients;
  std::vector<AcceptedConnection> servers;
  for (int index = 0; index < 3; ++index) {
    ASSERT_TRUE(wait_until([&] { return hosts_[1]->get_status(0).silence_ns < kSecond / 2; }));
    ASSERT_NE(clients.emplace_back(hosts_[1]->open_connection(0, 1, 9)), nullptr);
    servers.push_back(hosts_[0]->accept_connection(9, kTimeoutNs).value());
  }
  // Connection 0 has unacknowledged data, connection 1 is idle, and connection 2 is idle and intact.
  sock_filter drop_packet = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop_packet};
  for (const int index : {0, 1}) {
    const int descriptor = servers[index].connection->get_poll_request().fd;
    ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  }
  clients[0]->send_message(make_content(100));
  for (const int index : {0, 1}) {
    EXPECT_FALSE(clients[index]->receive_message(kTimeoutNs));
    ASSERT_FALSE(clients[index]->is_open());
  }
  clients[2]->send_message(make_content(100));
  EXPECT_TRUE(servers[2].connection->receive_message(kTimeoutNs));
  EXPECT_EQ(hosts_[1]->get_status(0).session, 1);
}

TEST_F(HostNetworkTest, DedicatedConnectionClosesIfOnlyTheLargeReplyIsDropped) {
  placement_.failure_timeout_ns = kSecond;
  connect_hosts();
  std::unique_ptr<TlsConnection> client;
  ASSERT_TRUE(wait_until([&] { return client || (client = hosts_[1]->open_connection(0, 1, 9)); }));
  const AcceptedConnection server = hosts_[0]->accept_connection(9, kTimeoutNs).value();
  filter_large_packets(client->get_poll_request().fd);
  server.connection->send_message(make_content(2000));
  EXPECT_FALSE(client->receive_message(kTimeoutNs));
  EXPECT_FALSE(client->is_open());
}

TEST_F(HostNetworkTest, FlushEndsIfEveryConnectionDropsTheMessage) {
  placement_.failure_timeout_ns = 2 * kSecond;
  start_host(1);
  filter_large_packets(find_listener());
  start_host(0);
  const HostSessionId session = hosts_[0]->wait_for_session(1);
  ASSERT_TRUE(hosts_[0]->send_message(1, session, 5, make_content(2000)));
  const std::future<void> flush = std::async(std::launch::async, [&] { hosts_[0]->flush_messages(); });
  EXPECT_EQ(flush.wait_for(std::chrono::nanoseconds(kTimeoutNs)), std::future_status::ready);
  EXPECT_FALSE(hosts_[1]->receive_message(5, 0));
  hosts_[0]->end_session(1, session);
}

TEST_F(HostNetworkTest, SegmentsFitAnMtuOf576InBothDirections) {
  connect_hosts();
  const std::unique_ptr<TlsConnection> client = hosts_[1]->open_connection(0, 1, 9);
  ASSERT_NE(client, nullptr);
  const AcceptedConnection server = hosts_[0]->accept_connection(9, kTimeoutNs).value();
  for (const TlsConnection* connection : {client.get(), server.connection.get()}) {
    int segment_size = 0;
    socklen_t size = sizeof segment_size;
    ASSERT_EQ(getsockopt(connection->get_poll_request().fd, IPPROTO_TCP, TCP_MAXSEG, &segment_size, &size), 0);
    EXPECT_LE(segment_size, 536);
  }
}

TEST_F(HostNetworkTest, HostWithAnotherKeyGetsNoSession) {
  start_host(0);
  placement_.key[31] = 1;
  start_host(1);
  for (const HostId host : {0, 1}) {
    EXPECT_TRUE(wait_until([&] { return hosts_[host]->get_rejected_counts().unauthenticated_count > 1; }));
    EXPECT_EQ(hosts_[host]->get_status(1 - host).session, kNoHostSession);
  }
}

TEST_F(HostNetworkTest, HostsConnectWhileTheNameOfAThirdDoesNotResolve) {
  // A label of over 63 characters fails without a query.
  placement_.hosts.push_back({"third", std::string(64, 'x') + ".invalid", 17452});
  connect_hosts();
  EXPECT_EQ(hosts_[0]->get_status(2).address, 0);
}

TEST_F(HostNetworkTest, OpeningAConnectionEndsIfThePeerAcceptsNone) {
  placement_.failure_timeout_ns = kSecond;
  connect_hosts();
  for (int descriptor = 0; descriptor < 256; ++descriptor) {
    int is_listener = 0;
    socklen_t size = sizeof is_listener;
    getsockopt(descriptor, SOL_SOCKET, SO_ACCEPTCONN, &is_listener, &size);
    // An inherited descriptor lacks FD_CLOEXEC.
    if (is_listener != 0 && (fcntl(descriptor, F_GETFD) & FD_CLOEXEC) != 0) shutdown(descriptor, SHUT_RDWR);
  }
  EXPECT_EQ(hosts_[0]->open_connection(1, 1, 5), nullptr);
}

TEST_F(HostNetworkTest, HostsOfDifferentRunsRefuseEachOther) {
  start_host(0);
  start_host(1, "another run");
  for (const HostId host : {0, 1}) EXPECT_THROW(hosts_[host]->wait_for_session(1 - host), InputError);
}

}  // namespace
}  // namespace peerex
