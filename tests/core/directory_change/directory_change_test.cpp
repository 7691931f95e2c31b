#include "core/directory_change.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <set>

#include "core/file.h"
#include "core/file_tree.h"
#include "core/temporary_directory.h"

extern "C" void reset_file_fault();

namespace peerex {
namespace {

namespace fs = std::filesystem;
/// A directory's content is "/".
using Tree = std::map<fs::path, std::string>;

Tree read_tree(const fs::path& root) {
  const FileTree tree = list_tree(root);
  Tree contents;
  for (const fs::path& path : tree.directories) contents[path] = "/";
  for (const fs::path& path : tree.files) contents[path] = read_file(root / path);
  return contents;
}

void write_tree(const fs::path& root, const Tree& tree) {
  for (const auto& [path, content] : tree) {
    create_directories(content == "/" ? root / path : (root / path).parent_path());
    if (content != "/") replace_file(root / path, content);
  }
}

/// `nodes/linked` is on another file system than the rest.
class DirectoryChangeTest : public testing::TestWithParam<int> {
 protected:
  DirectoryChangeTest() { write_tree(source_, {{"kept", "same"}, {"linked/changed", "new"}, {"empty", "/"}}); }

  void write_old_state() const {
    remove_all(root_);
    clear_directory(volume_.get_path());
    create_directories(root_ / "nodes");
    create_directory_symlink(volume_.get_path(), root_ / "nodes/linked");
    write_tree(root_, {{"history/segment", "history"},
                       {"nodes/kept", "same"},
                       {"nodes/linked/changed", "old"},
                       {"nodes/linked/records/removed", "record"},
                       {"was_directory/file", "old"},
                       {"was_file", "old"}});
  }

  void change_directory() const {
    DirectoryChange change(root_);
    change.link_tree(root_ / "history", "ended/history");
    change.link_tree(root_ / "nodes/linked/records", "ended/records");
    for (const char* path : {"history", "nodes", "was_directory", "was_file"}) change.remove_tree(path);
    change.copy_tree(source_, "nodes");
    change.write_file("history/segment", "later history");
    change.write_file("was_directory", "new");
    change.write_file("was_file/file", "new");
    change.commit();
  }

  /// Calls `function` in a process whose call `index` fails with GetParam(). Returns false if it has fewer calls.
  [[nodiscard]] bool run_with_fault(int index, const std::function<void()>& function) const {
    const fs::path marker_path = directory_.get_path() / "marker";
    remove(marker_path);
    if (const pid_t child = fork(); child != 0) {
      waitpid(child, nullptr, 0);
      return exists(marker_path);
    }
    if (setpgid(0, 0) != 0) _exit(1);
    setenv("FILE_FAULT_CALL", "*", 1);
    setenv("FILE_FAULT_INDEX", std::to_string(index).c_str(), 1);
    setenv("FILE_FAULT_ERRNO", std::to_string(GetParam()).c_str(), 1);
    setenv("FILE_FAULT_MARKER", marker_path.c_str(), 1);
    setenv("FILE_FAULT_ROOT", root_.c_str(), 1);
    reset_file_fault();
    try {
      function();
    } catch (const std::system_error&) {
      _exit(1);
    }
    _exit(0);
  }

  TemporaryDirectory directory_;
  TemporaryDirectory volume_{"/dev/shm"};
  fs::path root_ = canonical(directory_.get_path()) / "root";
  fs::path source_ = directory_.get_path() / "source";
};

TEST_P(DirectoryChangeTest, LeavesTheOldOrTheNewStateAfterAFaultAtAnyCall) {
  write_old_state();
  const Tree old_state = read_tree(root_);
  const Tree new_state{{"ended", "/"},
                       {"ended/history", "/"},
                       {"ended/history/segment", "history"},
                       {"ended/records", "/"},
                       {"ended/records/removed", "record"},
                       {"history", "/"},
                       {"history/segment", "later history"},
                       {"nodes", "/"},
                       {"nodes/empty", "/"},
                       {"nodes/kept", "same"},
                       {"nodes/linked", "/"},
                       {"nodes/linked/changed", "new"},
                       {"was_directory", "new"},
                       {"was_file", "/"},
                       {"was_file/file", "new"}};
  std::set<Tree> states;
  for (int index = 0; run_with_fault(index, [this] { change_directory(); }); ++index) {
    std::ignore = run_with_fault(index % 53, [this] { complete_directory_change(root_); });
    complete_directory_change(root_);
    const Tree state = read_tree(root_);
    if (state != old_state) {
      ASSERT_EQ(state, new_state) << "call " << index;
    }
    ASSERT_TRUE(is_symlink(root_ / "nodes/linked"));
    states.insert(state);
    write_old_state();
  }
  EXPECT_EQ(read_tree(root_), new_state);
  EXPECT_EQ(states.size(), 2);
}

INSTANTIATE_TEST_SUITE_P(KillAndErrors, DirectoryChangeTest, testing::Values(0, EIO, EMFILE, ENOSPC));

TEST_F(DirectoryChangeTest, RefusesAVolumeThatIsNotMounted) {
  write_old_state();
  remove(root_ / "nodes/linked");
  fs::create_directory_symlink("unmounted", root_ / "nodes/linked");
  DirectoryChange change(root_);
  EXPECT_THROW(change.remove_tree("nodes"), std::system_error);
  change.write_file("nodes/linked/file", "new");
  EXPECT_THROW(change.prepare(), std::system_error);
  EXPECT_FALSE(has_directory_change(root_));
}

TEST_F(DirectoryChangeTest, SeparatesFilesThatShareAnInode) {
  write_tree(source_, {{"first", "same"}, {"second", "same"}});
  write_tree(root_, {{"nodes/first", "same"}});
  create_hard_link(root_ / "nodes/first", root_ / "nodes/second");
  DirectoryChange change(root_);
  change.copy_tree(source_, "nodes");
  change.commit();
  EXPECT_EQ(read_tree(root_ / "nodes"), read_tree(source_));
  EXPECT_FALSE(equivalent(root_ / "nodes/first", root_ / "nodes/second"));
}

}  // namespace
}  // namespace peerex
