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

  /// Offers a frame at frame.time_ns, which ascends for each port. `hop_index` identifies the receiver in its route.
  void offer_frame(PortId port, const TransitFrame& frame, std::uint16_t hop_index) {
    if (ports_[port].has_deferred_work) prepare_offer(port, frame);
    admit_frame(port, frame, hop_index);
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
  /// Frees the packets of the duplicates and babble that have left the LAN. Amortised O(1) per packet.
  void release_packet_copies();

 private:
  enum class Preemptable : std::uint8_t { kNone, kTransmitting, kInterrupted };

  /// The state that every transmission touches, in one cache line.
  struct alignas(64) Port {
    TimeNs busy_until_ns = -kNever;
    /// The end of the last transmission of a frame that is not express.
    TimeNs background_end_ns = -kNever;
    WireRate rate;
    /// Propagation, plus the receiver's switch delay or stack delay.
    TimeNs delay_ns = 0;
    /// Queue contents are measured in transmission time.
    TimeNs queue_capacity_ns = 0;
    std::uint32_t group_index = 0;
    PortEnds ends;
    /// Bit n is set if queue n is not empty.
    std::uint8_t queue_mask = 0;
    Preemptable preemptable = Preemptable::kNone;
    bool is_receiver_node = false;
    bool has_deferred_work = false;
    /// The port is in deferred_ports_.
    bool is_listed = false;
    /// The port has a tap or an impairment.
    bool is_intercepted = false;

    [[nodiscard]] TimeNs get_duration_ns(const TransitFrame& frame) const {
      return std::max<TimeNs>(rate.get_duration_ns(frame.wire_bytes), 1);
    }
    [[nodiscard]] bool is_idle(TimeNs time_ns) const {
      return busy_until_ns <= time_ns && queue_mask == 0 && preemptable == Preemptable::kNone;
    }
  };

  struct Queue {
    boost::circular_buffer<TransitFrame> frames;
    TimeNs backlog_ns = 0;
  };

  struct PortStorage {
    std::unique_ptr<PortFaults> faults;
    std::array<Queue, kTrafficClassCount> queues;
    TransitFrame preemptable_frame;
    /// While kTransmitting.
    TimeNs fragment_start_ns = 0;
    /// While kInterrupted.
    TimeNs remaining_ns = 0;
    std::function<void(const Delivery&)> tap;
  };

  [[gnu::always_inline]] void admit_frame(PortId port, const TransitFrame& frame, std::uint16_t hop_index) {
    Port& state = ports_[port];
    const bool is_express = has_priority_queues_ && frame.traffic_class == TrafficClass::kControl;
    if (!is_express && (has_preemption_ || !state.is_idle(frame.time_ns))) return enqueue_frame(port, frame, hop_index);
    if (state.preemptable == Preemptable::kTransmitting) [[unlikely]] {
      preempt_transmission(port, frame.time_ns);
    }
    const TimeNs start_ns = std::max(frame.time_ns, state.busy_until_ns);
    const TimeNs end_ns = start_ns + state.get_duration_ns(frame);
    const TimeNs backlog_ns = end_ns - std::max(frame.time_ns, state.background_end_ns);
    if (backlog_ns > state.queue_capacity_ns) [[unlikely]] {
      return counters_.count_drop(port, frame, DropReason::kQueueFull);
    }
    state.busy_until_ns = end_ns;
    if (!is_express) state.background_end_ns = end_ns;
    counters_.count_backlog(port, frame, backlog_ns);
    counters_.count_transmission(port, frame, start_ns);
    complete_transmission(port, frame, hop_index);
  }

  /// Sends the frame whose transmission ends at busy_until_ns across the link.
  [[gnu::always_inline]] void complete_transmission(PortId port, const TransitFrame& frame, std::uint16_t hop_index) {
    if (ports_[port].is_intercepted) [[unlikely]] {
      return intercept_frame(port, frame, hop_index);
    }
    propagate_frame(port, frame, hop_index);
  }

  [[gnu::always_inline]] void propagate_frame(PortId port, const TransitFrame& frame, std::uint16_t hop_index) {
    const Port& state = ports_[port];
    const TimeNs arrival_time_ns = state.busy_until_ns + state.delay_ns;
    if (!state.is_receiver_node) return ingress_.receive_frame(port, state.ends, frame, hop_index, arrival_time_ns);
    counters_.count_delivery(frame, arrival_time_ns);
    deliveries_->emplace_back() = frame.make_delivery(state.ends.receiver, arrival_time_ns);
  }

  [[nodiscard]] std::size_t get_queue_index(TrafficClass traffic_class) const {
    return has_priority_queues_ ? static_cast<std::size_t>(traffic_class) : 0;
  }
  void prepare_offer(PortId port, const TransitFrame& frame);
  void enqueue_frame(PortId port, const TransitFrame& frame, std::uint16_t hop_index);
  TransitFrame dequeue_frame(PortId port, int queue_index);
  void intercept_frame(PortId port, const TransitFrame& frame, std::uint16_t hop_index);
  void preempt_transmission(PortId port, TimeNs time_ns);
  /// Runs the port's transmissions, generated frames and expiries that precede limit_ns.
  void run_deferred_work(PortId port, TimeNs limit_ns);
  /// Starts or completes one transmission. Returns false if there is none before limit_ns.
  bool step_transmitter(PortId port, TimeNs limit_ns);
  void start_queued_frame(PortId port, TimeNs start_ns);
  void start_fragment(PortId port, TimeNs start_ns, TimeNs duration_ns);
  /// Discards the waiting frames that were offered before cutoff_ns.
  void discard_frames(PortId port, TimeNs cutoff_ns, DropReason reason);
  void update_deferred_state(PortId port);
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
  std::vector<PortStorage> storages_;
  /// For each port group, a superset of the ports that have deferred work.
  std::vector<std::vector<PortId>> deferred_ports_;
  std::vector<Delivery>* deliveries_ = nullptr;
};

}  // namespace peerex
