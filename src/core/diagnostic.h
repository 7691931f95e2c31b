#pragma once

#include <fmt/core.h>

#include <cstdio>

namespace peerex {

/// Writes to standard error. Unlike fmt::print(), it does not throw if the terminal is closed or the log's disk is
/// full.
template <typename... Arguments>
void print_diagnostic(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  std::fputs(fmt::format(format, std::forward<Arguments>(arguments)...).c_str(), stderr);
}

}  // namespace peerex
