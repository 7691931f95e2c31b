#pragma once

#include "config/plant.h"

namespace peerex {

/// Detects that the voltage leaves the recorder's band. It is armed only after the voltage has stayed well inside
/// the band, or long inside it, so a lasting excursion, a faulty input or a machine at standstill gives at most one
/// event.
class VoltageDetector {
 public:
  explicit VoltageDetector(const RecorderConfig& config)
      : minimum_pu_(static_cast<float>(config.trigger_below_pu)),
        maximum_pu_(static_cast<float>(config.trigger_above_pu)),
        hysteresis_pu_(std::min(0.02F, (maximum_pu_ - minimum_pu_) / 15)) {}

  /// Call it once in each step. NaN is no excursion.
  [[nodiscard]] bool detect_excursion(float voltage_pu) {
    const float excess_pu = std::max(minimum_pu_ - voltage_pu, voltage_pu - maximum_pu_);
    const bool is_armed = normal_step_count_ == kArmingStepCount;
    const bool is_marginally_armed = inside_step_count_ == kMarginalArmingStepCount;
    if ((is_armed && excess_pu > 0) || (is_marginally_armed && excess_pu > hysteresis_pu_ / 4)) {
      normal_step_count_ = inside_step_count_ = 0;
      return true;
    }
    if (!is_armed) normal_step_count_ = is_normal(voltage_pu) ? normal_step_count_ + 1 : 0;
    if (!is_marginally_armed) inside_step_count_ = excess_pu <= 0 ? inside_step_count_ + 1 : 0;
    return false;
  }

  /// Call it when the unit has a new trigger: on a slow ramp, sensors cross the threshold more than a hold-off apart.
  void disarm_near_threshold(float voltage_pu) {
    if (!is_normal(voltage_pu)) normal_step_count_ = inside_step_count_ = 0;
  }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(normal_step_count_, inside_step_count_);
  }

 private:
  static constexpr int kArmingStepCount = 20;
  static constexpr int kMarginalArmingStepCount = 500;

  [[nodiscard]] bool is_normal(float voltage_pu) const {
    return voltage_pu >= minimum_pu_ + hysteresis_pu_ && voltage_pu <= maximum_pu_ - hysteresis_pu_;
  }

  float minimum_pu_;
  float maximum_pu_;
  float hysteresis_pu_;
  int normal_step_count_ = 0;
  /// A sensor that boots inside the band is armed after kArmingStepCount.
  int inside_step_count_ = kMarginalArmingStepCount - kArmingStepCount;
};

}  // namespace peerex
