#pragma once

#include <filesystem>
#include <string>

// Commands that messages tell the user to run.

namespace peerex {

inline constexpr const char* kDefaultPlantDirectory = "runs/plant";

[[nodiscard]] std::string quote_shell_word(const std::string& word);

/// Returns `peerex ARGUMENTS` in backquotes, with the --directory that makes it act on the plant in `directory`.
[[nodiscard]] std::string format_plant_command(std::string_view arguments, const std::filesystem::path& directory);

}  // namespace peerex
