#pragma once

#include "core/signals.h"
#include "pubsub/topics.h"

namespace peerex {

/// One sensor's measurement at the start of the frame's cycle.
struct Sample {
  static constexpr Topic kTopic = Topic::kSample;

  float voltage_pu = 0;
  float active_power_pu = 0;
  float reactive_power_pu = 0;
  float field_current_pu = 0;
  float field_voltage_pu = 0;
  float speed_deviation_pu = 0;
  float breaker_closed = 1;
};

[[nodiscard]] inline Sample make_sample(const Measurement& measurement) {
  return {static_cast<float>(measurement.voltage_pu),        static_cast<float>(measurement.active_power_pu),
          static_cast<float>(measurement.reactive_power_pu), static_cast<float>(measurement.field_current_pu),
          static_cast<float>(measurement.field_voltage_pu),  static_cast<float>(measurement.speed_deviation_pu),
          static_cast<float>(measurement.breaker_closed)};
}

}  // namespace peerex
