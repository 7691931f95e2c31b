#include "nodes/interface/storage.h"

#include <algorithm>
#include <filesystem>

namespace peerex {

bool is_confined_path(std::string_view path) {
  const std::filesystem::path parsed_path(path);
  return parsed_path.is_relative() && path.find('\0') == std::string_view::npos &&
         std::count(parsed_path.begin(), parsed_path.end(), "..") == 0;
}

}  // namespace peerex
