#include "operator/gateway/unknown_request_log.h"

namespace peerex {
namespace {

constexpr std::size_t kCapacity = 16'384;
/// A sooner retry is a failover, which is concurrent with other clients' requests and must succeed on a busy unit.
constexpr TimeNs kMaxFailoverDelayNs = kSecond;

}  // namespace

void UnknownRequestLog::add_result(const ClientRequest& request, std::uint64_t unit_version, std::int64_t start_time,
                                   std::int64_t result_time) {
  const auto [entry, is_new] =
      entries_.try_emplace({request.unit, request.request_key}, Entry{unit_version, start_time, result_time});
  if (is_new) keys_.push_back(entry->first);
  if (keys_.size() <= kCapacity) return;
  entries_.erase(keys_.front());
  keys_.pop_front();
}

bool UnknownRequestLog::is_superseded(const ClientRequest& request, std::uint64_t unit_version, std::int64_t now,
                                      const PlantModel& model) const {
  const auto entry = entries_.find({request.unit, request.request_key});
  // A gateway that did not hear the unit can have missed a setpoint from before the first attempt.
  return entry != entries_.end() && unit_version > entry->second.first_unit_version &&
         (now - entry->second.first_result_time) * from_us(model.get_plant().timing.cycle_us) > kMaxFailoverDelayNs &&
         model.get_view().find_setpoint_time(request.unit, unit_version) >= entry->second.first_start_time;
}

}  // namespace peerex
