#include "operator/service/pending_writes.h"

#include <gmock/gmock.h>

#include "core/random.h"

namespace peerex {
namespace {

using testing::ElementsAre;

class PendingWritesTest : public testing::Test {
 protected:
  struct Write {
    std::string request_id;
    TimeNs time_ms = 0;
    NodeId gateway = 1;
    UnitId unit = 0;
    ControlMode mode = ControlMode::kVoltage;
    std::uint64_t epoch = 0;
    bool sheds_queue = false;
  };

  /// Returns "KIND:REQUEST_ID" of each notice, followed by ":local" if it is in a station's mode.
  std::vector<std::string> add_write(const Write& write) {
    const Event event{.type = EventType::kSetpoint,
                      .target = write.unit,
                      .control_mode = write.mode,
                      .gateway = write.gateway,
                      .request_id = write.request_id};
    std::vector<std::string> notices;
    for (const Event& notice : writes_.add_write(event, {write.epoch, write.time_ms * kMillisecond}, write.sheds_queue))
      notices.push_back(std::string(get_name(notice.retry_policy)) + ":" + notice.request_id +
                        (is_station_mode(notice.control_mode) ? ":local" : ""));
    return notices;
  }

  PendingWrites writes_{2};
};

TEST_F(PendingWritesTest, OvertakesOnlyMuchEarlierUnansweredWritesOfAnotherQueueOnce) {
  add_write({"answered"});
  add_write({"old"});
  add_write({.request_id = "other_unit", .unit = 1});
  writes_.add_request(1, {.attempt_id = 7, .request_key = derive_seed(0, "answered")});
  writes_.add_reply({.attempt_id = 7});
  EXPECT_THAT(add_write({"concurrent", 250, 2}), ElementsAre());
  EXPECT_THAT(add_write({"same_queue", 251, 1}), ElementsAre());
  EXPECT_THAT(add_write({"old", 251, 2}), ElementsAre());
  EXPECT_THAT(add_write({"later", 251, 2}), ElementsAre("overtaken:old"));
  EXPECT_THAT(add_write({"latest", 252, 2}), ElementsAre());
}

TEST_F(PendingWritesTest, WritesOfTheTargetOvertakeEachOtherAcrossUnits) {
  add_write({"voltage"});
  add_write({.request_id = "target", .mode = ControlMode::kBusVoltage});
  EXPECT_THAT(add_write({"later", 300, 1, 1, ControlMode::kBusVoltage}), ElementsAre("overtaken:target:local"));
  EXPECT_THAT(add_write({"same_gateway", 301, 1, 1, ControlMode::kBusVoltage}), ElementsAre());
  EXPECT_THAT(add_write({"other_gateway", 302, 2, 1, ControlMode::kBusVoltage}), ElementsAre("overtaken:target"));
}

TEST_F(PendingWritesTest, WriteOfAnotherEpochIsEarlierWhateverItsClockSaid) {
  add_write({"old", 1000});
  EXPECT_THAT(add_write({.request_id = "later", .gateway = 2, .epoch = 1}), ElementsAre("overtaken:old"));
}

TEST_F(PendingWritesTest, ShedsTheOwnQueueToo) {
  add_write({"old"});
  EXPECT_THAT(add_write({.request_id = "later", .time_ms = 300, .sheds_queue = true}), ElementsAre("shed:old"));
}

}  // namespace
}  // namespace peerex
