#include "operator/service/request_expiry.h"

#include <chrono>
#include <nlohmann/json.hpp>

#include "core/setpoint.h"
#include "operator/plant/control_socket.h"

namespace peerex {
namespace {

using nlohmann::json;

/// Each write expires a fixed time after its arrival at a gateway.
constexpr TimeNs kMinClientTimeoutNs = std::chrono::nanoseconds(kMinClientTimeout).count();

std::optional<TimeNs> find_expiry_ns(const json& request) {
  const auto expiry = request.find("expiry_time");
  return expiry != request.end() && expiry->is_number() ? std::optional(expiry->get<TimeNs>()) : std::nullopt;
}

std::optional<UnitId> find_written_unit(const json& request) {
  const bool is_write = request.contains("is_read") && request["is_read"] == false;
  if (!is_write || !request.contains("unit") || !request["unit"].is_number()) return std::nullopt;
  return request["unit"].get<UnitId>();
}

/// Returns the unit of `write`, and kNoUnit if it is in a station's mode.
std::vector<UnitId> list_written_keys(const json& write) {
  std::vector keys{find_written_unit(write).value()};
  if (write.contains("mode") && write["mode"].is_number() && is_station_mode(write["mode"].get<ControlMode>()))
    keys.push_back(kNoUnit);
  return keys;
}

TimeNs get_time_ns(std::chrono::nanoseconds delay = {}) {
  return (std::chrono::steady_clock::now() + delay).time_since_epoch().count();
}

}  // namespace

RequestExpiry RequestExpiry::assume_recent_writes() {
  RequestExpiry expiry;
  expiry.unknown_write_expiry_ns_ = get_time_ns(kMaxRequestAge);
  return expiry;
}

bool RequestExpiry::is_write(const json& request) { return find_written_unit(request) && find_expiry_ns(request); }

void RequestExpiry::raise_newest_expiry(const json& write, TimeNs expiry_ns) {
  for (const UnitId key : list_written_keys(write))
    newest_write_expiries_ns_[key] = std::max(newest_write_expiries_ns_[key], expiry_ns);
}

void RequestExpiry::record_write(const json& request) {
  if (is_write(request)) raise_newest_expiry(request, find_expiry_ns(request).value());
}

void RequestExpiry::record_executed_write(const json& request) {
  if (is_write(request) && !request.value("is_expired", false))
    raise_newest_expiry(request, get_time_ns(kMaxRequestAge));
}

bool RequestExpiry::is_superseded(const json& request) const {
  if (!is_write(request)) return false;
  TimeNs newest_ns = unknown_write_expiry_ns_;
  for (const UnitId key : list_written_keys(request))
    newest_ns = std::max(newest_ns, newest_write_expiries_ns_.at(key));
  return newest_ns - kMinClientTimeoutNs > find_expiry_ns(request).value();
}

void RequestExpiry::mark_request(json& request) const {
  if (const std::optional<TimeNs> expiry_ns = find_expiry_ns(request))
    request["is_expired"] = get_time_ns() > *expiry_ns || is_superseded(request);
}

}  // namespace peerex
