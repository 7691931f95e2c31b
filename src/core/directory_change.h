#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>

namespace peerex {

/// Changes any number of files below one directory, with a single commit point. After a kill, a power loss or an error
/// at any instant, complete_directory_change() leaves either all old or all new files. Any directory below the root can
/// be a symbolic link or a mount point, and stays one.
///
///     DirectoryChange change(root);
///     change.link_tree(root / "history", "ended/history");
///     change.remove_tree("history");
///     change.write_file("state.json", text);
///     change.commit();
///
/// Each `path` is relative to the root, and the last call for a path decides its state. A `source` is any path, and is
/// read in its old state. The caller excludes all other writers. Functions throw std::system_error.
class DirectoryChange {
 public:
  /// Creates `root` if it is missing, and completes an earlier change.
  explicit DirectoryChange(std::filesystem::path root);
  DirectoryChange(const DirectoryChange&) = delete;
  DirectoryChange& operator=(const DirectoryChange&) = delete;
  /// Discards a change that is not committed.
  ~DirectoryChange();

  /// prepare() calls `get_content` on any thread.
  void write_file(const std::filesystem::path& path, std::function<std::string()> get_content, unsigned mode = 0666);
  void write_file(const std::filesystem::path& path, std::string content, unsigned mode = 0666);
  void copy_file(const std::filesystem::path& source, const std::filesystem::path& path);
  /// Only for files that never change; see link_or_copy_file().
  void link_file(const std::filesystem::path& source, const std::filesystem::path& path);
  void link_tree(const std::filesystem::path& source, const std::filesystem::path& path);
  /// Gives `path` a copy of each directory and file below `source`, which need not exist. A file that already has its
  /// content stays, unless it shares its inode with another one of the tree.
  void copy_tree(const std::filesystem::path& source, const std::filesystem::path& path);
  void create_directory(const std::filesystem::path& path);
  /// Removes a file, or a directory with all that it has now. `path` need not exist.
  void remove_tree(const std::filesystem::path& path);

  /// Writes and syncs each new file under a temporary name, on the file system of its path. The old state stays whole,
  /// and what follows needs space only for directories. No thread outlasts the call.
  void prepare();
  /// Calls prepare() unless that has been done. The new state is durable on return. After an error, the directory needs
  /// complete_directory_change() before any other use.
  void commit();

 private:
  struct Entry {
    char action = 0;
    /// Creates the new file at the given path.
    std::function<void(const std::filesystem::path&)> create_file;
  };

  std::filesystem::path root_;
  std::map<std::filesystem::path, Entry> entries_;
  bool is_prepared_ = false;
};

/// Returns whether a DirectoryChange of `root` is in progress or was interrupted.
[[nodiscard]] bool has_directory_change(const std::filesystem::path& root);

/// Finishes an interrupted change that was committed, and discards any other. It can be interrupted too.
void complete_directory_change(const std::filesystem::path& root);

}  // namespace peerex
