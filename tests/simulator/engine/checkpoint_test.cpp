// A run that is saved and restored must not differ from an uninterrupted one.
#include <gmock/gmock.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "campaign/schedule.h"
#include "core/file.h"
#include "core/random.h"
#include "network/statistics.h"
#include "tests/simulator/engine/delayed_executor.h"
#include "tests/simulator/engine/fault_scenarios.h"
#include "tests/support/interrupted_run.h"
#include "tests/support/plant_run.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::map<std::string, ContentId> list_node_files(const fs::path& run_directory) {
  std::map<std::string, ContentId> files;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(run_directory / "nodes")) {
    if (entry.is_regular_file()) files[relative(entry, run_directory)] = compute_content_id(read_file_bytes(entry));
  }
  return files;
}

RunOptions get_rotating_options(std::uint64_t index) {
  const std::array options{RunOptions{},
                           RunOptions{.runtime = Runtime::kLockstep, .job_count = 2},
                           divide_units(),
                           RunOptions{.policy = {{.predicts_control = false}}},
                           RunOptions{.runtime = Runtime::kLockstep, .transport = Transport::kSharedMemory},
                           RunOptions{.edit_assignment = use_five_workers},
                           RunOptions{.runtime = Runtime::kLockstep, .transport = Transport::kUdp}};
  return options[index % options.size()];
}

/// Restores the run at `restore_count` random instants. Every third part starts without the nodes' directories.
void expect_uninterrupted_result(const Scenario& scenario, int restore_count, std::uint64_t seed,
                                 bool rotates_options) {
  std::array<nlohmann::json, 2> statistics;
  const auto collect_statistics = [&](RunOptions options, int index) {
    options.simulation.on_finish = [&statistics, index](SimulationControl& control) {
      statistics[index] = {make_lan_statistics(control.get_lan(0)), make_lan_statistics(control.get_lan(1))};
    };
    return options;
  };
  const PlantRun expected(scenario, collect_statistics({}, 0));
  Random random(seed);
  std::set<TimeNs> times_ns;
  while (std::ssize(times_ns) < restore_count)
    times_ns.insert(
        random.draw_integer(scenario.start == StartMode::kSteady ? -kMillisecond : 1, scenario.duration_ns - 1));
  InterruptedRun run(scenario);
  for (const TimeNs time_ns : times_ns) {
    run.run_until(time_ns, rotates_options ? get_rotating_options(seed++) : RunOptions());
    if (random.draw_integer(0, 2) == 0) fs::remove_all(run.get_directory() / "nodes");
  }
  const CheckResult result = run.finish_run(collect_statistics({}, 1));
  EXPECT_EQ(result.digest, expected.get_result().digest);
  EXPECT_EQ(result.verdict, expected.get_result().verdict);
  EXPECT_EQ(list_node_files(run.get_directory()), list_node_files(expected.get_directory()));
  EXPECT_EQ(nlohmann::json::diff(statistics[0], statistics[1]), nlohmann::json::array());
}

class RestoredRun : public testing::TestWithParam<std::vector<std::string>> {};

TEST_P(RestoredRun, HasTheUninterruptedResultUnderEveryFault) {
  expect_uninterrupted_result(parse_scenario(kEveryFault, GetParam()), 21, 1, true);
}

TEST_P(RestoredRun, HasTheUninterruptedResultUnderPredictableFaults) {
  expect_uninterrupted_result(parse_scenario(kPredictableFaults, GetParam()), 14, 2, true);
}

INSTANTIATE_TEST_SUITE_P(
    Networks, RestoredRun,
    testing::Values(std::vector<std::string>{},
                    std::vector<std::string>{"start=\"cold\"", "network.preemption=true", "governor.enabled=true"},
                    std::vector<std::string>{"network.link_rate_mbit_s=100", "network.priority_queues=false"}));

/// --gtest_random_seed gives other schedules.
TEST(RestoredSchedules, HaveTheUninterruptedResult) {
  const std::uint64_t seed = 100 + GTEST_FLAG_GET(random_seed);
  const std::vector<std::string> overrides{"plant.unit_count=2"};
  for (int run_index = 0; run_index < 8; ++run_index) {
    SCOPED_TRACE(fmt::format("seed {}, run {}", seed, run_index));
    expect_uninterrupted_result(generate_schedule(seed, run_index, overrides).scenario, 6, seed + run_index, false);
  }
}

TEST(RestoredMission, HasTheUninterruptedResultWhenSavedInTheDumpAndInTheRediscoveryStorm) {
  Scenario scenario = load_scenario(PEEREX_SOURCE_DIRECTORY "/scenarios/mission.toml");
  scenario.duration_ns = 3300 * kMillisecond;
  std::erase_if(scenario.events, [&](const Event& event) { return event.start_ns >= scenario.duration_ns; });
  const CheckResult expected = PlantRun(scenario, {.job_count = 2}).get_result();
  InterruptedRun run(scenario);
  run.run_until(2400 * kMillisecond, {.job_count = 4});
  run.run_until(2410 * kMillisecond, {.runtime = Runtime::kLockstep, .job_count = 2});
  run.run_until(3101 * kMillisecond, {.edit_assignment = use_five_workers});
  run.run_until(3110 * kMillisecond, {.runtime = Runtime::kLockstep, .job_count = 8});
  const CheckResult result = run.finish_run();
  EXPECT_EQ(result.digest, expected.digest);
  EXPECT_EQ(result.verdict, expected.verdict);
}

TEST(Checkpoint, SavingChangesNoResult) {
  const Scenario scenario = parse_scenario(kEveryFault);
  const std::string expected = PlantRun(scenario).get_result().digest;
  for (RunOptions options : {divide_units(), RunOptions{.runtime = Runtime::kLockstep, .job_count = 2}}) {
    const auto contents = std::make_shared<MemoryContentStore>();
    options.simulation.callback_interval_cycles = 13;
    options.simulation.on_cycle = [&](SimulationControl& control) { EXPECT_TRUE(control.save_checkpoint(contents)); };
    EXPECT_EQ(PlantRun(scenario, options).get_result().digest, expected);
  }
}

TEST(Checkpoint, WaitsForTheCrashOfAKilledProcessAndKeepsItDeadInEitherRuntime) {
  InterruptedRun run(parse_scenario("duration_ms = 100\nplant.unit_count = 1"));
  RunOptions options{.runtime = Runtime::kLockstep, .simulation = {.callback_interval_cycles = 1}};
  options.simulation.on_cycle = [&](SimulationControl& control) {
    if (control.get_time_ns() != 50 * kMillisecond) return;
    const nlohmann::json process_ids = nlohmann::json::parse(read_file(run.get_directory() / "processes.json"));
    kill(process_ids.at("u01.c2").get<pid_t>(), SIGKILL);
  };
  run.run_until(50 * kMillisecond, options);
  EXPECT_GT(run.get_checkpoint().time_ns, 50 * kMillisecond);
  run.run_until(70 * kMillisecond, {.simulation = {.callback_interval_cycles = 1}});
  const std::string digest = run.finish_run({.runtime = Runtime::kLockstep}).digest;
  const Scenario replay = load_scenario(run.get_directory() / "replay.toml");
  ASSERT_EQ(replay.events.size(), 1U);
  EXPECT_EQ(replay.events.front().duration_ns, kNever);
  EXPECT_EQ(digest, PlantRun(replay).get_result().digest);
}

TEST(Checkpoint, IsRefusedWhileNodesAreRemote) {
  DelayedSteps racks;
  RunOptions options = delay_steps(racks);
  options.simulation.on_cycle = [](SimulationControl& control) {
    EXPECT_FALSE(control.save_checkpoint(std::make_shared<MemoryContentStore>()));
  };
  EXPECT_TRUE(PlantRun("duration_ms = 10\nplant.unit_count = 1", options).has_no_breach());
}

constexpr std::string_view kOneUnit = R"(
  duration_ms = 300
  plant.unit_count = 1
  event = [{ at_ms = 20, type = "grid_voltage", value_pu = 1.002 }, { at_ms = 30, type = "pause", target = "u01.c1" }])";

/// Injects events before and after 100 ms, and ends all events at 150 ms.
RunOptions inject_events() {
  return {.simulation = {.callback_interval_cycles = 1, .on_cycle = [](SimulationControl& control) {
                           const TimeNs time_ms = floor_div(control.get_time_ns(), kMillisecond);
                           if (time_ms == 50) control.inject_event({.type = EventType::kCrash, .target = 5});
                           if (time_ms == 120) control.inject_event({.type = EventType::kLineTrip});
                           if (time_ms == 150) control.end_events([](const Event&) { return true; });
                         }}};
}

TEST(Checkpoint, KeepsTheInjectedEventsInTheReplayFile) {
  const PlantRun expected(kOneUnit, inject_events());
  InterruptedRun run(parse_scenario(kOneUnit));
  run.run_until(100 * kMillisecond, inject_events());
  run.run_until(200 * kMillisecond, inject_events());
  EXPECT_EQ(run.finish_run().digest, expected.get_result().digest);
  EXPECT_EQ(read_file(run.get_directory() / "replay.toml"), read_file(expected.get_directory() / "replay.toml"));
}

TEST(Checkpoint, ContinuesWithTheLaterEventsAndEndsOfAReplayFile) {
  const PlantRun expected(kOneUnit, inject_events());
  InterruptedRun run(parse_scenario(kOneUnit));
  run.run_until(100 * kMillisecond, inject_events());
  run.get_scenario().events = parse_scenario(read_file(expected.get_directory() / "replay.toml")).events;
  EXPECT_EQ(run.finish_run().digest, expected.get_result().digest);
}

TEST(Checkpoint, RefusesAFurtherEventThatStartsBeforeIt) {
  InterruptedRun run(parse_scenario(kOneUnit));
  run.run_until(100 * kMillisecond);
  run.get_scenario().events.push_back({.type = EventType::kLineTrip, .start_ns = 100 * kMillisecond});
  EXPECT_THAT([&] { std::ignore = run.finish_run(); },
              ThrowsMessage<StateError>(HasSubstr("event 3 of the scenario starts before")));
}

TEST(Checkpoint, NamesATruncatedSectionInBothRuntimes) {
  InterruptedRun run(parse_scenario(kOneUnit));
  run.run_until(100 * kMillisecond);
  for (const Runtime runtime : {Runtime::kInprocess, Runtime::kLockstep}) {
    for (const char* name : {"simulation", "network", "physics", "node/u01.c2"}) {
      StateBytes& section = run.get_checkpoint().sections.at(name);
      const StateBytes intact = section;
      section.pop_back();
      EXPECT_THAT([&] { std::ignore = run.finish_run({.runtime = runtime}); },
                  ThrowsMessage<StateError>(HasSubstr(name)));
      section = intact;
    }
  }
}

TEST(Checkpoint, RefusesASectionOfAnotherTime) {
  InterruptedRun run(parse_scenario(kOneUnit));
  run.run_until(10 * kMillisecond);
  const auto earlier_sections = run.get_checkpoint().sections;
  run.run_until(100 * kMillisecond);
  for (const char* name : {"physics", "simulation"}) {
    StateBytes& section = run.get_checkpoint().sections.at(name);
    const StateBytes intact = std::exchange(section, earlier_sections.at(name));
    EXPECT_THAT([&] { std::ignore = run.finish_run(); },
                ThrowsMessage<StateError>(HasSubstr("not at the checkpoint's time")));
    section = intact;
  }
}

TEST(Checkpoint, RefusesAFileOutsideItsNodesDirectory) {
  InterruptedRun run(parse_scenario(kOneUnit));
  run.run_until(100 * kMillisecond);
  std::vector<SavedFiles> disks = run.get_checkpoint().disks.get();
  disks.front().front().path = "../../outside";
  run.get_checkpoint().disks = make_saved_disks(disks);
  EXPECT_THROW(std::ignore = run.finish_run(), StateError);
  EXPECT_FALSE(exists(run.get_directory() / "outside"));
}

}  // namespace
}  // namespace peerex
