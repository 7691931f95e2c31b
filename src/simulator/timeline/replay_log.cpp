#include "simulator/timeline/replay_log.h"

#include <fcntl.h>
#include <unistd.h>

#include "core/error.h"

namespace peerex {
namespace {

constexpr std::size_t kDurationLineWidth = 40;

}  // namespace

ReplayLog::ReplayLog(const std::filesystem::path& run_directory, const Scenario& scenario, bool is_recoverable)
    : scenario_(scenario), path_(run_directory / "replay.toml"), file_(open_file(path_, O_WRONLY | O_CREAT | O_TRUNC)) {
  // The run has its own copy, so that its directory can be moved.
  if (!scenario_.initial_state.empty()) scenario_.initial_state = kInitialStateDirectory;
  if (is_recoverable) checksum_.emplace(run_directory);
  append_text(format_scenario(scenario_));
  scenario_size_ = file_size_;
}

void ReplayLog::append_event(const Event& event) { append_text(format_event(event, scenario_.plant)); }

ReplayLog::OpenEvent ReplayLog::open_event(const Event& event) {
  append_event(event);
  const OpenEvent result{event.start_ns, file_size_ - scenario_size_};
  append_text(std::string(kDurationLineWidth, ' ') + '\n');
  return result;
}

void ReplayLog::close_event(const OpenEvent& event, TimeNs end_ns) {
  const std::string line = fmt::format("duration_ms = {:.6f}", to_ms(end_ns - event.start_ns));
  if (checksum_) checksum_->clear_text();
  check_system_call(pwrite(file_.get(), line.data(), line.size(), scenario_size_ + event.duration_offset),
                    "cannot write replay.toml");
  if (checksum_) checksum_->add_text(read_file(path_));
}

void ReplayLog::close_scripted_events(const std::map<std::uint32_t, TimeNs>& durations_ns) {
  for (const auto& [event_index, duration_ns] : durations_ns)
    scenario_.events.at(event_index).duration_ns = duration_ns;
  if (!durations_ns.empty()) rewrite_scenario();
}

void ReplayLog::finish(TimeNs duration_ns) {
  if (duration_ns == scenario_.duration_ns) return;
  scenario_.duration_ns = duration_ns;
  scenario_.is_stopped_early = true;
  rewrite_scenario();
}

void ReplayLog::rewrite_scenario() {
  const std::string text = format_scenario(scenario_);
  const std::string file_text = text + read_file(path_).substr(scenario_size_);
  if (checksum_) checksum_->clear_text();
  replace_file(path_, file_text);
  if (checksum_) checksum_->add_text(file_text);
  scenario_size_ = std::ssize(text);
  file_ = open_file(path_, O_WRONLY);
  file_size_ = check_system_call(lseek(file_.get(), 0, SEEK_END), "lseek");
}

void ReplayLog::append_text(std::string_view text) {
  write_all(file_, std::as_bytes(std::span(text)));
  file_size_ += std::ssize(text);
  if (checksum_) checksum_->add_text(text);
}

}  // namespace peerex
