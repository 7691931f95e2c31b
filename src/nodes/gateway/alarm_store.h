#pragma once

#include <set>

#include "nodes/common/node_core.h"
#include "nodes/gateway/alarm_log.h"

namespace peerex {

/// A gateway's alarm log and its files. Each section is an array of checksummed slots that are rewritten in place, so
/// the files never exceed the log's capacity. One batch of writes is in progress at a time.
class AlarmStore {
 public:
  /// Loads the slots that are intact.
  explicit AlarmStore(const BootContext& context);

  /// Ignores an entry with an invalid field.
  void add_entry(const AlarmLogEntry& entry);
  /// Call it once in each step. Raises disk_error while writes fail, and repeats them.
  void write_changes(std::span<const StorageCompletion> completions, NodeCore& core);

  [[nodiscard]] const AlarmLog& get_log() const { return log_; }

 private:
  /// A section and the index of one of its blocks of slots.
  using Block = std::pair<std::size_t, std::size_t>;

  void load_section(std::size_t section, ByteView file);
  [[nodiscard]] bool is_valid_entry(const AlarmLogEntry& entry) const;
  [[nodiscard]] bool write_block(const Block& block, bool defers_sync);

  const PlantConfig& plant_;
  NodeId node_;
  StorageQueue& storage_;
  std::array<std::string, AlarmLog::kSectionCount> paths_;
  AlarmLog log_;
  std::set<Block> changed_blocks_;
  /// The blocks of the batch in progress.
  std::vector<Block> batch_;
  std::size_t pending_count_ = 0;
  bool has_batch_failed_ = false;
};

}  // namespace peerex
