#include "nodes/sensor/sensor_node.h"

#include "nodes/messages/sample.h"
#include "nodes/sensor/uploader.h"
#include "nodes/sensor/voltage_detector.h"

namespace peerex {
namespace {

class SensorNode final : public Node {
 public:
  explicit SensorNode(const BootContext& context)
      : detector_(context.plant.recorder),
        announcer_(context, core_),
        core_(context),
        disk_(context, core_),
        recorder_(context, announcer_, disk_),
        uploader_(context, core_.get_participant(), recorder_) {}

  void step(const StepInput& input, std::span<const StorageCompletion> completions, StepOutput& output) override {
    core_.begin_step(input, output);
    const SensorReading& reading = *input.sensor_reading;
    const Sample sample = make_sample(reading.measurement);
    Writer<Sample>(core_.get_participant()).write(sample);

    recorder_.append_block(reading.waveform);
    const bool has_event = detector_.detect_excursion(sample.voltage_pu) || input.manual_trigger;
    if (announcer_.step(recorder_.get_cycle(), has_event, output)) {
      // A trigger that this sensor learns of late was not caused by the present voltage.
      if (announcer_.has_trigger_near(recorder_.get_cycle())) detector_.disarm_near_threshold(sample.voltage_pu);
      recorder_.start_captures();
    }
    if (is_disk_failing_ || !completions.empty() || !recorder_.get_open_captures().empty() ||
        !core_.get_participant().get_accepted_frames(RecordCredit::kTopic).empty()) {
      transfer_records(completions);
    }

    if (core_.is_status_due()) core_.set_status_detail(get_bytes(sample));
    core_.end_step(output);
  }

 private:
  void transfer_records(std::span<const StorageCompletion> completions) {
    disk_.step(completions);
    if (std::exchange(is_disk_failing_, disk_.is_failing()) && !is_disk_failing_) recorder_.remove_closed_spools();
    recorder_.spool_captures(completions);
    uploader_.step();
  }

  // Besides the core, a step without a record touches only the first cache line of this object and of the recorder.
  bool is_disk_failing_ = false;
  VoltageDetector detector_;
  TriggerAnnouncer announcer_;
  NodeCore core_;
  RecordDisk disk_;
  alignas(64) Recorder recorder_;
  Uploader uploader_;
};

}  // namespace

std::unique_ptr<Node> create_sensor_node(const BootContext& context) { return std::make_unique<SensorNode>(context); }

}  // namespace peerex
