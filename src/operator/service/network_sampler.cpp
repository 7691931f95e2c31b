#include "operator/service/network_sampler.h"

#include "network/counters.h"

namespace peerex {
namespace {

/// Keeps the telemetry of two LANs within one control packet.
constexpr std::size_t kMaxPortCount = 256;

}  // namespace

nlohmann::json NetworkSampler::take_sample(const LanCounters& counters, TimeNs interval_ns) {
  const LanTopology& topology = counters.get_topology();
  const std::vector<PortId>& ports = counters.get_load_ports();
  previous_totals_.resize(std::min(ports.size(), kMaxPortCount));
  nlohmann::json rows = nlohmann::json::array();
  for (std::size_t index = 0; index < previous_totals_.size(); ++index) {
    nlohmann::json& row = rows.emplace_back();
    row["name"] = get_port_name(topology, ports[index]);
    row["rate_mbit_s"] = topology.devices[get_port_ends(topology, ports[index]).link].rate_mbit_s;
    std::uint64_t drop_count = 0;
    for (const TrafficClass traffic_class : kAllTrafficClasses) {
      const PortClassTotals totals = counters.get_port_totals(ports[index], traffic_class);
      const std::uint64_t byte_count =
          totals.byte_count -
          std::exchange(previous_totals_[index].byte_counts[get_class_index(traffic_class)], totals.byte_count);
      row["load_mbit_s"][get_name(traffic_class)] =
          std::round(1000 * 8 * static_cast<double>(byte_count) / to_us(interval_ns)) / 1000;
      drop_count += totals.get_drop_count();
    }
    row["drop_count"] = drop_count;
    row["recent_drop_count"] = drop_count - std::exchange(previous_totals_[index].drop_count, drop_count);
  }
  return {{"ports", std::move(rows)},
          {"recent_control_latency_us", sample_latency_us(counters)},
          {"max_control_latency_us", to_us(counters.find_max_latency(TrafficClass::kControl))}};
}

/// Returns an upper bound of the interval's largest control latency, or null if no control frame was delivered.
nlohmann::json NetworkSampler::sample_latency_us(const LanCounters& counters) {
  const LanCounters::LatencyHistogram& latencies = counters.get_latency_histogram(TrafficClass::kControl);
  auto previous = std::exchange(previous_latencies_, {latencies.begin(), latencies.end()});
  previous.resize(latencies.size());
  const double max_us = to_us(counters.find_max_latency(TrafficClass::kControl));
  if (latencies.back() != previous.back()) return max_us;
  for (std::size_t end = latencies.size() - 1; end > 0; --end) {
    if (latencies[end - 1] != previous[end - 1])
      return std::min(max_us, static_cast<double>(LatencyBuckets::get_lower_limit_us(end)));
  }
  return nullptr;
}

}  // namespace peerex
