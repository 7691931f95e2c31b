#include "config/grid_profile.h"

#include <algorithm>

#include "config/scenario.h"

namespace peerex {

std::span<const GridProfileRow> GridProfile::select_rows(TimeNs start_ns, TimeNs stop_ns) const {
  const auto after_start = std::ranges::upper_bound(rows, start_ns, {}, &GridProfileRow::time_ns);
  const auto last = std::ranges::lower_bound(rows, stop_ns, {}, &GridProfileRow::time_ns);
  return {after_start == rows.begin() ? after_start : after_start - 1, last == rows.end() ? last : last + 1};
}

GridSourceCursor::GridSourceCursor(const Scenario& scenario)
    : profile_(scenario.grid_profile),
      voltage_pu_(scenario.plant.grid.voltage_pu),
      frequency_hz_(scenario.plant.frequency_hz) {}

void GridSourceCursor::find_segment(TimeNs time_ns) {
  start_ns_ = -kNever;
  end_ns_ = kNever;
  start_ = {.voltage_pu = voltage_pu_};
  slope_ = {};
  if (!profile_) return;
  const auto get_source = [this](const GridProfileRow& row) {
    return GridSource{profile_->has_voltage() ? row.voltage_pu : voltage_pu_,
                      profile_->has_frequency() ? row.frequency_hz / frequency_hz_ - 1 : 0};
  };
  const std::span rows = profile_->select_rows(time_ns, time_ns + 1);
  if (rows.front().time_ns <= time_ns) start_ns_ = rows.front().time_ns;
  if (rows.back().time_ns > time_ns) end_ns_ = rows.back().time_ns;
  start_ = get_source(rows.front());
  if (rows.size() == 1) return;
  const GridSource end = get_source(rows.back());
  const auto duration_ns = static_cast<double>(end_ns_ - start_ns_);
  slope_ = {(end.voltage_pu - start_.voltage_pu) / duration_ns,
            (end.speed_deviation_pu - start_.speed_deviation_pu) / duration_ns};
}

}  // namespace peerex
