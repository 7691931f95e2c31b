#include "network/port.h"

#include "network/lan.h"

namespace peerex {
namespace {

bool can_share_delivery(const Layout& layout, DeviceId receiver) {
  // The role index restarts at 0 with each unit and role.
  return receiver + 1 < layout.get_node_count() &&
         layout.get_role_index(receiver + 1) % Delivery::kMaxArrivalTimeCount != 0;
}

}  // namespace

std::vector<Port> make_ports(const PlantConfig& plant, LanId lan, const PortBundles& bundles) {
  const LanTopology& topology = plant.topology[lan];
  std::vector<Port> ports(get_port_count(topology) + bundles.get_bundle_count());
  for (PortId port = 0; port < get_port_count(topology); ++port) {
    const PortEnds ends = get_port_ends(topology, port);
    if (!ends.is_connected()) continue;
    ports[port] = {.rate = LinkRate(topology.devices[ends.link].rate_mbit_s),
                   .delay_ns = static_cast<std::uint32_t>(get_fixed_delay_ns(plant, topology, port)),
                   .receiver = ends.receiver,
                   .shares_delivery = can_share_delivery(plant.layout, ends.receiver)};
  }
  for (PortId port = get_port_count(topology); port < ports.size(); ++port) {
    const auto [first_member, end] = bundles.get_member_ports(port);
    ports[port] = ports[first_member];
    ports[port].receiver_count = end - first_member;
    ports[port].shares_delivery = false;
    ports[port].set_plain(false);
  }
  return ports;
}

}  // namespace peerex
