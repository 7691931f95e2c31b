#include "checker/promise_log.h"

namespace peerex {

Violation* PromiseLog::merge_breach(const Breach& breach) {
  ++result_.violation_count;
  if (breach.clause.is_safety) ++result_.safety_violation_count;
  result_.verdict = std::max(result_.verdict, breach.is_beyond_premise ? Verdict::kOutside : Verdict::kFail);
  const TimeNs start_ns = breach.interval.start_ns;
  const TimeNs end_ns = std::max(start_ns, std::min(breach.interval.end_ns, station_.window.end_ns));
  if (!breach.clause.is_irreparable) result_.last_violation_ns = std::max(result_.last_violation_ns, end_ns);

  Series& series = series_[{breach.node, breach.is_beyond_premise, breach.clause.name}];
  if (series.violation_count > 0) {
    Violation& last = result_.violations[series.last_index];
    const TimeNs max_gap_ns = station_.cycle_ns + station_.cycle_ns / 2;
    if (start_ns >= last.start_ns && start_ns < last.end_ns + max_gap_ns) {
      last.end_ns = std::max(last.end_ns, end_ns);
      ++last.breach_count;
      return nullptr;
    }
  }
  if (series.violation_count == kMaxViolationsPerClause) return nullptr;
  series = {series.violation_count + 1, result_.violations.size()};
  return &result_.violations.emplace_back(
      Violation{.start_ns = start_ns,
                .end_ns = end_ns,
                .node = breach.node == kNoNode ? get_unit_name(unit_) : station_.layout.get_node_name(breach.node),
                .unit = unit_,
                .clause = std::string(breach.clause.name),
                .breach_count = 1,
                .is_within_premise = !breach.is_beyond_premise,
                .is_safety_clause = breach.clause.is_safety});
}

}  // namespace peerex
