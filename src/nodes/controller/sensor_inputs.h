#pragma once

#include "control/selection.h"
#include "nodes/common/node_core.h"

namespace peerex {

/// A controller's samples: their selection, and the alarms on sensors that disagree with the median.
class SensorInputs {
 public:
  SensorInputs(const PlantConfig& plant, NodeId controller);

  /// Call it once in each step. Returns nullopt without a fresh sample.
  std::optional<SelectedMeasurement> read_measurement(NodeCore& core);

 private:
  struct Supervision {
    float previous_voltage_pu = 0;
    /// The cycles in which the median changed since this sensor's voltage last did.
    std::uint8_t unchanged_cycle_count = 0;
    bool is_rejected = false;
  };

  void update_alarms(const SelectedMeasurement& selected, NodeCore& core);
  [[nodiscard]] bool check_voltage(float voltage_pu, double median_pu, Supervision& supervision) const;

  NodeId controller_;
  NodeId first_sensor_;
  bool is_voltage_lost_ = false;
  std::size_t sensor_count_;
  double tolerance_pu_;
  double previous_median_pu_ = 0;
  std::array<Supervision, kMaxSensorsPerUnit> supervisions_;
  std::array<SensorSample, kMaxSensorsPerUnit> samples_;
};

}  // namespace peerex
