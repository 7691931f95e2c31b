#include "operator/gateway/worker_thread.h"

#include <boost/asio/post.hpp>
#include <csignal>
#include <future>
#include <thread>

namespace peerex {
namespace {

namespace asio = boost::asio;

/// Returns a thread that is not joinable on failure. The thread blocks SIGCONT, whose handler must interrupt the event
/// loop's thread (resume_clock.h).
std::jthread try_start_thread(const std::function<void()>& function) {
  sigset_t signals{};
  sigset_t previous_signals{};
  sigaddset(&signals, SIGCONT);
  pthread_sigmask(SIG_BLOCK, &signals, &previous_signals);
  std::jthread thread;
  try {
    thread = std::jthread(function);
  } catch (const std::system_error&) {
    thread = {};
  }
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return thread;
}

}  // namespace

Awaitable<void> run_in_worker_thread(std::function<void()> task) {
  const auto executor = co_await asio::this_coro::executor;
  asio::steady_timer timer(executor, WallTime::max());
  std::packaged_task<void()> packaged_task(std::move(task));
  std::future<void> result = packaged_task.get_future();
  const std::function<void()> run_task = [&] {
    packaged_task();
    asio::post(executor, [&timer] { timer.cancel(); });
  };
  const std::jthread thread = try_start_thread(run_task);
  if (!thread.joinable()) run_task();
  boost::system::error_code cancellation;
  co_await timer.async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
  result.get();
}

}  // namespace peerex
