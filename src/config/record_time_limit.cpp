#include "config/record_time_limit.h"

#include <algorithm>

namespace peerex {
namespace {

/// The limit is kTimeoutCycleCount, which covers the declaration of a silent sensor and the commit, plus
/// kTransferFactor times the transfer time.
constexpr Cycle kTimeoutCycleCount = 2000;
constexpr double kTransferFactor = 2;
constexpr double kSensorRateMbitS = 20;
/// What docs/records.md allows a sensor to send.
constexpr double kSensorFramesPerCycle = 2;

}  // namespace

double get_record_mbit(const RecorderConfig& recorder) {
  return 8e-9 * sizeof(WaveformSample) * recorder.sample_rate_hz * (recorder.pre_trigger_ms + recorder.post_trigger_ms);
}

TimeNs compute_transfer_time_limit_ns(const PlantConfig& plant, std::int64_t unit_trigger_count,
                                      std::int64_t station_trigger_count) {
  double station_rate_mbit_s = plant.recorder.dump_rate_mbit_s;
  for (const LanTopology& lan : plant.topology) {
    for (const Device& device : lan.devices) {
      if (device.parent != kNoDevice) station_rate_mbit_s = std::min(station_rate_mbit_s, device.rate_mbit_s);
    }
  }
  const double sensor_rate_mbit_s =
      std::min(kSensorRateMbitS, kSensorFramesPerCycle * 8 * plant.network.max_payload_bytes / plant.timing.cycle_us);
  const double transfer_s =
      get_record_mbit(plant.recorder) *
      std::max(static_cast<double>(unit_trigger_count) / sensor_rate_mbit_s,
               static_cast<double>(station_trigger_count * plant.layout.sensors_per_unit) / station_rate_mbit_s);
  return from_ms(1e3 * kTransferFactor * transfer_s);
}

TimeNs compute_record_time_limit_ns(const PlantConfig& plant, std::int64_t unit_trigger_count,
                                    std::int64_t station_trigger_count) {
  return kTimeoutCycleCount * from_us(plant.timing.cycle_us) +
         compute_transfer_time_limit_ns(plant, unit_trigger_count, station_trigger_count);
}

}  // namespace peerex
