#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "core/time.h"

namespace peerex {

struct GridProfileRow {
  TimeNs time_ns = 0;
  double voltage_pu = 0;
  double frequency_hz = 0;
};

/// The recorded voltage and frequency of the grid's source. docs/grid-profiles.md defines it.
struct GridProfile {
  /// The most rows that one run may use. Their text fits in half of the largest scenario file.
  static constexpr std::size_t kMaxUsedRowCount = 400'000;

  /// The last component of grid.profile_file, for the reports.
  std::string file_name;
  /// Not empty, and strictly ascending in time. A quantity that the file lacks is 0.
  std::vector<GridProfileRow> rows;
  /// The longest run that has all its rows. Only a stored scenario's profile lacks later rows.
  TimeNs end_ns = kNever;
  /// The settings that the profile's voltage replaces. A stored scenario keeps them for another profile.
  double replaced_voltage_pu = 1;
  double replaced_fluctuation_pu = 0;

  [[nodiscard]] bool has_voltage() const { return rows.front().voltage_pu != 0; }
  [[nodiscard]] bool has_frequency() const { return rows.front().frequency_hz != 0; }
  /// Returns the rows that decide the values from `start_ns` to `stop_ns`.
  [[nodiscard]] std::span<const GridProfileRow> select_rows(TimeNs start_ns, TimeNs stop_ns) const;
};

/// The grid's source at one instant.
struct GridSource {
  double voltage_pu = 0;
  /// Its frequency over the rated frequency, minus 1.
  double speed_deviation_pu = 0;
};

struct Scenario;

/// Reads the source of a scenario without its events and fluctuation: its profile, or else grid.voltage_pu and the
/// rated frequency. A reading between the same two rows as the last one takes constant time.
class GridSourceCursor {
 public:
  explicit GridSourceCursor(const Scenario& scenario);

  [[nodiscard]] GridSource read_source(TimeNs time_ns) {
    if (time_ns < start_ns_ || time_ns >= end_ns_) find_segment(time_ns);
    const auto elapsed_ns = static_cast<double>(time_ns - start_ns_);
    return {start_.voltage_pu + slope_.voltage_pu * elapsed_ns,
            start_.speed_deviation_pu + slope_.speed_deviation_pu * elapsed_ns};
  }

 private:
  void find_segment(TimeNs time_ns);

  std::shared_ptr<const GridProfile> profile_;
  double voltage_pu_;
  double frequency_hz_;
  TimeNs start_ns_ = 0, end_ns_ = 0;
  GridSource start_;
  /// Per nanosecond.
  GridSource slope_;
};

}  // namespace peerex
