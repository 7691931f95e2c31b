#include "simulator/engine/control_predictor.h"

#include <fmt/core.h>

#include <bit>

#include "config/schedule.h"
#include "network/schedule_monitor.h"

namespace peerex {
namespace {

// Packet::unconfirmed_sum is the sum of these terms over the predicted deliveries, less that over the real ones.

std::uint32_t get_receiver_term(unsigned receiver_mask, LanId lan) { return receiver_mask << 8 * lan; }

std::uint32_t get_corruption_term(unsigned receiver_mask, LanId lan, std::uint16_t bit_index) {
  return get_receiver_term(receiver_mask, lan) * (0x10001U + 2 * bit_index) + (std::popcount(receiver_mask) << 16);
}

}  // namespace

TimeNs compute_control_window_ns(const PlantConfig& plant) {
  const auto get_schedule = [&](NodeRole role) { return get_node_schedule(plant, plant.layout.get_node(role, 0, 0)); };
  const TimeNs skew_ns = 2 * from_us(plant.timing.clock_error_us);
  TimeNs window_ns = kNever;
  for (const NodeRole subscriber_role : {NodeRole::kController, NodeRole::kBridge}) {
    const TimeNs last_latch_ns = get_schedule(subscriber_role).latch_offset_ns + skew_ns;
    for (const NodeRole source_role : {NodeRole::kController, NodeRole::kSensor, NodeRole::kBridge}) {
      if (subscriber_role == NodeRole::kBridge && source_role != NodeRole::kController) continue;
      const NodeSchedule source = get_schedule(source_role);
      const TimeNs distance_ns =
          floor_mod(last_latch_ns - source.latch_offset_ns - source.execution_ns, source.cycle_ns);
      window_ns = std::min(window_ns, distance_ns - 2 * skew_ns);
    }
  }
  return window_ns;
}

ControlPredictor::ControlPredictor(SimulatedPlant& plant, UnitId unit) : plant_(plant) {
  controllers_.nodes = plant.get_nodes(NodeRole::kController, unit);
  bridges_.nodes = plant.get_nodes(NodeRole::kBridge, unit);
  for (Subscribers* subscribers : {&controllers_, &bridges_}) {
    for (SimulatedNode& node : subscribers->nodes)
      node.inbox.attach_predicted_frames(subscribers->frames, node.role_index);
  }
}

void ControlPredictor::add_packet(Packet& packet, bool is_scheduled) {
  const FrameEnvelope& envelope = packet.envelope;
  const TimeNs publish_ns = packet.publish_time_ns;
  Subscribers& subscribers = plant_.flow_topics[envelope.flow] == Topic::kCommand ? bridges_ : controllers_;
  if (!is_scheduled || envelope.shaper_delay_ns != 0) [[unlikely]] {
    irregular_until_ns_ = publish_ns + plant_.lans[0].get_schedule_monitor().get_refill_time_ns();
  }
  if (publish_ns + plant_.control_window_ns < plant_.prediction_end_ns && publish_ns > irregular_until_ns_ &&
      envelope.destination == kNoNode) [[likely]] {
    return predict_packet(packet, subscribers);
  }
  ++emulated_count_;
  subscribers.last_emulated_ns = std::max(subscribers.last_emulated_ns, publish_ns);
  // Only a packet at the end of the predictions is expected, and no step is held back then.
  if (publish_ns + plant_.control_window_ns < plant_.prediction_end_ns) plant_.pairing_start_ns = kNever;
}

void ControlPredictor::predict_packet(Packet& packet, Subscribers& subscribers) {
  PredictedFrames::Entry entry{&packet, packet.publish_time_ns + plant_.control_window_ns};
  unsigned stopped_mask = 0;
  for (const SimulatedNode& node : subscribers.nodes)
    stopped_mask |= unsigned{node.timer.is_stopped()} << node.role_index;
  for (LanId lan = 0; lan < LanId{kLanCount}; ++lan) {
    const PacketFate fate = plant_.forecasts[lan].predict_fate(packet);
    const unsigned queued_mask = fate.receiver_mask & (fate.corrupt_mask | stopped_mask);
    entry.receiver_masks[lan] = fate.receiver_mask & ~queued_mask;
    packet.unconfirmed_sum += get_receiver_term(fate.receiver_mask, lan);
    for (unsigned mask = queued_mask; mask != 0; mask &= mask - 1) {
      const int role_index = std::countr_zero(mask);
      Delivery delivery{&packet, entry.arrival_time_ns};
      if ((fate.corrupt_mask >> role_index & 1) != 0) {
        delivery.is_corrupt = true;
        delivery.corrupt_bit_index = fate.corrupt_bit_indices[role_index];
        packet.unconfirmed_sum += get_corruption_term(1U << role_index, lan, delivery.corrupt_bit_index);
      }
      plant_.queue_delivery(subscribers.nodes[role_index], delivery, lan, packet.publish_time_ns);
    }
  }
  packet.is_predicted = true;
  ++predicted_count_;
  subscribers.frames.add_entry(entry);
  if (unconfirmed_packets_.full()) unconfirmed_packets_.set_capacity(2 * unconfirmed_packets_.size());
  unconfirmed_packets_.push_back(&packet);
}

void ControlPredictor::discard_consumed_frames(NodeRole role) {
  Subscribers& subscribers = role == NodeRole::kBridge ? bridges_ : controllers_;
  TimeNs consumed_ns = kNever;
  for (const SimulatedNode& node : subscribers.nodes) {
    if (!node.timer.is_stopped()) consumed_ns = std::min(consumed_ns, node.inbox.get_consumed_time_ns());
  }
  subscribers.frames.discard_arrived(consumed_ns);
}

void ControlPredictor::confirm_delivery(const Delivery& delivery, LanId lan) const {
  // The simulator owns the packet, and the LANs never read this member.
  Packet& packet = const_cast<Packet&>(*delivery.packet);
  const unsigned receiver_mask = ((1U << delivery.receiver_count) - 1) << plant_.nodes[delivery.receiver].role_index;
  packet.unconfirmed_sum -= get_receiver_term(receiver_mask, lan);
  if (delivery.is_corrupt)
    packet.unconfirmed_sum -= get_corruption_term(receiver_mask, lan, delivery.corrupt_bit_index);
  const TimeNs last_arrival_ns = delivery.arrival_time_ns + std::ranges::max(delivery.arrival_offsets_ns);
  if (last_arrival_ns > packet.publish_time_ns + plant_.control_window_ns) report_mismatch(packet);
}

void ControlPredictor::check_predictions(TimeNs resolved_ns) {
  for (; !unconfirmed_packets_.empty() && unconfirmed_packets_.front()->publish_time_ns < resolved_ns;
       unconfirmed_packets_.pop_front()) {
    if (unconfirmed_packets_.front()->unconfirmed_sum != 0) report_mismatch(*unconfirmed_packets_.front());
  }
}

void ControlPredictor::report_mismatch(const Packet& packet) const {
  const Flow& flow = plant_.flows[packet.envelope.flow];
  throw std::logic_error(fmt::format("internal error: the LANs did not deliver the {} of {} at {:.3f} ms as predicted",
                                     get_name(flow.topic), plant_.scenario.plant.layout.get_node_name(flow.source),
                                     to_ms(packet.publish_time_ns)));
}

}  // namespace peerex
