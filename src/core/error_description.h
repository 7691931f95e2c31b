#pragma once

#include <exception>
#include <string>

namespace peerex {

/// Returns error.what(), and for a process or thread that could not be created also the limits that can be the cause.
[[nodiscard]] std::string describe_error(const std::exception& error);

}  // namespace peerex
