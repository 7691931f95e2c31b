#include "cluster/membership/host_calls.h"

#include <unistd.h>

#include <future>
#include <list>

#include "cluster/membership/failure_detector.h"
#include "core/disk_watchdog.h"
#include "core/error.h"
#include "core/state_archive.h"

namespace peerex {
namespace {

constexpr TimeNs kPollTimeoutNs = 10 * kMillisecond;
constexpr std::size_t kChunkSize = 1 << 20;
/// A reply with one chunk has one part.
constexpr std::size_t kPartSize = kChunkSize + 1024;

/// Returns nullopt if the peer has failed, or its disk has hung.
std::optional<ByteView> wait_for_message(HostNetwork& network, const AcceptedConnection& peer,
                                         const std::stop_token& stop) {
  const TimeNs timeout_ns = DiskWatchdog::get_min_timeout_ns(network.get_placement().failure_timeout_ns);
  for (TimeNs wait_ns = 0; wait_ns < timeout_ns && !stop.stop_requested(); wait_ns += kPollTimeoutNs) {
    if (const std::optional<ByteView> message = peer.connection->receive_message(kPollTimeoutNs)) return message;
    if (!peer.connection->is_open() || FailureDetector(network).has_failed(peer.sender, peer.session)) break;
  }
  return std::nullopt;
}

/// Sends `reply` in parts, of which only the last is shorter than kPartSize. The caller asks for each further one.
bool send_reply(HostNetwork& network, const AcceptedConnection& client, ByteView reply, const std::stop_token& stop) {
  for (; reply.size() >= kPartSize; reply = reply.subspan(kPartSize)) {
    client.connection->send_message(reply.first(kPartSize));
    if (!wait_for_message(network, client, stop)) return false;
  }
  client.connection->send_message(reply);
  return true;
}

}  // namespace

void serve_calls(HostNetwork& network, HostProtocol protocol, const CallHandler& handle_call,
                 const std::stop_token& stop) {
  const auto answer_calls = [&](AcceptedConnection client) {
    FileDescriptor file;
    while (const std::optional<ByteView> request = wait_for_message(network, client, stop)) {
      const StateBytes reply = handle_call(*request, file);
      if (reply.empty()) return;
      if (!send_reply(network, client, reply, stop)) return;
    }
  };
  std::list<std::future<void>> tasks;
  while (!stop.stop_requested()) {
    tasks.remove_if([](auto& task) { return task.wait_for(std::chrono::seconds(0)) == std::future_status::ready; });
    if (std::optional<AcceptedConnection> client = network.accept_connection(make_stream_id(protocol), kPollTimeoutNs))
      tasks.push_back(std::async(std::launch::async, answer_calls, std::move(*client)));
  }
}

HostCaller::HostCaller(HostNetwork& network, HostId host, HostProtocol protocol, std::stop_token stop)
    : network_(network), server_{host, FailureDetector(network).find_live_session(host)}, stop_(std::move(stop)) {
  server_.connection = network.open_connection(host, server_.session, make_stream_id(protocol));
}

std::optional<ByteView> HostCaller::call_host(ByteView request) {
  if (!server_.connection) return std::nullopt;
  for (reply_.clear();; request = {}) {
    server_.connection->send_message(request);
    const std::optional<ByteView> part = wait_for_message(network_, server_, stop_);
    if (!part) return std::nullopt;
    reply_.insert(reply_.end(), part->begin(), part->end());
    if (part->size() < kPartSize) return reply_;
  }
}

StateBytes read_chunk(const FileDescriptor& file, std::uint64_t offset) {
  StateBytes chunk(kChunkSize);
  chunk.resize(check_system_call(pread(file.get(), chunk.data(), chunk.size(), static_cast<off_t>(offset)), "pread"));
  return chunk;
}

}  // namespace peerex
