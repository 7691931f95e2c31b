#pragma once

#include <string>
#include <vector>

namespace peerex {

struct DyrImportOptions {
  /// Each is "BUS:ID" and becomes the next unit. Empty selects each machine with a GENSAL record, in file order.
  std::vector<std::string> machines;
  /// A .dyr file does not state it.
  int frequency_hz = 50;
};

struct DyrImport {
  /// A valid plant file. Its comments repeat `notices`.
  std::string plant_text;
  /// One line for each record or parameter that was not imported, for each model that a unit lacks, and for the
  /// functions that the plant adds.
  std::vector<std::string> notices;
};

/// Converts the GENSAL, ESST4B and PSS2B records of a PSS/E .dyr file. Throws InputError with `file_name` and the line.
/// A machine with an impossible value is skipped with a notice, unless `options` selects it or no other remains.
[[nodiscard]] DyrImport import_dyr(const std::string& text, const std::string& file_name,
                                   const DyrImportOptions& options = {});

}  // namespace peerex
