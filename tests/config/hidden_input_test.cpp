#include "config/scenario.h"
#include "tests/config/input_error.h"

// Input that another part of the file would hide.

namespace peerex {
namespace {

Scenario parse_with_override(std::string_view text, const std::string& assignment) {
  return parse_scenario(text, std::array{assignment});
}

TEST(HiddenInput, RefusesAPlantWideOverrideThatEveryUnitReplaces) {
  static constexpr std::string_view kPlant = "plant.unit_count = 2\nunit.u01.generator.h = 3\nunit.u02.generator.h = 3";
  EXPECT_THAT([] { return parse_with_override(kPlant, "generator.h=9"); },
              throws_input_error("--set generator.h=9: has no effect"));
  EXPECT_EQ(parse_with_override(kPlant, "generator.h=3").plant.units[0].generator.h, 3);
  EXPECT_EQ(
      parse_with_override("plant.unit_count = 2\nunit.u01.generator.h = 3", "generator.h=9").plant.units[1].generator.h,
      9);
}

TEST(HiddenInput, AcceptsAPlantWideOverrideThatOneStationTakes) {
  const Scenario scenario =
      parse_with_override("plant.unit_count = 1\n[[station]]\nunit.u01.generator.h = 3\n[[station]]", "generator.h=9");
  EXPECT_EQ(scenario.plant.get_station(1).units[0].generator.h, 9);
}

TEST(HiddenInput, EachFailureGroupOfACascadeHasATargetOfItsOwn) {
  constexpr std::string_view kCascade = R"(
    plant.unit_count = 1
    [[station]]
    failure_group = [{ name = "s2.feeder", members = ["u01.c1"] }]
    [[station]]
    failure_group = [{ name = "feeder", members = ["u01.c*"] }])";
  for (const auto& [target, station, member_count] : {std::tuple("s2.feeder", 1, 4), {"s1.s2.feeder", 0, 1}}) {
    const Scenario scenario =
        parse_with_override(kCascade, fmt::format("event.add={{at_ms=1,type='group_failure',target='{}'}}", target));
    ASSERT_EQ(scenario.events.size(), member_count) << target;
    EXPECT_EQ(scenario.events.front().stations, StationSet().set(station));
  }
}

}  // namespace
}  // namespace peerex
