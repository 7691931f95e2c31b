#include "config/scenario.h"
#include "tests/config/input_error.h"

namespace peerex {
namespace {

using testing::ElementsAre;

std::vector<std::string> expand_fault(const std::string& keys) {
  const Scenario scenario = parse_scenario(
      "duration_ms = 2000\nevent = [{at_ms = 100, type = 'grid_fault', reactance_pu = 0.1, " + keys + "}]");
  std::vector<std::string> texts;
  for (const Event& event : parse_scenario(format_scenario(scenario)).events) {
    texts.push_back(fmt::format("{} {}{} for {}", to_ms(event.start_ns),
                                event.type == EventType::kGridFault ? std::string(get_name(event.fault_kind))
                                                                    : get_target_name(event, scenario.plant),
                                event.is_single_pole ? " pole" : "",
                                event.duration_ns == kNever ? HUGE_VAL : to_ms(event.duration_ns)));
  }
  return texts;
}

TEST(LineProtection, OpensAndReclosesTheFaultedLine) {
  EXPECT_THAT(expand_fault("duration_ms = 80, line = 2"), ElementsAre("100 three_phase for 80", "180 line2 for inf"));
  EXPECT_THAT(expand_fault("duration_ms = 80, line = 1, reclose_ms = 300, kind = 'line_to_line'"),
              ElementsAre("100 line_to_line for 80", "180 line1 for 300"));
  EXPECT_THAT(expand_fault("duration_ms = 80, line = 2, reclose_ms = 500, kind = 'line_to_ground', single_pole = true, "
                           "permanent = true"),
              ElementsAre("100 line_to_ground for 80", "180 line2 pole for 500", "680 line_to_ground for 80",
                          "760 line2 for inf"));
}

TEST(LineProtection, RejectsWhatNoProtectionDoes) {
  for (const auto& row : std::map<std::string, std::string>{
           {"kind = 'line_to_earth'", "did you mean \"line_to_"},
           {"duration_ms = 80, line = 3", "line = 3: out of range; expected 1 to 2"},
           {"line = 1", "requires duration_ms"},
           {"duration_ms = 80, reclose_ms = 300", "reclose_ms = 300: requires the key line"},
           {"duration_ms = 80, line = 1, permanent = true", "requires reclose_ms"},
           {"duration_ms = 80, line = 1, reclose_ms = 300, single_pole = true", "one pole clears only"},
           {"duration_ms = 80, line = 1, kind = 'line_to_ground', single_pole = true",
            "reclose_ms of at most 10000"}}) {
    EXPECT_THAT([&] { expand_fault(row.first); }, throws_input_error(row.second));
  }
}

TEST(LineProtection, RefusesAFaultThatWouldReturnAfterTheEnd) {
  EXPECT_THAT([] { return expand_fault("duration_ms = 80, line = 1, reclose_ms = 15000, permanent = true"); },
              throws_input_error("the fault at the reclosing starts at 15180 ms, after the end of the run"));
  EXPECT_THAT(expand_fault("duration_ms = 5000, line = 1"), ElementsAre("100 three_phase for 5000"));
}

TEST(LineProtection, RefusesAConditionalFaultWhoseLockoutCannotHappen) {
  const auto parse_fault = [](int reclose_ms) {
    return parse_scenario(
        "duration_ms = 2000\nevent = [{at_ms = 100, type = 'setpoint', target = 'u01', value_pu = 1, request_id = 'a'},"
        "{after_acknowledgement = 'a', at_ms = 5, type = 'grid_fault', reactance_pu = 1, duration_ms = 80, line = 1, "
        "permanent = true, reclose_ms = " +
        std::to_string(reclose_ms) + "}]");
  };
  EXPECT_THAT([&] { return parse_fault(1900); }, throws_input_error("ends 2065 ms after the acknowledgement"));
  EXPECT_EQ(parse_fault(1800).events.size(), 5);
}

}  // namespace
}  // namespace peerex
