#pragma once

#include <complex>
#include <optional>

#include "history/stored_run.h"

namespace peerex {

/// Gives the voltage of the high-voltage bus at one unit's sampling instants.
class BusVoltageReader {
 public:
  /// `run` outlives the reader.
  BusVoltageReader(const StoredRun& run, int unit, TimeInterval window)
      : transformer_x_pu_(run.get_plant().units[unit].generator.transformer_x_pu),
        cursor_(run.get_history(), get_bus_source(unit, run.get_layout().unit_count), window),
        next_row_(cursor_.read_next()) {}

  /// Takes the unit's rows in time order. A history before format version 3 has no value for an open breaker.
  [[nodiscard]] std::optional<float> read_voltage_pu(TimeNs time_ns, const MachineObservation& row) {
    if (row.breaker_closed != 0 && row.voltage_pu > 0) {
      const auto j_current_pu = std::complex<double>(row.reactive_power_pu, row.active_power_pu) / row.voltage_pu;
      return std::sqrt(std::norm(row.voltage_pu - transformer_x_pu_ * j_current_pu));
    }
    while (next_row_ != nullptr && next_row_->time_ns < time_ns) next_row_ = cursor_.read_next();
    if (next_row_ == nullptr || next_row_->time_ns != time_ns) return std::nullopt;
    return next_row_->row.voltage_pu;
  }

 private:
  double transformer_x_pu_;
  RowCursor<MachineObservation> cursor_;
  const Timed<MachineObservation>* next_row_;
};

}  // namespace peerex
