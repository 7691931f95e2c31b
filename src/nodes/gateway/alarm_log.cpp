#include "nodes/gateway/alarm_log.h"

#include <ranges>
#include "core/state_archive.h"

namespace peerex {

std::optional<std::size_t> AlarmLog::add_entry(const AlarmLogEntry& entry) {
  auto& [positions, slots] = sections_[get_section(entry)];
  const bool is_full = slots.size() == kCapacities[get_section(entry)];
  if (is_full && entry < positions.begin()->first) return std::nullopt;
  const std::size_t slot = is_full ? positions.begin()->second.slot : slots.size();
  const auto [position, is_new] = positions.try_emplace(entry, Position{slot, arrival_count_});
  if (!is_new) return std::nullopt;
  arrivals_.emplace_hint(arrivals_.end(), arrival_count_++, &position->first);
  if (is_full) {
    arrivals_.erase(positions.begin()->second.arrival_index);
    positions.erase(positions.begin());
    slots[slot] = entry;
  } else {
    slots.push_back(entry);
  }
  return slot;
}

std::vector<AlarmLogEntry> AlarmLog::list_entries() const {
  std::vector<AlarmLogEntry> entries;
  std::ranges::merge(std::views::keys(sections_[0].positions), std::views::keys(sections_[1].positions),
                     std::back_inserter(entries), std::less<AlarmLogEntry>());
  return entries;
}

template <typename Archive>
void AlarmLog::serialize(Archive& archive) {
  archive(arrival_count_);
  for (std::size_t section = 0; section < kSectionCount; ++section) {
    auto& [positions, slots] = sections_[section];
    archive(positions);
    if constexpr (Archive::kIsLoading) {
      archive.require(positions.size() <= kCapacities[section], "the alarm log exceeds its capacity");
      slots.resize(positions.size());
      for (const auto& [entry, position] : positions) {
        archive.require(
            get_section(entry) == section && position.slot < slots.size() && slots[position.slot].observer == kNoNode,
            "an alarm log entry has no slot of its own");
        archive.require(
            position.arrival_index < arrival_count_ && arrivals_.emplace(position.arrival_index, &entry).second,
            "an alarm log entry has no arrival index of its own");
        slots[position.slot] = entry;
      }
    }
  }
}
PEEREX_INSTANTIATE_SERIALIZE(AlarmLog);

}  // namespace peerex
