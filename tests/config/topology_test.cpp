#include <fmt/core.h>
#include <gtest/gtest.h>

#include "config/scenario.h"

namespace peerex {
namespace {

/// Returns each link from `node` to the root as "NAME RATE DELAY_NS".
std::string describe_path(const PlantConfig& plant, std::string_view node, LanId lan) {
  const std::vector<Device>& devices = plant.topology[lan].devices;
  const Device* device = &devices[plant.layout.find_node(node).value()];
  std::string text;
  for (; device->parent != kNoDevice; device = &devices[device->parent]) {
    text += fmt::format("{} {} {}, ", device->link_name, device->rate_mbit_s, device->delay_ns);
  }
  return text + device->name;
}

void expect_same_paths_after_round_trip(const Scenario& scenario) {
  const PlantConfig copy = parse_scenario(format_scenario(scenario)).plant;
  for (int node = 0; node < copy.layout.get_node_count(); ++node) {
    const std::string name = copy.layout.get_node_name(node);
    for (const LanId lan : {0, 1}) EXPECT_EQ(describe_path(copy, name, lan), describe_path(scenario.plant, name, lan));
  }
}

TEST(Topology, SharedTrunkSeparatesControllersFromTheField) {
  const PlantConfig plant = parse_scenario("").plant;
  EXPECT_EQ(describe_path(plant, "u07.s3", 0), "u07.s3/a 1000 250, a.u07/up 1000 1500, a.hall/up 1000 2500, a.room");
  EXPECT_EQ(describe_path(plant, "u07.c2", 1), "u07.c2/b 1000 100, b.rack2/up 1000 100, b.room");
  EXPECT_EQ(describe_path(plant, "archive2", 1), "archive2/b 1000 100, b.room");
}

TEST(Topology, UnitCellsAttachControllersToTheUnitSwitchAtFullRate) {
  const PlantConfig plant = parse_scenario("network = { topology = 'unit-cells', field_link_rate_mbit_s = 100 }").plant;
  EXPECT_EQ(describe_path(plant, "u07.c2", 0), "u07.c2/a 1000 250, a.u07/up 1000 1500, a.hall/up 1000 2500, a.room");
  EXPECT_EQ(describe_path(plant, "u07.b8", 1), "u07.b8/b 100 250, b.u07/up 1000 1500, b.hall/up 1000 2500, b.room");
}

TEST(Topology, CustomSwitchesAndLinkGlobs) {
  const std::vector<std::string> overrides{"link.u*.s*/?.rate_mbit_s=10", "link.b.upper-hall/up.delay_us=9"};
  const Scenario scenario = load_scenario(PEEREX_SOURCE_DIRECTORY "/scenarios/two-halls.plant.toml", overrides);
  EXPECT_EQ(describe_path(scenario.plant, "u03.s1", 1),
            "u03.s1/b 10 250, b.lower-hall/up 1000 10000, b.upper-hall/up 1000 9000, b.room");
  EXPECT_EQ(describe_path(scenario.plant, "u01.b1", 0), "u01.b1/a 100 250, a.upper-hall/up 1000 2500, a.room");
  expect_same_paths_after_round_trip(scenario);
}

TEST(Topology, OverrideHasTheSameEffectOnAStoredScenarioAsOnItsSource) {
  for (const char* const source : {"link.'?.hall/up'.rate_mbit_s = 1000", R"(network.topology = "custom"
         switch = [{name = "room", nodes = ["gateway?", "archive?"], node_rate_mbit_s = 1000},
                   {name = "hall", uplink = "room", rate_mbit_s = 1000, nodes = "u*"}]
         link."u01.c1/?".rate_mbit_s = 100
         link."u01.c3/a".rate_mbit_s = 1000)",
                                   R"(network.topology = "custom"
         switch = [{name = "room", lan = "a", nodes = "*", node_rate_mbit_s = 1000},
                   {name = "room", lan = "b", nodes = "*"}])",
                                   R"(network.topology = "custom"
         switch = [{name = "room", lan = "a", nodes = "*"}, {name = "hall", lan = "b"},
                   {name = "room", lan = "b", uplink = "hall", rate_mbit_s = 1000, nodes = "*"}])"}) {
    const auto list_rates = [](const std::string& text) {
      const Scenario scenario = parse_scenario(text, std::array<std::string, 1>{"network.link_rate_mbit_s=2000"});
      std::vector<double> rates_mbit_s;
      for (const LanTopology& lan : scenario.plant.topology)
        std::ranges::transform(lan.devices, std::back_inserter(rates_mbit_s), &Device::rate_mbit_s);
      return rates_mbit_s;
    };
    EXPECT_EQ(list_rates(format_scenario(parse_scenario(source))), list_rates(source)) << source;
  }
}

TEST(Topology, GeneratedTopologyHasACustomForm) {
  Scenario scenario = parse_scenario("plant.unit_count = 2");
  scenario.plant.network.topology = "custom";
  expect_same_paths_after_round_trip(scenario);
}

}  // namespace
}  // namespace peerex
