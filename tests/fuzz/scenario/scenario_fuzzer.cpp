#include "config/scenario.h"
#include "core/error.h"

/// Any input is either refused with InputError or survives a round trip through format_scenario().
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace peerex;
  std::string text;
  try {
    text = format_scenario(parse_scenario({reinterpret_cast<const char*>(data), size}));
  } catch (const InputError&) {
    return 0;
  }
  check_invariant(format_scenario(parse_scenario(text)) == text, "the formatted scenario is a fixed point");
  return 0;
}
