#pragma once

#include "operator/view/plant_model.h"

namespace peerex {

/// The state of joint control, from the units' statuses.
struct StationSummary {
  StationMode mode = StationMode::kOff;
  /// NaN in mode kOff.
  double target_pu = NAN;
  /// A unit whose setpoint the gateway does not know can have changed the mode, the target and `units`.
  bool is_stale = false;
  /// The units that have a mode of joint control.
  std::vector<UnitId> units;
  /// NaN if the current units do not show them.
  float bus_voltage_pu = NAN;
  float reactive_power_pu = NAN;
};

[[nodiscard]] StationSummary summarize_station(const PlantModel& model);

}  // namespace peerex
