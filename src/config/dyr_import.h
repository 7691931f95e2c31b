#pragma once

#include <string>
#include <vector>

namespace peerex {

struct DyrImportOptions {
  /// Each is "BUS:ID" and becomes the next unit. Empty selects the hydro machines, in file order.
  std::vector<std::string> machines;
  /// A .dyr file does not state it.
  int frequency_hz = 50;
};

struct DyrImport {
  /// A valid plant file. Its comments repeat `notices`.
  std::string plant_text;
  /// The records and parameters that were not imported and the models that units lack, in one line for each model and
  /// cause, and the functions that the plant adds.
  std::vector<std::string> notices;
};

/// Converts the supported records of a PSS/E .dyr file. Throws InputError with `file_name` and the line.
/// A machine with an impossible value is skipped with a notice, unless `options` selects it or no other remains.
[[nodiscard]] DyrImport import_dyr(const std::string& text, const std::string& file_name,
                                   const DyrImportOptions& options = {});

}  // namespace peerex
