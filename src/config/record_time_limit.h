#pragma once

#include "config/plant.h"

namespace peerex {

/// Returns the samples of one sensor's record, without any header.
[[nodiscard]] double get_record_mbit(const RecorderConfig& recorder);

/// Returns the least time for which `record_count` sensors with a common trigger at `trigger_ns` upload at the
/// highest rate. They then have sent their pre-trigger samples, and send the others as they capture them.
[[nodiscard]] TimeNs compute_min_burst_duration_ns(const PlantConfig& plant, TimeNs trigger_ns,
                                                   std::int64_t record_count);

/// Returns the time that the limit allows for these records to be sent before another one.
[[nodiscard]] TimeNs compute_transfer_time_limit_ns(const PlantConfig& plant, std::int64_t unit_trigger_count,
                                                    std::int64_t station_trigger_count);

/// Returns the time after its post-trigger interval within which a record must end (docs/guarantees.md). The counts
/// are the triggers that compete with it in its unit, and in all units of the station.
[[nodiscard]] TimeNs compute_record_time_limit_ns(const PlantConfig& plant, std::int64_t unit_trigger_count,
                                                  std::int64_t station_trigger_count);

}  // namespace peerex
