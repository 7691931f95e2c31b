#pragma once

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

/// Fills one row for each WaveformSample of `samples`. `first_row_index` counts from 0 at the record's start.
void encode_comtrade_rows(ByteView samples, std::uint32_t first_row_index, std::uint32_t sample_rate_hz,
                          ComtradeRow* rows);

/// Returns the configuration file, in the 2013 layout, of a data file that holds the first `row_count` samples of
/// `extent`. Cycle 0 begins at 00:00 UTC on 1 January 1970. The device id of a partial record ends in " PARTIAL".
[[nodiscard]] std::string format_comtrade_config(const PlantConfig& plant, const RecordKey& key,
                                                 const RecordExtent& extent, std::uint32_t row_count, bool is_partial);

}  // namespace peerex
