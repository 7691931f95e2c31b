#pragma once

#include "nodes/common/node_core.h"

namespace peerex {

/// Raises a controller's alarms about its machine: voltage_out_of_band and limiter_active.
class RegulationAlarms {
 public:
  explicit RegulationAlarms(const BootContext& context);

  /// Call it once in each step. A controller that does not drive has no alarms of this kind.
  void update_alarms(const ControllerObservation& observation, const Measurement& measurement, NodeCore& core);

 private:
  [[nodiscard]] bool is_out_of_band(const ControllerObservation& observation, const Measurement& measurement);

  float min_voltage_pu_;
  float max_voltage_pu_;
  float droop_pu_;
  int max_deviation_cycles_;
  /// The consecutive cycles in which the voltage has deviated from its setpoint.
  int deviation_cycles_ = 0;
  NodeId node_;
  std::uint8_t limiter_mask_ = 0;
  bool is_out_of_band_ = false;
};

}  // namespace peerex
