#include <algorithm>

#include "config/scenario.h"
#include "tests/config/input_error.h"

namespace peerex {
namespace {

/// In `text`, ';' stands for a line end.
void expect_refusal(std::string text, const std::string& expected_message) {
  std::ranges::replace(text, ';', '\n');
  EXPECT_THAT([&] { return parse_scenario(text); }, throws_input_error(expected_message)) << text.substr(0, 200);
}

void expect_event_refusal(const std::string& keys, const std::string& expected_message) {
  expect_refusal("[[event]];at_ms = 1;" + keys, expected_message);
}

void expect_topology_refusal(const std::string& tables, const std::string& expected_message) {
  expect_refusal("network.topology = 'custom';[[switch]];name = 'room';" + tables, expected_message);
}

TEST(Validation, NamesTheLineValueAndNearestChoice) {
  expect_refusal(";duration = 5", R"(scenario:2: duration = 5: unknown key; did you mean "duration_ms"?)");
  expect_refusal("[netwrok]", R"(scenario:1: netwrok: unknown key; did you mean "network"?)");
  expect_refusal("[network];topology = 'unit_cells'",
                 R"(:2: network.topology = "unit_cells": unknown value; did you mean "unit-cells"?)");
  expect_refusal("[unit.u7.generator]", R"(:1: unit.u7: "u7" matches no unit; did you mean "u07"?)");
  expect_refusal("[unit.u07.generator];hh = 1", R"(:2: unit.u07.generator.hh = 1: unknown key; did you mean "h"?)");
  expect_refusal("[unit.u07.timing]", "unit.u07.timing: unknown key");
  expect_refusal("[link.'a.room/up']", "matches no link");
  expect_refusal("seed = 1;seed = 2", "scenario:2: seed = 2: invalid TOML");
}

TEST(Validation, RefusesWrongTypesAndRanges) {
  expect_refusal("duration_ms = 0", "duration_ms = 0: out of range");
  expect_refusal("duration_ms = nan", "out of range");
  expect_refusal("seed = 1.5", "expected an integer");
  expect_refusal("plant.unit_count = 2.5", "expected an integer");
  expect_refusal("plant.unit_count = true", "expected a number");
  expect_refusal("plant.unit_count = 100", "expected 1 to 99");
  expect_refusal("plant.controllers_per_unit = 3", "the only supported value is 4");
  expect_refusal("plant.frequency_hz = 55", "expected 50 or 60");
  expect_refusal("network.shaping = 0", "expected true or false");
  expect_refusal("network = 1", "expected a table");
  expect_refusal("[event]", "write [[event]]");
  expect_refusal("grid.lines = []", "at least one");
  expect_refusal("grid.lines = [{ r_pu = 1 }]", "requires x_pu");
}

TEST(Validation, ViolatedRelationPointsAtTheUsersKey) {
  expect_refusal("[timing];;controller_execution_us = 500", "scenario:3: timing.controller_execution_us = 500");
  expect_refusal("[timing];cycle_us = 5000", "scenario:2: timing.cycle_us = 5000: expected 1 to 32 waveform samples");
  expect_refusal("[unit.u07.generator];h = 3;xd = 0.2", "scenario:3: unit u07: generator.xd_p = 0.29");
  expect_refusal("[regulator];setpoint_min_pu = 1.05", "scenario:2: unit u01: generator.setpoint_pu");
}

TEST(Validation, RefusesInvalidEvents) {
  expect_event_refusal("type = 'crsh'", R"(scenario:3: event.type = "crsh": unknown value; did you mean "crash"?)");
  expect_event_refusal("type = 'crash'", "scenario:1: event.target: this required key is missing");
  expect_event_refusal("type = 'crash';traget = 'u01.c1'",
                       R"(:4: event.traget = "u01.c1": unknown key; did you mean "target"?)");
  expect_event_refusal("type = 'crash';target = 'u*.c5'", R"("u*.c5" matches no node)");
  expect_event_refusal("type = 'wrong_output';target = 'u01.s1';value_pu = 1", R"(did you mean "u01.c1"?)");
  expect_event_refusal("type = 'pause';target = 'u01.c1';disk = 'old'", R"(event.disk = "old": unknown key)");
  expect_event_refusal("type = 'pause';target = 'u01.c1';duration_ms = 0", "out of range");
  expect_event_refusal("type = 'pause';target = 'u01.c1';repeat_count = 2", "repeat_interval_ms: this required key");
  expect_event_refusal("type = 'line_trip';line = 3", "expected 1 to 2");
  const std::string setpoint = "type = 'setpoint';target = 'u01';value_pu = 1;";
  expect_event_refusal(setpoint + "gateway = 'gateway*'", "one gateway");
  expect_event_refusal(setpoint + "request_id = '" + std::string(65, 'x') + "'", "limit of 64 bytes");
  expect_event_refusal(setpoint + "request_id = 'r';after_acknowledgement = 'r'",
                       "no setpoint event that can start first");
  expect_refusal("[[event]];at_ms = 1001;type = 'line_trip';line = 1",
                 ":2: event.at_ms = 1001: the event starts after");
}

TEST(Validation, NegativeTimeRequiresTheWarmUp) {
  const std::string header = "duration_ms = 10\nseed = 1\n";
  const std::string start = "\n[[event]]\nat_ms = -2.25\n";
  const std::string fault = "type = \"pause\"\ntarget = \"u01.c1\"\n";
  const std::string event = start + "during_warm_up = true\n" + fault;
  EXPECT_EQ(format_scenario(parse_scenario(header + event)), header + event);
  expect_refusal(start + fault, "at_ms = -2.25: out of range");
  expect_refusal("start = 'cold'" + event, "at_ms = -2.25: out of range");
  expect_refusal(event + "duration_ms = 2", "expected 2.25 to");
}

TEST(Validation, RefusesInputBeyondTheLimits) {
  expect_event_refusal("type = 'pause';target = '*';repeat_count = 1000;repeat_interval_ms = 1", "250000 events");
  expect_event_refusal("type = 'pause';target = '*';repeat_count = 99;repeat_interval_ms = inf", "exceed the limit");
  expect_event_refusal("type = 'isolate';target = '*';from = '*'", "250000 events");
  std::string globs;
  std::string keys;
  for (int index = 0; index < 9000; ++index) {
    globs += "'u0?',";
    keys += fmt::format("k{} = 1;", index);
  }
  expect_refusal("operators.target = [" + globs + "]", "limit of 2048 unit globs");
  expect_refusal(keys, "limit of 8192 keys");
  std::string key;
  for (int depth = 0; depth < 100'000; ++depth) key += "',#'.";
  expect_refusal(key + "a = 1", "limit of 16 components");
  expect_refusal("a = " + std::string(100'000, '['), "nested value depth of 256");
  expect_refusal(std::string("\xff\xfes\0", 4), "UTF-16");
}

TEST(Validation, RefusesInvalidTopologiesByName) {
  expect_topology_refusal("nodes = '*';[[switch]];name = 'x';uplink = 'y';[[switch]];name = 'y';uplink = 'x'",
                          R"(:7: switch.x.uplink = "y": the uplinks form a loop: a.x -> a.y -> a.x)");
  expect_topology_refusal("nodes = '*';uplink = 'room'", "loop: a.room -> a.room");
  expect_topology_refusal("nodes = ['u*', 'gateway*', 'archive1']", "node archive2 is unreachable on LAN a");
  expect_topology_refusal("nodes = '*';lan = 'a'", "node u01.c1 is unreachable on LAN b");
  expect_topology_refusal("nodes = '*';[[switch]];name = 'x'", "switch a.x and its nodes are unreachable from a.room");
  expect_topology_refusal("nodes = '*';[[switch]];name = 'room'", R"(:6: switch.room.name = "room": duplicate switch)");
  expect_topology_refusal("nodes = '*';[[switch]];name = 'x';uplink = 'room';nodes = 'u03.b2'",
                          "node u03.b2 is already attached to a.room");
  expect_topology_refusal("nodes = '*';[[switch]];name = 'x';uplink = 'rom'", R"(did you mean "room"?)");
  expect_topology_refusal("nodes = '*';[[switch]];name = '<b>'", "letters, digits");
  expect_topology_refusal("[[switch]];name = 'x';rate_mbit_s = 0", ":6: switch.x.rate_mbit_s = 0: out of range");
  expect_refusal("[link.'a.hall/up'];rate_mbit_s = 0", ":2: link.a.hall/up.rate_mbit_s = 0: out of range");
  expect_refusal("[[switch]];name = 'room'", R"(require topology = "custom")");
}

TEST(Validation, RefusesKeysThatACustomTopologyDoesNotUse) {
  expect_topology_refusal("nodes = '*';delay_us = 9", "switch.room.delay_us = 9: the switch has no uplink");
  expect_topology_refusal("nodes = '*';rate_mbit_s = 9", "switch.room.rate_mbit_s = 9: the switch has no uplink");
  for (const std::string key : {"network.trunk_delay_us", "network.room_link_delay_us"})
    expect_refusal(key + " = 9;network.topology = 'custom';[[switch]];name = 'room';nodes = '*'", key + " = 9");
}

TEST(Validation, AcceptsAStoredPlantWithAnUnusedDelay) {
  Scenario scenario = parse_scenario("network.topology = 'custom'\n[[switch]]\nname = 'room'\nnodes = '*'");
  scenario.plant.network.trunk_delay_us = 9;
  EXPECT_EQ(parse_scenario(format_scenario(scenario)).plant.network.trunk_delay_us, 9);
}

}  // namespace
}  // namespace peerex
