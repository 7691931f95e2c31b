#include "operator/runner/history_checker.h"

#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include "checker/accumulation.h"
#include "checker/findings_format.h"
#include "checker/limits.h"
#include "core/cpus.h"
#include "core/error_description.h"
#include "history/manifest.h"
#include "report/wording.h"
#include "simulator/timeline/replay_log.h"

namespace peerex {
namespace {

constexpr TimeNs kPollIntervalNs = 100 * kMillisecond;
/// Every row that is this old has been appended.
constexpr TimeNs kRowDelayNs = 200 * kMillisecond;
/// Each check reads its lead-in twice, so shorter intervals cost more and free little.
constexpr TimeNs kMinCheckIntervalNs = 10 * kSecond;
constexpr int kMaxRepetitionCount = 3;
constexpr int kCpusPerJob = 4;
constexpr int kCheckNiceValue = 5;

}  // namespace

HistoryChecker::HistoryChecker(const PlantConfig& plant, const RunOptions& options, const CheckHooks& hooks)
    : plant_(plant), options_(options), hooks_(hooks), cpus_(get_allowed_cpus()), next_check_ns_(kMinCheckIntervalNs) {}

void HistoryChecker::advance(SimulationControl& control) {
  const TimeNs time_ns = control.get_time_ns();
  if (time_ns < next_poll_ns_) return;
  next_poll_ns_ = time_ns + kPollIntervalNs;
  HistoryWriter& history = control.get_history();
  if (!history.get_write_error().empty() && !std::exchange(has_reported_write_error_, true))
    options_.on_warning(fmt::format("{}; the history continues in memory\n", history.get_write_error()));

  if (running_check_.valid()) {
    // The plant waits for a check that outlasts its interval, which bounds the unchecked history.
    if (time_ns < next_check_ns_ && running_check_.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
      return;
    accept_result(running_check_.get());
  }
  const bool has_verdict = findings_.verdict != Verdict::kNoVerdict;
  history.limit_deletion(has_verdict ? get_first_row_time_ns(get_next_window_start_ns(findings_, plant_)) : kNever);
  const RetentionState retention = history.get_retention_state();
  control.get_replay_log().remove_ended_logs(retention.retained_from_ns, history);
  if (!(retention.is_blocked || hooks_.on_findings) || time_ns < next_check_ns_) return;

  next_check_ns_ = time_ns + kMinCheckIntervalNs;
  try {
    start_check(control, time_ns - kRowDelayNs);
  } catch (const std::system_error& error) {
    // Retention keeps the unchecked rows meanwhile.
    options_.on_warning(fmt::format("a check of the history is postponed: {}\n", describe_error(error)));
  }
}

void HistoryChecker::start_check(SimulationControl& control, TimeNs end_ns) {
  running_check_ = std::async(std::launch::async, [this, check = prepare_check(control, end_ns)]() mutable {
    set_allowed_cpus(cpus_);
    setpriority(PRIO_PROCESS, gettid(), kCheckNiceValue);
    fetch_records(get_next_window_start_ns(findings_, plant_));
    std::future<CheckResult> result = check.get_future();
    std::exchange(check, {})();
    // The next check's thread may get another malloc arena, and could not reuse what this one has freed.
    malloc_trim(0);
    return result.get();
  });
}

void HistoryChecker::finish(SimulationControl& control, TimeNs end_ns) {
  running_check_ = {};
  fetch_records(control.get_history().get_retention_state().retained_from_ns);
  final_check_ = prepare_check(control, std::max(end_ns, findings_.duration_ns));
  HistoryWriter& history = control.get_history();
  history.limit_deletion(0);
  if (history.get_retention_state().retained_from_ns > 0)
    replace_file(get_findings_path(options_.output_directory), encode_findings(findings_));
}

std::optional<CheckResult> HistoryChecker::check_unstored_run() {
  if (!final_check_.valid()) return std::nullopt;
  final_check_();
  return final_check_.get_future().get();
}

std::packaged_task<CheckResult()> HistoryChecker::prepare_check(SimulationControl& control, TimeNs end_ns) const try {
  const TimeInterval window{get_next_window_start_ns(findings_, plant_), end_ns};
  RecoveredHistory rows = control.get_history().take_snapshot(get_first_row_time_ns(window.start_ns));
  return std::packaged_task<CheckResult()>(
      [this, window, rows = std::move(rows), texts = control.get_replay_log().copy_texts()]() mutable {
        try {
          StoredRun run(options_.output_directory, std::move(rows), texts);
          return extend_result(findings_, run, window, std::max(options_.job_count / kCpusPerJob, 1));
        } catch (const std::runtime_error& error) {
          return make_failed_check_result(findings_, error.what());
        }
      });
} catch (const std::runtime_error& error) {
  return std::packaged_task<CheckResult()>(
      [result = make_failed_check_result(findings_, error.what())] { return result; });
}

void HistoryChecker::fetch_records(TimeNs start_ns) const {
  if (hooks_.fetch_records)
    hooks_.fetch_records(plant_.timing.first_cycle + std::max<TimeNs>(start_ns, 0) / from_us(plant_.timing.cycle_us));
}

void HistoryChecker::accept_result(CheckResult result) {
  // The cause of a failed check can be transient. The findings stand meanwhile, and retention keeps the unchecked rows.
  if (result.verdict == Verdict::kNoVerdict && findings_.verdict != Verdict::kNoVerdict &&
      failure_count_++ < kMaxRepetitionCount) {
    options_.on_warning(
        fmt::format("a check of the history failed, and will be repeated: {}\n", result.evidence_error));
    return;
  }
  failure_count_ = 0;
  // Later rows decide these findings, so a check that includes those rows replaces this one.
  if ((has_unconfirmed_defect(result) || has_provisional_failure(result)) &&
      repetition_count_++ < kMaxRepetitionCount) {
    next_check_ns_ = std::max(next_poll_ns_, result.duration_ns + kFailureWindowNs) + kRowDelayNs;
    return;
  }
  repetition_count_ = 0;
  if (result.verdict >= Verdict::kOutside && result.verdict > findings_.verdict)
    options_.on_warning(fmt::format("the verdict is now {}: {}\n", get_name(result.verdict), describe_verdict(result)));
  findings_ = std::move(result);
  if (hooks_.on_findings) hooks_.on_findings(findings_);
}

/// A check reads the record files later than its rows, so it can miss the fault that has erased them. The next check
/// has the rows of that fault.
bool HistoryChecker::has_unconfirmed_defect(const CheckResult& result) {
  std::set<std::string> defects;
  for (const RecordOutcome& record : result.records)
    defects.insert(record.copy_defects.begin(), record.copy_defects.end());
  // A record that has completed after its rows were deleted has only its violations.
  for (const Violation& violation : result.get_promise(Promise::kRecords).violations) {
    if (violation.clause == "false_complete") defects.insert(violation.message);
  }
  const bool is_confirmed = std::ranges::includes(suspected_defects_, defects);
  suspected_defects_ = std::move(defects);
  return !is_confirmed;
}

}  // namespace peerex
