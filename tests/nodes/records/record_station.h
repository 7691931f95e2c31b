#pragma once

#include <gtest/gtest.h>

#include <set>

#include "core/random.h"
#include "nodes/archive/catalog_entry.h"
#include "nodes/interface/node.h"
#include "pubsub/wire.h"
#include "tests/nodes/records/fake_disk.h"

namespace peerex {

/// One unit's real sensors, trigger announcers and archives, on disks in memory and a network that a test controls
/// frame by frame. By default it has three sensors, and records of 100 ms before and 400 ms after the trigger.
/// It fails the test whenever an archive reports an outcome, or has a file under a final name, that is not true.
class RecordStation {
 public:
  static constexpr std::size_t kRecordSampleCount = 6400;

  struct Frame {
    FrameEnvelope envelope;
    std::vector<std::byte> payload;

    [[nodiscard]] FrameHeader get_header() const { return load_value<FrameHeader>(payload.data()); }
    [[nodiscard]] bool is_record_protocol() const;
  };

  struct TestNode {
    NodeId id = kNoNode;
    NodeRole role = NodeRole::kSensor;
    /// Null while the node is down.
    std::unique_ptr<Node> program;
    FakeDisk disk;
    bool is_paused = false;
    bool can_send = true;
    bool can_receive = true;
    bool has_manual_trigger = false;
    double voltage_pu = 1;
    Cycle clock_offset_cycles = 0;
    /// By the cycle of arrival.
    std::multimap<Cycle, std::shared_ptr<const Frame>> input_queue;
    /// Since the node's last start: its active alarms, the triggers that it reported, its latest synced outcomes, and
    /// the records that it reported as not archived.
    std::set<std::pair<Alarm, NodeId>> alarms;
    std::set<Cycle> triggers;
    std::map<RecordKey, RecordObservation> outcomes;
    std::set<RecordKey> unarchived_records;
  };

  /// Returns at cycle timing.first_cycle, after a warm-up. Each override is "section.key=value".
  explicit RecordStation(const std::vector<std::string>& overrides = {});

  void run_cycles(Cycle cycle_count);
  /// Runs until each running archive has `stage` for each sensor's record of each reported trigger.
  [[nodiscard]] testing::AssertionResult run_until_all(RecordStage stage, Cycle timeout_cycles = 3000);
  /// Closes the unit's trigger contact. Returns the cycle in which the sensors see it.
  Cycle close_trigger_contact();
  void set_voltage(double voltage_pu);

  static void crash_node(TestNode& node);
  void boot_node(TestNode& node);
  void restart_with_empty_disk(TestNode& node);
  /// Cuts the power of all nodes, and starts a new run on the same disks.
  void restart_plant(Cycle first_cycle);

  [[nodiscard]] TestNode& get_sensor(int index) { return get_node(NodeRole::kSensor, index); }
  [[nodiscard]] TestNode& get_archive(int index) { return get_node(NodeRole::kArchive, index); }
  /// Runs only a TriggerAnnouncer.
  [[nodiscard]] TestNode& get_controller() { return get_node(NodeRole::kController, 0); }

  /// Returns an observation with the stage kTriggered if the archive has reported no outcome.
  [[nodiscard]] RecordObservation get_outcome(int archive_index, int sensor_index, Cycle trigger_cycle);
  /// Returns the paths of a node's files that start with `prefix`.
  [[nodiscard]] static std::vector<std::string> list_paths(const TestNode& node, std::string_view prefix = "");

  PlantConfig plant;
  Cycle cycle = 0;
  std::map<NodeId, TestNode> nodes;
  /// Of all nodes and incarnations.
  std::set<Cycle> reported_triggers;
  int lost_report_count = 0;
  int not_archived_report_count = 0;
  /// Returns the delays, in cycles, of the copies that a receiver gets. Without it, each frame arrives in 1 cycle.
  std::function<std::vector<Cycle>(const Frame&, const TestNode& receiver)> route_frame;

 private:
  [[nodiscard]] TestNode& get_node(NodeRole role, int index) { return nodes.at(plant.layout.get_node(role, 0, index)); }
  void run_step(TestNode& node);
  void send_frames();
  void observe_record(TestNode& node, const RecordObservation& observation);
  void check_outcome(const TestNode& archive, const RecordKey& key, const RecordObservation& outcome) const;
  void check_final_names(const TestNode& archive) const;

  FlowTable flows_;
  Random random_{1};
  SensorReading reading_;
  std::unique_ptr<StepOutput> output_ = std::make_unique_for_overwrite<StepOutput>();
};

}  // namespace peerex
