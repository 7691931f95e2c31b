#include <fstream>
#include <set>

#include "tests/campaign/history_expectation.h"

namespace peerex {
namespace {

constexpr const char* kRegressionDirectory = PEEREX_SOURCE_DIRECTORY "/tests/campaign/regressions";

std::set<std::string> list_scenario_names() {
  std::set<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(kRegressionDirectory)) names.insert(entry.path().stem());
  return names;
}

/// Returns the text after `prefix` of each line that begins with it.
std::vector<std::string> read_expectations(const std::string& path, std::string_view prefix) {
  std::vector<std::string> expectations;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(prefix)) expectations.push_back(line.substr(prefix.size()));
  }
  return expectations;
}

class RegressionScenario : public testing::TestWithParam<std::string> {};

TEST_P(RegressionScenario, ReachesItsSituationAndBreachesNothingThatMustHold) {
  const std::string path = fmt::format("{}/{}.toml", kRegressionDirectory, GetParam());
  const PlantRun run(load_scenario(path), {.on_warning = [](const std::string& line) { ADD_FAILURE() << line; }});
  EXPECT_TRUE(run.is_safe());
  const std::vector<std::string> verdicts = read_expectations(path, "# verdict: ");
  EXPECT_EQ(get_name(run.get_result().verdict), verdicts.empty() ? "pass" : verdicts.front())
      << "see the \"# verdict: \" comment of " << path;
  EXPECT_NE(run.get_result().recovery, Recovery::kNotRecovered) << run.get_result().recovery_message;

  const std::vector<std::string> expectations = read_expectations(path, "# expect: ");
  EXPECT_FALSE(expectations.empty()) << path << " needs an \"# expect: \" comment; see history_expectation.h";
  for (const std::string& expectation : expectations) EXPECT_TRUE(check_history_expectation(run, expectation));
}

TEST(HistoryExpectation, CountsTheMatchingRows) {
  const PlantRun run(R"(
    duration_ms = 60
    plant.unit_count = 1
    event = [{ at_ms = 20, type = "crash", target = "u01.c2" }])");
  for (const char* expectation : {"10 controllers 10..30 node=u01.c2", "30+ controllers 10..30 node=u01.c[12]",
                                  "30 controllers 10..20 node!=u01.c2", "4 controllers 0..60 cycle>4 cycle<6"}) {
    EXPECT_TRUE(check_history_expectation(run, expectation));
  }
  for (const char* expectation :
       {"9 controllers 10..30 node=u01.c2", "11+ controllers 10..30 node=u01.c2", "0 alarms 20..60 alarm=node_dead"}) {
    EXPECT_FALSE(check_history_expectation(run, expectation));
  }
  for (const char* expectation :
       {"0 controller 0..60", "0 controllers 0..60 name=u01.c2", "0 controllers node=u01.c2"}) {
    EXPECT_THROW(std::ignore = check_history_expectation(run, expectation), std::invalid_argument);
  }
}

INSTANTIATE_TEST_SUITE_P(, RegressionScenario, testing::ValuesIn(list_scenario_names()),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace peerex
