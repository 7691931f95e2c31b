#include "tests/nodes/records/record_station.h"

#include "config/scenario.h"
#include "config/schedule.h"
#include "nodes/archive/archive_node.h"
#include "nodes/records/trigger_announcer.h"
#include "nodes/sensor/sensor_node.h"

namespace peerex {
namespace {

constexpr std::string_view kDefaultScenario = R"(
  plant = { unit_count = 1, sensors_per_unit = 3 }
  recorder = { pre_trigger_ms = 100, post_trigger_ms = 400 })";

class AnnouncerNode final : public Node {
 public:
  explicit AnnouncerNode(const BootContext& context) : core_(context), announcer_(context, core_) {}

  void step(const StepInput& input, std::span<const StorageCompletion>, StepOutput& output) override {
    core_.begin_step(input, output);
    announcer_.step(input.cycle, input.manual_trigger, output);
    core_.end_step(output);
  }

 private:
  NodeCore core_;
  TriggerAnnouncer announcer_;
};

WaveformSample make_waveform_sample(std::int64_t sample_index) {
  return std::bit_cast<WaveformSample>(
      std::array<std::uint64_t, 2>{static_cast<std::uint64_t>(sample_index), mix_bits(sample_index)});
}

PlantConfig load_plant(const std::vector<std::string>& overrides) {
  static const PlantConfig default_plant = parse_scenario(kDefaultScenario).plant;
  return overrides.empty() ? default_plant : parse_scenario(kDefaultScenario, overrides).plant;
}

}  // namespace

bool RecordStation::Frame::is_record_protocol() const {
  const Topic topic = get_header().topic;
  return topic == Topic::kRecordTrigger || topic == Topic::kRecordCredit || topic == Topic::kRecordChunk ||
         topic == Topic::kArchiveRepair;
}

RecordStation::RecordStation(const std::vector<std::string>& overrides)
    : plant(load_plant(overrides)), flows_(build_flow_table(plant)) {
  for (const NodeRole role : {NodeRole::kController, NodeRole::kSensor, NodeRole::kArchive}) {
    for (int index = 0; index < (role == NodeRole::kController ? 1 : plant.layout.get_role_count(role)); ++index) {
      const NodeId id = plant.layout.get_node(role, 0, index);
      nodes[id].id = id;
      nodes[id].role = role;
    }
  }
  restart_plant(plant.timing.first_cycle);
}

void RecordStation::restart_plant(Cycle first_cycle) {
  for (auto& [id, node] : nodes) crash_node(node);
  plant.timing.first_cycle = first_cycle;
  cycle = first_cycle - kWarmUpCycleCount;
  for (auto& [id, node] : nodes) boot_node(node);
  run_cycles(kWarmUpCycleCount);
}

void RecordStation::crash_node(TestNode& node) {
  node.program.reset();
  node.disk.cut_power();
  node.input_queue.clear();
  node.alarms.clear();
  node.triggers.clear();
  node.outcomes.clear();
  node.unarchived_records.clear();
}

void RecordStation::boot_node(TestNode& node) {
  const BootContext context{plant, flows_, node.id, random_.draw_bits(), node.disk, node.disk};
  node.has_manual_trigger = false;
  if (node.role == NodeRole::kController) {
    node.program = std::make_unique<AnnouncerNode>(context);
  } else {
    node.program = node.role == NodeRole::kSensor ? create_sensor_node(context) : create_archive_node(context);
  }
}

void RecordStation::restart_with_empty_disk(TestNode& node) {
  crash_node(node);
  node.disk.files.clear();
  boot_node(node);
}

Cycle RecordStation::close_trigger_contact() {
  for (auto& [id, node] : nodes) node.has_manual_trigger = true;
  return cycle;
}

void RecordStation::set_voltage(double voltage_pu) {
  for (auto& [id, node] : nodes) node.voltage_pu = voltage_pu;
}

void RecordStation::run_cycles(Cycle cycle_count) {
  for (const Cycle end_cycle = cycle + cycle_count; cycle < end_cycle; ++cycle) {
    WaveformBlock& block = reading_.waveform;
    const TimeNs time_ns = (cycle - plant.timing.first_cycle) * kMillisecond;
    block.first_sample_index = get_waveform_end_index(time_ns - kMillisecond, plant.recorder.sample_rate_hz);
    block.sample_count = get_waveform_end_index(time_ns, plant.recorder.sample_rate_hz) - block.first_sample_index;
    for (std::int64_t index = 0; std::cmp_less(index, block.sample_count); ++index) {
      block.samples[index] = make_waveform_sample(block.first_sample_index + index);
    }
    for (auto& [id, node] : nodes) {
      if (node.program && !node.is_paused) run_step(node);
    }
  }
}

testing::AssertionResult RecordStation::run_until_all(RecordStage stage, Cycle timeout_cycles) {
  const auto check_stages = [&]() -> testing::AssertionResult {
    for (int archive = 0; archive < plant.layout.archive_count; ++archive) {
      for (int sensor = 0; sensor < plant.layout.sensors_per_unit && get_archive(archive).program; ++sensor) {
        for (const Cycle trigger_cycle : reported_triggers) {
          const RecordObservation outcome = get_outcome(archive, sensor, trigger_cycle);
          if (outcome.stage == stage) continue;
          return testing::AssertionFailure()
                 << "archive " << archive << ", sensor " << sensor << ", trigger " << trigger_cycle << " is "
                 << get_name(outcome.stage) << " " << get_name(outcome.reason);
        }
      }
    }
    return testing::AssertionResult(!reported_triggers.empty()) << reported_triggers.size() << " triggers";
  };
  for (const Cycle end_cycle = cycle + timeout_cycles; cycle < end_cycle;) {
    run_cycles(25);
    if (check_stages()) break;
  }
  return check_stages();
}

void RecordStation::run_step(TestNode& node) {
  std::vector<ReceivedFrame> frames;
  const auto arrived_end = node.input_queue.upper_bound(cycle);
  for (const auto& [arrival_cycle, frame] : std::ranges::subrange(node.input_queue.begin(), arrived_end)) {
    if (frames.size() == kMaxBackgroundFramesPerStep) break;
    frames.push_back({frame->payload.data(), frame->envelope.size});
  }
  const std::vector<StorageCompletion> completions = node.disk.complete_requests(cycle);
  if (!completions.empty()) check_final_names(node);
  reading_.measurement.voltage_pu = node.voltage_pu;
  output_->clear();
  node.program->step({.cycle = cycle + node.clock_offset_cycles,
                      .step_interval_ns = from_us(plant.timing.cycle_us),
                      .frames = frames,
                      .sensor_reading = &reading_,
                      .manual_trigger = std::exchange(node.has_manual_trigger, false)},
                     completions, *output_);
  node.input_queue.erase(node.input_queue.begin(), arrived_end);

  if (node.can_send) send_frames();
  for (const auto& notification : output_->notifications) {
    if (const auto* observation = std::get_if<RecordObservation>(&notification)) observe_record(node, *observation);
    if (const auto* change = std::get_if<AlarmChange>(&notification)) {
      node.alarms.erase({change->alarm, change->subject});
      if (change->active != 0) node.alarms.emplace(change->alarm, change->subject);
    }
  }
}

void RecordStation::send_frames() {
  ByteView payloads = output_->frames.get_payloads();
  for (const FrameEnvelope& envelope : output_->frames.get_envelopes()) {
    const ByteView payload = std::exchange(payloads, payloads.subspan(envelope.size)).first(envelope.size);
    if (flows_[envelope.flow].topic == Topic::kSample) continue;
    const auto frame = std::make_shared<Frame>(Frame{envelope, {payload.begin(), payload.end()}});
    for (const NodeId subscriber : flows_[envelope.flow].subscribers) {
      if (!nodes.contains(subscriber) || (envelope.destination != kNoNode && envelope.destination != subscriber))
        continue;
      TestNode& receiver = nodes[subscriber];
      if (!receiver.program || !receiver.can_receive) continue;
      for (const Cycle delay_cycles : route_frame ? route_frame(*frame, receiver) : std::vector<Cycle>{1}) {
        receiver.input_queue.emplace(cycle + delay_cycles, frame);
      }
    }
  }
}

void RecordStation::observe_record(TestNode& node, const RecordObservation& observation) {
  if (observation.stage == RecordStage::kTriggered) {
    reported_triggers.insert(observation.trigger_cycle);
    node.triggers.insert(observation.trigger_cycle);
    return;
  }
  const RecordKey key{0, static_cast<std::uint16_t>(plant.layout.get_role_index(observation.sensor)), 0,
                      observation.trigger_cycle};
  if (observation.reason == RecordLossReason::kNotArchived) {
    node.unarchived_records.insert(key);
    ++not_archived_report_count;
  } else if (observation.reason != RecordLossReason::kSuperseded || !node.outcomes.contains(key)) {
    node.outcomes[key] = observation;
  }
  if (observation.stage == RecordStage::kLost) ++lost_report_count;
  check_outcome(node, key, observation);
}

void RecordStation::check_outcome(const TestNode& archive, const RecordKey& key,
                                  const RecordObservation& outcome) const {
  const bool is_complete = outcome.stage == RecordStage::kComplete;
  EXPECT_EQ(outcome.reason == RecordLossReason::kNone, is_complete);
  if (outcome.sample_count == 0 && !is_complete) return;
  const std::string path = get_stored_path(plant.layout, key, outcome.stage);
  ASSERT_TRUE(archive.disk.files.contains(path + ".cfg") && archive.disk.files.contains(path + ".dat")) << path;

  const std::vector<std::byte>& config_bytes = archive.disk.files.at(path + ".cfg");
  const std::string config(reinterpret_cast<const char*>(config_bytes.data()), config_bytes.size());
  const std::string rate_field = "\n" + std::to_string(plant.recorder.sample_rate_hz) + ",";
  const std::int64_t row_count = std::stoi(config.substr(config.find(rate_field) + rate_field.size()));
  EXPECT_EQ(config.find("PARTIAL") == std::string::npos, is_complete) << path;

  const std::vector<std::byte>& data = archive.disk.files.at(path + ".dat");
  ASSERT_GE(data.size(), row_count * sizeof(ComtradeRow)) << path;
  std::uint64_t valid_count = 0;
  for (std::int64_t index = 0; index < row_count; ++index) {
    const auto row = load_value<ComtradeRow>(data.data() + index * sizeof(ComtradeRow));
    const bool is_valid_row = row.values == make_waveform_sample(outcome.first_sample_index + index);
    if (row.sample_number != index + 1 || (!is_valid_row && row.values != kMissingSample))
      FAIL() << path << " row " << index;
    valid_count += is_valid_row ? 1 : 0;
  }
  // After a power loss, a partial file can be ahead of the index.
  EXPECT_GE(valid_count, outcome.sample_count) << path;
  if (is_complete) {
    EXPECT_EQ(data.size(), outcome.sample_count * sizeof(ComtradeRow)) << path;
  }
}

void RecordStation::check_final_names(const TestNode& archive) const {
  const std::size_t post_trigger_count = plant.recorder.post_trigger_ms * plant.recorder.sample_rate_hz / 1000;
  for (const std::string& path : list_paths(archive, "records/")) {
    const auto data = archive.disk.files.find(path.substr(0, path.size() - 3) + "dat");
    ASSERT_TRUE(data != archive.disk.files.end() && data->second.size() >= post_trigger_count * sizeof(ComtradeRow))
        << path;
  }
}

RecordObservation RecordStation::get_outcome(int archive_index, int sensor_index, Cycle trigger_cycle) {
  const auto& outcomes = get_archive(archive_index).outcomes;
  const auto outcome = outcomes.find({0, static_cast<std::uint16_t>(sensor_index), 0, trigger_cycle});
  return outcome != outcomes.end() ? outcome->second : RecordObservation{};
}

std::vector<std::string> RecordStation::list_paths(const TestNode& node, std::string_view prefix) {
  std::vector<std::string> paths;
  for (const auto& [path, content] : node.disk.files) {
    if (path.starts_with(prefix)) paths.push_back(path);
  }
  return paths;
}

}  // namespace peerex
