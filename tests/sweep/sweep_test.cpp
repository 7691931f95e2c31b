#include "sweep/sweep.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "batch/run_groups.h"
#include "campaign/schedule.h"
#include "core/random.h"
#include "core/temporary_directory.h"
#include "simulator/runner/memory_run.h"

namespace peerex {
namespace {

using testing::ElementsAre;

constexpr std::string_view kScenario = R"(
  duration_ms = 600
  plant.unit_count = 2
  recorder = { pre_trigger_ms = 20, post_trigger_ms = 100 }
  operators.rate_per_s = 50
  event = [
    { at_ms = 300, type = "crash", target = "u01.c2", duration_ms = 40, disk = "empty" },
    { at_ms = 200, type = "grid_fault", duration_ms = 30, reactance_pu = 0.2 },
    { at_ms = 250, type = "grid_fault", duration_ms = 20, reactance_pu = 0.5 },
    { at_ms = 350, type = "setpoint", target = "u02", value_pu = 1.001, request_id = "a" },
    { at_ms = 0.5, type = "pause", target = "u02.c1", duration_ms = 5, after_acknowledgement = "a" },
    { at_ms = 100, type = "setpoint", target = "u02", value_pu = 1.001, request_id = "b" },
    { at_ms = 400, type = "pause", target = "u01.b1", duration_ms = 5 }])";

class SweepTest : public testing::Test {
 protected:
  SweepTest() { replace_file(scenario_path_, kScenario); }

  [[nodiscard]] SweepPlan make_plan(const std::vector<std::string>& variations,
                                    const std::string& bisection = "") const {
    return make_sweep_plan(scenario_path_, {}, variations, bisection);
  }

  [[nodiscard]] std::vector<RunGroup> group_all_points(const std::vector<std::string>& variations) const {
    const SweepPlan plan = make_plan(variations);
    std::vector<RunOutline> outlines(plan.count_points());
    for (int point = 0; point < plan.count_points(); ++point)
      outlines[point] = outline_run(point, plan.load_point(point));
    return group_runs(outlines, 2);
  }

  void expect_digests_of_separate_runs(const SweepPlan& plan) const {
    const BatchDocument document = run_sweep(
        {{.output_directory = directory_.get_path() / "out", .replace_existing = true, .job_count = 2}, plan});
    ASSERT_EQ(document.results["points"].size(), plan.count_points());
    for (const BatchJson& point : document.results["points"]) {
      const MemoryRun run(plan.load_point(point["point"]), {});
      EXPECT_EQ(point["digest"], run.get_result().digest) << point["values"];
      EXPECT_EQ(point["verdict"], get_name(run.get_result().verdict)) << point["values"];
    }
  }

  TemporaryDirectory directory_;
  std::filesystem::path scenario_path_ = directory_.get_path() / "scenario.toml";
};

TEST_F(SweepTest, ListsTheValuesOfRangesExactly) {
  const auto list_values = [&](const std::string& text) { return make_plan({"key=" + text}).axes.front().values; };
  EXPECT_THAT(list_values("-0.3:0.35:0.1"), ElementsAre("-0.3", "-0.2", "-0.1", "0", "0.1", "0.2", "0.3"));
  EXPECT_THAT(list_values("1e3:0:-500"), ElementsAre("1000", "500", "0"));
  EXPECT_THAT(list_values("7:7:1"), ElementsAre("7"));
  EXPECT_THAT(list_values(R"( kept , "a,b:c",[1, 2])"), ElementsAre("kept", R"("a,b:c")", "[1, 2]"));
}

TEST_F(SweepTest, ABisectionsGridResolvesOnePercentOrOneInteger) {
  const std::vector<std::string> values = make_plan({}, "network.link_rate_mbit_s=100.5:1000").axes.front().values;
  EXPECT_THAT(std::vector({values[0], values[1], values.back()}), ElementsAre("100.5", "105.5", "1000"));
  EXPECT_THAT(make_plan({}, "plant.unit_count=2:5").axes.front().values, ElementsAre("2", "3", "4", "5"));
}

TEST_F(SweepTest, OnlyPointsWithTheSameSettingsShareABeginning) {
  const std::vector<RunGroup> groups = group_all_points({"seed=1,2", "event.1.at_ms=320,0,310"});
  const auto has_members = [](auto... members) { return testing::Field(&RunGroup::members, ElementsAre(members...)); };
  const auto is_member = [](int point, TimeNs time_ms) {
    return testing::FieldsAre(point, time_ms * kMillisecond, testing::_);
  };
  EXPECT_THAT(groups, ElementsAre(has_members(is_member(1, 0)), has_members(is_member(2, 310), is_member(0, 320)),
                                  has_members(is_member(4, 0)), has_members(is_member(5, 310), is_member(3, 320))));
}

TEST_F(SweepTest, ForkedPointsHaveTheDigestsOfSeparateRuns) {
  for (const std::vector<std::string>& variations : std::vector<std::vector<std::string>>{
           {"event.1.at_ms=0,7.9,8,63.9,64,71.999,72,72.001,330,599.5,599.999"},
           {"event.2.at_ms=150,250,249.99", "event.2.duration_ms=10,60"},
           {"event.1.target=u01.c1,u*.c3,archive1", "event.1.disk=old,kept"},
           {"event.5.at_ms=0,0.55,3"},
           {"event.4.at_ms=300,380", "event.4.request_id=a", "event.6.request_id=a,b"},
           {"event.7.repeat_count=1,3", "event.7.repeat_interval_ms=20", "start=cold"},
           {"event.7.at_ms=400,400"}}) {
    SCOPED_TRACE(variations.front());
    const SweepPlan plan = make_plan(variations);
    ASSERT_LT(group_all_points(variations).size(), plan.count_points());
    expect_digests_of_separate_runs(plan);
  }
}

TEST_F(SweepTest, ForksAmidTheFaultsOfRandomSchedules) {
  Random random(1);
  for (int index = 0; index < 8; ++index) {
    const Scenario scenario = generate_schedule(19, index, std::array<std::string, 1>{"duration_ms=1200"}).scenario;
    replace_file(scenario_path_, format_scenario(scenario));
    const std::int64_t event_index = random.draw_integer(0, std::ssize(scenario.events) - 1);
    const double start_ms = to_ms(scenario.events[event_index].start_ns);
    SCOPED_TRACE(index);
    expect_digests_of_separate_runs(
        make_plan({fmt::format("event.{}.at_ms={},{},{}", event_index + 1, start_ms, start_ms + 0.4, start_ms + 150)}));
  }
}

}  // namespace
}  // namespace peerex
