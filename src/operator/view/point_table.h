#pragma once

#include "iec104/asdu.h"
#include "operator/view/alarm_transitions.h"

namespace peerex {

/// The address of a unit's point is its number times this, plus the point's offset. The station has the number 0.
inline constexpr std::uint32_t kAddressesPerUnit = 1000;

/// The measurements and alarms that a gateway has last reported over IEC 60870-5-104; docs/iec104.md lists them.
class PointTable {
 public:
  /// Starts from the present state of `model`, which outlives this object. `is_current` is as for update_points().
  PointTable(const PlantModel& model, bool is_current);

  /// Returns each transition of an alarm since the last call, and each measurement that differs by more than its
  /// deadband from a value that a master has. Unless `is_current`, all is stale.
  [[nodiscard]] std::vector<iec104::Point> update_points(bool is_current);
  /// Returns the values of the last update, without any deadband, for a master that then has them.
  [[nodiscard]] const std::vector<iec104::Point>& interrogate_points();

 private:
  const PlantModel& model_;
  /// Starts with the first current view, because earlier ones are followed by the run's stored or recomputed history.
  /// Until then, every alarm is off and stale.
  std::optional<AlarmTransitionTracker> alarms_;
  std::vector<iec104::Point> points_;
  /// Parallel to the measurements of points_: the lowest and the highest value that any master has.
  std::vector<std::pair<float, float>> reported_ranges_;
};

}  // namespace peerex
