#include "simulator/timeline/node_condition.h"

#include <algorithm>

namespace peerex {

bool affects_node_condition(EventType type) {
  using enum EventType;
  return type == kCrash || type == kPause || type == kSlow || type == kClockError || type == kDiskFault ||
         type == kSensorFault || type == kWrongOutput || type == kBabble;
}

NodeCondition get_node_condition(NodeId node, std::span<const Event* const> active_events) {
  NodeCondition condition;
  for (const Event* event : active_events) {
    if (event->target != node || !affects_node_condition(event->type)) continue;
    condition.has_fault = true;
    switch (event->type) {
      case EventType::kCrash:
        condition.is_crashed = true;
        break;
      case EventType::kPause:
        condition.is_paused = true;
        break;
      case EventType::kBabble:
        condition.is_babbling = true;
        break;
      case EventType::kSlow:
        condition.output_delay_ns = std::max(condition.output_delay_ns, from_us(event->delay_us));
        break;
      case EventType::kWrongOutput:
        condition.wrong_command = event->value_pu;
        break;
      case EventType::kClockError:
        condition.clock_error = event;
        break;
      case EventType::kSensorFault:
        condition.sensor_fault = event;
        break;
      case EventType::kDiskFault:
        condition.disk.is_full |= event->disk_fault_mode == DiskFaultMode::kFull;
        condition.disk.has_sync_error |= event->disk_fault_mode == DiskFaultMode::kSyncError;
        condition.disk.has_host_error |= !event->failed_requests.empty();
        if (event->disk_fault_mode == DiskFaultMode::kSlow)
          condition.disk.extra_delay_ns = std::max(condition.disk.extra_delay_ns, from_us(event->delay_us));
        break;
      default:
        break;
    }
  }
  return condition;
}

}  // namespace peerex
