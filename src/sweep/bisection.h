#pragma once

#include <map>
#include <optional>
#include <vector>

#include "checker/result.h"

// A bisection looks for the changes of the verdict on a grid of points. Which points it runs depends only on their
// verdicts, so its result does not depend on the number of jobs.

namespace peerex {

using PointVerdicts = std::map<int, Verdict>;

enum class VerdictSide : std::uint8_t { kPassing, kFailing, kNeither };

[[nodiscard]] VerdictSide get_side(Verdict verdict);

/// Returns the needed points that have no verdict, or none at the end. The first round spreads 9 points over the grid,
/// which can reveal a verdict that is not monotonic. A gap is divided once its ends are known to be of different sides,
/// so a slow point delays only its own gaps.
[[nodiscard]] std::vector<int> select_bisection_points(int point_count, const PointVerdicts& verdicts);
/// Returns the number of points that a bisection runs if the verdict changes once.
[[nodiscard]] int estimate_bisection_points(int point_count);

/// A passing and a failing point between which all points that were run are of neither side.
struct VerdictChange {
  int passing_point = 0;
  int failing_point = 0;
};

struct BisectionLimit {
  /// In grid order. With more than one the verdict is not monotonic.
  std::vector<VerdictChange> changes;
  /// Those of the change that is nearest to an end that passes. If there is no change, the point of its side that
  /// borders on a point of neither side, if there is one.
  std::optional<int> passing_point;
  std::optional<int> failing_point;
};

[[nodiscard]] BisectionLimit find_bisection_limit(const PointVerdicts& verdicts);

}  // namespace peerex
