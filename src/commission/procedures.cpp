#include "commission/procedures.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "commission/response.h"
#include "core/error.h"

namespace peerex {
namespace {

/// When each procedure's stimulus starts.
constexpr double kStimulusS = 0.5;
constexpr double kMaxBumpPct = 0.01;
constexpr std::size_t kChartPointCount = 1000;

const TraceQuantity kVoltage{"Terminal voltage (pu)", &MachineObservation::voltage_pu};
const TraceQuantity kReference{"Reference (pu)", &MachineObservation::reference_pu};
const TraceQuantity kFieldVoltage{"Field voltage (pu)", &MachineObservation::field_voltage_pu};
const TraceQuantity kFieldCurrent{"Field current (pu)", &MachineObservation::field_current_pu};
const TraceQuantity kActivePower{"Active power (pu)", &MachineObservation::active_power_pu};
const TraceQuantity kSpeed{"Speed deviation (pu)", &MachineObservation::speed_deviation_pu};
const TraceQuantity kSharing{"Mean over maximum bridge current", &MachineObservation::current_sharing_ratio};
const TraceQuantity kStatorCurrent{"Stator current (pu)", [](const MachineObservation& row) {
                                     return std::hypot(row.active_power_pu, row.reactive_power_pu) / row.voltage_pu;
                                   }};
const TraceQuantity kSusceptance{"Reactive power at rated voltage (pu)", [](const MachineObservation& row) {
                                   return row.reactive_power_pu / (row.voltage_pu * row.voltage_pu);
                                 }};

struct ProcedureContext {
  std::filesystem::path runs_directory;
  ProcedureResult result;

  Trace run_variant(std::string_view variant, const Experiment& experiment, double duration_s) {
    const std::string name = variant.empty() ? result.name : fmt::format("{}.{}", result.name, variant);
    Trace trace = run_experiment(experiment, duration_s, runs_directory / name);
    result.runs.emplace_back(name, trace.verdict);
    return trace;
  }

  void add_figure(CommissioningFigure figure) { result.figures.push_back(std::move(figure)); }

  void add_chart(const std::string& label, double interval_s, std::vector<ChartSeries> all_series) {
    Chart chart{.title = label, .x_label = "Plant time (s)", .y_label = label};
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

  void plot_quantity(const TraceQuantity& quantity, std::initializer_list<const Trace*> traces) {
    std::vector<ChartSeries> series;
    for (const Trace* trace : traces) series.push_back({trace->name, trace->get_values(quantity)});
    add_chart(quantity.label, (*traces.begin())->interval_s, std::move(series));
  }

  void plot_voltage(const Trace& trace) {
    add_chart(kVoltage.label, trace.interval_s,
              {{trace.name, trace.get_values(kVoltage)}, {"reference", trace.get_values(kReference), true}});
  }
};

double measure_bump_pct(const Trace& trace, const Trace& baseline) {
  return 100 * measure_max_difference(trace.get_values(kVoltage), baseline.get_values(kVoltage));
}

void test_steady_state(ProcedureContext& context, Experiment& experiment) {
  const Trace trace = context.run_variant("", experiment, 10);
  context.add_figure(
      {"max_error_pct", 100 * measure_max_difference(trace.get_values(kVoltage), trace.get_values(kReference)), 0.05});
  context.add_figure(
      {.name = "current_sharing_ratio", .value = std::ranges::min(trace.get_values(kSharing)), .minimum = 0.9});
  context.plot_voltage(trace);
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
  context.plot_quantity(kFieldVoltage, {&trace});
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
  experiment.set_load(0.9, 0.436);
  experiment.add_load_rejection(kStimulusS);
  const Trace trace = context.run_variant("", experiment, 10);
  context.add_figure({"peak_voltage_pu", std::ranges::max(trace.get_values(kVoltage)), 1.15});
  context.add_figure(
      {"settling_time_s", measure_settling_time_s(trace.get_values(kVoltage, kStimulusS), trace.interval_s,
                                                  trace.rows.back().reference_pu, 0.01)});
  context.add_figure({"overspeed_pct", 100 * std::ranges::max(trace.get_values(kSpeed))});
  context.plot_voltage(trace);
  context.plot_quantity(kFieldVoltage, {&trace});
}

void test_stabiliser(ProcedureContext& context, Experiment& experiment) {
  constexpr double kPulseEndS = kStimulusS + 0.4;
  // The voltage loop's own transient must decay before the rotor's swings are measured.
  constexpr double kRingDownStartS = kPulseEndS + 0.5;
  experiment.add_setpoint(kStimulusS, experiment.get_generator().setpoint_pu + 0.05);
  experiment.add_setpoint(kPulseEndS, experiment.get_generator().setpoint_pu);
  const auto run_pulse = [&](const std::string& variant, bool is_enabled) {
    experiment.get_regulator().stabiliser.enabled = is_enabled;
    const Trace trace = context.run_variant(variant, experiment, 6);
    const Oscillation oscillation = measure_oscillation(trace.get_values(kSpeed, kRingDownStartS), trace.interval_s);
    context.add_figure({variant + "_frequency_hz", oscillation.frequency_hz});
    context.add_figure({variant + "_damping_ratio", oscillation.damping_ratio});
    return std::pair(trace, oscillation.damping_ratio);
  };
  const auto off = run_pulse("off", false);
  const auto on = run_pulse("on", true);
  context.result.figures.back().minimum = std::max(2 * off.second, 0.0);
  context.plot_quantity(kActivePower, {&off.first, &on.first});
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
  const Trace trace = context.run_variant("", experiment, 12);
  const std::vector<double> values = trace.get_values(quantity, kStimulusS);
  constexpr double kTolerancePu = 0.005;
  context.add_figure({"limit_pu", limit_pu});
  context.add_figure({"extreme_pu", step_pu > 0 ? std::ranges::max(values) : std::ranges::min(values)});
  context.add_figure({"settling_time_s", measure_settling_time_s(values, trace.interval_s, limit_pu, kTolerancePu)});
  context.add_figure({"final_error_pu", std::abs(values.back() - limit_pu), kTolerancePu});
  context.add_chart(
      quantity.label, trace.interval_s,
      {{trace.name, trace.get_values(quantity)}, {"limit", std::vector(trace.rows.size(), limit_pu), true}});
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
  experiment.scenario.start = StartMode::kCold;
  experiment.get_generator().breaker_closed = false;
  const double setpoint_pu = experiment.get_generator().setpoint_pu;
  const double field_time_s = experiment.get_generator().tdo_p;
  const double stop_s = std::ceil(setpoint_pu / experiment.get_regulator().soft_start_ramp_pu_s + field_time_s);
  experiment.add_setpoint(stop_s, 0, ControlMode::kOff);
  const Trace trace = context.run_variant("", experiment, stop_s + std::ceil(field_time_s));
  const std::vector<double> voltages = trace.get_values(kVoltage);
  const std::vector<double> decay = trace.get_values(kVoltage, stop_s);
  context.add_figure({"build_up_time_s",
                      measure_settling_time_s(std::span(voltages).first(voltages.size() - decay.size()),
                                              trace.interval_s, setpoint_pu, 0.01),
                      stop_s});
  context.add_figure({"overshoot_pct", 100 * std::max(std::ranges::max(voltages) / setpoint_pu - 1, 0.0), 1});
  context.add_figure({"de_excitation_time_s", measure_settling_time_s(decay, trace.interval_s, 0, 0.05), field_time_s});
  context.plot_quantity(kVoltage, {&trace});
  context.plot_quantity(kFieldVoltage, {&trace});
}

void test_mode_transfer(ProcedureContext& context, Experiment& experiment) {
  // Each mode responds differently to noise, which would hide the bump.
  experiment.scenario.plant.sensor.noise_rms_pu = 0;
  experiment.set_load(0.8, 0.2);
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
}

void test_changeover(ProcedureContext& context, Experiment& experiment) {
  const Trace baseline = context.run_variant("baseline", experiment, 3);
  std::vector<ChartSeries> differences;
  for (const NodeRole role : {NodeRole::kController, NodeRole::kSensor, NodeRole::kBridge}) {
    Experiment with_fault = experiment;
    with_fault.add_crash(role, kStimulusS + 0.02, 0.3);
    const Trace trace = context.run_variant(get_name(role), with_fault, 3);
    // A missing bridge really changes the rectifier's voltage drop.
    context.add_figure({fmt::format("{}_bump_pct", get_name(role)), measure_bump_pct(trace, baseline),
                        role == NodeRole::kBridge ? 0.05 : kMaxBumpPct});
    ChartSeries& series = differences.emplace_back(ChartSeries{trace.name});
    std::ranges::transform(
        trace.rows, baseline.rows, std::back_inserter(series.values),
        [](const auto& row, const auto& baseline_row) { return 100 * (row.voltage_pu - baseline_row.voltage_pu); });
  }
  context.add_chart("Voltage minus baseline (%)", baseline.interval_s, std::move(differences));
}

void test_changeover_in_load_rejection(ProcedureContext& context, Experiment& experiment) {
  experiment.add_load_rejection(kStimulusS);
  test_changeover(context, experiment);
}

struct Procedure {
  std::string_view name;
  void (*run)(ProcedureContext&, Experiment&);
  std::string_view description;
};

constexpr auto kProcedures = std::to_array<Procedure>({
    {"steady_state", test_steady_state, "10 s at the operating point, with sensor noise."},
    {"no_load_step", test_no_load_step, "Breaker open; the reference steps from 0.95 to 1.05 pu."},
    {"on_load_step", test_on_load_step, "At the operating point, the reference steps up by 0.03 pu."},
    {"load_rejection", test_load_rejection, "The breaker opens at rated load and power factor 0.9."},
    {"stabiliser_local_mode", test_stabiliser,
     "A 0.05 pu reference pulse of 0.4 s swings the station against the grid."},
    {"stabiliser_inter_unit_mode", test_stabiliser_on_stiff_bus,
     "The same pulse swings one unit against a bus that the other units hold."},
    {"over_excitation_limiter", test_over_excitation_limiter,
     "A step across a lowered field-current limit with a shortened time."},
    {"under_excitation_limiter", test_under_excitation_limiter, "A step down across a raised reactive-power limit."},
    {"volts_per_hertz_limiter", test_volts_per_hertz_limiter, "Breaker open; a step across a lowered V/Hz limit."},
    {"stator_current_limiter", test_stator_current_limiter,
     "A step across a lowered stator-current limit with a shortened time."},
    {"start_and_stop", test_start_and_stop, "Cold start of every node, field flashing, soft start and de-excitation."},
    {"mode_transfer", test_mode_transfer,
     "Voltage, field current, reactive power, power factor and back, without sensor noise."},
    {"changeover", test_changeover, "A controller, a sensor or a bridge loses power for 0.3 s and rejoins."},
    {"changeover_in_load_rejection", test_changeover_in_load_rejection,
     "The same losses, 20 ms after the breaker opens."},
});

}  // namespace

bool ProcedureResult::is_accepted() const {
  return error.empty() && std::ranges::all_of(figures, &CommissioningFigure::is_accepted) &&
         std::ranges::all_of(runs, [](const auto& run) { return run.second == Verdict::kPass; });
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
  ProcedureContext context{runs_directory, {std::string(name), std::string(procedure.description)}};
  Experiment working_copy = experiment;
  try {
    procedure.run(context, working_copy);
  } catch (const InputError& error) {
    // A unit that cannot reach one procedure's operating point still gets the results of the others.
    context.result.error = error.what();
  }
  return context.result;
}

}  // namespace peerex
