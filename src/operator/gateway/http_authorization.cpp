#include "operator/gateway/http_authorization.h"

#include <fmt/core.h>

#include "operator/gateway/audit_reports.h"
#include "operator/plant/token.h"

namespace peerex {
namespace {

std::string_view find_bearer_token(const HttpRequest& request) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view value = request[boost::beast::http::field::authorization];
  return boost::beast::iequals(value.substr(0, kScheme.size()), kScheme) ? value.substr(kScheme.size()) : "";
}

Awaitable<User> authenticate_request(FrontEnd& front_end, const HttpRequest& request) {
  const std::string_view token = find_bearer_token(request);
  if (is_same_token(token, front_end.get_options().token))
    co_return User{std::string(kPlantTokenUser), Role::kEngineer};
  std::optional<User> user;
  if (!token.empty()) {
    const auto state = co_await require_audit_state(front_end);
    user = find_user(*state, token);
  }
  if (!user && !token.empty()) {
    // Another host may just have added the user.
    co_await require_current_view(front_end);
    const auto state = co_await require_audit_state(front_end);
    user = find_user(*state, token);
  }
  if (user) co_return *user;
  throw HttpError(HttpStatus::unauthorized,
                  "this request needs \"Authorization: Bearer TOKEN\", with a token of `peerex user add` or the plant "
                  "directory's operator/token");
}

}  // namespace

Awaitable<std::shared_ptr<const AuditState>> require_audit_state(FrontEnd& front_end) {
  AuditReader& reader = front_end.get_audit_reader();
  const bool is_current = co_await reader.update_state();
  if (!is_current) throw HttpError(HttpStatus::service_unavailable, reader.describe_failure());
  co_return reader.get_state();
}

Awaitable<void> authorize_call(const HttpRoute& route, HttpCall& call) {
  call.user = co_await authenticate_request(call.front_end, call.request);
  call.actor.user = call.user.name;
  call.actor.token_hash = call.user.token_hash;
  if (call.user.role >= route.role) co_return;
  // A host that is not current could not log the refusal.
  co_await require_current_view(call.front_end);
  nlohmann::json report = make_audit_report(call.front_end.get_model(), call.actor);
  report["action"] = route.action;
  report["target"] = route.pattern.ends_with("station/setpoint") ? "station" : call.argument;
  report["new_value"] = call.request.body();
  co_await call.front_end.log_result(refuse_report(std::move(report), "forbidden"));
  throw HttpError(HttpStatus::forbidden,
                  fmt::format("this needs the role {}, and {} has the role {}; nothing was changed",
                              get_name(*route.role), call.user.name, get_name(call.user.role)));
}

}  // namespace peerex
