#pragma once

#include "operator/gateway/http_api.h"

// A host whose replica lags passes its HTTP clients' requests to the executor's gateway (journal/lagging-follower.md).

namespace peerex {

/// Returns the executor's response to a call of a GET route, or nullopt if this gateway must answer.
[[nodiscard]] Awaitable<std::optional<HttpResponse>> forward_read(const HttpRoute& route, const HttpCall& call);
/// Returns the response to an authorised call with `submission`, or nullopt if the executor has not got it.
[[nodiscard]] Awaitable<std::optional<HttpResponse>> forward_setpoint(const HttpCall& call,
                                                                      const SetpointSubmission& submission);

/// If another host has forwarded the call, gives it the client's address, the time of its arrival at that host, and any
/// request id that was generated there.
void read_forwarded_origin(HttpCall& call);

}  // namespace peerex
