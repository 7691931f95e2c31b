#pragma once

#include <atomic>

#include "network/egress_ports.h"
#include "network/schedule_monitor.h"

namespace peerex {

/// What the stages of one LAN share. Each writes only what belongs to its own ports.
struct SharedLanState {  // NOLINT(clang-analyzer-optin.performance.Padding): members are in construction order.
  SharedLanState(const PlantConfig& plant_config, const FlowTable& flow_table, LanId lan_id, std::uint64_t run_seed);

  const PlantConfig& plant;
  const FlowTable& flows;
  LanId lan;
  std::uint64_t seed;
  const LanTopology& topology;
  PortBundles bundles;
  ForwardingTable forwarding;
  std::vector<Port> ports;
  LanCounters counters;
  /// Belongs to the stage of the up ports.
  ScheduleMonitor schedule_monitor;
};

/// A frame that has gone up to a switch, and that the switch's down ports must forward.
struct DownboundFrame {
  /// The packet of a copy is valid only until the next advance_up().
  FrameAttributes frame;
  Arrival arrival;
};

/// Emulates a LAN's up ports, its down ports, or both. No frame returns from a down port to an up port, so the two
/// directions can run as a pipeline on two threads; see journal/lan-stages.md. Functions without a comment are those of
/// Lan, for the stage's own ports.
class alignas(2 * kCacheLineBytes) LanStage {
 public:
  /// `shared` and `directions` outlive the stage, which starts at now_ns.
  LanStage(SharedLanState& shared, std::span<const PortDirection> directions, TimeNs now_ns);

  /// Requires the up ports.
  void send(std::span<const PacketDescriptor> packets);
  /// Requires the down ports.
  void advance(TimeNs limit_ns, std::vector<Delivery>& deliveries);

  /// Replaces advance() in a stage with only the up ports.
  void advance_up(TimeNs limit_ns, std::vector<DownboundFrame>& frames);

  /// Replaces send() in a stage with only the down ports. Before it advances, it must have received the frames of an
  /// advance_up() with at least that limit, and set_up_stage_state() with later values.
  void receive_frames(std::span<const DownboundFrame> frames);
  /// Takes the up stage's get_disturbance_end(), and its find_oldest_publish_time() for the control class.
  void set_up_stage_state(TimeNs disturbance_end_ns, TimeNs oldest_control_ns) {
    up_disturbance_end_ns_ = disturbance_end_ns;
    up_oldest_control_ns_ = oldest_control_ns;
  }

  /// Applies the change from the condition `previous`.
  void set_condition(const LanCondition& condition, const LanCondition& previous);
  /// Does nothing for a port of another stage.
  void set_tap(PortId port, const std::function<void(const Delivery&)>& tap);

  [[nodiscard]] TimeNs find_oldest_publish_time(TrafficClass traffic_class) const;
  /// False only if no later advance() can deliver a transient control frame that the LAN has already made or
  /// scheduled. O(1) until the first duplicate or babble, and then as find_oldest_publish_time().
  [[nodiscard]] bool holds_control_copies() const;
  /// See ScheduleMonitor.
  [[nodiscard]] TimeNs get_disturbance_end() const {
    return has_direction(PortDirection::kUp) ? shared_.schedule_monitor.get_disturbance_end() : up_disturbance_end_ns_;
  }
  /// The last limit.
  [[nodiscard]] TimeNs get_time_ns() const { return now_ns_; }
  /// The start of the current or last sweep. Any thread may call it.
  [[nodiscard]] TimeNs get_sweep_start_ns() const { return sweep_start_ns_.load(std::memory_order_acquire); }

 private:
  [[nodiscard]] bool has_direction(PortDirection direction) const {
    return std::ranges::count(directions_, direction) != 0;
  }
  [[nodiscard]] bool has_port(PortId port) const { return has_direction(get_port_direction(shared_.topology, port)); }
  void update_disturbance();
  void sweep_until(TimeNs limit_ns, std::vector<Delivery>* deliveries);
  void cut_power(DeviceId device);

  SharedLanState& shared_;
  std::span<const PortDirection> directions_;
  TimeNs now_ns_;
  std::atomic<TimeNs> sweep_start_ns_ = -kNever;
  TimeNs up_disturbance_end_ns_ = -kNever;
  TimeNs up_oldest_control_ns_ = kNever;
  SwitchIngress ingress_;
  EgressPorts egress_;
};

}  // namespace peerex
