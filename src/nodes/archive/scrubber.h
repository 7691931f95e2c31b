#pragma once

#include "nodes/archive/catalog.h"

namespace peerex {

enum class FileDefect : std::uint8_t { kNone, kDamagedData, kMissingData, kUnreadableData, kDamagedConfig };

/// Reads the files of all stored records in turn, without end, and compares them with their entries. It reads at most
/// 256 KiB in 100 steps.
class Scrubber {
 public:
  struct Finding {
    /// Not busy.
    CatalogRecord* record;
    FileDefect defect;
  };

  Scrubber(const Layout& layout, Catalog& catalog, RecordDisk& disk)
      : layout_(layout), catalog_(catalog), disk_(disk) {}

  /// Returns a finding when the check of a record ends.
  [[nodiscard]] std::optional<Finding> step(std::span<const StorageCompletion> completions);

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(idle_step_count_, is_read_pending_, is_checking_, entry_, config_defect_, offset_, crc32c_);
  }

 private:
  [[nodiscard]] bool select_next_record();
  /// Returns nullptr if the record that is being checked has changed, or if a job owns its files.
  [[nodiscard]] CatalogRecord* find_unchanged_record() const;
  [[nodiscard]] std::uint64_t get_remaining_data_bytes() const;
  void submit_read();
  /// Ends the check of the record if it finds a defect or has read both files.
  [[nodiscard]] std::optional<FileDefect> complete_read(const StorageCompletion& completion);

  const Layout& layout_;
  Catalog& catalog_;
  RecordDisk& disk_;
  std::int64_t idle_step_count_ = 0;
  bool is_read_pending_ = false;
  bool is_checking_ = false;
  /// Of the record that is being checked, or was checked last.
  CatalogEntry entry_;
  /// Unset until the configuration file has been read. Its defect counts only if the data file is intact afterwards.
  std::optional<FileDefect> config_defect_;
  /// How much of the data file has been read, and its checksum.
  std::uint64_t offset_ = 0;
  std::uint32_t crc32c_ = 0;
};

}  // namespace peerex
