#include "core/request_id.h"

#include "nodes/controller/binding_table.h"
#include "tests/control_protocol/unit_run.h"

namespace peerex {
namespace {

using testing::Each;

TEST(RequestIds, RetryOfAnEvictedGeneratedIdDoesNotReplaceANewerSetpoint) {
  const std::string old_id = make_request_id(0, "old");
  EventList events{make_request(2, 1.002, old_id)};
  constexpr int kOtherIdCount = BindingTable::kCapacity + 100;
  for (int index = 0; index < kOtherIdCount; ++index)
    events.push_back(make_request(30 + index * 0.5, 1.0, std::to_string(index), 1 + index % 2));
  events.push_back(make_request(8400, 0.999, "newest"));
  // The limit must also be known to controllers that have read their tables from disk.
  events.push_back(make_event(8450, "crash", "u01.c*", 5));
  events.push_back(make_request(8700, 1.002, old_id, 2));
  // An id that names a recent version is new, although the tables are full.
  const std::uint64_t recent_version = std::uint64_t{8400} * kVersionTicksPerCycle * 2;
  events.push_back(make_request(8750, 0.999, make_request_id(recent_version, "new")) + ", retries = 'possible'");
  const UnitRun run(8800, events, "timing.background_poll_us = 350");
  std::vector<std::string> results = run.get_results();
  EXPECT_EQ(results.at(results.size() - 2), "unknown/request_id_expired");
  results.erase(results.end() - 2);
  EXPECT_EQ(std::ranges::count(results, "acknowledged"), kOtherIdCount + 3);
  EXPECT_THAT(run.get_final_setpoints(), Each(0.999));
  EXPECT_NE(run.get_verdict(Promise::kSetpoint), Verdict::kFail);
}

TEST(RequestIds, TagsKeepTheOrderOfVersionsAcrossTheirWrapAround) {
  constexpr std::uint64_t kWrapVersion = std::uint64_t{3} << 44;
  const auto expand_id = [](std::uint64_t version) {
    return expand_version_tag(parse_version_tag(make_request_id(version, "a")), kWrapVersion + 100'000);
  };
  for (const std::uint64_t version : {kWrapVersion - 50'000, kWrapVersion + 50'000, kWrapVersion + 200'000})
    EXPECT_EQ(expand_id(version), version / 8192 * 8192);
  EXPECT_EQ(expand_id(0), 0);
  for (const std::string_view id : {"shift-42", "px-", "px-12", "px-12a-b", "px--1-a"})
    EXPECT_EQ(parse_version_tag(id), 0) << id;
}

}  // namespace
}  // namespace peerex
