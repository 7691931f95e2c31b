#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <list>
#include <memory>

namespace peerex {

/// Admits the coroutines of one thread one at a time, in the order of their arrival.
class CoroutineMutex {
 public:
  /// Destroying the result unlocks the mutex.
  [[nodiscard]] boost::asio::awaitable<std::shared_ptr<void>> acquire_lock() {
    const auto executor = co_await boost::asio::this_coro::executor;
    const auto timer = timers_->emplace(timers_->end(), executor, std::chrono::steady_clock::time_point::max());
    std::shared_ptr<void> lock = make_lock(timer);
    boost::system::error_code cancellation;
    if (timer != timers_->begin())
      co_await timer->async_wait(boost::asio::redirect_error(boost::asio::use_awaitable, cancellation));
    co_return lock;
  }

 private:
  using TimerList = std::list<boost::asio::steady_timer>;

  [[nodiscard]] std::shared_ptr<void> make_lock(TimerList::iterator timer) const {
    return {nullptr, [timers = timers_, timer](void*) {
              const bool is_owner = timer == timers->begin();
              timers->erase(timer);
              if (is_owner && !timers->empty()) timers->front().cancel();
            }};
  }

  /// The owner's comes first. It is shared because an io_context can destroy its coroutines after the mutex.
  std::shared_ptr<TimerList> timers_ = std::make_shared<TimerList>();
};

}  // namespace peerex
