#include "nodes/controller/setpoint_store.h"

namespace peerex {

SetpointStore::SetpointStore(const BootDisk& disk, StorageQueue& storage) : storage_(&storage) {
  const auto file = disk.read_file(kSetpointStorePath);
  std::optional<StoreSnapshot> snapshot = file ? decode_store(*file) : std::nullopt;
  is_write_required_ = !snapshot;
  if (!snapshot) return;
  target_ = snapshot->target;
  table_ = std::move(snapshot->table);
  next_generation_ = snapshot->generation + 1;
}

void SetpointStore::set_target(const KeyedSetpoint& target) {
  if (target_ && target_->setpoint.version == target.setpoint.version) return;
  target_ = target;
  table_.insert_entry(make_request_entry(target));
}

void SetpointStore::handle_completions(std::span<const StorageCompletion> completions) {
  const bool is_overdue = ++step_count_ > kSetpointLifespanCycles;
  if (!in_flight_) return;
  has_disk_error_ |= is_overdue;
  if (completions.empty()) return;

  const bool has_failed = completions.front().status != StorageStatus::kOk;
  // After a failure the generation stays, so that the retry overwrites the damaged slot and not the intact one.
  if (!has_failed) {
    synced_ = *in_flight_;
    ++next_generation_;
  }
  in_flight_.reset();
  has_disk_error_ = has_failed || is_overdue;
  is_write_required_ = has_disk_error_;
}

void SetpointStore::sync_changes() {
  const Content content{target_->setpoint.version, table_.get_revision(), table_.get_established_revision()};
  if (content.version < synced_.version) {
    // A dropped version must leave the disk, and must not be vouched for meanwhile.
    synced_.version = content.version;
    is_write_required_ = true;
  }
  if (in_flight_ || (content == synced_ && !is_write_required_)) return;

  const StoreSlot slot = encode_store_slot(next_generation_, *target_, table_);
  step_count_ = 0;
  if (storage_->submit({.path = kSetpointStorePath,
                        .offset = get_slot_offset(next_generation_),
                        .data = {slot.data(), slot.size()}})) {
    in_flight_ = content;
  } else {
    has_disk_error_ = true;
  }
}

}  // namespace peerex
