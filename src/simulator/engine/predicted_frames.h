#pragma once

#include <algorithm>
#include <vector>

#include "network/lan.h"

namespace peerex {

/// Intact control packets that have been handed to a unit's nodes of one role ahead of the LANs. Those nodes get nearly
/// the same packets, so they share one list.
class PredictedFrames {
 public:
  struct Entry {
    const Packet* packet;
    /// The latest possible arrival. No step latches and no event happens between the publication and this time.
    TimeNs arrival_time_ns;
    /// For each LAN, bit n is the receiver with role index n.
    std::array<std::uint8_t, kLanCount> receiver_masks;
  };

  /// Keeps the entries in the order of publish time and flow.
  void add_entry(const Entry& added) {
    const auto get_key = [](const Entry& entry) {
      return std::pair(entry.arrival_time_ns, entry.packet->envelope.flow);
    };
    Entry* entry = &entries_.emplace_back();
    for (; entry != entries_.data() && get_key(added) < get_key(entry[-1]); --entry) *entry = entry[-1];
    *entry = added;
  }

  /// Returns the entries that arrive after start_ns and by end_ns.
  [[nodiscard]] std::span<Entry> select_entries(TimeNs start_ns, TimeNs end_ns) {
    const auto first = find_first_after(entries_.begin(), start_ns);
    return {first, find_first_after(first, end_ns)};
  }

  void discard_arrived(TimeNs time_ns) {
    entries_.erase(entries_.begin(), find_first_after(entries_.begin(), time_ns));
  }

 private:
  using Iterator = std::vector<Entry>::iterator;

  [[nodiscard]] Iterator find_first_after(Iterator entry, TimeNs time_ns) {
    while (entry != entries_.end() && entry->arrival_time_ns <= time_ns) ++entry;
    return entry;
  }

  std::vector<Entry> entries_;
};

}  // namespace peerex
