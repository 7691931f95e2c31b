#pragma once

#include <nlohmann/json_fwd.hpp>

#include "network/analysis/analysis.h"
#include "network/lan.h"

namespace peerex {

/// The tightest bound whose premise a run's events leave intact.
enum class ApplicableBound : std::uint8_t { kScheduled, kUnscheduled, kNone };
constexpr auto get_enum_names(ApplicableBound) { return make_names("scheduled", "unscheduled", "none"); }

/// A violation means that the analysis or the emulator is wrong, or that a node left its schedule without a fault.
struct BoundCheck {
  static constexpr std::size_t kMaxListedViolationCount = 20;

  ApplicableBound bound = ApplicableBound::kScheduled;
  /// Flow latencies and port backlogs that were compared with a finite bound.
  int check_count = 0;
  int violation_count = 0;
  std::vector<std::string> violations;
  /// The largest measurements as fractions of their bounds.
  double max_latency_ratio = 0;
  double max_backlog_ratio = 0;
};

/// Compares each control flow's largest latency and each port's largest control backlog with its bound.
/// `events` are all the events of the run, scripted or not.
[[nodiscard]] BoundCheck check_bounds(const NetworkAnalysis& analysis, LanId lan_id, const Lan& lan,
                                      std::span<const Event> events);

void to_json(nlohmann::json& document, const BoundCheck& check);

}  // namespace peerex
