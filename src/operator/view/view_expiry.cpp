#include "operator/view/view_expiry.h"

#include <atomic>
#include <chrono>

#include "core/shared_value.h"

namespace peerex {
namespace {

std::shared_ptr<std::atomic<TimeNs>> expiry_ns;

}  // namespace

std::function<void(TimeNs)> share_view_expiry() {
  expiry_ns = make_process_shared<std::atomic<TimeNs>>();
  return [](TimeNs time_ns) { *expiry_ns = time_ns; };
}

bool has_view_expired() {
  return expiry_ns && std::chrono::steady_clock::now().time_since_epoch() > std::chrono::nanoseconds(expiry_ns->load());
}

}  // namespace peerex
