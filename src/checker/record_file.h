#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>

#include "config/plant.h"
#include "history/rows.h"

namespace peerex {

/// Reads the COMTRADE 2013 files `base_path`.cfg and .dat, and returns the first way in which they differ from a record
/// of exactly `blocks`, or nullopt. It shares no code with the archive that wrote them.
[[nodiscard]] std::optional<std::string> find_record_defect(const std::filesystem::path& base_path,
                                                            const RecorderConfig& recorder,
                                                            std::span<const WaveformChecksum> blocks);

}  // namespace peerex
