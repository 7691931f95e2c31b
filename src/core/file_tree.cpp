#include "core/file_tree.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "core/file.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

void add_entries(const fs::path& root, const fs::path& directory, FileTree& tree) {
  for (const fs::directory_entry& entry : std::vector(fs::directory_iterator(root / directory), {})) {
    const fs::path path = directory / entry.path().filename();
    if (path.filename() == "lost+found" || (entry.is_symlink() && !is_present(entry))) continue;
    if (entry.is_regular_file()) {
      tree.files.push_back(path);
    } else if (entry.is_directory()) {
      tree.directories.push_back(path);
      add_entries(root, path, tree);
    }
  }
}

}  // namespace

FileTree list_tree(const fs::path& root) {
  FileTree tree;
  if (is_present(root)) add_entries(root, {}, tree);
  std::ranges::sort(tree.directories);
  std::ranges::sort(tree.files);
  return tree;
}

void link_or_copy_file(const fs::path& source, const fs::path& destination) {
  if (linkat(AT_FDCWD, source.c_str(), AT_FDCWD, destination.c_str(), AT_SYMLINK_FOLLOW) == 0) return;
  const int code = errno;
  if (code != EXDEV && code != EPERM && code != EMLINK && code != ENOTSUP)
    throw fs::filesystem_error("cannot create hard link", source, destination, {code, std::generic_category()});
  copy_file(source, destination);
}

void move_tree(const fs::path& source, const fs::path& destination) {
  std::error_code error;
  rename(source, destination, error);
  if (!error) return;
  if (error != std::errc::cross_device_link) throw fs::filesystem_error("cannot rename", source, destination, error);
  if (!is_directory(destination)) {
    const fs::path temporary_path = destination.string() + ".tmp";
    remove_all(temporary_path);
    copy(source, temporary_path, fs::copy_options::recursive | fs::copy_options::copy_symlinks);
    is_directory(temporary_path) ? sync_directory_tree(temporary_path) : sync_file(temporary_path);
    rename(temporary_path, destination);
    sync_directory(destination.parent_path());
  }
  remove_all(source);
}

void remove_empty_directory(const fs::path& path) {
  if (rmdir(path.c_str()) == 0) return;
  const int code = errno;
  if (code != ENOENT && code != ENOTEMPTY && code != ENOTDIR && code != EBUSY)
    throw fs::filesystem_error("cannot remove", path, {code, std::generic_category()});
}

void clear_directory(const fs::path& path) {
  if (!is_present(path)) return;
  for (const fs::directory_entry& entry : std::vector(fs::directory_iterator(path), {})) {
    if (entry.path().filename() == "lost+found") continue;
    if (is_directory(entry.symlink_status())) {
      clear_directory(entry);
      remove_empty_directory(entry);
    } else {
      remove(entry.path());
    }
  }
}

}  // namespace peerex
