#include "simulator/runner/run_persistence.h"

namespace peerex {
namespace {

/// A replay has rows for this long on both sides of its window. The checker and the reports read a few of them.
constexpr TimeNs kReplayMarginNs = 50 * kMillisecond;
constexpr std::chrono::milliseconds kRowWriteInterval{500};
/// The row of a message is appended once it has arrived or is lost.
constexpr TimeNs kRowDelayNs = 50 * kMillisecond;

HistoryOptions make_history_options(const RunOptions& options, bool has_schedule, const RestorePoint* start) {
  HistoryOptions history = options.history;
  if (start != nullptr) history.position = &start->history;
  if (!has_schedule && !history.is_recoverable) history.retention_bytes = 0;
  // Every segment before the window is deleted.
  if (options.replay) history.retention_bytes = 1;
  return history;
}

}  // namespace

RunPersistence::RunPersistence(const Scenario& scenario, const RunOptions& options,
                               const NetworkMonitor& network_monitor, const RestorePoint* start)
    : scenario_(scenario),
      options_(options),
      start_(start),
      // The caller checks a recoverable history itself.
      schedule_(options.replay || options.history.is_recoverable
                    ? std::nullopt
                    : plan_checks(scenario, options, start != nullptr && start->checker)),
      history_(options.output_directory, scenario.plant.layout,
               make_history_options(options, schedule_.has_value(), start)) {
  if (options.replay) history_.limit_deletion(options.replay->window.start_ns - kReplayMarginNs);
  if (schedule_) {
    history_.limit_deletion(0);
    checker_.emplace(scenario.plant, options, schedule_);
    // A checkpoint without findings has the whole history, which the first check then covers.
    if (start != nullptr && start->checker) checker_->set_state(*start->checker);
  }
  if (!options.checkpoints.inputs.empty())
    checkpoints_.emplace(options, network_monitor, checker_ ? &*checker_ : nullptr, start);
}

void RunPersistence::advance(SimulationControl& control) {
  const TimeNs time_ns = control.get_time_ns();
  if (checker_) checker_->advance(control);
  write_old_rows(time_ns);
  if (is_interrupted_) return;
  is_interrupted_ = options_.is_interrupted(time_ns);
  if (checkpoints_) checkpoints_->advance(control, is_interrupted_);
  if (is_interrupted_ || (options_.replay && time_ns >= options_.replay->window.end_ns + kReplayMarginNs))
    control.request_stop();
}

void RunPersistence::write_old_rows(TimeNs time_ns) {
  const auto now = std::chrono::steady_clock::now();
  if (now - row_write_time_ < kRowWriteInterval) return;
  row_write_time_ = now;
  history_.write_old_rows(std::exchange(row_write_limit_ns_, time_ns - kRowDelayNs));
}

void RunPersistence::finish_checks(SimulationControl& control) {
  if (checker_) checker_->finish(control, control.get_time_ns());
}

void RunPersistence::finish_history(RunInfo info) {
  if (is_interrupted_ && info.duration_ns < scenario_.duration_ns) info.planned_duration_ns = scenario_.duration_ns;
  if (options_.replay) {
    info.replayed_run = options_.replay->source_directory;
    info.replay_start_ns = options_.replay->window.start_ns;
    info.duration_ns = std::min(info.duration_ns, options_.replay->window.end_ns);
  }
  if (start_ != nullptr) info.details["restored_from_ms"] = to_ms(start_->checkpoint->time_ns);
  if (checkpoints_) checkpoints_->finish();
  history_.finish(std::move(info), options_.job_count);
}

}  // namespace peerex
