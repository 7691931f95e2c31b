#include "simulator/runner/replay_result.h"

#include <fmt/core.h>

#include "checker/checker.h"
#include "history/stored_run.h"

namespace peerex {

CheckResult quote_original_result(const RunOptions& options) {
  const StoredRun replay(options.output_directory);
  const TimeNs end_ns = replay.get_window().end_ns;
  CheckResult result = check_run(options.replay->source_directory, options.job_count);
  if (result.verdict == Verdict::kNoVerdict) {
    options.on_warning(fmt::format("the original run has no verdict: {}\n", result.evidence_error));
    result = {};
    result.duration_ns = end_ns;
    result.units.resize(replay.get_layout().unit_count);
    mark_undecided(result, fmt::format("{}, or its evidence is damaged", kInterruptedText));
  } else if (result.duration_ns == end_ns && result.digest != replay.get_digest()) {
    options.on_warning("the replay has another digest than the original run, which another program may have made\n");
  }
  result.digest = replay.get_digest();
  return result;
}

}  // namespace peerex
