#include "report/control_traces.h"

#include <fmt/format.h>

#include <numeric>
#include <sstream>

#include "config/plant_file.h"
#include "report/wording.h"

namespace peerex {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxSummarySettingCount = 6;
/// Times in a trace are nanoseconds that were converted to microseconds.
constexpr double kTimeToleranceUs = 1e-4;
constexpr std::array<std::pair<const char*, char>, kLanCount> kLanKeysAndLetters{{{"a", 'A'}, {"b", 'B'}}};

bool is_lost(const json& trace_or_path) { return trace_or_path.at("latency_us").is_null(); }

/// Returns whether the checker counted the message as a breach.
bool is_breach(const json& trace, const CheckResult& result) {
  const std::string receiver = trace.at("receiver");
  const TimeNs time_ns = from_us(trace.at("publish_time_us"));
  const auto is_listed = [&](const Violation& violation) {
    return violation.node == receiver && violation.clause == (is_lost(trace) ? "lost" : "late") &&
           violation.start_ns <= time_ns && time_ns < violation.end_ns;
  };
  // The list of violations is capped, and can omit the slowest message.
  const auto is_maximum = [&](const UnitAssessment& unit) {
    const Maximum& maximum = unit.metrics.max_control_latency_us;
    return !is_lost(trace) && maximum.time_ns == time_ns &&
           std::abs(maximum.value - trace.at("latency_us").get<double>()) < kTimeToleranceUs;
  };
  return std::ranges::any_of(result.units, is_maximum) ||
         std::ranges::any_of(result.get_promise(Promise::kDeadline).violations, is_listed);
}

double sum_waits_us(const json& hop) {
  const json& waits_us = hop.at("waited_behind_us");
  return std::accumulate(waits_us.begin(), waits_us.end(), 0.0,
                         [](double sum_us, const json& wait_us) { return sum_us + wait_us.get<double>(); });
}

double sum_hop_us(const json& hop) {
  return sum_waits_us(hop) + hop.at("shaper_us").get<double>() + hop.at("transmission_us").get<double>() +
         hop.at("fixed_delay_us").get<double>();
}

/// Returns the hop that lost the copy, or else the one that took longest.
const json& find_critical_hop(const json& path) {
  const auto& hops = path.at("hops").get_ref<const json::array_t&>();
  return is_lost(path) ? hops.back() : *std::ranges::max_element(hops, {}, sum_hop_us);
}

/// Returns the first late and the first lost trace that is a breach. The runtime has sorted them from the worst.
std::vector<json> select_traces(const StoredRun& run, const CheckResult& result) {
  if (result.get_promise(Promise::kDeadline).violation_count == 0) return {};
  std::vector<json> traces;
  for (json& trace : json::parse(run.read_details().summary).value("control_traces", json::array())) {
    if ((!traces.empty() && is_lost(traces.back()) == is_lost(trace)) || !is_breach(trace, result)) continue;
    for (json& path : trace.at("lans")) path["critical_port"] = json(find_critical_hop(path).at("port"));
    traces.push_back(std::move(trace));
  }
  return traces;
}

/// Returns "KEY = VALUE" for each setting that differs from the reference plant, with the machines' last.
std::vector<std::string> list_changed_settings(PlantConfig plant) {
  // report.json names each link and unit.
  plant.globs = {};
  std::vector<std::string> settings;
  std::istringstream lines(format_plant(plant));
  std::string section;
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with('[')) {
      section = line.substr(1, line.size() - 2);
    } else if (!line.empty() && section != "[switch]") {
      // network.topology = "custom" stands for the switches.
      settings.push_back(fmt::format("{}.{}", section, line));
    }
  }
  std::ranges::stable_partition(settings, [](const std::string& setting) {
    return std::ranges::none_of(std::array{"generator.", "regulator.", "governor.", "unit.", "grid."},
                                [&](const char* prefix) { return setting.starts_with(prefix); });
  });
  return settings;
}

std::string describe_settings(const PlantConfig& plant, std::size_t max_count) {
  const std::vector<std::string> settings = list_changed_settings(plant);
  if (settings.empty()) return "No setting differs from the reference plant";
  const std::size_t count = std::min(settings.size(), max_count);
  return fmt::format("Settings that differ from the reference plant: {}{}",
                     fmt::join(std::span(settings).first(count), ", "),
                     count < settings.size() ? fmt::format(" and {} more", settings.size() - count) : "");
}

/// Returns, for example, "6512.3 us of record frames, 410.0 us of control frames".
std::string describe_waits(const json& hop) {
  std::vector<std::pair<double, std::string>> waits;
  for (const auto& [name, wait_us] : hop.at("waited_behind_us").items()) waits.emplace_back(wait_us, name);
  std::ranges::sort(waits, std::greater{});
  std::string text;
  for (const auto& [wait_us, name] : waits) {
    text += fmt::format("{}{:.1f} us of {} frames", text.empty() ? "" : ", ", wait_us, name);
  }
  return text;
}

std::string describe_loss(const json& path) {
  const std::string reason = path.at("loss_reason");
  if (reason == "queue_full") return "its queue was full, with " + describe_waits(path.at("hops").back());
  if (reason == "expired") return "it was queued for longer than network.max_queue_time_ms";
  if (reason == "policed") return "the switch's policer found its flow above the contract";
  if (reason == "max_residence")
    return "the switch's shaper would have held it beyond network.control_max_residence_us";
  if (reason == "corrupted") return "link noise corrupted it";
  return reason == "link_down" ? "the link was down" : "link noise or a power loss discarded it";
}

/// Names the largest part of the hop's time.
std::string describe_delay(const json& hop) {
  const double shaper_us = hop.at("shaper_us");
  const double transmission_us = hop.at("transmission_us");
  const double fixed_us = hop.at("fixed_delay_us");
  const double largest_us = std::max({sum_waits_us(hop), shaper_us, transmission_us, fixed_us});
  if (largest_us == sum_waits_us(hop)) return "it waited behind " + describe_waits(hop);
  if (largest_us == shaper_us) return fmt::format("the switch's shaper held it for {:.1f} us", shaper_us);
  if (largest_us == transmission_us) return fmt::format("its transmission took {:.1f} us", transmission_us);
  return fmt::format("the link and its receiver have a fixed delay of {:.1f} us", fixed_us);
}

std::string describe_path(const json& path, char lan_letter) {
  const json& hop = find_critical_hop(path);
  const std::string port = fmt::format("port {} (link {}, {:g} Mbit/s)", hop.at("port").get<std::string>(),
                                       hop.at("link").get<std::string>(), hop.at("rate_mbit_s").get<double>());
  if (is_lost(path)) return fmt::format("LAN {}: lost at {}: {}", lan_letter, port, describe_loss(path));
  return fmt::format("LAN {}: {:.1f} us, of which {:.1f} us at {}: {}", lan_letter, path.at("latency_us").get<double>(),
                     sum_hop_us(hop), port, describe_delay(hop));
}

std::string describe_message(const json& trace) {
  return fmt::format(
      "{} control message: the {} from {} to {}, published at {:.3f} ms, {}", is_lost(trace) ? "First lost" : "Slowest",
      trace.at("topic").get<std::string>(), trace.at("sender").get<std::string>(),
      trace.at("receiver").get<std::string>(), trace.at("publish_time_us").get<double>() / 1000,
      is_lost(trace) ? "never arrived" : fmt::format("took {:.1f} us", trace.at("latency_us").get<double>()));
}

/// Returns, for example, "u01.s1>a.u01 4.1 us, a.u01>a.hall 5.3 us, a.hall>a.room lost".
std::string describe_route(const json& path) {
  std::vector<std::string> hops;
  for (const json& hop : path.at("hops")) {
    const bool is_loss = is_lost(path) && &hop == &path.at("hops").back();
    hops.push_back(fmt::format("{} {}", hop.at("port").get<std::string>(),
                               is_loss ? "lost" : fmt::format("{:.1f} us", sum_hop_us(hop))));
  }
  return fmt::to_string(fmt::join(hops, ", "));
}

PageTable make_hop_table(const json& path) {
  const auto format_time = [](double time_us) { return time_us == 0 ? "" : fmt::format("{:.1f}", time_us); };
  PageTable table{{"Port", "Link", "Mbit/s", "Waited behind", "Transmission (us)", "Fixed delay (us)", "Shaper (us)",
                   "Total (us)"}};
  double total_us = 0;
  const auto add_time_row = [&](const std::string& name, double time_us) {
    table.rows.emplace_back(table.headings.size(), TableCell(""));
    table.rows.back().front() = name;
    table.rows.back().back() = fmt::format("{:.1f}", time_us);
    total_us += time_us;
  };
  add_time_row("Sender's stack", path.at("sender_stack_us"));
  for (const json& hop : path.at("hops")) {
    const Severity severity = &hop == &find_critical_hop(path) ? Severity::kAlarm : Severity::kNormal;
    std::vector<TableCell>& row = table.rows.emplace_back();
    row = {{hop.at("port").get<std::string>(), severity},
           hop.at("link").get<std::string>(),
           fmt::format("{:g}", hop.at("rate_mbit_s").get<double>()),
           describe_waits(hop)};
    const bool is_loss = is_lost(path) && severity == Severity::kAlarm;
    for (const char* const key : {"transmission_us", "fixed_delay_us", "shaper_us"}) {
      row.emplace_back(is_loss ? "" : format_time(hop.at(key)));
    }
    row.emplace_back(is_loss ? "lost" : format_time(sum_hop_us(hop)), severity);
    total_us += sum_hop_us(hop);
  }
  if (is_lost(path)) return table;
  const double latency_us = path.at("latency_us");
  add_time_row("Source shaper, and waits below 20 us", std::max(latency_us - total_us, 0.0));
  add_time_row("Latency", latency_us);
  return table;
}

}  // namespace

void add_control_trace_members(const StoredRun& run, const CheckResult& result, nlohmann::ordered_json& report) {
  report.erase("control_traces");
  const std::vector<json> traces = select_traces(run, result);
  if (traces.empty()) return;
  report["worst_control_messages"] = json(traces);
  report["changed_settings"] = list_changed_settings(run.get_plant());
}

std::vector<std::string> describe_control_traces(const json& traces) {
  std::vector<std::string> lines;
  for (const json& trace : traces) {
    lines.push_back(describe_message(trace));
    for (const auto& [key, letter] : kLanKeysAndLetters) {
      const json& path = trace.at("lans").at(key);
      lines.insert(lines.end(), {"  " + describe_path(path, letter), "    " + describe_route(path)});
    }
  }
  return lines;
}

std::string format_control_traces(const StoredRun& run, const CheckResult& result) {
  std::string text;
  for (const std::string& line : describe_control_traces(select_traces(run, result)))
    text += make_printable(line) + "\n";
  if (!text.empty()) text += make_printable(describe_settings(run.get_plant(), kMaxSummarySettingCount)) + "\n";
  return text;
}

void add_control_trace_section(const StoredRun& run, const CheckResult& result, HtmlPage& page) {
  const std::vector<json> traces = select_traces(run, result);
  if (traces.empty()) return;
  page.add_heading("Where control messages were late or lost");
  page.add_paragraph(fmt::format("Each message is sent on both LANs, and one copy must arrive within {:g} us. {}.",
                                 run.get_plant().timing.deadline_us, describe_settings(run.get_plant(), SIZE_MAX)));
  for (const json& trace : traces) {
    page.begin_details(describe_message(trace), true, Severity::kAlarm);
    for (const auto& [key, letter] : kLanKeysAndLetters) {
      page.add_paragraph(describe_path(trace.at("lans").at(key), letter) + ".");
      page.add_table(make_hop_table(trace.at("lans").at(key)));
    }
    page.end_details();
  }
}

}  // namespace peerex
