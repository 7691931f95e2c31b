#include "nodes/gateway/version_tracker.h"

namespace peerex {
namespace {

/// Less than the 5 cycles within which a gateway must show an acknowledged setpoint.
constexpr int kMaxLagCycles = 4;

}  // namespace

VersionTracker::VersionTracker(const BootContext& context, Participant& participant)
    : participant_(participant),
      peer_(get_peer_gateway(context.plant.layout, context.node)),
      has_peer_(peer_ != context.node),
      // A notice takes half a round trip, and the acknowledgement of its write at least a whole one.
      grace_cycles_(get_round_trip_cycles(context.plant.timing) / 2 + kMaxLagCycles),
      units_(context.plant.layout.unit_count) {}

bool VersionTracker::add_status(UnitId unit, std::uint64_t version) {
  if (version <= units_[unit].reported_version) return false;
  units_[unit].reported_version = version;
  return true;
}

void VersionTracker::add_poll(UnitId unit, const SetpointPoll& poll) {
  WriteNotice& own = units_[unit].own_write;
  if (!has_peer_ || std::tie(poll.write.version, poll.write_cycle) <= std::tie(own.version, own.cycle)) return;
  own = {poll.write.version, poll.write_cycle, unit};
  if (std::ranges::count(unsent_units_, unit) == 0) unsent_units_.push_back(unit);
}

void VersionTracker::send_notices() {
  while (!unsent_units_.empty()) {
    AlarmItems<WriteNotice> notices;
    while (notices.size() < std::min(notices.capacity(), unsent_units_.size()))
      notices.push_back(units_[unsent_units_[notices.size()]].own_write);
    if (!write_alarm_items<WriteNotice>(participant_, {.kind = AlarmMessageKind::kWriteNotices}, notices, peer_))
      return;
    unsent_units_.erase(unsent_units_.begin(), unsent_units_.begin() + std::ssize(notices));
  }
}

bool VersionTracker::receive_notices(std::int64_t now) {
  Reader<AlarmMessage>(participant_).for_each([&](const AlarmMessage& message, const MessageInfo& info) {
    if (message.kind != AlarmMessageKind::kWriteNotices) return;
    for (const WriteNotice& notice : decode_alarm_items<WriteNotice>(info.tail)) {
      if (notice.unit < units_.size()) recent_writes_.emplace_back(now, notice);
    }
  });
  bool has_overdue_write = false;
  for (; !recent_writes_.empty() && recent_writes_.front().first + grace_cycles_ <= now; recent_writes_.pop_front()) {
    const WriteNotice& write = recent_writes_.front().second;
    UnitVersions& versions = units_[write.unit];
    if (write.version >= versions.due_write.version) versions.due_write = write;
    has_overdue_write |= write.version > versions.reported_version;
  }
  return has_overdue_write;
}

bool VersionTracker::is_superseded(UnitId unit, const NodeStatus& status) const {
  const WriteNotice& write = units_[unit].due_write;
  return write.version > units_[unit].reported_version && status.cycle - kSetpointLifespanCycles <= write.cycle;
}

}  // namespace peerex
