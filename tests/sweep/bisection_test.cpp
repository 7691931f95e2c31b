#include "sweep/bisection.h"

#include <gmock/gmock.h>

namespace peerex {
namespace {

using enum Verdict;

struct BisectionTrace {
  PointVerdicts verdicts;
  int round_count = 0;
};

BisectionTrace run_bisection(int point_count, const std::function<Verdict(int)>& get_verdict,
                             PointVerdicts known = {}) {
  BisectionTrace trace{std::move(known)};
  for (std::vector<int> points; !(points = select_bisection_points(point_count, trace.verdicts)).empty();
       ++trace.round_count) {
    for (const int point : points) trace.verdicts[point] = get_verdict(point);
  }
  return trace;
}

TEST(Bisection, FindsEveryLimitInThreeRoundsInBothDirections) {
  for (const int point_count : {2, 5, 40, 102, 253}) {
    for (int high_point = 1; high_point < point_count; ++high_point) {
      for (const bool is_high_passing : {false, true}) {
        const auto [verdicts, round_count] = run_bisection(
            point_count, [&](int point) { return (point >= high_point) == is_high_passing ? kPass : kOutside; });
        const BisectionLimit limit = find_bisection_limit(verdicts);
        ASSERT_EQ(limit.passing_point, is_high_passing ? high_point : high_point - 1);
        ASSERT_EQ(limit.failing_point, is_high_passing ? high_point - 1 : high_point);
        ASSERT_EQ(limit.changes.size(), 1);
        ASSERT_LE(round_count, 3);
        ASSERT_LE(verdicts.size(), 19);
      }
    }
  }
}

TEST(Bisection, FindsBothEdgesOfPointsWithoutASide) {
  for (const Verdict middle_verdict : {kUndecided, kNoVerdict}) {
    const BisectionLimit limit =
        find_bisection_limit(run_bisection(200, [&](int point) {
                               return point < 60 ? kFail : point < 131 ? middle_verdict : kPass;
                             }).verdicts);
    EXPECT_EQ(limit.failing_point, 59);
    EXPECT_EQ(limit.passing_point, 131);
    EXPECT_EQ(limit.changes.size(), 1);
  }
}

TEST(Bisection, HasNoFailingPointIfTheOthersAreUndecided) {
  const BisectionLimit limit =
      find_bisection_limit(run_bisection(200, [](int point) { return point < 77 ? kUndecided : kPass; }).verdicts);
  EXPECT_EQ(limit.passing_point, 77);
  EXPECT_EQ(limit.failing_point, std::nullopt);
}

TEST(Bisection, ReportsEachChangeAndTheOneNearestToThePassingEnd) {
  const auto get_verdict = [](int point) { return point < 30 || (point >= 90 && point < 140) ? kFail : kPass; };
  const BisectionLimit limit = find_bisection_limit(run_bisection(200, get_verdict).verdicts);
  using testing::FieldsAre;
  EXPECT_THAT(limit.changes, testing::ElementsAre(FieldsAre(30, 29), FieldsAre(89, 90), FieldsAre(140, 139)));
  EXPECT_EQ(limit.passing_point, 140);
}

TEST(Bisection, ChoosesTheSamePointsAfterAnInterruptedRound) {
  const auto get_verdict = [](int point) { return point < 111 ? kFail : kPass; };
  PointVerdicts known;
  for (const int point : select_bisection_points(200, {})) known[point] = get_verdict(point);
  const int finished_point = select_bisection_points(200, known).front();
  known[finished_point] = get_verdict(finished_point);
  EXPECT_EQ(run_bisection(200, get_verdict, known).verdicts, run_bisection(200, get_verdict).verdicts);
}

}  // namespace
}  // namespace peerex
