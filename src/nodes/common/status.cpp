#include "nodes/common/status.h"

namespace peerex {

void StatusTable::update_cache() {
  reader_.for_each([this](const StatusMessage& message, const MessageInfo& info) {
    const std::size_t alarm_bytes = message.listed_alarm_count * sizeof(ActiveAlarm);
    if (message.listed_alarm_count > kMaxStatusAlarms || info.tail.size() < alarm_bytes ||
        info.tail.size() > alarm_bytes + kMaxStatusDetailBytes) {
      return;
    }
    NodeStatus& status = statuses_[info.source];
    if (status.incarnation == info.incarnation && message.uptime_cycles < status.uptime_cycles) return;
    status = {info.incarnation, info.cycle, message.uptime_cycles, message.active_alarm_count};
    for (std::size_t offset = 0; offset < alarm_bytes; offset += sizeof(ActiveAlarm)) {
      status.alarms.push_back(load_value<ActiveAlarm>(&info.tail[offset]));
    }
    const ByteView detail = info.tail.subspan(alarm_bytes);
    status.detail.assign(detail.begin(), detail.end());
  });
}

}  // namespace peerex
