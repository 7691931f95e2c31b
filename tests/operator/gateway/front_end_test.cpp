#include "operator/gateway/front_end.h"

#include <gtest/gtest.h>

#include <thread>

#include "config/scenario.h"
#include "core/temporary_directory.h"

namespace peerex {
namespace {

class FrontEndRead : public testing::Test {
 protected:
  /// Runs a read of gateway2 up to its first wait.
  void start_read(TimeNs own_time_ns, TimeNs other_time_ns) {
    shared_state_.step_times[0] = other_time_ns;
    front_end_.set_step_time(own_time_ns);
    front_end_.spawn_task(read_time());
    front_end_.run_ready_tasks();
  }

  Awaitable<void> read_time() {
    const bool is_current = co_await front_end_.synchronize_view();
    time_ns_ = is_current ? front_end_.get_model_time_ns() : -1;
  }

  TemporaryDirectory directory_;
  PlantConfig plant_ = parse_scenario("plant.unit_count = 1").plant;
  SharedGatewayState shared_state_{};
  FrontEnd front_end_{plant_,
                      plant_.layout.get_node(NodeRole::kGateway, kNoUnit, 1),
                      {PlantDirectory(directory_.get_path())},
                      shared_state_};
  std::optional<TimeNs> time_ns_;
};

TEST_F(FrontEndRead, WaitsForTheStepThatTheOtherGatewayHasRun) {
  start_read(99 * kMillisecond, 100 * kMillisecond);
  front_end_.set_step_time(100 * kMillisecond);
  for (; !time_ns_; std::this_thread::sleep_for(std::chrono::milliseconds(1))) front_end_.run_ready_tasks();
  EXPECT_EQ(time_ns_, 100 * kMillisecond);
}

TEST_F(FrontEndRead, WaitsThroughAStallOfThePlantWhileItsViewIsCurrent) {
  const PlantView view = build_plant_view(plant_.layout, std::vector<ReceivedStatus>(plant_.layout.get_node_count()));
  const WallTime start_time = std::chrono::steady_clock::now();
  front_end_.post_report({.time_ns = 99 * kMillisecond, .wall_time = start_time, .view = view});
  front_end_.run_ready_tasks();
  start_read(99 * kMillisecond, 100 * kMillisecond);
  std::this_thread::sleep_for(std::chrono::milliseconds(400));
  front_end_.run_ready_tasks();
  EXPECT_TRUE(!time_ns_ || front_end_.get_model().is_view_stale());
}

TEST_F(FrontEndRead, DoesNotWaitForAGatewayWhoseClockIsFarAhead) {
  start_read(99 * kMillisecond, kSecond);
  EXPECT_EQ(time_ns_, 99 * kMillisecond);
}

}  // namespace
}  // namespace peerex
