#include "operator/view/alarm_folding.h"

#include <ranges>

namespace peerex {
namespace {

constexpr std::size_t kMaxUnfoldedRowCount = 4;
constexpr TimeNs kMaxFloodGapNs = 10 * kMillisecond;
/// ISA-18.2 counts floods in such periods.
constexpr TimeNs kMaxRepeatGapNs = 600 * kSecond;

std::vector<FoldedRow> fold_series(std::vector<FoldedRow> rows, TimeNs max_gap_ns, bool separates_subjects) {
  std::map<std::tuple<Cycle, AlarmKey, bool, bool, std::set<NodeId>>, std::size_t> open_series;
  // Each has indices into `rows`.
  std::vector<std::vector<std::size_t>> all_series;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const AlarmRow& row = *rows[index].first;
    const bool is_separate = separates_subjects && rows[index].priority > AlarmPriority::kLow;
    const auto [entry, is_new] = open_series.try_emplace({row.first_cycle,
                                                          {row.key.alarm, kNoNode, row.key.lan, row.key.detail},
                                                          row.is_active,
                                                          is_separate && rows[index].has_uncleared_raise,
                                                          is_separate ? rows[index].subjects : std::set<NodeId>()});
    if (is_new || row.time_ns - rows[all_series[entry->second].back()].last->time_ns > max_gap_ns) {
      entry->second = all_series.size();
      all_series.emplace_back();
    }
    all_series[entry->second].push_back(index);
  }
  for (const std::vector<std::size_t>& series : all_series) {
    if (series.size() <= kMaxUnfoldedRowCount) continue;
    FoldedRow& first = rows[series.front()];
    for (const std::size_t index : std::span(series).subspan(1)) {
      first.last = rows[index].last;
      first.row_count += std::exchange(rows[index].row_count, 0);
      first.subjects.merge(rows[index].subjects);
      first.has_uncleared_raise |= rows[index].has_uncleared_raise;
      first.priority = std::max(first.priority, rows[index].priority);
    }
  }
  std::erase_if(rows, [](const FoldedRow& row) { return row.row_count == 0; });
  return rows;
}

}  // namespace

std::vector<FoldedRow> fold_alarm_rows(std::span<const AlarmRow* const> rows) {
  std::vector<FoldedRow> single_rows;
  single_rows.reserve(rows.size());
  for (const AlarmRow* row : rows) single_rows.push_back({row, row, 1, {row->key.subject}, get_priority(*row)});
  std::set<std::pair<Cycle, AlarmKey>> later_conditions;
  for (FoldedRow& row : std::views::reverse(single_rows))
    row.has_uncleared_raise =
        later_conditions.emplace(row.first->first_cycle, row.first->key).second && row.first->is_active;
  return fold_series(fold_series(std::move(single_rows), kMaxFloodGapNs, false), kMaxRepeatGapNs, true);
}

}  // namespace peerex
