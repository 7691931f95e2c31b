#include "checker/binding_partition.h"

#include <gtest/gtest.h>

namespace peerex {
namespace {

constexpr std::uint64_t kOldVersion = 1;
constexpr std::uint64_t kNewVersion = 2;
constexpr TimeNs kEvictionNs = 100;

using Indices = std::vector<std::size_t>;

RequestAttempt make_acknowledged(TimeInterval interval, std::uint64_t version,
                                 AttemptKind kind = AttemptKind::kRetriable, double value_pu = 1) {
  RequestAttempt attempt{.sent_ns = interval.start_ns, .replied_ns = interval.end_ns};
  attempt.request.kind = kind;
  attempt.request.value_pu = value_pu;
  attempt.reply.version = version;
  attempt.reply.result = SetpointResult::kAcknowledged;
  return attempt;
}

RequestAttempt make_unacknowledged(TimeInterval interval, ReplyReason reason, double value_pu = 1) {
  RequestAttempt attempt = make_acknowledged(interval, 0, AttemptKind::kRetriable, value_pu);
  attempt.reply.reason = reason;
  attempt.reply.result =
      reason == ReplyReason::kRequestIdConflict ? SetpointResult::kRefused : SetpointResult::kUnknown;
  return attempt;
}

/// Returns the index of each attempt's binding. One that precedes the evidence can be evicted from kEvictionNs on.
Indices find_binding_indices(const std::vector<RequestAttempt>& attempts, bool was_bound_at_start = false) {
  std::vector<const RequestAttempt*> pointers;
  pointers.reserve(attempts.size());
  for (const RequestAttempt& attempt : attempts) pointers.push_back(&attempt);
  const EvictionRules rules{[](std::uint64_t version, TimeNs) { return version == kOldVersion; },
                            [](const RequestAttempt& attempt, const BindingAttempts& binding) {
                              return binding.precedes_evidence && attempt.replied_ns >= kEvictionNs;
                            },
                            [=](std::uint64_t) { return was_bound_at_start; }};
  const std::vector<BindingAttempts> bindings = partition_by_binding(pointers, rules);
  Indices indices(attempts.size());
  for (std::size_t index = 0; index < bindings.size(); ++index) {
    for (const RequestAttempt* attempt : bindings[index].attempts) indices[attempt - attempts.data()] = index;
  }
  return indices;
}

TEST(BindingPartition, AcceptsTheOldVersionOnlyUntilAReplyHasTheNewOne) {
  const RequestAttempt rebinding = make_acknowledged({90, 120}, kNewVersion);
  EXPECT_EQ(find_binding_indices({rebinding, make_acknowledged({95, 130}, kOldVersion)}), (Indices{1, 0}));
  EXPECT_EQ(find_binding_indices({rebinding, make_acknowledged({121, 130}, kOldVersion)}), (Indices{1, 1}));
}

TEST(BindingPartition, AcceptsNoNewVersionBeforeTheEvictionAndOnlyOneAfterIt) {
  const RequestAttempt first = make_acknowledged({0, 10}, kOldVersion);
  EXPECT_EQ(find_binding_indices(
                {first, make_acknowledged({20, 30}, kNewVersion), make_acknowledged({110, 120}, kNewVersion)}),
            (Indices{0, 0, 0}));
  EXPECT_EQ(find_binding_indices(
                {first, make_acknowledged({20, 30}, kNewVersion), make_acknowledged({25, 120}, kNewVersion)}),
            (Indices{0, 0, 0}));
  EXPECT_EQ(find_binding_indices(
                {first, make_acknowledged({110, 120}, kNewVersion), make_acknowledged({130, 140}, kNewVersion + 1)}),
            (Indices{0, 1, 1}));
}

TEST(BindingPartition, AcceptsANewVersionForADeclaredRetryOnlyIfAnotherAttemptCanHaveBoundIt) {
  const RequestAttempt first = make_acknowledged({0, 10}, kOldVersion);
  const RequestAttempt retry = make_acknowledged({110, 130}, kNewVersion, AttemptKind::kRetry);
  EXPECT_EQ(find_binding_indices({first, retry, make_acknowledged({115, 140}, kNewVersion)}), (Indices{0, 1, 1}));
  EXPECT_EQ(find_binding_indices({first, retry, make_acknowledged({131, 140}, kNewVersion)}), (Indices{0, 0, 0}));
  EXPECT_EQ(find_binding_indices({first, make_unacknowledged({20, 105}, ReplyReason::kNoQuorum), retry}),
            (Indices{0, 1, 1}));
  EXPECT_EQ(find_binding_indices({first, make_unacknowledged({20, 95}, ReplyReason::kNoQuorum), retry}),
            (Indices{0, 0, 0}));
}

TEST(BindingPartition, AssignsAConflictToAConcurrentBindingOfAnotherValue) {
  EXPECT_EQ(find_binding_indices({make_acknowledged({0, 10}, kOldVersion),
                                  make_unacknowledged({100, 105}, ReplyReason::kRequestIdConflict),
                                  make_unacknowledged({101, 115}, ReplyReason::kRequestIdConflict),
                                  make_acknowledged({110, 130}, kNewVersion, AttemptKind::kRetriable, 2),
                                  make_unacknowledged({111, 120}, ReplyReason::kRequestIdConflict, 2),
                                  make_unacknowledged({131, 140}, ReplyReason::kRequestIdConflict, 2)}),
            (Indices{0, 0, 1, 1, 0, 1}));
}

TEST(BindingPartition, InfersAnEarlierBindingOnlyFromAConflictThatNoAttemptExplains) {
  const auto find_indices = [](ReplyReason other_reason) {
    return find_binding_indices({make_unacknowledged({0, 20}, ReplyReason::kRequestIdConflict),
                                 make_unacknowledged({10, 30}, other_reason, 2),
                                 make_acknowledged({110, 130}, kNewVersion)});
  };
  EXPECT_EQ(find_indices(ReplyReason::kRequestIdConflict), (Indices{0, 0, 1}));
  EXPECT_EQ(find_indices(ReplyReason::kInvalidValue), (Indices{0, 0, 1}));
  EXPECT_EQ(find_indices(ReplyReason::kNoQuorum), (Indices{0, 0, 0}));
}

TEST(BindingPartition, AssignsAConflictAfterAnUnknownAttemptToAnEarlierBindingOnlyIfTheStoresHadOne) {
  const std::vector attempts{make_unacknowledged({0, 10}, ReplyReason::kNoQuorum, 2),
                             make_unacknowledged({20, 30}, ReplyReason::kRequestIdConflict),
                             make_acknowledged({110, 130}, kNewVersion),
                             make_acknowledged({140, 150}, kNewVersion + 1)};
  EXPECT_EQ(find_binding_indices(attempts, true), (Indices{0, 0, 1, 1}));
  EXPECT_EQ(find_binding_indices(attempts, false), (Indices{0, 0, 0, 0}));
}

}  // namespace
}  // namespace peerex
