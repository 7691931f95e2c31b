#pragma once

#include <optional>
#include <string>

#include "checker/result.h"
#include "history/stored_run.h"

namespace peerex {

/// The earliest row that is not the same in both runs.
struct FirstDifference {
  TimeNs time_ns = 0;
  StreamId stream = 0;

  auto operator<=>(const FirstDifference&) const = default;
};

struct RunComparison {
  /// The plant time that both histories hold. Nothing outside it is compared.
  TimeInterval window;
  std::optional<FirstDifference> first_difference;
  /// The largest differences in terminal voltage, and in the command that a bridge applied in the same cycle.
  Maximum voltage_difference_pu;
  Maximum command_difference;
};

/// Throws InputError unless both runs have the same nodes and some plant time in common.
[[nodiscard]] RunComparison compare_runs(const StoredRun& first, const StoredRun& second, int job_count);

/// Returns the text that `peerex compare` prints, with the rows of the first difference.
[[nodiscard]] std::string format_comparison(const StoredRun& first, const StoredRun& second,
                                            const RunComparison& comparison);

}  // namespace peerex
