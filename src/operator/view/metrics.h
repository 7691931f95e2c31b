#pragma once

#include <nlohmann/json.hpp>

#include "core/setpoint.h"
#include "core/time.h"

namespace peerex {

/// The results of the setpoint requests that one gateway process received from outside.
struct SetpointStatistics {
  static constexpr std::array kLatencyLimitsMs{5, 6, 7, 8, 9, 10, 12, 15, 20, 50, 100};

  std::array<std::uint64_t, get_enum_names(SetpointResult{}).size()> result_counts{};
  /// Acknowledgements within each of kLatencyLimitsMs.
  std::array<std::uint64_t, kLatencyLimitsMs.size()> latency_counts{};
  TimeNs total_latency_ns = 0;

  void add_result(SetpointResult result, TimeNs latency_ns);
};

/// Returns the Prometheus text format of the API's `status` and `network` documents. `network` may be null.
[[nodiscard]] std::string format_prometheus_metrics(const nlohmann::json& status, const nlohmann::json& network,
                                                    const SetpointStatistics& setpoints);

}  // namespace peerex
