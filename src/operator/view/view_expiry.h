#pragma once

#include <functional>

#include "core/time.h"

// A plant on several hosts can continue without a gateway's host, whose view is then no longer current.

namespace peerex {

/// Call it once, before the gateways are forked. Returns a thread-safe function that sets the monotonic time until
/// which their views may count as current.
[[nodiscard]] std::function<void(TimeNs)> share_view_expiry();

/// Returns false if share_view_expiry() was not called.
[[nodiscard]] bool has_view_expired();

}  // namespace peerex
