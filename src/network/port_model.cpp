#include "network/port_model.h"

namespace peerex {

std::vector<DeviceId> list_switches_bottom_up(const LanTopology& topology, int node_count) {
  std::vector<DeviceId> switches;
  std::vector<int> depths(topology.devices.size());
  for (std::size_t device = node_count; device < topology.devices.size(); ++device) {
    switches.push_back(static_cast<DeviceId>(device));
    for (DeviceId ancestor = switches.back(); ancestor != kNoDevice; ancestor = topology.devices[ancestor].parent) {
      ++depths[device];
    }
  }
  std::ranges::stable_sort(switches, std::greater{}, [&](DeviceId device) { return depths[device]; });
  return switches;
}

}  // namespace peerex
