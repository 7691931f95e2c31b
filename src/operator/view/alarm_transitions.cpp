#include "operator/view/alarm_transitions.h"

namespace peerex {
namespace {

/// A unit's node keeps the changes of half as many. An older occurrence that arrives late is returned again.
constexpr std::size_t kMaxEndedOccurrenceCount = 1024;

auto make_interval(TimeNs begin_ns, TimeNs end_ns) {
  return boost::icl::interval<TimeNs>::closed(begin_ns, std::max(begin_ns, end_ns));
}

std::array<AlarmSignal, 2> list_signals(const PlantModel& model, const AlarmKey& key) {
  return {{{kNoUnit, key.alarm}, {get_alarm_unit(model.get_plant().layout, key), key.alarm}}};
}

void add_interval(const PlantModel& model, const AlarmKey& key, TimeNs begin_ns, TimeNs end_ns, auto& intervals) {
  for (const AlarmSignal& signal : list_signals(model, key)) intervals[signal].add(make_interval(begin_ns, end_ns));
}

}  // namespace

AlarmTransitionTracker::AlarmTransitionTracker(const PlantModel& model)
    : start_time_ns_(model.get_view_time_ns()), arrival_count_(model.get_alarm_log().get_arrival_count()) {}

std::map<AlarmSignal, std::vector<AlarmTransition>> AlarmTransitionTracker::collect_transitions(
    const PlantModel& model) {
  SignalIntervals intervals;
  for (auto& [signal, history] : histories_) {
    if (!history.active_since_ns) continue;
    intervals[signal].add(make_interval(history.active_since_ns->first, std::exchange(history.open_raise_ns, kNever)));
  }
  read_log_entries(model, intervals);
  read_active_alarms(model);
  resolve_conditions(model, intervals);
  std::map<AlarmSignal, std::vector<AlarmTransition>> transitions;
  for (const auto& [signal, occurrences] : intervals) {
    for (const auto& occurrence : occurrences)
      histories_[signal].append_transitions(first(occurrence), last(occurrence), transitions[signal]);
  }
  std::erase_if(transitions, [](const auto& entry) { return entry.second.empty(); });
  return transitions;
}

void AlarmTransitionTracker::read_log_entries(const PlantModel& model, SignalIntervals& intervals) {
  const PlantConfig& plant = model.get_plant();
  std::vector<AlarmLogEntry> entries;
  arrival_count_ = model.get_alarm_log().read_arrivals(arrival_count_, SIZE_MAX, entries);
  std::ranges::sort(entries, std::less());
  for (const AlarmLogEntry& entry : entries) {
    const bool is_raise = entry.change.active != 0;
    if (entry.first_cycle != plant.timing.first_cycle || (is_raise && entry.time_ns < start_time_ns_)) continue;
    const AlarmKey key = make_alarm_key(plant.layout, entry.change);
    Condition& condition = conditions_[{key, entry.observer}];
    condition.arrival_time_ns = model.get_view_time_ns();
    std::set<TimeNs>& raises = condition.raise_times_ns;
    if (is_raise) {
      raises.insert(entry.time_ns);
      continue;
    }
    condition.clear_time_ns = std::max(condition.clear_time_ns, entry.time_ns);
    const auto end = raises.upper_bound(entry.time_ns);
    if (end != raises.begin()) add_interval(model, key, *raises.begin(), entry.time_ns, intervals);
    raises.erase(raises.begin(), end);
    condition.was_shown &= !raises.empty();
  }
}

void AlarmTransitionTracker::read_active_alarms(const PlantModel& model) {
  const std::vector<NodeView>& nodes = model.get_view().nodes;
  for (NodeId observer = 0; observer < static_cast<NodeId>(nodes.size()); ++observer) {
    for (const AlarmEvent& event : nodes[observer].alarms) {
      const auto group = model.get_alarms().find(make_alarm_key(model.get_plant().layout, event.change));
      if (group == model.get_alarms().end() || !std::ranges::binary_search(group->second.observers, observer)) continue;
      Condition& condition = conditions_[{group->first, observer}];
      // The other gateway's log can deliver the clear before the observer does.
      if (event.time_ns <= condition.clear_time_ns) continue;
      condition.raise_times_ns.insert(event.time_ns);
      condition.is_shown = true;
    }
  }
}

void AlarmTransitionTracker::resolve_conditions(const PlantModel& model, SignalIntervals& intervals) {
  const TimeNs now_ns = model.get_view_time_ns();
  const TimeNs spread_ns = kReportSpreadCycles * from_us(model.get_plant().timing.cycle_us);
  for (auto entry = conditions_.begin(); entry != conditions_.end();) {
    const auto& [key, observer] = entry->first;
    Condition& condition = entry->second;
    std::set<TimeNs>& raises = condition.raise_times_ns;
    const bool can_change = now_ns - condition.arrival_time_ns <= spread_ns || model.can_lack_alarms(observer);
    if (!can_change) condition.clear_time_ns = -kNever;
    if (condition.is_shown) {
      add_interval(model, key, *raises.begin(), kNever, intervals);
      for (const AlarmSignal& signal : list_signals(model, key))
        histories_[signal].open_raise_ns = std::min(histories_[signal].open_raise_ns, *raises.begin());
    } else if (condition.was_shown) {
      add_interval(model, key, *raises.begin(), std::max(now_ns, *raises.rbegin()), intervals);
      raises.clear();
    } else if (!can_change) {
      // Neither a clear nor the model gives the durations of these.
      for (const TimeNs time_ns : std::exchange(raises, {})) add_interval(model, key, time_ns, time_ns, intervals);
    }
    condition.was_shown = std::exchange(condition.is_shown, false);
    entry = raises.empty() && condition.clear_time_ns == -kNever ? conditions_.erase(entry) : std::next(entry);
  }
}

void AlarmTransitionTracker::SignalHistory::append_transitions(TimeNs begin_ns, TimeNs end_ns,
                                                               std::vector<AlarmTransition>& transitions) {
  const bool is_ongoing = active_since_ns && begin_ns <= active_since_ns->first && active_since_ns->first <= end_ns;
  if (!is_ongoing) {
    const auto [first_overlap, end_overlap] = ended_occurrences.equal_range(make_interval(begin_ns, end_ns));
    if (first_overlap != end_overlap && end_ns != kNever) return;
    // An alarm that is still active resumes where its other observers have ended it.
    const TimeNs time_ns = first_overlap == end_overlap ? begin_ns : last(*std::prev(end_overlap));
    if (active_since_ns) {
      // A late occurrence precedes the active one, whose state must be the last.
      transitions.insert(transitions.end(), {{time_ns, true}, {end_ns, false}, {active_since_ns->second, true}});
      ended_occurrences.add(make_interval(begin_ns, end_ns));
      return;
    }
    transitions.push_back({time_ns, true});
    active_since_ns.emplace(begin_ns, time_ns);
  }
  active_since_ns->first = begin_ns;
  if (end_ns == kNever) return;
  transitions.push_back({std::max(end_ns, active_since_ns->second), false});
  active_since_ns.reset();
  ended_occurrences.add(make_interval(begin_ns, end_ns));
  while (ended_occurrences.iterative_size() > kMaxEndedOccurrenceCount)
    ended_occurrences.erase(ended_occurrences.begin());
}

}  // namespace peerex
