#include "batch/index_set.h"

#include <fmt/format.h>

namespace peerex {

void IndexSet::add_range(int first_index, int last_index) {
  if (first_index > last_index) return;
  auto next = ranges_.upper_bound(last_index + 1);
  while (next != ranges_.begin() && std::prev(next)->second >= first_index - 1) {
    const auto range = ranges_.extract(std::prev(next));
    first_index = std::min(first_index, range.key());
    last_index = std::max(last_index, range.mapped());
  }
  ranges_.emplace_hint(next, first_index, last_index);
}

IndexSet IndexSet::subtract_set(const IndexSet& other) const {
  IndexSet difference;
  for (const auto& [first_index, last_index] : ranges_) {
    int next_index = first_index;
    for (const auto& [first_removed, last_removed] : other.ranges_) {
      difference.add_range(next_index, std::min(last_index, first_removed - 1));
      next_index = std::max(next_index, last_removed + 1);
    }
    difference.add_range(next_index, last_index);
  }
  return difference;
}

bool IndexSet::contains(int index) const {
  const auto next = ranges_.upper_bound(index);
  return next != ranges_.begin() && std::prev(next)->second >= index;
}

int IndexSet::count_indices() const {
  int count = 0;
  for (const auto& [first_index, last_index] : ranges_) count += last_index - first_index + 1;
  return count;
}

std::vector<int> IndexSet::list_indices() const {
  std::vector<int> indices;
  for (const auto& [first_index, last_index] : ranges_) {
    for (int index = first_index; index <= last_index; ++index) indices.push_back(index);
  }
  return indices;
}

int IndexSet::find_ranked_index(int rank) const {
  auto range = ranges_.begin();
  for (; rank > range->second - range->first; ++range) rank -= range->second - range->first + 1;
  return range->first + rank;
}

std::string IndexSet::format_text() const {
  constexpr std::size_t kMaxRangeCount = 20;
  std::vector<std::string> parts;
  for (const auto& [first_index, last_index] : ranges_) {
    if (parts.size() == kMaxRangeCount) return fmt::format("{} and others", fmt::join(parts, ", "));
    parts.push_back(first_index == last_index ? std::to_string(first_index)
                                              : fmt::format("{} to {}", first_index, last_index));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

}  // namespace peerex
