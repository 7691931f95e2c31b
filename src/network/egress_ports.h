#pragma once

#include <boost/circular_buffer.hpp>
#include <memory>
#include <vector>

#include "network/port_faults.h"
#include "network/switch_ingress.h"

namespace peerex {

/// Every transmitter of a LAN: queues, transmission selection, preemption and propagation.
///
/// Nothing can overtake an express frame (a control frame under strict priority), so its departure is computed when it
/// is offered and it is never stored. The same holds for any frame that finds its port idle and cannot be preempted.
/// Other frames are queued, and are transmitted lazily: before the port's next offer, or at the end of a sweep.
///
/// A PortBundle is joined or split. While it is joined, its port is plain and stands for the members, which are not.
/// Any use of a member splits the bundle, and a frame that finds all members plain and idle joins it again.
class EgressPorts {
 public:
  EgressPorts(const PlantConfig& plant, const FlowTable& flows, LanId lan, std::uint64_t seed,
              const PortBundles& bundles, SwitchIngress& ingress, LanCounters& counters);

  /// Sets where the frames that reach a node are appended.
  void set_delivery_output(std::vector<Delivery>& deliveries) { deliveries_ = &deliveries; }

  [[nodiscard]] bool is_express(TrafficClass traffic_class) const {
    return traffic_class == TrafficClass::kControl && has_priority_queues_;
  }

  void prefetch_port(PortId port, TrafficClass traffic_class) const {
    prefetch_for_write(&ports_[port]);
    counters_.prefetch_usage(port, traffic_class);
  }

  /// Forwards the switches' arrivals and starts the transmissions that precede limit_ns. A frame travels up the tree
  /// and then down, so the ports form an acyclic graph. A sweep visits the port groups once in topological order, and
  /// needs no global event queue; see journal/lan-emulation.md.
  void sweep_ports(TimeNs limit_ns);

  /// A condition applies to the frames whose departure is computed while it is set.
  void set_condition(PortId port, const PortCondition& condition, TimeNs now_ns);
  void set_tap(PortId port, const std::function<void(const Delivery&)>& tap);
  /// Discards what the port stores.
  void clear_port(PortId port);
  /// Visits at least the frames of `traffic_class` that are queued or being transmitted.
  void visit_queued_frames(TrafficClass traffic_class, const FrameVisitor& visit) const;
  [[nodiscard]] bool has_packet_copies() const { return !copies_.is_empty(); }
  /// True if a port babbles, or holds a duplicate that is not yet due.
  [[nodiscard]] bool has_pending_injections() const;
  /// Frees the packets of the duplicates and babble that have left the LAN. Amortised O(1) per packet.
  void release_packet_copies();

 private:
  using PortListTable = PortGroupTable<std::vector<PortId>>;
  enum class Preemptable : std::uint8_t { kNone, kTransmitting, kInterrupted };

  /// The state that every transmission touches.
  struct alignas(32) Port {
    TimeNs busy_until_ns = -kNever;
    /// The end of the last transmission of a frame that is not express.
    TimeNs background_end_ns = -kNever;
    WireRate rate;
    /// Propagation, plus the receiver's switch delay or stack delay.
    std::uint32_t delay_ns = 0;
    DeviceId receiver = kNoDevice;
    /// More than 1 for a bundle, whose receivers are consecutive.
    std::uint8_t receiver_count = 1;
    /// The port has no deferred work, is not intercepted, and is neither a split bundle nor a member of a joined one.
    bool is_plain = true;

    [[nodiscard]] bool is_bundle() const { return receiver_count > 1; }
    [[nodiscard]] TimeNs get_arrival_time() const { return busy_until_ns + delay_ns; }
  };

  struct Queue {
    boost::circular_buffer<TransitFrame> frames;
    TimeNs backlog_ns = 0;
  };

  /// The state that a plain port does not touch.
  struct alignas(64) PortDetail {
    /// Bit n is set if queue n is not empty.
    std::uint8_t queue_mask = 0;
    Preemptable preemptable = Preemptable::kNone;
    bool has_deferred_work = false;
    /// The port is in deferred_ports_.
    bool is_listed = false;
    PortGroup group = PortGroup::kSources;
    DeviceId switch_device = kNoDevice;
    std::unique_ptr<PortFaults> faults;
    std::function<void(const Delivery&)> tap;
    std::array<Queue, kTrafficClassCount> queues;
    TransitFrame preemptable_frame;
    /// While kTransmitting.
    TimeNs fragment_start_ns = 0;
    /// While kInterrupted.
    TimeNs remaining_ns = 0;

    [[nodiscard]] bool is_intercepted() const { return tap || (faults && faults->is_impaired()); }
    [[nodiscard]] bool has_injections() const { return faults && faults->get_next_injection_time() != kNever; }
    [[nodiscard]] bool is_empty() const { return queue_mask == 0 && preemptable == Preemptable::kNone; }
  };

  /// Requires that the frame is express, or that the port stores no frame.
  [[nodiscard]] bool can_bypass_queue(const Port& state, const FrameOffer& offer) const {
    return offer.is_express || (!has_preemption_ && state.busy_until_ns <= offer.time_ns);
  }

  /// Returns false, and counts a drop, if backlog_ns of transmission time exceeds the capacity of a queue.
  [[gnu::always_inline]] bool accept_backlog(PortId port, const FrameOffer& offer, TimeNs backlog_ns) {
    if (backlog_ns <= counters_.get_max_backlog(port, offer.get_class())) [[likely]] {
      return true;
    }
    return raise_max_backlog(port, offer.frame, backlog_ns);
  }

  /// Schedules the frame directly after everything that the port has scheduled. Returns false if it is dropped.
  [[gnu::always_inline]] bool reserve_link(PortId port, Port& state, const FrameOffer& offer) {
    const TimeNs start_ns = std::max(offer.time_ns, state.busy_until_ns);
    const TimeNs end_ns = start_ns + state.rate.get_duration_ns(offer.frame.wire_bytes);
    if (!accept_backlog(port, offer, end_ns - std::max(offer.time_ns, state.background_end_ns))) return false;
    counters_.count_transmission(port, offer, start_ns);
    if (!offer.is_express) state.background_end_ns = end_ns;
    state.busy_until_ns = end_ns;
    return true;
  }

  /// Offers a frame to a port. Times ascend for each port, and `hop_index` identifies the receiver in the route.
  /// Returns true if the caller must send the frame across the link, and false if the port has taken care of it.
  [[gnu::always_inline]] bool transmit_frame(PortId port, Port& state, const FrameOffer& offer, std::size_t hop_index) {
    if (!state.is_plain || !can_bypass_queue(state, offer)) [[unlikely]] {
      if (!offer_to_busy_port(port, offer.frame, offer.time_ns, hop_index)) return false;
    }
    return reserve_link(port, state, offer);
  }

  [[gnu::always_inline]] void offer_frame(PortGroup group, PortId port, const FrameOffer& offer,
                                          std::uint16_t hop_index) {
    Port& state = ports_[port];
    if (transmit_frame(port, state, offer, hop_index)) propagate_frame(group, port, state, offer, hop_index);
  }

  /// Sends the frame whose transmission ends at busy_until_ns across the link.
  [[gnu::always_inline]] void propagate_frame(PortGroup group, PortId port, const Port& state, const FrameOffer& offer,
                                              std::uint16_t hop_index) {
    if (group == PortGroup::kDown && state.receiver < node_count_) return deliver_frame(state, offer);
    ingress_.receive_frame(group, port, offer, hop_index, state.get_arrival_time());
  }

  [[gnu::always_inline]] void deliver_frame(const Port& state, const FrameOffer& offer) {
    const TimeNs arrival_time_ns = state.get_arrival_time();
    counters_.count_delivery(offer, arrival_time_ns, state.receiver_count);
    Delivery& delivery = deliveries_->emplace_back();
    delivery = offer.frame.make_delivery(state.receiver, arrival_time_ns, state.receiver_count);
  }

  template <PortGroup Group>
  void sweep_group(DeviceId switch_device, TimeNs limit_ns);
  /// Requires that the group has all its arrivals before limit_ns.
  template <PortGroup Group>
  void forward_arrivals(DeviceId switch_device, TimeNs limit_ns);
  template <PortGroup Group>
  void forward_frame(DeviceId switch_device, const Arrival& arrival, const FrameOffer& offer);
  /// Takes the frame depth first through the switches below, as far as it is the next in order at each.
  void multicast_down(const Arrival& arrival, FrameOffer offer);
  /// Offers a multicast frame to the down port that leads to `hop`. Returns true if the caller must go on to make
  /// `offer` to the members of that bundle or to the children of that switch.
  bool offer_to_hop(const RouteHop& hop, DeviceId ingress_link, FrameOffer& offer);
  /// Joins the bundle if possible. Returns true if each member would transmit the frame without queueing it.
  bool prepare_bundle(PortId port, DeviceId ingress_link, const FrameOffer& offer);
  /// Tries to forward the switch's down arrivals before time_ns. Returns true if a frame at time_ns is then the next.
  /// Requires that the parent sends no more frames with earlier times.
  bool advance_switch(DeviceId switch_device, TimeNs time_ns);

  [[nodiscard]] std::size_t get_queue_index(TrafficClass traffic_class) const {
    return has_priority_queues_ ? get_class_index(traffic_class) : 0;
  }
  bool raise_max_backlog(PortId port, const FrameProperties& frame, TimeNs backlog_ns);
  /// Returns true if the bundle was split, and its members are plain and idle at time_ns.
  bool join_bundle(PortId bundle_port, TimeNs time_ns);
  /// Does nothing unless `port` is a member of a joined bundle.
  void split_bundle_of(PortId port);
  /// Brings the port up to time_ns. Returns true if the frame can then proceed as on a plain port, and otherwise takes
  /// it.
  bool offer_to_busy_port(PortId port, const FrameProperties& frame, TimeNs time_ns, std::uint16_t hop_index);
  [[nodiscard]] bool must_enqueue(PortId port, const FrameOffer& offer) const {
    return !(offer.is_express || details_[port].is_empty()) || !can_bypass_queue(ports_[port], offer);
  }
  void admit_frame(PortId port, const TransitFrame& frame);
  void enqueue_frame(PortId port, const TransitFrame& frame);
  TransitFrame dequeue_frame(PortId port, int queue_index);
  /// Applies faults and the tap, and then calls propagate_frame().
  void complete_transmission(PortId port, TransitFrame frame);
  void preempt_transmission(PortId port, TimeNs time_ns);
  /// True if another frame of the same queue waits for the port.
  [[nodiscard]] bool has_backlog(PortId port, const TransitFrame& frame) const;
  /// Runs the port's transmissions, generated frames and expiries that precede limit_ns.
  void run_deferred_work(PortId port, TimeNs limit_ns);
  /// Starts or completes one transmission. Returns false if there is none before limit_ns.
  bool step_transmitter(PortId port, TimeNs limit_ns);
  void start_queued_frame(PortId port, TimeNs start_ns);
  void start_fragment(PortId port, TimeNs start_ns, TimeNs duration_ns);
  /// Discards the waiting frames that were offered before cutoff_ns.
  void discard_frames(PortId port, TimeNs cutoff_ns, DropReason reason);
  void update_port_flags(PortId port);
  void flush_ports(std::vector<PortId>& ports, TimeNs limit_ns);

  const NetworkConfig& network_;
  const LanTopology& topology_;
  const FlowTable& flows_;
  const PortBundles& bundles_;
  SwitchIngress& ingress_;
  LanCounters& counters_;
  std::uint64_t seed_;
  int node_count_;
  PortId first_down_port_;
  TimeNs max_queue_time_ns_;
  bool has_priority_queues_;
  bool has_preemption_;
  PacketCopies copies_;
  std::vector<Port> ports_;
  std::vector<PortDetail> details_;
  /// For each port group, a superset of the ports that have deferred work.
  PortListTable deferred_ports_;
  /// Each precedes its parent.
  std::vector<DeviceId> switches_;
  TimeNs sweep_limit_ns_ = -kNever;
  /// Indexed by DeviceId: when multicast_down() offered its frame to the ports of a switch.
  std::vector<TimeNs> offer_times_ns_;
  std::vector<Arrival> sort_scratch_;
  std::vector<Delivery>* deliveries_ = nullptr;
};

}  // namespace peerex
