#include "core/directory_change.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <sstream>

#include "core/error.h"
#include "core/file.h"
#include "core/file_tree.h"
#include "core/parallel_tasks.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

/// The names have the format's version. The rename from the first to the second is the commit point.
constexpr const char* kPlannedName = ".change-1.planned";
constexpr const char* kCommittedName = ".change-1.committed";
/// Concurrent syncs share the device's cache flushes.
constexpr int kThreadCount = 8;

constexpr char kWriteFile = 'F';
constexpr char kKeepFile = 'K';
constexpr char kCreateDirectory = 'D';
constexpr char kRemoveFile = 'f';
constexpr char kRemoveDirectory = 'd';

/// A plan's file has the action and then both paths of each step, each ended by a null byte. Steps are sorted by path.
struct Step {
  char action = 0;
  fs::path path;
  /// Only with kWriteFile.
  fs::path staged_path;
};

std::vector<Step> read_plan(const fs::path& path) {
  std::istringstream text(read_file(path));
  std::vector<Step> steps;
  std::string name;
  std::string staged_name;
  for (char action = 0; text.get(action) && getline(text, name, '\0') && getline(text, staged_name, '\0');)
    steps.push_back({action, name, staged_name});
  return steps;
}

void sync_parent_directories(const fs::path& root, const std::vector<Step>& steps) {
  std::set<fs::path> parents;
  for (const Step& step : steps) parents.insert({step.path.parent_path(), step.staged_path.parent_path()});
  const std::vector<fs::path> paths(parents.begin(), parents.end());
  run_parallel_tasks(paths.size(), kThreadCount, [&](std::size_t index) {
    if (is_directory(root / paths[index])) sync_directory(root / paths[index]);
  });
}

/// Each step can be repeated, whichever others have been applied.
void apply_steps(const fs::path& root, const std::vector<Step>& steps) {
  for (const Step& step : std::views::reverse(steps)) {
    const fs::path path = root / step.path;
    if (step.action == kRemoveFile && is_present(path) && !is_directory(path)) remove(path);
    if (step.action == kRemoveDirectory) remove_empty_directory(path);
  }
  for (const Step& step : steps) {
    const fs::path path = root / step.path;
    if (step.action == kCreateDirectory && !is_directory(path)) {
      if (is_present(path)) remove(path);
      create_directory(path);
    } else if (step.action == kWriteFile && is_present(root / step.staged_path)) {
      if (is_directory(symlink_status(path))) remove_empty_directory(path);
      rename(root / step.staged_path, path);
      // rename() leaves both names if they are links to one inode.
      remove(root / step.staged_path);
    } else if (step.action == kWriteFile && !is_present(path)) {
      throw fs::filesystem_error("cannot complete an interrupted change, as if a volume were not mounted", path,
                                 std::make_error_code(std::errc::no_such_file_or_directory));
    }
  }
}

void finish_plan(const fs::path& root, const char* name, const std::vector<Step>& steps) {
  sync_parent_directories(root, steps);
  remove(root / name);
  sync_directory(root);
}

void discard_plan(const fs::path& root) {
  if (const fs::path path = root / (std::string(kPlannedName) + ".tmp"); exists(path)) remove(path);
  if (!exists(root / kPlannedName)) return;
  const std::vector<Step> steps = read_plan(root / kPlannedName);
  for (const Step& step : steps) {
    if (step.action == kWriteFile && is_present(root / step.staged_path)) remove(root / step.staged_path);
  }
  finish_plan(root, kPlannedName, steps);
}

}  // namespace

DirectoryChange::DirectoryChange(fs::path root) : root_(std::move(root)) {
  create_durable_directories(root_);
  complete_directory_change(root_);
}

DirectoryChange::~DirectoryChange() {
  try {
    discard_plan(root_);
  } catch (const std::exception&) {
    // complete_directory_change() repeats it.
    return;
  }
}

void DirectoryChange::write_file(const fs::path& path, std::function<std::string()> get_content, unsigned mode) {
  create_directory(path.parent_path());
  entries_[path] = {kWriteFile, [get_content = std::move(get_content), mode](const fs::path& staged_path) {
                      const std::string content = get_content();
                      write_at(open_file(staged_path, O_WRONLY | O_CREAT | O_EXCL, mode), 0,
                               std::as_bytes(std::span(content)), "cannot write " + staged_path.string());
                    }};
}

void DirectoryChange::write_file(const fs::path& path, std::string content, unsigned mode) {
  write_file(
      path, [content = std::move(content)] { return content; }, mode);
}

void DirectoryChange::copy_file(const fs::path& source, const fs::path& path) {
  create_directory(path.parent_path());
  entries_[path] = {kWriteFile, [source](const fs::path& staged_path) { fs::copy_file(source, staged_path); }};
}

void DirectoryChange::link_file(const fs::path& source, const fs::path& path) {
  create_directory(path.parent_path());
  entries_[path] = {kWriteFile, std::bind_front(link_or_copy_file, source)};
}

void DirectoryChange::link_tree(const fs::path& source, const fs::path& path) {
  const FileTree tree = list_tree(source);
  if (exists(source)) create_directory(path);
  for (const fs::path& directory : tree.directories) create_directory(path / directory);
  for (const fs::path& file : tree.files) link_file(source / file, path / file);
}

void DirectoryChange::copy_tree(const fs::path& source, const fs::path& path) {
  const FileTree tree = list_tree(source);
  if (exists(source)) create_directory(path);
  for (const fs::path& directory : tree.directories) create_directory(path / directory);
  std::set<std::pair<dev_t, ino_t>> kept_inodes;
  for (const fs::path& file : tree.files) {
    const fs::path old_path = root_ / path / file;
    struct stat status {};
    const bool is_kept = lstat(old_path.c_str(), &status) == 0 && S_ISREG(status.st_mode) &&
                         std::cmp_equal(status.st_size, file_size(source / file)) &&
                         try_read_redundant_file(old_path) == read_file(source / file) &&
                         kept_inodes.emplace(status.st_dev, status.st_ino).second;
    if (is_kept) {
      entries_[path / file] = {kKeepFile};
    } else {
      copy_file(source / file, path / file);
    }
  }
}

void DirectoryChange::create_directory(const fs::path& path) {
  check_invariant(path.is_relative() && !is_prepared_, "a change gets relative paths, before prepare()");
  for (fs::path ancestor = path; !ancestor.empty(); ancestor = ancestor.parent_path()) {
    if (entries_[ancestor].action == kCreateDirectory) break;
    entries_[ancestor] = {kCreateDirectory};
  }
}

void DirectoryChange::remove_tree(const fs::path& path) {
  for (auto entry = entries_.lower_bound(path);
       entry != entries_.end() && std::ranges::mismatch(path, entry->first).in1 == path.end();)
    entry = entries_.erase(entry);
  if (!is_present(root_ / path)) return;
  entries_[path] = {is_directory(root_ / path) ? kRemoveDirectory : kRemoveFile};
  if (entries_[path].action == kRemoveFile) return;
  FileTree tree = list_tree(root_ / path);
  for (const fs::path& directory : tree.directories) entries_[path / directory] = {kRemoveDirectory};
  for (const fs::path& file : tree.files) entries_[path / file] = {kRemoveFile};
  // A FIFO that stays would block whoever next writes a file of its name.
  tree.directories.emplace_back();
  for (const fs::path& directory : tree.directories) {
    for (const fs::directory_entry& entry : fs::directory_iterator(root_ / path / directory)) {
      if (entry.is_other()) entries_[path / directory / entry.path().filename()] = {kRemoveFile};
    }
  }
}

void DirectoryChange::prepare() {
  std::vector<Step> steps;
  std::vector<const Entry*> entries;
  std::string plan;
  for (const auto& [path, entry] : entries_) {
    Step& step = steps.emplace_back(Step{entry.action, path});
    entries.push_back(&entry);
    // A dangling link must fail the change before its commit.
    if (entry.action == kCreateDirectory) std::ignore = is_present(root_ / path);
    if (entry.action == kWriteFile) {
      fs::path directory = path.parent_path();
      while (!directory.empty() && !is_directory(root_ / directory)) directory = directory.parent_path();
      step.staged_path = directory / (".staged-" + std::to_string(steps.size()));
    }
    if (entry.action != kKeepFile) plan += step.action + path.string() + '\0' + step.staged_path.string() + '\0';
  }
  replace_file_durably(root_ / kPlannedName, plan);
  run_parallel_tasks(steps.size(), kThreadCount, [&](std::size_t index) {
    const Step& step = steps[index];
    if (step.action == kKeepFile) sync_file(root_ / step.path);
    if (step.action != kWriteFile) return;
    entries[index]->create_file(root_ / step.staged_path);
    sync_file(root_ / step.staged_path);
  });
  sync_parent_directories(root_, steps);
  is_prepared_ = true;
}

void DirectoryChange::commit() {
  if (!is_prepared_) prepare();
  rename(root_ / kPlannedName, root_ / kCommittedName);
  complete_directory_change(root_);
}

bool has_directory_change(const fs::path& root) { return exists(root / kPlannedName) || exists(root / kCommittedName); }

void complete_directory_change(const fs::path& root) {
  if (!exists(root / kCommittedName)) return discard_plan(root);
  // No step may outlast a power loss that the commit does not.
  sync_directory(root);
  const std::vector<Step> steps = read_plan(root / kCommittedName);
  apply_steps(root, steps);
  finish_plan(root, kCommittedName, steps);
}

}  // namespace peerex
