#pragma once

#include <deque>
#include <map>

#include "nodes/common/node_core.h"
#include "nodes/gateway/alarm_log.h"

namespace peerex {

/// A gateway's alarm log and its files. Each section is an array of checksummed slots that are rewritten in place, so
/// the files never exceed the log's capacity. A change is submitted in the step that adds it, so an orderly stop keeps
/// it.
class AlarmStore {
 public:
  /// Loads the slots that are intact.
  explicit AlarmStore(const BootContext& context);

  /// Ignores an entry with an invalid field.
  void add_entry(const AlarmLogEntry& entry);
  /// Call it once in each step. Raises disk_error while writes fail or are overdue, and repeats failed ones.
  /// `has_other_disk_error` raises that alarm for another file of the gateway.
  void write_changes(std::span<const StorageCompletion> completions, NodeCore& core, bool has_other_disk_error);

  [[nodiscard]] const AlarmLog& get_log() const { return log_; }

  template <typename Archive>
  void serialize(Archive& archive);

 private:
  /// A section and the index of one of its blocks of slots.
  using Block = std::pair<std::size_t, std::size_t>;

  /// The slots from `first` to `last`, which are in one block.
  struct SlotRange {
    std::size_t first = 0;
    std::size_t last = 0;

    [[nodiscard]] std::size_t get_size() const { return last - first + 1; }
  };

  struct PendingWrite {
    std::size_t section = 0;
    SlotRange slots;
    StepIndex step = 0;
    /// It is the last write of its step.
    bool ends_batch = false;
  };

  void mark_changed(std::size_t section, SlotRange slots);
  void handle_completion(StorageStatus status);
  void submit_batch(StepIndex step);
  void load_section(std::size_t section, ByteView file);
  [[nodiscard]] bool is_valid_entry(const AlarmLogEntry& entry) const;
  [[nodiscard]] bool submit_write(std::size_t section, SlotRange range, bool defers_sync);

  const PlantConfig& plant_;
  NodeId node_;
  StorageQueue& storage_;
  std::array<std::string, AlarmLog::kSectionCount> paths_;
  AlarmLog log_;
  std::map<Block, SlotRange> changed_blocks_;
  /// In the order of submission. A write stays until its whole batch has completed.
  std::deque<PendingWrite> pending_writes_;
  /// The first elements of pending_writes_ that have completed.
  std::size_t completed_count_ = 0;
  bool has_batch_failed_ = false;
  /// The last batch that ended has failed.
  bool is_disk_failing_ = false;
  bool has_error_ = false;
};

}  // namespace peerex
