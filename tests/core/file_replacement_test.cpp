#include "core/file_replacement.h"

#include <fcntl.h>
#include <gtest/gtest.h>

namespace peerex {

TEST(FileReplacement, ErrorOfAFullDiskNamesTheFile) {
  try {
    commit_replacement_file("agreement.bin", open_file("/dev/full", O_WRONLY), "content");
    FAIL() << "the write succeeded";
  } catch (const std::system_error& error) {
    EXPECT_STREQ(error.what(), "cannot write agreement.bin.tmp: No space left on device");
  }
}

}  // namespace peerex
