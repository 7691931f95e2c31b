#pragma once

#include <cstddef>
#include <stdexcept>
#include <vector>

// What a header needs to name the archives of core/state_archive.h, which only source files include.

namespace peerex {

class StateWriter;
class StateReader;

using StateBytes = std::vector<std::byte>;

/// As bytes.reserve(size), with amortised growth, and with huge pages for a large size.
void reserve_state_bytes(StateBytes& bytes, std::size_t size);

/// Saved state is truncated, out of range, or belongs to objects that were constructed differently.
class StateError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace peerex

/// In the source file that defines `Class::serialize`, inside namespace peerex.
#define PEEREX_INSTANTIATE_SERIALIZE(Class)     \
  template void Class::serialize(StateWriter&); \
  template void Class::serialize(StateReader&)
