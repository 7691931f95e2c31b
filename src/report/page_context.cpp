#include "report/page_context.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <map>
#include <nlohmann/json.hpp>

#include "config/station_file.h"

namespace peerex {
namespace {

/// Keeps the page small for a plant that has run for long.
constexpr std::size_t kMaxEventRowCount = 2000;

/// Indexed by Promise.
constexpr std::array<std::string_view, kPromises.size()> kPromiseMeanings{
    "Every sample, command and peer state between healthy nodes arrives within the control deadline.",
    "Every healthy bridge gets a fresh, valid command in every cycle.",
    "Each machine stays healthy and within 1% of its setpoint, apart from an allowance that decays after a "
    "disturbance.",
    "No bridge applies a command out of cycle order, or one built from samples more than 2 cycles old.",
    "Every live controller applies an acknowledged setpoint within 5 cycles, and it is never reverted.",
    "A returning controller drives no output until it has matched its peers, and does not kick the voltage.",
    "Each disturbance is recorded, and each record completes or is reported lost. None is silently truncated.",
    "A dead node is declared dead in time, and a healthy one never is."};

constexpr auto kTermMeanings = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"premise",
     "The faults that the design must tolerate: in each unit at most one unhealthy controller, one sensor and one "
     "bridge, and a working path between its healthy nodes. A whole LAN may be down."},
    {"twin",
     "A copy of each machine with an ideal regulator: the same grid events and setpoints, but no network, noise or "
     "equipment fault. The difference from it is the control system's own effect."},
    {"pass", "Every check of the promise held."},
    {"fail", "The promise was breached within the premise."},
    {"outside", "The promise was breached, but by faults beyond the premise or by a physical limit of the plant."},
    {"undecided",
     "The run ended before the promise could be judged, so run longer; or the final operating point is not stable, so "
     "change the tuning; or a plug-in failed."},
    {"not_exercised", "The run gave the promise nothing to check."},
    {"no_verdict", "Evidence is missing or damaged."},
});

/// The metrics whose identifiers do not read as words.
constexpr auto kMetricLabels = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"max_control_latency_a_us", "Largest control latency on LAN A (µs)"},
    {"max_control_latency_b_us", "Largest control latency on LAN B (µs)"},
    {"max_miss_run", "Most cycles missed in a row"},
    {"max_raw_control_latency_us", "Largest control latency, including that of faulty nodes (µs)"},
    {"max_raw_miss_run", "Most cycles missed in a row, including those of an unhealthy bridge"},
    {"max_twin_deviation_pct", "Largest deviation from the twin (%)"},
    {"max_setpoint_apply_cycles", "Longest time from an acknowledgement to its application (cycles)"},
    {"max_setpoint_reply_us", "Longest time to acknowledge a setpoint (µs)"},
    {"max_rejoin_cycles", "Longest rejoin (cycles)"},
    {"max_death_detection_cycles", "Longest time to declare a death (cycles)"},
    {"missed_cycle_count", "Missed cycles"},
    {"excused_miss_count", "Further missed cycles of an unhealthy bridge, which the premise excuses"},
    {"excused_late_count", "Late control messages that a node's fault excuses"},
    {"excused_loss_count", "Lost control messages that faults excuse"},
    {"waived_match_count", "Starts beside a driving peer that could not be heard"},
    {"extended_rejoin_count", "Nodes that got more than the usual time to rejoin"},
    {"earlier_match_count", "Joiners that matched their peers only in an earlier cycle"},
    {"partial_match_count", "Joins without a snapshot, compared in part"},
    {"raised_base_count", "Cycles within the limit from the twin only by the raised base of a low voltage"},
    {"excused_death_count", "Declarations of a death just after the node's return"},
    {"unobserved_death_count", "Deaths without a healthy observer"},
    {"false_death_count", "Healthy nodes declared dead"},
    {"discovery_delivery_count", "Discovery announcements processed"},
    {"peak_shared_record_mbit_s", "Peak record traffic on a port with control frames (Mbit/s)"},
});

struct EventDescription {
  std::string target;
  std::string parameters;
};

/// Uses the keys of a scenario file, so that a reader can repeat the event.
EventDescription describe_event(const Event& event, const PlantConfig& plant) {
  std::vector<std::string> lines;
  boost::split(lines, format_event(event, plant), [](char character) { return character == '\n'; });
  EventDescription description{get_target_name(event, plant)};
  std::vector<std::string> parameters;
  for (const std::string& line : lines) {
    const std::size_t key_size = line.find(" = ");
    const std::string key = line.substr(0, key_size);
    if (key == "target") {
      description.target = line.substr(key_size + 3);
      std::erase_if(description.target,
                    [](char character) { return character == '"' || character == '[' || character == ']'; });
    } else if (key_size != std::string::npos && key != "at_ms" && key != "duration_ms" && key != "type") {
      parameters.push_back(line);
    }
  }
  if (description.target.empty())
    description.target = event.type == EventType::kGrandmasterLoss ? "every clock" : "grid";
  description.parameters = boost::join(parameters, ", ");
  return description;
}

}  // namespace

void add_origin_line(const nlohmann::json& origin, HtmlPage& page) {
  if (origin.empty()) {
    page.add_paragraph("The run did not record its scenario's file, the program's version or the date.");
    return;
  }
  const std::string scenario = origin.value("scenario", "");
  std::string date = origin.value("date", "");
  boost::replace_first(date, "T", " ");
  boost::replace_first(date, "Z", " UTC");
  const std::string start =
      origin.value("is_merged", false) ? fmt::format("Merged on {} from shards that ran", date) : "Started on " + date;
  page.add_paragraph(fmt::format("Scenario: {}. {} with peerex {}.",
                                 scenario.empty() ? "no file; see Settings below" : scenario, start,
                                 origin.value("version", "")));
}

void add_settings_section(Scenario scenario, HtmlPage& page) {
  scenario.events.clear();
  if (scenario.station) scenario.station->remote_events.clear();
  page.add_heading("Settings");
  page.add_paragraph("Every key that is not listed has the value of the reference plant.");
  const std::shared_ptr<const GridProfile> profile = std::exchange(scenario.grid_profile, nullptr);
  if (profile) edit_stations(scenario.plant, [&](PlantConfig& plant) { plant.grid.profile_file = profile->file_name; });
  page.add_code(format_scenario(scenario));
  if (profile) page.add_paragraph("replay.toml holds the profile's rows as this run read them.");
}

void add_event_section(std::span<const EventSpan> spans, const PlantConfig& plant, TimeNs end_ns, HtmlPage& page) {
  if (spans.empty()) return;
  std::map<std::tuple<TimeNs, TimeNs, EventType, std::string>, std::vector<std::string>> groups;
  for (const auto& [event, interval] : spans) {
    auto [target, parameters] = describe_event(*event, plant);
    groups[{interval.start_ns, std::min(interval.end_ns, end_ns), event->type, std::move(parameters)}].push_back(
        std::move(target));
  }
  page.add_heading("Events");
  if (groups.size() > kMaxEventRowCount) {
    page.add_paragraph(
        fmt::format("The last {} of {} rows. replay.toml has every event.", kMaxEventRowCount, groups.size()));
    groups.erase(groups.begin(), std::prev(groups.end(), kMaxEventRowCount));
  }
  PageTable table{{"Start (ms)", "End (ms)", "Event", "Targets", "Parameters"}};
  for (const auto& [key, targets] : groups) {
    const auto& [start_ns, event_end_ns, type, parameters] = key;
    const std::string end_text = event_end_ns == end_ns ? "end of run" : fmt::to_string(to_ms(event_end_ns));
    table.rows.push_back({fmt::to_string(to_ms(start_ns)), has_duration(type) ? end_text : "",
                          std::string(get_name(type)), boost::join(targets, ", "), parameters});
  }
  page.add_table(table);
}

void add_terms_section(HtmlPage& page) {
  std::vector<std::pair<std::string_view, std::string_view>> promises;
  promises.reserve(kPromises.size());
  for (const Promise promise : kPromises)
    promises.emplace_back(get_name(promise), kPromiseMeanings[static_cast<std::size_t>(promise)]);
  page.add_heading("The promises");
  page.add_definitions(promises);
  page.add_heading("Terms and verdicts");
  page.add_definitions(kTermMeanings);
}

std::string format_identifier(std::string_view identifier) {
  const auto label = std::ranges::find(kMetricLabels, identifier, [](const auto& entry) { return entry.first; });
  if (label != kMetricLabels.end()) return std::string(label->second);
  std::string unit_text;
  for (const auto& [suffix, unit] : {std::pair<std::string_view, const char*>{"_mbit_s", "Mbit/s"},
                                     {"_pct", "%"},
                                     {"_pu", "pu"},
                                     {"_hz", "Hz"},
                                     {"_us", "µs"},
                                     {"_ms", "ms"},
                                     {"_s", "s"},
                                     {"_cycles", "cycles"}}) {
    if (!identifier.ends_with(suffix)) continue;
    identifier.remove_suffix(suffix.size());
    unit_text = fmt::format(" ({})", unit);
    break;
  }
  std::string words = boost::replace_all_copy(std::string(identifier), "_", " ");
  if (words.starts_with("max ")) words.replace(0, 3, "largest");
  if (!words.empty()) words[0] = static_cast<char>(std::toupper(static_cast<unsigned char>(words[0])));
  return words + unit_text;
}

}  // namespace peerex
