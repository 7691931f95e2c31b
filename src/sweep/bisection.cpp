#include "sweep/bisection.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace peerex {
namespace {

constexpr int kFirstPartCount = 8;
/// The points of a round run concurrently, so a few more of them cost less than another round.
constexpr int kMaxLastPartCount = 6;

/// Two rounds resolve a gap of the first round.
int count_parts(int gap) {
  return std::max(gap <= kMaxLastPartCount ? gap : static_cast<int>(std::ceil(std::sqrt(gap))), 2);
}

void add_missing_points(int first_point, int last_point, int part_count, const PointVerdicts& verdicts,
                        std::set<int>& points) {
  for (int part = 0, low = first_point; part <= part_count; ++part) {
    const int high = first_point + (last_point - first_point) * part / part_count;
    if (!verdicts.contains(high)) {
      points.insert(high);
    } else if (high > low + 1 && verdicts.contains(low) && get_side(verdicts.at(low)) != get_side(verdicts.at(high))) {
      add_missing_points(low, high, count_parts(high - low), verdicts, points);
    }
    low = high;
  }
}

}  // namespace

VerdictSide get_side(Verdict verdict) {
  if (verdict == Verdict::kUndecided || verdict == Verdict::kNoVerdict) return VerdictSide::kNeither;
  return verdict == Verdict::kFail || verdict == Verdict::kOutside ? VerdictSide::kFailing : VerdictSide::kPassing;
}

std::vector<int> select_bisection_points(int point_count, const PointVerdicts& verdicts) {
  std::set<int> points;
  add_missing_points(0, point_count - 1, kFirstPartCount, verdicts, points);
  return {points.begin(), points.end()};
}

int estimate_bisection_points(int point_count) {
  int count = std::min(kFirstPartCount + 1, point_count);
  for (int gap = (point_count - 1) / kFirstPartCount; gap > 1; gap /= count_parts(gap)) count += count_parts(gap) - 1;
  return count;
}

BisectionLimit find_bisection_limit(const PointVerdicts& verdicts) {
  BisectionLimit limit;
  std::optional<int> previous_point;
  for (auto entry = verdicts.begin(); entry != verdicts.end(); ++entry) {
    const auto& [point, verdict] = *entry;
    const VerdictSide side = get_side(verdict);
    if (side == VerdictSide::kNeither) continue;
    const bool is_passing = side == VerdictSide::kPassing;
    if (previous_point && get_side(verdicts.at(*previous_point)) != side)
      limit.changes.push_back(is_passing ? VerdictChange{point, *previous_point}
                                         : VerdictChange{*previous_point, point});
    previous_point = point;

    const auto is_neither = [&](auto other) {
      return other != verdicts.end() && get_side(other->second) == VerdictSide::kNeither;
    };
    if (is_neither(std::next(entry)) || (entry != verdicts.begin() && is_neither(std::prev(entry))))
      (is_passing ? limit.passing_point : limit.failing_point) = point;
  }
  if (limit.changes.empty()) return limit;
  const VerdictChange& first = limit.changes.front();
  const VerdictChange& nearest = first.passing_point < first.failing_point ? first : limit.changes.back();
  limit.passing_point = nearest.passing_point;
  limit.failing_point = nearest.failing_point;
  return limit;
}

}  // namespace peerex
