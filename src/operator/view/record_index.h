#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "nodes/archive/catalog_entry.h"
#include "operator/plant/plant_directory.h"

namespace peerex {

/// The records in the archives' index files and in the index of unarchived records, at the time of construction. It
/// only reads.
class RecordIndex {
 public:
  /// Includes the records of the directory's ended runs. `plant` outlives the index.
  RecordIndex(const PlantDirectory& directory, const PlantConfig& plant, std::string name_suffix = {});

  RecordIndex(RecordIndex&&) = default;

  /// Returns true only if a new index would be the same. It reads no file's content.
  [[nodiscard]] bool is_current() const;

  /// Lists at most `limit` records from position `offset`, newest trigger first, each in its best state on any archive.
  /// Omits those that an archive has deleted for retention.
  [[nodiscard]] nlohmann::json list_records(std::optional<UnitId> unit, std::size_t offset, std::size_t limit) const;

  /// Returns the file NAME.cfg or NAME.dat of a complete record, from an archive whose data matches its checksum. The
  /// .cfg is generated from the index entry. Skips a copy whose read hangs, and then sets `*has_timed_out`.
  /// Throws std::system_error if a copy cannot be read and no other is intact.
  [[nodiscard]] std::optional<std::string> read_record_file(const std::filesystem::path& file_name,
                                                            bool* has_timed_out = nullptr) const;

 private:
  struct Copy {
    CatalogEntry entry;
    /// -1 in the index of unarchived records.
    int archive_index;
  };

  /// Returns the best copy of each record, unless an archive lacks the record and has the newer ones that expire it.
  /// The index of a failed archive, and an old index of unarchived records, still have such a record.
  [[nodiscard]] std::vector<const CatalogEntry*> list_retained_entries() const;
  [[nodiscard]] std::filesystem::path get_relative_path(const RecordKey& key) const;

  /// With each entry, what its name gets appended. Of the records of ended runs, only those that differ are listed.
  [[nodiscard]] std::vector<std::pair<const CatalogEntry*, std::string_view>> list_entries() const;

  /// Adds the entries of an index file, unless its read hangs.
  [[nodiscard]] bool add_copies(const std::filesystem::path& path, int archive_index);

  PlantDirectory directory_;
  const PlantConfig& plant_;
  /// Includes the units and sensors that the plant may have had in an earlier run.
  Layout layout_;
  std::vector<std::filesystem::path> archive_directories_;
  /// In listing order; of the copies of one record, the best comes first.
  std::vector<Copy> copies_;
  /// Empty, except in the index of an ended run.
  std::string name_suffix_;
  std::vector<RecordIndex> ended_runs_;
  /// The result of list_entries().
  std::vector<std::pair<const CatalogEntry*, std::string_view>> entries_;
  /// By index file, its version before it was read; nullopt if that does not identify the content.
  std::map<std::filesystem::path, std::optional<std::string>> file_versions_;
};

}  // namespace peerex
