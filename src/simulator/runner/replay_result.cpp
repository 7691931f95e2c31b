#include "simulator/runner/replay_result.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "checker/checker.h"
#include "history/run_origin.h"
#include "history/stored_run.h"

namespace peerex {
namespace {

/// Returns why the rows of `replay` may not be those of the finished run in `source_directory`, or an empty string.
std::string find_replay_difference(const StoredRun& replay, const std::filesystem::path& source_directory,
                                   const CheckResult& original) {
  const bool is_comparable = original.duration_ns == replay.get_window().end_ns;
  if (is_comparable && original.digest == replay.get_digest()) return "";
  const auto origin = nlohmann::json::parse(StoredRun(source_directory).read_details().summary)
                          .value("origin", nlohmann::json::object());
  const std::string checksum = origin.value("program_checksum", "not recorded");
  if (checksum == get_program_checksum()) return is_comparable ? "its digest differs" : "";
  return fmt::format("another build of peerex made that run (version {}, checksum {}), so replay it with that build",
                     origin.value("version", "not recorded"), checksum);
}

}  // namespace

CheckResult quote_original_result(const RunOptions& options) {
  const StoredRun replay(options.output_directory);
  const TimeNs end_ns = replay.get_window().end_ns;
  CheckResult result = check_run(options.replay->source_directory, options.job_count);
  std::string open_question;
  if (result.verdict == Verdict::kNoVerdict) {
    options.on_warning(fmt::format("the original run has no verdict: {}\n", result.evidence_error));
    if (options.restore_points.empty())
      options.on_warning("the window has the original's rows only if this build of peerex made that run\n");
    open_question = fmt::format("{}, or its evidence is damaged", kInterruptedText);
  } else if (const std::string cause = find_replay_difference(replay, options.replay->source_directory, result);
             !cause.empty()) {
    open_question = fmt::format("{}: {}", kUnverifiedReplayText, cause);
    options.on_warning(fmt::format("{}. The original's verdict is {}\n", open_question, get_name(result.verdict)));
  }
  if (!open_question.empty()) {
    result = {};
    result.duration_ns = end_ns;
    result.units.resize(replay.get_layout().unit_count);
    mark_undecided(result, open_question);
  }
  result.digest = replay.get_digest();
  return result;
}

}  // namespace peerex
