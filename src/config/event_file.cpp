#include "config/event_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <limits>
#include <set>
#include <sstream>

#include "config/failure_groups.h"
#include "config/line_protection.h"
#include "config/names.h"
#include "config/schedule.h"
#include "config/station_file.h"
#include "config/table_writer.h"

namespace peerex {
namespace {

constexpr Range kDelayRangeUs{0, 600e6};
constexpr Range kRampRangeMs{0, 1e9};
constexpr Range kRatioRange{0, 1};

enum class TargetKind : std::uint8_t { kNode, kSensor, kController, kUnit, kLink, kSwitch, kLine, kGrid };

TargetKind get_target_kind(EventType type) {
  switch (type) {
    case EventType::kSensorFault:
      return TargetKind::kSensor;
    case EventType::kWrongOutput:
      return TargetKind::kController;
    case EventType::kLinkDown:
    case EventType::kLinkNoise:
      return TargetKind::kLink;
    case EventType::kSwitchReboot:
      return TargetKind::kSwitch;
    case EventType::kGridFault:
    case EventType::kGridVoltage:
    case EventType::kGrandmasterLoss:
      return TargetKind::kGrid;
    case EventType::kLineTrip:
      return TargetKind::kLine;
    case EventType::kLoadRejection:
    case EventType::kSetpoint:
    case EventType::kTriggerRecord:
      return TargetKind::kUnit;
    default:
      return TargetKind::kNode;
  }
}

bool has_target_key(EventType type) { return get_target_kind(type) < TargetKind::kLine; }
/// The event has no target within a station, but its key `target` may name stations.
bool has_station_target(EventType type) {
  return type == EventType::kGridFault || type == EventType::kLineTrip || type == EventType::kGrandmasterLoss;
}

/// Visits the keys that depend on the event's type, except those that name nodes.
template <typename Visitor>
void visit_parameters(Event& event, const PlantConfig& plant, Visitor& visit) {
  const auto visit_required = [&](std::string_view key, auto& value, auto... range) {
    visit.require_key(key);
    visit(key, value, range...);
  };
  // A stored event omits the default, so an earlier release can still read one that does not use the key.
  const auto visit_optional = [&]<typename Value>(std::string_view key, Value& value) {
    if (std::is_same_v<Visitor, TableReader> || value != Value{}) visit(key, value);
  };
  switch (event.type) {
    case EventType::kCrash:
      visit("cause", event.cause);
      return visit("disk", event.disk);
    case EventType::kIsolate:
    case EventType::kLinkDown:
      return visit("direction", event.direction);
    case EventType::kSlow:
      return visit_required("delay_us", event.delay_us, kDelayRangeUs);
    case EventType::kBabble:
      visit("traffic_class", event.traffic_class);
      return visit_required("rate_mbit_s", event.rate_mbit_s, Range{0.001, 100'000});
    case EventType::kClockError:
      visit("offset_us", event.offset_us, Range{-1e11, 1e11});
      return visit("drift_ppm", event.drift_ppm, Range{-100'000, 100'000});
    case EventType::kGrandmasterLoss:
      visit_required("drift_ppm", event.drift_ppm, Range{1e-6, 1000});
      return visit("slew_ppm", event.slew_ppm, Range{0.01, 1000});
    case EventType::kDiskFault:
      visit_required("mode", event.disk_fault_mode);
      if (event.disk_fault_mode != DiskFaultMode::kSlow) return visit("cause", event.cause);
      return visit_required("delay_us", event.delay_us, kDelayRangeUs);
    case EventType::kSensorFault:
      visit_required("mode", event.sensor_fault_mode);
      if (event.sensor_fault_mode != SensorFaultMode::kGain) return;
      visit_required("gain", event.gain, Range{-100, 100});
      return visit("ramp_ms", event.ramp_ms, kRampRangeMs);
    case EventType::kWrongOutput:
      return visit_required("value_pu", event.value_pu, kAnyNumber);
    case EventType::kLinkNoise:
      visit("loss_ratio", event.loss_ratio, kRatioRange);
      visit("corrupt_ratio", event.corrupt_ratio, kRatioRange);
      visit("duplicate_ratio", event.duplicate_ratio, kRatioRange);
      return visit("duplicate_delay_us", event.duplicate_delay_us, kDelayRangeUs);
    case EventType::kGridFault:
      visit_optional("kind", event.fault_kind);
      return visit_required("reactance_pu", event.reactance_pu, Range{1e-6, 1e5});
    case EventType::kGridVoltage:
      visit_required("value_pu", event.value_pu, Range{0, 2});
      return visit("ramp_ms", event.ramp_ms, kRampRangeMs);
    case EventType::kLineTrip: {
      int line = event.target + 1;
      visit_required("line", line, Range{1, static_cast<double>(plant.grid.lines.size())});
      event.target = line - 1;
      return visit_optional("single_pole", event.is_single_pole);
    }
    case EventType::kSetpoint:
      visit_required("value_pu", event.value_pu, kAnyNumber);
      visit("mode", event.control_mode);
      return visit("request_id", event.request_id);
    case EventType::kPause:
    case EventType::kSwitchReboot:
    case EventType::kLoadRejection:
    case EventType::kTriggerRecord:
      return;
  }
}

/// Each element is "NUMBER@COMPLETION_NS".
std::vector<FailedRequest> read_failed_requests(TableReader& table) {
  std::vector<std::string> texts;
  table("failed_requests", texts);
  std::vector<FailedRequest> requests;
  for (const std::string& text : texts) {
    std::istringstream stream(text);
    FailedRequest& request = requests.emplace_back();
    char separator = 0;
    if (!(stream >> request.number >> separator >> request.completion_ns) || separator != '@' || !stream.eof() ||
        request.completion_ns < -kMaxScenarioTimeNs) {
      table.reject("failed_requests", "expected strings of the form NUMBER@COMPLETION_NS");
    }
  }
  return requests;
}

/// A request to each unit of a station. It expands to events of EventType::kSetpoint.
constexpr std::string_view kStationSetpointType = "station_setpoint";

std::string_view read_type_name(TableReader& table) {
  constexpr auto kTypeNames = get_enum_names(EventType{});
  std::vector<std::string_view> names(kTypeNames.begin(), kTypeNames.end());
  names.insert(names.end(), {kGroupFailureType, kStationSetpointType});
  return names[table.read_choice("type", names)];
}

void read_station_request(TableReader& table, Event& event) {
  StationMode mode = StationMode::kBusVoltage;
  table.require_key("mode");
  table("mode", mode);
  event.control_mode = get_unit_mode(mode);
  if (mode != StationMode::kOff) table.require_key("value_pu");
  table("value_pu", event.value_pu, kAnyNumber);
  table("request_id", event.request_id);
}

/// One of the events that an occurrence of an [[event]] expands to.
struct EventTarget {
  EventType type = EventType::kCrash;
  Target target;
  StationSet stations;
};

/// The names in one station, or in each of several equal stations.
struct StationNames {
  explicit StationNames(const PlantConfig& station)
      : plant(station),
        groups(NameTable::list_failure_groups(plant.failure_groups)),
        gateways(NameTable::list_nodes(plant.layout, NodeRole::kGateway)),
        targets{{TargetKind::kNode, NameTable::list_nodes(plant.layout)},
                {TargetKind::kSensor, NameTable::list_nodes(plant.layout, NodeRole::kSensor)},
                {TargetKind::kController, NameTable::list_nodes(plant.layout, NodeRole::kController)},
                {TargetKind::kUnit, NameTable::list_units(plant.layout)},
                {TargetKind::kLink, NameTable::list_links(plant.topology)},
                {TargetKind::kSwitch, NameTable::list_switches(plant.layout, plant.topology)}} {}

  const PlantConfig& plant;
  NameTable groups;
  NameTable gateways;
  std::map<TargetKind, NameTable> targets;
};

class EventReader {
 public:
  EventReader(const PlantConfig& plant, StartMode start, TimeNs end_ns, bool accepts_event_at_end)
      : has_warm_up_(start == StartMode::kSteady),
        end_ns_(end_ns),
        last_start_ns_(accepts_event_at_end ? end_ns : end_ns - 1),
        station_names_(NameTable::list_stations(plant.station_count)) {
    for (int station = 0; station < (plant.stations ? plant.station_count : 1); ++station)
      names_.emplace_back(plant.get_station(station));
  }

  /// Appends one event for each occurrence and target of `table`. An index has another meaning in each of several
  /// different stations, so these get events of their own.
  void expand_table(TableReader& table, std::vector<Event>& events) {
    const std::string_view type_name = read_type_name(table);
    const std::optional<EventType> type = parse_enum<EventType>(type_name);
    const TargetLists targets = type                             ? read_event_targets(table, *type)
                                : type_name == kGroupFailureType ? read_group_members(table)
                                                                 : list_station_units(table);
    for (int station = 0; station < std::ssize(names_); ++station) {
      if (targets[station].empty()) continue;
      call_for_station(names_.size() > 1 && type != EventType::kGridVoltage, station, [&] {
        const Event first = read_first_occurrence(table, type_name, names_[station]);
        reject_ring_direction(table, first, targets[station], names_[station].plant);
        for (const Event& event : read_line_protection(table, first, names_[station].plant))
          add_occurrences(table, event, first.start_ns, targets[station], events);
      });
    }
  }

 private:
  /// Indexed like names_.
  using TargetLists = std::vector<std::vector<EventTarget>>;

  /// `event` is the table's first occurrence, which starts at `at_ns`, or a consequence of it.
  void add_occurrences(TableReader& table, Event event, TimeNs at_ns, std::span<const EventTarget> targets,
                       std::vector<Event>& events) {
    int repeat_count = 1;
    TimeNs interval_ns = 0;
    table("repeat_count", repeat_count, Range{1, kMaxEventCount});
    table.read_time_ms("repeat_interval_ms", interval_ns, 1);
    table.reject_unknown_keys();
    if (repeat_count > 1) table.require_key("repeat_interval_ms");
    if (interval_ns > 0) table.require_key("repeat_count");
    if (at_ns > std::min(last_start_ns_, kMaxScenarioTimeNs)) {
      table.reject("at_ms", fmt::format("the event starts {} the end of the run; duration_ms = {}",
                                        at_ns == end_ns_ ? "at" : "after", format_toml_time_ms(end_ns_)));
    }
    if (interval_ns > (kMaxScenarioTimeNs - event.start_ns) / repeat_count) {
      table.reject("repeat_interval_ms",
                   fmt::format("the repetitions exceed the limit of {} ms", to_ms(kMaxScenarioTimeNs)));
    }
    // The line's trip ends the fault, and an end may follow that of the run.
    if (event.start_ns > last_start_ns_ && event.type == EventType::kGridFault) {
      table.reject("reclose_ms",
                   fmt::format("the fault at the reclosing starts at {} ms, {} the end of the run; duration_ms = {}",
                               format_toml_time_ms(event.start_ns), event.start_ns == end_ns_ ? "at" : "after",
                               format_toml_time_ms(end_ns_)));
    }
    // The checker takes that fault for a repetition, so only the line's trip shows whether it has happened.
    if (event.start_ns > last_start_ns_ && !event.after_acknowledgement.empty() && event.duration_ns == kNever &&
        table.contains("reclose_ms")) {
      table.reject("reclose_ms",
                   fmt::format("the fault at the reclosing ends {} ms after the acknowledgement; duration_ms = {}",
                               format_toml_time_ms(event.start_ns), format_toml_time_ms(end_ns_)));
    }
    // The file's size limits the tables that do not expand, which are all that a replay.toml has.
    const std::size_t count = targets.size() * repeat_count * std::max<std::size_t>(event.from.size(), 1);
    std::vector<std::string> from_patterns;
    if (!event.from.empty()) table("from", from_patterns);
    if (count > std::max<std::size_t>(from_patterns.size(), 1)) expanded_count_ += count;
    if (expanded_count_ > kMaxEventCount) {
      table.reject(repeat_count > 1 ? "repeat_count" : "target",
                   fmt::format("targets and repetitions exceed the limit of {} events", kMaxEventCount));
    }

    for (int repetition = 0; repetition < repeat_count; ++repetition, event.start_ns += interval_ns) {
      for (const auto& [target_type, target, stations] : targets) {
        Event& added = events.emplace_back(event);
        added.stations = stations;
        if (!has_target_key(target_type)) continue;
        added.type = target_type;
        added.target = target.index;
        added.lan = target.lan;
        if (target_type != EventType::kCrash) added.disk = DiskState::kKept;
      }
    }
  }

  static void reject_ring_direction(TableReader& table, const Event& event, std::span<const EventTarget> targets,
                                    const PlantConfig& plant) {
    if (event.direction == Direction::kBoth) return;
    for (const EventTarget& entry : targets) {
      const Device& device = plant.topology[entry.target.lan].devices[entry.target.index];
      if (device.is_ring_switch())
        table.reject("direction", fmt::format("{} is already one direction of its cable", device.link_name));
    }
  }

  /// get_table(names) returns the NameTable for one element of names_.
  template <typename Function>
  std::vector<std::vector<StationTarget>> read_target_key(TableReader& table, const Function& get_table) {
    table.require_key("target");
    std::vector<NameTable*> tables(names_.size());
    std::ranges::transform(names_, tables.begin(), get_table);
    return NameTable::read_station_targets(tables, table, "target", &station_names_);
  }

  TargetLists read_event_targets(TableReader& table, EventType type) {
    TargetLists targets(names_.size());
    if (has_target_key(type)) {
      const auto matches =
          read_target_key(table, [&](StationNames& names) { return &names.targets.at(get_target_kind(type)); });
      for (std::size_t index = 0; index < names_.size(); ++index) {
        for (const auto& [target, stations] : matches[index]) targets[index].push_back({type, target, stations});
      }
      return targets;
    }
    const StationSet stations = has_station_target(type) ? read_stations(table) : kAllStations;
    if (names_.size() == 1 || !has_station_target(type)) {
      targets.front().push_back({type, {}, stations});
      return targets;
    }
    for (std::size_t station = 0; station < names_.size(); ++station) {
      if (stations[station]) targets[station].push_back({type, {}, StationSet().set(station)});
    }
    return targets;
  }

  StationSet read_stations(TableReader& table) {
    StationSet stations;
    for (const Target station : station_names_.read_targets(table, "target")) stations.set(station.index);
    return stations.any() ? stations : kAllStations;
  }

  TargetLists list_station_units(TableReader& table) {
    const StationSet stations = read_stations(table);
    TargetLists targets(names_.size());
    for (std::size_t index = 0; index < names_.size(); ++index) {
      const StationSet own = names_.size() == 1 ? stations : stations & StationSet().set(index);
      for (UnitId unit = 0; own.any() && unit < names_[index].plant.layout.unit_count; ++unit)
        targets[index].push_back({EventType::kSetpoint, {unit}, own});
    }
    return targets;
  }

  TargetLists read_group_members(TableReader& table) {
    table.require_key("target");
    if (std::ranges::all_of(names_, [](const StationNames& names) { return names.plant.failure_groups.empty(); }))
      table.reject("target", "the plant has no [[failure_group]]");
    const auto matches = read_target_key(table, [](StationNames& names) { return &names.groups; });
    TargetLists targets(names_.size());
    for (std::size_t index = 0; index < names_.size(); ++index) {
      const PlantConfig& plant = names_[index].plant;
      std::map<FailureGroup::Member, StationSet> members;
      for (const auto& [group, stations] : matches[index]) {
        for (const FailureGroup::Member& member : plant.failure_groups[group.index].members)
          members[member] |= stations;
      }
      for (const auto& [member, stations] : members)
        targets[index].push_back({get_failure_type(member, plant.layout), {member.device, member.lan}, stations});
    }
    return targets;
  }

  /// The keys of a group's failure are those of a crash that the scenario causes.
  Event read_first_occurrence(TableReader& table, std::string_view type_name, StationNames& names) const {
    const std::optional<EventType> type = parse_enum<EventType>(type_name);
    const PlantConfig& plant = names.plant;
    Event event{.type = type.value_or(type_name == kGroupFailureType ? EventType::kCrash : EventType::kSetpoint)};
    table.require_key("at_ms");
    table("after_acknowledgement", event.after_acknowledgement);
    if (plant.station_count > 1 && is_grid_event(event.type) && !event.after_acknowledgement.empty()) {
      table.reject("after_acknowledgement", "in a cascade every station must know the time of a grid event in advance");
    }
    bool is_during_warm_up = false;
    if ((type == EventType::kCrash || type == EventType::kPause) && event.after_acknowledgement.empty() &&
        has_warm_up_) {
      table("during_warm_up", is_during_warm_up);
    }
    table.read_time_ms("at_ms", event.start_ns,
                       is_during_warm_up ? -kWarmUpCycleCount * from_us(plant.timing.cycle_us) : 0);
    if (has_duration(event.type))
      table.read_time_ms("duration_ms", event.duration_ns, std::max<TimeNs>(1, -event.start_ns));
    if (type) {
      visit_parameters(event, plant, table);
    } else if (type_name == kStationSetpointType) {
      read_station_request(table, event);
    } else {
      table("disk", event.disk);
    }
    if (event.type == EventType::kIsolate) {
      for (const Target node : names.targets.at(TargetKind::kNode).read_targets(table, "from"))
        event.from.push_back(node.index);
    }
    if (event.type == EventType::kDiskFault && !event.cause.empty())
      event.failed_requests = read_failed_requests(table);
    if (event.type == EventType::kSetpoint) {
      table("retries", event.retry_policy);
      table("read", event.is_read);
      const std::vector<Target> gateways = names.gateways.read_targets(table, "gateway");
      if (gateways.size() > 1) table.reject("gateway", "expected the name of one gateway");
      if (!gateways.empty()) event.gateway = gateways.front().index;
      if (event.request_id.size() > kMaxRequestIdBytes) {
        table.reject("request_id", fmt::format("exceeds the limit of {} bytes", kMaxRequestIdBytes));
      }
    }
    return event;
  }

  bool has_warm_up_;
  TimeNs end_ns_;
  TimeNs last_start_ns_;
  std::size_t expanded_count_ = 0;
  NameTable station_names_;
  /// One element for each station if they differ, and otherwise one for all.
  std::vector<StationNames> names_;
};

/// Returns the ids of the requests that can be sent by `end_ns`, and "", on which unconditional events wait.
std::set<std::string> find_reachable_request_ids(const std::vector<Event>& events, TimeNs end_ns) {
  std::map<std::string_view, std::vector<std::string_view>> dependent_ids;
  for (const Event& event : events) {
    if (event.start_ns <= end_ns) dependent_ids[event.after_acknowledgement].push_back(event.request_id);
  }
  std::set<std::string> reachable_ids;
  std::vector<std::string_view> pending_ids{""};
  while (!pending_ids.empty()) {
    const std::string_view id = pending_ids.back();
    pending_ids.pop_back();
    if (reachable_ids.emplace(id).second) std::ranges::copy(dependent_ids[id], std::back_inserter(pending_ids));
  }
  return reachable_ids;
}

std::vector<Event> filter_events(const std::vector<Event>& events, int station) {
  std::vector<Event> filtered;
  std::ranges::copy_if(events, std::back_inserter(filtered),
                       [&](const Event& event) { return event.stations[station]; });
  return filtered;
}

/// Returns the plant to which the event's indices refer.
const PlantConfig& get_event_plant(const Event& event, const PlantConfig& plant) {
  return event.stations.all() ? plant : plant.get_station(std::countr_zero(event.stations.to_ulong()));
}

void write_target(const Event& event, const PlantConfig& plant, TableWriter& writer) {
  const std::string name = has_target_key(event.type) ? get_target_name(event, plant) : "";
  if (event.stations.all()) {
    if (!name.empty()) writer.add_value("target", format_toml_string(name));
    return;
  }
  std::vector<std::string> names;
  for (int station = 0; station < plant.station_count; ++station) {
    if (event.stations[station]) names.push_back(get_station_name(station) + (name.empty() ? "" : ".") + name);
  }
  writer.add_value("target", names.size() == 1 ? format_toml_string(names.front()) : format_toml_strings(names));
}

}  // namespace

std::vector<Event> read_events(TableReader& root, const PlantConfig& plant, StartMode start, TimeNs end_ns,
                               bool accepts_event_at_end) {
  EventReader reader(plant, start, end_ns, accepts_event_at_end);
  std::vector<TableReader> tables = root.get_tables("event", std::numeric_limits<std::size_t>::max());
  std::vector<Event> events;
  std::vector<TableReader*> event_tables;
  for (TableReader& table : tables) {
    reader.expand_table(table, events);
    event_tables.resize(events.size(), &table);
  }

  for (int station = 0; station < plant.station_count; ++station) {
    const std::set<std::string> ids = find_reachable_request_ids(filter_events(events, station), kNever);
    for (std::size_t index = 0; index < events.size(); ++index) {
      const std::string& id = events[index].after_acknowledgement;
      if (!events[index].stations[station] || ids.contains(id)) continue;
      std::string cause = "no setpoint event that can start first has this request_id";
      if (plant.station_count > 1) cause += " in station " + get_station_name(station);
      if (ids.size() > 1) cause += "; " + suggest_choice(id, {std::next(ids.begin()), ids.end()});
      event_tables[index]->reject("after_acknowledgement", cause);
    }
  }
  return events;
}

void remove_unreachable_events(std::vector<Event>& events, TimeNs end_ns) {
  const std::set<std::string> request_ids = find_reachable_request_ids(events, end_ns);
  std::erase_if(events, [&](const Event& event) {
    return event.start_ns > end_ns || !request_ids.contains(event.after_acknowledgement);
  });
}

std::string format_event(const Event& event, const PlantConfig& plant) {
  const PlantConfig& station = get_event_plant(event, plant);
  Event fields = event;
  TableWriter writer;
  writer.add_value("at_ms", format_toml_time_ms(event.start_ns));
  if (event.start_ns < 0) writer.add_value("during_warm_up", "true");
  writer("after_acknowledgement", fields.after_acknowledgement);
  writer("type", fields.type);
  write_target(event, plant, writer);
  if (has_duration(event.type) && event.duration_ns != kNever)
    writer.add_value("duration_ms", format_toml_time_ms(event.duration_ns));
  visit_parameters(fields, station, writer);
  if (event.type == EventType::kIsolate && !event.from.empty()) {
    writer.add_value("from", format_toml_strings(station.layout.get_node_names(event.from)));
  }
  if (event.type == EventType::kSetpoint && event.gateway != kNoNode) {
    writer.add_value("gateway", format_toml_string(station.layout.get_node_name(event.gateway)));
  }
  if (event.retry_policy != RetryPolicy::kListed) writer("retries", fields.retry_policy);
  if (!event.failed_requests.empty()) {
    std::vector<std::string> texts;
    texts.reserve(event.failed_requests.size());
    for (const auto& [completion_ns, number] : event.failed_requests)
      texts.push_back(fmt::format("{}@{}", number, completion_ns));
    writer.add_value("failed_requests", format_toml_strings(texts));
  }
  if (event.is_read) writer("read", fields.is_read);
  return "\n[[event]]\n" + writer.format_table();
}

std::string get_target_name(const Event& event, const PlantConfig& plant) {
  const PlantConfig& station = get_event_plant(event, plant);
  switch (get_target_kind(event.type)) {
    case TargetKind::kGrid:
      return "";
    case TargetKind::kLine:
      return fmt::format("line{}", event.target + 1);
    case TargetKind::kUnit:
      return get_unit_name(event.target);
    case TargetKind::kLink:
      return station.topology[event.lan].devices[event.target].link_name;
    case TargetKind::kSwitch:
      return station.topology[event.lan].devices[event.target].name;
    default:
      return station.layout.get_node_name(event.target);
  }
}

}  // namespace peerex
