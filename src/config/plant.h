#pragma once

#include <cstdint>
#include <vector>

#include "config/layout.h"
#include "config/machine.h"
#include "config/network.h"
#include "config/topology.h"

namespace peerex {

/// [timing]
struct TimingConfig {
  double cycle_us = 0;
  double deadline_us = 0;
  double sensor_execution_us = 0;
  double controller_execution_us = 0;
  double bridge_execution_us = 0;
  double stack_delay_us = 0;
  double clock_error_us = 0;
  double disk_sync_us = 0;
  Cycle first_cycle = 0;
  /// Spreads the units' phases evenly across the cycle.
  bool stagger = true;
};

/// [recorder]
struct RecorderConfig {
  int sample_rate_hz = 0;
  int channel_count = 0;
  int pre_trigger_ms = 0;
  int post_trigger_ms = 0;
  /// A sensor triggers when its voltage leaves this band.
  double trigger_below_pu = 0.85;
  double trigger_above_pu = 1.15;
  /// The station's upload rate on the wire, which the archives' credits enforce.
  double dump_rate_mbit_s = 600;
};

/// [sensor]
struct SensorConfig {
  double noise_rms_pu = 0;
};

struct LineConfig {
  double r_pu = 0;
  double x_pu = 0;
};

/// [grid]
struct GridConfig {
  double voltage_pu = 0;
  std::vector<LineConfig> lines;
  double fluctuation_pu = 0;
  double fluctuation_period_ms = 0;
};

enum class DiscoveryScope : std::uint8_t { kUnit, kPlant };
constexpr auto get_enum_names(DiscoveryScope) { return make_names("unit", "plant"); }

/// [discovery]
struct DiscoveryConfig {
  DiscoveryScope scope = DiscoveryScope::kUnit;
};

/// The validated description of one station. It holds no events, so nodes may read it.
struct PlantConfig {
  int station_count = 1;
  double frequency_hz = 0;
  Layout layout;
  TimingConfig timing;
  NetworkConfig network;
  Topology topology;
  RecorderConfig recorder;
  SensorConfig sensor;
  DiscoveryConfig discovery;
  GridConfig grid;
  /// Indexed by UnitId.
  std::vector<UnitConfig> units;
};

}  // namespace peerex
