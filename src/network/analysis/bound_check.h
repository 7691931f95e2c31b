#pragma once

#include <nlohmann/json_fwd.hpp>

#include "network/analysis/analysis.h"
#include "network/lan.h"

namespace peerex {

/// A violation means that the analysis or the emulator is wrong.
struct BoundCheck {
  static constexpr std::size_t kMaxListedViolationCount = 20;

  /// Flow latencies and port backlogs that were compared with a finite bound.
  int scheduled_check_count = 0;
  int unscheduled_check_count = 0;
  int violation_count = 0;
  std::vector<std::string> violations;
  /// The largest measurements as fractions of their bounds.
  double max_latency_ratio = 0;
  double max_backlog_ratio = 0;
};

/// Compares each control flow's largest latency and each port's largest control backlog with its bound: the scheduled
/// one outside disturbances (see ScheduleMonitor), and the unscheduled one, where its premise held, during them.
[[nodiscard]] BoundCheck check_bounds(const NetworkAnalysis& analysis, LanId lan_id, const Lan& lan);

void to_json(nlohmann::json& document, const BoundCheck& check);

}  // namespace peerex
