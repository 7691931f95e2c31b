#pragma once

#include <optional>
#include <string_view>

namespace peerex {

struct ConsoleAsset {
  std::string_view content;
  std::string_view content_type;
};

/// Returns the console's file at the URL path `path`. The files are compiled into the program.
[[nodiscard]] std::optional<ConsoleAsset> find_console_asset(std::string_view path);

}  // namespace peerex
