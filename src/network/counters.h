#pragma once

#include <array>
#include <bit>
#include <boost/container/deque.hpp>
#include <numeric>
#include <vector>

#include "network/port_model.h"
#include "network/transit_frame.h"

namespace peerex {

/// A drop by a switch's policer or shaper is counted on the port that sent the frame to that switch.
enum class DropReason : std::uint8_t { kQueueFull, kExpired, kPoliced, kMaxResidence, kFault };
constexpr auto get_enum_names(DropReason) {
  return make_names("queue_full", "expired", "policed", "max_residence", "fault");
}
inline constexpr std::size_t kDropReasonCount = get_enum_names(DropReason{}).size();

/// Histogram buckets over whole microseconds, with 2^SubdivisionBits buckets per power of two. The last is unbounded.
template <int SubdivisionBits>
struct LogarithmicBuckets {
  static constexpr std::size_t kCount = std::size_t{20} << SubdivisionBits;

  [[nodiscard]] static std::size_t get_index(TimeNs duration_ns) {
    const std::uint64_t duration_us = static_cast<std::uint64_t>(duration_ns) / kMicrosecond;
    const std::size_t shift = std::bit_width((duration_us >> SubdivisionBits) | 1) - 1;
    return std::min((shift << SubdivisionBits) + (duration_us >> shift), kCount - 1);
  }

  /// Returns the inclusive lower limit of a bucket.
  [[nodiscard]] static std::uint64_t get_lower_limit_us(std::size_t index) {
    const std::size_t shift = std::max<std::size_t>(index >> SubdivisionBits, 1) - 1;
    return (index - (shift << SubdivisionBits)) << shift;
  }
};
using QueueDelayBuckets = LogarithmicBuckets<0>;
using LatencyBuckets = LogarithmicBuckets<2>;

/// The totals of one traffic class on one port.
struct PortClassTotals {
  std::uint64_t frame_count = 0;
  std::uint64_t byte_count = 0;
  /// The deepest queue that a frame of the class joined, itself included.
  double max_backlog_bytes = 0;
  std::array<std::uint64_t, kDropReasonCount> drop_counts{};
  std::array<std::uint64_t, QueueDelayBuckets::kCount> queue_delay_histogram{};

  [[nodiscard]] std::uint64_t get_drop_count() const { return std::reduce(drop_counts.begin(), drop_counts.end()); }
};

/// The most first-transmission record traffic in any 100 ms on one port that also carries control frames.
struct SharedRecordPeak {
  static constexpr TimeNs kWindowNs = 100 * kMillisecond;

  std::int64_t byte_count = 0;
  PortId port = 0;
  TimeNs end_time_ns = 0;

  [[nodiscard]] double get_rate_mbit_s() const { return 8 * static_cast<double>(byte_count) / to_us(kWindowNs); }
};

/// Cumulative bytes by class at the multiples of interval_ns from time 0, on the links of switches, gateways and
/// archives. The interval doubles whenever the series is full.
struct LoadSeries {
  static constexpr std::size_t kMaxIntervalCount = 256;
  using ClassBytes = std::array<std::uint64_t, kTrafficClassCount>;

  TimeNs interval_ns = 10 * kMillisecond;
  std::vector<PortId> ports;
  /// Indexed by sample, then like `ports`.
  std::vector<std::vector<ClassBytes>> samples;

  [[nodiscard]] TimeNs get_next_sample_time() const { return static_cast<TimeNs>(samples.size()) * interval_ns; }
};

/// What one LAN has measured since its construction. Its size does not depend on the length of the run.
class LanCounters {
 public:
  using LatencyHistogram = std::array<std::uint64_t, LatencyBuckets::kCount>;

  LanCounters(const PlantConfig& plant, const FlowTable& flows, LanId lan);

  [[nodiscard]] const LanTopology& get_topology() const { return topology_; }
  [[nodiscard]] PortClassTotals get_port_totals(PortId port, TrafficClass traffic_class) const;
  /// Latencies run from the publish call to each delivery. Copies that the network made are excluded.
  [[nodiscard]] TimeNs get_max_flow_latency(FlowId flow) const { return max_latencies_ns_[flow]; }
  [[nodiscard]] TimeNs find_max_latency(TrafficClass traffic_class) const;
  [[nodiscard]] const LatencyHistogram& get_latency_histogram(TrafficClass traffic_class) const {
    return latency_histograms_[static_cast<std::size_t>(traffic_class)];
  }
  [[nodiscard]] const SharedRecordPeak& get_shared_record_peak() const { return shared_record_peak_; }
  [[nodiscard]] const LoadSeries& get_load_series() const { return load_series_; }

  /// `backlog_ns` is the transmission time of the queue's contents.
  void count_backlog(PortId port, const TransitFrame& frame, TimeNs backlog_ns) {
    TimeNs& max_backlog_ns = usages_[get_index(port, frame.traffic_class)].max_backlog_ns;
    max_backlog_ns = std::max(max_backlog_ns, backlog_ns);
  }

  void count_transmission(PortId port, const TransitFrame& frame, TimeNs start_ns) {
    const std::size_t index = get_index(port, frame.traffic_class);
    usages_[index].byte_count += frame.wire_bytes;
    ++queue_delay_counts_[QueueDelayBuckets::get_index(start_ns - frame.time_ns)][index];
    if (frame.traffic_class == TrafficClass::kRecord) count_record_transmission(port, frame, start_ns);
  }

  void count_delivery(const TransitFrame& frame, TimeNs arrival_time_ns) {
    if (frame.is_copy()) return;
    const TimeNs latency_ns = arrival_time_ns - frame.packet->publish_time_ns;
    ++latency_histograms_[frame.get_class_index()][LatencyBuckets::get_index(latency_ns)];
    max_latencies_ns_[frame.flow] = std::max(max_latencies_ns_[frame.flow], latency_ns);
  }

  void count_drop(PortId port, const TransitFrame& frame, DropReason reason);
  /// Appends the sample that is due at LoadSeries::get_next_sample_time().
  void sample_load();

 private:
  struct Usage {
    std::uint64_t byte_count = 0;
    TimeNs max_backlog_ns = 0;
  };
  struct RecordWindow {
    /// Start time and size of each transmission.
    boost::container::deque<std::pair<TimeNs, int>> transmissions;
    std::int64_t byte_count = 0;
  };

  /// Class-major, so that the counters of control traffic are contiguous.
  [[nodiscard]] std::size_t get_index(PortId port, TrafficClass traffic_class) const {
    return static_cast<std::size_t>(traffic_class) * port_count_ + port;
  }
  void count_record_transmission(PortId port, const TransitFrame& frame, TimeNs start_ns);

  const LanTopology& topology_;
  const FlowTable& flows_;
  PortId port_count_;
  std::vector<Usage> usages_;
  std::array<std::vector<std::uint64_t>, QueueDelayBuckets::kCount> queue_delay_counts_;
  std::vector<std::array<std::uint64_t, kDropReasonCount>> drop_counts_;
  std::vector<TimeNs> max_latencies_ns_;
  std::array<LatencyHistogram, kTrafficClassCount> latency_histograms_{};
  std::vector<RecordWindow> record_windows_;
  SharedRecordPeak shared_record_peak_;
  LoadSeries load_series_;
};

}  // namespace peerex
