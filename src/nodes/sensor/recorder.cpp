#include "nodes/sensor/recorder.h"

#include "core/state_archive.h"

namespace peerex {
namespace {

/// A sensor that learns of a trigger up to this late still has the whole pre-trigger interval.
constexpr int kRingReserveMs = 1000;
/// A sensor that was cut off for the whole reserve repeats its proposal within this time.
constexpr Cycle kProposalRepeatCycles = 60;

}  // namespace

std::size_t get_ring_capacity(const PlantConfig& plant) {
  const RecorderConfig& config = plant.recorder;
  const auto repeat_ms = ceil_div(kProposalRepeatCycles * from_us(plant.timing.cycle_us), kMillisecond);
  return static_cast<std::size_t>(config.pre_trigger_ms + kRingReserveMs + repeat_ms) * config.sample_rate_hz / 1000 +
         2 * kMaxWaveformSamplesPerCycle;
}

Recorder::Recorder(const BootContext& context, const SampleRing& ring, TriggerAnnouncer& announcer, RecordDisk& disk)
    : ring_(ring),
      announcer_(announcer),
      disk_(disk),
      timing_(context.plant, context.plant.layout.get_unit(context.node)),
      holdoff_cycles_(get_trigger_holdoff_cycles(context.plant)),
      // Capture ids serve as storage tags, so they stay below RecordDisk::kIgnoredTag.
      next_capture_id_(context.incarnation >> 1),
      closed_triggers_(kMaxTriggerCount),
      settings_(get_record_settings(context.plant, context.plant.layout.get_unit(context.node))) {
  for (std::size_t index = 0; index < kCaptureSlotCount; ++index) {
    Capture& slot = slots_.emplace_back(index, context.disk);
    if (slot.is_open()) open_captures_.push_back(&slot);
  }
}

void Recorder::capture_block(std::int64_t first_index, std::int64_t expected_index) {
  RecordLossReason gap_reason = RecordLossReason::kSampleGap;
  if (expected_index == kNoCycle) [[unlikely]] {
    boot_index_ = first_index;
    gap_reason = RecordLossReason::kSourceRestarted;
    resume_spooled_captures();
  }
  if (first_index > expected_index) resume_index_ = first_index;
  for (Capture* capture : open_captures_)
    capture->append_samples(ring_, std::max(first_index, expected_index), gap_reason);
}

void Recorder::resume_spooled_captures() {
  for (Capture* capture : open_captures_) {
    const CaptureInfo& info = capture->get_info();
    if (info.trigger_cycle < timing_.get_first_cycle()) {
      // Sample indices start again in each run of the plant, so nothing of this run belongs to the capture.
      capture->append_samples(ring_, info.get_buffer_end_index(), RecordLossReason::kSourceRestarted);
      if (info.is_provisional != 0) capture->assign_trigger(info.trigger_cycle, info.extent);
    }
    announcer_.add_trigger(info.trigger_cycle,
                           info.is_provisional != 0 ? TriggerState::kOverdue : TriggerState::kAccepted);
  }
}

void Recorder::start_captures() {
  for (const TriggerAnnouncer::Trigger& trigger : announcer_.get_triggers()) {
    // The ring holds a proposal's samples until it is overdue.
    if (trigger.state != TriggerState::kProposed) start_capture(trigger.cycle, !trigger.is_accepted());
  }
  for (Capture* capture : open_captures_) {
    const CaptureInfo& info = capture->get_info();
    // Samples are never discarded: if the trigger that replaced the proposal cannot use them, they get their own.
    if (info.is_provisional != 0 &&
        std::ranges::count(announcer_.get_triggers(), info.trigger_cycle, &TriggerAnnouncer::Trigger::cycle) == 0) {
      capture->assign_trigger(info.trigger_cycle, info.extent);
      announcer_.add_trigger(info.trigger_cycle, TriggerState::kAccepted);
    }
  }
}

Capture* Recorder::request_capture(Cycle trigger_cycle) {
  if (Capture* capture = find_capture(trigger_cycle)) return capture;
  announcer_.add_trigger(trigger_cycle, TriggerState::kAccepted);
  start_capture(trigger_cycle, false);
  return find_capture(trigger_cycle);
}

Capture* Recorder::find_capture(Cycle trigger_cycle) {
  for (Capture* capture : open_captures_) {
    if (capture->get_info().trigger_cycle == trigger_cycle && capture->get_info().is_provisional == 0) return capture;
  }
  return nullptr;
}

bool Recorder::is_recordable(Cycle trigger_cycle) const {
  // Only a controller with a wrong clock proposes a trigger in the future.
  return trigger_cycle >= timing_.get_first_cycle() && trigger_cycle <= get_cycle() + holdoff_cycles_;
}

void Recorder::start_capture(Cycle trigger_cycle, bool is_provisional) {
  if (!is_recordable(trigger_cycle) || find_capture(trigger_cycle) != nullptr) return;
  if (!is_provisional && assign_provisional_capture(trigger_cycle)) return;
  const RecordExtent extent = timing_.get_extent(trigger_cycle);
  if (extent.get_end_index() <= ring_.get_first_index()) return;
  const auto get_trigger_cycle = [](const Capture* capture) { return capture->get_info().trigger_cycle; };
  if (std::ranges::count(open_captures_, trigger_cycle, get_trigger_cycle) > 0 ||
      std::ranges::count(closed_triggers_, trigger_cycle, &ClosedTrigger::cycle) > 0) {
    return;
  }
  Capture* capture = allocate_slot();
  if (capture == nullptr) {
    closed_triggers_.push_back({trigger_cycle, RecordLossReason::kSpoolFull});
    return;
  }
  const RecordExtent buffer = timing_.get_extent(trigger_cycle, is_provisional ? holdoff_cycles_ : 0);
  capture->open({.capture_id = next_capture_id_++,
                 .trigger_cycle = trigger_cycle,
                 .extent = extent,
                 .buffer_first_index = buffer.first_sample_index,
                 .buffer_sample_count = buffer.sample_count,
                 .is_provisional = static_cast<std::uint8_t>(is_provisional),
                 .settings = settings_});
  open_captures_.push_back(capture);
  append_pre_trigger(*capture);
}

bool Recorder::assign_provisional_capture(Cycle trigger_cycle) {
  const RecordExtent extent = timing_.get_extent(trigger_cycle);
  for (Capture* capture : open_captures_) {
    if (capture->get_info().is_provisional == 0 || !capture->get_info().contains(extent)) continue;
    capture->assign_trigger(trigger_cycle, extent);
    return true;
  }
  return false;
}

Capture* Recorder::allocate_slot() {
  if (open_captures_.size() == kCaptureSlotCount) {
    const auto archived = std::ranges::find_if(
        open_captures_, [](Capture* capture) { return capture->get_upload_state().released_mask != 0; });
    if (archived == open_captures_.end()) return nullptr;
    close_capture(**archived);
  }
  return &*std::ranges::find(slots_, false, &Capture::is_open);
}

void Recorder::close_capture(Capture& capture) {
  // An archive that asks again for a released record has lost its disk.
  closed_triggers_.push_back({capture.get_info().trigger_cycle, RecordLossReason::kDiskError});
  capture.close(disk_);
  open_captures_.erase(std::ranges::find(open_captures_, &capture));
}

void Recorder::remove_closed_spools() {
  for (Capture& slot : slots_) {
    if (!slot.is_open()) slot.close(disk_);
  }
}

void Recorder::append_pre_trigger(Capture& capture) const {
  const std::int64_t first_index = capture.get_info().buffer_first_index;
  const RecordLossReason gap_reason = get_gap_reason(first_index);
  capture.append_samples(ring_, ring_.get_first_index(), gap_reason);
  if (first_index < resume_index_) capture.set_gap_reason(gap_reason);
}

RecordLossReason Recorder::get_gap_reason(std::int64_t sample_index) const {
  if (sample_index < boot_index_) return RecordLossReason::kSourceRestarted;
  return sample_index < resume_index_ ? RecordLossReason::kSampleGap : RecordLossReason::kTriggerMissed;
}

RecordLossReason Recorder::get_loss_reason(Cycle trigger_cycle) const {
  const auto closed = std::ranges::find(closed_triggers_, trigger_cycle, &ClosedTrigger::cycle);
  if (closed != closed_triggers_.end()) return closed->reason;
  if (is_recordable(trigger_cycle)) return get_gap_reason(timing_.get_extent(trigger_cycle).first_sample_index);
  return trigger_cycle < timing_.get_first_cycle() ? RecordLossReason::kSourceRestarted
                                                   : RecordLossReason::kTriggerMissed;
}

SkippedTriggers Recorder::list_skipped_triggers(Cycle previous_cycle) const {
  SkippedTriggers cycles;
  for (const auto& trigger : announcer_.get_triggers()) {
    if (cycles.size() == cycles.capacity()) break;
    if (trigger.cycle > previous_cycle && trigger.is_accepted() && !trigger.is_settled() &&
        get_loss_reason(trigger.cycle) == RecordLossReason::kSpoolFull)
      cycles.push_back(trigger.cycle);
  }
  return cycles;
}

template <typename Archive>
void Recorder::serialize(Archive& archive) {
  archive(boot_index_, resume_index_, next_capture_id_, closed_triggers_);
  open_captures_.resize(archive.transfer_count(open_captures_.size(), kCaptureSlotCount));
  for (Capture*& capture : open_captures_) {
    auto slot_index = static_cast<std::size_t>(Archive::kIsLoading ? 0 : capture - slots_.data());
    archive(slot_index);
    archive.require(slot_index < slots_.size() && !slots_[slot_index].is_open(), "a capture's slot is invalid");
    capture = &slots_[slot_index];
    capture->transfer_state(archive, ring_);
  }
}
PEEREX_INSTANTIATE_SERIALIZE(Recorder);

}  // namespace peerex
