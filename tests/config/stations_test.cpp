#include "config/scenario.h"
#include "tests/config/input_error.h"

namespace peerex {
namespace {

using testing::ElementsAre;

Scenario parse_cascade(const std::string& events) {
  return parse_scenario("plant = {station_count = 3, unit_count = 2}\nevent = [" + events + "]");
}

std::vector<std::string> list_targets(const Scenario& scenario) {
  std::vector<std::string> names(scenario.events.size());
  std::ranges::transform(scenario.events, names.begin(),
                         [&](const Event& event) { return get_target_name(event, scenario.plant); });
  return names;
}

const std::string kEvents = R"(
    {at_ms = 1, type = "crash", target = ["s2.u01.c1", "u01.c1", "s[13].*2.s1"]},
    {at_ms = 2, type = "link_down", target = "s3.a.hall/up"},
    {at_ms = 3, type = "line_trip", line = 2, target = "s2"},
    {at_ms = 4, type = "grid_voltage", value_pu = 0.99})";

TEST(Stations, PrefixSelectsStationsAndNoPrefixSelectsAll) {
  const Scenario cascade = parse_cascade(kEvents);
  EXPECT_THAT(list_targets(select_station(cascade, 0)), ElementsAre("u01.c1", "u02.s1", ""));
  EXPECT_THAT(list_targets(select_station(cascade, 1)), ElementsAre("u01.c1", "line2", ""));
  EXPECT_THAT(list_targets(select_station(cascade, 2)), ElementsAre("u01.c1", "u02.s1", "a.hall/up", ""));
}

TEST(Stations, CascadeAndStationSurviveFormatting) {
  const Scenario cascade = parse_cascade(kEvents);
  for (int station = 0; station < 3; ++station) {
    const Scenario expected = select_station(cascade, station);
    const std::string text = format_scenario(expected);
    EXPECT_EQ(format_scenario(select_station(parse_scenario(format_scenario(cascade)), station)), text);
    EXPECT_EQ(format_scenario(parse_scenario(text)), text);
    EXPECT_EQ(parse_scenario(text).seed, expected.seed);
    EXPECT_EQ(expected.seed == cascade.seed, station == 0);
    EXPECT_EQ(expected.station->remote_events.size(), station == 1 ? 0 : 1);
  }
}

TEST(Stations, RejectsEventsThatCannotActAsWritten) {
  const std::string request = "{at_ms = 1, type = 'setpoint', target = 's1.u01', value_pu = 1, request_id = 'a'},";
  for (const auto& row : std::map<std::string, std::string>{
           {"type = 'crash', target = 's4.u01.c1'", "\"s4\" matches no station"},
           {"type = 'crash', target = 's2.u03.c1'", "\"u03.c1\" matches no node"},
           {"type = 'isolate', target = 's2.u01.c1', from = 's1.u01.c2'", "station prefix"},
           {"type = 'grid_voltage', value_pu = 1, target = 's2'", "target"},
           {"type = 'crash', target = 'u01.c1', after_acknowledgement = 'a'", "request_id in station s2"},
           {"type = 'load_rejection', target = 's1.u01', after_acknowledgement = 'a'", "in advance"}}) {
    EXPECT_THAT([&] { parse_cascade(request + "{at_ms = 1, " + row.first + "}"); }, throws_input_error(row.second));
  }
}

}  // namespace
}  // namespace peerex
