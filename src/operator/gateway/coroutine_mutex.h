#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <list>
#include <memory>

namespace peerex {

/// Admits the coroutines of one thread `max_owner_count` at a time, in the order of their arrival.
class CoroutineMutex {
 public:
  CoroutineMutex() = default;
  explicit CoroutineMutex(std::size_t max_owner_count) { timers_->max_owner_count = max_owner_count; }

  /// Destroying the result unlocks the mutex.
  [[nodiscard]] boost::asio::awaitable<std::shared_ptr<void>> acquire_lock() {
    const auto executor = co_await boost::asio::this_coro::executor;
    const bool is_owner = timers_->owners.size() < timers_->max_owner_count;
    TimerList& list = is_owner ? timers_->owners : timers_->waiters;
    const auto timer = list.emplace(list.end(), executor, is_owner ? Time::min() : Time::max());
    std::shared_ptr<void> lock = make_lock(timer);
    boost::system::error_code cancellation;
    if (!is_owner) co_await timer->async_wait(boost::asio::redirect_error(boost::asio::use_awaitable, cancellation));
    co_return lock;
  }

 private:
  using Time = std::chrono::steady_clock::time_point;
  using TimerList = std::list<boost::asio::steady_timer>;

  struct Timers {
    std::size_t max_owner_count = 1;
    /// These have expired, and those of the waiters never do.
    TimerList owners;
    TimerList waiters;
  };

  [[nodiscard]] std::shared_ptr<void> make_lock(TimerList::iterator timer) const {
    return {nullptr, [timers = timers_, timer](void*) {
              const bool is_owner = timer->expiry() == Time::min();
              (is_owner ? timers->owners : timers->waiters).erase(timer);
              if (!is_owner || timers->waiters.empty()) return;
              timers->waiters.front().expires_at(Time::min());
              timers->owners.splice(timers->owners.end(), timers->waiters, timers->waiters.begin());
            }};
  }

  /// It is shared because an io_context can destroy its coroutines after the mutex.
  std::shared_ptr<Timers> timers_ = std::make_shared<Timers>();
};

}  // namespace peerex
