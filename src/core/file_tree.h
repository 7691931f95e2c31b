#pragma once

#include <filesystem>
#include <vector>

// Operations on directory trees in which any directory can be a symbolic link or a mount point. They ignore lost+found,
// and throw std::system_error.

namespace peerex {

/// The paths are relative to the tree's root, and sorted.
struct FileTree {
  std::vector<std::filesystem::path> directories;
  std::vector<std::filesystem::path> files;
};

/// Lists the directories and regular files below `root`, which need not exist. Follows symbolic links, and throws if
/// one is dangling.
[[nodiscard]] FileTree list_tree(const std::filesystem::path& root);

/// Makes a hard link to a file that never changes, or an unsynced copy where there can be none, as between two file
/// systems. `destination` must not exist.
void link_or_copy_file(const std::filesystem::path& source, const std::filesystem::path& destination);

/// Renames a file or a tree. Between two file systems it makes a durable copy, which keeps symbolic links, and then
/// deletes `source`; a second call completes an interrupted one.
void move_tree(const std::filesystem::path& source, const std::filesystem::path& destination);

/// Does nothing if `path` is missing, not empty, a symbolic link or a mount point.
void remove_empty_directory(const std::filesystem::path& path);

/// Deletes all that is below `path`, except the mount points, which it empties. It follows no link below `path`.
void clear_directory(const std::filesystem::path& path);

}  // namespace peerex
