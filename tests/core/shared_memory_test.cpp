#include "core/shared_memory.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace peerex {
namespace {

TEST(SharedMemoryDeathTest, KeepsOnlyThePagesOfTheGivenBytes) {
  const std::size_t page_size = getpagesize();
  const SharedMemory memory(4 * page_size);
  const SharedMemory other_memory(page_size);
  const auto write_after_unmapping = [&](const SharedMemory& target, std::size_t offset) {
    target.unmap_except({memory.get_pointer<std::byte>(2 * page_size - 1), 2});
    *target.get_pointer<volatile char>(offset) = 1;
    _exit(0);
  };
  const auto is_fault = [](int status) { return status != 0; };
  EXPECT_EXIT(write_after_unmapping(memory, page_size), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(write_after_unmapping(memory, 3 * page_size - 1), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(write_after_unmapping(memory, page_size - 1), is_fault, "");
  EXPECT_EXIT(write_after_unmapping(memory, 3 * page_size), is_fault, "");
  EXPECT_EXIT(write_after_unmapping(other_memory, 0), is_fault, "");
  EXPECT_EQ(*memory.get_pointer<char>(page_size), 1);
  EXPECT_EQ(*memory.get_pointer<char>(page_size - 1), 0);
}

}  // namespace
}  // namespace peerex
