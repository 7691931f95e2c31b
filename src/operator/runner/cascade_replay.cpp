#include "operator/runner/cascade_replay.h"

#include <algorithm>
#include <functional>
#include <ranges>

namespace peerex {
namespace {

/// Gives the selected ones of `events` the durations of `later_events`, which are the same events at a later time, and
/// adds those that are missing.
void update_events(std::vector<Event>& events, std::span<const Event> later_events,
                   const std::function<bool(const Event&)>& is_selected) {
  std::size_t index = 0;
  for (const Event& later_event : later_events) {
    if (!is_selected(later_event)) continue;
    while (index < events.size() && !is_selected(events[index])) ++index;
    if (index == events.size()) events.push_back(later_event);
    events[index].duration_ns = std::min(events[index].duration_ns, later_event.duration_ns);
    ++index;
  }
}

/// A station announces its grid events in advance, so the others apply some after it is lost.
void complete_lost_stations(const Scenario& cascade, std::span<Scenario> stations) {
  for (const int station : std::views::keys(cascade.station_losses_ns)) {
    for (const Scenario& other : stations) {
      if (&other == &stations[station]) continue;
      update_events(stations[station].events, other.events,
                    [](const Event& event) { return event.type == EventType::kGridVoltage; });
      update_events(stations[station].events, other.station.value().remote_events, [&](const Event& event) {
        return is_grid_event(event.type) && event.type != EventType::kGridVoltage && event.stations[station];
      });
    }
  }
}

}  // namespace

Scenario merge_station_replays(Scenario cascade, std::vector<Scenario> stations) {
  complete_lost_stations(cascade, stations);
  std::vector<PlantConfig> plants;
  std::vector<std::span<const Event>> remaining_events;
  for (const Scenario& station : stations) {
    plants.emplace_back(station.plant).stations.reset();
    remaining_events.emplace_back(station.events);
    cascade.duration_ns = std::min(cascade.duration_ns, station.duration_ns);
  }
  if (cascade.duration_ns == kNever)
    cascade.duration_ns = std::ranges::max(std::views::values(cascade.station_losses_ns));
  // A station can be lost between the end of the plant time and its verdict.
  for (TimeNs& time_ns : std::views::values(cascade.station_losses_ns))
    time_ns = std::min(time_ns, cascade.duration_ns);
  cascade.plant = plants.front();
  cascade.plant.stations = std::make_shared<const std::vector<PlantConfig>>(std::move(plants));
  cascade.initial_state = stations.front().initial_state;
  cascade.is_stopped_early = true;
  cascade.events.clear();

  // Every station has the events of the common source, in one order. Each round takes the events up to the next one.
  while (true) {
    const Event* common_event = nullptr;
    for (std::size_t station = 0; station < stations.size(); ++station) {
      std::span<const Event>& events = remaining_events[station];
      for (; !events.empty() && events.front().type != EventType::kGridVoltage; events = events.subspan(1))
        cascade.events.emplace_back(events.front()).stations = StationSet().set(station);
      if (events.empty()) continue;
      common_event = &events.front();
      events = events.subspan(1);
    }
    if (common_event == nullptr) return cascade;
    cascade.events.push_back(*common_event);
  }
}

}  // namespace peerex
