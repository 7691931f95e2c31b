#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>

#include "core/bytes.h"

namespace peerex {

/// Owns a file descriptor.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor();

  [[nodiscard]] int get() const { return descriptor_; }

 private:
  int descriptor_ = -1;
};

// These functions throw std::system_error on failure.

/// Calls open(2) with `flags` and O_CLOEXEC.
[[nodiscard]] FileDescriptor open_file(const std::filesystem::path& path, int flags, unsigned mode = 0666);
void write_all(const FileDescriptor& file, ByteView bytes);
/// Writes all of `bytes` at `offset`. `operation` begins the message of an error.
void write_at(const FileDescriptor& file, std::uint64_t offset, ByteView bytes, std::string_view operation = "write");
[[nodiscard]] std::string read_file(const std::filesystem::path& path);
/// Like exists(), but throws if `path` is or lies below a dangling symbolic link, as to a volume that is not mounted.
[[nodiscard]] bool is_present(const std::filesystem::path& path);
/// Returns nullopt if is_present(path) is false. Any other error throws.
[[nodiscard]] std::optional<std::string> try_read_file(const std::filesystem::path& path);
/// Returns whether the medium or the permissions make a file unreadable. A limit such as EMFILE says nothing about it.
[[nodiscard]] bool is_medium_error(const std::system_error& error);
/// Like try_read_file(), but also returns nullopt after a medium error. Only for a node's file, which has replicas, and
/// whose node reports the error.
[[nodiscard]] std::optional<std::string> try_read_redundant_file(const std::filesystem::path& path);
/// Writes a temporary file, syncs it and renames it, so that readers see the old or the new content in full.
/// A power loss can restore the old content.
void replace_file(const std::filesystem::path& path, std::string_view content, unsigned mode = 0666);
/// As replace_file(), but the new content survives a power loss. `path` has a directory part.
void replace_file_durably(const std::filesystem::path& path, std::string_view content);
void sync_file(const std::filesystem::path& path);
/// Makes the creations, renames and removals in the directory durable.
void sync_directory(const std::filesystem::path& path);
/// Syncs the directory and all files and directories below it.
void sync_directory_tree(const std::filesystem::path& path);
/// Creates `path` and its missing ancestors, and syncs the entry of each new one.
void create_durable_directories(const std::filesystem::path& path);

}  // namespace peerex
