#include "checker/voltage/remote_stations.h"

#include "checker/limits.h"
#include "checker/promises.h"
#include "physics/cascade_grid.h"
#include "physics/sequence_network.h"

namespace peerex {
namespace {

/// Returns the part of a change that neither the station nor the source explains. The other stations respond to both,
/// anywhere between holding the common bus's voltage and holding their currents.
double compute_unexplained_change_pu(const CascadeVoltages& before, const CascadeVoltages& after,
                                     double source_change_pu) {
  const auto [lowest_pu, highest_pu] = std::minmax(
      {after.common_bus_pu - before.common_bus_pu, after.equivalent_source_pu - before.equivalent_source_pu});
  return std::max({lowest_pu - std::max(source_change_pu, 0.0), std::min(source_change_pu, 0.0) - highest_pu, 0.0});
}

}  // namespace

std::optional<CascadeVoltages> compute_cascade_voltages(const StationEvidence& station,
                                                        std::span<const MachineObservation> rows, TimeNs time_ns) {
  const std::vector<double> rating_ratios = compute_rating_ratios(station.plant);
  double bus_voltage_pu = 0;
  Phasor power_pu;
  for (std::size_t unit = 0; unit < rows.size(); ++unit) {
    const MachineObservation& row = rows[unit];
    if (row.breaker_closed == 0) continue;
    const Phasor current_pu = Phasor(row.active_power_pu, -row.reactive_power_pu) / row.voltage_pu;
    const Phasor bus_pu = row.voltage_pu - Phasor(0, station.plant.units[unit].generator.transformer_x_pu) * current_pu;
    bus_voltage_pu = std::abs(bus_pu);
    power_pu += rating_ratios[unit] / static_cast<double>(rows.size()) * bus_pu * std::conj(current_pu);
  }
  Phasor line_admittance_pu;
  for (const LineConfig& line : list_lines_in_service(station, time_ns))
    line_admittance_pu += 1.0 / Phasor(line.r_pu, line.x_pu);
  if (!(bus_voltage_pu > 0) || line_admittance_pu == 0.0) return std::nullopt;
  Phasor current_pu = std::conj(power_pu) / bus_voltage_pu;
  for (const auto& [event, interval] : station.faults.get_spans()) {
    if (event->type == EventType::kGridFault && interval.contains(time_ns))
      current_pu -= bus_voltage_pu / Phasor(0, compute_equivalent_reactance_pu(station.plant, *event));
  }
  const SharedLine shared_line(station.run.get_scenario());
  const Phasor common_bus_pu = bus_voltage_pu - (1 - shared_line.ratio) / line_admittance_pu * current_pu;
  return CascadeVoltages{std::abs(common_bus_pu), std::abs(common_bus_pu - shared_line.impedance_pu * current_pu)};
}

std::vector<double> compute_remote_changes_pu(const StationEvidence& station, std::span<const MachineTrace> traces,
                                              const IntervalSet& disturbed_times,
                                              const std::function<double(TimeNs)>& get_source_voltage_pu) {
  std::vector<double> changes_pu(traces.front().widths_pu.size());
  const GridConfig& grid = station.plant.grid;
  const double decay_factor = compute_decay_factor(kWidthIntervalNs, kDecayTimeS);
  std::vector<MachineObservation> rows(traces.size());
  std::optional<CascadeVoltages> before;
  double source_before_pu = 0;
  for (std::size_t index = 0; index < traces.front().interval_rows.size(); ++index) {
    const TimeNs start_ns = station.window.start_ns + static_cast<TimeNs>(index) * kWidthIntervalNs;
    const TimeNs last_ns = std::min(start_ns + kWidthIntervalNs, station.window.end_ns) - 1;
    std::ranges::transform(traces, rows.begin(), [&](const MachineTrace& trace) { return trace.interval_rows[index]; });
    const std::optional<CascadeVoltages> after = compute_cascade_voltages(station, rows, last_ns);
    const double source_pu = get_source_voltage_pu(last_ns) +
                             grid.fluctuation_pu * make_unit_phasor(to_ms(last_ns) / grid.fluctuation_period_ms).imag();
    if (index > 0) changes_pu[index] = changes_pu[index - 1] * decay_factor;
    if (before && after && !disturbed_times.overlaps({start_ns - station.cycle_ns, last_ns + 1})) {
      const double change_pu = compute_unexplained_change_pu(*before, *after, source_pu - source_before_pu);
      if (std::isfinite(change_pu)) changes_pu[index] += change_pu;
    }
    before = after;
    source_before_pu = source_pu;
  }
  return changes_pu;
}

TimeNs get_remote_breaker_time_ns(const PlantConfig& plant, TimeNs time_ns) {
  const TimeNs interval_ns = get_exchange_interval_ns(plant);
  return time_ns >= kNever ? kNever : (floor_div(time_ns, interval_ns) + 2) * interval_ns;
}

}  // namespace peerex
