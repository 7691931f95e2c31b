#include "batch/shard.h"

#include <fmt/format.h>

#include <charconv>

#include "core/error.h"

namespace peerex {

Shard Shard::parse_text(const std::string& text) {
  Shard shard{0, 0};
  const char* const end = text.data() + text.size();
  const char* const separator = std::from_chars(text.data(), end, shard.number).ptr;
  if (*separator != '/' || std::from_chars(separator + 1, end, shard.count).ptr != end || shard.number < 1 ||
      shard.number > shard.count || shard.count > kMaxCount) {
    throw InputError("--shard {}: expected I/N with I from 1 to N, and N up to {}", text, kMaxCount);
  }
  return shard;
}

std::string Shard::format_text() const { return fmt::format("{}/{}", number, count); }

IndexSet Shard::select_tasks(int task_count) const {
  const auto get_end_index = [&](std::int64_t last_number) {
    return static_cast<int>(task_count * last_number / count);
  };
  return {get_end_index(number - 1), get_end_index(number) - 1};
}

}  // namespace peerex
