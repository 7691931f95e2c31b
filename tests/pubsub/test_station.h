#pragma once

#include <fmt/core.h>

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "config/scenario.h"
#include "core/random.h"
#include "pubsub/endpoints.h"

namespace peerex {

template <Topic MessageTopic>
struct TestMessage {
  static constexpr Topic kTopic = MessageTopic;
  std::int64_t value = 0;
};

inline PlantConfig make_test_plant(int unit_count, DiscoveryScope scope = DiscoveryScope::kUnit) {
  return parse_scenario(
             fmt::format("duration_ms = 1\nplant.unit_count = {}\ndiscovery.scope = '{}'", unit_count, get_name(scope)))
      .plant;
}

/// A station's participants on a network that delivers every frame in the next cycle. Each node publishes its control
/// topics and an empty status on schedule.
class TestStation {
 public:
  struct SentFrame {
    FrameEnvelope envelope;
    std::vector<std::byte> payload;

    [[nodiscard]] FrameHeader get_header() const { return load_value<FrameHeader>(payload.data()); }
  };
  using FramePointer = std::shared_ptr<const SentFrame>;

  struct TestNode final : AlarmSink {
    void set_condition(const AlarmChange& condition) override {
      const std::tuple key(condition.alarm, condition.subject, condition.lan);
      // Each match reports whether the QoS is compatible.
      if (condition.alarm == Alarm::kIncompatibleQos) ++match_counts[condition.subject];
      if (condition.active == 0) {
        conditions.erase(key);
      } else if (conditions.insert(key).second) {
        ++raise_counts[condition.alarm];
      }
    }

    [[nodiscard]] bool has_condition(Alarm alarm, NodeId subject, LanId lan = 0) const {
      return conditions.contains({alarm, subject, lan});
    }

    /// Null while the node is crashed.
    std::unique_ptr<Participant> participant;
    bool is_paused = false;
    bool publishes_control = true;
    Cycle clock_offset_cycles = 0;
    /// What the node's free-running counter measures for one cycle of its clock, minus the cycle.
    TimeNs step_interval_error_ns = 0;
    Cycle last_step_cycle = 0;
    std::vector<std::pair<FramePointer, LanId>> input_queue;
    std::set<std::tuple<Alarm, NodeId, LanId>> conditions;
    std::map<Alarm, int> raise_counts;
    /// By subject, the number of incarnations that this node has matched.
    std::map<NodeId, int> match_counts;
    /// By source, the incarnation of the last accepted message.
    std::map<NodeId, std::uint64_t> accepted_incarnations;
    /// Of the last step, by topic.
    std::array<int, kTopicCount> accepted_counts{};
    std::array<std::uint16_t, kLanCount> missing_node_counts{};
  };

  explicit TestStation(PlantConfig plant_config)
      : plant(std::move(plant_config)), flows(build_flow_table(plant)), nodes(plant.layout.get_node_count()) {
    for (std::size_t node = 0; node < nodes.size(); ++node) boot_node(node);
  }

  /// Returns the new incarnation.
  std::uint64_t boot_node(NodeId node, const TopicTable& topics = kTopicTable) {
    const std::uint64_t incarnation = random_.draw_bits();
    nodes[node].input_queue.clear();
    nodes[node].conditions.clear();
    nodes[node].participant =
        std::make_unique<Participant>(ParticipantConfig{plant, flows, node, incarnation, nodes[node], topics});
    return incarnation;
  }

  void run_cycles(int cycle_count) {
    for (int count = 0; count < cycle_count; ++count, ++cycle) {
      sent_frames.clear();
      for (std::size_t node = 0; node < nodes.size(); ++node) {
        if (nodes[node].participant && !nodes[node].is_paused) run_step(node);
      }
      for (const FramePointer& frame : sent_frames) deliver_frame(frame);
    }
  }

  void deliver_frame(const FramePointer& frame) {
    const FrameEnvelope& envelope = frame->envelope;
    const Flow& flow = flows[envelope.flow];
    const std::span<const NodeId> receivers =
        envelope.destination == kNoNode ? std::span(flow.subscribers) : std::span(&envelope.destination, 1);
    for (const NodeId receiver : receivers) {
      for (const LanId lan : {0, 1}) {
        if (((envelope.lans >> lan) & 1) == 0 || (is_dropped && is_dropped(flow.source, receiver, lan))) continue;
        ++copy_counts[static_cast<std::size_t>(flow.traffic_class)];
        if (nodes[receiver].participant) nodes[receiver].input_queue.emplace_back(frame, lan);
      }
    }
  }

  [[nodiscard]] int count_raised(Alarm alarm) {
    int count = 0;
    for (TestNode& node : nodes) count += node.raise_counts[alarm];
    return count;
  }

  [[nodiscard]] int count_conditions() const {
    std::size_t count = 0;
    for (const TestNode& node : nodes) count += node.conditions.size();
    return static_cast<int>(count);
  }

  [[nodiscard]] int count_missing_nodes() const {
    int count = 0;
    for (const TestNode& node : nodes) count += node.missing_node_counts[0] + node.missing_node_counts[1];
    return count;
  }

  [[nodiscard]] int get_accepted_count(NodeId node, Topic topic) const {
    return nodes[node].accepted_counts[static_cast<std::size_t>(topic)];
  }

  [[nodiscard]] int get_copy_count(TrafficClass traffic_class) const {
    return copy_counts[static_cast<std::size_t>(traffic_class)];
  }

  PlantConfig plant;
  FlowTable flows;
  std::vector<TestNode> nodes;
  Cycle cycle = -10;
  std::function<bool(NodeId source, NodeId receiver, LanId lan)> is_dropped;
  /// Called within each node's step.
  std::function<void(NodeId node, Participant& participant)> step_hook;
  /// Of the last cycle.
  std::vector<FramePointer> sent_frames;
  std::array<int, kTrafficClassCount> copy_counts{};
  std::uint32_t announcement_count = 0;
  std::uint32_t max_step_announcement_count = 0;
  std::size_t max_step_frame_count = 0;

 private:
  void run_step(NodeId node_id) {
    TestNode& node = nodes[node_id];
    Participant& participant = *node.participant;
    received_.clear();
    for (const auto& [frame, lan] : node.input_queue) {
      received_.push_back({frame->payload.data(), static_cast<std::uint16_t>(frame->payload.size()), lan});
    }
    batch_->clear();
    const Cycle interval_cycles = cycle - std::exchange(node.last_step_cycle, cycle);
    participant.check_step_interval(interval_cycles * from_us(plant.timing.cycle_us) + node.step_interval_error_ns);
    participant.begin_step(cycle + node.clock_offset_cycles, received_, *batch_);
    for (std::size_t index = 0; index < kTopicCount; ++index) {
      const auto topic = static_cast<Topic>(index);
      node.accepted_counts[index] = 0;
      for (const AcceptedFrame& frame : participant.get_accepted_frames(topic)) {
        if (frame.topic != topic) continue;
        ++node.accepted_counts[index];
        const HeaderView header(participant.get_payload(frame));
        node.accepted_incarnations[header.get_source()] = header.get_incarnation();
      }
    }
    if (node.publishes_control) publish_control(node_id, participant);
    if ((participant.get_step() + node_id) % kStatusPeriodCycles == 0) participant.write(Topic::kStatus, {}, {}, {});
    if (step_hook) step_hook(node_id, participant);
    participant.end_step();
    node.input_queue.clear();

    if (const auto observation = participant.get_discovery_observation()) {
      announcement_count += observation->announcement_count;
      if (plant.layout.get_unit(node_id) != kNoUnit) {
        max_step_announcement_count = std::max(max_step_announcement_count, observation->announcement_count);
      }
      node.missing_node_counts = observation->missing_node_count;
    }
    max_step_frame_count = std::max(max_step_frame_count, batch_->get_envelopes().size());
    const std::byte* payload = batch_->get_payloads().data();
    for (const FrameEnvelope& envelope : batch_->get_envelopes()) {
      sent_frames.push_back(std::make_shared<SentFrame>(SentFrame{envelope, {payload, payload + envelope.size}}));
      payload += envelope.size;
    }
  }

  void publish_control(NodeId node, Participant& participant) const {
    for (const Flow& flow : std::ranges::equal_range(flows, node, {}, &Flow::source)) {
      if (flow.period_cycles != 0 && floor_mod(participant.get_cycle(), flow.period_cycles) == flow.phase_cycles) {
        static constexpr std::array<std::byte, kFullFrameMessageBytes> kPadding{};
        participant.write(flow.topic, get_bytes(cycle),
                          ByteView(kPadding).first(get_topic_spec(flow.topic).max_message_bytes - sizeof cycle), {});
      }
    }
  }

  Random random_{1};
  std::vector<ReceivedFrame> received_;
  std::unique_ptr<FrameBatch> batch_ = std::make_unique<FrameBatch>();
};

// Nodes of a station with one unit.
inline constexpr NodeId kController1 = 0;
inline constexpr NodeId kController2 = 1;
inline constexpr NodeId kSensor1 = 4;
inline constexpr NodeId kBridge1 = 10;
inline constexpr NodeId kGateway1 = 18;
inline constexpr NodeId kArchive1 = 20;

}  // namespace peerex
