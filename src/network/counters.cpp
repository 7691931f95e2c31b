#include "network/counters.h"

namespace peerex {

LanCounters::LanCounters(const PlantConfig& plant, const FlowTable& flows, LanId lan)
    : topology_(plant.topology[lan]),
      flows_(flows),
      max_latencies_ns_(flows.size()),
      record_windows_(get_port_count(topology_)) {
  const std::size_t port_count = get_port_count(topology_);
  for (ClassCounters& counters : classes_) {
    counters.usages.resize(port_count);
    counters.drop_counts.resize(port_count);
    for (auto& counts : counters.queue_delay_counts) counts.resize(port_count);
  }
  const int unit_node_count = plant.layout.unit_count * plant.layout.get_nodes_per_unit();
  for (PortId port = 0; port < port_count; ++port) {
    const PortEnds ends = get_port_ends(topology_, port);
    if (ends.is_connected() && ends.link >= unit_node_count) load_series_.ports.push_back(port);
  }
}

PortClassTotals LanCounters::get_port_totals(PortId port, TrafficClass traffic_class) const {
  const ClassCounters& counters = get_class(traffic_class);
  const double rate_mbit_s = topology_.devices[get_port_ends(topology_, port).link].rate_mbit_s;
  PortClassTotals totals{
      .byte_count = counters.usages[port].byte_count,
      .max_backlog_bytes = static_cast<double>(counters.usages[port].max_backlog_ns) * rate_mbit_s / 8000,
      .drop_counts = counters.drop_counts[port]};
  for (std::size_t bucket = 0; bucket < QueueDelayBuckets::kCount; ++bucket) {
    totals.queue_delay_histogram[bucket] = counters.queue_delay_counts[bucket][port];
    totals.frame_count += counters.queue_delay_counts[bucket][port];
  }
  return totals;
}

TimeNs LanCounters::find_max_latency(TrafficClass traffic_class) const {
  TimeNs max_latency_ns = 0;
  for (std::size_t flow = 0; flow < flows_.size(); ++flow) {
    if (flows_[flow].traffic_class == traffic_class) max_latency_ns = std::max(max_latency_ns, max_latencies_ns_[flow]);
  }
  return max_latency_ns;
}

void LanCounters::count_drop(PortId port, const TransitFrame& frame, DropReason reason) {
  ++get_class(frame.traffic_class).drop_counts[port][static_cast<std::size_t>(reason)];
}

void LanCounters::sample_load() {
  auto& samples = load_series_.samples;
  auto& sample = samples.emplace_back(load_series_.ports.size());
  for (std::size_t index = 0; index < sample.size(); ++index) {
    for (std::size_t class_index = 0; class_index < kTrafficClassCount; ++class_index) {
      sample[index][class_index] = classes_[class_index].usages[load_series_.ports[index]].byte_count;
    }
  }
  if (samples.size() <= LoadSeries::kMaxIntervalCount) return;
  for (std::size_t index = 2; index < samples.size(); index += 2) samples[index / 2] = std::move(samples[index]);
  samples.resize(LoadSeries::kMaxIntervalCount / 2 + 1);
  load_series_.interval_ns *= 2;
}

void LanCounters::count_record_transmission(PortId port, const TransitFrame& frame, TimeNs start_ns) {
  const bool carries_control = get_class(TrafficClass::kControl).usages[port].byte_count > 0;
  if (!carries_control || frame.is_copy || frame.packet->envelope.is_retransmission) return;
  RecordWindow& window = record_windows_[port];
  window.transmissions.emplace_back(start_ns, frame.wire_bytes);
  window.byte_count += frame.wire_bytes;
  while (window.transmissions.front().first <= start_ns - SharedRecordPeak::kWindowNs) {
    window.byte_count -= window.transmissions.front().second;
    window.transmissions.pop_front();
  }
  // The earliest of equal peaks is kept, whatever the order in which the ports are swept.
  const SharedRecordPeak& peak = shared_record_peak_;
  if (std::tie(window.byte_count, peak.end_time_ns, peak.port) > std::tie(peak.byte_count, start_ns, port)) {
    shared_record_peak_ = {window.byte_count, port, start_ns};
  }
}

}  // namespace peerex
