#pragma once

#include <nlohmann/json.hpp>

#include "core/identifiers.h"
#include "core/time.h"

namespace peerex {

class LanCounters;

/// Turns one LAN's cumulative counters into the loads and latencies of the interval since the previous sample.
class NetworkSampler {
 public:
  /// Covers the links of switches, gateways and archives. Requires interval_ns > 0.
  [[nodiscard]] nlohmann::json take_sample(const LanCounters& counters, TimeNs interval_ns);

 private:
  struct PortTotals {
    std::array<std::uint64_t, kTrafficClassCount> byte_counts{};
    std::uint64_t drop_count = 0;
  };

  [[nodiscard]] nlohmann::json sample_latency_us(const LanCounters& counters);

  /// Indexed like LoadSeries::ports.
  std::vector<PortTotals> previous_totals_;
  std::vector<std::uint64_t> previous_latencies_;
};

}  // namespace peerex
