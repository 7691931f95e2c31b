#include "operator/service/pending_writes.h"

#include "core/random.h"
#include "operator/plant/control_socket.h"

namespace peerex {
namespace {

/// For one unit, more than the gateways can have in progress. Only the writes of one that has ended stay this long.
constexpr std::size_t kMaxWriteCount = 1024;

bool is_superseded(WriteArrival earlier, WriteArrival later) {
  return earlier.epoch != later.epoch ||
         later.time_ns - earlier.time_ns > std::chrono::nanoseconds(kMinClientTimeout).count();
}

}  // namespace

std::vector<Event> PendingWrites::add_write(const Event& write, WriteArrival arrival, bool sheds_queue) {
  const std::scoped_lock lock(mutex_);
  const bool writes_target = is_station_mode(write.control_mode);
  std::vector<Event> notices;
  for (std::size_t unit = 0; unit < writes_.size(); ++unit) {
    if (unit != write.target && !writes_target) continue;
    std::erase_if(writes_[unit], [&](Write& earlier) {
      if ((unit != write.target && !earlier.writes_target) || earlier.request_id == write.request_id ||
          !is_superseded(earlier.arrival, arrival))
        return false;
      // One queue gives versions in the order of arrival.
      const bool is_local = !sheds_queue && earlier.gateway == write.gateway;
      if (is_local && (unit == write.target || earlier.is_overtaken)) return false;
      // A local notice can wait for any time, so it does not replace the notice for a write of the other gateway.
      if (!sheds_queue && std::exchange(is_local ? earlier.has_local_notice : earlier.is_overtaken, true)) return false;
      notices.push_back({.type = EventType::kSetpoint,
                         .target = static_cast<UnitId>(unit),
                         .control_mode = is_local ? write.control_mode : ControlMode::kVoltage,
                         .retry_policy = sheds_queue ? RetryPolicy::kShed : RetryPolicy::kOvertaken,
                         .gateway = earlier.gateway,
                         .request_id = earlier.request_id});
      return sheds_queue;
    });
  }
  std::deque<Write>& writes = writes_.at(write.target);
  writes.push_back({arrival, write.request_id, write.gateway, writes_target});
  if (writes.size() > kMaxWriteCount) writes.pop_front();
  return notices;
}

void PendingWrites::add_request(NodeId gateway, const ClientRequest& request) {
  if (request.kind == AttemptKind::kRead || is_notice(request.kind)) return;
  const std::scoped_lock lock(mutex_);
  if (request.unit >= writes_.size()) return;
  std::deque<Write>& writes = writes_[request.unit];
  const auto write = std::ranges::find_if(writes, [&](const Write& candidate) {
    return candidate.attempt_id == 0 && candidate.gateway == gateway &&
           derive_seed(0, candidate.request_id) == request.request_key;
  });
  if (write != writes.end()) write->attempt_id = request.attempt_id;
}

void PendingWrites::add_reply(const ClientReply& reply) {
  const std::scoped_lock lock(mutex_);
  if (reply.unit >= writes_.size()) return;
  std::erase_if(writes_[reply.unit], [&](const Write& write) { return write.attempt_id == reply.attempt_id; });
}

}  // namespace peerex
