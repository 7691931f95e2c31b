#include "core/error.h"

#include <cstdio>
#include <cstdlib>

namespace peerex {

void abort_on_invariant(const char* description, const std::source_location& location) {
  fmt::print(stderr, "peerex: {}:{}: invariant violated: {}\n", location.file_name(), location.line(), description);
  std::abort();
}

}  // namespace peerex
