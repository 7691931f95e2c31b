#include "nodes/common/status.h"

namespace peerex {

void StatusTable::update_cache() {
  reader_.for_each([this](const StatusMessage& message, const MessageInfo& info) {
    if (info.tail.size() > kMaxStatusDetailBytes) return;
    NodeStatus& status = statuses_[info.source];
    if (status.incarnation == info.incarnation && message.uptime_cycles < status.uptime_cycles) return;
    status = {info.incarnation, info.cycle, message.uptime_cycles};
    status.detail.assign(info.tail.begin(), info.tail.end());
  });
}

}  // namespace peerex
