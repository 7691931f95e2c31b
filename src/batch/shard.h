#pragma once

#include "batch/index_set.h"

namespace peerex {

/// One of several nearly equal ranges of consecutive tasks.
struct Shard {
  static constexpr int kMaxCount = 100'000;

  /// Counted from 1.
  int number = 1;
  int count = 1;

  /// Parses "I/N". Throws InputError.
  [[nodiscard]] static Shard parse_text(const std::string& text);
  [[nodiscard]] std::string format_text() const;
  [[nodiscard]] IndexSet select_tasks(int task_count) const;
  bool operator==(const Shard&) const = default;
};

}  // namespace peerex
