#pragma once

#include <cstdint>
#include <filesystem>
#include <iterator>
#include <sstream>
#include <string>
#include <vector>

namespace peerex {

/// One line that a model has printed.
struct TraceLine {
  explicit TraceLine(const std::string& text) {
    std::istringstream words(text);
    words >> action;
    arguments.assign(std::istream_iterator<std::uint64_t>(words), {});
  }

  std::string action;
  std::vector<std::uint64_t> arguments;
};

/// `kind` is "random" or "counterexamples".
inline std::vector<std::filesystem::path> list_traces(std::string_view model, std::string_view kind) {
  return {std::filesystem::directory_iterator(std::filesystem::path(PEEREX_TRACE_DIRECTORY) / model / kind), {}};
}

}  // namespace peerex
