#include "operator/audit/acknowledgement_changes.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <span>

namespace peerex {
namespace {

using nlohmann::json;

/// AlarmLog::kCapacities: the log has dropped an occurrence once its section has had this many later ones.
constexpr std::size_t kEventCapacity = 32'768;
constexpr std::size_t kPathCapacity = 65'536;

struct StoredOccurrence {
  std::int64_t first_cycle;
  std::int64_t time_ns;
  const std::string* key;
};

void remove_oldest_occurrences(const json& stored, bool is_path_section, json& patch) {
  const std::size_t capacity = is_path_section ? kPathCapacity : kEventCapacity;
  auto conditions =
      stored.get_ref<const json::object_t&>() | std::views::filter([&](const auto& condition) {
        return condition.second.is_object() && condition.first.starts_with("path_down,") == is_path_section;
      });
  std::size_t occurrence_count = 0;
  for (const auto& [key, times] : conditions) occurrence_count += times.size();
  if (occurrence_count <= capacity + capacity / 4) return;
  std::vector<StoredOccurrence> occurrences;
  for (const auto& [key, times] : conditions) {
    for (const auto& [time_text, duration_ns] : times.items())
      occurrences.push_back({std::stoll(key.substr(key.rfind('@') + 1)), std::stoll(time_text), &key});
  }
  std::ranges::stable_sort(occurrences, {}, [](const auto& item) { return std::pair(item.first_cycle, item.time_ns); });
  std::map<const std::string*, std::size_t> removed_counts;
  for (const auto& [first_cycle, time_ns, key] : std::span(occurrences).first(occurrence_count - capacity)) {
    const bool is_last = ++removed_counts[key] == stored[*key].size();
    // The last occurrence of a condition in the newest run can still be active.
    if (is_last && first_cycle == occurrences.back().first_cycle) continue;
    const bool has_addition = patch.contains(*key) && std::ranges::any_of(patch[*key], &json::is_number);
    if (is_last && !has_addition) {
      patch[*key] = nullptr;
    } else {
      patch[*key][std::to_string(time_ns)] = nullptr;
    }
  }
}

}  // namespace

json make_acknowledgement_patch(const json& stored, const json& additions) {
  json patch = additions;
  for (const bool is_path_section : {false, true}) remove_oldest_occurrences(stored, is_path_section, patch);
  return patch;
}

json make_merge_patch(const json& source, const json& target) {
  json patch = json::object();
  for (const auto& [key, value] : source.items()) {
    if (!target.contains(key)) patch[key] = nullptr;
  }
  for (const auto& [key, value] : target.items()) {
    const auto previous = source.find(key);
    if (previous == source.end()) {
      patch[key] = value;
    } else if (*previous != value) {
      patch[key] = previous->is_object() && value.is_object() ? make_merge_patch(*previous, value) : value;
    }
  }
  return patch;
}

}  // namespace peerex
