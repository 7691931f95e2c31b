#include "nodes/controller/setpoint_store.h"

#include <algorithm>
#include <cmath>

namespace peerex {
namespace {

enum RequestTag : std::uint8_t { kHeaderTag, kHeaderCopyTag, kRecordTag, kRenameTag };

/// Bounds the number of writes while an open breaker ramps the held reference to 1 pu.
constexpr double kHeldReferenceTolerancePu = 0.0002;

}  // namespace

SetpointStore::SetpointStore(const StoreIdentity& identity, const BootDisk& disk, StorageQueue& storage)
    : header_{.identity = identity, .table_state = TableState::kIncomplete}, storage_(&storage) {
  records_->changed_slots.reserve(BindingTable::kCapacity);
  const auto file = disk.read_file(kSetpointStorePath);
  const std::optional<StoreContent> content = file ? decode_store(*file) : std::nullopt;
  const bool is_usable = content && identity.accepts_store(content->header.identity);
  is_header_changed_ = was_damaged_ = !is_usable || content->is_damaged;
  must_rename_file_ = file && !is_usable;
  if (!is_usable) return;
  header_ = content->header;
  for (const Binding& binding : content->bindings) {
    if (binding.version == 0) mark_changed(records_->table.get_slots().size());
    records_->table.append_slot(binding);
  }
  header_.record_count = std::min<std::size_t>(header_.record_count, content->bindings.size());
}

void SetpointStore::change_setpoint(const Setpoint& setpoint) {
  header_.is_committed &= header_.setpoint == setpoint;
  header_.is_restored &= header_.setpoint == setpoint;
  header_.setpoint = setpoint;
  synced_version_ = std::min(synced_version_, setpoint.version);
  is_header_changed_ = true;
}

void SetpointStore::set_held_reference(double reference_pu) {
  HeldReference& held = header_.held_reference;
  const std::uint64_t version = header_.setpoint->version;
  if (held.version == version && std::abs(held.value_pu - reference_pu) <= kHeldReferenceTolerancePu) return;
  held = {version, reference_pu};
  is_header_changed_ = true;
}

void SetpointStore::write_commit_mark() {
  header_.is_committed = true;
  // As a copy, it does not delay the next setpoint's header.
  if (!is_header_changed_ && !is_header_submitted_) submit_header_copy();
}

void SetpointStore::raise_epoch(std::uint64_t epoch) {
  // The epoch that was read at boot is not yet synced.
  is_header_changed_ |= epoch > header_.epoch || (epoch > synced_epoch_ && !is_header_submitted_);
  header_.epoch = std::max(header_.epoch, epoch);
}

void SetpointStore::merge_binding(const Binding& binding) {
  if (const std::optional<BindingTable::Slot> slot = records_->table.merge_binding(binding)) mark_changed(*slot);
}

bool SetpointStore::is_binding_synced(std::uint64_t request_key) const {
  const std::optional<BindingTable::Slot> slot = records_->table.find_slot(request_key);
  return slot && !records_->is_changed[*slot] && std::ranges::count(records_->submitted_slots, *slot) == 0;
}

void SetpointStore::set_sync_barrier() {
  records_->is_before_barrier = records_->is_changed;
  records_->barrier_write_count = records_->submitted_slots.size();
}

bool SetpointStore::has_passed_sync_barrier() const {
  return records_->barrier_write_count == 0 && records_->is_before_barrier.none();
}

void SetpointStore::mark_changed(BindingTable::Slot slot) {
  if (records_->is_changed[slot]) return;
  records_->is_changed[slot] = true;
  records_->changed_slots.push_back(slot);
  ++unsynced_record_count_;
}

void SetpointStore::update_requests(std::span<const StorageCompletion> completions) {
  const bool is_overdue = ++timed_step_count_ > kSetpointLifespanCycles;
  bool has_error = is_overdue;
  for (const StorageCompletion& completion : completions) {
    if (completion.tag > kRenameTag) continue;
    const bool has_failed = completion.status != StorageStatus::kOk;
    has_error |= has_failed;
    if (++completed_count_ == timed_count_) {
      timed_count_ = submitted_count_;
      timed_step_count_ = 0;
    }
    if (completion.tag == kHeaderTag) {
      has_disk_error_ = false;
      complete_header(has_failed);
    } else if (completion.tag == kRecordTag) {
      const BindingTable::Slot slot = records_->submitted_slots.front();
      records_->submitted_slots.erase(records_->submitted_slots.begin());
      --unsynced_record_count_;
      if (has_failed) mark_changed(slot);
      if (records_->barrier_write_count > 0) {
        --records_->barrier_write_count;
        if (has_failed) records_->is_before_barrier[slot] = true;
      }
    } else if (completion.tag == kRenameTag) {
      must_rename_file_ = has_failed;
    }
  }
  has_disk_error_ |= has_error;
  is_header_changed_ |= has_error;
}

void SetpointStore::complete_header(bool has_failed) {
  is_header_submitted_ = false;
  // After a failure the generation stays, so that the retry overwrites the damaged copy and not the intact one.
  if (has_failed) return;
  const StoreHeader& synced = records_->submitted_header;
  header_.generation = synced.generation;
  synced_epoch_ = synced.epoch;
  if (synced.setpoint && header_.setpoint)
    synced_version_ = std::min(synced.setpoint->version, header_.setpoint->version);
  // With equal copies, the loss of either one brings back no older setpoint.
  if (!is_header_changed_) submit_header_copy();
}

void SetpointStore::submit_header_copy() {
  submit_request({.tag = kHeaderCopyTag,
                  .offset = get_header_offset(header_.generation + 1),
                  .data = encode_header(header_),
                  .defers_sync = header_.is_committed == records_->submitted_header.is_committed});
}

void SetpointStore::submit_changes() {
  if (must_rename_file_) {
    if (completed_count_ == submitted_count_)
      submit_request({.tag = kRenameTag, .operation = StorageOperation::kRename, .new_path = kRejectedPath});
    return;
  }
  Records& records = *records_;
  if (is_header_changed_ && !is_header_submitted_) {
    if (are_bindings_synced()) header_.record_count = records.table.get_slots().size();
    records.submitted_header = header_;
    const std::uint64_t generation = ++records.submitted_header.generation;
    is_header_submitted_ = submit_request(
        {.tag = kHeaderTag, .offset = get_header_offset(generation), .data = encode_header(records.submitted_header)});
    is_header_changed_ = !is_header_submitted_;
  }
  while (!records.changed_slots.empty() && records.submitted_slots.size() < records.submitted_slots.capacity()) {
    const BindingTable::Slot slot = records.changed_slots.back();
    const EncodedRecord record = encode_record(records.table.get_slots()[slot]);
    if (!submit_request({.tag = kRecordTag, .offset = get_record_offset(slot), .data = record})) return;
    records.changed_slots.pop_back();
    records.is_changed[slot] = false;
    records.submitted_slots.push_back(slot);
    if (records.is_before_barrier[slot]) records.barrier_write_count = records.submitted_slots.size();
    records.is_before_barrier[slot] = false;
  }
}

bool SetpointStore::submit_request(StorageRequest request) {
  request.path = kSetpointStorePath;
  if (!storage_->submit(request)) {
    has_disk_error_ = is_header_changed_ = true;
    return false;
  }
  if (completed_count_ == submitted_count_++) {
    timed_count_ = submitted_count_;
    timed_step_count_ = 0;
  }
  return true;
}

}  // namespace peerex
