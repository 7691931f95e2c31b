#pragma once

#include <boost/circular_buffer.hpp>

#include "simulator/engine/simulated_plant.h"

namespace peerex {

/// Returns the shortest time from the scheduled publication of a control frame to the next latch of its subscribers.
[[nodiscard]] TimeNs compute_control_window_ns(const PlantConfig& plant);

/// Hands one unit's control packets to their subscribers as soon as they are published, wherever the delay bound proves
/// what the LANs will do with them. The LANs still carry each packet, and their deliveries must match the prediction;
/// a mismatch throws std::logic_error.
class ControlPredictor {
 public:
  /// `plant` outlives the predictor.
  ControlPredictor(SimulatedPlant& plant, UnitId unit);
  ControlPredictor(ControlPredictor&&) = delete;

  /// Takes each control packet that the unit publishes. `is_scheduled`: it is its flow's only one in this step, and
  /// leaves at the step's release instant.
  void add_packet(Packet& packet, bool is_scheduled);

  /// The publish time of the last packet for `role` that only the LANs deliver.
  [[nodiscard]] TimeNs get_last_emulated_ns(NodeRole role) const { return get_subscribers(role).last_emulated_ns; }
  /// Frees the frames that every node of `role` has consumed.
  void discard_consumed_frames(NodeRole role);

  [[nodiscard]] std::int64_t get_predicted_count() const { return predicted_count_; }
  [[nodiscard]] std::int64_t get_emulated_count() const { return emulated_count_; }

  /// Takes each delivery of a predicted packet.
  void confirm_delivery(const Delivery& delivery, LanId lan) const;
  /// Requires that every delivery of the packets published before resolved_ns is confirmed.
  void check_predictions(TimeNs resolved_ns);

 private:
  struct Subscribers {
    std::span<SimulatedNode> nodes;
    PredictedFrames frames;
    TimeNs last_emulated_ns = -kNever;
  };

  [[nodiscard]] const Subscribers& get_subscribers(NodeRole role) const {
    return role == NodeRole::kBridge ? bridges_ : controllers_;
  }
  void predict_packet(Packet& packet, Subscribers& subscribers);
  [[noreturn]] void report_mismatch(const Packet& packet) const;

  SimulatedPlant& plant_;
  Subscribers controllers_;
  Subscribers bridges_;
  /// A node has broken its flow's contract, and the meters may hold its frames until then.
  TimeNs irregular_until_ns_ = -kNever;
  std::int64_t predicted_count_ = 0;
  std::int64_t emulated_count_ = 0;
  boost::circular_buffer<const Packet*> unconfirmed_packets_{64};
};

}  // namespace peerex
