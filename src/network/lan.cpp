#include "network/lan.h"

#include "core/error.h"
#include "network/egress_ports.h"
#include "network/schedule_monitor.h"

namespace peerex {

class Lan::Implementation {
 public:
  Implementation(const PlantConfig& plant, const FlowTable& flows, LanId lan, std::uint64_t seed)
      : topology_(plant.topology[lan]),
        lan_(lan),
        flow_count_(flows.size()),
        node_count_(plant.layout.get_node_count()),
        bundles_(topology_, plant.layout),
        ports_(make_ports(plant, lan, bundles_)),
        schedule_monitor_(plant, flows, lan),
        counters_(plant, flows, lan, bundles_, ports_),
        ingress_(plant, flows, lan, bundles_, counters_),
        egress_(plant, flows, lan, seed, bundles_, ports_, ingress_, counters_) {}

  void send(std::span<const PacketDescriptor> packets) {
    for (const PacketDescriptor& packet : packets) {
      check_invariant(packet.publish_time_ns >= now_ns_, "publish_time_ns is not before the last advance() limit");
      check_invariant(packet.envelope.flow < flow_count_, "envelope.flow is an index into the flow table");
      const LanStreamId stream = ingress_.get_stream_id(packet.envelope.flow);
      schedule_monitor_.prefetch_stream(stream);
      ingress_.prefetch_stream(stream);
    }
    FrameIndex frame_index = ingress_.get_frames().allocate_frames(packets.size());
    for (const PacketDescriptor& packet : packets) {
      schedule_monitor_.observe_packet(packet, ingress_.get_stream_id(packet.envelope.flow));
      prefetch_for_write(&ports_[ingress_.add_packet(packet, frame_index++)]);
    }
  }

  void advance(TimeNs limit_ns, std::vector<Delivery>& deliveries) {
    update_disturbance();
    egress_.release_packet_copies();
    while (counters_.get_load_series().get_next_sample_time() <= limit_ns) {
      sweep_ports(counters_.get_load_series().get_next_sample_time(), deliveries);
      counters_.sample_load();
    }
    if (limit_ns > now_ns_) sweep_ports(limit_ns, deliveries);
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
    ingress_.get_groups().visit_active_groups([&](const PortGroup& group) {
      if (traffic_class == TrafficClass::kControl && !ingress_.can_hold_control_before(group, now_ns_)) return;
      egress_.visit_frames(group, traffic_class, [&](const FrameProperties& frame) {
        if (frame.traffic_class != traffic_class || frame.is_copy) return;
        oldest_ns = std::min(oldest_ns, frame.publish_time_ns);
      });
    });
    return oldest_ns;
  }

  [[nodiscard]] bool holds_control_copies() const {
    if (!egress_.has_packet_copies()) return false;
    bool holds_copy = egress_.has_pending_injections();
    egress_.visit_frames(TrafficClass::kControl, [&](const FrameProperties& frame) {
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
  void update_disturbance() {
    const TimeNs end_ns = schedule_monitor_.get_disturbance_end();
    counters_.set_disturbed(now_ns_ < end_ns ||
                            (counters_.is_disturbed() && find_oldest_publish_time(TrafficClass::kControl) < end_ns));
  }

  void sweep_ports(TimeNs limit_ns, std::vector<Delivery>& deliveries) {
    previous_limit_ns_ = std::exchange(now_ns_, limit_ns);
    egress_.sweep_ports(limit_ns, deliveries);
  }

  void cut_power(DeviceId device) {
    if (device < node_count_) {
      std::erase_if(ingress_.get_groups().get_group(topology_.devices[device].parent, GroupKind::kSources).arrivals,
                    [&](const Arrival& arrival) { return arrival.ingress_link == device; });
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
  int node_count_;
  PortBundles bundles_;
  std::vector<Port> ports_;
  ScheduleMonitor schedule_monitor_;
  LanCounters counters_;
  SwitchIngress ingress_;
  EgressPorts egress_;
  LanCondition condition_;
  /// The last advance() limit.
  TimeNs now_ns_ = -kNever;
  TimeNs previous_limit_ns_ = -kNever;
};

Lan::Lan(const PlantConfig& plant, const FlowTable& flows, LanId lan, std::uint64_t seed)
    : implementation_(std::make_unique<Implementation>(plant, flows, lan, seed)) {}

Lan::~Lan() = default;

void Lan::send(std::span<const PacketDescriptor> packets) { implementation_->send(packets); }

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
