#include "nodes/sensor/uploader.h"

#include "core/prefetch.h"

namespace peerex {

Uploader::Uploader(const BootContext& context, Participant& participant, Recorder& recorder)
    : participant_(participant),
      recorder_(recorder),
      step_offset_(context.node),
      chunk_sample_count_(get_chunk_sample_count(context.plant.network)),
      unit_(context.plant.layout.get_unit(context.node)),
      sensor_index_(context.plant.layout.get_role_index(context.node)),
      first_archive_(context.plant.layout.get_node(NodeRole::kArchive, kNoUnit, 0)),
      chunk_scratch_(std::make_unique_for_overwrite<WaveformSample[]>(chunk_sample_count_)),
      windows_(context.plant.layout.archive_count),
      retransmission_timeout_steps_(compute_retransmission_timeout_steps(context.plant, context.node)),
      first_cycle_(context.plant.timing.first_cycle) {}

void Uploader::step() {
  step_count_ = participant_.get_step() + step_offset_;
  Reader<RecordCredit>(participant_).for_each([this](const RecordCredit& credit, const MessageInfo& info) {
    receive_credit(credit, info.source);
  });
  if (recorder_.get_open_captures().empty()) return;
  if (step_count_ >= offer_step_) send_offer();
  send_chunks();
}

void Uploader::receive_credit(const RecordCredit& credit, NodeId archive) {
  const auto archive_index = static_cast<std::size_t>(archive - first_archive_);
  const Cycle trigger_cycle = credit.key.trigger_cycle;
  if (archive_index >= windows_.size() || credit.key != RecordKey{unit_, sensor_index_, 0, trigger_cycle}) return;
  SendWindow& window = windows_[archive_index];
  const unsigned archive_bit = 1U << archive_index;

  if (credit.kind == CreditKind::kGrant) {
    if (Capture* capture = recorder_.request_capture(trigger_cycle)) {
      capture->get_upload_state().released_mask &= ~archive_bit;
      window.apply_credit(credit, step_count_, retransmission_timeout_steps_);
      // The archive needs the settings before it completes the record.
      if (has_earlier_settings(*capture)) write_offer(*capture);
    } else {
      const SkippedTriggers cycles = recorder_.list_skipped_triggers(trigger_cycle);
      Writer<RecordChunk>(participant_)
          .write_with_tail(
              {.key = credit.key, .kind = ChunkKind::kUnavailable, .reason = recorder_.get_loss_reason(trigger_cycle)},
              std::as_bytes(std::span(cycles.data(), cycles.size())), {.destination = archive});
    }
  } else if (Capture* capture = recorder_.find_capture(trigger_cycle);
             capture != nullptr && credit.kind == CreditKind::kRelease) {
    if (window.get_key() == credit.key) window.close();
    const unsigned released_mask = capture->get_upload_state().released_mask |= archive_bit;
    if (released_mask == (1U << windows_.size()) - 1) recorder_.close_capture(*capture);
  }
}

void Uploader::send_offer() {
  const std::span captures = recorder_.get_open_captures();
  const std::int64_t interval_steps = kOfferIntervalSteps / std::ssize(captures);
  const bool is_due = step_count_ == offer_step_;
  offer_step_ = (step_count_ / interval_steps + 1) * interval_steps;
  if (!is_due) return;
  const Capture& capture = *captures[offer_count_++ % captures.size()];
  if (capture.get_info().is_provisional == 0) write_offer(capture);
}

bool Uploader::has_earlier_settings(const Capture& capture) const {
  const RecordSettings& settings = capture.get_info().settings;
  return settings.is_set() && settings.first_cycle < first_cycle_;
}

void Uploader::write_offer(const Capture& capture) {
  RecordChunk offer = make_message(capture.get_info(), ChunkKind::kOffer);
  offer.is_whole = static_cast<std::uint8_t>(capture.is_filled() && offer.reason == RecordLossReason::kNone);
  for (std::size_t index = 0; index < windows_.size(); ++index) {
    if (windows_[index].is_open(step_count_)) offer.credited_mask |= 1U << index;
  }
  Writer<RecordChunk>(participant_)
      .write_with_tail(offer,
                       has_earlier_settings(capture) ? ByteView(get_bytes(capture.get_info().settings)) : ByteView());
}

void Uploader::send_chunks() {
  // Both archives receive every chunk, so the lower credit applies to the sum.
  float chunks_per_cycle = kMaxSensorChunksPerCycle;
  bool is_credited = false;
  for (const SendWindow& window : windows_) {
    if (!window.is_open(step_count_)) continue;
    chunks_per_cycle = std::min(chunks_per_cycle, window.get_chunks_per_cycle());
    is_credited = true;
  }
  if (!is_credited) return;
  chunk_tokens_ = add_chunk_tokens(chunk_tokens_, chunks_per_cycle);
  // Archives take turns, so that one which receives nothing cannot starve the other with its retransmissions.
  for (std::size_t idle_count = 0; chunk_tokens_ >= 1 && idle_count < windows_.size();) {
    const SendWindow& window = windows_[next_archive_index_];
    if (++next_archive_index_ == windows_.size()) next_archive_index_ = 0;
    const bool is_sent = window.is_open(step_count_) && send_chunk(window);
    idle_count = is_sent ? 0 : idle_count + 1;
    if (is_sent) chunk_tokens_ -= 1;
  }
}

bool Uploader::send_chunk(const SendWindow& window) {
  Capture* capture = recorder_.find_capture(window.get_key().trigger_cycle);
  if (capture == nullptr) return false;
  const std::uint32_t sample_count = capture->get_record_sample_count();
  const bool has_last_sample = sample_count == capture->get_info().extent.sample_count;
  const auto chunk_index =
      window.find_due_chunk((sample_count + (has_last_sample ? chunk_sample_count_ - 1 : 0)) / chunk_sample_count_);
  if (!chunk_index) return false;

  RecordChunk chunk = make_message(capture->get_info(), ChunkKind::kData);
  chunk.chunk_index = *chunk_index;
  const std::uint32_t offset = *chunk_index * chunk_sample_count_;
  const ByteView tail = std::as_bytes(
      capture->read_samples(chunk.extent.first_sample_index + offset,
                            {chunk_scratch_.get(), std::min(sample_count - offset, chunk_sample_count_)}));
  prefetch_bytes(tail);
  std::uint32_t& unsent_chunk = capture->get_upload_state().unsent_chunk;
  if (!Writer<RecordChunk>(participant_)
           .write_with_tail(chunk, tail, {.is_retransmission = *chunk_index < unsent_chunk})) {
    return false;
  }
  unsent_chunk = std::max(unsent_chunk, *chunk_index + 1);
  for (SendWindow& subscriber : windows_) subscriber.mark_sent(chunk.key, *chunk_index, step_count_);
  return true;
}

RecordChunk Uploader::make_message(const CaptureInfo& info, ChunkKind kind) const {
  return {.key = {unit_, sensor_index_, 0, info.trigger_cycle},
          .extent = info.extent,
          .kind = kind,
          .reason = info.gap_reason};
}

}  // namespace peerex
