#pragma once

#include <optional>
#include <string>

#include "nodes/records/record.h"

namespace peerex {

/// One row of a BINARY data file without status channels.
struct ComtradeRow {
  /// Counts from 1.
  std::uint32_t sample_number;
  /// Since the first sample, rounded. Readers take exact times from the declared sample rate.
  std::uint32_t timestamp_us;
  WaveformSample values;
};
static_assert(sizeof(ComtradeRow) == 24);

/// The values of the plant file that a record's configuration file depends on, as they were at the trigger.
struct RecordSettings {
  double frequency_hz = 0;
  /// The value of one count of a stator channel; 0 if the channel is in per unit.
  double voltage_scale_kv = 0;
  double current_scale_ka = 0;
  TimeNs cycle_ns = 0;
  TimeNs phase_ns = 0;
  /// Of the run that the values come from. It is after the trigger while an archive lacks those of the trigger's run.
  Cycle first_cycle = 0;
  std::uint16_t sensor_count = 0;
  /// See compute_field_scale_exponent().
  std::uint16_t field_scale_exponent = 0;
  std::int32_t retention_count = 0;

  bool operator==(const RecordSettings&) const = default;
  [[nodiscard]] bool is_set() const { return cycle_ns != 0; }
};

/// Also true for unset settings. False if a value is NaN.
[[nodiscard]] inline bool is_valid(const RecordSettings& settings) {
  return is_valid_counter(settings.phase_ns) && settings.frequency_hz >= 0 && settings.voltage_scale_kv >= 0 &&
         settings.current_scale_ka >= 0;
}

[[nodiscard]] RecordSettings get_record_settings(const PlantConfig& plant, UnitId unit);

/// Fills one row for each WaveformSample of `samples`. `first_row_index` counts from 0 at the record's start.
void encode_comtrade_rows(ByteView samples, std::uint32_t first_row_index, std::uint32_t sample_rate_hz,
                          ComtradeRow* rows);

/// Returns the configuration file, in the 2013 layout, of a data file that holds the first `row_count` samples of
/// `extent`. Cycle 0 begins at 00:00 UTC on 1 January 1970. The device id of a partial record ends in " PARTIAL".
[[nodiscard]] std::string format_comtrade_config(const RecordSettings& settings, const RecordKey& key,
                                                 const RecordExtent& extent, std::uint32_t row_count, bool is_partial);

/// Returns what a configuration file says of its record, to the microsecond. The first sample's index is 0. Accepts any
/// text.
[[nodiscard]] RecordExtent parse_comtrade_extent(std::string_view text);

/// Returns the settings from which format_comtrade_config() produces `text`, or nullopt if there are none. Their
/// first_cycle is the trigger's, and their sensor_count is 0. Accepts any text.
[[nodiscard]] std::optional<RecordSettings> parse_comtrade_config(std::string_view text, const RecordKey& key,
                                                                  const RecordExtent& extent, TimeNs cycle_ns);

}  // namespace peerex
