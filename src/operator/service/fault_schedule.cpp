#include "operator/service/fault_schedule.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include "config/table_reader.h"
#include "core/error.h"

namespace peerex {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxOpenEventCount = 16'384;
constexpr std::size_t kMaxListedFaultCount = 100;
/// An event that is injected this long before its start is not postponed.
constexpr Cycle kInjectionLeadCycleCount = 4;

TimeNs get_end_time_ns(const Event& event) {
  if (!has_duration(event.type)) return event.start_ns;
  return event.duration_ns == kNever ? kNever : event.start_ns + event.duration_ns;
}

auto get_event_key(const Event& event) {
  return std::tuple(event.type, event.target, event.lan, event.start_ns, event.duration_ns);
}

/// Returns the text of `event` without the keys that determine its start.
std::string format_effect(Event event, const PlantConfig& plant) {
  event.start_ns = 0;
  event.after_acknowledgement.clear();
  return format_event(event, plant);
}

/// Returns the name by which requests select the event. It is empty for the grid.
std::string get_fault_target(const Event& event, const PlantConfig& plant) {
  return event.type == EventType::kGrandmasterLoss ? "clocks" : get_target_name(event, plant);
}

/// The faults that a kClear request selects.
struct FaultFilter {
  explicit FaultFilter(const json& request)
      : id(request.contains("id") ? std::optional(request["id"].get<std::int64_t>()) : std::nullopt),
        patterns(request.value("targets", std::vector<std::string>{"*"})),
        type(request.value("type", "")),
        selects_timed_faults(id || request.value("all", false)) {}

  /// `is_committed`: the event has started, or is injected and about to.
  [[nodiscard]] bool matches(const Event& event, const PlantConfig& plant, bool is_committed) const {
    const std::string target = get_fault_target(event, plant);
    return (selects_timed_faults || (event.duration_ns == kNever && is_committed)) &&
           (type.empty() || type == get_name(event.type)) &&
           std::ranges::any_of(patterns, [&](const std::string& pattern) {
             return fnmatch(pattern.c_str(), target.empty() ? "grid" : target.c_str(), 0) == 0;
           });
  }

  [[noreturn]] void throw_no_match() const {
    if (id) throw InputError("no fault with id {} is active, or scheduled by a request", *id);
    const std::string name = type.empty() ? "fault" : type;
    if (selects_timed_faults)
      throw InputError("no active or scheduled {} has a target that matches {}", name, fmt::join(patterns, " or "));
    throw InputError("no active {} without a duration has a target that matches {}; --all also selects the others",
                     name, fmt::join(patterns, " or "));
  }

  std::optional<std::int64_t> id;
  std::vector<std::string> patterns;
  std::string type;
  bool selects_timed_faults;
};

}  // namespace

FaultSchedule::FaultSchedule(const Scenario& scenario, CascadeMember* cascade)
    : plant_(scenario.plant), cascade_(cascade), next_id_(plant_.has_used_disks ? plant_.timing.first_cycle : 1) {
  for (const Event& event : scenario.events) {
    if (event.after_acknowledgement.empty() && event.type != EventType::kSetpoint)
      faults_.push_back({event, next_id_++, Stage::kScripted});
    if (!event.after_acknowledgement.empty() && has_duration(event.type))
      conditional_events_.insert(format_effect(event, plant_));
  }
}

void FaultSchedule::add_conditional_faults(SimulationControl& control) {
  if (conditional_events_.empty()) return;
  // This visits the active events, and ends none.
  control.end_events([&](const Event& event) {
    const auto entry = conditional_events_.find(format_effect(event, plant_));
    const auto is_this_event = [&](const Fault& fault) {
      return get_event_key(fault.event) == get_event_key(event) && format_effect(fault.event, plant_) == *entry;
    };
    if (entry != conditional_events_.end() && std::ranges::none_of(faults_, is_this_event)) {
      conditional_events_.erase(entry);
      faults_.push_back({event, next_id_++, Stage::kScripted});
    }
    return false;
  });
}

void FaultSchedule::follow_cascade(SimulationControl& control) {
  for (const auto& [event, is_start] : cascade_->apply_notices(control)) {
    if (is_start) {
      remove_ended_faults(control.get_time_ns());
      faults_.push_back({event, next_id_++, Stage::kInjected});
      continue;
    }
    const std::string text = format_event(event, plant_);
    // An equal event of this station's own request was added before the other station's, and must keep its id.
    const auto fault = std::find_if(faults_.rbegin(), faults_.rend(), [&](const Fault& other) {
      return other.event.type == event.type && format_event(other.event, plant_) == text;
    });
    if (fault != faults_.rend()) faults_.erase(std::next(fault).base());
  }
}

void FaultSchedule::advance(SimulationControl& control) {
  const TimeNs time_ns = control.get_time_ns();
  if (cascade_ != nullptr) follow_cascade(control);
  add_conditional_faults(control);
  if (time_ns < next_change_ns_) return;
  end_faults(control, [](const Event&) { return false; });
  next_change_ns_ = kNever;
  for (Fault& fault : faults_) {
    if (fault.stage == Stage::kCancelled) next_change_ns_ = time_ns;
    if (fault.stage != Stage::kScheduled) continue;
    const TimeNs injection_ns =
        fault.event.start_ns - (is_announced(fault.event) ? cascade_->get_lead_ns()
                                                          : kInjectionLeadCycleCount * from_us(plant_.timing.cycle_us));
    if (injection_ns > time_ns) {
      next_change_ns_ = std::min(next_change_ns_, injection_ns);
      continue;
    }
    if (is_announced(fault.event)) {
      cascade_->announce_start(fault.event);
    } else {
      fault.event.start_ns = control.inject_event(fault.event);
    }
    fault.stage = Stage::kInjected;
  }
}

json FaultSchedule::add_faults(SimulationControl& control, std::vector<Event> events) {
  const TimeNs time_ns = control.get_time_ns();
  remove_ended_faults(time_ns);
  const std::size_t scripted_count = std::ranges::count(faults_, Stage::kScripted, &Fault::stage);
  if (faults_.size() - scripted_count + events.size() > kMaxOpenEventCount)
    throw InputError("more than {} events of requests would be active or scheduled", kMaxOpenEventCount);
  if (cascade_ != nullptr) cascade_->claim_events(events);
  // One delay keeps the intervals between the events, such as a line's fault and its trip.
  TimeNs delay_ns = 0;
  for (const Event& event : events) {
    if (event.type == EventType::kSetpoint) continue;
    const TimeNs lead_ns = is_announced(event) ? cascade_->get_lead_ns() : control.find_injection_time_ns() - time_ns;
    delay_ns = std::max(delay_ns, lead_ns - event.start_ns);
  }
  for (Event& event : events) {
    event.start_ns += time_ns + delay_ns;
    if (event.start_ns <= kMaxScenarioTimeNs) continue;
    throw InputError("at_ms: the fault would start at {:.0f} ms; the limit is {:.0f} ms", to_ms(event.start_ns),
                     to_ms(kMaxScenarioTimeNs));
  }
  for (Event& event : events) faults_.push_back({std::move(event), next_id_});
  next_change_ns_ = time_ns;
  advance(control);
  json reply = describe_faults(std::span(faults_).last(events.size()), time_ns);
  reply["id"] = next_id_++;
  return reply;
}

json FaultSchedule::clear_faults(SimulationControl& control, const json& request) {
  if (request.contains("first_cycle") && request["first_cycle"] != plant_.timing.first_cycle)
    throw InputError("no such fault: it belongs to another run of the plant; nothing was cancelled");
  const FaultFilter filter(request);
  const TimeNs time_ns = control.get_time_ns();
  remove_ended_faults(time_ns);
  std::vector<Fault> unstarted_faults;
  std::erase_if(faults_, [&](Fault& fault) {
    const bool has_started = fault.event.start_ns < time_ns;
    const bool is_committed = has_started || fault.stage == Stage::kInjected;
    if (filter.id.value_or(fault.id) != fault.id || !filter.matches(fault.event, plant_, is_committed)) return false;
    if (fault.stage != Stage::kScheduled && (!has_duration(fault.event.type) || fault.stage == Stage::kCancelled))
      return false;
    if (fault.stage == Stage::kScripted && !has_started) return false;
    if (!has_started)
      unstarted_faults.push_back({fault.event, fault.id, is_committed ? Stage::kCancelled : Stage::kWithdrawn});
    return std::exchange(fault.stage, Stage::kCancelled) == Stage::kScheduled;
  });
  next_change_ns_ = time_ns;
  std::vector<Fault> faults = end_faults(control, [&](const Event& event) {
    return !filter.id && filter.matches(event, plant_, event.start_ns < time_ns);
  });
  std::ranges::move(unstarted_faults, std::back_inserter(faults));
  if (faults.empty()) filter.throw_no_match();
  return describe_faults(faults, time_ns);
}

std::vector<FaultSchedule::Fault> FaultSchedule::end_faults(SimulationControl& control,
                                                            const std::function<bool(const Event&)>& is_selected) {
  std::multimap<decltype(get_event_key(Event())), Fault> cancelled_faults;
  std::erase_if(faults_, [&](const Fault& fault) {
    if (fault.stage != Stage::kCancelled || fault.event.start_ns >= control.get_time_ns()) return false;
    cancelled_faults.emplace(get_event_key(fault.event), fault);
    return true;
  });
  std::vector<Fault> faults;
  const auto select_event = [&](const Event& event) {
    // Events with one key can differ in their parameters.
    const auto [first, last] = cancelled_faults.equal_range(get_event_key(event));
    const auto cancelled = std::find_if(first, last, [&](const auto& entry) {
      return format_event(entry.second.event, plant_) == format_event(event, plant_);
    });
    if (cancelled == last && !is_selected(event)) return false;
    faults.push_back(
        {.id = cancelled == last ? 0 : cancelled_faults.extract(cancelled).mapped().id, .stage = Stage::kInjected});
    return true;
  };
  std::vector<Event> events =
      control.end_events([&](const Event& event) { return !is_announced(event) && select_event(event); });
  if (cascade_ != nullptr)
    std::ranges::move(cascade_->announce_ends(control, select_event), std::back_inserter(events));
  for (std::size_t index = 0; index < faults.size(); ++index) faults[index].event = events[index];
  return faults;
}

void FaultSchedule::remove_ended_faults(TimeNs time_ns) {
  std::erase_if(faults_, [time_ns](const Fault& fault) {
    return fault.event.start_ns < time_ns && get_end_time_ns(fault.event) <= time_ns;
  });
}

json FaultSchedule::list_faults(SimulationControl& control) {
  remove_ended_faults(control.get_time_ns());
  return describe_faults(faults_, control.get_time_ns());
}

json FaultSchedule::describe_faults(std::span<const Fault> faults, TimeNs time_ns) const {
  json descriptions = json::array();
  for (const auto& [event, id, stage] : faults.first(std::min(faults.size(), kMaxListedFaultCount))) {
    const TimeNs end_ns = get_end_time_ns(event);
    const bool has_id = id != 0 && (stage != Stage::kScripted || event.start_ns < time_ns);
    descriptions.push_back({{"id", has_id ? json(id) : json()},
                            {"type", get_name(event.type)},
                            {"target", get_fault_target(event, plant_)},
                            {"start_ms", to_ms(event.start_ns)},
                            {"end_ms", end_ns == kNever ? json() : json(to_ms(end_ns))},
                            {"cancelled", stage == Stage::kWithdrawn},
                            {"ends_after_start", stage == Stage::kCancelled}});
  }
  return {
      {"faults", std::move(descriptions)}, {"total_count", faults.size()}, {"first_cycle", plant_.timing.first_cycle}};
}

}  // namespace peerex
