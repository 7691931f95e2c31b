#pragma once

#include "config/scenario.h"

namespace peerex {

/// Setpoints, uploads, a repair between the archives, a rejoin and link alarms are in progress at kBusyTimesMs.
[[nodiscard]] inline const Scenario& get_busy_scenario() {
  static const Scenario scenario = parse_scenario(R"(
    duration_ms = 640
    plant.unit_count = 1
    recorder = { pre_trigger_ms = 50, post_trigger_ms = 100, sample_rate_hz = 2000 }
    operators = { rate_per_s = 300, client_count = 8 }
    event = [
      { at_ms = 60, type = "trigger_record", target = "u01" },
      { at_ms = 100, type = "isolate", target = "u01.b1", duration_ms = 300 },
      { at_ms = 130, type = "crash", target = "u01.c1", duration_ms = 20 },
      { at_ms = 330, type = "crash", target = "archive1", duration_ms = 10, disk = "empty" },
      { at_ms = 360, type = "trigger_record", target = "u01" },
    ])");
  return scenario;
}

inline constexpr std::array kBusyTimesMs{2, 90, 155, 175, 355, 370, 470, 580};

}  // namespace peerex
