#include "core/file.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <tuple>

#include "core/error.h"
#include "core/file_replacement.h"

namespace peerex {

FileDescriptor::~FileDescriptor() {
  if (descriptor_ >= 0) close(descriptor_);
}

FileDescriptor open_file(const std::filesystem::path& path, int flags, unsigned mode) {
  const std::string operation = "cannot open " + path.string();
  return FileDescriptor(check_system_call(open(path.c_str(), flags | O_CLOEXEC, mode), operation));
}

void write_all(const FileDescriptor& file, ByteView bytes) {
  while (!bytes.empty()) {
    bytes =
        bytes.subspan(check_system_call(TEMP_FAILURE_RETRY(write(file.get(), bytes.data(), bytes.size())), "write"));
  }
}

void write_at(const FileDescriptor& file, std::uint64_t offset, ByteView bytes, std::string_view operation) {
  while (!bytes.empty()) {
    const auto written_bytes = check_system_call(
        TEMP_FAILURE_RETRY(pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset))), operation);
    bytes = bytes.subspan(written_bytes);
    offset += written_bytes;
  }
}

std::string read_file(const std::filesystem::path& path) {
  const FileDescriptor file = open_file(path, O_RDONLY);
  const std::string operation = "cannot read " + path.string();
  std::string content;
  std::error_code no_size;
  // The size is only a hint: a pipe has none, and a file can grow.
  if (const std::uintmax_t size = file_size(path, no_size); !no_size) content.reserve(size);
  std::array<char, 65536> buffer;
  while (const auto size =
             check_system_call(TEMP_FAILURE_RETRY(read(file.get(), buffer.data(), buffer.size())), operation)) {
    content.append(buffer.data(), size);
  }
  return content;
}

bool is_present(const std::filesystem::path& path) {
  if (exists(path)) return true;
  std::filesystem::path ancestor = path;
  while (ancestor.has_relative_path() && !exists(symlink_status(ancestor))) ancestor = ancestor.parent_path();
  if (ancestor.empty() || exists(ancestor)) return false;
  throw std::filesystem::filesystem_error("the target of a symbolic link is missing", ancestor, read_symlink(ancestor),
                                          std::make_error_code(std::errc::no_such_file_or_directory));
}

std::optional<std::string> try_read_file(const std::filesystem::path& path) try {
  return read_file(path);
} catch (const std::system_error& error) {
  if (error.code().value() != ENOENT && error.code().value() != ENOTDIR) throw;
  // The file may have been created since, which does not change the result.
  std::ignore = is_present(path);
  return std::nullopt;
}

bool is_medium_error(const std::system_error& error) {
  const int code = error.code().value();
  return code == EIO || code == EACCES || code == EBADMSG || code == EUCLEAN;
}

std::optional<std::string> try_read_redundant_file(const std::filesystem::path& path) try {
  return try_read_file(path);
} catch (const std::system_error& error) {
  if (!is_medium_error(error)) throw;
  return std::nullopt;
}

namespace {

std::filesystem::path get_temporary_path(const std::filesystem::path& path) { return path.string() + ".tmp"; }

}  // namespace

FileDescriptor create_replacement_file(const std::filesystem::path& path, unsigned mode) {
  const std::filesystem::path temporary_path = get_temporary_path(path);
  // A file that an earlier process left behind would keep its own mode.
  std::filesystem::remove(temporary_path);
  return open_file(temporary_path, O_WRONLY | O_CREAT | O_EXCL, mode);
}

void commit_replacement_file(const std::filesystem::path& path, const FileDescriptor& file, std::string_view content) {
  const std::filesystem::path temporary_path = get_temporary_path(path);
  write_at(file, 0, std::as_bytes(std::span(content)), "cannot write " + temporary_path.string());
  check_system_call(fdatasync(file.get()), "cannot sync " + temporary_path.string());
  std::filesystem::rename(temporary_path, path);
}

void replace_file(const std::filesystem::path& path, std::string_view content, unsigned mode) {
  commit_replacement_file(path, create_replacement_file(path, mode), content);
}

void replace_file_durably(const std::filesystem::path& path, std::string_view content) {
  replace_file(path, content);
  sync_directory(path.parent_path());
}

void sync_file(const std::filesystem::path& path) {
  check_system_call(fdatasync(open_file(path, O_RDONLY).get()), "cannot sync " + path.string());
}

void sync_directory_tree(const std::filesystem::path& path) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(path)) {
    if (entry.is_directory()) sync_directory(entry);
    if (entry.is_regular_file()) sync_file(entry);
  }
  sync_directory(path);
}

void sync_directory(const std::filesystem::path& path) {
  if (fsync(open_file(path, O_RDONLY | O_DIRECTORY).get()) == 0) return;
  const int error_number = errno;
  const bool is_unsupported = error_number == EINVAL || error_number == ENOTSUP;
  throw std::system_error(
      error_number, std::generic_category(),
      fmt::format("cannot sync the directory {}{}", path.string(),
                  is_unsupported ? ", because its file system does not support that; use a local one" : ""));
}

void create_durable_directories(const std::filesystem::path& path) {
  std::filesystem::path ancestor = ".";
  for (const std::filesystem::path& name : path) {
    if (create_directory(ancestor / name)) sync_directory(ancestor);
    ancestor /= name;
  }
}

}  // namespace peerex
