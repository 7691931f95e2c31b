#pragma once

#include <boost/circular_buffer.hpp>

#include "nodes/records/trigger_announcer.h"
#include "nodes/sensor/capture.h"
#include "nodes/sensor/record_timing.h"
#include "nodes/sensor/sample_ring.h"

namespace peerex {

/// The records that a sensor can hold until the archives release them.
inline constexpr std::size_t kCaptureSlotCount = 8;

/// Returns the number of samples that a sensor's ring must hold.
[[nodiscard]] std::size_t get_ring_capacity(const PlantConfig& plant);

/// Captures one record for each trigger from a sensor's ring.
class Recorder {
 public:
  Recorder(const BootContext& context, const SampleRing& ring, TriggerAnnouncer& announcer, RecordDisk& disk);

  /// Call it after the ring, which ended at `expected_index`, has received a block that begins at `first_index`. It may
  /// be omitted if the two are equal and no capture is open.
  void capture_block(std::int64_t first_index, std::int64_t expected_index);
  /// The cycle of the ring's newest block. It follows the converter's sample counter, not the node's clock.
  [[nodiscard]] Cycle get_cycle() const { return timing_.get_cycle(ring_.get_end_index()); }

  /// Starts the captures that the announcer's triggers lack.
  void start_captures();
  /// Learns an accepted trigger from an archive. Returns its capture, or nullptr if the sensor has none.
  Capture* request_capture(Cycle trigger_cycle);
  /// Returns nullptr for a provisional capture too.
  [[nodiscard]] Capture* find_capture(Cycle trigger_cycle);
  /// Returns why a trigger has no capture.
  [[nodiscard]] RecordLossReason get_loss_reason(Cycle trigger_cycle) const;
  /// Returns those after `previous_cycle`.
  [[nodiscard]] SkippedTriggers list_skipped_triggers(Cycle previous_cycle) const;
  void close_capture(Capture& capture);
  /// Repeats the removals that a disk fault may have prevented.
  void remove_closed_spools();

  void spool_captures(std::span<const StorageCompletion> completions) {
    for (Capture* capture : open_captures_) capture->spool_samples(completions, disk_);
  }

  /// In the order in which they were started.
  [[nodiscard]] std::span<Capture* const> get_open_captures() const {
    return {open_captures_.data(), open_captures_.size()};
  }

  /// Call it after that of the ring.
  template <typename Archive>
  void serialize(Archive& archive);

 private:
  /// A trigger that must not be captured again.
  struct ClosedTrigger {
    Cycle cycle;
    RecordLossReason reason;
  };

  void resume_spooled_captures();
  void start_capture(Cycle trigger_cycle, bool is_provisional);
  bool assign_provisional_capture(Cycle trigger_cycle);
  [[nodiscard]] bool is_recordable(Cycle trigger_cycle) const;
  [[nodiscard]] Capture* allocate_slot();
  void append_pre_trigger(Capture& capture) const;
  [[nodiscard]] RecordLossReason get_gap_reason(std::int64_t sample_index) const;

  const SampleRing& ring_;
  StaticVector<Capture*, kCaptureSlotCount> open_captures_;
  TriggerAnnouncer& announcer_;
  RecordDisk& disk_;
  RecordTiming timing_;
  Cycle holdoff_cycles_;
  /// The first sample since the node started, and the first since it last skipped a step.
  std::int64_t boot_index_ = 0;
  std::int64_t resume_index_ = 0;
  std::uint64_t next_capture_id_;
  boost::circular_buffer<ClosedTrigger> closed_triggers_;
  StaticVector<Capture, kCaptureSlotCount> slots_;
  RecordSettings settings_;
};

}  // namespace peerex
