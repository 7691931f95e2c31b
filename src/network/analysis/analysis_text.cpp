#include <fmt/format.h>

#include <map>

#include "network/analysis/analysis_output.h"

namespace peerex {
namespace {

/// The warning names only the ports that add the most delay; the JSON output marks all.
constexpr std::size_t kMaxWarningPortCount = 12;

/// A table in which names with identical cells share one row.
class GroupedTable {
 public:
  void add_row(const std::string& name, const std::string& cells) {
    const auto [entry, is_new] = row_indices_.try_emplace(cells, rows_.size());
    if (is_new) rows_.push_back({cells});
    rows_[entry->second].names.push_back(name);
  }

  [[nodiscard]] std::string format_rows(const std::string& name_heading, const std::string& cell_headings) const {
    std::vector<std::pair<std::string, std::string>> lines{{name_heading, cell_headings}};
    std::size_t width = name_heading.size();
    for (const auto& [cells, names] : rows_) {
      const std::string label = names.size() <= 2 ? fmt::format("{}", fmt::join(names, ", "))
                                                  : fmt::format("{} and {} more", names.front(), names.size() - 1);
      width = std::max(width, label.size());
      lines.emplace_back(label, cells);
    }
    std::string text;
    for (const auto& [label, cells] : lines) text += fmt::format("  {:{}}{}\n", label, width, cells);
    return text;
  }

 private:
  struct Row {
    std::string cells;
    std::vector<std::string> names;
  };
  std::vector<Row> rows_;
  std::map<std::string, std::size_t> row_indices_;
};

/// Rounds up, so that the printed figure is a bound too.
std::string format_bound(double value, int decimal_count, std::string_view unit) {
  if (value == kUnbounded) return "unbounded";
  const double scale = std::pow(10, decimal_count);
  return fmt::format("{:.{}f} {}", std::ceil(value * scale - 1e-6) / scale, decimal_count, unit);
}

std::string format_time_bound(double time_us) { return format_bound(time_us, 1, "µs"); }

/// Rounds down, so that the printed ratios fit too.
std::string format_duplicate_limits(const DuplicateLimits& limits) {
  return fmt::format("{:.2f} / {:.2f}", std::floor(100 * limits.one_link) / 100,
                     std::floor(100 * limits.all_links) / 100);
}

char get_lan_letter(LanId lan) { return lan == 0 ? 'A' : 'B'; }

std::string format_flow_table(const NetworkAnalysis& analysis, LanId lan) {
  struct TopicSummary {
    int flow_count = 0;
    double unscheduled_us = 0;
    const FlowAnalysis* worst_flow = nullptr;
  };
  std::map<Topic, TopicSummary> summaries;
  for (const FlowAnalysis& flow : analysis.lans[lan].flows) {
    TopicSummary& summary = summaries[analysis.flows[flow.flow].topic];
    summary.unscheduled_us = std::max(summary.unscheduled_us, flow.latency_us.unscheduled);
    if (summary.flow_count++ == 0 || flow.latency_us.scheduled > summary.worst_flow->latency_us.scheduled) {
      summary.worst_flow = &flow;
    }
  }
  const LanTopology& topology = analysis.plant.topology[lan];
  constexpr std::string_view kRowFormat = "  {:12}{:>6}{:>12}{:>13}  {}\n";
  std::string text = fmt::format(kRowFormat, "Topic", "Flows", "Scheduled", "Unscheduled", "Worst path");
  for (const auto& [topic, summary] : summaries) {
    std::string path = topology.devices[analysis.flows[summary.worst_flow->flow].source].name;
    for (const PortId port : summary.worst_flow->worst_path) {
      path += " > " + topology.devices[get_port_ends(topology, port).receiver].name;
    }
    text += fmt::format(kRowFormat, get_name(topic), summary.flow_count,
                        format_time_bound(summary.worst_flow->latency_us.scheduled),
                        format_time_bound(summary.unscheduled_us), path);
  }
  return text;
}

std::string format_port_table(const LanTopology& topology, const LanAnalysis& result) {
  GroupedTable table;
  for (PortId port = 0; port < result.ports.size(); ++port) {
    const PortEnds ends = get_port_ends(topology, port);
    if (!ends.is_connected()) continue;
    const PortAnalysis& row = result.ports[port];
    const bool has_control = row.control_flow_count > 0;
    table.add_row(
        get_port_name(topology, port),
        fmt::format("{:8g}{:10.1f}{:>11}{:>11}{:>13}", topology.devices[ends.link].rate_mbit_s,
                    fmt::join(row.utilisation_pct, ""), has_control ? format_time_bound(row.delay_us.scheduled) : "-",
                    has_control ? format_bound(row.backlog_bytes.scheduled, 0, "B") : "-",
                    has_control ? format_duplicate_limits(row.max_duplicate_ratio) : "-"));
  }
  return "  Utilisation in % (control: periodic load; other classes: the most that their contracts admit),\n"
         "  the scheduled delay and backlog of control frames, and the largest duplicate_ratio at which they fit\n"
         "  the port (with link_noise on this link / on every link of the LAN):\n" +
         table.format_rows(
             "Port", fmt::format("{:>8}{:>10}{:>11}{:>11}{:>13}", "Mbit/s",
                                 fmt::join(get_enum_names(TrafficClass{}), ""), "Delay", "Backlog", "Duplicates"));
}

std::string format_duration(double time_us) {
  return time_us < 1e6 ? format_bound(time_us / 1e3, 1, "ms") : format_bound(time_us / 1e6, 2, "s");
}

std::string format_background_table(const LanTopology& topology, const BackgroundEstimates& estimates) {
  constexpr std::string_view kRowFormat = "  {:12}{:>12}{:>12}  {}\n";
  std::string text = fmt::format(kRowFormat, "Task", "Estimate", "Limit", "Slowest port");
  for (std::size_t index = 0; index < estimates.size(); ++index) {
    const BackgroundEstimate& estimate = estimates[index];
    text += fmt::format(kRowFormat, get_name(static_cast<BackgroundTask>(index)), format_duration(estimate.time_us),
                        format_duration(estimate.limit_us),
                        estimate.port ? get_port_name(topology, *estimate.port) : "none: the sensors' rate");
  }
  return text;
}

std::string format_lan(const NetworkAnalysis& analysis, LanId lan) {
  const LanTopology& topology = analysis.plant.topology[lan];
  const LanAnalysis& result = analysis.lans[lan];
  const PortId bottleneck = result.bottleneck_port;
  GroupedTable impacts;
  for (const FailureImpact& impact : result.failure_impacts) {
    impacts.add_row(impact.name, fmt::format("{:15}{:7}", impact.control_flow_count, impact.unit_count));
  }
  return fmt::format(
      "LAN {}: scheduled bound {}, unscheduled bound {}\n  Bottleneck: port {} of link {}, delay "
      "{}\n\n{}\n{}\n{}\n{}\n",
      get_lan_letter(lan), format_time_bound(result.latency_us.scheduled),
      format_time_bound(result.latency_us.unscheduled), get_port_name(topology, bottleneck),
      topology.devices[get_port_ends(topology, bottleneck).link].link_name,
      format_time_bound(result.ports[bottleneck].delay_us.scheduled), format_flow_table(analysis, lan),
      format_background_table(topology, result.background), format_port_table(topology, result),
      impacts.format_rows("Single points of failure of this LAN", "  Control flows  Units"));
}

std::string describe_late_port(const LanTopology& topology, PortId port, const PortAnalysis& result) {
  const Device& link = topology.devices[get_port_ends(topology, port).link];
  return fmt::format("  link {} ({}, {:g} Mbit/s, {:.0f}% control): queueing {}, fixed delay {}\n", link.link_name,
                     get_port_name(topology, port), link.rate_mbit_s, result.utilisation_pct.front(),
                     format_time_bound(result.delay_us.scheduled), format_time_bound(result.fixed_delay_us));
}

std::string describe_late_flows(const NetworkAnalysis& analysis, LanId lan) {
  const LanAnalysis& result = analysis.lans[lan];
  const TimingConfig& timing = analysis.plant.timing;
  int late_flow_count = 0;
  int late_command_count = 0;
  double command_bound_us = 0;
  for (const FlowAnalysis& flow : result.flows) {
    if (flow.latency_us.scheduled > timing.deadline_us) {
      ++late_flow_count;
    } else if (flow.is_late()) {
      ++late_command_count;
      command_bound_us = std::max(command_bound_us, flow.latency_us.scheduled);
    }
  }
  std::string text;
  if (late_command_count > 0) {
    text = fmt::format(
        "LAN {}: the scheduled bound ({}) of {} command flows exceeds the {:g} µs until the bridges latch, which is "
        "timing.cycle_us less deadline_us, the three execution times and twice clock_error_us{}",
        get_lan_letter(lan), format_time_bound(command_bound_us), late_command_count, compute_command_window_us(timing),
        late_flow_count > 0 ? "\n" : "");
  }
  if (late_flow_count == 0) return text;
  return text + fmt::format("LAN {}: the scheduled bound ({}) exceeds the {:g} µs deadline for {} of {} control flows",
                            get_lan_letter(lan), format_time_bound(result.latency_us.scheduled), timing.deadline_us,
                            late_flow_count, result.flows.size());
}

std::string format_lan_warning(const NetworkAnalysis& analysis, LanId lan) {
  const LanAnalysis& result = analysis.lans[lan];
  std::vector<PortId> late_ports;
  for (PortId port = 0; port < result.ports.size(); ++port) {
    if (result.ports[port].is_on_late_path) late_ports.push_back(port);
  }
  if (late_ports.empty()) return "";
  std::ranges::stable_sort(late_ports, std::greater{}, [&](PortId port) {
    const PortAnalysis& row = result.ports[port];
    return std::pair(std::round(row.delay_us.scheduled + row.fixed_delay_us), row.utilisation_pct.front());
  });

  std::string text = describe_late_flows(analysis, lan) + ", on these links:\n";
  for (const PortId port : std::span(late_ports).first(std::min(late_ports.size(), kMaxWarningPortCount))) {
    text += describe_late_port(analysis.plant.topology[lan], port, result.ports[port]);
  }
  if (late_ports.size() > kMaxWarningPortCount) {
    text += fmt::format("  and {} more ports, none slower; `peerex analyze --json` marks each with on_late_path\n",
                        late_ports.size() - kMaxWarningPortCount);
  }
  return text;
}

std::string describe_background_cause(const NetworkAnalysis& analysis, LanId lan, const BackgroundEstimate& estimate) {
  if (!estimate.port) {
    return fmt::format(
        "each sensor uploads only {:.2f} Mbit/s, because of recorder.dump_rate_mbit_s, network.max_payload_bytes, "
        "timing.cycle_us or the round trip to an archive",
        estimate.spare_rate_mbit_s);
  }
  const LanTopology& topology = analysis.plant.topology[lan];
  const Device& link = topology.devices[get_port_ends(topology, *estimate.port).link];
  const PortAnalysis& port = analysis.lans[lan].ports[*estimate.port];
  const double control_mbit_s = link.rate_mbit_s * port.utilisation_pct.front() / 100;
  return fmt::format(
      "link {} ({}, {:g} Mbit/s, fixed delay {}, queues of {} B): control takes {:.1f} Mbit/s and other higher classes "
      "{:.1f}, which leaves {:.1f}",
      link.link_name, get_port_name(topology, *estimate.port), link.rate_mbit_s, format_time_bound(port.fixed_delay_us),
      analysis.plant.network.queue_capacity_bytes, control_mbit_s,
      std::max(link.rate_mbit_s - control_mbit_s - estimate.spare_rate_mbit_s, 0.0), estimate.spare_rate_mbit_s);
}

std::string format_background_warning(const NetworkAnalysis& analysis, LanId lan) {
  constexpr std::array<std::string_view, std::tuple_size_v<BackgroundEstimates>> kDescriptions{
      "setpoints can time out: one message of each setpoint flow",
      "healthy nodes can be declared dead: one status message and heartbeat of each node",
      "a cold start can fail: the discovery of all nodes", "the dump does not fit: one record of each sensor"};
  std::string text;
  for (std::size_t index = 0; index < kDescriptions.size(); ++index) {
    const BackgroundEstimate& estimate = analysis.lans[lan].background[index];
    if (estimate.is_within_limit()) continue;
    text += fmt::format(
        "LAN {}: {} {}, and the limit is {}:\n  {}\n", get_lan_letter(lan), kDescriptions[index],
        estimate.time_us == kUnbounded ? "may never get through" : "can take " + format_duration(estimate.time_us),
        format_duration(estimate.limit_us), describe_background_cause(analysis, lan, estimate));
    if (static_cast<BackgroundTask>(index) == BackgroundTask::kDump && estimate.port &&
        analysis.plant.network.shaping) {
      text.insert(text.size() - 1,
                  fmt::format("; recorder.dump_rate_mbit_s is {:g}", analysis.plant.recorder.dump_rate_mbit_s));
    }
    constexpr double kSlowSyncUs = 50'000;
    if (static_cast<BackgroundTask>(index) == BackgroundTask::kDump && analysis.plant.timing.disk_sync_us > kSlowSyncUs)
      text += "  that includes four syncs of timing.disk_sync_us each\n";
  }
  return text;
}

}  // namespace

std::string format_analysis_warning(const NetworkAnalysis& analysis) {
  return format_lan_warning(analysis, 0) + format_lan_warning(analysis, 1) + format_background_warning(analysis, 0) +
         format_background_warning(analysis, 1);
}

std::string format_analysis(const NetworkAnalysis& analysis) {
  std::string text = format_lan(analysis, 0) + format_lan(analysis, 1) + "Single points of failure with both LANs:";
  GroupedTable points;
  for (const auto& [name, reason] : analysis.single_points_of_failure) points.add_row(name, "  " + reason);
  text += analysis.single_points_of_failure.empty() ? " none\n" : "\n" + points.format_rows("Name", "  Reason");
  if (!analysis.is_accepted()) return text + "\n" + format_analysis_warning(analysis);
  return text + fmt::format(
                    "\nEach LAN by itself meets the {:g} µs deadline: the scheduled bound is {}.\n"
                    "It also has the capacity for setpoints, liveliness, a cold start and the dump.\n",
                    analysis.plant.timing.deadline_us, format_time_bound(analysis.get_latency_bound_us()));
}

}  // namespace peerex
