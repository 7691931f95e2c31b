#include <cstdlib>

#include "config/grid_profile_csv.h"
#include "core/error.h"

/// A profile is either refused, or stored as text that reads back as the same rows.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace peerex;
  std::string text;
  try {
    text = format_profile_csv(parse_profile_csv({reinterpret_cast<const char*>(data), size}, "input.csv", 50));
  } catch (const InputError&) {
    return 0;
  }
  if (format_profile_csv(parse_profile_csv(text, "stored.csv", 50)) != text) std::abort();
  return 0;
}
