#pragma once

#include "network/port_faults.h"
#include "network/switch_ingress.h"

namespace peerex {

/// Takes the frames with FrameProperties::uses_fast_path across ordinary hops.
///
/// On an ordinary hop no fault changes the frame and no queued frame precedes it, it finds its buckets full and no
/// control frame in a shaper, and it sets no new maximum. Each function stops before the first hop that is not, which
/// it leaves unchanged for EgressPorts. So the loops call nothing, and keep their state in registers; see
/// journal/lan-fast-path.md.
class FastPath {
 public:
  /// A hop of an arrival's route. nullptr stands for the first one below the arrival's switch.
  struct Cursor {
    const Arrival* arrival;
    const RouteHop* hop;
  };

  /// The arguments outlive the path. `offer_times_ns` is shared with EgressPorts, which describes it.
  FastPath(const LanTopology& topology, std::span<Port> ports, std::span<TimeNs> offer_times_ns, SwitchIngress& ingress,
           LanCounters& counters)
      : up_ports_(ports.data()),
        down_ports_(&ports[get_down_port(topology, 0)]),
        first_down_port_(get_down_port(topology, 0)),
        down_groups_(&ingress.get_groups().get_group(0, GroupKind::kDown)),
        offer_times_ns_(offer_times_ns.data()),
        ingress_(ingress),
        counters_(counters),
        noises_(ports.size()) {}

  /// Must precede PortMode::kNoisy.
  void set_noise(PortId port, const PortNoise& noise) { noises_[port] = noise; }

  /// Forwards the sorted arrivals of a group of up ports at switch_device, and returns the first that remains.
  template <GroupKind Kind>
  const Arrival* forward_up(DeviceId switch_device, const Arrival* arrival, const Arrival* end);

  /// Forwards the sorted arrivals of a group of down ports depth first, and returns the first hop that remains.
  Cursor forward_down(Cursor cursor, const Arrival* end, TimeNs limit_ns, std::vector<Delivery>& deliveries);

 private:
  class Departure;

  /// Returns whether the port's link_noise leaves the frame as it is.
  [[nodiscard, gnu::pure]] bool passes_noise(const Port& port, const FrameProperties& frame) const;
  /// Takes a frame across the hops before `end`, and returns the first that remains.
  const RouteHop* forward_frame_down(const FrameProperties& frame, std::size_t ingress_link, const RouteHop* hop,
                                     const RouteHop* end, TimeNs limit_ns, std::vector<Delivery>& deliveries);

  Port* up_ports_;
  Port* down_ports_;
  std::size_t first_down_port_;
  const PortGroup* down_groups_;
  TimeNs* offer_times_ns_;
  SwitchIngress& ingress_;
  LanCounters& counters_;
  /// Indexed by PortId.
  std::vector<PortNoise> noises_;
};

}  // namespace peerex
