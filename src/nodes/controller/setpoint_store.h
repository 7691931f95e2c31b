#pragma once

#include "nodes/controller/store_format.h"
#include "nodes/interface/storage.h"

namespace peerex {

/// A controller's request table and the durable copy of it and of the setpoint.
/// At most one write is in flight; the changes that arrive meanwhile share the next one.
class SetpointStore {
 public:
  SetpointStore(const BootDisk& disk, StorageQueue& storage);

  /// The setpoint read at boot, or the latest one given to set_target().
  [[nodiscard]] const std::optional<KeyedSetpoint>& get_target() const { return target_; }
  /// Also records the target's request in the table.
  void set_target(const KeyedSetpoint& target);
  [[nodiscard]] RequestTable& get_table() { return table_; }

  /// Call it once at the start of each step.
  void handle_completions(std::span<const StorageCompletion> completions);
  /// Submits a write if anything is not synced. Requires a target.
  void sync_changes();

  /// Returns whether a power loss would keep `row`, and not as a provisional one.
  [[nodiscard]] bool is_entry_synced(const RequestTable::Row& row) const {
    return row.revision <= synced_.established_revision;
  }
  /// Returns whether a power loss would keep `row` and a setpoint of at least its version.
  [[nodiscard]] bool is_synced(const RequestTable::Row& row) const {
    return is_entry_synced(row) && row.entry.version <= synced_.version;
  }
  /// True from a write that fails or outlasts a setpoint's lifespan, until one succeeds in time.
  [[nodiscard]] bool has_disk_error() const { return has_disk_error_; }

 private:
  struct Content {
    std::uint64_t version = 0;
    std::uint64_t table_revision = 0;
    std::uint64_t established_revision = 0;

    bool operator==(const Content&) const = default;
  };

  StorageQueue* storage_;
  std::optional<KeyedSetpoint> target_;
  /// What the store held at boot does not count as synced: it may have been read from the operating system's cache.
  Content synced_;
  std::optional<Content> in_flight_;
  std::uint64_t next_generation_ = 0;
  /// Since the latest submission.
  std::int64_t step_count_ = 0;
  bool is_write_required_ = false;
  bool has_disk_error_ = false;
  RequestTable table_;
};

}  // namespace peerex
