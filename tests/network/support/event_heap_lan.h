#pragma once

#include <array>
#include <boost/container/deque.hpp>
#include <optional>
#include <queue>
#include <vector>

#include "network/forwarding_table.h"
#include "network/lan.h"
#include "network/port_model.h"

namespace peerex {

/// The reference for Lan, without faults: a textbook discrete-event simulation in which every frame is queued and
/// every offer and every end of a transmission is an event in one global heap.
class EventHeapLan {
 public:
  EventHeapLan(const PlantConfig& plant, const FlowTable& flows);

  void send(const Packet& packet);
  void send(std::span<const PacketDescriptor> descriptors) {
    for (const PacketDescriptor& descriptor : descriptors) send(*descriptor.packet);
  }
  void advance(TimeNs limit_ns, std::vector<Delivery>& deliveries);

 private:
  /// In processing order at one instant.
  enum class Action : std::uint8_t { kFinish, kOffer, kSelect };

  struct Frame {
    const Packet* packet = nullptr;
    /// The receiver's index in the route.
    std::uint16_t hop_index = 0;
    TimeNs offer_time_ns = 0;
    TimeNs duration_ns = 0;
  };

  struct HeapEvent {
    TimeNs time_ns = 0;
    Action action = Action::kOffer;
    DeviceId ingress_link = 0;
    std::uint64_t sequence = 0;
    PortId port = 0;
    const Packet* packet = nullptr;
    std::uint16_t hop_index = 0;

    bool operator>(const HeapEvent& other) const {
      return std::tie(time_ns, action, ingress_link, sequence) >
             std::tie(other.time_ns, other.action, other.ingress_link, other.sequence);
    }
  };

  struct Port {
    PortEnds ends;
    WireRate rate;
    std::optional<Frame> transmitting;
    std::optional<Frame> interrupted;
    bool is_busy = false;
    TimeNs start_ns = 0;
    TimeNs end_ns = 0;
    /// The sequence of the kFinish event that is not cancelled.
    std::uint64_t finish_sequence = 0;
    int queued_count = 0;
    std::array<TimeNs, kTrafficClassCount> backlogs_ns{};
    std::array<TimeNs, kTrafficClassCount> group_eligibility_times_ns{};
    std::array<boost::container::deque<Frame>, kTrafficClassCount> queues;
  };

  /// Tokens are counted in the time that the committed rate needs to supply them.
  struct Bucket {
    TimeNs update_time_ns = -kNever;
    TimeNs tokens_ns = 0;
  };

  [[nodiscard]] const Flow& get_flow(const Frame& frame) const { return flows_[frame.packet->envelope.flow]; }
  [[nodiscard]] bool is_express(const Frame& frame) const;
  [[nodiscard]] int get_wire_bytes(const Frame& frame) const;
  void offer_frame(PortId port_id, Frame frame);
  void preempt_frame(PortId port_id);
  void expire_frames(Port& port) const;
  void select_frame(PortId port_id);
  void schedule_finish(PortId port_id, TimeNs end_ns);
  void finish_transmission(PortId port_id, std::vector<Delivery>& deliveries);
  [[nodiscard]] std::optional<TimeNs> meter_frame(Port& port, const Frame& frame, TimeNs time_ns);
  void forward_frame(const Frame& frame, DeviceId ingress_link, TimeNs time_ns);

  const PlantConfig& plant_;
  const LanTopology& topology_;
  const FlowTable& flows_;
  ForwardingTable forwarding_;
  std::vector<TimeNs> policer_tolerances_ns_;
  std::vector<Port> ports_;
  /// For each flow, the shaper of each hop and then the policer.
  std::vector<std::vector<Bucket>> buckets_;
  std::priority_queue<HeapEvent, std::vector<HeapEvent>, std::greater<>> events_;
  std::uint64_t sequence_ = 0;
  TimeNs now_ns_ = 0;
};

}  // namespace peerex
