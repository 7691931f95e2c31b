#include "core/file.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include "core/temporary_directory.h"

namespace peerex {
namespace {

TEST(TryReadFile, ReturnsNulloptForAMissingFile) {
  const TemporaryDirectory directory;
  replace_file(directory.get_path() / "file", "content");
  EXPECT_EQ(try_read_file(directory.get_path() / "file"), "content");
  EXPECT_EQ(try_read_file(directory.get_path() / "missing"), std::nullopt);
  EXPECT_EQ(try_read_file(directory.get_path() / "missing/file"), std::nullopt);
  EXPECT_EQ(try_read_file("missing/file"), std::nullopt);
}

TEST(TryReadFile, ThrowsAtOrBelowADanglingLink) {
  const TemporaryDirectory directory;
  std::filesystem::create_symlink("unmounted", directory.get_path() / "link");
  EXPECT_THROW(std::ignore = try_read_file(directory.get_path() / "link"), std::system_error);
  EXPECT_THROW(std::ignore = try_read_file(directory.get_path() / "link/records/file"), std::system_error);
}

TEST(TryReadFile, ThrowsWithoutAFreeDescriptor) {
  const TemporaryDirectory directory;
  replace_file(directory.get_path() / "file", "content");
  // UndefinedBehaviorSanitizer needs a descriptor for its first check of each dynamic type.
  EXPECT_THROW(std::ignore = try_read_file(directory.get_path()), std::runtime_error);
  EXPECT_THROW(std::ignore = try_read_redundant_file(directory.get_path()), std::runtime_error);
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit zero_limit{0, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &zero_limit), 0);
  int error_count = 0;
  for (const auto read : {try_read_file, try_read_redundant_file}) {
    try {
      std::ignore = read(directory.get_path() / "file");
    } catch (const std::runtime_error&) {
      ++error_count;
    }
  }
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_EQ(error_count, 2);
}

}  // namespace
}  // namespace peerex
