#include "core/stop_signal.h"

#include <atomic>
#include <chrono>
#include <csignal>

namespace peerex {
namespace {

using Clock = std::chrono::steady_clock;

std::atomic<Clock::time_point> first_signal_time;
std::atomic<bool> is_abort_allowed = false;

void handle_stop_signal(int signal) {
  const Clock::time_point now = Clock::now();
  Clock::time_point first_time;
  if (first_signal_time.compare_exchange_strong(first_time, now)) return;
  if (!is_abort_allowed || now - first_time < std::chrono::seconds(1)) return;
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

}  // namespace

void install_stop_handlers(bool allows_abort) {
  is_abort_allowed = allows_abort;
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, handle_stop_signal);
}

bool has_stop_signal() { return first_signal_time.load() != Clock::time_point(); }

}  // namespace peerex
