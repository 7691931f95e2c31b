#include "queue/handshake_timeout.h"

#include <sys/socket.h>

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <set>

namespace peerex {
namespace {

std::set<int> list_socket_descriptors() {
  std::set<int> descriptors;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    if (entry.is_socket(error)) descriptors.insert(std::stoi(entry.path().filename()));
  }
  return descriptors;
}

}  // namespace

HandshakeTimeout::HandshakeTimeout(std::chrono::milliseconds timeout)
    : thread_([this, timeout, earlier_descriptors = list_socket_descriptors()](const std::stop_token& stop) {
        std::mutex mutex;
        std::unique_lock lock(mutex);
        while (!std::condition_variable_any().wait_for(lock, stop, timeout, [&] { return stop.stop_requested(); })) {
          has_expired_ = true;
          for (const int descriptor : list_socket_descriptors()) {
            if (!earlier_descriptors.contains(descriptor)) shutdown(descriptor, SHUT_RDWR);
          }
        }
      }) {}

}  // namespace peerex
