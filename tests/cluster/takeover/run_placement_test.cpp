#include "cluster/takeover/run_placement.h"

#include <gmock/gmock.h>

#include "config/scenario.h"

namespace peerex {
namespace {

class RunPlacement : public testing::Test {
 protected:
  /// Host 2 has station 1, and each other host a rack.
  RunPlacement() {
    placement_.hosts = {{"a"}, {"b"}, {"c"}, {"d"}, {"e"}};
    placement_.station_hosts = {2};
    placement_.node_hosts = {std::vector<HostId>(layout_.get_node_count(), 2)};
    for (const auto& [name, host] : std::map<std::string, HostId>{
             {"u01.c1", 0}, {"u01.c2", 1}, {"u01.c3", 3}, {"u01.c4", 4}, {"archive1", 0}, {"u01.s6", 1}})
      get_host(placement_, name) = host;
  }

  HostId& get_host(Placement& placement, std::string_view node) const {
    return placement.node_hosts[0][layout_.find_node(node).value()];
  }

  Layout layout_ = parse_scenario("duration_ms = 1\n[plant]\nunit_count = 1").plant.layout;
  Placement placement_;
};

TEST_F(RunPlacement, PrefersTheStationsHostAndThenHostsWithoutAnArchive) {
  EXPECT_THAT(list_candidates(placement_, layout_), testing::ElementsAre(2, 1, 3, 4, 0));
}

TEST_F(RunPlacement, HasNoTakeoverWithTwoControllersOfAUnitOnOneHost) {
  get_host(placement_, "u01.c4") = 0;
  EXPECT_EQ(find_takeover_obstacle(placement_, layout_), "host a has both u01.c1 and u01.c4");
  EXPECT_THAT(list_candidates(placement_, layout_), testing::ElementsAre(2));
}

TEST_F(RunPlacement, MovesOnlyTheSensorsAndBridgesOfTheStationsHost) {
  Placement run = make_run_placement(placement_, layout_, 4);
  EXPECT_EQ(run.station_hosts[0], 4);
  EXPECT_EQ(get_host(run, "u01.s1"), 4);
  EXPECT_EQ(get_host(run, "u01.b8"), 4);
  EXPECT_EQ(get_host(run, "u01.s6"), 1);
  EXPECT_EQ(get_host(run, "gateway1"), 2);
  EXPECT_EQ(get_host(run, "archive2"), 2);
}

}  // namespace
}  // namespace peerex
