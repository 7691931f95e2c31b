#pragma once

#include <string>
#include <vector>

namespace peerex {

struct DyrField {
  /// Without quotes or padding, in upper case.
  std::string text;
  int line_number = 0;
  bool is_quoted = false;
};

/// The fields of one record: bus, model, machine id and the model's parameters. It has at least two.
using DyrRecord = std::vector<DyrField>;
inline constexpr std::size_t kDyrHeaderFieldCount = 3;

/// Splits a PSS/E dynamic data file into records. Fields are separated by spaces, commas or line ends, and '/' ends a
/// record and starts a comment. Throws InputError with `file_name` and the line.
[[nodiscard]] std::vector<DyrRecord> split_dyr_records(std::string text, const std::string& file_name);

}  // namespace peerex
