#include "nodes/common/node_core.h"

#include <gmock/gmock.h>

#include "tests/pubsub/test_station.h"

namespace peerex {
namespace {

/// One sensor and one gateway, connected back to back.
class NodeCoreTest : public testing::Test, BootDisk, StorageQueue {
 protected:
  NodeCoreTest() {
    boot_gateway(2);
    run_cycles(kStatusPeriodCycles + 20);
  }

  void boot_gateway(std::uint64_t incarnation) {
    gateway.emplace(BootContext{plant, flows, kGateway1, incarnation, *this, *this});
    table.emplace(gateway->get_participant(), plant.layout);
  }

  void run_cycles(int cycle_count) {
    for (int count = 0; count < cycle_count; ++count, ++cycle) {
      run_step(sensor, *gateway_output, *sensor_output);
      run_step(*gateway, *sensor_output, *gateway_output);
    }
  }

  PlantConfig plant = make_test_plant(1);
  FlowTable flows = build_flow_table(plant);
  NodeCore sensor{BootContext{plant, flows, kSensor1, 1, *this, *this}};
  std::optional<NodeCore> gateway;
  std::optional<StatusTable> table;
  Cycle cycle = 0;

 private:
  [[nodiscard]] std::vector<StoredFile> list_files() const override { return {}; }
  [[nodiscard]] std::optional<std::vector<std::byte>> read_file(std::string_view) const override { return {}; }
  bool submit(const StorageRequest&) override { return false; }

  void run_step(NodeCore& core, const StepOutput& peer_output, StepOutput& output) {
    std::vector<ReceivedFrame> frames;
    const std::byte* payload = peer_output.frames.get_payloads().data();
    for (const FrameEnvelope& envelope : peer_output.frames.get_envelopes()) {
      for (const LanId lan : {0, 1}) frames.push_back({payload, envelope.size, lan});
      payload += envelope.size;
    }
    output.clear();
    core.begin_step({.cycle = cycle, .step_interval_ns = kMillisecond, .frames = frames}, output);
    if (&core != &sensor) table->update_cache();
    core.end_step(output);
  }

  std::unique_ptr<StepOutput> sensor_output = std::make_unique<StepOutput>();
  std::unique_ptr<StepOutput> gateway_output = std::make_unique<StepOutput>();
};

TEST_F(NodeCoreTest, PeriodicStatusCarriesTheDetail) {
  sensor.set_status_detail(get_bytes(1.25));
  run_cycles(kStatusPeriodCycles);
  const NodeStatus* status = table->find_status(kSensor1);
  ASSERT_EQ(status->detail.size(), sizeof(double));
  EXPECT_EQ(load_value<double>(status->detail.data()), 1.25);
  EXPECT_EQ(status->uptime_cycles, status->cycle);
  EXPECT_EQ(table->find_status(kBridge1), nullptr);
}

TEST_F(NodeCoreTest, EventThatRaisedAnActiveAlarmOutlastsTheRing) {
  sensor.set_alarm(Alarm::kDiskError, kSensor1, true);
  for (int count = 0; count < 2000; ++count) {
    sensor.set_alarm(Alarm::kNodeDead, kBridge1, count % 2 == 0);
    run_cycles(1);
  }
  const AlarmPublisher& publisher = sensor.get_alarm_publisher();
  AlarmItems<AlarmEvent> events;
  const AlarmMessage message = publisher.list_events(AlarmMessageKind::kEventReply, 0, events);
  ASSERT_EQ(events.size(), events.capacity());
  EXPECT_TRUE(
      std::ranges::any_of(events, [](const AlarmEvent& event) { return event.change.alarm == Alarm::kDiskError; }));
  EXPECT_GT(message.end_index, 900);
  EXPECT_EQ(message.end_index, events.back().sequence + 1);
}

TEST_F(NodeCoreTest, RestartedGatewayReceivesTheStatusPublishedBeforeItsBoot) {
  while (table->find_status(kSensor1)->cycle != cycle - 1) run_cycles(1);
  const Cycle status_cycle = cycle - 1;
  boot_gateway(3);
  run_cycles(15);
  ASSERT_NE(table->find_status(kSensor1), nullptr);
  EXPECT_EQ(table->find_status(kSensor1)->cycle, status_cycle);
}

}  // namespace
}  // namespace peerex
