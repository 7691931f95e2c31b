#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <source_location>
#include <stdexcept>
#include <system_error>

namespace peerex {

/// Invalid user input; the program exits with status 2. Any other exception gives status 3.
/// Exceptions are for start-up and for failures that end a run. The data path returns tl::expected or std::optional.
class InputError : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit InputError(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

/// Returns the result of a system call, or throws std::system_error from errno if it is negative.
template <typename Result>
Result check_system_call(Result result, std::string_view operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), std::string(operation));
  return result;
}

[[noreturn]] void abort_on_invariant(const char* description, const std::source_location& location);

/// Aborts, in every build type, if `condition` is false.
inline void check_invariant(bool condition, const char* description,
                            const std::source_location& location = std::source_location::current()) {
  if (!condition) [[unlikely]] {
    abort_on_invariant(description, location);
  }
}

}  // namespace peerex
