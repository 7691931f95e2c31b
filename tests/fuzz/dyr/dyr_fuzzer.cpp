#include "config/dyr_import.h"
#include "config/scenario.h"
#include "core/error.h"

/// Any input is either refused with InputError or gives a valid plant file.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace peerex;
  std::string text;
  try {
    text = import_dyr({reinterpret_cast<const char*>(data), size}, "fuzz.dyr").plant_text;
  } catch (const InputError&) {
    return 0;
  }
  check_invariant(!parse_scenario(text).plant.units.empty(), "the imported plant has a unit");
  return 0;
}
