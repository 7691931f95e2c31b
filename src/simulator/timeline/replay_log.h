#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>
#include <map>

#include "config/scenario.h"
#include "core/state_archive_fwd.h"
#include "history/event_file_writer.h"

namespace peerex {

class HistoryWriter;

/// Keeps replay.toml, and the event logs that continue it, current while a plant runs. See history/event_files.h.
class ReplayLog {
 public:
  /// `is_recoverable` is that of the run's HistoryOptions. With it, only finish() throws if a write fails.
  /// With an empty `run_directory` nothing is written. Throws InputError if replay.toml could exceed
  /// kMaxScenarioBytes.
  ReplayLog(const std::filesystem::path& run_directory, const Scenario& scenario, bool is_recoverable = false);

  /// Starts another event log after every `max_event_count` appended events. replay.toml then ends at the first such
  /// time.
  void enable_rotation(std::size_t max_event_count) { max_event_count_ = max_event_count; }

  /// The event's index is the number of earlier events, the scenario's included. A start after the
  /// scenario's duration is logged as that duration.
  void append_event(const Event& event);
  /// Sets the durations of events, by event index.
  void set_durations(const std::map<std::uint32_t, TimeNs>& durations_ns);

  /// Logs a grid event of one other station of the cascade, for the checker. It has no index.
  void append_remote_event(const Event& event);
  /// Sets the duration of such an event, which the scenario may also hold.
  void set_remote_duration(const Event& event, TimeNs duration_ns);

  /// Deletes each closed event log, and its rows in `history`, whose events have no effect from `time_ns` on.
  void remove_ended_logs(TimeNs time_ns, HistoryWriter& history);
  [[nodiscard]] EventFileTexts copy_texts() const;
  /// Counts the calls of append_event() and set_durations().
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }

  /// Records the run's actual duration. No call may follow.
  void finish(TimeNs duration_ns);

  /// Loading requires a new log, and rewrites its files. A scenario that lists the appended events needs none of them.
  void save(StateWriter& archive) const;
  void load(StateReader& archive);

 private:
  struct AppendedEvent {
    /// Counts from the end of the scenario's text.
    std::size_t duration_offset;
    /// Its effect ends its duration after this time.
    TimeNs delayed_start_ns;
    TimeNs duration_ns;
    /// Of a grandmaster_loss, and otherwise 0.
    double drift_ppm = 0;
    double slew_ppm = 0;
  };
  /// Returns an upper bound of the time from the end of any known grandmaster_loss until the clocks are back.
  [[nodiscard]] double compute_max_holdover_ns() const;

  struct EventFile {
    EventFileWriter writer;
    /// The size of the scenario's text, and the number of its events; 0 in an event log.
    std::size_t scenario_size = 0;
    std::size_t scripted_count = 0;
    std::vector<AppendedEvent> events;
    /// No run that saves checkpoints has any.
    std::vector<AppendedEvent> remote_events;
  };

  struct SavedLog;

  void add_file(std::uint32_t first_index);
  /// Returns the text of `event` without its duration.
  [[nodiscard]] std::string format_logged_event(Event event) const;
  [[nodiscard]] AppendedEvent append_text(EventFile& file, const Event& event) const;
  static void replace_duration(EventFile& file, AppendedEvent& event, TimeNs duration_ns);
  /// The run has resolved RetryPolicy::kListed without the appended `event`, and so must its replay.
  void resolve_listed_retry_policy(const Event& event);
  void end_replay(TimeNs duration_ns);
  void update_scenario_text();
  void write_changes();

  Scenario scenario_;
  std::filesystem::path run_directory_;
  bool is_recoverable_;
  std::size_t max_event_count_ = std::numeric_limits<std::size_t>::max();
  std::uint32_t event_count_;
  std::uint64_t change_count_ = 0;
  bool has_rotated_ = false;
  /// By request id and unit: the indices of the scenario's events.
  std::multimap<std::pair<std::string, UnitId>, std::size_t> request_event_indices_;
  /// By the index of their first event.
  std::map<std::uint32_t, EventFile> files_;
};

}  // namespace peerex
