#pragma once

#include "operator/gateway/front_end.h"

namespace peerex {

/// Tells the gateway with `peer_index`, through its HTTP API, that an attempt of `submission` has ended as `unknown`.
/// That path is the clients' network, which can work while both LANs of the plant are cut. On several hosts it tells
/// two of them. Returns when each has recorded the request id, has refused the connection, or has not answered within
/// `timeout`.
[[nodiscard]] Awaitable<void> report_abandoned_attempt(const FrontEndOptions& options, int peer_index,
                                                       SetpointSubmission submission,
                                                       std::chrono::milliseconds timeout);

}  // namespace peerex
