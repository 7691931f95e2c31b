#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "core/time.h"

namespace peerex {

/// How a run was executed. It is not part of the digest.
struct RunInfo {
  /// "lockstep", "inprocess" or "realtime".
  std::string runtime;
  /// The clock by which deadlines were judged: "plant" or "host".
  std::string clock;
  /// The history holds every row with a time in [0, duration_ns). The checker ignores later rows.
  TimeNs duration_ns = 0;
  int process_count = 0;
  /// Merged into report.json; docs/formats.md lists the keys that report.html displays.
  nlohmann::json details = nlohmann::json::object();
  /// The scenario's duration if a signal ended the run before it, and otherwise 0.
  TimeNs planned_duration_ns = 0;
  /// For the output of `peerex replay`: the directory of the original run, and the start of the replayed window.
  std::string replayed_run{};
  TimeNs replay_start_ns = 0;
};

}  // namespace peerex
