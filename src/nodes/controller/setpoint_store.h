#pragma once

#include <algorithm>
#include <bitset>
#include <memory>
#include <utility>

#include "nodes/controller/store_format.h"
#include "nodes/interface/storage.h"

namespace peerex {

/// A controller's setpoint, epoch and bindings, and their durable copy. Changes of the header that arrive while it is
/// being written share the next write. Records are written beside it, so that neither waits for the other's sync.
class SetpointStore {
 public:
  /// Where a file that is unreadable, or that belongs to another plant or unit, is kept.
  static constexpr std::string_view kRejectedPath = "setpoint.store.rejected";

  SetpointStore(const StoreIdentity& identity, const BootDisk& disk, StorageQueue& storage);

  /// The setpoint read at boot, or the latest one given to set_setpoint().
  [[nodiscard]] const std::optional<Setpoint>& get_setpoint() const { return header_.setpoint; }
  /// The version may be lower than the previous one.
  void set_setpoint(const Setpoint& setpoint) {
    if (header_.table_state == TableState::kNew && setpoint.version == 0) [[unlikely]]
      mark_complete();
    const bool is_new = !header_.setpoint || header_.setpoint->version != setpoint.version;
    if (is_new || (synced_version_ != setpoint.version && !is_header_submitted_)) [[unlikely]]
      change_setpoint(setpoint);
  }
  /// Sets the fields of PeerState with these names. `absent_mask` is written with the setpoint and its commit mark.
  void set_absences(std::uint8_t absent_mask, std::uint64_t missed_version) {
    header_.absent_mask = absent_mask;
    is_header_changed_ |= std::exchange(header_.missed_version, missed_version) != missed_version;
  }
  /// It is written with the setpoint, or with its commit mark.
  void set_stamp(const IncarnationStamp& stamp) { header_.stamp = stamp; }
  /// Takes a newer target from another unit. A new version alone is written with the next change of the header.
  void add_station_target(const Setpoint& target) {
    const bool is_new_content = !have_equal_content(header_.station_target, target);
    is_header_changed_ |= raise_station_target(header_.station_target, target) && is_new_content;
  }
  /// Sets the voltage reference of the latest setpoint given to set_setpoint(). Ignores a negligible change.
  void set_held_reference(double reference_pu);
  /// Sets StoreHeader::is_restored until the setpoint changes.
  void mark_restored() { is_header_changed_ |= !std::exchange(header_.is_restored, true); }
  /// Records that the latest setpoint given to set_setpoint() is committed. Requires that it is synced.
  void mark_committed() {
    if (!header_.is_committed) [[unlikely]]
      write_commit_mark();
  }
  [[nodiscard]] const StoreHeader& get_header() const { return header_; }
  /// A power loss would leave this version or a higher one.
  [[nodiscard]] std::uint64_t get_synced_version() const { return synced_version_; }

  [[nodiscard]] std::uint64_t get_epoch() const { return header_.epoch; }
  [[nodiscard]] std::uint64_t get_synced_epoch() const { return synced_epoch_; }
  /// Ignores a lower epoch.
  void raise_epoch(std::uint64_t epoch);

  [[nodiscard]] const BindingTable& get_bindings() const { return records_->table; }
  /// See BindingTable::merge_binding().
  void merge_binding(const Binding& binding);
  /// Returns whether a power loss would keep the table's binding of `request_key`. Requires that it has one.
  [[nodiscard]] bool is_binding_synced(std::uint64_t request_key) const;
  [[nodiscard]] bool are_bindings_synced() const { return unsynced_record_count_ == 0; }
  /// Begins a wait for the sync of the present bindings, which later changes do not prolong.
  void set_sync_barrier();
  [[nodiscard]] bool has_passed_sync_barrier() const;

  /// Returns false if the table can lack a binding that this controller has accepted.
  [[nodiscard]] bool is_complete() const { return header_.table_state == TableState::kComplete; }
  void mark_complete() {
    is_header_changed_ |= std::exchange(header_.table_state, TableState::kComplete) != TableState::kComplete;
  }

  /// Call it once at the start of each step.
  void handle_completions(std::span<const StorageCompletion> completions) {
    if (completed_count_ != submitted_count_) [[unlikely]]
      update_requests(completions);
  }
  /// Call it once in each step, after the changes.
  void submit_writes() {
    if (is_header_changed_ || unsynced_record_count_ != 0) [[unlikely]]
      submit_changes();
  }

  /// True from a write that fails or outlasts a setpoint's lifespan, until one of the header succeeds in time.
  [[nodiscard]] bool has_disk_error() const { return has_disk_error_; }
  /// Returns whether the file was missing, damaged or another plant's or unit's at boot.
  [[nodiscard]] bool was_damaged() const { return was_damaged_; }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(submitted_count_, completed_count_, unsynced_record_count_, is_header_changed_, has_disk_error_,
            was_damaged_, header_, is_header_submitted_, must_rename_file_, timed_count_, timed_step_count_,
            synced_version_, synced_epoch_, *records_);
  }

 private:
  struct Records {
    BindingTable table;
    /// The slots whose present content is not submitted, as a set and as a stack.
    std::bitset<BindingTable::kCapacity> is_changed;
    std::vector<BindingTable::Slot> changed_slots;
    /// In the order of submission.
    StaticVector<BindingTable::Slot, 64> submitted_slots;
    StoreHeader submitted_header;
    /// What the sync barrier waits for: these slots of is_changed, and this many of the first submitted_slots.
    std::bitset<BindingTable::kCapacity> is_before_barrier;
    std::size_t barrier_write_count = 0;

    template <typename Archive>
    void serialize(Archive& archive) {
      archive(table, is_changed, changed_slots, submitted_slots, submitted_header, is_before_barrier,
              barrier_write_count);
      const auto is_slot = [&](BindingTable::Slot slot) { return slot < table.get_slots().size(); };
      archive.require(std::ranges::all_of(changed_slots, is_slot) && std::ranges::all_of(submitted_slots, is_slot),
                      "a setpoint store writes a slot that its table lacks");
    }
  };

  void change_setpoint(const Setpoint& setpoint);
  void mark_changed(BindingTable::Slot slot);
  void update_requests(std::span<const StorageCompletion> completions);
  void complete_header(bool has_failed);
  void write_commit_mark();
  void submit_header_copy();
  void submit_changes();
  bool submit_request(StorageRequest request);

  // What every step touches comes first.
  std::uint32_t submitted_count_ = 0;
  std::uint32_t completed_count_ = 0;
  /// Changed or submitted; a slot that is both counts twice.
  std::uint32_t unsynced_record_count_ = 0;
  bool is_header_changed_ = false;
  bool has_disk_error_ = false;
  bool was_damaged_ = false;
  StoreHeader header_;

  bool is_header_submitted_ = false;
  bool must_rename_file_ = false;
  /// One request at a time is timed: the one that makes completed_count_ reach this value.
  std::uint32_t timed_count_ = 0;
  std::int64_t timed_step_count_ = 0;
  /// What the file held at boot does not count as synced: it may have been read from the operating system's cache.
  std::uint64_t synced_version_ = 0;
  std::uint64_t synced_epoch_ = 0;
  StorageQueue* storage_;
  std::unique_ptr<Records> records_ = std::make_unique<Records>();
};

}  // namespace peerex
