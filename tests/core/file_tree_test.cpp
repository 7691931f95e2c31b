#include "core/file_tree.h"

#include <gtest/gtest.h>

#include "core/file.h"
#include "core/temporary_directory.h"

namespace peerex {
namespace {

TEST(FileTree, ClearingALinkedDirectoryDeletesNothingBehindALinkInIt) {
  const TemporaryDirectory directory;
  const std::filesystem::path& root = directory.get_path();
  create_directories(root / "volume/records");
  create_directory(root / "outside");
  replace_file(root / "volume/records/record", "deleted");
  replace_file(root / "outside/file", "kept");
  create_directory_symlink(root / "volume", root / "node");
  create_directory_symlink(root / "outside", root / "volume/link");
  clear_directory(root / "node");
  EXPECT_TRUE(is_symlink(root / "node") && is_empty(root / "volume"));
  EXPECT_EQ(read_file(root / "outside/file"), "kept");
}

}  // namespace
}  // namespace peerex
