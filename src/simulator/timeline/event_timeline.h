#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "config/event.h"

namespace peerex {

/// Orders the starts and ends of events, and knows which are active. An event is forgotten when it has ended.
class EventTimeline {
 public:
  /// Ordered by time, then endings first, then by event index.
  struct Transition {
    TimeNs time_ns;
    bool is_start;
    std::uint32_t event_index;

    auto operator<=>(const Transition&) const = default;
  };

  /// Returns the event's index: the number of events added before it.
  std::uint32_t add_event(Event event);
  /// The two steps of add_event(). An index need not get an event.
  std::uint32_t reserve_index() { return event_count_++; }
  void set_event(std::uint32_t event_index, Event event);

  /// Sets the end of an event that has not ended.
  void end_event(std::uint32_t event_index, TimeNs end_ns);

  /// The events that have not ended, by index.
  [[nodiscard]] const std::map<std::uint32_t, Event>& get_events() const { return events_; }

  /// Schedules the events that wait for the acknowledgement of `request_id`. If a grid event would start before
  /// `min_grid_time_ns`, one delay postpones all grid events, which keeps the intervals between them. `prepare`
  /// receives each event with its absolute start time, which it may postpone.
  void handle_acknowledgement(const std::string& request_id, TimeNs time_ns, TimeNs min_grid_time_ns,
                              const std::function<void(Event&)>& prepare);

  [[nodiscard]] bool is_waiting_for_acknowledgement() const { return !waiting_events_.empty(); }

  /// kNever if no transition is scheduled.
  [[nodiscard]] TimeNs get_next_time_ns() const {
    return transitions_.empty() ? kNever : transitions_.begin()->time_ns;
  }

  /// Returns the next start or end of a grid event, or kNever if there is none before limit_ns.
  [[nodiscard]] TimeNs find_next_switching_ns(TimeNs limit_ns) const;

  /// Updates the active events for the next transition, and then calls `handle`.
  void apply_next(const std::function<void(const Transition&, const Event&)>& handle);

  /// In start order.
  [[nodiscard]] std::span<const Event* const> get_active_events() const { return active_events_; }

  /// Counts the reserved indices.
  [[nodiscard]] std::uint32_t get_event_count() const { return event_count_; }

  template <typename Archive>
  void serialize(Archive& archive);

 private:
  void schedule_transitions(std::uint32_t event_index);

  std::uint32_t event_count_ = 0;
  std::map<std::uint32_t, Event> events_;
  std::multimap<std::string, std::uint32_t> waiting_events_;
  std::set<Transition> transitions_;
  std::vector<const Event*> active_events_;
};

}  // namespace peerex
