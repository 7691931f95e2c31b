#pragma once

#include <map>
#include <string>
#include <vector>

namespace peerex {

/// A set of task indices, stored as ranges.
class IndexSet {
 public:
  IndexSet() = default;
  /// Holds the indices from `first_index` to `last_index`, both included.
  IndexSet(int first_index, int last_index) { add_range(first_index, last_index); }

  void add_range(int first_index, int last_index);
  void add_index(int index) { add_range(index, index); }
  [[nodiscard]] IndexSet subtract_set(const IndexSet& other) const;

  /// Maps each range's first index to its last. The ranges neither overlap nor touch.
  [[nodiscard]] const std::map<int, int>& get_ranges() const { return ranges_; }
  [[nodiscard]] bool contains(int index) const;
  [[nodiscard]] int count_indices() const;
  [[nodiscard]] std::vector<int> list_indices() const;
  /// Returns the index that has `rank` smaller ones. Linear in the number of ranges.
  [[nodiscard]] int find_ranked_index(int rank) const;
  /// Returns text such as "1 to 3, 7", which names at most 20 ranges.
  [[nodiscard]] std::string format_text() const;

 private:
  std::map<int, int> ranges_;
};

}  // namespace peerex
