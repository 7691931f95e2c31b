#include "nodes/sensor/sensor_node.h"

#include "core/prefetch.h"
#include "core/state_archive.h"
#include "nodes/messages/sample.h"
#include "nodes/sensor/clock_lead_meter.h"
#include "nodes/sensor/contact_alarms.h"
#include "nodes/sensor/contact_detector.h"
#include "nodes/sensor/uploader.h"
#include "nodes/sensor/voltage_detector.h"

namespace peerex {
namespace {

/// The disk, the uploader, and the recorder up to its second capture slot.
constexpr std::size_t kTransferStateBytes =
    sizeof(RecordDisk) + sizeof(Uploader) + sizeof(Recorder) - (kCaptureSlotCount - 1) * sizeof(Capture);

class SensorNode final : public Node {
 public:
  explicit SensorNode(const BootContext& context)
      : detector_(context.plant.recorder),
        contacts_(context),
        clock_lead_(from_us(context.plant.timing.cycle_us)),
        ring_(get_ring_capacity(context.plant)),
        announcer_(context, core_),
        core_(context),
        disk_(context, core_),
        uploader_(context, core_.get_participant(), recorder_),
        recorder_(context, ring_, announcer_, disk_) {
    if (context.disk.has_unreadable_file()) core_.set_alarm(Alarm::kStoreDamaged, context.node, true);
  }

  void step(const StepInput& input, std::span<const StorageCompletion> completions, StepOutput& output) override {
    const SensorReading& reading = *input.sensor_reading;
    const WaveformBlock& block = reading.waveform;
    // These come first, so that their cache misses overlap with the publication.
    if (is_transferring_) prefetch_bytes({reinterpret_cast<const std::byte*>(&disk_), kTransferStateBytes});
    const std::int64_t expected_index = ring_.get_end_index();
    ring_.append_samples(block.first_sample_index, {block.samples.data(), block.sample_count});

    core_.begin_step(input, output);
    const Sample sample = make_sample(reading.measurement);
    Writer<Sample>(core_.get_participant()).write(sample);

    const bool is_contiguous = block.first_sample_index == expected_index;
    cycle_ = is_contiguous ? cycle_ + 1 : recorder_.get_cycle();
    if (is_transferring_ || !is_contiguous) recorder_.capture_block(block.first_sample_index, expected_index);
    const bool has_operation = contact_detector_.detect_operation(reading, is_contiguous);
    const bool has_event = detector_.detect_excursion(sample.voltage_pu) || has_operation || input.manual_trigger;
    if (announcer_.step(cycle_, has_event, output)) {
      // A trigger that this sensor learns of late was not caused by the present voltage.
      if (announcer_.has_trigger_near(cycle_)) detector_.disarm_near_threshold(sample.voltage_pu);
      recorder_.start_captures();
      is_transferring_ = true;
    }
    if (is_transferring_ || !completions.empty() ||
        !core_.get_participant().get_accepted_frames(RecordCredit::kTopic).empty()) {
      transfer_records(completions);
    }

    contacts_.update_alarms(reading, core_);
    clock_lead_.read_heartbeats(core_.get_participant(), input.step_interval_ns);
    if (core_.is_status_due()) {
      core_.set_status_detail(get_bytes(sample));
      core_.set_clock_lead(clock_lead_.get_lead_cycles(input.cycle));
    }
    core_.end_step(output);
  }

  [[nodiscard]] std::size_t get_hot_size() const override { return get_byte_offset(this, core_.get_hot_end()); }
  void prefetch_buffers() const override { ring_.prefetch_free_samples(); }

  void save_state(StateWriter& archive) const override { archive(*this); }
  void load_state(StateReader& archive) override { archive(*this); }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(core_, is_transferring_, is_disk_failing_, contact_detector_, detector_, contacts_, clock_lead_, cycle_,
            ring_, announcer_, disk_, uploader_, recorder_);
  }

 private:
  void transfer_records(std::span<const StorageCompletion> completions) {
    disk_.step(completions);
    if (std::exchange(is_disk_failing_, disk_.is_failing()) && !is_disk_failing_) recorder_.remove_closed_spools();
    recorder_.spool_captures(completions);
    uploader_.step();
    is_transferring_ = !disk_.is_idle() || !recorder_.get_open_captures().empty();
  }

  /// A capture may be open, or the disk is not idle. Otherwise a step touches no member after core_.
  bool is_transferring_ = true;
  bool is_disk_failing_ = false;
  ContactDetector contact_detector_;
  VoltageDetector detector_;
  ContactAlarms contacts_;
  ClockLeadMeter clock_lead_;
  Cycle cycle_ = kNoCycle;
  SampleRing ring_;
  TriggerAnnouncer announcer_;
  NodeCore core_;
  RecordDisk disk_;
  Uploader uploader_;
  Recorder recorder_;
};

}  // namespace

std::unique_ptr<Node> create_sensor_node(const BootContext& context) { return std::make_unique<SensorNode>(context); }

}  // namespace peerex
