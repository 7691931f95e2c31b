#include <set>

#include "tests/support/plant_run.h"

namespace peerex {
namespace {

constexpr const char* kRegressionDirectory = PEEREX_SOURCE_DIRECTORY "/tests/campaign/regressions";

std::set<std::string> list_scenario_names() {
  std::set<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(kRegressionDirectory)) names.insert(entry.path().stem());
  return names;
}

class RegressionScenario : public testing::TestWithParam<std::string> {};

TEST_P(RegressionScenario, BreachesNothingThatMustHold) {
  const PlantRun run(load_scenario(fmt::format("{}/{}.toml", kRegressionDirectory, GetParam())),
                     {.on_warning = [](const std::string& line) { ADD_FAILURE() << line; }});
  EXPECT_TRUE(run.is_safe());
  EXPECT_NE(run.get_result().recovery, Recovery::kNotRecovered) << run.get_result().recovery_message;
}

INSTANTIATE_TEST_SUITE_P(, RegressionScenario, testing::ValuesIn(list_scenario_names()),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace peerex
