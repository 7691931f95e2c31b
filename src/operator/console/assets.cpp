#include "operator/console/assets.h"

#include <map>

namespace peerex {

/// Generated from asset_table.cpp.in.
std::map<std::string_view, std::string_view> list_console_files();

std::optional<ConsoleAsset> find_console_asset(std::string_view path) {
  static const auto files = list_console_files();
  const auto file = files.find(path == "/" ? "/index.html" : path);
  if (file == files.end()) return std::nullopt;
  if (path.ends_with(".js")) return ConsoleAsset{file->second, "text/javascript; charset=utf-8"};
  if (path.ends_with(".css")) return ConsoleAsset{file->second, "text/css; charset=utf-8"};
  if (path.ends_with(".svg")) return ConsoleAsset{file->second, "image/svg+xml"};
  return ConsoleAsset{file->second, "text/html; charset=utf-8"};
}

}  // namespace peerex
