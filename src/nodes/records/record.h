#pragma once

#include <compare>
#include <cstdint>

#include "config/plant.h"
#include "core/observations.h"
#include "core/waveform_channels.h"

namespace peerex {

inline constexpr std::size_t kMaxArchiveCount = 2;
/// Decoders refuse larger records: 96 MiB of COMTRADE rows.
inline constexpr std::uint32_t kMaxRecordSampleCount = 1U << 22;

/// Stands for a sample that the sensor does not have. A record that contains one is lost.
inline constexpr WaveformSample kMissingSample = [] {
  WaveformSample sample{};
  sample.fill(kMissingWaveformCount);
  return sample;
}();

/// Identifies one sensor's record of one trigger. Keys sort by sensor, then by age.
struct RecordKey {
  UnitId unit = 0;
  std::uint16_t sensor_index = 0;
  std::uint32_t padding = 0;
  Cycle trigger_cycle = 0;

  auto operator<=>(const RecordKey&) const = default;
};

[[nodiscard]] inline NodeId get_sensor_node(const Layout& layout, const RecordKey& key) {
  return layout.get_node(NodeRole::kSensor, key.unit, key.sensor_index);
}

/// Returns the report of a lost record of which no archive holds a sample.
[[nodiscard]] inline RecordObservation make_loss_report(const Layout& layout, const RecordKey& key,
                                                        RecordLossReason reason) {
  return {.trigger_cycle = key.trigger_cycle,
          .unit = key.unit,
          .sensor = get_sensor_node(layout, key),
          .stage = RecordStage::kLost,
          .reason = reason};
}

/// The samples of a record. It travels with the data, so that a record outlives a change of the plant file.
struct RecordExtent {
  std::int64_t first_sample_index = 0;
  /// From the first sample to the trigger.
  TimeNs pre_trigger_ns = 0;
  std::uint32_t sample_count = 0;
  std::uint32_t sample_rate_hz = 0;

  bool operator==(const RecordExtent&) const = default;
  [[nodiscard]] std::int64_t get_end_index() const { return first_sample_index + sample_count; }
};

// Validation of decoded values. Sums and differences of valid values do not overflow.

[[nodiscard]] constexpr bool is_valid_counter(std::int64_t value) { return value > kNoCycle && value < -kNoCycle; }

[[nodiscard]] inline bool is_valid(const RecordKey& key, const Layout& layout) {
  return key.unit < layout.unit_count && key.sensor_index < layout.sensors_per_unit && key.padding == 0 &&
         is_valid_counter(key.trigger_cycle);
}

[[nodiscard]] constexpr bool is_valid(const RecordExtent& extent) {
  return is_valid_counter(extent.first_sample_index) && is_valid_counter(extent.pre_trigger_ns) &&
         extent.sample_count > 0 && extent.sample_count <= kMaxRecordSampleCount && extent.sample_rate_hz > 0;
}

[[nodiscard]] constexpr bool is_valid(RecordLossReason reason) {
  return static_cast<std::size_t>(reason) < get_enum_names(reason).size();
}

[[nodiscard]] inline Cycle get_post_trigger_cycles(const PlantConfig& plant) {
  return ceil_div(from_ms(plant.recorder.post_trigger_ms), from_us(plant.timing.cycle_us));
}

/// An event within this many cycles of a trigger belongs to that trigger, whose record contains it.
[[nodiscard]] inline Cycle get_trigger_holdoff_cycles(const PlantConfig& plant) {
  return std::min<Cycle>(100, from_ms(plant.recorder.post_trigger_ms) / from_us(plant.timing.cycle_us) / 2);
}

}  // namespace peerex
