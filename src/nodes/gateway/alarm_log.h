#pragma once

#include <map>
#include <span>
#include <vector>

#include "nodes/common/alarm_messages.h"

namespace peerex {

/// An event with its origin: the same bytes on both gateways. Stored and sent as bytes.
struct AlarmLogEntry {
  /// timing.first_cycle of the run whose plant time `time_ns` is.
  Cycle first_cycle = 0;
  TimeNs time_ns = 0;
  /// With `observer`, identifies the incarnation.
  std::uint32_t incarnation_hash = 0;
  NodeId observer = kNoNode;
  std::uint16_t padding = 0;
  std::uint64_t sequence = 0;
  AlarmChange change;

  /// The log's order, which is that of time.
  [[nodiscard]] auto get_key() const { return std::tuple(first_cycle, time_ns, observer, incarnation_hash, sequence); }
  bool operator<(const AlarmLogEntry& other) const { return get_key() < other.get_key(); }
};

/// The newest of all the entries that were ever added, whatever their order of arrival. Two logs that have received
/// each other's entries are therefore equal. Path alarms have a section of their own, so that their floods displace no
/// other entry.
class AlarmLog {
 public:
  static constexpr std::size_t kSectionCount = 2;
  /// Of the other alarms, and of the path alarms.
  static constexpr std::array<std::size_t, kSectionCount> kCapacities{32'768, 65'536};

  [[nodiscard]] static std::size_t get_section(const AlarmLogEntry& entry) {
    return entry.change.alarm == Alarm::kPathDown ? 1 : 0;
  }

  /// Returns the slot that the entry takes in its section: a new one, or that of the oldest entry, which it replaces.
  /// Returns nullopt for a duplicate, and for an entry that is older than all of a full section. O(log(size)).
  std::optional<std::size_t> add_entry(const AlarmLogEntry& entry);

  /// Indexed by slot.
  [[nodiscard]] std::span<const AlarmLogEntry> get_slots(std::size_t section) const { return sections_[section].slots; }
  /// Returns all entries, oldest first.
  [[nodiscard]] std::vector<AlarmLogEntry> list_entries() const;

  /// Each entry that the log accepts gets the next arrival index.
  [[nodiscard]] std::uint64_t get_arrival_count() const { return arrival_count_; }
  /// Appends the entries from the arrival index `first_index` on until `entries` has `max_size` elements, and returns
  /// the index at which to continue.
  template <typename Entries>
  std::uint64_t read_arrivals(std::uint64_t first_index, std::size_t max_size, Entries& entries) const {
    for (auto arrival = arrivals_.lower_bound(first_index); arrival != arrivals_.end(); ++arrival) {
      if (entries.size() == max_size) return arrival->first;
      entries.push_back(*arrival->second);
    }
    return arrival_count_;
  }

  /// Loading requires an empty log.
  template <typename Archive>
  void serialize(Archive& archive);

 private:
  struct Position {
    std::size_t slot;
    std::uint64_t arrival_index;
  };
  struct Section {
    std::map<AlarmLogEntry, Position> positions;
    std::vector<AlarmLogEntry> slots;
  };

  std::array<Section, kSectionCount> sections_;
  /// Points to the keys of Section::positions.
  std::map<std::uint64_t, const AlarmLogEntry*> arrivals_;
  std::uint64_t arrival_count_ = 0;
};

}  // namespace peerex
