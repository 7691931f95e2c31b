#pragma once

#include <cmath>

#include "checker/result.h"
#include "config/ratings.h"
#include "report/buckets.h"

// The minima, maxima and sums that the charts show for each bucket of plant time. A long run keeps them for the rows
// that retention deletes, so that its report still charts all of it.

namespace peerex {

struct ValueRange {
  double minimum = HUGE_VAL;
  double maximum = -HUGE_VAL;

  void add_value(double value) { merge({value, value}); }
  void merge(const ValueRange& other) {
    minimum = std::min(minimum, other.minimum);
    maximum = std::max(maximum, other.maximum);
  }
};

struct VoltageSample {
  /// kNever for the sample of an empty bucket.
  TimeNs time_ns = kNever;
  double voltage_pu = 0;
  double twin_voltage_pu = 0;
  double reference_pu = 0;
  double low_limit_pu = kNoValue;
  double high_limit_pu = kNoValue;
};

struct VoltageBucket {
  VoltageSample lowest;
  VoltageSample highest;

  void merge(const VoltageBucket& later);
};

struct PowerBucket {
  /// Of active and of reactive power.
  std::array<double, 2> sums_pu{};
  double row_count = 0;

  void merge(const PowerBucket& later);
};

struct LatencyBucket {
  /// To the first copy, and on each LAN; 0 if nothing arrived.
  std::array<std::uint32_t, 3> maxima_ns{};
  std::uint32_t has_loss = 0;

  void merge(const LatencyBucket& later);
};

struct GridBucket {
  ValueRange bus_voltage_pu;
  ValueRange frequency_hz;

  void merge(const GridBucket& later);
};

/// In pu.
struct MachineSummary {
  std::array<ValueRange, kTerminalQuantityCount> extremes;
  TerminalValues final_values{};
  std::vector<PowerBucket> powers;
};

/// Summarises the plant time from 0 to end_ns. Its size is bounded.
struct Overview {
  struct Unit {
    std::vector<VoltageBucket> voltages;
    std::vector<LatencyBucket> latencies;
    MachineSummary machine;
  };

  TimeNs end_ns = 0;
  TimeNs bucket_width_ns = 0;
  /// Empty if end_ns is 0.
  std::vector<Unit> units;
  std::vector<GridBucket> grid;

  /// Returns the time that this overview and the rows of `run` cover together.
  [[nodiscard]] TimeInterval get_window(const StoredRun& run) const {
    return {end_ns > 0 ? 0 : run.get_window().start_ns, run.get_window().end_ns};
  }
};

// These functions take the time before earlier.end_ns from `earlier`, and the rest from the rows of `run`.

[[nodiscard]] std::vector<VoltageBucket> summarise_voltage(const StoredRun& run, const Overview& earlier, UnitId unit,
                                                           const Buckets& buckets,
                                                           std::span<const VoltageLimits> limits);
[[nodiscard]] std::vector<LatencyBucket> summarise_latency(const StoredRun& run, const Overview& earlier, UnitId unit,
                                                           const Buckets& buckets);
[[nodiscard]] MachineSummary summarise_machine(const StoredRun& run, const Overview& earlier, UnitId unit,
                                               const Buckets& buckets);
[[nodiscard]] std::vector<GridBucket> summarise_grid(const StoredRun& run, const Overview& earlier,
                                                     const Buckets& buckets);
/// Returns the overview up to the end of `result`, which is the check of those rows.
[[nodiscard]] Overview extend_overview(const StoredRun& run, const Overview& earlier, const CheckResult& result,
                                       int job_count);

[[nodiscard]] std::string encode_overview(const Overview& overview);
/// Empty `bytes` give an empty overview. Throws EvidenceError.
[[nodiscard]] Overview decode_overview(std::string_view bytes, const Layout& layout);
[[nodiscard]] inline Overview read_overview(const StoredRun& run) {
  return decode_overview(run.read_overview(), run.get_layout());
}

}  // namespace peerex
