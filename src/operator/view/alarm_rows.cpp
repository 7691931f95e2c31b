#include "operator/view/alarm_rows.h"

#include <ranges>
#include <unordered_map>

#include "config/alarm_names.h"
#include "config/lan_path.h"

namespace peerex {
namespace {

/// Returns whether a link of `link_lan` can be a cause of `alarm`, whose own LAN is `alarm_lan`.
bool can_follow_from_link(Alarm alarm, LanId alarm_lan, LanId link_lan) {
  return alarm == Alarm::kNodeDead || (alarm == Alarm::kPathDown && alarm_lan == link_lan);
}

/// Merges the reports of different observers about one change.
class RowList {
 public:
  RowList(const Layout& layout, TimeNs spread_ns) : layout_(layout), spread_ns_(spread_ns) {}

  void add_entry(const AlarmLogEntry& entry) {
    const AlarmKey key = make_alarm_key(layout_, entry.change);
    const auto [latest, is_new] = latest_indices_.try_emplace(key);
    if (is_new || !is_same_change(rows[latest->second], entry)) {
      latest->second = rows.size();
      rows.push_back({entry.first_cycle, entry.time_ns, key, entry.change.active != 0});
    }
    AlarmRow& row = rows[latest->second];
    if (std::ranges::count(row.observers, entry.observer) > 0) return;
    row.observers.push_back(entry.observer);
    row.reports.push_back({entry.time_ns, entry.incarnation_hash});
  }

  std::vector<AlarmRow> rows;

 private:
  [[nodiscard]] bool is_same_change(const AlarmRow& row, const AlarmLogEntry& entry) const {
    const bool is_new_observer = std::ranges::count(row.observers, entry.observer) == 0;
    // A sensor that restarts reports the position of a contact again, and one that was paused reports it late.
    const bool is_contact = row.key.alarm == Alarm::kBreakerOpen || row.key.alarm == Alarm::kUnitTripped ||
                            row.key.alarm == Alarm::kLostSynchronism;
    if (is_contact && row.is_active && entry.change.active != 0 && (is_new_observer || entry.change.is_initial != 0))
      return true;
    return row.is_active == (entry.change.active != 0) && entry.time_ns - row.time_ns <= spread_ns_ && is_new_observer;
  }

  const Layout& layout_;
  TimeNs spread_ns_;
  std::map<AlarmKey, std::size_t> latest_indices_;
};

/// Returns until when each of `link_rows` shows its link as down, unless a later row clears it. A gateway that loses
/// power ends its alarms without a row, and then vouches only for the time until its last entry.
std::vector<TimeNs> list_link_end_times(std::span<const AlarmRow> link_rows, std::span<const AlarmLogEntry> entries,
                                        const DownLinks& down_links) {
  std::map<NodeId, std::uint32_t> last_incarnations;
  std::map<std::pair<NodeId, std::uint32_t>, TimeNs> last_times_ns;
  for (const AlarmRow& row : link_rows) {
    for (const NodeId observer : row.observers) last_incarnations.try_emplace(observer);
  }
  for (const AlarmLogEntry& entry : entries) {
    if (!last_incarnations.contains(entry.observer)) continue;
    last_incarnations[entry.observer] = entry.incarnation_hash;
    last_times_ns[{entry.observer, entry.incarnation_hash}] = entry.time_ns;
  }
  std::vector<TimeNs> end_times_ns;
  std::map<AlarmKey, TimeNs> link_end_times_ns;
  for (const AlarmRow& row : link_rows) {
    TimeNs& end_ns = link_end_times_ns.try_emplace(row.key, -kNever).first->second;
    for (std::size_t index = 0; index < row.observers.size(); ++index) {
      const std::uint32_t incarnation = row.reports[index].incarnation_hash;
      const bool can_be_active = last_incarnations[row.observers[index]] == incarnation &&
                                 (!down_links || down_links->contains({row.key, row.observers[index]}));
      end_ns = std::max(end_ns, can_be_active ? kNever : last_times_ns[{row.observers[index], incarnation}]);
    }
    if (!row.is_active) end_ns = -kNever;
    end_times_ns.push_back(end_ns);
  }
  return end_times_ns;
}

/// The link_down rows that can explain the entries of one moment.
class LinkWindow {
 public:
  /// `end_times_ns` is the result of list_link_end_times().
  LinkWindow(std::span<AlarmRow> link_rows, std::vector<TimeNs> end_times_ns, TimeNs spread_ns)
      : first_row_(link_rows.data()),
        later_rows_(link_rows),
        end_times_ns_(std::move(end_times_ns)),
        spread_ns_(spread_ns) {}

  /// Returns the row that explains `entry`, or nullptr. The entries come in the order of time.
  AlarmRow* find_row(const PlantConfig& plant, const AlarmLogEntry& entry) {
    for (; !later_rows_.empty() && later_rows_[0].time_ns <= entry.time_ns + spread_ns_;
         later_rows_ = later_rows_.subspan(1)) {
      const auto [link, is_new] = links_.try_emplace(later_rows_[0].key);
      link->second.push_back(later_rows_.data());
      if (is_new) links_by_device_[link->first.lan].emplace(link->first.subject, &*link);
    }
    candidate_keys_.clear();
    candidate_rows_.clear();
    for (const Link* link : list_path_links(plant, entry)) {
      ++examined_link_count_;
      if (AlarmRow* row = select_row(link->second, entry)) {
        candidate_keys_.push_back(link->first);
        candidate_rows_.push_back(row);
      }
    }
    // Of two links, the one whose change is nearer in time has caused a death or ended it.
    AlarmRow* nearest = nullptr;
    for (const AlarmKey& cause :
         list_causes(plant, candidate_keys_, make_alarm_key(plant.layout, entry.change), entry.observer)) {
      AlarmRow* const row = candidate_rows_[std::ranges::find(candidate_keys_, cause) - candidate_keys_.begin()];
      if (nearest == nullptr || std::abs(row->time_ns - entry.time_ns) < std::abs(nearest->time_ns - entry.time_ns))
        nearest = row;
    }
    return nearest;
  }

  [[nodiscard]] std::size_t get_examined_link_count() const { return examined_link_count_; }

 private:
  using Link = std::pair<const AlarmKey, std::vector<AlarmRow*>>;

  /// Returns the links from the observer and the subject of `entry` to the root, and those of a ring, in the order of
  /// their keys. No other link can explain it.
  const std::vector<const Link*>& list_path_links(const PlantConfig& plant, const AlarmLogEntry& entry) {
    path_links_.clear();
    for (LanId lan = 0; lan < LanId{kLanCount}; ++lan) {
      if (!can_follow_from_link(entry.change.alarm, entry.change.lan, lan)) continue;
      const auto add_links = [&](DeviceId device) {
        for (auto [link, end] = links_by_device_[lan].equal_range(device); link != end; ++link)
          path_links_.push_back(link->second);
      };
      for (const NodeId node : {entry.observer, entry.change.subject}) {
        for (DeviceId device = node; device != kNoDevice; device = plant.topology[lan].devices[device].parent)
          add_links(device);
      }
      std::ranges::for_each(plant.topology[lan].ring, add_links);
    }
    std::ranges::sort(path_links_, {}, &Link::first);
    return path_links_;
  }

  /// Returns the nearest of one link's rows that changes as `entry` does, or the row since which the link is down.
  [[nodiscard]] AlarmRow* select_row(const std::vector<AlarmRow*>& rows, const AlarmLogEntry& entry) const {
    const auto get_distance_ns = [&](const AlarmRow* row) { return std::abs(row->time_ns - entry.time_ns); };
    AlarmRow* nearest = nullptr;
    for (AlarmRow* row : std::views::reverse(rows)) {
      // The link was up again when this alarm was raised.
      if (!row->is_active && entry.change.active != 0 && row->time_ns <= entry.time_ns) break;
      if (get_distance_ns(row) > spread_ns_)
        return nearest == nullptr && entry.time_ns <= end_times_ns_[row - first_row_] ? row : nearest;
      if (row->is_active == (entry.change.active != 0) &&
          (nearest == nullptr || get_distance_ns(row) < get_distance_ns(nearest))) {
        nearest = row;
      }
    }
    return nearest;
  }

  const AlarmRow* first_row_;
  std::span<AlarmRow> later_rows_;
  std::vector<TimeNs> end_times_ns_;
  TimeNs spread_ns_;
  std::map<AlarmKey, std::vector<AlarmRow*>> links_;
  std::array<std::unordered_multimap<DeviceId, const Link*>, kLanCount> links_by_device_;
  std::vector<const Link*> path_links_;
  std::vector<AlarmKey> candidate_keys_;
  std::vector<AlarmRow*> candidate_rows_;
  std::size_t examined_link_count_ = 0;
};

}  // namespace

std::size_t append_run_rows(const PlantConfig& plant, std::span<const AlarmLogEntry> entries,
                            std::vector<AlarmRow>& rows, const DownLinks& down_links) {
  const TimeNs spread_ns = kReportSpreadCycles * from_us(plant.timing.cycle_us);
  RowList links(plant.layout, spread_ns);
  for (const AlarmLogEntry& entry : entries) {
    if (entry.change.alarm == Alarm::kLinkDown) links.add_entry(entry);
  }
  LinkWindow window(links.rows, list_link_end_times(links.rows, entries, down_links), spread_ns);
  RowList others(plant.layout, spread_ns);
  for (const AlarmLogEntry& entry : entries) {
    if (entry.change.alarm == Alarm::kLinkDown) continue;
    if (AlarmRow* cause = window.find_row(plant, entry)) {
      cause->consequences[entry.change.alarm].insert(entry.change.subject);
    } else {
      others.add_entry(entry);
    }
  }
  std::ranges::merge(links.rows, others.rows, std::back_inserter(rows), {}, &AlarmRow::time_ns, &AlarmRow::time_ns);
  return window.get_examined_link_count();
}

AlarmKey make_alarm_key(const Layout& layout, const AlarmChange& change) {
  const NodeId subject = is_unit_alarm(change.alarm)
                             ? layout.get_node(NodeRole::kController, layout.get_unit(change.subject), 0)
                             : change.subject;
  return {change.alarm, subject, change.lan, change.detail};
}

std::vector<AlarmKey> list_causes(const PlantConfig& plant, std::span<const AlarmKey> down_links, const AlarmKey& key,
                                  NodeId observer) {
  std::vector<AlarmKey> causes;
  for (LanId lan = 0; lan < LanId{kLanCount}; ++lan) {
    if (!can_follow_from_link(key.alarm, key.lan, lan)) continue;
    const auto link = std::ranges::find_if(down_links, [&](const AlarmKey& candidate) {
      return candidate.lan == lan && is_on_path(plant.topology[lan], key.subject, observer, candidate.subject);
    });
    if (link == down_links.end()) return {};
    causes.push_back(*link);
  }
  return causes;
}

std::vector<AlarmRow> build_alarm_rows(const PlantConfig& plant, std::span<const AlarmLogEntry> entries,
                                       const DownLinks& down_links) {
  std::vector<AlarmRow> rows;
  while (!entries.empty()) {
    const auto run_end = std::ranges::upper_bound(entries, entries[0].first_cycle, {}, &AlarmLogEntry::first_cycle);
    const bool is_present_run = entries[0].first_cycle == plant.timing.first_cycle;
    append_run_rows(plant, {entries.begin(), run_end}, rows, is_present_run ? down_links : std::nullopt);
    entries = {run_end, entries.end()};
  }
  return rows;
}

}  // namespace peerex
