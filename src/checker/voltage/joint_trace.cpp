#include "checker/voltage/joint_trace.h"

#include <complex>

#include "checker/limits.h"
#include "checker/promises.h"
#include "checker/voltage/carried_trace.h"
#include "config/unit_ids.h"

namespace peerex {
namespace {

/// A unit this near to the end of the range of voltage setpoints can have its reference there.
constexpr double kRangeMarginPu = 0.01;
constexpr Cycle kOrderLifespanCycleCount = 500;

}  // namespace

bool is_earlier_sample(const StationEvidence& station, std::size_t index) {
  const TraceState* const earlier = find_trace_state(station, 0);
  return earlier != nullptr && get_sample_interval(station, index).start_ns + kWidthIntervalNs <= earlier->end_ns;
}

std::vector<JointSample> read_joint_samples(const UnitEvidence& evidence, const StationDisturbances& disturbances) {
  const StationEvidence& station = evidence.station;
  const UnitConfig& config = station.plant.units[evidence.unit];
  const MachineTrace& trace = disturbances.traces[evidence.unit];
  const std::vector<IntervalSet> limits = find_limit_times(evidence, {});
  DisturbanceAllowance allowance(station, disturbances, evidence.unit);
  std::vector<JointSample> samples(trace.widths_pu.size());
  IntervalSet orders;
  for (const NodeId gateway : get_role_nodes(station.layout, NodeRole::kGateway))
    orders |= (~station.faults.get_node(gateway).stopped).widen(0, kOrderLifespanCycleCount * station.cycle_ns);
  const IntervalSet own_faults = evidence.beyond_premise.widen(0, kControlLossSettlingNs);
  const double decay_factor = compute_decay_factor(kWidthIntervalNs, kDecayTimeS);
  double own_width_pu = 0;
  auto change = trace.setpoints.begin();
  for (std::size_t index = 0; index < samples.size(); ++index) {
    JointSample& sample = samples[index];
    const TimeInterval own_interval = get_sample_interval(station, index);
    const TimeInterval interval{std::max(own_interval.end_ns - kWidthIntervalNs, station.window.start_ns),
                                own_interval.end_ns};
    if (interval.start_ns < own_interval.start_ns) sample.allowance_pu = samples[index - 1].allowance_pu;
    int row_count = 0;
    visit_rows<MachineObservation>(station.history, evidence.unit, interval, [&](TimeNs time_ns, const auto& row) {
      const double weight = 1.0 / ++row_count;
      const auto add_to_mean = [weight](double& mean, double value) { mean += weight * (value - mean); };
      const auto current_pu = std::complex<double>(row.active_power_pu, -row.reactive_power_pu) / row.voltage_pu;
      const auto bus_pu = row.voltage_pu - std::complex(0.0, config.generator.transformer_x_pu) * current_pu;
      const double voltage_pu = compensate_voltage(row, config.regulator.droop_pu);
      add_to_mean(sample.voltage_pu, voltage_pu);
      add_to_mean(sample.reference_pu,
                  row.twin_stopped == 0 ? row.reference_pu + voltage_pu - row.voltage_pu : voltage_pu);
      add_to_mean(sample.reactive_power_pu, row.reactive_power_pu);
      add_to_mean(sample.bus_voltage_pu, std::abs(bus_pu));
      add_to_mean(sample.bus_reactive_power_pu, (bus_pu * std::conj(current_pu)).imag());
      if (own_interval.contains(time_ns))
        sample.allowance_pu = std::max(sample.allowance_pu, allowance.add_row(time_ns, row));
      sample.is_disconnected |= row.breaker_closed == 0;
    });
    while (change + 1 != trace.setpoints.end() && (change + 1)->time_ns < interval.end_ns) ++change;
    sample.setpoint = change->setpoint;
    own_width_pu = std::max<double>(own_width_pu * decay_factor, trace.own_widths_pu[index]);
    sample.own_width_pu = own_width_pu;
    sample.has_no_order =
        is_joint(sample.setpoint.mode) && !orders.overlaps(interval) && !own_faults.overlaps(interval);
    sample.has_active_limit =
        std::ranges::any_of(limits, [&](const IntervalSet& times) { return times.overlaps(interval); });
    sample.is_limited = sample.has_active_limit ||
                        sample.voltage_pu < config.regulator.setpoint_min_pu + kRangeMarginPu ||
                        sample.voltage_pu > config.regulator.setpoint_max_pu - kRangeMarginPu;
  }
  return samples;
}

IntervalSet find_order_outages(const StationEvidence& station, std::span<const SetpointChange> setpoints) {
  IntervalSet outages;
  for (auto change = setpoints.begin(); change != setpoints.end(); ++change) {
    if (is_joint(change->setpoint.mode))
      outages.add({change->time_ns, change + 1 != setpoints.end() ? (change + 1)->time_ns : kNever});
  }
  for (const NodeId gateway : get_role_nodes(station.layout, NodeRole::kGateway)) {
    if (outages.empty()) break;
    const NodeFaults& faults = station.faults.get_node(gateway);
    IntervalSet failures = faults.stopped | faults.throttled;
    for (const UnitId unit : get_unit_ids(station.layout)) {
      std::vector<IntervalSet> cuts;
      for (const NodeId controller : get_role_nodes(station.layout, NodeRole::kController, unit))
        cuts.push_back(station.faults.find_mutual_outages(gateway, controller));
      // The others outvote one controller without orders.
      failures |= find_overlaps(cuts, 2);
    }
    outages = outages & failures.widen(0, kRestartCycleCount * station.cycle_ns);
  }
  return outages;
}

}  // namespace peerex
