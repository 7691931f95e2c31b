#include "storage/file_verifier.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "core/error.h"
#include "core/file_tree.h"
#include "core/parallel_tasks.h"
#include "storage/data_directory.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kBlockBytes = 4096;
constexpr std::size_t kReadBlockCount = 64;

std::size_t count_blocks(std::uint64_t size) { return (size + kBlockBytes - 1) / kBlockBytes; }

/// Calls add_checksum(block index, checksum) for each block of a file that has `bytes` at `offset`, and zeros
/// elsewhere. The checksum is a CRC without its inversions, and so linear: a write changes it by those of the old and
/// the new bytes, and needs no read of the block's other bytes.
void compute_checksums(std::uint64_t offset, ByteView bytes, const auto& add_checksum) {
  static constexpr std::array<std::byte, kBlockBytes> kZeros{};
  while (!bytes.empty()) {
    const std::size_t remaining_size = kBlockBytes - offset % kBlockBytes;
    const ByteView part = bytes.first(std::min(bytes.size(), remaining_size));
    const ByteView padding = std::span(kZeros).first(remaining_size - part.size());
    add_checksum(offset / kBlockBytes, ~compute_crc32c(padding, compute_crc32c(part, UINT32_MAX)));
    offset += part.size();
    bytes = bytes.subspan(part.size());
  }
}

std::vector<std::uint32_t> list_checksums(ByteView content) {
  std::vector<std::uint32_t> checksums;
  compute_checksums(0, content, [&](std::size_t, std::uint32_t checksum) { checksums.push_back(checksum); });
  return checksums;
}

std::vector<fs::path> list_stored_files(const fs::path& directory) {
  std::vector<fs::path> paths;
  if (!is_directory(directory)) return paths;
  for (const fs::path& path : list_tree(directory).files) paths.push_back(directory / path);
  return paths;
}

}  // namespace

FileVerifier::FileVerifier(fs::path directory, FileVerifiers& owner)
    : directory_(std::move(directory)), owner_(owner) {}

std::vector<fs::path> FileVerifier::list_files() const {
  const std::scoped_lock lock(mutex_);
  const auto paths = std::views::keys(files_);
  return {paths.begin(), paths.end()};
}

void FileVerifier::load_files() {
  for (const fs::path& path : list_stored_files(directory_)) {
    const std::string content = read_file(path);
    set_file(path, std::as_bytes(std::span(content)));
  }
}

void FileVerifier::remove_files() {
  const std::scoped_lock lock(mutex_);
  files_.clear();
}

void FileVerifier::set_file(const fs::path& path, ByteView content) {
  File file{content.size(), list_checksums(content)};
  const std::scoped_lock lock(mutex_);
  files_[path] = std::move(file);
}

FileVerifier::Blocks FileVerifier::add_write(const fs::path& path, std::uint64_t offset, ByteView old_bytes,
                                             ByteView new_bytes) {
  Blocks old_blocks{offset / kBlockBytes};
  std::vector<std::uint32_t> changes(count_blocks(offset + new_bytes.size()) - old_blocks.first_index);
  for (const ByteView bytes : {old_bytes, new_bytes}) {
    compute_checksums(offset, bytes, [&](std::size_t index, std::uint32_t checksum) {
      changes[index - old_blocks.first_index] ^= checksum;
    });
  }
  const std::scoped_lock lock(mutex_);
  File& file = files_[path];
  if (new_bytes.empty()) return {};
  file.size = std::max(file.size, offset + new_bytes.size());
  file.checksums.resize(count_blocks(file.size));
  for (std::size_t index = old_blocks.first_index; const std::uint32_t change : changes) {
    old_blocks.checksums.push_back(file.checksums[index]);
    file.checksums[index++] ^= change;
  }
  return old_blocks;
}

FileVerifier::Blocks FileVerifier::remove_file(const fs::path& path) {
  const std::scoped_lock lock(mutex_);
  const auto file = files_.extract(path);
  return file ? Blocks{0, std::move(file.mapped().checksums)} : Blocks();
}

FileVerifier::Blocks FileVerifier::rename_file(const fs::path& path, const fs::path& new_path) {
  const std::scoped_lock lock(mutex_);
  const auto file = files_.extract(path);
  return {0, file ? std::exchange(files_[new_path], std::move(file.mapped())).checksums : Blocks().checksums};
}

void FileVerifier::restore_file(const fs::path& path, std::optional<std::uint64_t> size, const Blocks& blocks) {
  const std::scoped_lock lock(mutex_);
  if (!size) {
    files_.erase(path);
    return;
  }
  File& file = files_[path];
  file.size = *size;
  file.checksums.resize(count_blocks(*size));
  for (std::size_t index = blocks.first_index; const std::uint32_t checksum : blocks.checksums) {
    if (index < file.checksums.size()) file.checksums[index++] = checksum;
  }
}

void FileVerifier::verify_range(const fs::path& path, const FileDescriptor& file, std::uint64_t offset,
                                std::uint64_t size) const {
  std::unique_lock lock(mutex_);
  const auto entry = files_.find(path);
  if (entry == files_.end() && file.get() < 0) return;
  if (entry == files_.end()) report_damage(path, "was not written by its node");
  // Only the caller's thread changes this file.
  const File& expected = entry->second;
  lock.unlock();
  if (file.get() < 0) report_damage(path, "is missing");
  if (std::cmp_not_equal(check_system_call(lseek(file.get(), 0, SEEK_END), "lseek"), expected.size))
    report_damage(path, "has another size than was written");
  if (size == 0 || offset >= expected.size) return;
  const std::size_t end_index = count_blocks(offset + std::min(size, expected.size - offset));
  std::vector<std::byte> buffer;
  for (std::size_t index = offset / kBlockBytes; index < end_index; index += kReadBlockCount) {
    buffer.assign(std::min(end_index - index, kReadBlockCount) * kBlockBytes, {});
    check_system_call(
        TEMP_FAILURE_RETRY(pread(file.get(), buffer.data(), buffer.size(), static_cast<off_t>(index * kBlockBytes))),
        "pread");
    compute_checksums(index * kBlockBytes, buffer, [&](std::size_t block_index, std::uint32_t checksum) {
      if (checksum != expected.checksums[block_index]) report_damage(path, "has another content than was written");
    });
  }
}

void FileVerifier::verify_content(const fs::path& path, ByteView content, const Blocks& blocks) const {
  if (list_checksums(content) != blocks.checksums) report_damage(path, "had another content than was written");
}

void FileVerifier::verify_file(const fs::path& path) const {
  verify_range(path, is_regular_file(path) ? open_file(path, O_RDONLY) : FileDescriptor(), 0, UINT64_MAX);
}

void FileVerifier::verify_files() {
  const std::scoped_lock lock(change_mutex_);
  for (const fs::path& path : list_files()) verify_file(path);
}

void FileVerifier::verify_boot_files() {
  const std::scoped_lock lock(change_mutex_);
  std::vector<fs::path> paths = list_stored_files(directory_);
  std::ranges::copy(list_files(), std::back_inserter(paths));
  const std::set<fs::path> unique_paths(paths.begin(), paths.end());
  for (const fs::path& path : unique_paths) {
    // An archive can have many gigabytes of complete records, of which its boot reads only the sizes.
    const bool is_complete_record = path.parent_path() == directory_ / "records" && path.extension() == ".dat" &&
                                    unique_paths.contains(fs::path(path).replace_extension(".cfg"));
    is_complete_record&& exists(path) ? verify_range(path, open_file(path, O_RDONLY)) : verify_file(path);
  }
}

void FileVerifier::report_damage(const fs::path& path, std::string_view cause) const {
  const std::string message = fmt::format("{} {}", path.string(), cause);
  const std::scoped_lock lock(owner_.mutex_);
  if (owner_.damage_message_.empty()) owner_.damage_message_ = message;
  throw DamagedFileError(message);
}

FileVerifiers::FileVerifiers(const HostEnvironment& environment) {
  for (int node = 0; node < environment.plant.layout.get_node_count(); ++node)
    verifiers_.emplace_back(DataDirectory(environment, node).get_path(), *this);
}

void FileVerifiers::load_files() {
  for (FileVerifier& verifier : verifiers_) verifier.load_files();
}

void FileVerifiers::verify_files(int job_count) {
  rethrow_damage();
  run_parallel_tasks(verifiers_.size(), job_count, [&](std::size_t node) { verifiers_[node].verify_files(); });
}

void FileVerifiers::rethrow_damage() const {
  const std::scoped_lock lock(mutex_);
  if (!damage_message_.empty()) throw DamagedFileError(damage_message_);
}

}  // namespace peerex
