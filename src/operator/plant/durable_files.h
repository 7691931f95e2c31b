#pragma once

#include "operator/plant/plant_directory.h"

namespace peerex {

/// An empty file of the state directory is named by this prefix and a cycle; see cycle_marker.h.
inline constexpr std::string_view kCycleMarkerPrefix = "cycle_limit.";

/// Only a host's directory of release 0.3.0 or earlier has this file.
inline constexpr std::string_view kLegacyAgreementPath = "operator/agreement.bin";

/// Has a directory for each run that a return to a snapshot has ended.
inline constexpr std::string_view kEndedRunsPath = "operator/ended";

/// Returns the regular files below `directory`, which need not exist. See list_tree().
[[nodiscard]] std::vector<std::filesystem::path> list_regular_files(const std::filesystem::path& directory);

/// Returns the files of the state directory that, with the nodes' disks, are a plant's data on any machine.
[[nodiscard]] std::vector<std::filesystem::path> list_durable_state_files(const PlantDirectory& directory);

}  // namespace peerex
