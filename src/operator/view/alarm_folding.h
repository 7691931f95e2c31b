#pragma once

#include "operator/view/alarm_priority.h"

namespace peerex {

/// Rows of the alarm log that say the same, and are shown at the time of the first.
struct FoldedRow {
  const AlarmRow* first;
  const AlarmRow* last;
  std::size_t row_count = 1;
  std::set<NodeId> subjects;
  AlarmPriority priority;
  /// It has the newest row of a condition, and that row raises it.
  bool has_uncleared_raise = false;
};

/// Folds more than four rows that raise one alarm, or that clear it, into one:
/// - those of any subjects that follow each other within 10 ms;
/// - those of the same subjects, or at low priority of any, that follow each other within 10 minutes. Above low
/// priority, a
///   raise that no row has cleared is not a repeat of those that have ended.
/// `rows` and the result are oldest first.
[[nodiscard]] std::vector<FoldedRow> fold_alarm_rows(std::span<const AlarmRow* const> rows);

}  // namespace peerex
