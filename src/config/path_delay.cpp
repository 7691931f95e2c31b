#include "config/path_delay.h"

#include <algorithm>

namespace peerex {
namespace {

int get_depth(const LanTopology& lan, DeviceId device) {
  int depth = 0;
  for (; lan.devices[device].parent != kNoDevice; device = lan.devices[device].parent) ++depth;
  return depth;
}

}  // namespace

TimeNs get_lan_path_delay_ns(const PlantConfig& plant, LanId lan_id, NodeId first, NodeId second) {
  const TimeNs switch_delay_ns = from_us(plant.network.switch_delay_us);
  const LanTopology& lan = plant.topology[lan_id];
  // A path has one switch less than it has links.
  TimeNs delay_ns = -switch_delay_ns;
  for (DeviceId device = first, other = second; device != other; device = lan.devices[device].parent) {
    if (get_depth(lan, device) < get_depth(lan, other)) std::swap(device, other);
    delay_ns += lan.devices[device].delay_ns + switch_delay_ns;
  }
  return std::max<TimeNs>(delay_ns, 0) + 2 * from_us(plant.timing.stack_delay_us);
}

TimeNs get_path_delay_ns(const PlantConfig& plant, NodeId first, NodeId second) {
  return std::max(get_lan_path_delay_ns(plant, 0, first, second), get_lan_path_delay_ns(plant, 1, first, second));
}

}  // namespace peerex
