#include "core/stop_signal.h"

#include <atomic>
#include <csignal>

namespace peerex {
namespace {

std::atomic<bool> is_signalled = false;

}  // namespace

void install_stop_handlers() {
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { is_signalled = true; });
}

bool has_stop_signal() { return is_signalled; }

}  // namespace peerex
