#pragma once

#include <optional>

#include "core/file.h"

namespace peerex {

/// A node's file, on the disk or in memory, for reading.
class RunFile {
 public:
  /// `content` outlives the object.
  explicit RunFile(ByteView content) : content_(content), size_(content.size()) {}
  /// Returns nullopt unless `path` is a regular file. Throws std::system_error if it cannot be opened.
  [[nodiscard]] static std::optional<RunFile> open_path(const std::filesystem::path& path);

  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  /// Returns buffer.size() bytes from `offset`, in `buffer` or in place, or nullopt if they cannot be read.
  [[nodiscard]] std::optional<ByteView> read_range(std::uint64_t offset, std::span<std::byte> buffer) const;

 private:
  RunFile(FileDescriptor file, std::uint64_t size) : file_(std::move(file)), size_(size) {}

  FileDescriptor file_;
  ByteView content_;
  std::uint64_t size_;
};

}  // namespace peerex
