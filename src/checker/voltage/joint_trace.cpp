#include "checker/voltage/joint_trace.h"

#include <complex>

#include "checker/limits.h"
#include "checker/promises.h"
#include "checker/voltage/carried_trace.h"
#include "config/unit_ids.h"
#include "physics/turbine.h"

namespace peerex {
namespace {

/// A unit whose voltage is this near to the end of the range of voltage setpoints can have its reference there.
constexpr double kRangeMarginPu = 0.01;
/// The same for the reference of its twin, while the two are comparable.
constexpr double kTwinRangeMarginPu = kMaxTwinDeviationPct / 100;
constexpr Cycle kOrderLifespanCycleCount = 500;
/// Orders that are this much later are still newer than those of a station that has lost one of its two gateways.
constexpr Cycle kNegligibleOrderDelayCycleCount = 10;
/// Babble below this part of a link's rate delays an order by a frame or two.
constexpr double kNegligibleBabbleRatio = 0.1;

int find_range_end(const RegulatorConfig& regulator, double value_pu, double margin_pu) {
  if (value_pu > regulator.setpoint_max_pu - margin_pu) return 1;
  return value_pu < regulator.setpoint_min_pu + margin_pu ? -1 : 0;
}

/// Returns the size of the disturbance if the turbine's reload ends with the last of `samples`, and otherwise 0. A
/// stabiliser answers that corner of the power like the one at the closing of the breaker.
double measure_reload_end_pu(std::span<const JointSample> samples) {
  constexpr std::size_t kHalfSecondCount = kSecond / 2 / kWidthIntervalNs;
  constexpr std::size_t kRampHalfSecondCount = 6;
  if (samples.size() <= (kRampHalfSecondCount + 1) * kHalfSecondCount) return 0;
  const auto get_power_pu = [&](std::size_t half_second_count) {
    return samples[samples.size() - 1 - half_second_count * kHalfSecondCount].active_power_pu;
  };
  if (get_power_pu(0) - get_power_pu(1) > 0.75 * kLoadingRatePuS / 2) return 0;
  for (std::size_t count = 1; count < kRampHalfSecondCount; count += 2) {
    if (std::abs(get_power_pu(count) - get_power_pu(count + 2) - kLoadingRatePuS) > kLoadingRatePuS / 2) return 0;
  }
  return kPowerWeight * (get_power_pu(1) - get_power_pu(kRampHalfSecondCount + 1));
}

/// Returns when faults lose every frame from `sender` to `receiver`.
IntervalSet find_total_outages(const FaultTimeline& faults, NodeId sender, NodeId receiver) {
  const double max_partial_ratio = std::nextafter(1.0, 0.0);
  return faults.find_isolations(sender, Direction::kOut, receiver) |
         faults.find_isolations(receiver, Direction::kIn, sender) |
         (faults.find_lan_outages(0, sender, receiver, max_partial_ratio) &
          faults.find_lan_outages(1, sender, receiver, max_partial_ratio));
}

/// Returns when a controller of the unit can have a current order.
IntervalSet find_order_times(const UnitEvidence& evidence) {
  const StationEvidence& station = evidence.station;
  IntervalSet orders;
  for (const NodeId gateway : get_role_nodes(station.layout, NodeRole::kGateway)) {
    IntervalSet without_statuses = ~IntervalSet();
    IntervalSet without_orders = ~IntervalSet();
    for (const NodeId controller : evidence.get_nodes(NodeRole::kController)) {
      without_statuses = without_statuses & find_total_outages(station.faults, controller, gateway);
      without_orders = without_orders & find_total_outages(station.faults, gateway, controller);
    }
    orders |= ~(station.faults.get_node(gateway).stopped | without_statuses | without_orders);
  }
  // An outage of a path begins one deadline before its fault.
  return orders.widen(0, (kOrderLifespanCycleCount + 1) * station.cycle_ns);
}

/// Returns whether a slow or babble event of a gateway can delay its orders by kNegligibleOrderDelayCycleCount.
bool can_delay_orders(const StationEvidence& station, const Event& event) {
  if (event.type == EventType::kSlow)
    return from_us(event.delay_us) > kNegligibleOrderDelayCycleCount * station.cycle_ns;
  // Orders are in the class of setpoints.
  if (event.type != EventType::kBabble ||
      (station.plant.network.priority_queues && event.traffic_class > TrafficClass::kSetpoint))
    return false;
  return std::ranges::any_of(station.plant.topology, [&](const LanTopology& lan) {
    return std::ranges::any_of(lan.devices, [&](const Device& device) {
      return device.has_link() && event.rate_mbit_s > kNegligibleBabbleRatio * device.rate_mbit_s;
    });
  });
}

}  // namespace

bool is_earlier_sample(const StationEvidence& station, std::size_t index) {
  const TraceState* const earlier = find_trace_state(station, 0);
  return earlier != nullptr && get_sample_interval(station, index).start_ns + kWidthIntervalNs <= earlier->end_ns;
}

std::vector<JointSample> read_joint_samples(const UnitEvidence& evidence, const StationDisturbances& disturbances) {
  const StationEvidence& station = evidence.station;
  const UnitConfig& config = station.plant.units[evidence.unit];
  const MachineTrace& trace = disturbances.traces[evidence.unit];
  const std::vector<IntervalSet> limits = find_limit_times(evidence, {}, trace.bridge_holds);
  DisturbanceAllowance allowance(station, disturbances, evidence.unit);
  std::vector<JointSample> samples(trace.widths_pu.size());
  const IntervalSet orders = find_order_times(evidence);
  const IntervalSet own_faults = evidence.beyond_premise.widen(0, kControlLossSettlingNs);
  const double decay_factor = compute_decay_factor(kWidthIntervalNs, kDecayTimeS);
  double own_width_pu = 0;
  double reload_end_pu = 0;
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
      add_to_mean(sample.active_power_pu, row.active_power_pu);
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
    if (config.regulator.stabiliser.enabled)
      reload_end_pu =
          std::max(reload_end_pu * decay_factor, measure_reload_end_pu(std::span(samples).first(index + 1)));
    sample.allowance_pu = std::max(sample.allowance_pu, reload_end_pu);
    sample.remote_change_pu = disturbances.get_remote_change_pu(own_interval.start_ns);
    sample.has_own_faults = own_faults.overlaps(interval);
    sample.has_no_order = is_joint(sample.setpoint.mode) && !orders.overlaps(interval) && !sample.has_own_faults;
    sample.has_active_limit =
        std::ranges::any_of(limits, [&](const IntervalSet& times) { return times.overlaps(interval); });
    sample.is_displaced = trace.displaced.overlaps(interval);
    sample.has_twin = interval.end_ns <= trace.twin_stop_ns && !disturbances.twin_diverged.overlaps(interval);
    sample.range_end = sample.has_twin ? find_range_end(config.regulator, sample.reference_pu, kTwinRangeMarginPu)
                                       : find_range_end(config.regulator, sample.voltage_pu, kRangeMarginPu);
  }
  return samples;
}

IntervalSet find_joint_times(std::span<const SetpointChange> setpoints) {
  IntervalSet times;
  for (auto change = setpoints.begin(); change != setpoints.end(); ++change) {
    if (is_joint(change->setpoint.mode))
      times.add({change->time_ns, change + 1 != setpoints.end() ? (change + 1)->time_ns : kNever});
  }
  return times;
}

IntervalSet find_order_outages(const StationEvidence& station, std::span<const SetpointChange> setpoints) {
  IntervalSet outages = find_joint_times(setpoints);
  for (const NodeId gateway : get_role_nodes(station.layout, NodeRole::kGateway)) {
    if (outages.empty()) break;
    const NodeFaults& faults = station.faults.get_node(gateway);
    IntervalSet failures = faults.stopped;
    for (const auto& [event, interval] : faults.timing_spans) {
      if (can_delay_orders(station, *event))
        failures.add({interval.start_ns, interval.end_ns + from_us(event->delay_us)});
    }
    for (const UnitId unit : get_unit_ids(station.layout)) {
      std::vector<IntervalSet> cuts;
      for (const NodeId controller : get_role_nodes(station.layout, NodeRole::kController, unit))
        cuts.push_back(station.faults.find_mutual_outages(gateway, controller));
      // The others outvote one controller without orders.
      failures |= find_overlaps(cuts, 2);
    }
    IntervalSet lasting_failures;
    for (const TimeInterval& failure : failures.widen(0, kRestartCycleCount * station.cycle_ns)) {
      if (faults.crashed.overlaps(failure) ||
          failure.end_ns > failure.start_ns + (kRestartCycleCount + kNegligibleOrderDelayCycleCount) * station.cycle_ns)
        lasting_failures.add(failure);
    }
    outages = outages & lasting_failures;
  }
  return outages;
}

}  // namespace peerex
