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
};

}  // namespace peerex
