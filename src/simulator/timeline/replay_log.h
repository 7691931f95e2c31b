#pragma once

#include <cstdint>
#include <filesystem>
#include <map>

#include "config/scenario.h"
#include "core/file.h"
#include "history/scenario_checksum.h"

namespace peerex {

/// Keeps replay.toml current while a plant runs. Appended events are held on disk only.
class ReplayLog {
 public:
  /// Identifies an event whose duration is still unknown.
  struct OpenEvent {
    TimeNs start_ns;
    /// Counts from the end of the scenario's text.
    std::int64_t duration_offset;
  };

  /// `is_recoverable` is that of the run's HistoryOptions.
  ReplayLog(const std::filesystem::path& run_directory, const Scenario& scenario, bool is_recoverable = false);

  void append_event(const Event& event);
  /// Appends an event without a duration, and a blank line that close_event() overwrites.
  [[nodiscard]] OpenEvent open_event(const Event& event);
  void close_event(const OpenEvent& event, TimeNs end_ns);
  /// Sets the durations of the scenario's own events, by event index.
  void close_scripted_events(const std::map<std::uint32_t, TimeNs>& durations_ns);

  /// Records the run's actual duration. No call may follow.
  void finish(TimeNs duration_ns);

 private:
  void append_text(std::string_view text);
  void rewrite_scenario();

  Scenario scenario_;
  std::filesystem::path path_;
  FileDescriptor file_;
  std::optional<ScenarioChecksumWriter> checksum_;
  std::int64_t file_size_ = 0;
  std::int64_t scenario_size_ = 0;
};

}  // namespace peerex
