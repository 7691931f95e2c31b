#include "simulator/timeline/replay_log.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "config/text_input.h"
#include "core/error.h"
#include "core/temporary_directory.h"
#include "history/writer.h"

namespace peerex {
namespace {

constexpr std::size_t kCauseBytes = 4096;

/// Logs `added_events` in a run of `scenario`, and loads its replay.toml.
Scenario load_replay(const Scenario& scenario, const std::vector<Event>& added_events = {}) {
  const TemporaryDirectory directory;
  ReplayLog log(directory.get_path(), scenario);
  for (const Event& event : added_events) log.append_event(event);
  log.finish(scenario.duration_ns);
  return load_scenario(directory.get_path() / "replay.toml");
}

Scenario make_crash_scenario(int crash_count) {
  return parse_scenario(fmt::format(
      "duration_ms = 40000\nevent = [{{ at_ms = 1, type = 'crash', target = 'u01.c1', cause = '{}', repeat_count = {}, "
      "repeat_interval_ms = 1 }}]",
      std::string(kCauseBytes, 'x'), crash_count));
}

TEST(ReplayLog, LoadsWhenAddedEventsExceedTheLimitOfExpandedEvents) {
  const Scenario scenario = parse_scenario(R"(event = [
    { at_ms = 1, type = "isolate", target = "archive1", from = "u*", repeat_count = 347, repeat_interval_ms = 1 }])");
  const Scenario replay = load_replay(scenario, {scenario.events.front()});
  ASSERT_EQ(replay.events.size(), 348);
  EXPECT_EQ(replay.events.back().from, scenario.events.front().from);
}

TEST(ReplayLog, LoadsWhenItIsLargerThanOtherInputFiles) {
  constexpr int kCrashCount = kMaxInputBytes / kCauseBytes;
  EXPECT_EQ(load_replay(make_crash_scenario(kCrashCount)).events.size(), kCrashCount);
}

TEST(ReplayLog, RefusesAScenarioWhoseReplayWouldNotLoad) {
  EXPECT_THAT([] { load_replay(make_crash_scenario(kMaxScenarioBytes / kCauseBytes)); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("bytes in replay.toml; the limit is 127 MiB")));
}

TEST(ReplayLog, KeepsALossOfTheTimeSourceUntilTheClocksAreBack) {
  const TemporaryDirectory directory;
  const Scenario scenario = parse_scenario("duration_ms = inf\nplant.unit_count = 1");
  ReplayLog log(directory.get_path(), scenario, true);
  HistoryWriter history(directory.get_path(), scenario.plant.layout, {.is_recoverable = true});
  log.enable_rotation(1);
  const Event crash{.type = EventType::kCrash, .start_ns = kSecond, .duration_ns = kMillisecond};
  log.append_event(crash);
  // The clocks need up to 80 s to slew back.
  log.append_event({.type = EventType::kGrandmasterLoss,
                    .start_ns = kSecond,
                    .duration_ns = 2 * kSecond,
                    .drift_ppm = 200,
                    .slew_ppm = 5});
  log.append_event(crash);
  log.remove_ended_logs(82 * kSecond, history);
  EXPECT_EQ(log.copy_texts().size(), 3);
  log.remove_ended_logs(90 * kSecond, history);
  EXPECT_EQ(log.copy_texts().size(), 2);
}

TEST(ReplayLog, LogsAnEventAfterTheEndAtTheEnd) {
  const Scenario scenario = parse_scenario("duration_ms = 500\nplant.unit_count = 1");
  const Scenario replay = load_replay(scenario, {{.type = EventType::kCrash, .start_ns = 500 * kMillisecond + 26}});
  ASSERT_EQ(replay.events.size(), 1);
  EXPECT_EQ(replay.events.front().start_ns, replay.duration_ns);
}

}  // namespace
}  // namespace peerex
