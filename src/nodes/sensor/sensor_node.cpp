#include "nodes/sensor/sensor_node.h"

#include "nodes/messages/sample.h"
#include "nodes/sensor/uploader.h"
#include "nodes/sensor/voltage_detector.h"

namespace peerex {
namespace {

class SensorNode final : public Node {
 public:
  explicit SensorNode(const BootContext& context)
      : core_(context),
        detector_(context.plant.recorder),
        disk_(context, core_),
        announcer_(context, core_),
        recorder_(context, announcer_, disk_),
        uploader_(context, core_.get_participant(), recorder_) {}

  void step(const StepInput& input, std::span<const StorageCompletion> completions, StepOutput& output) override {
    core_.begin_step(input, output);
    const SensorReading& reading = *input.sensor_reading;
    const Sample sample = make_sample(reading.measurement);
    Writer<Sample>(core_.get_participant()).write(sample);

    if (disk_.step(completions)) recorder_.remove_closed_spools();
    recorder_.append_block(reading.waveform);
    const bool has_event = detector_.detect_excursion(reading.measurement.voltage_pu) || input.manual_trigger;
    if (announcer_.step(recorder_.get_cycle(), has_event, output)) {
      detector_.disarm_near_threshold(reading.measurement.voltage_pu);
      recorder_.start_captures();
    }
    recorder_.spool_captures(completions);
    uploader_.step();

    if (core_.is_status_due()) core_.set_status_detail(get_bytes(sample));
    core_.end_step(output);
  }

 private:
  NodeCore core_;
  VoltageDetector detector_;
  RecordDisk disk_;
  TriggerAnnouncer announcer_;
  Recorder recorder_;
  Uploader uploader_;
};

}  // namespace

std::unique_ptr<Node> create_sensor_node(const BootContext& context) { return std::make_unique<SensorNode>(context); }

}  // namespace peerex
