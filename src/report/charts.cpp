#include "report/charts.h"

#include "checker/station_evidence.h"
#include "config/schedule.h"
#include "core/parallel_tasks.h"
#include "report/buckets.h"

namespace peerex {

Chart make_voltage_chart(const StoredRun& run, const CheckResult& result, UnitId unit, TimeInterval window) {
  const double rated_kv = run.get_plant().units[unit].generator.rated_voltage_kv;
  Chart chart{.title = get_unit_name(unit) + ": terminal voltage" +
                       (rated_kv > 0 ? fmt::format(" (1 pu = {:g} kV)", rated_kv) : ""),
              .y_label = "pu",
              .series = {{"voltage"},
                         {"twin", {}, true},
                         {"reference", {}, true},
                         {"lower limit", {}, true, true},
                         {"upper limit", {}, true, true}}};
  const std::vector<VoltageLimits>& limits = result.units[unit].voltage_limits;
  const Buckets buckets(run, window, kBucketCount);
  std::optional<std::size_t> bucket;
  // The rows of the bucket's lowest and highest voltage.
  std::array<Timed<MachineObservation>, 2> extremes;
  const auto add_extremes = [&] {
    if (!bucket) return;
    std::ranges::sort(extremes, {}, &Timed<MachineObservation>::time_ns);
    for (const auto& [time_ns, row] : std::span(extremes).first(extremes[0].time_ns == extremes[1].time_ns ? 1 : 2)) {
      chart.x_values.push_back(to_ms(time_ns));
      chart.series[0].values.push_back(row.voltage_pu);
      chart.series[1].values.push_back(row.twin_stopped != 0 ? kNoValue : row.twin_voltage_pu);
      chart.series[2].values.push_back(row.reference_pu);
      const auto next = std::ranges::upper_bound(limits, time_ns, {}, &VoltageLimits::time_ns);
      chart.series[3].values.push_back(next == limits.begin() ? kNoValue : std::prev(next)->low_pu);
      chart.series[4].values.push_back(next == limits.begin() ? kNoValue : std::prev(next)->high_pu);
    }
  };
  visit_rows<MachineObservation>(run.get_history(), unit, window, [&](TimeNs time_ns, const MachineObservation& row) {
    if (bucket != buckets.get_index(time_ns)) {
      add_extremes();
      bucket = buckets.get_index(time_ns);
      extremes.fill({time_ns, row});
    }
    if (row.voltage_pu < extremes[0].row.voltage_pu) extremes[0] = {time_ns, row};
    if (row.voltage_pu > extremes[1].row.voltage_pu) extremes[1] = {time_ns, row};
  });
  add_extremes();
  return chart;
}

Chart make_latency_chart(const StoredRun& run, std::span<const UnitId> units, TimeInterval window, int job_count) {
  const Buckets buckets(run, window, 2 * kBucketCount);
  const std::vector<double> empty = buckets.make_empty_values();
  Chart chart{.title = fmt::format("Worst control latency (deadline {} us)", run.get_plant().timing.deadline_us),
              .y_label = "us",
              .x_values = buckets.make_times_ms(0),
              .series = {{"first copy", empty}, {"LAN A", empty, true}, {"LAN B", empty, true}}};
  std::vector unit_series(units.size(), chart.series);
  std::vector unit_losses(units.size(), std::vector<bool>(buckets.get_count()));
  run_parallel_tasks(units.size(), job_count, [&](std::size_t index) {
    visit_rows<DeliverySummary>(
        run.get_history(), units[index], window, [&](TimeNs time_ns, const DeliverySummary& row) {
          const std::array latencies_ns{row.max_latency_ns, row.max_lan_latency_ns[0], row.max_lan_latency_ns[1]};
          const std::size_t bucket = buckets.get_index(time_ns);
          if (row.delivered_count < row.expected_count) unit_losses[index][bucket] = true;
          for (std::size_t series = 0; series < latencies_ns.size(); ++series) {
            double& maximum_us = unit_series[index][series].values[bucket];
            if (latencies_ns[series] > 0 && !(maximum_us >= to_us(latencies_ns[series])))
              maximum_us = to_us(latencies_ns[series]);
          }
        });
  });
  for (const std::vector<ChartSeries>& series : unit_series) {
    for (std::size_t index = 0; index < series.size(); ++index) {
      std::vector<double>& total = chart.series[index].values;
      std::ranges::transform(total, series[index].values, total.begin(),
                             [](double left, double right) { return std::fmax(left, right); });
    }
  }
  IntervalSet losses;
  for (std::size_t bucket = 0; bucket < buckets.get_count(); ++bucket) {
    if (std::ranges::any_of(unit_losses, [&](const std::vector<bool>& has_loss) { return has_loss[bucket]; }))
      losses.add({buckets.get_start_ns(bucket), buckets.get_start_ns(bucket + 1)});
  }
  for (const TimeInterval& loss : losses)
    chart.bands.push_back({to_ms(loss.start_ns), to_ms(loss.end_ns), Severity::kWarning});
  chart.add_limit("deadline", run.get_plant().timing.deadline_us);
  return chart;
}

Chart make_command_chart(const StoredRun& run, UnitId unit, NodeId highlighted_node, TimeInterval window) {
  const Layout& layout = run.get_layout();
  const auto controllers = get_role_nodes(layout, NodeRole::kController, unit);
  // Each bucket is centred on an instant at which the controllers publish.
  const auto [cycle_ns, latch_offset_ns, execution_ns] = get_node_schedule(run.get_plant(), controllers.front());
  window.start_ns -= floor_mod(window.start_ns + cycle_ns / 2 - latch_offset_ns - execution_ns, cycle_ns);
  const Buckets buckets(run, window, kBucketCount);
  Chart chart{.title = get_unit_name(unit) + ": commands",
              .y_label = "cos(firing angle)",
              .x_values = buckets.make_times_ms(cycle_ns / 2)};
  ChartSeries highlighted{.values = buckets.make_empty_values(), .is_dashed = true};
  for (const NodeId node : controllers) {
    ChartSeries& series =
        chart.series.emplace_back(ChartSeries{layout.get_node_name(node), buckets.make_empty_values()});
    visit_rows<ControllerObservation>(run.get_history(), node, window,
                                      [&](TimeNs time_ns, const ControllerObservation& row) {
                                        if (row.command_published != 0) {
                                          series.values[buckets.get_index(time_ns)] = row.command;
                                        } else if (node == highlighted_node && row.peer_mask != 0) {
                                          highlighted.name = series.name + " joining";
                                          highlighted.values[buckets.get_index(time_ns)] = row.command;
                                        }
                                      });
  }
  if (layout.get_unit(highlighted_node) == unit && layout.get_role(highlighted_node) == NodeRole::kBridge) {
    highlighted.name = layout.get_node_name(highlighted_node) + " applied";
    visit_rows<Firing>(run.get_history(), highlighted_node, window, [&](TimeNs time_ns, const Firing& row) {
      if (row.has_command()) highlighted.values[buckets.get_index(time_ns)] = row.command;
    });
  }
  if (!highlighted.name.empty()) chart.series.push_back(std::move(highlighted));
  return chart;
}

std::vector<TimelineRow> make_state_rows(const StoredRun& run, UnitId unit, TimeInterval window) {
  const TimeNs cycle_ns = from_us(run.get_plant().timing.cycle_us);
  std::vector<TimelineRow> rows;
  for (const NodeId node : get_role_nodes(run.get_layout(), NodeRole::kController, unit)) {
    std::vector<ChartBand>& bands = rows.emplace_back(TimelineRow{run.get_layout().get_node_name(node)}).bands;
    visit_rows<ControllerObservation>(run.get_history(), node, window, [&](TimeNs time_ns, const auto& row) {
      const Severity severity = row.command_published != 0 ? Severity::kNormal : Severity::kWarning;
      if (bands.empty() || bands.back().severity != severity || bands.back().end < to_ms(time_ns - cycle_ns / 2)) {
        bands.push_back({to_ms(time_ns), 0, severity});
      }
      bands.back().end = to_ms(time_ns + cycle_ns);
    });
  }
  return rows;
}

}  // namespace peerex
