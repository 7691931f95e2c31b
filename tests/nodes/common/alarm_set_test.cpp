#include "nodes/common/alarm_set.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace peerex {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AlarmSetTest : public testing::Test {
 protected:
  /// Returns the changes that `step_count` steps report.
  std::vector<std::string> run_steps(int step_count) {
    output->clear();
    for (int count = 0; count < step_count; ++count) alarms.report_changes(*output);
    std::vector<std::string> changes;
    for (const auto& notification : output->notifications) {
      const auto& change = std::get<AlarmChange>(notification);
      changes.push_back(fmt::format("{} {} {}", get_name(change.alarm), change.subject, change.active));
    }
    return changes;
  }

  AlarmSet alarms{9, 2};
  std::unique_ptr<StepOutput> output = std::make_unique<StepOutput>();
};

TEST_F(AlarmSetTest, ShortConditionRaisesNothing) {
  alarms.set_condition({4, Alarm::kSensorRejected, 1});
  EXPECT_THAT(run_steps(20), IsEmpty());
  alarms.set_condition({4, Alarm::kSensorRejected, 0});
  EXPECT_THAT(run_steps(200), IsEmpty());
  alarms.set_condition({4, Alarm::kSensorRejected, 1});
  EXPECT_THAT(run_steps(21), ElementsAre("sensor_rejected 4 1"));
}

TEST_F(AlarmSetTest, IntermittentConditionRaisesOneAlarm) {
  alarms.set_condition({9, Alarm::kBridgeHolding, 1});
  EXPECT_THAT(run_steps(1), ElementsAre("bridge_holding 9 1"));
  for (const std::uint8_t active : {0, 1, 0, 1, 0}) {
    alarms.set_condition({9, Alarm::kBridgeHolding, active});
    EXPECT_THAT(run_steps(100), IsEmpty());
  }
  EXPECT_THAT(run_steps(1), ElementsAre("bridge_holding 9 0"));
  // The cleared alarm no longer takes one of the two entries.
  for (const NodeId sensor : {4, 5}) alarms.set_condition({sensor, Alarm::kSensorRejected, 1});
  EXPECT_THAT(run_steps(21), ElementsAre("sensor_rejected 4 1", "sensor_rejected 5 1"));
}

TEST_F(AlarmSetTest, FullOutputDefersTheChange) {
  alarms.set_condition({1, Alarm::kNodeDead, 1});
  output->notifications.resize(output->notifications.capacity());
  EXPECT_FALSE(alarms.report_changes(*output));
  EXPECT_THAT(run_steps(1), ElementsAre("node_dead 1 1"));
}

TEST_F(AlarmSetTest, OverflowIsReported) {
  for (const NodeId subject : {1, 2, 3, 4}) alarms.set_condition({subject, Alarm::kNodeDead, 1});
  EXPECT_THAT(run_steps(1), ElementsAre("node_dead 1 1", "node_dead 2 1", "capacity_exceeded 9 1"));
}

}  // namespace
}  // namespace peerex
