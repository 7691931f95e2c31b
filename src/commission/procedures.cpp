#include "commission/procedures.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "commission/response.h"
#include "commission/ride_through.h"
#include "core/error.h"

namespace peerex {
namespace {

/// When each procedure's stimulus starts.
constexpr double kStimulusS = 0.5;
constexpr double kMaxBumpPct = 0.01;
/// A missing bridge really changes the rectifier's voltage drop.
constexpr double kMaxBridgeBumpPct = 0.05;
constexpr std::size_t kChartPointCount = 1000;

const TraceQuantity kVoltage{"Terminal voltage (pu)", &MachineObservation::voltage_pu};
const TraceQuantity kReference{"Reference (pu)", &MachineObservation::reference_pu};
const TraceQuantity kFieldVoltage{"Field voltage (pu)", &MachineObservation::field_voltage_pu};
const TraceQuantity kFieldCurrent{"Field current (pu)", &MachineObservation::field_current_pu};
const TraceQuantity kActivePower{"Active power (pu)", &MachineObservation::active_power_pu};
const TraceQuantity kSpeed{"Speed deviation (pu)", &MachineObservation::speed_deviation_pu};
const TraceQuantity kSharing{"Mean over maximum bridge current (pu)", &MachineObservation::current_sharing_ratio};
const TraceQuantity kStatorCurrent{"Stator current (pu)", [](const MachineObservation& row) {
                                     return std::hypot(row.active_power_pu, row.reactive_power_pu) / row.voltage_pu;
                                   }};
const TraceQuantity kSusceptance{"Reactive power at rated voltage (pu)", [](const MachineObservation& row) {
                                   return row.reactive_power_pu / (row.voltage_pu * row.voltage_pu);
                                 }};

enum class VoltagePromise : std::uint8_t {
  kJudged,
  /// A step into a limiter or a deep dip is meant to leave the band, but not to trip, slip or oscillate.
  kOnlyMachineHealth,
  /// The comparison without the stabiliser may oscillate.
  kNotJudged,
};

bool is_health_clause(std::string_view clause) {
  return clause == kTrippedClause || clause == kLostSynchronismClause || clause == kOverspeedClause ||
         clause == kUndampedOscillationClause;
}

Verdict judge_machine_health(const PromiseResult& voltage) {
  Verdict verdict = Verdict::kPass;
  for (const Violation& violation : voltage.violations) {
    if (is_health_clause(violation.clause)) verdict = std::max(verdict, violation.get_verdict());
  }
  return verdict;
}

ProcedureRun judge_run(const Trace& trace, VoltagePromise voltage_promise) {
  ProcedureRun run{trace.name};
  if (trace.assessment.verdict == Verdict::kNoVerdict)
    return {trace.name, Verdict::kNoVerdict, {}, Verdict::kNoVerdict};
  for (const Promise promise : kPromises) {
    if (promise == Promise::kVoltage && voltage_promise == VoltagePromise::kNotJudged) continue;
    const PromiseResult& result = trace.assessment.get_promise(promise);
    const Verdict verdict = promise == Promise::kVoltage && voltage_promise == VoltagePromise::kOnlyMachineHealth
                                ? judge_machine_health(result)
                                : result.verdict;
    if (verdict > run.verdict) run = {trace.name, verdict};
    if (verdict == run.verdict) run.promise_names.push_back(get_name(promise));
  }
  run.report_verdict = trace.assessment.verdict;
  for (const Violation& violation : trace.assessment.get_promise(Promise::kVoltage).violations) {
    if (is_health_clause(violation.clause) || violation.clause == kLimitedClause)
      run.machine_findings.try_emplace(violation.clause,
                                       fmt::format("{} at {:.0f} ms", violation.message, to_ms(violation.start_ns)));
  }
  return run;
}

/// A run that ends before the unit has settled is repeated with this much more time, or with twice that of a record.
constexpr double kUndecidedExtensionS = 20;

struct ProcedureContext {
  std::filesystem::path runs_directory;
  ProcedureResult result;

  Trace run_variant(std::string_view variant, const Experiment& experiment, double duration_s,
                    VoltagePromise voltage_promise = VoltagePromise::kJudged) {
    const std::string name = variant.empty() ? result.name : fmt::format("{}.{}", result.name, variant);
    Trace trace = run_experiment(experiment, duration_s, runs_directory / name);
    ProcedureRun run = judge_run(trace, voltage_promise);
    if (run.verdict == Verdict::kUndecided) {
      // The longer run begins with the same history, so the figures still come from `trace`.
      const double extension_s =
          std::max(kUndecidedExtensionS, 2 * experiment.scenario.plant.recorder.post_trigger_ms / 1e3);
      run = judge_run(run_experiment(experiment, duration_s + extension_s, runs_directory / name), voltage_promise);
    }
    result.runs.push_back(std::move(run));
    return trace;
  }

  void add_figure(CommissioningFigure figure) { result.figures.push_back(std::move(figure)); }

  /// `title` ends with the unit in parentheses.
  void add_chart(const std::string& title, double interval_s, std::vector<ChartSeries> all_series) {
    const std::size_t unit_index = title.rfind('(') + 1;
    Chart chart{.title = title,
                .x_label = "Plant time (s)",
                .y_label = title.substr(unit_index, title.size() - unit_index - 1)};
    const std::size_t value_count = all_series.front().values.size();
    for (std::size_t index = 0; index < value_count;
         index += std::max<std::size_t>(value_count / kChartPointCount, 1)) {
      for (ChartSeries& series : all_series) series.values[chart.x_values.size()] = series.values.at(index);
      chart.x_values.push_back(static_cast<double>(index) * interval_s);
    }
    for (ChartSeries& series : all_series) series.values.resize(chart.x_values.size());
    chart.series = std::move(all_series);
    result.charts.push_back(std::move(chart));
  }

  /// Draws a limit on the last chart.
  void plot_limit(std::string name, double value) { result.charts.back().add_limit(std::move(name), value); }

  void plot_quantity(const TraceQuantity& quantity, const Trace& trace) {
    add_chart(quantity.label, trace.interval_s, {{"measured", trace.get_values(quantity)}});
  }

  void plot_voltage(const Trace& trace) {
    add_chart(kVoltage.label, trace.interval_s,
              {{"measured", trace.get_values(kVoltage)}, {"reference", trace.get_values(kReference), true}});
  }

  /// Plots the voltage of each variant minus the baseline's.
  void plot_bumps(const std::vector<std::pair<std::string, Trace>>& variants, const Trace& baseline) {
    std::vector<ChartSeries> differences;
    for (const auto& [name, trace] : variants) {
      std::ranges::transform(
          trace.rows, baseline.rows, std::back_inserter(differences.emplace_back(ChartSeries{name}).values),
          [](const auto& row, const auto& baseline_row) { return 100 * (row.voltage_pu - baseline_row.voltage_pu); });
    }
    add_chart("Voltage minus that of the same run without the event (%)", baseline.interval_s, std::move(differences));
    plot_limit("upper limit", kMaxBumpPct);
    plot_limit("lower limit", -kMaxBumpPct);
  }
};

double measure_bump_pct(const Trace& trace, const Trace& baseline) {
  return 100 * measure_max_difference(trace.get_values(kVoltage), baseline.get_values(kVoltage));
}

void test_steady_state(ProcedureContext& context, Experiment& experiment) {
  constexpr double kMaxErrorPct = 0.05;
  const Trace trace = context.run_variant("", experiment, 10);
  context.add_figure({.name = "max_error_pct",
                      .value = 100 * measure_max_difference(trace.get_values(kVoltage), trace.get_values(kReference)),
                      .maximum = kMaxErrorPct,
                      .label = "Largest voltage error (%)"});
  context.add_figure({.name = "current_sharing_ratio",
                      .value = std::ranges::min(trace.get_values(kSharing)),
                      .minimum = 0.9,
                      .label = "Mean over maximum bridge current"});
  context.plot_voltage(trace);
  context.plot_limit("upper limit", trace.rows.front().reference_pu + kMaxErrorPct / 100);
  context.plot_limit("lower limit", trace.rows.front().reference_pu - kMaxErrorPct / 100);
}

void test_step(ProcedureContext& context, Experiment& experiment, double step_pu,
               std::optional<double> max_overshoot_pct, std::optional<double> max_settling_time_s) {
  experiment.add_setpoint(kStimulusS, experiment.get_generator().setpoint_pu + step_pu);
  const Trace trace = context.run_variant("", experiment, 8);
  const StepResponse response = measure_step_response(trace.get_values(kVoltage, kStimulusS), trace.interval_s,
                                                      trace.rows.front().voltage_pu, trace.rows.back().reference_pu);
  context.add_figure({"rise_time_s", response.rise_time_s});
  context.add_figure({"overshoot_pct", response.overshoot_pct, max_overshoot_pct});
  context.add_figure({"settling_time_s", response.settling_time_s, max_settling_time_s});
  context.plot_voltage(trace);
  if (max_overshoot_pct) {
    context.plot_limit("overshoot limit", std::lerp(trace.rows.front().voltage_pu, trace.rows.back().reference_pu,
                                                    1 + *max_overshoot_pct / 100));
  }
  context.plot_quantity(kFieldVoltage, trace);
}

void test_no_load_step(ProcedureContext& context, Experiment& experiment) {
  experiment.get_generator().breaker_closed = false;
  experiment.set_initial_setpoint(0.95);
  test_step(context, experiment, 0.1, 15, 3);
}

void test_on_load_step(ProcedureContext& context, Experiment& experiment) {
  test_step(context, experiment, 0.03, {}, {});
}

void test_load_rejection(ProcedureContext& context, Experiment& experiment) {
  constexpr double kMaxVoltagePu = 1.15;
  experiment.set_load(0.9, 0.436);
  experiment.add_load_rejection(kStimulusS);
  const Trace trace = context.run_variant("", experiment, 10);
  context.add_figure({"peak_voltage_pu", std::ranges::max(trace.get_values(kVoltage)), kMaxVoltagePu});
  context.add_figure(
      {"settling_time_s", measure_settling_time_s(trace.get_values(kVoltage, kStimulusS), trace.interval_s,
                                                  trace.rows.back().reference_pu, 0.01)});
  context.add_figure({"overspeed_pct", 100 * std::ranges::max(trace.get_values(kSpeed))});
  context.plot_voltage(trace);
  context.plot_limit("limit", kMaxVoltagePu);
  context.plot_quantity(kFieldVoltage, trace);
}

void test_stabiliser(ProcedureContext& context, Experiment& experiment) {
  constexpr double kPulseEndS = kStimulusS + 0.4;
  // The voltage loop's own transient must decay before the rotor's swings are measured.
  constexpr double kTransientS = 0.5;
  experiment.add_setpoint(kStimulusS, experiment.get_generator().setpoint_pu + 0.05);
  experiment.add_setpoint(kPulseEndS, experiment.get_generator().setpoint_pu);
  const auto run_pulse = [&](const std::string& variant, bool is_enabled) {
    experiment.get_regulator().stabiliser.enabled = is_enabled;
    const Trace trace =
        context.run_variant(variant, experiment, 6, is_enabled ? VoltagePromise::kJudged : VoltagePromise::kNotJudged);
    const Oscillation oscillation =
        measure_oscillation(trace.get_values(kSpeed, kPulseEndS), trace.interval_s, kTransientS);
    context.add_figure({.name = variant + "_frequency_hz",
                        .value = oscillation.frequency_hz,
                        .label = fmt::format("Frequency, stabiliser {} (Hz)", variant)});
    context.add_figure({.name = variant + "_damping_ratio",
                        .value = oscillation.damping_ratio,
                        .label = "Damping ratio, stabiliser " + variant});
    return std::pair(trace, oscillation.damping_ratio);
  };
  const auto off = run_pulse("off", false);
  const auto on = run_pulse("on", true);
  context.result.figures.back().minimum = std::max(2 * off.second, 0.0);
  context.add_chart(
      kActivePower.label, on.first.interval_s,
      {{"stabiliser off", off.first.get_values(kActivePower)}, {"stabiliser on", on.first.get_values(kActivePower)}});
}

void test_stabiliser_on_stiff_bus(ProcedureContext& context, Experiment& experiment) {
  const MachineObservation load = experiment.solve_operating_point();
  experiment.scenario.plant.grid.lines = {{.x_pu = 0.005}};
  experiment.set_load(load.active_power_pu, load.reactive_power_pu);
  test_stabiliser(context, experiment);
}

/// As on site, the limit is moved near the operating point, and the reference is stepped across it.
void test_limiter(ProcedureContext& context, Experiment& experiment, const TraceQuantity& quantity, double step_pu,
                  void (*set_limit)(LimiterConfig&, double)) {
  LimiterConfig& limiters = experiment.get_regulator().limiters;
  limiters.enabled = false;
  const double limit_pu = quantity.get_value(experiment.solve_operating_point(step_pu / 2));
  limiters.enabled = true;
  set_limit(limiters, limit_pu);
  experiment.add_setpoint(kStimulusS, experiment.get_generator().setpoint_pu + step_pu);
  constexpr double kDurationS = 12;
  const Trace trace = context.run_variant("", experiment, kDurationS, VoltagePromise::kOnlyMachineHealth);
  const std::vector<double> values = trace.get_values(quantity, kStimulusS);
  constexpr double kTolerancePu = 0.005;
  context.add_figure({.name = "limit_pu", .value = limit_pu, .label = "Limit during the test (pu)"});
  context.add_figure({.name = "extreme_pu",
                      .value = step_pu > 0 ? std::ranges::max(values) : std::ranges::min(values),
                      .label = "Extreme value (pu)"});
  context.add_figure({"settling_time_s", measure_settling_time_s(values, trace.interval_s, limit_pu, kTolerancePu)});
  // An oscillating limiter passes through its limit, so one sample does not show that it has settled.
  const auto [low_pu, high_pu] = std::ranges::minmax(trace.get_values(quantity, kDurationS - 1));
  context.add_figure({"final_error_pu", std::max(high_pu - limit_pu, limit_pu - low_pu), kTolerancePu});
  context.plot_quantity(quantity, trace);
  context.plot_limit("limit", limit_pu);
}

void test_over_excitation_limiter(ProcedureContext& context, Experiment& experiment) {
  test_limiter(context, experiment, kFieldCurrent, 0.05, [](LimiterConfig& limiters, double limit_pu) {
    limiters.oel_limit_pu = limit_pu;
    limiters.oel_peak_ratio = 2;
    limiters.oel_peak_time_s = 0.2;
  });
}

void test_under_excitation_limiter(ProcedureContext& context, Experiment& experiment) {
  test_limiter(context, experiment, kSusceptance, -0.05,
               [](LimiterConfig& limiters, double limit_pu) { limiters.uel_q0_pu = limiters.uel_q1_pu = limit_pu; });
}

void test_volts_per_hertz_limiter(ProcedureContext& context, Experiment& experiment) {
  experiment.get_generator().breaker_closed = false;
  experiment.set_initial_setpoint(1);
  test_limiter(context, experiment, kVoltage, 0.05,
               [](LimiterConfig& limiters, double limit_pu) { limiters.vhz_limit_pu = limit_pu; });
}

void test_stator_current_limiter(ProcedureContext& context, Experiment& experiment) {
  // Near unity power factor, excitation hardly changes the stator current.
  experiment.set_load(0.3, 0.4);
  test_limiter(context, experiment, kStatorCurrent, 0.05, [](LimiterConfig& limiters, double limit_pu) {
    limiters.scl_limit_pu = limit_pu;
    limiters.scl_time_s = 0.6;
  });
}

void test_start_and_stop(ProcedureContext& context, Experiment& experiment) {
  constexpr double kMaxOvershootPct = 1;
  experiment.scenario.start = StartMode::kCold;
  experiment.get_generator().breaker_closed = false;
  const double setpoint_pu = experiment.get_generator().setpoint_pu;
  const double field_time_s = experiment.get_generator().tdo_p;
  const double stop_s = std::ceil(setpoint_pu / experiment.get_regulator().soft_start_ramp_pu_s + field_time_s);
  experiment.add_setpoint(stop_s, 0, ControlMode::kOff);
  // A rotating exciter cannot reverse the field voltage, so the flux needs three time constants to fall to 5%.
  const double max_decay_s = (experiment.get_regulator().has_rotating_exciter() ? 3.5 : 1) * field_time_s;
  const Trace trace = context.run_variant("", experiment, stop_s + std::ceil(max_decay_s));
  const std::vector<double> voltages = trace.get_values(kVoltage);
  const std::vector<double> decay = trace.get_values(kVoltage, stop_s);
  context.add_figure({"build_up_time_s",
                      measure_settling_time_s(std::span(voltages).first(voltages.size() - decay.size()),
                                              trace.interval_s, setpoint_pu, 0.01),
                      stop_s});
  context.add_figure(
      {"overshoot_pct", 100 * std::max(std::ranges::max(voltages) / setpoint_pu - 1, 0.0), kMaxOvershootPct});
  context.add_figure({.name = "de_excitation_time_s",
                      .value = measure_settling_time_s(decay, trace.interval_s, 0, 0.05),
                      .maximum = max_decay_s,
                      .label = "De-excitation to 0.05 pu (s)"});
  context.plot_quantity(kVoltage, trace);
  context.plot_limit("overshoot limit", setpoint_pu * (1 + kMaxOvershootPct / 100));
  context.plot_quantity(kFieldVoltage, trace);
}

void test_mode_transfer(ProcedureContext& context, Experiment& experiment) {
  // Each mode responds differently to noise, which would hide the bump.
  experiment.scenario.plant.sensor.noise_rms_pu = 0;
  experiment.set_load(0.8, 0.2);
  // The setpoints of that load must be valid, whatever range the unit allows in service.
  RegulatorConfig& regulator = experiment.get_regulator();
  regulator.power_factor_min = std::min(regulator.power_factor_min, 0.9);
  regulator.reactive_setpoint_max_pu = std::max(regulator.reactive_setpoint_max_pu, 0.3);
  const MachineObservation point = experiment.solve_operating_point();
  const Trace baseline = context.run_variant("baseline", experiment, 5);
  experiment.add_setpoint(1, point.field_current_pu, ControlMode::kFieldCurrent);
  experiment.add_setpoint(2, point.reactive_power_pu, ControlMode::kReactivePower);
  experiment.add_setpoint(3, point.active_power_pu / std::hypot(point.active_power_pu, point.reactive_power_pu),
                          ControlMode::kPowerFactor);
  experiment.add_setpoint(4, experiment.get_generator().setpoint_pu);
  const Trace trace = context.run_variant("", experiment, 5);
  std::vector<double> modes =
      trace.get_values({"", [](const MachineObservation& row) { return static_cast<double>(row.mode); }});
  const auto transfer_count = std::unique(modes.begin(), modes.end()) - modes.begin() - 1;
  context.add_figure({.name = "transfer_count", .value = static_cast<double>(transfer_count), .minimum = 4});
  context.add_figure({"bump_pct", measure_bump_pct(trace, baseline), kMaxBumpPct});
  context.plot_bumps({{"with the transfers", trace}}, baseline);
}

void test_changeover(ProcedureContext& context, Experiment& experiment) {
  const Trace baseline = context.run_variant("baseline", experiment, 3);
  std::vector<std::pair<std::string, Trace>> variants;
  for (const NodeRole role : {NodeRole::kController, NodeRole::kSensor, NodeRole::kBridge}) {
    Experiment with_fault = experiment;
    with_fault.add_crash(role, kStimulusS + 0.02, 0.3);
    const Trace trace = context.run_variant(get_name(role), with_fault, 3);
    context.add_figure({.name = fmt::format("{}_bump_pct", get_name(role)),
                        .value = measure_bump_pct(trace, baseline),
                        .maximum = role == NodeRole::kBridge ? kMaxBridgeBumpPct : kMaxBumpPct,
                        .label = fmt::format("Bump, {} lost (%)", get_name(role))});
    variants.emplace_back(fmt::format("{} lost", get_name(role)), trace);
  }
  context.plot_bumps(variants, baseline);
  context.plot_limit("upper limit, bridge", kMaxBridgeBumpPct);
  context.plot_limit("lower limit, bridge", -kMaxBridgeBumpPct);
}

void test_changeover_in_load_rejection(ProcedureContext& context, Experiment& experiment) {
  experiment.add_load_rejection(kStimulusS);
  test_changeover(context, experiment);
}

void test_ride_through(ProcedureContext& context, Experiment& experiment) {
  constexpr double kRecoveryS = 10;
  constexpr double kMaxAngleDeg = 180;
  const std::vector<RideThroughPoint>& curve = experiment.scenario.plant.grid.ride_through;
  const std::vector<RideThroughPoint> dips = list_dips(curve);
  if (dips.empty()) throw InputError("grid.ride_through has no dip to 0.9 pu or less that lasts for 1 ms");
  const double duration_s = kStimulusS + dips.back().time_ms / 1e3 + kRecoveryS;
  const double interval_s = experiment.scenario.plant.timing.cycle_us / 1e6;
  const auto chart_row_count = static_cast<std::size_t>((duration_s - kRecoveryS + 2) / interval_s);
  const TraceQuantity bus_voltage{
      "Bus voltage (pu)", [&](const MachineObservation& row) {
        return row.breaker_closed != 0 ? compute_bus_voltage_pu(row, experiment.get_generator().transformer_x_pu) : NAN;
      }};
  std::vector<ChartSeries> voltages{{"curve", std::vector<double>(chart_row_count), true}};
  for (std::size_t row = 0; row < chart_row_count; ++row) {
    const double time_ms = 1e3 * (static_cast<double>(row) * interval_s - kStimulusS);
    voltages.front().values[row] = time_ms < 0 ? NAN : get_curve_voltage_pu(curve, time_ms);
  }
  std::vector<ChartSeries> angles;
  // A rotor that a deep dip has accelerated gets less braking power at the next level than after a full recovery. So
  // the last variant has all levels in one run.
  for (std::size_t index = 0; index < dips.size() + (dips.size() > 1 ? 1 : 0); ++index) {
    const bool is_whole_curve = index == dips.size();
    const std::string variant = is_whole_curve ? "curve" : fmt::format("dip_{}", index + 1);
    const std::string label = is_whole_curve
                                  ? "All levels in a row"
                                  : fmt::format("{:.3g} pu for {:g} ms", dips[index].voltage_pu, dips[index].time_ms);
    const std::filesystem::path directory = context.runs_directory / fmt::format("{}.{}", context.result.name, variant);
    const Experiment faulted = is_whole_curve ? add_consecutive_dips(experiment, kStimulusS, dips, directory)
                                              : add_dip(experiment, kStimulusS, dips[index], directory);
    const Trace trace = context.run_variant(variant, faulted, duration_s, VoltagePromise::kOnlyMachineHealth);
    std::vector<double> angles_deg = unwrap_rotor_angles(trace);
    const auto add_figure = [&](std::string_view name, std::string_view words, double value,
                                std::optional<double> maximum) {
      context.add_figure({.name = fmt::format("{}_{}", variant, name),
                          .value = value,
                          .maximum = maximum,
                          .label = fmt::format("{}: {}", label, words)});
    };
    if (!is_whole_curve) add_figure("bus_voltage_pu", "lowest bus voltage (pu)", measure_dip_pu(faulted, trace), {});
    add_figure("rotor_angle_deg", "largest rotor angle (degrees)",
               std::abs(std::ranges::max(angles_deg, {}, [](double angle_deg) { return std::abs(angle_deg); })),
               kMaxAngleDeg);
    add_figure("trip_count", "trips", trace.rows.back().trip_mask != 0 ? 1 : 0, 0);
    add_figure("final_error_pct", "final voltage error (%)",
               100 * measure_max_difference(trace.get_values(kVoltage, duration_s - 1),
                                            trace.get_values(kReference, duration_s - 1)),
               1);
    voltages.push_back({label, trace.get_values(bus_voltage)});
    angles_deg.resize(chart_row_count);
    angles.push_back({label, std::move(angles_deg)});
  }
  context.add_chart(bus_voltage.label, interval_s, std::move(voltages));
  context.add_chart("Rotor angle (degrees)", interval_s, std::move(angles));
  context.plot_limit("pole slip", kMaxAngleDeg);
}

/// A function that a plant file can switch off.
enum class OptionalFunction : std::uint8_t { kNone, kStabiliser, kLimiters };

std::string find_disabling_key(OptionalFunction function, const RegulatorConfig& regulator) {
  if (function == OptionalFunction::kStabiliser && !regulator.stabiliser.enabled) return "regulator.pss_enabled";
  if (function == OptionalFunction::kLimiters && !regulator.limiters.enabled) return "regulator.limiters_enabled";
  return "";
}

struct Procedure {
  std::string_view name;
  std::string_view title;
  void (*run)(ProcedureContext&, Experiment&);
  std::string_view description;
  OptionalFunction function = OptionalFunction::kNone;
};

constexpr auto kProcedures = std::to_array<Procedure>({
    {"steady_state", "Steady state", test_steady_state, "10 s at the operating point, with sensor noise."},
    {"no_load_step", "No-load step", test_no_load_step, "Breaker open; the reference steps from 0.95 to 1.05 pu."},
    {"on_load_step", "On-load step", test_on_load_step, "At the operating point, the reference steps up by 0.03 pu."},
    {"load_rejection", "Load rejection", test_load_rejection, "The breaker opens at rated load and power factor 0.9."},
    {"stabiliser_local_mode", "Stabiliser, local mode", test_stabiliser,
     "A 0.05 pu reference pulse of 0.4 s swings the station against the grid.", OptionalFunction::kStabiliser},
    {"stabiliser_inter_unit_mode", "Stabiliser, inter-unit mode", test_stabiliser_on_stiff_bus,
     "A 0.05 pu reference pulse of 0.4 s swings one unit against a bus that the other units hold.",
     OptionalFunction::kStabiliser},
    {"over_excitation_limiter", "Over-excitation limiter", test_over_excitation_limiter,
     "A 0.05 pu step across a lowered field-current limit with a shortened time.", OptionalFunction::kLimiters},
    {"under_excitation_limiter", "Under-excitation limiter", test_under_excitation_limiter,
     "A 0.05 pu step down across a raised reactive-power limit.", OptionalFunction::kLimiters},
    {"volts_per_hertz_limiter", "V/Hz limiter", test_volts_per_hertz_limiter,
     "Breaker open; a 0.05 pu step across a lowered V/Hz limit.", OptionalFunction::kLimiters},
    {"stator_current_limiter", "Stator current limiter", test_stator_current_limiter,
     "A 0.05 pu step across a lowered stator-current limit with a shortened time.", OptionalFunction::kLimiters},
    {"start_and_stop", "Start and stop", test_start_and_stop,
     "Cold start of every node, field flashing, soft start and de-excitation."},
    {"mode_transfer", "Mode transfer", test_mode_transfer,
     "Voltage, field current, reactive power, power factor and back, without sensor noise."},
    {"changeover", "Changeover", test_changeover,
     "A controller, a sensor or a bridge loses power for 0.3 s and rejoins."},
    {"changeover_in_load_rejection", "Changeover in a load rejection", test_changeover_in_load_rejection,
     "A controller, a sensor or a bridge loses power for 0.3 s, from 20 ms after the breaker opens."},
    {kRideThroughProcedure, "Fault ride-through", test_ride_through,
     "At the operating point, three-phase faults that cover the curve grid.ride_through, with steps below its slopes."},
});

}  // namespace

ProcedureVerdict ProcedureResult::get_verdict() const {
  if (!disabling_key.empty()) return ProcedureVerdict::kDisabled;
  if (!error.empty() || !std::ranges::all_of(figures, &CommissioningFigure::is_accepted) ||
      std::ranges::any_of(runs, [](const ProcedureRun& run) { return run.verdict != Verdict::kPass; })) {
    return ProcedureVerdict::kFail;
  }
  return std::ranges::any_of(figures, &CommissioningFigure::has_limit) ? ProcedureVerdict::kPass
                                                                       : ProcedureVerdict::kNoLimit;
}

std::vector<std::string> list_procedure_names() {
  std::vector<std::string> names(kProcedures.size());
  std::ranges::transform(kProcedures, names.begin(), &Procedure::name);
  return names;
}

ProcedureResult run_procedure(std::string_view name, const Experiment& experiment,
                              const std::filesystem::path& runs_directory) {
  const Procedure& procedure =
      kProcedures.at(std::ranges::find(kProcedures, name, &Procedure::name) - kProcedures.begin());
  ProcedureContext context{runs_directory,
                           {std::string(name), std::string(procedure.title), std::string(procedure.description)}};
  Experiment working_copy = experiment;
  context.result.disabling_key = find_disabling_key(procedure.function, working_copy.get_regulator());
  if (!context.result.disabling_key.empty()) return context.result;
  try {
    procedure.run(context, working_copy);
  } catch (const InputError& error) {
    // A unit that cannot reach one procedure's operating point still gets the results of the others.
    context.result.error = error.what();
  }
  return context.result;
}

}  // namespace peerex
