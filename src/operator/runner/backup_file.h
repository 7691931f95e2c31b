#pragma once

#include <functional>
#include <map>

#include "operator/plant/plant_directory.h"

// A backup is a plant's durable data, as a tar archive with Zstandard; see docs/backups.md.

namespace peerex {

/// Above the size of any file that a plant writes.
inline constexpr std::size_t kMaxBackupEntryBytes = std::size_t{1} << 30;

/// By its path in the plant's directory, the function that returns each file's content.
using BackupFiles = std::map<std::string, std::function<std::string()>>;

/// A new file that gets its name only when it is complete.
class BackupOutput {
 public:
  /// Throws InputError if `path` exists.
  explicit BackupOutput(std::filesystem::path path);
  BackupOutput(const BackupOutput&) = delete;
  BackupOutput& operator=(const BackupOutput&) = delete;
  ~BackupOutput();

  void append_bytes(ByteView bytes);
  /// Makes the file durable under its name. Throws InputError if another one has taken that meanwhile.
  void commit();

 private:
  std::filesystem::path path_;
  std::string temporary_path_;
  FileDescriptor file_;
  std::uint64_t size_ = 0;
};

/// Passes the backup to `write_bytes` in pieces, and rethrows its exception.
void write_backup(const BackupFiles& files, const std::function<void(ByteView)>& write_bytes);

/// Returns the number of files. Throws InputError, and leaves no file, if the backup is damaged or `directory` is not
/// empty.
std::size_t restore_backup(const std::filesystem::path& path, const PlantDirectory& directory);

/// Finishes a restore that was interrupted after its commit. Throws InputError if one was interrupted earlier.
void complete_restore(const PlantDirectory& directory);

}  // namespace peerex
