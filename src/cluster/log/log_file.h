#pragma once

#include "cluster/agreement/volatile_checksum.h"
#include "cluster/log/replicated_log.h"
#include "core/file.h"

namespace peerex {

/// The file in which a host keeps its replica of one log; docs/formats.md has the format. Errors of the disk throw
/// std::system_error.
class LogFile {
 public:
  /// A file with another `identifier` counts as absent.
  LogFile(std::filesystem::path path, std::uint64_t identifier, VolatileChecksum checksum = {})
      : path_(std::move(path)), identifier_(identifier), checksum_(std::move(checksum)) {}

  /// Returns the sum of the intact records. Its status is kMissing if more than the last write is damaged, and at most
  /// kUnverified unless `checksum` matches. Throws InputError if a later release wrote the file.
  [[nodiscard]] LogRecord load_records() const;
  /// The record is durable on return. The first one must be whole.
  void store_record(const LogRecord& record);

 private:
  void write_record(const LogRecord& record);

  std::filesystem::path path_;
  std::uint64_t identifier_;
  VolatileChecksum checksum_;
  FileDescriptor file_;
  std::uint64_t version_ = 0;
  std::uint64_t used_size_ = 0;
  std::uint64_t file_size_ = 0;
};

}  // namespace peerex
