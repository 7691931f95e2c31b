#include "operator/gateway/unknown_request_log.h"

namespace peerex {
namespace {

constexpr std::size_t kCapacity = 16'384;
/// A sooner retry is a failover, which is concurrent with other clients' requests and must succeed on a busy unit.
constexpr TimeNs kMaxFailoverDelayNs = kSecond;

}  // namespace

void UnknownRequestLog::add_result(const ClientRequest& request, std::uint64_t unit_version, TimeNs start_time_ns,
                                   TimeNs result_time_ns) {
  const auto [entry, is_new] =
      entries_.try_emplace({request.unit, request.request_key}, Entry{unit_version, start_time_ns, result_time_ns});
  if (is_new) keys_.push_back(entry->first);
  if (keys_.size() <= kCapacity) return;
  entries_.erase(keys_.front());
  keys_.pop_front();
}

bool UnknownRequestLog::is_late_retry(const ClientRequest& request, TimeNs time_ns) const {
  const auto entry = entries_.find({request.unit, request.request_key});
  return entry != entries_.end() && time_ns - entry->second.first_result_time_ns > kMaxFailoverDelayNs;
}

bool UnknownRequestLog::is_superseded(const ClientRequest& request, std::uint64_t unit_version,
                                      const DatedVersion& reported) const {
  const auto entry = entries_.find({request.unit, request.request_key});
  if (entry == entries_.end()) return true;
  // A gateway that did not hear the unit can have missed a setpoint from before the first attempt.
  return unit_version > entry->second.first_unit_version &&
         (reported.version != unit_version || reported.uptime_ns >= entry->second.first_start_time_ns);
}

}  // namespace peerex
