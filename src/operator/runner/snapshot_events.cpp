#include "operator/runner/snapshot_events.h"

#include "core/error.h"
#include "core/file.h"
#include "core/state_archive.h"

namespace peerex {
namespace {

// In release 0.4.0, the section "simulation" ends with the following, unless replay.toml has been continued in an
// event log. The start is found by its sizes, so that nothing depends on the layout of the simulator's state.

struct LegacyReplayLog {
  /// The duration and the RetryPolicy of each event of the scenario.
  std::vector<std::pair<TimeNs, std::uint8_t>> scripted_events;
  std::uint64_t file_count = 0;
  std::uint32_t first_index = 0;
  std::string appended_text;
  std::vector<std::array<std::uint64_t, 3>> appended_events;
};

constexpr std::size_t kScriptedEventBytes = sizeof(TimeNs) + 1;

/// Decodes the log if it has `scripted_count` events of the scenario.
std::optional<LegacyReplayLog> find_legacy_log(ByteView section, std::uint64_t scripted_count) {
  const std::size_t file_count_offset = sizeof scripted_count + scripted_count * kScriptedEventBytes;
  const StateBytes one_file = save_state_bytes(std::uint64_t{1}, std::uint32_t{0});
  for (std::size_t size = file_count_offset + one_file.size(); size < section.size(); ++size) {
    const ByteView bytes = section.last(size);
    if (load_value<std::uint64_t>(bytes.data()) != scripted_count ||
        !std::ranges::equal(bytes.subspan(file_count_offset, one_file.size()), one_file))
      continue;
    try {
      LegacyReplayLog log;
      load_state_bytes(bytes, log);
      return log;
    } catch (const StateError&) {
      continue;
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<Event> read_snapshot_events(const std::filesystem::path& path, const Checkpoint& checkpoint,
                                        Scenario scenario) {
  constexpr const char* kMissingEventsMessage = "it lacks some events of its run, as after more than --max-events";
  if (exists(path / kSnapshotEventsName)) {
    Scenario replay = load_scenario(path / kSnapshotEventsName);
    if (replay.duration_ns < checkpoint.time_ns) throw std::runtime_error(kMissingEventsMessage);
    return std::move(replay.events);
  }
  const std::optional<LegacyReplayLog> log =
      find_legacy_log(checkpoint.get_section("simulation"), scenario.events.size());
  if (!log) throw std::runtime_error(kMissingEventsMessage);
  for (Event* event = scenario.events.data(); const auto& [duration_ns, retry_policy] : log->scripted_events) {
    event->duration_ns = std::min(event->duration_ns, duration_ns);
    ++event;
  }
  return parse_scenario(format_scenario(scenario) + log->appended_text).events;
}

}  // namespace peerex
