#include "batch/shard.h"

#include <gmock/gmock.h>

#include <set>

#include "batch/job_memory.h"
#include "core/cpus.h"
#include "core/error.h"
#include "core/random.h"

namespace peerex {
namespace {

TEST(IndexSet, MatchesASetOfIntegers) {
  Random random(1);
  for (int trial = 0; trial < 200; ++trial) {
    IndexSet indices;
    std::set<int> expected;
    for (int count = 0; count < 8; ++count) {
      const auto first_index = static_cast<int>(random.draw_integer(0, 40));
      const auto last_index = first_index + static_cast<int>(random.draw_integer(-1, 5));
      indices.add_range(first_index, last_index);
      for (int index = first_index; index <= last_index; ++index) expected.insert(index);
    }
    ASSERT_THAT(indices.list_indices(), testing::ElementsAreArray(expected));
    for (int rank = 0; const int index : expected) ASSERT_EQ(indices.find_ranked_index(rank++), index);
    for (const auto& [first_index, last_index] : indices.get_ranges()) ASSERT_FALSE(expected.contains(last_index + 1));
    const IndexSet others = IndexSet(5, 30).subtract_set(indices);
    for (int index = 0; index < 50; ++index)
      ASSERT_EQ(others.contains(index), index >= 5 && index <= 30 && !expected.contains(index));
  }
}

TEST(Shard, CoversEachTaskOnceAndEvenly) {
  for (const auto& [task_count, shard_count] : {std::pair{10, 3}, {2, 5}, {1'000'000'000, 7}}) {
    IndexSet all_tasks;
    int total_count = 0;
    for (int number = 1; number <= shard_count; ++number) {
      const IndexSet tasks = Shard{number, shard_count}.select_tasks(task_count);
      EXPECT_NEAR(tasks.count_indices(), 1.0 * task_count / shard_count, 1);
      total_count += tasks.count_indices();
      for (const auto& [first_index, last_index] : tasks.get_ranges()) all_tasks.add_range(first_index, last_index);
    }
    EXPECT_EQ(total_count, task_count);
    EXPECT_EQ(all_tasks.get_ranges(), IndexSet(0, task_count - 1).get_ranges());
  }
}

TEST(Shard, ParsesOnlyANumberFromOneToTheCount) {
  EXPECT_EQ(Shard::parse_text("16/16"), (Shard{16, 16}));
  for (const char* const text : {"", "3", "0/4", "5/4", "1/0", "-1/4", "1/4/2", "/4", "1/", "a/b", "1/99999999999"})
    EXPECT_THROW(std::ignore = Shard::parse_text(text), InputError) << text;
}

TEST(JobMemory, LimitsTheJobsToTheRunsThatFit) {
  const double usable_bytes = get_usable_memory_bytes();
  EXPECT_EQ(count_fitting_jobs(usable_bytes / 3.5, 8), 3);
  EXPECT_EQ(count_fitting_jobs(usable_bytes / 100, 8), 8);
  EXPECT_THROW(std::ignore = count_fitting_jobs(2 * usable_bytes, 8), InputError);
}

}  // namespace
}  // namespace peerex
