#include "core/error.h"

#include <cstdio>
#include <cstdlib>

#include "core/diagnostic.h"

namespace peerex {

void abort_on_invariant(const char* description, const std::source_location& location) {
  print_diagnostic("peerex: {}:{}: invariant violated: {}\n", location.file_name(), location.line(), description);
  std::abort();
}

}  // namespace peerex
