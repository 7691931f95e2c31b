#include "report/overview.h"

#include "core/parallel_tasks.h"
#include "core/state_archive.h"
#include "report/bus_voltage.h"

namespace peerex {
namespace {

constexpr std::uint32_t kOverviewFormatVersion = 1;
/// Half of them are in use after the width has doubled, and no chart has more than that.
constexpr std::int64_t kMaxOverviewBucketCount = 4 * kBucketCount;

const Overview::Unit& get_unit(const Overview& overview, UnitId unit) {
  static const Overview::Unit kEmpty;
  return overview.units.empty() ? kEmpty : overview.units[unit];
}

/// Merges `earlier_buckets` into the new ones, and then make_bucket(time_ns, row) for each later row of the unit.
template <typename Row, typename Bucket>
std::vector<Bucket> fill_buckets(const StoredRun& run, const Overview& earlier,
                                 const std::vector<Bucket>& earlier_buckets, UnitId unit, const Buckets& buckets,
                                 auto make_bucket) {
  std::vector<Bucket> result(buckets.get_count());
  const TimeInterval window = buckets.get_window();
  for (TimeNs time_ns = 0; const Bucket& bucket : earlier_buckets) {
    if (window.contains(time_ns)) result[buckets.get_index(time_ns)].merge(bucket);
    time_ns += earlier.bucket_width_ns;
  }
  visit_rows<Row>(
      run.get_history(), unit, {std::max(window.start_ns, earlier.end_ns), window.end_ns},
      [&](TimeNs time_ns, const Row& row) { result[buckets.get_index(time_ns)].merge(make_bucket(time_ns, row)); });
  return result;
}

}  // namespace

void VoltageBucket::merge(const VoltageBucket& later) {
  if (later.lowest.time_ns == kNever) return;
  if (lowest.time_ns == kNever || later.lowest.voltage_pu < lowest.voltage_pu) lowest = later.lowest;
  if (highest.time_ns == kNever || later.highest.voltage_pu > highest.voltage_pu) highest = later.highest;
}

void PowerBucket::merge(const PowerBucket& later) {
  std::ranges::transform(sums_pu, later.sums_pu, sums_pu.begin(), std::plus());
  row_count += later.row_count;
}

void LatencyBucket::merge(const LatencyBucket& later) {
  std::ranges::transform(maxima_ns, later.maxima_ns, maxima_ns.begin(), std::ranges::max);
  has_loss |= later.has_loss;
}

void GridBucket::merge(const GridBucket& later) {
  bus_voltage_pu.merge(later.bus_voltage_pu);
  frequency_hz.merge(later.frequency_hz);
}

std::vector<VoltageBucket> summarise_voltage(const StoredRun& run, const Overview& earlier, UnitId unit,
                                             const Buckets& buckets, std::span<const VoltageLimits> limits) {
  auto next_limits = limits.begin();
  return fill_buckets<MachineObservation>(
      run, earlier, get_unit(earlier, unit).voltages, unit, buckets, [&](TimeNs time_ns, const auto& row) {
        while (next_limits != limits.end() && next_limits->time_ns <= time_ns) ++next_limits;
        VoltageSample sample{time_ns, row.voltage_pu, row.twin_stopped != 0 ? kNoValue : row.twin_voltage_pu,
                             row.reference_pu};
        if (next_limits != limits.begin()) {
          sample.low_limit_pu = std::prev(next_limits)->low_pu;
          sample.high_limit_pu = std::prev(next_limits)->high_pu;
        }
        return VoltageBucket{sample, sample};
      });
}

std::vector<LatencyBucket> summarise_latency(const StoredRun& run, const Overview& earlier, UnitId unit,
                                             const Buckets& buckets) {
  return fill_buckets<DeliverySummary>(
      run, earlier, get_unit(earlier, unit).latencies, unit, buckets, [](TimeNs, const DeliverySummary& row) {
        return LatencyBucket{{row.max_latency_ns, row.max_lan_latency_ns[0], row.max_lan_latency_ns[1]},
                             row.delivered_count < row.expected_count};
      });
}

MachineSummary summarise_machine(const StoredRun& run, const Overview& earlier, UnitId unit, const Buckets& buckets) {
  MachineSummary summary = get_unit(earlier, unit).machine;
  summary.powers =
      fill_buckets<MachineObservation>(run, earlier, summary.powers, unit, buckets, [&](TimeNs, const auto& row) {
        summary.final_values = compute_terminal_values_pu(row.voltage_pu, row.active_power_pu, row.reactive_power_pu);
        for (std::size_t index = 0; index < summary.extremes.size(); ++index)
          summary.extremes[index].add_value(summary.final_values[index]);
        return PowerBucket{{row.active_power_pu, row.reactive_power_pu}, 1};
      });
  return summary;
}

std::vector<GridBucket> summarise_grid(const StoredRun& run, const Overview& earlier, const Buckets& buckets) {
  const TimeInterval window = buckets.get_window();
  BusVoltageReader bus(run, 0, {std::max(window.start_ns, earlier.end_ns), window.end_ns});
  GridSourceCursor grid(run.get_scenario());
  return fill_buckets<MachineObservation>(run, earlier, earlier.grid, 0, buckets, [&](TimeNs time_ns, const auto& row) {
    GridBucket bucket;
    if (const auto voltage_pu = bus.read_voltage_pu(time_ns, row)) bucket.bus_voltage_pu.add_value(*voltage_pu);
    bucket.frequency_hz.add_value(run.get_plant().frequency_hz * (1 + grid.read_source(time_ns).speed_deviation_pu));
    return bucket;
  });
}

Overview extend_overview(const StoredRun& run, const Overview& earlier, const CheckResult& result, int job_count) {
  Overview overview{result.duration_ns, std::max(earlier.bucket_width_ns, from_us(run.get_plant().timing.cycle_us)),
                    std::vector<Overview::Unit>(result.units.size())};
  while (overview.bucket_width_ns * kMaxOverviewBucketCount < overview.end_ns) overview.bucket_width_ns *= 2;
  const Buckets buckets({0, overview.end_ns}, overview.bucket_width_ns);
  run_parallel_tasks(overview.units.size(), job_count, [&](std::size_t unit) {
    overview.units[unit] = {summarise_voltage(run, earlier, unit, buckets, result.units[unit].voltage_limits),
                            summarise_latency(run, earlier, unit, buckets),
                            summarise_machine(run, earlier, unit, buckets)};
  });
  overview.grid = summarise_grid(run, earlier, buckets);
  return overview;
}

std::string encode_overview(const Overview& overview) {
  const StateBytes bytes = save_state_bytes(kOverviewFormatVersion, overview);
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

Overview decode_overview(std::string_view bytes, const Layout& layout) try {
  Overview overview;
  if (bytes.empty()) return overview;
  read_state_bytes(std::as_bytes(std::span(bytes)), [&](StateReader& archive) {
    archive.require_equal(kOverviewFormatVersion, "it has another format version");
    archive(overview);
    archive.require(std::ssize(overview.units) == (overview.end_ns > 0 ? layout.unit_count : 0) &&
                        overview.bucket_width_ns >= 0 && overview.bucket_width_ns <= overview.end_ns &&
                        overview.end_ns < kNever / kMaxOverviewBucketCount,
                    "its units or times do not fit the run");
  });
  return overview;
} catch (const StateError& error) {
  throw EvidenceError("the stored overview is invalid: {}", error.what());
}

}  // namespace peerex
