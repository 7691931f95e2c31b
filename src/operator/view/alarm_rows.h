#pragma once

#include <map>
#include <set>

#include "config/plant.h"
#include "nodes/gateway/alarm_log.h"

namespace peerex {

/// All reports of one change, and the link_down that follows from them, are within this: the longest lease, and the
/// time to infer the link.
inline constexpr Cycle kReportSpreadCycles = 300;

/// One condition, however many nodes report it.
struct AlarmKey {
  Alarm alarm;
  /// For an alarm about a unit, the unit's first node.
  NodeId subject;
  LanId lan = 0;
  std::uint8_t detail = 0;

  auto operator<=>(const AlarmKey&) const = default;
};

[[nodiscard]] AlarmKey make_alarm_key(const Layout& layout, const AlarmChange& change);
[[nodiscard]] inline AlarmChange make_alarm_change(const AlarmKey& key) {
  return {.subject = key.subject, .alarm = key.alarm, .lan = key.lan, .detail = key.detail};
}

/// Returns kNoUnit for an alarm of a link, a gateway or an archive.
[[nodiscard]] inline UnitId get_alarm_unit(const Layout& layout, const AlarmKey& key) {
  return key.alarm == Alarm::kLinkDown ? kNoUnit : layout.get_unit(key.subject);
}

/// Returns the time of day of `time_ns` in the run that began with `first_cycle`.
[[nodiscard]] inline double get_unix_ms(const PlantConfig& plant, Cycle first_cycle, TimeNs time_ns) {
  return static_cast<double>(first_cycle) * plant.timing.cycle_us / 1000 + to_ms(time_ns);
}

/// Returns the elements of `down_links` that cut `observer` off from the subject of its path_down or node_dead alarm:
/// none, or one for a path, or one of each LAN for a death.
[[nodiscard]] std::vector<AlarmKey> list_causes(const PlantConfig& plant, std::span<const AlarmKey> down_links,
                                                const AlarmKey& key, NodeId observer);

struct AlarmReport {
  TimeNs time_ns = 0;
  /// Of the observer.
  std::uint32_t incarnation_hash = 0;
};

/// One change of a condition, with the time at which its first observer detected it.
struct AlarmRow {
  Cycle first_cycle = 0;
  TimeNs time_ns = 0;
  AlarmKey key;
  bool is_active = false;
  /// In the order of their reports.
  std::vector<NodeId> observers;
  /// The first report of each element of `observers`.
  std::vector<AlarmReport> reports;
  /// Of a link_down row: the subjects of the alarms that the link caused, which have no rows of their own.
  std::map<Alarm, std::set<NodeId>> consequences;
};

/// The link_down alarms that are active now, each with an observer; nullopt if they are unknown.
using DownLinks = std::optional<std::set<std::pair<AlarmKey, NodeId>>>;

/// Returns the rows of `entries`; both are oldest first. Each entry is part of exactly one row.
[[nodiscard]] std::vector<AlarmRow> build_alarm_rows(const PlantConfig& plant, std::span<const AlarmLogEntry> entries,
                                                     const DownLinks& down_links);

/// As build_alarm_rows(), for the entries of one run. Returns how often it examined a link as the cause of an entry.
std::size_t append_run_rows(const PlantConfig& plant, std::span<const AlarmLogEntry> entries,
                            std::vector<AlarmRow>& rows, const DownLinks& down_links = {});

}  // namespace peerex
