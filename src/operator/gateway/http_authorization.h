#pragma once

#include "operator/gateway/http_api.h"

namespace peerex {

/// Sets the user and the actor of `call` from its bearer token. Throws HttpError if the token is not valid, or if its
/// user lacks the role of `route`, which the audit log then gets.
[[nodiscard]] Awaitable<void> authorize_call(const HttpRoute& route, HttpCall& call);

/// Returns the present users and acknowledgements. Throws HttpError if the audit log's disk keeps them from the
/// gateway.
[[nodiscard]] Awaitable<std::shared_ptr<const AuditState>> require_audit_state(FrontEnd& front_end);

}  // namespace peerex
