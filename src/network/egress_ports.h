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
/// Other frames are queued, and are transmitted lazily: before the port's next offer, or by flush_group().
class EgressPorts {
 public:
  EgressPorts(const PlantConfig& plant, const FlowTable& flows, LanId lan, std::uint64_t seed, SwitchIngress& ingress,
              LanCounters& counters);

  /// Sets where offer_frame() and flush_group() append the frames that reach a node.
  void set_delivery_output(std::vector<Delivery>& deliveries) { deliveries_ = &deliveries; }

  [[nodiscard]] bool is_express(TrafficClass traffic_class) const {
    return traffic_class == TrafficClass::kControl && has_priority_queues_;
  }

  void prefetch_port(PortId port, TrafficClass traffic_class) const {
    prefetch_for_write(&ports_[port]);
    counters_.prefetch_usage(port, traffic_class);
  }

  /// Offers a frame to a port of `group`. Times ascend for each port. `hop_index` identifies the receiver in its route.
  [[gnu::always_inline]] void offer_frame(PortGroup group, PortId port, const FrameOffer& offer,
                                          std::uint16_t hop_index) {
    Port& state = ports_[port];
    if (!state.is_plain || !can_bypass_queue(state, offer)) [[unlikely]] {
      return offer_to_busy_port(port, offer.frame, hop_index);
    }
    if (reserve_link(port, state, offer)) propagate_frame(group, port, state, offer, hop_index);
  }

  /// Starts every transmission of the group's ports that begins before limit_ns. Requires that all frames with earlier
  /// times have been offered.
  void flush_group(std::size_t group_index, TimeNs limit_ns) {
    if (!deferred_ports_[group_index].empty()) flush_ports(deferred_ports_[group_index], limit_ns);
  }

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
    /// The port has no deferred work and is not intercepted.
    bool is_plain = true;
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
    std::size_t group_index = 0;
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
    if (backlog_ns <= counters_.get_max_backlog(port, offer.traffic_class)) [[likely]] {
      return true;
    }
    return raise_max_backlog(port, offer.frame, backlog_ns);
  }

  /// Schedules the frame directly after everything that the port has scheduled. Returns false if it is dropped.
  [[gnu::always_inline]] bool reserve_link(PortId port, Port& state, const FrameOffer& offer) {
    const TimeNs start_ns = std::max(offer.time_ns, state.busy_until_ns);
    const TimeNs end_ns = start_ns + state.rate.get_duration_ns(offer.wire_bytes);
    if (!accept_backlog(port, offer, end_ns - std::max(offer.time_ns, state.background_end_ns))) return false;
    counters_.count_transmission(port, offer, start_ns);
    if (!offer.is_express) state.background_end_ns = end_ns;
    state.busy_until_ns = end_ns;
    return true;
  }

  /// Sends the frame whose transmission ends at busy_until_ns across the link.
  [[gnu::always_inline]] void propagate_frame(PortGroup group, PortId port, const Port& state, const FrameOffer& offer,
                                              std::uint16_t hop_index) {
    const TimeNs arrival_time_ns = state.busy_until_ns + state.delay_ns;
    if (group != PortGroup::kDown || hop_index != kNoHop) {
      return ingress_.receive_frame(group, port, state.receiver, offer, hop_index, arrival_time_ns);
    }
    counters_.count_delivery(offer, arrival_time_ns);
    deliveries_->emplace_back() = offer.frame.make_delivery(state.receiver, arrival_time_ns);
  }

  [[nodiscard]] std::size_t get_queue_index(TrafficClass traffic_class) const {
    return has_priority_queues_ ? get_class_index(traffic_class) : 0;
  }
  bool raise_max_backlog(PortId port, const TransitFrame& frame, TimeNs backlog_ns);
  void offer_to_busy_port(PortId port, const TransitFrame& frame, std::uint16_t hop_index);
  /// Here and below, frame.hop_index identifies the receiver.
  void admit_frame(PortId port, const TransitFrame& frame);
  void enqueue_frame(PortId port, const TransitFrame& frame);
  TransitFrame dequeue_frame(PortId port, int queue_index);
  /// Applies faults and the tap, and then calls propagate_frame().
  void complete_transmission(PortId port, TransitFrame frame);
  void preempt_transmission(PortId port, TimeNs time_ns);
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
  SwitchIngress& ingress_;
  LanCounters& counters_;
  std::uint64_t seed_;
  TimeNs max_queue_time_ns_;
  bool has_priority_queues_;
  bool has_preemption_;
  PacketCopies copies_;
  std::vector<Port> ports_;
  std::vector<PortDetail> details_;
  /// For each port group, a superset of the ports that have deferred work.
  std::vector<std::vector<PortId>> deferred_ports_;
  std::vector<Delivery>* deliveries_ = nullptr;
};

}  // namespace peerex
