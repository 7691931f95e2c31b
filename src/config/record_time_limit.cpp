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

double get_sensor_rate_mbit_s(const PlantConfig& plant) {
  return std::min(kSensorRateMbitS,
                  kSensorFramesPerCycle * 8 * plant.network.max_payload_bytes / plant.timing.cycle_us);
}

/// `sensor_time_s_per_mbit` is the time that one sensor needs, for each Mbit in the size of a record.
TimeNs compute_limit_ns(const PlantConfig& plant, double sensor_time_s_per_mbit, std::int64_t station_trigger_count) {
  double station_rate_mbit_s = plant.recorder.dump_rate_mbit_s;
  for (const LanTopology& lan : plant.topology) {
    for (const Device& device : lan.devices) {
      if (device.has_link()) station_rate_mbit_s = std::min(station_rate_mbit_s, device.rate_mbit_s);
    }
  }
  const auto record_count = static_cast<double>(station_trigger_count * plant.layout.sensors_per_unit);
  const double transfer_s =
      get_record_mbit(plant.recorder) * std::max(sensor_time_s_per_mbit, record_count / station_rate_mbit_s);
  return from_ms(1e3 * kTransferFactor * transfer_s);
}

}  // namespace

double get_record_mbit(const RecorderConfig& recorder) {
  return 8e-9 * sizeof(WaveformSample) * recorder.sample_rate_hz * (recorder.pre_trigger_ms + recorder.post_trigger_ms);
}

TimeNs compute_min_burst_duration_ns(const PlantConfig& plant, TimeNs trigger_ns, std::int64_t record_count) {
  const RecorderConfig& recorder = plant.recorder;
  double rate_mbit_s = kSensorFramesPerCycle * 8 * plant.network.max_payload_bytes / plant.timing.cycle_us;
  if (plant.network.shaping)
    rate_mbit_s = std::min(rate_mbit_s, recorder.dump_rate_mbit_s / static_cast<double>(record_count));
  const double capture_mbit_s = 8e-6 * sizeof(WaveformSample) * recorder.sample_rate_hz;
  // The start of the plant shortens the pre-trigger interval.
  const double backlog_ms = std::clamp<double>(to_ms(trigger_ns), 0, recorder.pre_trigger_ms);
  const double whole_record_ms = (backlog_ms + recorder.post_trigger_ms) * capture_mbit_s / rate_mbit_s;
  // At this rate the upload does not catch up with the capture.
  if (whole_record_ms >= recorder.post_trigger_ms) return from_ms(whole_record_ms);
  return from_ms(backlog_ms * capture_mbit_s / (rate_mbit_s - capture_mbit_s));
}

TimeNs compute_transfer_time_limit_ns(const PlantConfig& plant, std::int64_t unit_trigger_count,
                                      std::int64_t station_trigger_count) {
  return compute_limit_ns(plant, static_cast<double>(unit_trigger_count) / get_sensor_rate_mbit_s(plant),
                          station_trigger_count);
}

TimeNs compute_record_time_limit_ns(const PlantConfig& plant, std::int64_t unit_trigger_count,
                                    std::int64_t station_trigger_count) {
  // The record itself is owed kSensorRateMbitS. It waits for the others as long as its sensor needs to send them.
  const auto other_count = static_cast<double>(std::max<std::int64_t>(unit_trigger_count - 1, 0));
  return kTimeoutCycleCount * from_us(plant.timing.cycle_us) +
         compute_limit_ns(plant, 1 / kSensorRateMbitS + other_count / get_sensor_rate_mbit_s(plant),
                          station_trigger_count);
}

}  // namespace peerex
