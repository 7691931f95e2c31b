#include "nodes/archive/archive_node.h"

#include "core/state_archive.h"
#include "nodes/archive/collector.h"
#include "nodes/archive/repair_server.h"
#include "nodes/archive/retention.h"
#include "nodes/archive/scrubber.h"
#include "nodes/records/trigger_announcer.h"
#include "nodes/records/trigger_keys.h"

namespace peerex {
namespace {

constexpr int kMaxReportsPerStep = 64;
constexpr int kMaxDeletionsPerStep = 2;
/// A record is reported lost after this many steps in which the disk could not store its outcome.
constexpr std::int64_t kDiskTimeoutSteps = 1000;
constexpr std::int64_t kDiskTimeoutScanSteps = 100;

std::size_t get_notification_limit(const StepOutput& output) {
  return std::min(output.notifications.size() + kMaxReportsPerStep, output.notifications.capacity());
}

class ArchiveNode final : public Node {
 public:
  explicit ArchiveNode(const BootContext& context)
      : layout_(context.plant.layout),
        node_(context.node),
        first_cycle_(context.plant.timing.first_cycle),
        retention_count_(context.plant.recorder.retention_count),
        holdoff_cycles_(get_trigger_holdoff_cycles(context.plant)),
        post_trigger_cycles_(get_post_trigger_cycles(context.plant)),
        core_(context),
        disk_(context, core_),
        catalog_(get_widest_layout(layout_), context.disk.read_file(kIndexPath).value_or(std::vector<std::byte>())),
        store_(context, disk_, catalog_),
        exchange_(context.plant, core_.get_participant(), catalog_),
        collector_(context, core_.get_participant(), disk_, catalog_, store_, exchange_),
        repair_server_(context.plant, core_.get_participant(), catalog_, disk_),
        scrubber_(layout_, catalog_, disk_),
        has_unreadable_file_(context.disk.has_unreadable_file()) {
    for (const auto& [key, record] : catalog_.get_records()) {
      queue_trigger_report(key);
      if (record.entry.stage == RecordStage::kLost) earlier_losses_.insert(key);
      // A power loss can interrupt the deletion of an expired record.
      if (record.was_damaged && !is_superseded(catalog_.get_records(), key, RecordStage::kComplete, retention_count_))
        damaged_keys_.insert(key);
      boot_revision_ = std::max(boot_revision_, record.revision);
    }
    reported_revision_ = boot_revision_;
    // A stop can interrupt a deletion after the entry has left the index.
    if (retention_count_ > 0) {
      for (const RecordKey& key : list_unindexed_records(catalog_.get_records(), layout_, context.disk.list_files()))
        expired_stages_.emplace(key, RecordStage::kComplete);
    }
    if (has_unreadable_file_ || !damaged_keys_.empty()) core_.set_alarm(Alarm::kStoreDamaged, node_, true);
  }

  void step(const StepInput& input, std::span<const StorageCompletion> completions, StepOutput& output) override {
    core_.begin_step(input, output);
    disk_.step(completions);
    for (const CatalogEntry& entry : exchange_.step()) receive_peer_entry(entry);
    receive_messages();
    collector_.step(completions);
    for (CatalogRecord* record : repair_server_.step(completions)) {
      repair_record({record, FileDefect::kDamagedData});
    }
    if (const auto finding = scrubber_.step(completions)) repair_record(*finding);
    catalog_.step(completions, disk_);
    report_records(output);
    if (disk_.is_unavailable() && ++disk_fault_step_count_ >= disk_timeout_scan_step_)
      report_unarchived_records(output);
    core_.end_step(output);
  }

  void save_state(StateWriter& archive) const override { archive(*this); }
  void load_state(StateReader& archive) override { archive(*this); }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(core_, disk_, catalog_, store_, exchange_, collector_, repair_server_, scrubber_, has_unreadable_file_,
            damaged_keys_, is_overflowing_, disk_fault_step_count_, disk_timeout_scan_step_, unreported_triggers_,
            superseded_keys_, earlier_losses_, boot_revision_, reported_boot_revision_, reported_revision_,
            earlier_run_keys_, retention_keys_, expired_stages_, newest_lost_cycles_);
    const auto has_valid_keys = [&](const auto&... keys) {
      return (std::ranges::none_of(keys, std::bind_front(&ArchiveNode::is_sensor_removed, this)) && ...);
    };
    archive.require(has_valid_keys(unreported_triggers_, superseded_keys_, earlier_run_keys_, retention_keys_,
                                   std::views::keys(expired_stages_)),
                    "a record key is of no sensor");
  }

 private:
  /// The records of a sensor that only an earlier plant file had are repaired, but never reported or deleted.
  [[nodiscard]] bool is_sensor_removed(const RecordKey& key) const { return !is_valid(key, layout_); }

  void queue_trigger_report(const RecordKey& key) {
    if (!is_sensor_removed(key)) unreported_triggers_.insert({.unit = key.unit, .trigger_cycle = key.trigger_cycle});
  }

  void repair_record(const Scrubber::Finding& finding) {
    CatalogRecord& record = *finding.record;
    if (finding.defect == FileDefect::kNone) return forget_damage(record.entry.key);
    if (finding.defect == FileDefect::kDamagedConfig) return store_.rewrite_config(record);
    if (finding.defect == FileDefect::kDamagedData) {
      store_.discard_damaged_record(record);
    } else {
      // The error or absence may be temporary, so the entry stays and a copy replaces the file.
      record.is_unreadable = true;
    }
    if (finding.defect != FileDefect::kUnreadableData) {
      damaged_keys_.insert(record.entry.key);
      core_.set_alarm(Alarm::kStoreDamaged, node_, true);
    }
    collector_.schedule_record(record);
  }

  void forget_damage(const RecordKey& key) {
    if (damaged_keys_.erase(key) != 0 && damaged_keys_.empty())
      core_.set_alarm(Alarm::kStoreDamaged, node_, has_unreadable_file_);
  }

  /// The sensors that the unit had at `key`'s trigger, and still has.
  [[nodiscard]] std::int64_t get_sensor_count(const RecordKey& key) const {
    return std::min<std::int64_t>(store_.choose_settings(key).sensor_count, layout_.sensors_per_unit);
  }

  void receive_messages() {
    const Participant& participant = core_.get_participant();
    Reader<TriggerList>(participant).for_each([this](const TriggerList& list, const MessageInfo& info) {
      const bool is_proposer = may_propose(layout_, info, core_.get_participant().get_cycle(), holdoff_cycles_);
      for_each_trigger(list, info.tail, [&](Cycle cycle, TriggerState state) {
        if (!may_receive_trigger({.unit = layout_.get_unit(info.source), .trigger_cycle = cycle}, state)) return;
        if (is_proposer || state != TriggerState::kOverdue) receive_trigger(info.source, cycle, state);
      });
      confirm_collection(list, info);
    });
    Reader<RecordChunk>(participant).for_each([this](const RecordChunk& chunk, const MessageInfo& info) {
      if (!is_valid(chunk.key, layout_) || get_sensor_node(layout_, chunk.key) != info.source) return;
      if (chunk.kind == ChunkKind::kOffer) receive_offer(chunk, info.source, info.tail);
      if (chunk.kind == ChunkKind::kUnavailable) receive_skipped_triggers(chunk.key, info.tail);
      collector_.receive_chunk(chunk, info.tail, false);
    });
    for_each_repair_message<RecordChunk>(participant, [this](const RecordChunk& chunk, const MessageInfo& info) {
      if (is_valid(chunk.key, get_widest_layout(layout_))) collector_.receive_chunk(chunk, info.tail, true);
    });
  }

  /// Before it has caught up, an archive would take the records that the peer has, or that the retention rule has
  /// deleted, for lost. The peer settles such a trigger at once, so one that stays unsettled needs an outcome.
  [[nodiscard]] bool may_receive_trigger(RecordKey key, TriggerState state) {
    if (exchange_.has_caught_up()) return true;
    if (state == TriggerState::kSettled) return false;
    if (collector_.is_catch_up_overdue()) return true;
    for (const RecordKey sensor_key : get_trigger_keys(key, layout_.sensors_per_unit, key.sensor_index)) {
      const CatalogRecord* record = catalog_.find_record(sensor_key);
      if (record == nullptr || !record->has_synced_outcome()) return false;
    }
    return true;
  }

  void receive_trigger(NodeId source, Cycle cycle, TriggerState state) {
    RecordKey key{.unit = layout_.get_unit(source), .trigger_cycle = cycle};
    if (state == TriggerState::kProposed || !is_valid(key, layout_)) return;
    if (state == TriggerState::kOverdue) key.trigger_cycle = find_covering_trigger(key).value_or(cycle);
    // Most announcements are repetitions, which the first sensor's record shows without looking up the others.
    const CatalogRecord* first_record = catalog_.find_record(key);
    if (first_record != nullptr && state == TriggerState::kSettled) return;
    // Retention may have deleted the trigger that covers so old a proposal. The unit's sensors can still accept it.
    if (first_record == nullptr && state == TriggerState::kOverdue &&
        is_superseded(catalog_.get_records(), key, RecordStage::kLost, retention_count_)) {
      return;
    }
    const bool is_settled = (first_record == nullptr || first_record->has_synced_outcome()) && expect_unit_records(key);
    if (!is_settled && collector_.is_catch_up_overdue()) {
      // An offer may have named only the first sensor, and report_records() adds the others only after the catch-up.
      expect_unit_records(key);
      collector_.schedule_unsettled_trigger(key);
    }
    if (state == TriggerState::kOverdue || (is_settled && state != TriggerState::kSettled)) {
      send_reply(source, key, is_settled ? CreditKind::kTriggerSettled : CreditKind::kTriggerAccepted);
      if (is_settled) queue_superseded_records(key);
    }
  }

  /// The records that a settled trigger lacks expired, possibly before any archive had an outcome, or their sensors
  /// were added later. The report replaces any not_archived one.
  void queue_superseded_records(RecordKey key) {
    for (const RecordKey sensor_key : get_trigger_keys(key, layout_.sensors_per_unit)) {
      if (catalog_.find_record(sensor_key) == nullptr) superseded_keys_.insert(sensor_key);
    }
  }

  /// Keeps the sender's triggers from expiring while this archive can still store their records.
  void confirm_collection(const TriggerList& list, const MessageInfo& info) {
    std::optional<RecordKey> confirmed_key;
    for_each_trigger(list, info.tail, [&](Cycle cycle, TriggerState state) {
      const RecordKey key{.unit = layout_.get_unit(info.source), .trigger_cycle = cycle};
      // No trigger expires during its capture.
      const bool is_captured = std::abs(core_.get_participant().get_cycle() - cycle) > post_trigger_cycles_;
      if (state != TriggerState::kAccepted || !is_captured) return;
      if (!catalog_.is_full() || has_pending_record(key)) confirmed_key = key;
    });
    if (confirmed_key && !disk_.is_unavailable()) send_reply(info.source, *confirmed_key, CreditKind::kTriggerAccepted);
  }

  /// Returns whether the catalog has a record of `key`'s trigger without a synced outcome.
  [[nodiscard]] bool has_pending_record(RecordKey key) {
    for (const RecordKey sensor_key : get_trigger_keys(key, layout_.sensors_per_unit)) {
      const CatalogRecord* record = catalog_.find_record(sensor_key);
      if (record != nullptr && !record->has_synced_outcome()) return true;
    }
    return false;
  }

  std::optional<Cycle> find_covering_trigger(const RecordKey& proposal) {
    const Catalog::RecordMap& records = catalog_.get_records();
    const auto first =
        records.lower_bound({.unit = proposal.unit, .trigger_cycle = proposal.trigger_cycle - holdoff_cycles_});
    const RecordKey last_key{.unit = proposal.unit, .trigger_cycle = proposal.trigger_cycle + holdoff_cycles_};
    return first != records.end() && first->first <= last_key ? std::optional(first->first.trigger_cycle)
                                                              : std::nullopt;
  }

  /// Expects `key`'s trigger of every sensor in its unit. Returns whether each of them has an outcome or has expired.
  bool expect_unit_records(RecordKey key) {
    if (has_earlier_trigger_expired(key)) return true;
    bool is_settled = true;
    const std::int64_t sensor_count = get_sensor_count(key);
    // An archive that has an outcome expected all the trigger's records, and an earlier run may have retained only one.
    const bool may_have_expired = key.trigger_cycle < first_cycle_ && has_trigger_outcome(key);
    for (const RecordKey sensor_key : get_trigger_keys(key, sensor_count)) {
      if (may_have_expired && catalog_.find_record(sensor_key) == nullptr &&
          is_superseded(catalog_.get_records(), sensor_key, RecordStage::kLost, 1)) {
        continue;
      }
      const CatalogRecord* record = expect_record(sensor_key, RecordStage::kLost);
      is_settled &= record != nullptr ? record->has_synced_outcome() : !catalog_.is_full();
    }
    return is_settled;
  }

  /// Returns whether `key`'s trigger is of an earlier run, and has expired. No entry then says how many sensors it had,
  /// so the first sensor decides, which every run has.
  [[nodiscard]] bool has_earlier_trigger_expired(RecordKey key) {
    if (key.trigger_cycle >= first_cycle_) return false;
    for (const RecordKey sensor_key : get_trigger_keys(key, layout_.sensors_per_unit)) {
      if (catalog_.find_record(sensor_key) != nullptr) return false;
    }
    key.sensor_index = 0;
    return is_superseded(catalog_.get_records(), key, RecordStage::kLost, retention_count_);
  }

  /// Returns whether either archive has an outcome of `key`'s trigger for any sensor.
  [[nodiscard]] bool has_trigger_outcome(RecordKey key) {
    for (const RecordKey sensor_key : get_trigger_keys(key, layout_.sensors_per_unit)) {
      const CatalogRecord* record = catalog_.find_record(sensor_key);
      if (record != nullptr && get_known_stage(*record) != RecordStage::kTriggered) return true;
    }
    return false;
  }

  /// Returns nullptr if the record is unknown and the catalog is full, or the record would expire in `expected_stage`.
  CatalogRecord* expect_record(const RecordKey& key, RecordStage expected_stage) {
    if (CatalogRecord* record = catalog_.find_record(key)) return record;
    if (!is_sensor_removed(key) && is_superseded(catalog_.get_records(), key, expected_stage, retention_count_))
      return nullptr;
    CatalogRecord* record = catalog_.add_record(key, store_.choose_settings(key));
    if (std::exchange(is_overflowing_, record == nullptr) != (record == nullptr)) {
      core_.set_alarm(Alarm::kCapacityExceeded, node_, is_overflowing_);
    }
    if (record == nullptr) return nullptr;
    record->first_disk_fault_step = disk_fault_step_count_;
    queue_trigger_report(key);
    collector_.schedule_record(*record);
    return record;
  }

  void receive_offer(const RecordChunk& offer, NodeId sensor, ByteView tail) {
    const bool has_gap = offer.reason != RecordLossReason::kNone;
    CatalogRecord* record = expect_record(offer.key, has_gap ? RecordStage::kLost : RecordStage::kComplete);
    if (record == nullptr) {
      if (!catalog_.is_full()) send_reply(sensor, offer.key, CreditKind::kRelease);
      return;
    }
    if (tail.size() == sizeof(RecordSettings)) adopt_settings(*record, load_value<RecordSettings>(tail.data()));
    if (record->is_busy) return;
    // A sensor whose disk was replaced by an older one can have more than it had when the record was closed.
    if (offer.is_whole != 0 && record->entry.stage == RecordStage::kLost && record->entry.is_final != 0) {
      store_.discard_damaged_record(*record);
      record->is_offered_whole = true;
    }
    if (record->entry.is_final != 0 && record->has_synced_outcome())
      send_reply(sensor, offer.key, CreditKind::kRelease);
    record->is_sensor_unreachable = false;
    collector_.schedule_offered_record(*record);
  }

  /// Ends the records of a backlog without a transfer for each. The last one stays pending, so that its transfer gets
  /// the next part of the list.
  void receive_skipped_triggers(RecordKey key, ByteView cycles) {
    if (!exchange_.has_caught_up()) return;
    for (; cycles.size() >= sizeof(Cycle); cycles = cycles.subspan(sizeof(Cycle))) {
      key.trigger_cycle = load_value<Cycle>(cycles.data());
      if (!is_valid(key, layout_)) return;
      if (!has_trigger_outcome(key)) expect_unit_records(key);
      CatalogRecord* const record = catalog_.find_record(key);
      if (record == nullptr || record->entry.stage != RecordStage::kTriggered || record->is_busy || record->was_damaged)
        continue;
      if (cycles.size() == sizeof(Cycle) || catalog_.has_write_backlog()) return;
      catalog_.update_entry(
          *record, {.stage = RecordStage::kLost, .reason = RecordLossReason::kSpoolFull, .is_final = 1, .key = key});
      collector_.schedule_record(*record);
    }
  }

  void receive_peer_entry(const CatalogEntry& entry) {
    CatalogRecord* record = expect_record(entry.key, entry.stage);
    if (record == nullptr) return;
    record->peer_entry = entry;
    if (entry.stage == RecordStage::kLost && !record->has_synced_outcome()) earlier_losses_.insert(entry.key);
    adopt_settings(*record, entry.settings);
    collector_.schedule_record(*record);
  }

  /// Replaces settings that this archive took from a later run than the trigger's with those of an earlier one.
  void adopt_settings(CatalogRecord& record, const RecordSettings& settings) {
    CatalogEntry entry = record.entry;
    if (entry.settings.first_cycle <= std::max(entry.key.trigger_cycle, settings.first_cycle) || !settings.is_set() ||
        !is_valid(settings)) {
      return;
    }
    entry.settings = settings;
    catalog_.update_entry(record, entry);
    if (entry.rows.row_count > 0 && !record.is_busy) store_.rewrite_config(record);
  }

  void send_reply(NodeId destination, const RecordKey& key, CreditKind kind) {
    Writer<RecordCredit>(core_.get_participant())
        .write({.key = key, .kind = kind}, {.unit = key.unit, .destination = destination});
  }

  void report_records(StepOutput& output) {
    const std::size_t end_size = get_notification_limit(output);
    while (!unreported_triggers_.empty() && exchange_.has_caught_up() && output.notifications.size() < end_size) {
      // An offer, the peer or a partly synced index may have named only some of the unit's sensors.
      const RecordKey key = *unreported_triggers_.begin();
      expect_unit_records(key);
      unreported_triggers_.erase(key);
      output.notifications.emplace_back(RecordObservation{.trigger_cycle = key.trigger_cycle, .unit = key.unit});
    }
    while (!superseded_keys_.empty() && output.notifications.size() < end_size) {
      const RecordKey key = superseded_keys_.extract(superseded_keys_.begin()).value();
      output.notifications.emplace_back(make_loss_report(layout_, key, RecordLossReason::kSuperseded));
    }
    while (output.notifications.size() < end_size) {
      const CatalogRecord* record = take_unreported_record();
      if (record == nullptr) {
        // Only now has every outcome been reported that may be deleted.
        for (const RecordKey& key : std::exchange(retention_keys_, {})) queue_expired_records(key);
        delete_expired_records();
        for (const RecordKey& key : std::exchange(earlier_run_keys_, {})) delete_records_of_later_sensors(key);
        return;
      }
      if (record->has_synced_outcome() && !record->is_config_missing) report_outcome(record->entry, output);
    }
  }

  /// New entries come before those that were loaded at boot, which can take thousands of steps.
  [[nodiscard]] const CatalogRecord* take_unreported_record() {
    if (const CatalogRecord* record = catalog_.find_next_revision(reported_revision_)) {
      reported_revision_ = record->revision;
      return record;
    }
    if (reported_boot_revision_ >= boot_revision_) return nullptr;
    const CatalogRecord* record = catalog_.find_next_revision(reported_boot_revision_);
    reported_boot_revision_ = record != nullptr ? record->revision : boot_revision_;
    return reported_boot_revision_ <= boot_revision_ ? record : nullptr;
  }

  /// The unit's nodes report these records too, but this archive may be the last node that knows their trigger.
  void report_unarchived_records(StepOutput& output) {
    const std::size_t end_size = get_notification_limit(output);
    for (auto& [key, record] : catalog_.get_records()) {
      if (record.has_synced_outcome() || record.first_disk_fault_step > disk_fault_step_count_ - kDiskTimeoutSteps)
        continue;
      if (is_sensor_removed(key)) continue;
      if (output.notifications.size() == end_size) return;
      output.notifications.emplace_back(make_loss_report(layout_, key, RecordLossReason::kNotArchived));
      record.first_disk_fault_step = kNever;
    }
    disk_timeout_scan_step_ = disk_fault_step_count_ + kDiskTimeoutScanSteps;
  }

  void report_outcome(const CatalogEntry& entry, StepOutput& output) {
    const RecordKey& key = entry.key;
    forget_damage(key);
    if (is_sensor_removed(key)) return;
    const NodeId sensor = get_sensor_node(layout_, key);
    output.notifications.emplace_back(RecordObservation{.trigger_cycle = key.trigger_cycle,
                                                        .first_sample_index = entry.extent.first_sample_index,
                                                        .sample_count = entry.rows.valid_count,
                                                        .unit = key.unit,
                                                        .sensor = sensor,
                                                        .stage = entry.stage,
                                                        .reason = entry.reason});
    if (retention_count_ > 0) retention_keys_.insert({.unit = key.unit, .sensor_index = key.sensor_index});
    if (key.trigger_cycle < first_cycle_ && get_sensor_count(key) < layout_.sensors_per_unit)
      earlier_run_keys_.push_back(key);
    // The alarm lasts until the sensor's newest lost record, or a later one, is complete.
    if (entry.stage == RecordStage::kComplete) earlier_losses_.erase(key);
    if (earlier_losses_.contains(key) && (key.trigger_cycle < first_cycle_ || has_newer_complete_record(key))) return;
    if (entry.stage == RecordStage::kLost) {
      Cycle& lost_cycle = newest_lost_cycles_.try_emplace(sensor, kNoCycle).first->second;
      lost_cycle = std::max(lost_cycle, key.trigger_cycle);
      core_.set_alarm(Alarm::kRecordLost, sensor, true);
    } else {
      end_loss_alarm(key);
    }
  }

  /// Has no effect if `key`'s sensor has lost a newer record.
  void end_loss_alarm(const RecordKey& key) {
    const NodeId sensor = get_sensor_node(layout_, key);
    if (!newest_lost_cycles_.contains(sensor) || newest_lost_cycles_[sensor] > key.trigger_cycle) return;
    newest_lost_cycles_.erase(sensor);
    core_.set_alarm(Alarm::kRecordLost, sensor, false);
  }

  /// Returns whether either archive has a complete record of `key`'s sensor with a later trigger.
  [[nodiscard]] bool has_newer_complete_record(const RecordKey& key) {
    return is_superseded(catalog_.get_records(), key, RecordStage::kComplete, 1);
  }

  void queue_expired_records(const RecordKey& sensor_key) {
    for (const RecordKey& key : list_expired_records(catalog_.get_records(), sensor_key, retention_count_)) {
      if (const CatalogRecord* record = catalog_.find_record(key); record->has_synced_outcome()) {
        expired_stages_[key] = record->entry.stage;
      } else {
        // This is its outcome, which has a time limit.
        superseded_keys_.insert(key);
        delete_record(key);
      }
    }
  }

  /// An entry leaves the index together with its files, at a rate that delays no new record.
  void delete_expired_records() {
    for (int count = 0; count < kMaxDeletionsPerStep && !expired_stages_.empty() && !store_.has_removal_backlog();
         ++count) {
      const auto [key, stage] = *expired_stages_.begin();
      expired_stages_.erase(key);
      const CatalogRecord* record = catalog_.find_record(key);
      // The record or the newer ones can have changed since it was queued. Its sensor's next outcome judges it again.
      const bool is_unchanged = record == nullptr || (is_deletable(*record) && record->entry.stage == stage);
      if (is_unchanged && is_superseded(catalog_.get_records(), key, stage, retention_count_)) delete_record(key);
    }
  }

  void delete_record(const RecordKey& key) {
    store_.remove_files(key, RecordStage::kComplete);
    store_.remove_files(key, RecordStage::kLost);
    if (catalog_.find_record(key) != nullptr) catalog_.erase_record(key);
    earlier_losses_.erase(key);
    forget_damage(key);
  }

  /// Until a sensor has offered the settings of the trigger's run, an archive expects a record of each present sensor.
  void delete_records_of_later_sensors(RecordKey key) {
    const RecordSettings settings = store_.choose_settings(key);
    if (settings.first_cycle > key.trigger_cycle) return;
    for (const RecordKey sensor_key : get_trigger_keys(key, layout_.sensors_per_unit, settings.sensor_count)) {
      const CatalogRecord* record = catalog_.find_record(sensor_key);
      // The simulator lists a stored trigger as not_archived for each present sensor.
      if (record == nullptr) superseded_keys_.insert(sensor_key);
      if (record == nullptr || record->is_busy || !record->has_synced_outcome() || record->entry.rows.row_count > 0)
        continue;
      catalog_.erase_record(sensor_key);
      earlier_losses_.erase(sensor_key);
      superseded_keys_.insert(sensor_key);
      end_loss_alarm(sensor_key);
    }
  }

  const Layout& layout_;
  NodeId node_;
  Cycle first_cycle_;
  int retention_count_;
  Cycle holdoff_cycles_;
  Cycle post_trigger_cycles_;
  NodeCore core_;
  RecordDisk disk_;
  Catalog catalog_;
  RecordStore store_;
  CatalogExchange exchange_;
  Collector collector_;
  RepairServer repair_server_;
  Scrubber scrubber_;
  bool has_unreadable_file_;
  /// The records whose data files are missing, or were discarded and have no new outcome yet.
  std::set<RecordKey> damaged_keys_;
  bool is_overflowing_ = false;
  /// Not reset when the disk recovers: a nearly full disk passes each test write, and then fails again.
  std::int64_t disk_fault_step_count_ = 0;
  std::int64_t disk_timeout_scan_step_ = 0;
  /// Keys with sensor_index 0.
  std::set<RecordKey> unreported_triggers_;
  /// Expired records whose loss is still to be reported.
  std::set<RecordKey> superseded_keys_;
  /// The losses that an earlier incarnation or the other archive reported first. An alarm that ended stays ended.
  std::set<RecordKey> earlier_losses_;
  /// The last revision of the entries that were loaded at boot, and the last of those that has been reported.
  std::uint64_t boot_revision_ = 0;
  std::uint64_t reported_boot_revision_ = 0;
  std::uint64_t reported_revision_ = 0;
  /// Records of triggers that had fewer sensors than the present plant.
  std::vector<RecordKey> earlier_run_keys_;
  /// One key, with trigger_cycle 0, for each sensor whose outcomes may have made older records expire.
  std::set<RecordKey> retention_keys_;
  /// The records that wait for their deletion, each with the stage in which it has expired, and files without an entry.
  std::map<RecordKey, RecordStage> expired_stages_;
  std::map<NodeId, Cycle> newest_lost_cycles_;
};

}  // namespace

std::unique_ptr<Node> create_archive_node(const BootContext& context) { return std::make_unique<ArchiveNode>(context); }

}  // namespace peerex
