#include "checker/voltage/joint_control.h"

#include "checker/voltage/carried_trace.h"
#include "checker/voltage/station_targets.h"
#include "core/parallel_tasks.h"

namespace peerex {
namespace {

constexpr Clause kOffTarget{"station_off_target"};
constexpr Clause kUnequalSharing{"unequal_sharing"};
constexpr Clause kVoltageNotHeld{"voltage_not_held"};
constexpr Clause kLimited{.name = kLimitedClause, .is_irreparable = true};

/// A station must have settled in this last part of the run.
constexpr TimeNs kFinalIntervalNs = kSecond;

std::string describe_error(const JointControlState& state) {
  return fmt::format("the station's {} is {:.4f} pu and its target is {:.4f} pu",
                     state.mode == StationMode::kBusVoltage ? "bus voltage" : "reactive power", state.value_pu,
                     state.target_pu);
}

std::string describe_spread(const JointControlState& state) {
  return fmt::format("the reactive loadings of the units without a limit differ by {:.4f} pu", state.spread_pu);
}

bool is_taking_part(const JointSample& sample) { return is_joint(sample.setpoint.mode) && !sample.is_disconnected; }

/// Returns the times of JointInterval::is_displaced.
IntervalSet find_displacements(const StationDisturbances& disturbances) {
  IntervalSet times = disturbances.traces.front().remote_displacements;
  for (const MachineTrace& trace : disturbances.traces) {
    times |= trace.displaced;
    for (const Episode& failure : trace.failures) times.add(failure.interval);
  }
  return times;
}

}  // namespace

JointControlFindings::JointControlFindings(std::span<const std::optional<UnitEvidence>> units,
                                           const StationDisturbances& disturbances, int job_count)
    : station_(units.front()->station), held_states_(units.size()) {
  const auto has_judged_mode = [](const MachineTrace& trace) {
    return std::ranges::any_of(trace.setpoints,
                               [](const auto& change) { return change.setpoint.mode >= ControlMode::kOff; });
  };
  if (std::ranges::none_of(disturbances.traces, has_judged_mode)) return;
  targets_ = list_station_targets(station_, disturbances.traces);
  samples_.resize(units.size());
  run_parallel_tasks(units.size(), job_count,
                     [&](std::size_t unit) { samples_[unit] = read_joint_samples(*units[unit], disturbances); });
  intervals_ = compute_joint_envelope(station_, samples_, targets_, find_displacements(disturbances), envelope_state_);
  held_voltages_.resize(units.size());
  for (std::size_t unit = 0; unit < units.size(); ++unit) judge_held_voltages(unit);
}

void JointControlFindings::judge_held_voltages(UnitId unit) {
  const TraceState* const earlier = find_trace_state(station_, unit);
  HeldVoltageState state;
  for (std::size_t index = 0; index < intervals_.size(); ++index) {
    held_voltages_[unit].push_back(judge_held_voltage(station_.plant.units[unit].regulator,
                                                      samples_[unit][index > 0 ? index - 1 : 0], samples_[unit][index],
                                                      intervals_[index].is_displaced, state));
    if (earlier != nullptr && is_earlier_sample(station_, index))
      state = {earlier->held_pu, earlier->limited_error_pu, earlier->held_uncertainty_pu};
    if (get_sample_interval(station_, index).get_duration_ns() == kWidthIntervalNs) held_states_[unit] = state;
  }
}

void JointControlFindings::log_unit(UnitId unit, PromiseResult& voltage) const {
  PromiseLog log(station_, unit, voltage);
  std::string question;
  for (std::size_t index = 0; index < intervals_.size(); ++index) {
    const TimeInterval interval = get_sample_interval(station_, index);
    const bool is_for_next_check = interval.get_duration_ns() < kWidthIntervalNs && station_.run.has_later_rows();
    log.set_muted(is_earlier_sample(station_, index) || is_for_next_check);
    const std::string station_error = log_station(unit, index, log);
    const std::string held_error = log_held_voltage(unit, index, log);
    const JointSample& sample = samples_[unit][index];
    if (sample.is_disconnected ||
        (index > 0 && is_joint(samples_[unit][index - 1].setpoint.mode) && !is_joint(sample.setpoint.mode)) ||
        sample.setpoint.mode < ControlMode::kOff)
      question.clear();
    if (const std::string& error = station_error.empty() ? held_error : station_error;
        !error.empty() && interval.end_ns > station_.window.end_ns - kFinalIntervalNs)
      question = fmt::format("at {:.0f} ms {}", to_ms(interval.end_ns), error);
  }
  if (!question.empty() && voltage.open_questions.empty()) log.add_open_question(std::move(question));
}

std::string JointControlFindings::log_station(UnitId unit, std::size_t index, PromiseLog& log) const {
  const JointInterval& judged = intervals_[index];
  const JointSample& sample = samples_[unit][index];
  if (!judged.state || !is_taking_part(sample)) return {};
  const JointControlState& state = *judged.state;
  const TimeInterval interval = get_sample_interval(station_, index);
  const double error_pu = std::abs(state.value_pu - state.target_pu);
  const double spread_pu = sample.is_limited() ? 0 : state.spread_pu;
  log.add_checks(2);
  if (!(error_pu <= judged.max_error_pu) && state.free_unit_count == 0) {
    log.add_breach({kLimited, kNoNode, interval, true}, "every unit in joint control is at a limit; {}",
                   describe_error(state));
  } else if (!(error_pu <= judged.max_error_pu)) {
    log.add_breach({kOffTarget, kNoNode, interval, judged.is_displaced},
                   "{}; the recent changes explain an error of {:.4f} pu", describe_error(state), judged.max_error_pu);
  }
  if (spread_pu > judged.max_spread_pu) {
    log.add_breach({kUnequalSharing, kNoNode, interval, judged.is_displaced},
                   "{}; the recent changes explain {:.4f} pu", describe_spread(state), judged.max_spread_pu);
  }
  if (error_pu <= judged.band_pu && spread_pu <= kLoadingBandPu) return {};
  return error_pu > judged.band_pu ? describe_error(state) : describe_spread(state);
}

std::string JointControlFindings::log_held_voltage(UnitId unit, std::size_t index, PromiseLog& log) const {
  using Finding = HeldVoltage::Finding;
  const auto [finding, expected_pu] = held_voltages_[unit][index];
  if (finding == Finding::kNone) return {};
  const double voltage_pu = samples_[unit][index].voltage_pu;
  const TimeInterval interval = get_sample_interval(station_, index);
  if (finding == Finding::kLimited) {
    log.add_breach({kLimited, kNoNode, interval, true},
                   "a limit holds the voltage at {:.4f} pu; the unit must hold {:.4f} pu", voltage_pu, expected_pu);
  } else if (finding >= Finding::kDisplaced) {
    log.add_breach({kVoltageNotHeld, kNoNode, interval, finding == Finding::kDisplaced},
                   "the voltage is {:.4f} pu, but was {:.4f} pu when the orders ended", voltage_pu, expected_pu);
  }
  return fmt::format("the voltage is {:.4f} pu and the unit must hold {:.4f} pu", voltage_pu, expected_pu);
}

std::optional<double> JointControlFindings::compute_error_pct(TimeNs time_ns, const MachineObservation& row,
                                                              UnitId unit, ControlMode mode) const {
  if (is_joint(mode)) {
    // The unit's first setpoint also counts for the rows before its first firing.
    const Setpoint& target =
        std::prev(std::ranges::upper_bound(targets_.begin() + 1, targets_.end(), time_ns, {}, &SetpointChange::time_ns))
            ->setpoint;
    if (target.mode == ControlMode::kBusVoltage)
      return compute_voltage_error_pct(compensate_voltage(row, -station_.plant.units[unit].generator.transformer_x_pu),
                                       target.value_pu);
  }
  if (row.twin_stopped != 0) return std::nullopt;
  return compute_voltage_error_pct(row.voltage_pu, row.reference_pu);
}

bool JointControlFindings::is_breached(UnitId unit, TimeNs time_ns) const {
  const auto index = static_cast<std::size_t>((time_ns - station_.window.start_ns) / kWidthIntervalNs);
  const JointInterval& judged = intervals_[index];
  return held_voltages_[unit][index].finding >= HeldVoltage::Finding::kLimited ||
         (judged.state && is_taking_part(samples_[unit][index]) &&
          !(std::abs(judged.state->value_pu - judged.state->target_pu) <= judged.max_error_pu));
}

bool JointControlFindings::is_holding_without_order(UnitId unit, TimeNs time_ns) const {
  const auto index = static_cast<std::size_t>((time_ns - station_.window.start_ns) / kWidthIntervalNs);
  return !samples_.empty() && samples_[unit][index].has_no_order &&
         std::ranges::none_of(samples_, [&](const auto& samples) { return samples[index].has_own_faults; });
}

std::optional<JointControlState> JointControlFindings::get_final_state() const {
  return intervals_.empty() ? std::nullopt : intervals_.back().state;
}

}  // namespace peerex
