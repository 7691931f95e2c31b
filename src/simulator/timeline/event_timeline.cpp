#include "simulator/timeline/event_timeline.h"

#include <algorithm>

#include "core/state_archive.h"

namespace peerex {

std::uint32_t EventTimeline::add_event(Event event) {
  const std::uint32_t event_index = reserve_index();
  set_event(event_index, std::move(event));
  return event_index;
}

void EventTimeline::set_event(std::uint32_t event_index, Event event) {
  const Event& stored = events_.emplace(event_index, std::move(event)).first->second;
  if (stored.after_acknowledgement.empty()) {
    schedule_transitions(event_index);
  } else {
    waiting_events_.emplace(stored.after_acknowledgement, event_index);
  }
}

void EventTimeline::end_event(std::uint32_t event_index, TimeNs end_ns) {
  Event& event = events_.at(event_index);
  if (event.duration_ns != kNever) transitions_.erase({event.start_ns + event.duration_ns, false, event_index});
  event.duration_ns = end_ns - event.start_ns;
  transitions_.insert({end_ns, false, event_index});
}

void EventTimeline::handle_acknowledgement(const std::string& request_id, TimeNs time_ns, TimeNs min_grid_time_ns,
                                           const std::function<void(Event&)>& prepare) {
  const auto [first, last] = waiting_events_.equal_range(request_id);
  TimeNs grid_delay_ns = 0;
  for (auto entry = first; entry != last; ++entry) {
    const Event& event = events_.at(entry->second);
    if (is_grid_event(event.type)) grid_delay_ns = std::max(grid_delay_ns, min_grid_time_ns - time_ns - event.start_ns);
  }
  for (auto entry = first; entry != last; ++entry) {
    Event& event = events_.at(entry->second);
    event.start_ns += time_ns;
    event.after_acknowledgement.clear();
    if (is_grid_event(event.type)) event.start_ns += grid_delay_ns;
    prepare(event);
    schedule_transitions(entry->second);
  }
  waiting_events_.erase(first, last);
}

TimeNs EventTimeline::find_next_switching_ns(TimeNs limit_ns) const {
  for (const Transition& transition : transitions_) {
    if (transition.time_ns >= limit_ns) break;
    if (is_grid_event(events_.at(transition.event_index).type)) return transition.time_ns;
  }
  return kNever;
}

void EventTimeline::apply_next(const std::function<void(const Transition&, const Event&)>& handle) {
  const Transition transition = transitions_.extract(transitions_.begin()).value();
  const Event& event = events_.at(transition.event_index);
  const bool stays_active = transition.is_start && has_duration(event.type);
  if (stays_active) {
    active_events_.push_back(&event);
  } else {
    std::erase(active_events_, &event);
  }
  handle(transition, event);
  if (!stays_active) events_.erase(transition.event_index);
}

void EventTimeline::schedule_transitions(std::uint32_t event_index) {
  const Event& event = events_.at(event_index);
  transitions_.insert({event.start_ns, true, event_index});
  if (event.duration_ns != kNever && has_duration(event.type)) {
    end_event(event_index, event.start_ns + event.duration_ns);
  }
}

template <typename Archive>
void EventTimeline::serialize(Archive& archive) {
  std::vector<std::uint32_t> active_indices(active_events_.size());
  for (const auto& [event_index, event] : events_) {
    const auto active = std::ranges::find(active_events_, &event);
    if (active != active_events_.end()) active_indices[active - active_events_.begin()] = event_index;
  }
  archive(event_count_, events_, waiting_events_, transitions_, active_indices);
  if constexpr (Archive::kIsLoading) {
    active_events_.clear();
    for (const std::uint32_t event_index : active_indices) active_events_.push_back(&events_.at(event_index));
  }
}
PEEREX_INSTANTIATE_SERIALIZE(EventTimeline);

}  // namespace peerex
