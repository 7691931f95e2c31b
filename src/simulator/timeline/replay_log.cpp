#include "simulator/timeline/replay_log.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "config/table_writer.h"
#include "config/text_input.h"
#include "core/error.h"
#include "core/state_archive.h"
#include "history/writer.h"

namespace peerex {
namespace {

/// An event's duration is on a line of this width, so that a later one can overwrite it.
constexpr std::size_t kDurationLineWidth = 40;
constexpr std::size_t kMaxAppendedBytes = std::size_t{16} << 20;
/// For changed durations, and the events of failed processes and disks.
constexpr std::size_t kReservedBytes = std::size_t{1} << 20;
/// No event starts this many cycles before one that was appended earlier.
constexpr Cycle kMaxDisorderCycleCount = 10;

std::string format_duration_line(TimeNs duration_ns) {
  return fmt::format("{:<{}}", duration_ns == kNever ? "" : "duration_ms = " + format_toml_time_ms(duration_ns),
                     kDurationLineWidth);
}

}  // namespace

ReplayLog::ReplayLog(const std::filesystem::path& run_directory, const Scenario& scenario, bool is_recoverable)
    : scenario_(scenario),
      run_directory_(run_directory),
      is_recoverable_(is_recoverable),
      event_count_(scenario.events.size()) {
  // The run has its own copy, so that its directory can be moved.
  if (!scenario_.initial_state.empty()) scenario_.initial_state = kInitialStateDirectory;
  for (std::size_t index = 0; index < scenario_.events.size(); ++index) {
    const Event& event = scenario_.events[index];
    if (!event.request_id.empty()) request_event_indices_.emplace(std::pair(event.request_id, event.target), index);
  }
  add_file(0);
  files_.at(0).scripted_count = event_count_;
  if (run_directory_.empty()) return;
  update_scenario_text();
  const std::size_t max_size = kMaxScenarioBytes - kReservedBytes - (is_recoverable_ ? kMaxAppendedBytes : 0);
  if (const std::size_t size = files_.at(0).scenario_size; size > max_size) {
    throw InputError("with its events expanded, the scenario needs {} bytes in replay.toml; the limit is {} MiB", size,
                     max_size >> 20);
  }
  write_changes();
}

void ReplayLog::resolve_listed_retry_policy(const Event& event) {
  const auto [first, end] = request_event_indices_.equal_range({event.request_id, event.target});
  if (first == end || std::next(first) != end) return;
  RetryPolicy& policy = scenario_.events[first->second].retry_policy;
  if (policy != RetryPolicy::kListed) return;
  policy = RetryPolicy::kNone;
  update_scenario_text();
}

void ReplayLog::append_event(const Event& event) {
  resolve_listed_retry_policy(event);
  const EventFile& newest = files_.rbegin()->second;
  if (is_recoverable_ && (newest.events.size() >= max_event_count_ ||
                          newest.writer.get_text().size() >= newest.scenario_size + kMaxAppendedBytes)) {
    const TimeNs cycle_ns = from_us(scenario_.plant.timing.cycle_us);
    if (!std::exchange(has_rotated_, true))
      end_replay(std::max((event.start_ns / cycle_ns - kMaxDisorderCycleCount) * cycle_ns, kMillisecond));
    add_file(event_count_);
  }
  EventFile& file = files_.rbegin()->second;
  file.events.push_back(append_text(file, event));
  ++event_count_;
  ++change_count_;
  write_changes();
}

std::string ReplayLog::format_logged_event(Event event) const {
  event.duration_ns = kNever;
  // A scenario may have no event after its end. One at its end has no effect either.
  if (!scenario_.is_stopped_early) event.start_ns = std::min(event.start_ns, scenario_.duration_ns);
  if (scenario_.station && event.stations.all() && event.type != EventType::kGridVoltage)
    event.stations = StationSet().set(scenario_.station->index);
  return format_event(event, scenario_.plant);
}

ReplayLog::AppendedEvent ReplayLog::append_text(EventFile& file, const Event& event) const {
  file.writer.append_text(format_logged_event(event));
  AppendedEvent appended{file.writer.get_text().size() - file.scenario_size, event.start_ns + from_us(event.delay_us),
                         has_duration(event.type) ? event.duration_ns : 0};
  if (event.type == EventType::kGrandmasterLoss)
    std::tie(appended.drift_ppm, appended.slew_ppm) = std::tie(event.drift_ppm, event.slew_ppm);
  if (has_duration(event.type)) file.writer.append_text(format_duration_line(event.duration_ns) + '\n');
  return appended;
}

void ReplayLog::replace_duration(EventFile& file, AppendedEvent& event, TimeNs duration_ns) {
  event.duration_ns = duration_ns;
  file.writer.replace_text(file.scenario_size + event.duration_offset, kDurationLineWidth,
                           format_duration_line(duration_ns));
}

void ReplayLog::append_remote_event(const Event& event) {
  EventFile& file = files_.rbegin()->second;
  file.remote_events.push_back(append_text(file, event));
  write_changes();
}

void ReplayLog::set_remote_duration(const Event& event, TimeNs duration_ns) {
  const std::string text = format_logged_event(event);
  for (Event& scripted : scenario_.station.value().remote_events) {
    if (scripted.start_ns != event.start_ns || scripted.duration_ns != event.duration_ns ||
        format_logged_event(scripted) != text)
      continue;
    scripted.duration_ns = duration_ns;
    update_scenario_text();
    return write_changes();
  }
  for (EventFile& file : std::views::values(files_)) {
    const std::string_view file_text = file.writer.get_text();
    for (AppendedEvent& appended : file.remote_events) {
      if (appended.duration_ns != event.duration_ns ||
          !file_text.substr(0, file.scenario_size + appended.duration_offset).ends_with(text))
        continue;
      replace_duration(file, appended, duration_ns);
      return write_changes();
    }
  }
}

void ReplayLog::set_durations(const std::map<std::uint32_t, TimeNs>& durations_ns) {
  for (const auto& [event_index, duration_ns] : durations_ns) {
    auto& [first_index, file] = *std::prev(files_.upper_bound(event_index));
    if (event_index < scenario_.events.size()) {
      scenario_.events[event_index].duration_ns = duration_ns;
      continue;
    }
    replace_duration(file, file.events.at(event_index - first_index - file.scripted_count), duration_ns);
  }
  if (!durations_ns.empty() && durations_ns.begin()->first < scenario_.events.size()) update_scenario_text();
  ++change_count_;
  write_changes();
}

double ReplayLog::compute_max_holdover_ns() const {
  // A loss that begins before the clocks are back continues the holdover, and adds to their error.
  double total_duration_ns = 0;
  double total_error = 0;
  double min_slew_ppm = HUGE_VAL;
  const auto add_loss = [&](const auto& loss) {
    total_duration_ns += static_cast<double>(loss.duration_ns);
    total_error += static_cast<double>(loss.duration_ns) * std::abs(loss.drift_ppm);
    min_slew_ppm = std::min(min_slew_ppm, loss.slew_ppm);
  };
  for (const Event& event : scenario_.events) {
    if (event.type == EventType::kGrandmasterLoss) add_loss(event);
  }
  for (const EventFile& file : std::views::values(files_)) {
    for (const AppendedEvent& event : file.events) {
      if (event.slew_ppm > 0) add_loss(event);
    }
  }
  return total_duration_ns + total_error / min_slew_ppm;
}

void ReplayLog::remove_ended_logs(TimeNs time_ns, HistoryWriter& history) {
  std::optional<double> holdover_ns;
  const auto has_ended = [&](const AppendedEvent& event) {
    const TimeNs elapsed_ns = time_ns - event.delayed_start_ns;
    if (event.duration_ns >= elapsed_ns || event.slew_ppm == 0) return event.duration_ns < elapsed_ns;
    if (!holdover_ns) holdover_ns = compute_max_holdover_ns();
    return static_cast<double>(elapsed_ns - event.duration_ns) > *holdover_ns;
  };
  std::vector<std::uint32_t> first_indices;
  for (const auto& [first_index, file] : files_) {
    if (first_index != 0 && first_index != files_.rbegin()->first && std::ranges::all_of(file.events, has_ended) &&
        std::ranges::all_of(file.remote_events, has_ended))
      first_indices.push_back(first_index);
  }
  if (first_indices.empty()) return;
  history.remove_event_rows([&](std::uint32_t event_index) {
    return std::ranges::binary_search(first_indices, std::prev(files_.upper_bound(event_index))->first);
  });
  for (const std::uint32_t first_index : first_indices) files_.extract(first_index).mapped().writer.remove_file();
}

EventFileTexts ReplayLog::copy_texts() const {
  EventFileTexts texts;
  for (const auto& [first_index, file] : files_) texts[first_index] = file.writer.get_text();
  return texts;
}

void ReplayLog::finish(TimeNs duration_ns) {
  if (run_directory_.empty()) return;
  if (!has_rotated_ && duration_ns != scenario_.duration_ns) end_replay(duration_ns);
  for (EventFile& file : std::views::values(files_)) file.writer.write_changes();
}

void ReplayLog::add_file(std::uint32_t first_index) {
  files_.emplace(first_index, EventFile{EventFileWriter(run_directory_, first_index, is_recoverable_)});
}

void ReplayLog::end_replay(TimeNs duration_ns) {
  scenario_.duration_ns = duration_ns;
  scenario_.is_stopped_early = true;
  update_scenario_text();
}

void ReplayLog::update_scenario_text() {
  EventFile& file = files_.at(0);
  const std::string text = format_scenario(scenario_);
  file.writer.replace_text(0, std::exchange(file.scenario_size, text.size()), text);
}

void ReplayLog::write_changes() {
  if (run_directory_.empty()) return;
  try {
    for (EventFile& file : std::views::values(files_)) file.writer.write_changes();
  } catch (const std::system_error&) {
    if (!is_recoverable_) throw;
  }
}

/// What a log adds to its scenario.
struct ReplayLog::SavedLog {
  std::uint32_t event_count = 0;
  std::uint64_t change_count = 0;
  /// The end of replay.toml, if the log has rotated.
  std::optional<TimeNs> end_ns;
  /// The duration and the retry policy of each event of the scenario.
  std::vector<std::pair<TimeNs, RetryPolicy>> scripted_events;
  /// The appended text and events of each file.
  std::map<std::uint32_t, std::pair<std::string, std::vector<AppendedEvent>>> files;
};

void ReplayLog::save(StateWriter& archive) const {
  SavedLog log{event_count_, change_count_, has_rotated_ ? std::optional(scenario_.duration_ns) : std::nullopt};
  for (const Event& event : scenario_.events) log.scripted_events.emplace_back(event.duration_ns, event.retry_policy);
  for (const auto& [first_index, file] : files_)
    log.files[first_index] = {file.writer.get_text().substr(file.scenario_size), file.events};
  archive(log);
}

void ReplayLog::load(StateReader& archive) {
  SavedLog log;
  archive(log);
  if (log.scripted_events.size() != scenario_.events.size()) {
    archive.require(log.event_count == log.scripted_events.size() || log.event_count <= scenario_.events.size(),
                    "the scenario lists only some of the events that the saved run added");
    return;
  }
  event_count_ = log.event_count;
  change_count_ = log.change_count;
  for (Event* event = scenario_.events.data(); const auto& [duration_ns, retry_policy] : log.scripted_events) {
    event->duration_ns = std::min(event->duration_ns, duration_ns);
    if (event->retry_policy == RetryPolicy::kListed) event->retry_policy = retry_policy;
    ++event;
  }
  for (auto& [first_index, content] : log.files) {
    if (first_index != 0) add_file(first_index);
    files_.at(first_index).writer.append_text(content.first);
    files_.at(first_index).events = std::move(content.second);
  }
  has_rotated_ = log.end_ns.has_value();
  if (log.end_ns) end_replay(*log.end_ns);
  if (!run_directory_.empty()) update_scenario_text();
  write_changes();
}

}  // namespace peerex
