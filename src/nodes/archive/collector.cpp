#include "nodes/archive/collector.h"

#include <limits>

#include "core/state_archive.h"
#include "nodes/records/send_window.h"
#include "nodes/records/trigger_keys.h"

namespace peerex {
namespace {

/// Units detect a grid fault a few cycles apart. A round among only the first would grant them too large a share.
constexpr std::int64_t kFirstRoundDelaySteps = 5;
constexpr std::int64_t kRecentDataSteps = 30;
/// After a boot, offered records and unsettled triggers wait this long for the peer's catalog.
constexpr std::int64_t kCatchUpTimeoutSteps = 300;
/// How long the repairs that waited for one record of a sensor may start before its next one.
constexpr std::int64_t kRepairPrioritySteps = 200;
/// A second repair for one sensor hides the first one's round trips and syncs. If the rate limits both for longer than
/// this, it only doubles the time of each.
constexpr float kMaxOverlappedRepairSteps = 1000;
/// A sensor holds no more, so a longer queue is a backlog.
constexpr std::size_t kMaxQueuedRecordCount = 8;

float get_chunks_per_cycle(const PlantConfig& plant, double rate_mbit_s) {
  const std::size_t frame_bytes = plant.network.frame_overhead_bytes + sizeof(FrameHeader) + sizeof(RecordChunk) +
                                  get_chunk_sample_count(plant.network) * sizeof(WaveformSample);
  return static_cast<float>(rate_mbit_s * plant.timing.cycle_us / 8 / static_cast<double>(frame_bytes));
}

/// Equal shares fill all segments at about the same time. Writing them at twice the mean rate keeps steps short, and
/// frees each half of a window before the other half is full.
int get_max_flushes_per_step(const PlantConfig& plant) {
  const double rate_mbit_s = plant.network.shaping ? plant.recorder.dump_rate_mbit_s : plant.network.link_rate_mbit_s;
  return std::max(1,
                  static_cast<int>(2 * get_chunks_per_cycle(plant, rate_mbit_s) / ReceiveWindow::kSegmentChunkCount));
}

}  // namespace

Collector::Collector(const BootContext& context, Participant& participant, const RecordDisk& disk, Catalog& catalog,
                     RecordStore& store, CatalogExchange& exchange)
    : layout_(context.plant.layout),
      participant_(participant),
      disk_(disk),
      catalog_(catalog),
      store_(store),
      exchange_(exchange),
      archive_bit_(1U << layout_.get_role_index(context.node)),
      chunks_per_cycle_(context.plant.network.shaping
                            ? get_chunks_per_cycle(context.plant, context.plant.recorder.dump_rate_mbit_s)
                            : std::numeric_limits<float>::infinity()),
      chunk_sample_count_(static_cast<float>(get_chunk_sample_count(context.plant.network))),
      max_flushes_per_step_(get_max_flushes_per_step(context.plant)),
      max_repair_count_(get_max_repair_transfer_count(context.plant.recorder)),
      post_trigger_cycles_(get_post_trigger_cycles(context.plant)) {
  const int channel_count = 2 * (layout_.unit_count * layout_.sensors_per_unit + 1);
  channels_.reserve(channel_count);
  for (int index = 0; index < channel_count; ++index) {
    channels_.push_back(
        {.window = ReceiveWindow(store.get_buffer_pool(), get_chunk_sample_count(context.plant.network))});
  }
  for (auto& [key, record] : catalog_.get_records()) {
    // A sensor offers each record that it holds. Asking it for all the others would delay its new ones.
    record.is_sensor_unreachable = record.entry.reason == RecordLossReason::kSourceUnreachable;
    schedule_record(record);
  }
}

Collector::Channel& Collector::get_channel(const RecordKey& key) {
  if (!is_valid(key, layout_)) return get_removed_sensor_channel();
  return channels_[key.unit * layout_.sensors_per_unit + key.sensor_index];
}

Collector::Channel& Collector::get_spare_channel(const Channel& channel) {
  return channels_[channels_.size() / 2 + (&channel - channels_.data())];
}

std::optional<Collector::Source> Collector::choose_source(const CatalogRecord& record) const {
  if (record.is_busy) return std::nullopt;
  const bool can_peer_improve =
      exchange_.is_peer_reachable() && record.peer_entry && is_better_entry(*record.peer_entry, record.entry);
  if (can_peer_improve && record.peer_entry->is_final != 0 &&
      (record.peer_entry->stage == RecordStage::kComplete || !record.is_offered_whole)) {
    return Source::kPeer;
  }
  if (record.is_unreadable && exchange_.is_peer_reachable() && record.peer_entry &&
      record.peer_entry->rows == record.entry.rows) {
    return Source::kPeer;
  }
  const bool is_pending = record.entry.stage == RecordStage::kTriggered;
  const bool can_sensor_improve = is_pending || (record.entry.is_final == 0 && !record.is_sensor_unreachable);
  if (can_sensor_improve && is_valid(record.entry.key, layout_)) return Source::kSensor;
  if (can_peer_improve) return Source::kPeer;
  // A removed sensor gets no transfer: open_first_transfer() ends its record.
  return is_pending && record.was_damaged ? std::optional(Source::kSensor) : std::nullopt;
}

void Collector::schedule_record(const CatalogRecord& record) {
  const auto source = choose_source(record);
  if (!source) return;
  get_channel(record.entry.key).queues[static_cast<std::size_t>(*source)].insert(record.entry.key);
  if (round_step_ == kNever) round_step_ = step_count_ + kFirstRoundDelaySteps;
}

void Collector::schedule_offered_record(const CatalogRecord& record) {
  Channel& channel = get_channel(record.entry.key);
  if (!exchange_.has_caught_up() || has_backlog(channel)) channel.priority_keys.insert(record.entry.key);
  schedule_record(record);
}

bool Collector::has_backlog(const Channel& channel) {
  return channel.queues[static_cast<std::size_t>(Source::kSensor)].size() > kMaxQueuedRecordCount;
}

bool Collector::is_capturing(const RecordKey& key) const {
  return participant_.get_cycle() - key.trigger_cycle < post_trigger_cycles_;
}

bool Collector::is_rate_limited(const Transfer& repair, std::size_t repair_count) const {
  const float share = chunks_per_cycle_ / static_cast<float>(repair_count);
  const auto chunk_count = static_cast<float>(repair.expected_entry.rows.row_count) / chunk_sample_count_;
  return share < 1 && chunk_count > share * kMaxOverlappedRepairSteps;
}

void Collector::schedule_unsettled_trigger(RecordKey key) {
  if (exchange_.has_caught_up()) return;
  for (const RecordKey sensor_key : get_trigger_keys(key, layout_.sensors_per_unit)) {
    const CatalogRecord* record = catalog_.find_record(sensor_key);
    if (record == nullptr || record->was_damaged || record->is_freed_by_sensor) continue;
    if (record->entry.stage == RecordStage::kTriggered) schedule_offered_record(*record);
  }
}

bool Collector::is_catch_up_overdue() const { return !exchange_.has_caught_up() && step_count_ > kCatchUpTimeoutSteps; }

void Collector::receive_chunk(const RecordChunk& chunk, ByteView samples, bool is_from_peer) {
  Channel& spare_channel = get_spare_channel(get_channel(chunk.key));
  const bool is_spare = is_from_peer && spare_channel.transfer && spare_channel.transfer->key == chunk.key;
  Channel& channel = is_spare ? spare_channel : get_channel(chunk.key);
  if (chunk.kind == ChunkKind::kData && !is_from_peer) channel.last_data_step = step_count_;
  if (!channel.transfer) return;
  Transfer& transfer = *channel.transfer;
  if (transfer.ending != Ending::kNone || is_from_peer != (transfer.source == Source::kPeer)) return;

  if (chunk.kind == ChunkKind::kOffer) {
    if (is_from_peer || (chunk.credited_mask & archive_bit_) != 0) {
      transfer.deadline_step = step_count_ + kSourceTimeoutSteps;
    }
    return;
  }
  if (chunk.key != transfer.key) return;
  if (!exchange_.has_caught_up() && chunk.kind == ChunkKind::kUnavailable &&
      chunk.reason == RecordLossReason::kDiskError) {
    // A sensor frees only a record that an archive has stored, so the unread part of the peer's catalog may have it.
    transfer.record->is_freed_by_sensor = true;
    channel.priority_keys.erase(transfer.key);
    return abort_transfer(channel);
  }
  if (transfer.reason == RecordLossReason::kNone && is_valid(chunk.reason)) transfer.reason = chunk.reason;
  if (chunk.kind == ChunkKind::kData && channel.window.add_chunk(chunk, samples)) {
    transfer.deadline_step = step_count_ + kSourceTimeoutSteps;
    if (!channel.window.get_ready_rows(false).empty()) queue_flush(channel);
  } else if (chunk.kind == ChunkKind::kUnavailable || chunk.extent != channel.window.get_extent()) {
    end_transfer(channel, Ending::kUnavailable);
  }
}

void Collector::step(std::span<const StorageCompletion> completions) {
  ++step_count_;
  for (const RecordStore::Result& result : store_.step(completions)) {
    CatalogRecord& record = *catalog_.find_record(result.key);
    record.is_busy = false;
    if (result.entry) catalog_.update_entry(record, *result.entry);
    if (result.entry && std::exchange(record.is_config_missing, false)) catalog_.renew_revision(record);
    schedule_record(record);
  }
  if (std::exchange(was_peer_reachable_, exchange_.is_peer_reachable()) != exchange_.is_peer_reachable()) {
    for (const auto& [key, record] : catalog_.get_records()) schedule_record(record);
  }
  flush_channels();
  if (round_.empty() && step_count_ >= round_step_ && (exchange_.has_caught_up() || is_catch_up_overdue()))
    start_round();
  for (int count = 0; count < kMaxCreditsPerStep && !round_.empty(); ++count, round_.pop_back()) {
    if (round_.back()->transfer) send_credit(*round_.back());
  }
}

void Collector::start_round() {
  const auto is_repairing = [](const Channel& channel) {
    return channel.transfer && channel.transfer->source == Source::kPeer;
  };
  std::size_t repair_count = std::ranges::count_if(channels_, is_repairing);
  std::vector<Channel*> idle_channels;
  for (Channel& channel : channels_) {
    if (!channel.transfer && !disk_.is_failing() && &channel != &get_removed_sensor_channel())
      idle_channels.push_back(&channel);
  }
  // A channel repairs its records one by one, so the longest queue decides when all have ended.
  std::ranges::stable_sort(idle_channels, std::greater(), [](const Channel* channel) {
    return channel->queues[static_cast<std::size_t>(Source::kPeer)].size();
  });
  for (Channel* channel : idle_channels) {
    open_channel(*channel, repair_count < max_repair_count_);
    if (is_repairing(*channel)) ++repair_count;
  }
  for (Channel& channel : std::span(channels_).first(channels_.size() / 2 - 1)) {
    if (!channel.transfer || repair_count >= max_repair_count_ || disk_.is_failing()) continue;
    const Transfer& transfer = *channel.transfer;
    const bool is_sensor_silent = transfer.deadline_step - step_count_ < kSourceTimeoutSteps - kOfferIntervalSteps;
    const bool may_overlap_repairs = is_repairing(channel) && !is_rate_limited(transfer, repair_count + 1);
    if (!is_sensor_silent && !is_capturing(transfer.key) && !may_overlap_repairs) continue;
    Channel& spare_channel = get_spare_channel(channel);
    if (spare_channel.transfer || !exchange_.has_caught_up()) continue;
    open_next_transfer(spare_channel, channel.queues, Source::kPeer);
    if (spare_channel.transfer) ++repair_count;
  }
  // The records of removed sensors have no time limit, so they wait for all others.
  if (!disk_.is_failing() &&
      std::ranges::none_of(channels_, [](const Channel& channel) { return channel.transfer.has_value(); })) {
    open_channel(get_removed_sensor_channel(), true);
  }
  int sender_count = 0;
  round_step_ = kNever;
  for (Channel& channel : channels_) {
    if (channel.transfer) round_.push_back(&channel);
    // A sensor that sends to the other archive uses the same links.
    if (channel.transfer || channel.last_data_step > step_count_ - kRecentDataSteps) ++sender_count;
    if (channel.transfer || !channel.queues[0].empty() || !channel.queues[1].empty()) {
      round_step_ = step_count_ + kMinCreditRoundSteps;
    }
  }
  round_share_ = chunks_per_cycle_ / static_cast<float>(std::max(sender_count, 1));
}

void Collector::open_channel(Channel& channel, bool may_repair) {
  if (!exchange_.has_caught_up()) {
    open_first_transfer(channel, channel.priority_keys, Source::kSensor);
    if (may_repair) open_next_transfer(channel, channel.queues, Source::kPeer);
    return;
  }
  // Sensors come first, because they may hold the only copy. But while records overlap, the sensor always has another
  // one, so the repairs get an interval after each.
  const bool has_repairs = !channel.queues[static_cast<std::size_t>(Source::kPeer)].empty();
  if (std::exchange(channel.was_sensor_served, false) && has_repairs)
    channel.repair_priority_end_step = step_count_ + kRepairPrioritySteps;
  if (may_repair && step_count_ < channel.repair_priority_end_step)
    open_next_transfer(channel, channel.queues, Source::kPeer);
  // The sensor lacks most records of a backlog, and needs room for new ones. The backlog advances during a capture.
  if (!has_backlog(channel)) channel.priority_keys.clear();
  while (!channel.transfer && !channel.priority_keys.empty() && !is_capturing(*channel.priority_keys.begin())) {
    std::set<RecordKey> first_key;
    first_key.insert(channel.priority_keys.extract(channel.priority_keys.begin()));
    open_first_transfer(channel, first_key, Source::kSensor);
  }
  open_next_transfer(channel, channel.queues, Source::kSensor);
  if (may_repair) open_next_transfer(channel, channel.queues, Source::kPeer);
}

void Collector::open_next_transfer(Channel& channel, RecordQueues& queues, Source source) {
  open_first_transfer(channel, queues[static_cast<std::size_t>(source)], source);
}

void Collector::open_first_transfer(Channel& channel, std::set<RecordKey>& queue, Source source) {
  while (!channel.transfer && !queue.empty()) {
    CatalogRecord* record = catalog_.find_record(queue.extract(queue.begin()).value());
    if (record == nullptr || choose_source(*record) != source) continue;
    if (source == Source::kPeer || is_valid(record->entry.key, layout_)) return open_transfer(channel, *record, source);
    catalog_.update_entry(
        *record,
        {.stage = RecordStage::kLost, .reason = RecordLossReason::kDiskError, .is_final = 1, .key = record->entry.key});
  }
}

void Collector::open_transfer(Channel& channel, CatalogRecord& record, Source source) {
  record.is_busy = true;
  record.is_offered_whole = false;
  record.is_unreadable = false;
  channel.was_sensor_served = source == Source::kSensor;
  channel.transfer = Transfer{.record = &record,
                              .key = record.entry.key,
                              .source = source,
                              .is_preemptible = step_count_ >= channel.repair_priority_end_step,
                              .deadline_step = step_count_ + kSourceTimeoutSteps,
                              .job_id = store_.open_job(record.entry, source == Source::kPeer)};
  if (source == Source::kSensor) {
    channel.window.start_transfer(record.entry.extent, record.entry.rows, record.entry.extent.sample_count);
    return;
  }
  const CatalogEntry& expected_entry = channel.transfer->expected_entry = *record.peer_entry;
  channel.window.start_transfer(expected_entry.extent, {}, expected_entry.rows.row_count);
  if (expected_entry.rows.row_count == 0) commit_transfer(channel);
}

void Collector::send_credit(Channel& channel) {
  const Transfer& transfer = *channel.transfer;
  const bool is_from_peer = transfer.source == Source::kPeer;
  const bool is_sensor_waiting = !channel.queues[static_cast<std::size_t>(Source::kSensor)].empty();
  const bool must_give_way = is_from_peer && is_sensor_waiting && transfer.is_preemptible;
  // A spare channel has no queues, so it never gives way.
  if (must_give_way && !get_spare_channel(channel).transfer) return move_to_spare_channel(channel);
  const bool must_stop_repair = is_from_peer && (must_give_way || !exchange_.is_peer_reachable() ||
                                                 transfer.record->peer_entry != transfer.expected_entry);
  if (store_.has_failed(transfer.job_id) || must_stop_repair) {
    abort_transfer(channel);
  } else if (transfer.ending != Ending::kNone) {
    return;
  } else if (step_count_ >= transfer.deadline_step) {
    end_transfer(channel, Ending::kTimeout);
  } else if (const RecordCredit credit = channel.window.make_credit(transfer.key, round_share_); is_from_peer) {
    write_repair_message(participant_, credit);
  } else {
    Writer<RecordCredit>(participant_)
        .write(credit, {.unit = transfer.key.unit, .destination = get_sensor_node(layout_, transfer.key)});
  }
}

void Collector::move_to_spare_channel(Channel& channel) {
  Channel& spare_channel = get_spare_channel(channel);
  std::swap(channel.window, spare_channel.window);
  std::swap(channel.transfer, spare_channel.transfer);
  queue_flush(spare_channel);
}

void Collector::end_transfer(Channel& channel, Ending ending) {
  Transfer& transfer = *channel.transfer;
  if (transfer.source == Source::kPeer) {
    // Without the peer's entry, the sensor is asked instead.
    transfer.record->peer_entry.reset();
    exchange_.schedule_rescan();
    abort_transfer(channel);
    return;
  }
  transfer.ending = ending;
  queue_flush(channel);
  if (ending == Ending::kTimeout) {
    transfer.record->is_sensor_unreachable = true;
    report_queue_unreachable(channel);
  }
}

void Collector::report_queue_unreachable(Channel& channel) {
  std::set<RecordKey>& queue =
      exchange_.has_caught_up() ? channel.queues[static_cast<std::size_t>(Source::kSensor)] : channel.priority_keys;
  for (const RecordKey& key : std::exchange(queue, {})) {
    CatalogRecord* record = catalog_.find_record(key);
    if (record == nullptr || choose_source(*record) != Source::kSensor) continue;
    record->is_sensor_unreachable = true;
    if (record->entry.stage == RecordStage::kTriggered) {
      catalog_.update_entry(*record,
                            {.stage = RecordStage::kLost, .reason = RecordLossReason::kSourceUnreachable, .key = key});
    }
    schedule_record(*record);
  }
}

void Collector::queue_flush(Channel& channel) {
  if (!std::exchange(channel.is_flush_queued, true)) flush_queue_.push_back(&channel);
}

void Collector::flush_channels() {
  for (int count = 0; count < max_flushes_per_step_ && !flush_queue_.empty();) {
    Channel& channel = *flush_queue_.front();
    if (channel.transfer) {
      const bool is_closing = channel.transfer->ending != Ending::kNone;
      if (const std::span rows = channel.window.get_ready_rows(is_closing); !rows.empty()) {
        if (!store_.write_rows(channel.transfer->job_id, channel.window, rows)) return;
        ++count;
        continue;
      }
      if (is_closing || channel.window.is_finished()) commit_transfer(channel);
    }
    channel.is_flush_queued = false;
    flush_queue_.pop_front();
  }
}

void Collector::commit_transfer(Channel& channel) {
  const Transfer& transfer = *channel.transfer;
  const RowSummary& rows = channel.window.get_summary();
  CatalogEntry entry = transfer.expected_entry;
  if (transfer.source == Source::kSensor) {
    const bool is_final = channel.window.is_finished() || transfer.ending == Ending::kUnavailable;
    entry = {.stage = RecordStage::kLost,
             .reason = transfer.reason,
             .is_final = static_cast<std::uint8_t>(is_final),
             .key = transfer.key,
             .extent = channel.window.get_extent(),
             .rows = rows,
             .settings = transfer.record->entry.settings};
    if (channel.window.is_finished() && rows.valid_count == rows.row_count) {
      entry.stage = RecordStage::kComplete;
      entry.reason = RecordLossReason::kNone;
    } else if (entry.reason == RecordLossReason::kNone) {
      entry.reason = is_final ? RecordLossReason::kSampleGap : RecordLossReason::kSourceUnreachable;
    }
  } else if (rows != entry.rows) {
    end_transfer(channel, Ending::kUnavailable);
    return;
  }
  // A sensor that has restarted does not know that it had delivered the record.
  if (transfer.record->was_damaged && entry.reason == RecordLossReason::kSourceRestarted)
    entry.reason = RecordLossReason::kDiskError;
  store_.commit_job(transfer.job_id, entry);
  channel.transfer.reset();
}

void Collector::abort_transfer(Channel& channel) {
  CatalogRecord& record = *channel.transfer->record;
  store_.abort_job(channel.transfer->job_id);
  channel.transfer.reset();
  record.is_busy = false;
  schedule_record(record);
}

void Collector::transfer_channel_list(auto& archive, auto& channels) {
  channels.resize(archive.transfer_count(channels.size(), channels_.size()));
  for (Channel*& channel : channels) {
    auto index = static_cast<std::size_t>(channel == nullptr ? 0 : channel - channels_.data());
    archive(index);
    archive.require(index < channels_.size(), "a channel index is out of range");
    channel = &channels_[index];
  }
}

template <typename Archive>
void Collector::serialize(Archive& archive) {
  archive(step_count_, round_step_, was_peer_reachable_, round_share_);
  std::set<RecordStore::JobId> job_ids;
  for (std::size_t index = 0; index < channels_.size(); ++index) {
    Channel& channel = channels_[index];
    archive(channel.window, channel.last_data_step, channel.is_flush_queued, channel.was_sensor_served,
            channel.repair_priority_end_step, channel.transfer);
    // A spare channel has no queues.
    if (index < channels_.size() / 2) archive(channel.queues, channel.priority_keys);
    if (!Archive::kIsLoading || !channel.transfer) continue;
    Transfer& transfer = *channel.transfer;
    archive.require(store_.is_receiving(transfer.job_id, transfer.key) && job_ids.insert(transfer.job_id).second,
                    "a transfer has no job of its own");
    archive.require(transfer.source == Source::kSensor
                        ? is_valid(transfer.key, layout_)
                        : transfer.source == Source::kPeer && transfer.expected_entry.key == transfer.key,
                    "a transfer's source is invalid");
    transfer.record = catalog_.find_record(transfer.key);
  }
  transfer_channel_list(archive, round_);
  transfer_channel_list(archive, flush_queue_);
}
PEEREX_INSTANTIATE_SERIALIZE(Collector);

}  // namespace peerex
