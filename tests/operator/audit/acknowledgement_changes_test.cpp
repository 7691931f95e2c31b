#include "operator/audit/acknowledgement_changes.h"

#include <gtest/gtest.h>

namespace peerex {
namespace {

using nlohmann::json;

TEST(AcknowledgementChanges, RemovesOnlyOccurrencesThatTheAlarmLogHasDroppedAndThatHaveEnded) {
  json stored{{"node_dead,u01.c1,,@1", {{"5", 0}}},
              {"node_dead,u01.c1,,@2", {{"5", 0}}},
              {"path_down,u01.c1,a,@1", {{"5", 0}}}};
  for (int time_ns = 10; time_ns < 50'010; ++time_ns) stored["disk_error,u01.c1,,@2"][std::to_string(time_ns)] = 0;
  stored.merge_patch(make_acknowledgement_patch(stored, {{"disk_error,u01.c1,,@2", {{"60000", 0}}}}));
  EXPECT_EQ(stored["disk_error,u01.c1,,@2"].size(), 32'769);
  EXPECT_TRUE(stored["disk_error,u01.c1,,@2"].contains(std::to_string(50'010 - 32'768)));
  EXPECT_FALSE(stored.contains("node_dead,u01.c1,,@1"));
  EXPECT_TRUE(stored.contains("node_dead,u01.c1,,@2") && stored.contains("path_down,u01.c1,a,@1"));
}

TEST(AcknowledgementChanges, MergePatchRemovesNestedMembers) {
  json source = json::parse(R"({"a": {"1": 0, "2": 0}, "b": {"1": 0}, "c": [1, 2, 3]})");
  const json target = json::parse(R"({"a": {"1": 0, "3": 0}, "c": [1, 2, 2], "d": {"1": 0}})");
  source.merge_patch(make_merge_patch(source, target));
  EXPECT_EQ(source, target);
}

}  // namespace
}  // namespace peerex
