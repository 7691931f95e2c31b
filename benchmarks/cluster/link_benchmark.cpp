// Measures the channel between two hosts. Run it on both, with 0 and 1 as HOST; host 0 prints the results.
// Usage: link_benchmark KEY_FILE ADDRESS_0 ADDRESS_1 HOST
#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "cluster/link/host_network.h"

namespace peerex {
namespace {

using Clock = std::chrono::steady_clock;

constexpr HostStreamId kEchoStream = 1;
constexpr HostStreamId kDatagramStream = 2;
constexpr HostStreamId kBulkStream = 3;
constexpr HostStreamId kStopStream = 4;
constexpr HostSessionId kSession = 1;
constexpr std::chrono::milliseconds kTestDuration{1000};
constexpr TimeNs kPollNs = 100 * kMillisecond;
constexpr TimeNs kTimeoutNs = 60 * kSecond;

double get_elapsed_s(Clock::time_point start) { return std::chrono::duration<double>(Clock::now() - start).count(); }

/// `exchange` returns false if its round trip was lost.
void measure_round_trips(std::string_view name, std::size_t size, const std::function<bool(ByteView)>& exchange) {
  const std::vector<std::byte> content(size);
  std::vector<double> times_us;
  int lost_count = 0;
  for (const auto end = Clock::now() + kTestDuration; Clock::now() < end || times_us.empty();) {
    const auto start = Clock::now();
    if (exchange(content)) {
      times_us.push_back(get_elapsed_s(start) * 1e6);
    } else {
      ++lost_count;
    }
  }
  std::ranges::sort(times_us);
  double sum_us = 0;
  for (const double time_us : times_us) sum_us += time_us;
  fmt::print("{} {} B: p50 {:.0f} mean {:.0f} p99 {:.0f} us, lost {}\n", name, size, times_us[times_us.size() / 2],
             sum_us / static_cast<double>(times_us.size()), times_us[times_us.size() * 99 / 100], lost_count);
}

void measure_channel(HostNetwork& network) {
  const auto exchange_message = [&](ByteView content) {
    return network.send_message(1, kSession, kEchoStream, content) && network.receive_message(kEchoStream, kTimeoutNs);
  };
  for (const std::size_t size : {100, 4000}) measure_round_trips("message", size, exchange_message);
  const std::unique_ptr<TlsConnection> connection = network.open_connection(1, kSession, kEchoStream);
  for (const std::size_t size : {100, 4000}) {
    measure_round_trips("dedicated", size, [&](ByteView content) {
      connection->send_message(content);
      return connection->receive_message(kTimeoutNs).has_value();
    });
  }
  measure_round_trips("datagram", 100, [&](ByteView content) {
    network.send_datagram(1, kDatagramStream, content);
    return network.receive_message(kDatagramStream, kPollNs).has_value();
  });

  const std::jthread transfer([&] {
    constexpr int kWindowSize = 4;
    const std::vector<std::byte> content(256 << 10);
    const auto start = Clock::now();
    int sent_count = 0;
    for (int confirmed_count = 0; confirmed_count < sent_count || sent_count == 0; ++confirmed_count) {
      for (; sent_count < confirmed_count + kWindowSize && Clock::now() < start + kTestDuration; ++sent_count) {
        network.send_message(1, kSession, kBulkStream, content);
      }
      std::ignore = network.receive_message(kBulkStream, kTimeoutNs);
    }
    fmt::print("transfer: {:.1f} MB/s\n",
               1e-6 * sent_count * static_cast<double>(content.size()) / get_elapsed_s(start));
  });
  measure_round_trips("message during transfer", 100, exchange_message);
}

void serve_channel(HostNetwork& network) {
  const auto start_echo = [&](HostStreamId stream) {
    return std::jthread([&network, stream](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        const std::optional<HostMessage> message = network.receive_message(stream, kPollNs);
        if (!message) continue;
        if (stream == kDatagramStream) {
          network.send_datagram(0, stream, message->content);
        } else {
          network.send_message(0, kSession, stream, stream == kBulkStream ? ByteView() : message->content);
        }
      }
    });
  };
  const std::array threads{start_echo(kEchoStream), start_echo(kDatagramStream), start_echo(kBulkStream)};
  const auto connection = network.accept_connection(kEchoStream, kTimeoutNs).value().connection;
  while (const std::optional<ByteView> message = connection->receive_message(kTimeoutNs))
    connection->send_message(*message);
  std::ignore = network.receive_message(kStopStream, kTimeoutNs);
}

}  // namespace
}  // namespace peerex

int main(int argument_count, char** arguments) try {
  using namespace peerex;
  if (argument_count != 5) throw std::runtime_error("usage: link_benchmark KEY_FILE ADDRESS_0 ADDRESS_1 HOST");
  const HostId self = std::string_view(arguments[4]) == "0" ? 0 : 1;
  HostNetwork network(
      {.key = load_key_file(arguments[1]), .hosts = {{"0", arguments[2], 7460}, {"1", arguments[3], 7461}}}, self,
      "benchmark");
  network.wait_for_session(1 - self);
  (self == 0 ? measure_channel : serve_channel)(network);
  network.send_message(1 - self, kSession, kStopStream, {});
  network.flush_messages();
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
