#include "network/lan.h"

#include "core/error.h"
#include "network/egress_ports.h"
#include "network/schedule_monitor.h"

namespace peerex {

/// A frame travels up the tree and then down, so the ports form an acyclic graph. Each advance() visits the port
/// groups once in topological order, and needs no global event queue; see journal/lan-emulation.md.
class Lan::Implementation {
 public:
  Implementation(const PlantConfig& plant, const FlowTable& flows, LanId lan, std::uint64_t seed)
      : topology_(plant.topology[lan]),
        lan_(lan),
        flow_count_(flows.size()),
        first_down_port_(get_down_port(topology_, 0)),
        switches_(list_switches_bottom_up(topology_, plant.layout.get_node_count())),
        schedule_monitor_(plant, flows, lan),
        counters_(plant, flows, lan),
        ingress_(plant, flows, lan, counters_),
        egress_(plant, flows, lan, seed, ingress_, counters_) {}

  void send(const Packet& packet) {
    check_invariant(packet.publish_time_ns >= now_ns_, "publish_time_ns is not before the last advance() limit");
    check_invariant(packet.envelope.flow < flow_count_, "envelope.flow is an index into the flow table");
    const LanStreamId stream = ingress_.get_stream_id(packet.envelope.flow);
    schedule_monitor_.observe_packet(packet, stream);
    const TransitFrame& frame = ingress_.add_packet(packet, stream);
    egress_.prefetch_port(get_up_port(frame.ingress_link), frame.traffic_class);
  }

  void advance(TimeNs limit_ns, std::vector<Delivery>& deliveries) {
    update_disturbance();
    egress_.release_packet_copies();
    egress_.set_delivery_output(deliveries);
    while (counters_.get_load_series().get_next_sample_time() <= limit_ns) {
      sweep_ports(counters_.get_load_series().get_next_sample_time());
      counters_.sample_load();
    }
    if (limit_ns > now_ns_) sweep_ports(limit_ns);
  }

  void set_active_events(std::span<const Event* const> events) {
    schedule_monitor_.observe_events(events, now_ns_);
    const LanCondition previous = std::exchange(condition_, resolve_lan_condition(topology_, lan_, events));
    for (const auto& [port, condition] : previous.ports) {
      if (!condition_.ports.contains(port)) egress_.set_condition(port, {}, now_ns_);
    }
    for (const auto& [port, condition] : condition_.ports) egress_.set_condition(port, condition, now_ns_);
    for (const DeviceId device : condition_.unpowered_devices) {
      if (std::ranges::count(previous.unpowered_devices, device) == 0) cut_power(device);
    }
  }

  [[nodiscard]] TimeNs find_oldest_publish_time(TrafficClass traffic_class) const {
    TimeNs oldest_ns = now_ns_;
    visit_frames(traffic_class, [&](const TransitFrame& frame) {
      if (frame.traffic_class != traffic_class || frame.is_copy) return;
      oldest_ns = std::min(oldest_ns, frame.packet->publish_time_ns);
    });
    return oldest_ns;
  }

  [[nodiscard]] bool holds_control_copies() const {
    if (!egress_.has_packet_copies()) return false;
    bool holds_copy = egress_.has_pending_injections();
    visit_frames(TrafficClass::kControl, [&](const TransitFrame& frame) {
      holds_copy = holds_copy || (frame.is_copy && frame.traffic_class == TrafficClass::kControl);
    });
    return holds_copy;
  }

  void set_link_tap(DeviceId device, const LinkTap& tap) {
    std::function<void(const Delivery&)> port_tap;
    if (tap) port_tap = [this, tap](const Delivery& delivery) { tap(delivery, previous_limit_ns_); };
    egress_.set_tap(get_up_port(device), port_tap);
    egress_.set_tap(get_down_port(topology_, device), port_tap);
  }

  [[nodiscard]] const LanCounters& get_counters() const { return counters_; }
  [[nodiscard]] const ScheduleMonitor& get_schedule_monitor() const { return schedule_monitor_; }

 private:
  /// Visits at least the frames of `traffic_class`.
  template <typename Visitor>
  void visit_frames(TrafficClass traffic_class, const Visitor& visit) const {
    ingress_.visit_frames(visit);
    egress_.visit_queued_frames(traffic_class, visit);
  }

  void update_disturbance() {
    const TimeNs end_ns = schedule_monitor_.get_disturbance_end();
    counters_.set_disturbed(now_ns_ < end_ns ||
                            (counters_.is_disturbed() && find_oldest_publish_time(TrafficClass::kControl) < end_ns));
  }

  void sweep_ports(TimeNs limit_ns) {
    previous_limit_ns_ = std::exchange(now_ns_, limit_ns);
    for (const DeviceId device : switches_) {
      run_group<PortGroup::kSources>(device);
      run_group<PortGroup::kUp>(device);
    }
    for (std::size_t index = switches_.size(); index-- > 0;) {
      if (index > 0) prefetch_down_ports(switches_[index - 1]);
      run_group<PortGroup::kDown>(switches_[index]);
    }
  }

  /// Overlaps the cache misses of a small switch, whose frames mostly share their ports, with the previous switch's
  /// work.
  void prefetch_down_ports(DeviceId switch_device) {
    const std::vector<TransitFrame>& frames = ingress_.get_arrivals(switch_device, PortGroup::kDown).get_frames();
    if (frames.empty()) return;
    for (const RouteBranch& branch : ingress_.get_branches(frames.front())) {
      egress_.prefetch_port(first_down_port_ + branch.device, frames.front().traffic_class);
    }
  }

  template <PortGroup Group>
  [[gnu::always_inline]] void run_group(DeviceId switch_device) {
    const std::size_t group_index = ingress_.get_group_index(switch_device, Group);
    ArrivalList& arrivals = ingress_.get_arrivals(switch_device, Group);
    if (!arrivals.get_frames().empty()) forward_arrivals<Group>(switch_device, arrivals);
    egress_.flush_group(group_index, now_ns_);
  }

  template <PortGroup Group>
  [[gnu::noinline]] void forward_arrivals(DeviceId switch_device, ArrivalList& arrivals) {
    const std::span<const TransitFrame> frames = arrivals.sort_frames(now_ns_, sort_scratch_);
    if constexpr (Group == PortGroup::kSources) {
      for (const TransitFrame& frame : frames) ingress_.prefetch_route(frame);
    }
    for (const TransitFrame& frame : frames) {
      if (egress_.is_express(frame.traffic_class)) {
        forward_frame<Group>(switch_device, {.frame = frame, .is_express = true});
      } else {
        forward_frame<Group>(switch_device, {frame});
      }
    }
    arrivals.remove_first_frames(frames.size());
  }

  template <PortGroup Group>
  [[gnu::always_inline]] void forward_frame(DeviceId switch_device, const FrameOffer& offer) {
    const DeviceId ingress_link = offer.frame.ingress_link;
    if constexpr (Group == PortGroup::kDown) {
      for (const RouteBranch& branch : ingress_.get_branches(offer.frame)) {
        if (branch.device == ingress_link) continue;
        egress_.offer_frame(Group, first_down_port_ + branch.device, offer, branch.hop_index);
      }
    } else {
      const PortId port = get_up_port(Group == PortGroup::kUp ? switch_device : ingress_link);
      egress_.offer_frame(Group, port, offer, offer.frame.hop_index);
    }
  }

  void cut_power(DeviceId device) {
    if (std::ranges::count(switches_, device) == 0) {
      ingress_.get_arrivals(topology_.devices[device].parent, PortGroup::kSources).remove_frames_from(device);
      egress_.clear_port(get_up_port(device));
      return;
    }
    ingress_.reset_switch(device);
    for (PortId port = 0; port < get_port_count(topology_); ++port) {
      if (get_port_ends(topology_, port).transmitter == device) egress_.clear_port(port);
    }
  }

  const LanTopology& topology_;
  LanId lan_;
  std::size_t flow_count_;
  PortId first_down_port_;
  std::vector<DeviceId> switches_;
  ScheduleMonitor schedule_monitor_;
  LanCounters counters_;
  SwitchIngress ingress_;
  EgressPorts egress_;
  LanCondition condition_;
  std::vector<TransitFrame> sort_scratch_;
  /// The last advance() limit.
  TimeNs now_ns_ = -kNever;
  TimeNs previous_limit_ns_ = -kNever;
};

Lan::Lan(const PlantConfig& plant, const FlowTable& flows, LanId lan, std::uint64_t seed)
    : implementation_(std::make_unique<Implementation>(plant, flows, lan, seed)) {}

Lan::~Lan() = default;

void Lan::send(const Packet& packet) { implementation_->send(packet); }

void Lan::advance(TimeNs limit_ns, std::vector<Delivery>& deliveries) {
  implementation_->advance(limit_ns, deliveries);
}

void Lan::set_active_events(std::span<const Event* const> events) { implementation_->set_active_events(events); }

TimeNs Lan::find_oldest_publish_time(TrafficClass traffic_class) const {
  return implementation_->find_oldest_publish_time(traffic_class);
}

bool Lan::holds_control_copies() const { return implementation_->holds_control_copies(); }

void Lan::set_link_tap(DeviceId device, const LinkTap& tap) { implementation_->set_link_tap(device, tap); }

const LanCounters& Lan::get_counters() const { return implementation_->get_counters(); }

const ScheduleMonitor& Lan::get_schedule_monitor() const { return implementation_->get_schedule_monitor(); }

}  // namespace peerex
