#include "core/error_description.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <boost/system/system_error.hpp>
#include <system_error>

namespace peerex {
namespace {

/// fork() and pthread_create() give EAGAIN. Every other call that can give it is repeated by its caller.
template <typename SystemError>
bool is_eagain(const std::exception& error) {
  const auto* const system_error = dynamic_cast<const SystemError*>(&error);
  return system_error != nullptr && system_error->code().value() == EAGAIN;
}

std::string format_limit(int resource, rlim_t unit) {
  rlimit limit{};
  getrlimit(resource, &limit);
  return limit.rlim_cur == RLIM_INFINITY ? "unlimited" : std::to_string(limit.rlim_cur / unit);
}

}  // namespace

std::string describe_error(const std::exception& error) {
  if (!is_eagain<std::system_error>(error) && !is_eagain<boost::system::system_error>(error)) return error.what();
  return fmt::format(
      "{}: the system refused another process or thread. Raise the process limit (`ulimit -u` is {}; a container or "
      "service also has pids.max) or the address space (`ulimit -v` is {}), or use --runtime inprocess and fewer "
      "--jobs",
      error.what(), format_limit(RLIMIT_NPROC, 1), format_limit(RLIMIT_AS, 1024));
}

}  // namespace peerex
