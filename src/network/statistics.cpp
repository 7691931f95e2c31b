#include "network/statistics.h"

#include <nlohmann/json.hpp>
#include <numeric>

#include "network/counters.h"

namespace peerex {
namespace {

using nlohmann::json;

/// The load series has only this many ports, those with the most traffic.
constexpr std::size_t kMaxLoadPortCount = 8;

template <typename Buckets>
json list_lower_limits() {
  json limits_us = json::array();
  for (std::size_t index = 0; index < Buckets::kCount; ++index) limits_us.push_back(Buckets::get_lower_limit_us(index));
  return limits_us;
}

json trim_histogram(std::span<const std::uint64_t> counts) {
  while (!counts.empty() && counts.back() == 0) counts = counts.first(counts.size() - 1);
  return std::vector(counts.begin(), counts.end());
}

/// Omits the thousands of rows of unit nodes' links on which no frame waited or was dropped.
json make_port_rows(const LanCounters& counters) {
  json rows = json::array();
  for (PortId port = 0; port < get_port_count(counters.get_topology()); ++port) {
    for (const TrafficClass traffic_class : kAllTrafficClasses) {
      const PortClassTotals totals = counters.get_port_totals(port, traffic_class);
      const bool has_queued = totals.frame_count > totals.queue_delay_histogram.front();
      const bool is_shared_link = std::ranges::binary_search(counters.get_load_ports(), port);
      if (!has_queued && totals.get_drop_count() == 0 && !(is_shared_link && totals.frame_count > 0)) continue;
      json& row = rows.emplace_back();
      row["port"] = get_port_name(counters.get_topology(), port);
      row["class"] = get_name(traffic_class);
      row["frame_count"] = totals.frame_count;
      row["byte_count"] = totals.byte_count;
      row["max_backlog_bytes"] = std::llround(totals.max_backlog_bytes);
      row["queue_delay_histogram"] = trim_histogram(totals.queue_delay_histogram);
      row["drop_count"] = totals.get_drop_count();
      for (std::size_t reason = 0; reason < kDropReasonCount; ++reason) {
        if (totals.drop_counts[reason] == 0) continue;
        row["drops"][get_name(static_cast<DropReason>(reason))] = totals.drop_counts[reason];
      }
    }
  }
  return rows;
}

json make_class_summary(const LanCounters& counters, TrafficClass traffic_class) {
  std::uint64_t transmission_count = 0;
  std::uint64_t drop_count = 0;
  for (PortId port = 0; port < get_port_count(counters.get_topology()); ++port) {
    const PortClassTotals totals = counters.get_port_totals(port, traffic_class);
    transmission_count += totals.frame_count;
    drop_count += totals.get_drop_count();
  }
  const auto histogram = counters.get_latency_histogram(traffic_class);
  return {{"transmission_count", transmission_count},
          {"delivery_count", std::reduce(histogram.begin(), histogram.end())},
          {"drop_count", drop_count},
          {"max_latency_us", to_us(counters.find_max_latency(traffic_class))},
          {"latency_histogram", trim_histogram(histogram)}};
}

json make_port_load(const LanCounters& counters, const LoadSeries& series, std::size_t port_index) {
  const LanTopology& topology = counters.get_topology();
  const PortId port = series.ports[port_index];
  json load{{"port", get_port_name(topology, port)},
            {"rate_mbit_s", topology.devices[get_port_ends(topology, port).link].rate_mbit_s}};
  for (std::size_t class_index = 0; class_index < kTrafficClassCount; ++class_index) {
    std::vector<double> rates_mbit_s;
    for (std::size_t sample = 1; sample < series.samples.size(); ++sample) {
      const std::uint64_t byte_count =
          series.samples[sample][port_index][class_index] - series.samples[sample - 1][port_index][class_index];
      rates_mbit_s.push_back(std::round(100 * 8 * static_cast<double>(byte_count) / to_us(series.interval_ns)) / 100);
    }
    load["mbit_s"][get_name(kAllTrafficClasses[class_index])] = rates_mbit_s;
  }
  return load;
}

json make_load_series(const LanCounters& counters) {
  const LoadSeries& series = counters.get_load_series();
  std::vector<std::size_t> port_indices(series.samples.empty() ? 0 : series.ports.size());
  std::iota(port_indices.begin(), port_indices.end(), 0);
  std::ranges::stable_sort(port_indices, std::greater{}, [&](std::size_t index) {
    return std::reduce(series.samples.back()[index].begin(), series.samples.back()[index].end());
  });
  port_indices.resize(std::min(port_indices.size(), kMaxLoadPortCount));
  json ports = json::array();
  for (const std::size_t index : port_indices) ports.push_back(make_port_load(counters, series, index));
  return {{"interval_ms", to_ms(series.interval_ns)}, {"ports", ports}};
}

}  // namespace

json make_lan_statistics(const Lan& lan) {
  const LanCounters& counters = lan.get_counters();
  const SharedRecordPeak& peak = counters.get_shared_record_peak();
  json statistics{{"max_control_latency_us", to_us(counters.find_max_latency(TrafficClass::kControl))},
                  {"peak_shared_record_mbit_s", peak.get_rate_mbit_s()},
                  {"latency_bucket_lower_us", list_lower_limits<LatencyBuckets>()},
                  {"queue_delay_bucket_lower_us", list_lower_limits<QueueDelayBuckets>()},
                  {"ports", make_port_rows(counters)},
                  {"load", make_load_series(counters)}};
  if (peak.byte_count > 0) {
    statistics["peak_shared_record_port"] = get_port_name(counters.get_topology(), peak.port);
    statistics["peak_shared_record_time_us"] = to_us(peak.end_time_ns);
  }
  for (const TrafficClass traffic_class : kAllTrafficClasses) {
    statistics["classes"][get_name(traffic_class)] = make_class_summary(counters, traffic_class);
  }
  return statistics;
}

}  // namespace peerex
