#pragma once

#include <fmt/core.h>

#include <stdexcept>

namespace peerex {

/// The evidence of a run is missing, truncated, altered or inconsistent. Its verdict is no_verdict.
class EvidenceError : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit EvidenceError(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

}  // namespace peerex
