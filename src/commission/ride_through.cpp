#include "commission/ride_through.h"

#include <algorithm>

#include "physics/phasor.h"

namespace peerex {
namespace {

/// A higher voltage is within the range of normal operation.
constexpr double kMaxDipVoltagePu = 0.9;
/// The height of a step of the staircase below a slope.
constexpr double kMaxStepPu = 0.05;
constexpr double kDipTolerancePu = 0.002;
constexpr double kMinReactancePu = 1e-6;
constexpr double kMaxReactancePu = 100;
/// The bus voltage during a fault follows the rotor's swing, so a level needs a new reactance after this time.
constexpr TimeNs kSliceNs = 100 * kMillisecond;
/// A longer curve has longer slices.
constexpr int kMaxSliceCount = 20;

/// Returns the experiment with a three-phase fault that lowers the bus to `level_pu` at its lowest in `interval`.
Experiment add_fault(Experiment experiment, TimeInterval interval, double level_pu,
                     const std::filesystem::path& run_directory) {
  constexpr int kMaxTrialCount = 24;
  Event& fault = experiment.scenario.events.emplace_back(Event{.type = EventType::kGridFault,
                                                               .start_ns = interval.start_ns,
                                                               .duration_ns = interval.get_duration_ns(),
                                                               .reactance_pu = kMinReactancePu});
  if (level_pu < kDipTolerancePu) return experiment;
  // The voltage jumps where the rotor begins to slip, so this bisects. It ends on the severe side of such a jump.
  double severe_pu = kMinReactancePu;
  double mild_pu = kMaxReactancePu;
  for (int trial = 0; trial < kMaxTrialCount; ++trial) {
    fault.reactance_pu = std::sqrt(severe_pu * mild_pu);
    const double voltage_pu =
        measure_dip_pu(experiment, run_experiment(experiment, to_seconds(interval.end_ns), run_directory));
    // An earlier fault has tripped the unit.
    if (voltage_pu == HUGE_VAL) return experiment;
    (voltage_pu > level_pu ? mild_pu : severe_pu) = fault.reactance_pu;
    if (voltage_pu <= level_pu && voltage_pu > level_pu - kDipTolerancePu) break;
  }
  fault.reactance_pu = severe_pu;
  return experiment;
}

}  // namespace

std::vector<RideThroughPoint> list_dips(std::span<const RideThroughPoint> curve) {
  std::vector<RideThroughPoint> dips;
  const auto add_dip = [&](double time_ms, double voltage_pu) {
    if (time_ms < 1 || voltage_pu > kMaxDipVoltagePu || (!dips.empty() && dips.back().time_ms == time_ms)) return;
    // A longer dip of the same depth includes a shorter one.
    if (!dips.empty() && dips.back().voltage_pu == voltage_pu) dips.pop_back();
    dips.push_back({time_ms, voltage_pu});
  };
  add_dip(curve.front().time_ms, curve.front().voltage_pu);
  for (std::size_t index = 1; index < curve.size(); ++index) {
    const RideThroughPoint& start = curve[index - 1];
    const RideThroughPoint& end = curve[index];
    if (end.time_ms == start.time_ms) continue;
    const int step_count =
        std::max(static_cast<int>(std::ceil((end.voltage_pu - start.voltage_pu) / kMaxStepPu - 1e-9)), 1);
    for (int step = 0; step < step_count; ++step) {
      add_dip(std::lerp(start.time_ms, end.time_ms, (step + 1.0) / step_count),
              std::lerp(start.voltage_pu, end.voltage_pu, static_cast<double>(step) / step_count));
    }
  }
  return dips;
}

double get_curve_voltage_pu(std::span<const RideThroughPoint> curve, double time_ms) {
  const auto next = std::ranges::lower_bound(curve, time_ms, {}, &RideThroughPoint::time_ms);
  if (next == curve.end()) return curve.back().voltage_pu;
  if (next == curve.begin()) return next->voltage_pu;
  const RideThroughPoint& previous = *std::prev(next);
  return std::lerp(previous.voltage_pu, next->voltage_pu,
                   (time_ms - previous.time_ms) / (next->time_ms - previous.time_ms));
}

double compute_bus_voltage_pu(const MachineObservation& row, double transformer_x_pu) {
  return get_magnitude(row.voltage_pu -
                       Phasor(row.reactive_power_pu, row.active_power_pu) * (transformer_x_pu / row.voltage_pu));
}

Experiment add_dip(Experiment experiment, double start_s, const RideThroughPoint& dip,
                   const std::filesystem::path& run_directory) {
  return add_fault(std::move(experiment), {from_ms(1e3 * start_s), from_ms(1e3 * start_s) + from_ms(dip.time_ms)},
                   dip.voltage_pu, run_directory);
}

Experiment add_consecutive_dips(Experiment experiment, double start_s, std::span<const RideThroughPoint> dips,
                                const std::filesystem::path& run_directory) {
  const TimeNs start_ns = from_ms(1e3 * start_s);
  const TimeNs cycle_ns = from_us(experiment.scenario.plant.timing.cycle_us);
  const TimeNs max_slice_ns = std::max(kSliceNs, from_ms(dips.back().time_ms) / kMaxSliceCount);
  TimeNs time_ns = start_ns;
  for (const RideThroughPoint& dip : dips) {
    const TimeNs end_ns = start_ns + from_ms(dip.time_ms);
    while (time_ns < end_ns) {
      // A fault needs a row that shows its voltage.
      const TimeNs slice_ns = std::max((end_ns - time_ns) / ceil_div(end_ns - time_ns, max_slice_ns), cycle_ns);
      experiment = add_fault(std::move(experiment), {time_ns, time_ns + slice_ns}, dip.voltage_pu, run_directory);
      time_ns += slice_ns;
    }
  }
  return experiment;
}

double measure_dip_pu(const Experiment& experiment, const Trace& trace) {
  const Event& fault = experiment.scenario.events.back();
  const auto find_index = [&](TimeNs time_ns) {
    return std::min<std::size_t>(ceil_div(time_ns, from_us(experiment.scenario.plant.timing.cycle_us)),
                                 trace.rows.size());
  };
  double voltage_pu = HUGE_VAL;
  for (const MachineObservation& row : std::span(trace.rows)
                                           .first(find_index(fault.start_ns + fault.duration_ns))
                                           .subspan(find_index(fault.start_ns))) {
    if (row.breaker_closed == 0) break;
    voltage_pu = std::min(
        voltage_pu, compute_bus_voltage_pu(row, experiment.scenario.plant.units.front().generator.transformer_x_pu));
  }
  return voltage_pu;
}

std::vector<double> unwrap_rotor_angles(const Trace& trace) {
  std::vector<double> angles_deg;
  angles_deg.reserve(trace.rows.size());
  double angle_turns = 0;
  for (const MachineObservation& row : trace.rows) {
    if (row.breaker_closed != 0) angle_turns += wrap_turns(row.rotor_angle_rad / kRadiansPerTurn - angle_turns);
    angles_deg.push_back(360 * angle_turns);
  }
  return angles_deg;
}

}  // namespace peerex
