#include <gmock/gmock.h>

#include <csignal>

#include "campaign/campaign.h"
#include "campaign/run_order.h"
#include "campaign/shrinker.h"
#include "tests/campaign/broken_node.h"
#include "tests/support/plant_run.h"

namespace peerex {
namespace {

TEST(Schedules, DependOnTheSeedAndTheIndexAndObeyOverrides) {
  const auto format_schedule = [](std::uint64_t seed, int index) {
    return format_scenario(generate_schedule(seed, index).scenario);
  };
  EXPECT_EQ(format_schedule(1, 2), format_schedule(1, 2));
  EXPECT_NE(format_schedule(1, 2), format_schedule(1, 4));
  EXPECT_NE(format_schedule(1, 2), format_schedule(2, 2));
  for (int index = 0; index < 20; ++index) {
    const std::vector<std::string> overrides{"plant.unit_count=5",     "plant.gateway_count=1",
                                             "plant.archive_count=1",  "plant.bridges_per_unit=2",
                                             "operators.rate_per_s=7", fmt::format("duration_ms={}", 1 + 100 * index)};
    const Scenario scenario = generate_schedule(1, index, overrides).scenario;
    EXPECT_EQ(scenario.plant.layout.unit_count, 5);
    EXPECT_EQ(scenario.operators.rate_per_s, 7);
    EXPECT_EQ(scenario.duration_ns, (1 + 100 * index) * kMillisecond);
  }
}

TEST(Schedules, IncludeOtherModelsAndCascadesUnlessOverridesPreventIt) {
  const auto get_exciter = [](const Scenario& scenario) { return scenario.plant.units.front().regulator.model; };
  std::set<ExciterModel> exciters;
  for (int index = 12; index < 200; index += 13) exciters.insert(get_exciter(generate_schedule(1, index).scenario));
  for (const ExciterModel model :
       {ExciterModel::kExst1, ExciterModel::kIeeet1, ExciterModel::kEsdc1a, ExciterModel::kEsac8b})
    EXPECT_TRUE(exciters.contains(model)) << get_name(model);
  EXPECT_EQ(generate_schedule(1, 60).scenario.plant.station_count, 2);

  const std::array<std::string, 1> overrides{"regulator.kpr=30"};
  EXPECT_EQ(get_exciter(generate_schedule(1, 12, overrides).scenario), ExciterModel::kEsst4b);
  EXPECT_EQ(generate_schedule(1, 60, overrides).scenario.plant.station_count, 1);
}

TEST(Schedules, ChangeNothingInAUserPlant) {
  const UserPlant plant{load_scenario(PEEREX_SOURCE_DIRECTORY "/scenarios/two-halls.plant.toml")};
  std::set<EventType> event_types;
  for (int index = 0; index < 200; ++index) {
    const Scenario scenario = generate_schedule(1, index, {}, &plant).scenario;
    Scenario with_drawn_plant = plant.scenario;
    with_drawn_plant.plant = scenario.plant;
    ASSERT_EQ(format_scenario(with_drawn_plant), format_scenario(plant.scenario)) << index;
    for (const Event& event : scenario.events) event_types.insert(event.type);
  }
  EXPECT_EQ(event_types.size(), get_enum_names(EventType{}).size());
}

TEST(CampaignResult, DoesNotDependOnTheOrderOfItsRuns) {
  const auto add_runs = [](const std::vector<int>& run_indices) {
    CampaignResult result{{.max_failures_per_cause = 2}};
    for (const int index : run_indices) {
      result.add_runs({.failure_counts = {{"crash", 1}},
                       .failures = {{index, {"crash"}}},
                       .maxima = {{"latency", {index == 1 ? 5.0 : 7.0, index}}}});
    }
    return result;
  };
  const CampaignResult result = add_runs({4, 3, 1, 2});
  EXPECT_EQ(result.format_json(1), add_runs({1, 2, 3, 4}).format_json(1));
  EXPECT_EQ(result.maxima.at("latency").run_index, 2);
  EXPECT_EQ(result.failures.back().run_index, 2);
}

TEST(RunOrder, StartsALongRunFirstAndGivesItThreadsOnlyIfItCouldEndLast) {
  const auto find_size = [small = parse_scenario("plant.unit_count = 1").plant.layout,
                          large = parse_scenario("").plant.layout](int index) {
    return ScheduleSize{index == 7 ? large : small, kSecond};
  };
  const RunOrder short_order(IndexSet(3, 50), 4, find_size);
  EXPECT_EQ(short_order.select_task(0), 7);
  EXPECT_EQ(short_order.select_task(1), 3);
  EXPECT_GT(short_order.get_share(7).thread_count, 1);
  EXPECT_EQ(short_order.get_share(3).thread_count, 1);
  // The estimate of run 7 is 0.69 of a job's mean load, and 0.38 at half its duration.
  EXPECT_EQ(RunOrder(IndexSet(3, 380), 4, find_size).get_share(7).thread_count, 2);
  const auto find_shorter_size = [&](int index) {
    return ScheduleSize{find_size(index).layout, index == 7 ? kSecond / 2 : kSecond};
  };
  EXPECT_EQ(RunOrder(IndexSet(3, 380), 4, find_shorter_size).get_share(7).thread_count, 1);
  // Equal runs would take two rounds instead of one.
  EXPECT_EQ(RunOrder(IndexSet(0, 3), 4, [&](int) { return find_size(7); }).get_share(0).thread_count, 1);

  const RunOrder long_order(IndexSet(0, 999), 4, find_size);
  IndexSet started_tasks;
  for (int count = 0; count < 1000; ++count) started_tasks.add_index(long_order.select_task(count));
  EXPECT_EQ(started_tasks.get_ranges(), IndexSet(0, 999).get_ranges());
}

TEST(Shrinker, KeepsOnlyTheUnitEventsAndSettingsThatTheDefectNeeds) {
  Scenario original = generate_schedule(1, 0, std::array<std::string, 2>{"plant.unit_count=9", "start=cold"}).scenario;
  const std::vector<Event> causes = parse_events(R"(event = [
    { at_ms = 250.3, type = 'slow', target = 'u07.c2', delay_us = 0.5 },
    { at_ms = 270.7, type = 'slow', target = 'u07.b3', delay_us = 0.5 }])",
                                                 original.plant);
  original.events.insert(original.events.begin() + 50, causes[0]);
  original.events.push_back(causes[1]);
  const auto find_defect = [](const Scenario& scenario) -> std::optional<RunDefect> {
    if (scenario.start != StartMode::kCold || std::ranges::count(scenario.events, 0.5, &Event::delay_us) != 2)
      return {};
    const Event& last = scenario.events.back();
    return RunDefect{.unit = scenario.plant.layout.get_unit(last.target), .time_ns = last.start_ns};
  };
  const Scenario shrunk = shrink_scenario({original, *find_defect(original)}, find_defect, 200).scenario;
  EXPECT_EQ(format_scenario(shrunk), format_scenario(parse_scenario(R"(
    duration_ms = 100
    start = 'cold'
    plant.unit_count = 1
    event = [{ at_ms = 50, type = 'slow', target = 'u01.c2', delay_us = 0.5 },
             { at_ms = 70, type = 'slow', target = 'u01.b3', delay_us = 0.5 }])")));
}

TEST(Campaign, ShrinksARunThatCrashes) {
  const TemporaryDirectory directory;
  const auto create_node_once = [nodes = std::set<NodeId>()](const BootContext& context) mutable {
    if (!nodes.insert(context.node).second) std::abort();
    return create_node(context);
  };
  const CampaignResult result =
      CampaignResult::parse_json(run_campaign({{.output_directory = directory.get_path(), .job_count = 2},
                                               {.run_count = 3, .max_failures_per_cause = 1},
                                               create_node_once})
                                     .results);
  EXPECT_GT(result.failure_counts.at("crash"), 1);
  ASSERT_EQ(result.failures.size(), 1);
  const Scenario shrunk = load_scenario(directory.get_path() / result.failures[0].scenario_path);
  EXPECT_THAT(shrunk.events, testing::ElementsAre(testing::Field(&Event::type, EventType::kCrash)));
}

TEST(Campaign, HasNoVerdictUntilARunThatIsAlwaysKilledHasBeenResumed) {
  const TemporaryDirectory directory;
  CampaignOptions options{{.output_directory = directory.get_path(), .resume_existing = true}, {.run_count = 1}};
  options.create_node = [](const BootContext& context) {
    raise(SIGKILL);
    return create_node(context);
  };
  const BatchDocument killed = run_campaign(options);
  EXPECT_EQ(killed.get_verdict(), Verdict::kNoVerdict);
  EXPECT_EQ(killed.results.at("failed_run_count"), 0);
  options.create_node = nullptr;
  EXPECT_EQ(run_campaign(options).get_verdict(), Verdict::kPass);
}

TEST(Campaign, RepeatsAStoredCrashWhenItIsResumed) {
  const TemporaryDirectory directory;
  CampaignOptions options{{.output_directory = directory.get_path(), .resume_existing = true},
                          {.run_count = 1, .overrides = {"plant.unit_count=1", "duration_ms=50"}}};
  options.create_node = [](const BootContext&) -> std::unique_ptr<Node> { throw std::bad_alloc(); };
  ASSERT_EQ(run_campaign(options).get_verdict(), Verdict::kNoVerdict);
  options.create_node = [](const BootContext&) -> std::unique_ptr<Node> { throw std::logic_error("a defect"); };
  ASSERT_EQ(run_campaign(options).get_verdict(), Verdict::kFail);
  options.create_node = nullptr;
  EXPECT_EQ(run_campaign(options).get_verdict(), Verdict::kPass);
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path() / "failures/original"));
}

// The system tests run a longer campaign; this one also runs under the sanitizers.
TEST(Campaign, CheckerAgreesThatEvenRunsAreWithinThePremise) {
  const TemporaryDirectory directory;
  std::array<std::int64_t, 2> beyond_counts{};
  for (int index = 0; index < 16; ++index) {
    const CampaignResult result =
        CampaignResult::parse_json(run_campaign({{.output_directory = directory.get_path(), .replace_existing = true},
                                                 {.run_count = 1, .first_run_index = index}})
                                       .results);
    EXPECT_TRUE(result.has_passed()) << result.failures[0].defect.message;
    beyond_counts[index % 2] += result.get_count("totals", "runs_beyond_premise");
  }
  EXPECT_THAT(beyond_counts, testing::ElementsAre(0, testing::Ge(6)));
}

}  // namespace
}  // namespace peerex
