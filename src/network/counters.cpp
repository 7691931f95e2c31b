#include "network/counters.h"

namespace peerex {

LanCounters::LanCounters(const PlantConfig& plant, const FlowTable& flows, LanId lan, const PortBundles& bundles,
                         std::span<Port> ports)
    : topology_(plant.topology[lan]),
      bundles_(bundles),
      ports_(ports),
      deadline_ns_(from_us(plant.timing.deadline_us)),
      short_latency_limit_ns_(std::min(deadline_ns_, kShortLatencyLimitNs - 1)),
      max_latencies_ns_(flows.size()),
      record_window_(get_port_count(topology_)) {
  const std::size_t port_count = get_port_count(topology_);
  for (TimeNs delay_ns = 0; delay_ns < kShortDelayLimitNs; delay_ns += kDelayResolutionNs)
    short_delay_buckets_[delay_ns / kDelayResolutionNs] = QueueDelayBuckets::get_index(delay_ns);
  down_ports_.resize(port_count);
  for (ClassCounters& counters : classes_) {
    if (&counters != &get_class(TrafficClass::kControl)) counters.usages.resize(ports.size());
    counters.drop_counts.resize(ports.size());
    counters.queue_delay_counts.resize(ports.size());
  }
  for (const FlowId flow : list_stream_flows(flows)) stream_classes_.push_back(flows[flow].traffic_class);
  const auto control_flow_count = std::ranges::count(stream_classes_, TrafficClass::kControl);
  earlier_maxima_.fill({std::vector<TimeNs>(control_flow_count), std::vector<double>(port_count)});
  const int unit_node_count = plant.layout.unit_count * plant.layout.get_nodes_per_unit();
  for (PortId port = 0; port < port_count; ++port) {
    const PortEnds ends = get_port_ends(topology_, port);
    if (ends.is_connected() && ends.link >= unit_node_count) load_series_.ports.push_back(port);
  }
}

void LanCounters::ClassCounters::add_counts(PortId port, const PortUsage& usage, PortClassTotals& totals) const {
  const auto add_elements = [](const auto& counts, auto& sums) {
    std::ranges::transform(counts, sums, sums.begin(), std::plus{});
  };
  add_elements(drop_counts[port], totals.drop_counts);
  add_elements(queue_delay_counts[port], totals.queue_delay_histogram);
  add_elements(usage.short_delay_counts, totals.queue_delay_histogram);
}

PortClassTotals LanCounters::get_port_totals(PortId port, TrafficClass traffic_class) const {
  PortClassTotals totals{.byte_count = get_byte_count(port, traffic_class),
                         .max_backlog_bytes = get_max_backlog_bytes(port, traffic_class)};
  get_class(traffic_class).add_counts(port, get_usage(*this, port, traffic_class), totals);
  if (const auto bundle_port = bundles_.find_bundle_port(port)) {
    get_class(traffic_class).add_counts(*bundle_port, get_usage(*this, *bundle_port, traffic_class), totals);
  }
  if (traffic_class == TrafficClass::kControl) {
    totals.max_backlog_bytes = std::max(
        {totals.max_backlog_bytes, earlier_maxima_[0].backlogs_bytes[port], earlier_maxima_[1].backlogs_bytes[port]});
  }
  totals.frame_count = std::reduce(totals.queue_delay_histogram.begin(), totals.queue_delay_histogram.end());
  return totals;
}

LanCounters::LatencyHistogram LanCounters::get_latency_histogram(TrafficClass traffic_class) const {
  const ClassCounters& counters = get_class(traffic_class);
  LatencyHistogram histogram = counters.latency_histogram;
  for (std::size_t latency_us = 0; latency_us < counters.short_latency_counts.size(); ++latency_us)
    histogram[LatencyBuckets::compute_index(latency_us)] += counters.short_latency_counts[latency_us];
  return histogram;
}

TimeNs LanCounters::find_max_latency(TrafficClass traffic_class) const {
  TimeNs max_latency_ns = 0;
  for (std::size_t stream = 0; stream < stream_classes_.size(); ++stream) {
    if (stream_classes_[stream] != traffic_class) continue;
    max_latency_ns = std::max(max_latency_ns, max_latencies_ns_[stream]);
    if (traffic_class != TrafficClass::kControl) continue;
    for (const ControlMaxima& maxima : earlier_maxima_) {
      max_latency_ns = std::max(max_latency_ns, maxima.latencies_ns[stream]);
    }
  }
  return max_latency_ns;
}

void LanCounters::add_recent_maxima(ControlMaxima& maxima) const {
  for (PortId port = 0; port < maxima.backlogs_bytes.size(); ++port) {
    maxima.backlogs_bytes[port] =
        std::max(maxima.backlogs_bytes[port], get_max_backlog_bytes(port, TrafficClass::kControl));
  }
  for (std::size_t stream = 0; stream < maxima.latencies_ns.size(); ++stream) {
    maxima.latencies_ns[stream] = std::max(maxima.latencies_ns[stream], max_latencies_ns_[stream]);
  }
}

ControlMaxima LanCounters::find_control_maxima(bool is_disturbed) const {
  ControlMaxima maxima = earlier_maxima_[is_disturbed ? 1 : 0];
  if (is_disturbed == is_disturbed_) add_recent_maxima(maxima);
  return maxima;
}

void LanCounters::set_disturbed(bool is_disturbed) {
  if (is_disturbed == std::exchange(is_disturbed_, is_disturbed)) return;
  add_recent_maxima(earlier_maxima_[is_disturbed ? 0 : 1]);
  for (PortId port = 0; port < ports_.size(); ++port) set_max_backlog(port, TrafficClass::kControl, 0);
  std::fill_n(max_latencies_ns_.begin(), earlier_maxima_.front().latencies_ns.size(), 0);
}

std::uint64_t LanCounters::get_byte_count(PortId port, TrafficClass traffic_class) const {
  const std::optional<PortId> bundle_port = bundles_.find_bundle_port(port);
  return get_usage(*this, port, traffic_class).byte_count +
         (bundle_port ? get_usage(*this, *bundle_port, traffic_class).byte_count : 0);
}

double LanCounters::get_max_backlog_bytes(PortId port, TrafficClass traffic_class) const {
  const double rate_mbit_s = topology_.devices[get_port_ends(topology_, port).link].rate_mbit_s;
  const TimeNs backlog_ns = std::max(get_max_backlog(port, traffic_class),
                                     get_max_backlog(bundles_.find_bundle_port(port).value_or(port), traffic_class));
  return static_cast<double>(backlog_ns) * rate_mbit_s / 8000;
}

void LanCounters::count_drop(PortId port, const FrameProperties& frame, DropReason reason, const ClassWaits& waits_ns) {
  ++get_class(frame.traffic_class).drop_counts[port][static_cast<std::size_t>(reason)];
  trace_frame(port, frame, {.kind = HopEventKind::kDropped, .drop_reason = reason, .waits_ns = waits_ns});
}

void LanCounters::count_cut_frame(PortId port, const FrameProperties& frame) {
  ++get_class(frame.traffic_class).drop_counts[port][static_cast<std::size_t>(DropReason::kFault)];
  trace_frame(port, frame, {.kind = HopEventKind::kCut});
}

void LanCounters::trace_frame(PortId port, const FrameProperties& frame, const HopEvent& event) {
  if (!is_tracing_ || frame.traffic_class != TrafficClass::kControl || frame.is_copy) return;
  for (auto [member, end] = bundles_.get_member_ports(port); member != end; ++member) {
    HopEvent& added = hop_events_.emplace_back(event);
    added.publish_time_ns = frame.publish_time_ns;
    added.stream = frame.stream;
    added.wire_bytes = frame.wire_bytes;
    added.port = member;
  }
}

void LanCounters::take_hop_events(std::vector<HopEvent>& events) {
  events.insert(events.end(), hop_events_.begin(), hop_events_.end());
  hop_events_.clear();
}

void LanCounters::sample_load() {
  auto& samples = load_series_.samples;
  auto& sample = samples.emplace_back(load_series_.ports.size());
  for (std::size_t index = 0; index < sample.size(); ++index) {
    for (std::size_t class_index = 0; class_index < kTrafficClassCount; ++class_index) {
      sample[index][class_index] = get_byte_count(load_series_.ports[index], kAllTrafficClasses[class_index]);
    }
  }
  if (samples.size() <= LoadSeries::kMaxIntervalCount) return;
  for (std::size_t index = 2; index < samples.size(); index += 2) samples[index / 2] = std::move(samples[index]);
  samples.resize(LoadSeries::kMaxIntervalCount / 2 + 1);
  load_series_.interval_ns *= 2;
}

void LanCounters::count_record_transmission(PortId port, const FrameProperties& frame, TimeNs start_ns) {
  if (frame.is_copy || frame.is_retransmission) return;
  for (auto [member, end] = bundles_.get_member_ports(port); member != end; ++member) {
    if (get_byte_count(member, TrafficClass::kControl) > 0)
      record_window_.add_transmission(member, frame.wire_bytes, start_ns);
  }
}

}  // namespace peerex
