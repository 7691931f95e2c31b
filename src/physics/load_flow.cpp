#include "physics/load_flow.h"

#include <algorithm>
#include <boost/math/tools/toms748_solve.hpp>
#include <functional>
#include <optional>

#include "config/station_file.h"
#include "control/dispatch.h"
#include "control/regulator.h"
#include "core/error.h"
#include "core/random.h"
#include "physics/joint_load_flow.h"

namespace peerex {
namespace {

constexpr double kMaxVoltagePu = 2;
constexpr double kMinVoltagePu = 0.01;
constexpr double kScanStepPu = 0.02;
/// The scan's point at 1.2 pu, with the rounding errors of its steps.
constexpr double kUsualMaxVoltagePu = [] {
  double voltage_pu = kMaxVoltagePu;
  for (int step = 0; step < 40; ++step) voltage_pu -= kScanStepPu;
  return voltage_pu;
}();

/// Returns the highest voltage in [minimum_pu, kMaxVoltagePu] at which `residual` falls through 0. A load flow has a
/// second, unstable solution at a lower voltage, so the search brackets from above. It starts near `estimate_pu`
/// if that is given, and otherwise at kUsualMaxVoltagePu, unless that start is too low.
template <typename Function>
std::optional<double> find_highest_root(const Function& residual, double minimum_pu,
                                        std::optional<double> estimate_pu = {}) {
  double upper_pu =
      estimate_pu && residual(*estimate_pu + kScanStepPu / 2) < 0 ? *estimate_pu + kScanStepPu / 2 : kMaxVoltagePu;
  if (!(residual(upper_pu) < 0)) return std::nullopt;
  if (upper_pu == kMaxVoltagePu && minimum_pu < kUsualMaxVoltagePu && residual(kUsualMaxVoltagePu) < 0)
    upper_pu = kUsualMaxVoltagePu;
  while (upper_pu > minimum_pu) {
    const double lower_pu = std::max(upper_pu - kScanStepPu, minimum_pu);
    if (residual(lower_pu) >= 0) {
      std::uintmax_t max_iteration_count = 200;
      return boost::math::tools::toms748_solve(residual, lower_pu, upper_pu,
                                               boost::math::tools::eps_tolerance<double>(), max_iteration_count)
          .first;
    }
    upper_pu = lower_pu;
  }
  return std::nullopt;
}

/// One unit's steady state as a function of the bus voltage, to which its phasors are relative.
class UnitFlow {
 public:
  UnitFlow(const PlantConfig& plant, StartMode start, std::uint64_t seed, UnitId unit, const Setpoint& setpoint,
           const BusConnection& connection)
      : unit_(unit),
        connection_(connection),
        config_(resolve_bias(plant, unit)),
        regulator_(plant, unit),
        setpoint_(setpoint),
        is_de_excited_(!config_.generator.breaker_closed &&
                       (start == StartMode::kCold || setpoint.mode == ControlMode::kOff)) {
    GeneratorConfig& machine = config_.generator;
    // With the breaker closed, these modes keep a voltage reference, which only kHold can have stored.
    const bool has_reference = setpoint.mode == ControlMode::kHold && setpoint.value_pu > 0;
    if (setpoint.mode >= ControlMode::kOff && machine.breaker_closed)
      setpoint_ = {.value_pu = has_reference ? setpoint.value_pu : machine.setpoint_pu};
    apply_parameter_spread(seed, unit, machine);
  }

  [[nodiscard]] double get_active_power_pu() const {
    return config_.generator.breaker_closed ? config_.generator.active_power_pu : 0;
  }

  /// Without an operating point, returns the current at the lowest terminal voltage that transfers the power. It is on
  /// the base of the bus.
  [[nodiscard]] Phasor solve_current_pu(double bus_pu) const {
    return connection_.rating_ratio *
           get_current_pu(find_voltage_pu(bus_pu).value_or(get_min_voltage_pu(bus_pu)), bus_pu);
  }

  /// Call it once the load flow has failed. Throws InputError if the droop is the cause: the compensated voltage must
  /// rise with the terminal voltage.
  void check_droop() const {
    if (!config_.generator.breaker_closed || config_.regulator.droop_pu + config_.generator.transformer_x_pu > 0)
      return;
    throw OperatingPointError(
        {unit_, {"regulator.droop_pu", "generator.transformer_x_pu"}},
        "{}: no operating point exists: regulator.droop_pu = {} compensates all of generator.transformer_x_pu = {}; "
        "their sum must be positive",
        get_unit_name(unit_), config_.regulator.droop_pu, config_.generator.transformer_x_pu);
  }

  [[nodiscard]] Generator create_generator(Phasor bus_voltage_pu, double frequency_hz) const {
    check_gate_opening();
    const double bus_pu = get_magnitude(bus_voltage_pu);
    const std::optional<double> magnitude_pu = find_voltage_pu(bus_pu);
    if (!config_.generator.breaker_closed && (is_de_excited_ || !magnitude_pu))
      return {config_, frequency_hz, 0, 0, connection_};
    if (!magnitude_pu || solve_machine(*magnitude_pu, bus_pu).measurement.field_current_pu < 0) {
      check_droop();
      throw OperatingPointError(
          {unit_, {"generator.setpoint_pu", "generator.active_power_pu", "grid.voltage_pu"}},
          "{}: no operating point with a positive field current has generator.setpoint_pu = {} and "
          "generator.active_power_pu = {:.4g} at a bus voltage of {:.4g} pu",
          get_unit_name(unit_), setpoint_.value_pu, get_active_power_pu(), bus_pu);
    }
    Generator generator(config_, frequency_hz, get_voltage_pu(*magnitude_pu, bus_pu) * bus_voltage_pu / bus_pu,
                        get_power_pu(*magnitude_pu, bus_pu), connection_);
    const double command = generator.get_supply().command;
    if (const RegulatorConfig& regulator = config_.regulator;
        regulator.has_rotating_exciter() && (command > regulator.vrmax || command < regulator.vrmin)) {
      throw OperatingPointError(
          {unit_, {"regulator.kp", "regulator.vrmax", "regulator.vrmin", "regulator.ke"}},
          "{}: the operating point needs {:.4g} pu at the exciter's input with regulator.ke = {:.4g}, beyond "
          "regulator.kp = {} times regulator.vrmin = {} to regulator.vrmax = {}",
          get_unit_name(unit_), command * regulator.kp, regulator.rotating.ke, regulator.kp, regulator.vrmin,
          regulator.vrmax);
    }
    if (command > config_.regulator.vrmax) {
      throw OperatingPointError(
          {unit_, {"regulator.kp", "regulator.vrmax", "regulator.kc", "generator.setpoint_pu"}},
          "{}: the operating point needs a field voltage of {:.4g} pu, above the rectifier's ceiling with "
          "regulator.kp = {}, regulator.kc = {} and regulator.vrmax = {}",
          get_unit_name(unit_), generator.get_output(0).field_voltage_pu, config_.regulator.kp, config_.regulator.kc,
          config_.regulator.vrmax);
    }
    return generator;
  }

 private:
  void check_gate_opening() const {
    const GovernorConfig& governor = config_.governor;
    const double speed_pu = config_.generator.breaker_closed ? connection_.speed_deviation_pu : 0;
    const double gate_pu = compute_steady_gate_pu(
        governor, get_active_power_pu() + config_.generator.d * speed_pu * (1 + speed_pu), speed_pu);
    if (!governor.enabled || (gate_pu >= governor.gmin && gate_pu <= governor.gmax)) return;
    throw OperatingPointError(
        {unit_, {"governor.gmax", "governor.gmin", "generator.active_power_pu"}},
        "{}: an active power of {:.4g} pu (generator.active_power_pu, with its parameter_spread) needs a gate opening "
        "of {:.4g}, outside governor.gmin = {} and governor.gmax = {}",
        get_unit_name(unit_), get_active_power_pu(), gate_pu, governor.gmin, governor.gmax);
  }

  [[nodiscard]] double get_quadrature_drop_pu(double bus_pu) const {
    return get_active_power_pu() * config_.generator.transformer_x_pu / bus_pu;
  }
  [[nodiscard]] double get_min_voltage_pu(double bus_pu) const {
    return get_quadrature_drop_pu(bus_pu) + kMinVoltagePu;
  }

  [[nodiscard]] Phasor get_voltage_pu(double magnitude_pu, double bus_pu) const {
    const double drop_pu = get_quadrature_drop_pu(bus_pu);
    return {std::sqrt(magnitude_pu * magnitude_pu - drop_pu * drop_pu), drop_pu};
  }

  [[nodiscard]] Phasor get_current_pu(double magnitude_pu, double bus_pu) const {
    if (!config_.generator.breaker_closed) return 0;
    return multiply_phasors(get_voltage_pu(magnitude_pu, bus_pu) - bus_pu,
                            {0, -1 / config_.generator.transformer_x_pu});
  }

  [[nodiscard]] Phasor get_power_pu(double magnitude_pu, double bus_pu) const {
    const Phasor power_pu =
        multiply_phasors(get_voltage_pu(magnitude_pu, bus_pu), std::conj(get_current_pu(magnitude_pu, bus_pu)));
    return {get_active_power_pu(), power_pu.imag()};
  }

  [[nodiscard]] SteadyState solve_machine(double magnitude_pu, double bus_pu) const {
    return solve_steady_state(config_.generator, magnitude_pu, get_power_pu(magnitude_pu, bus_pu));
  }

  [[nodiscard]] std::optional<double> find_voltage_pu(double bus_pu) const {
    return find_highest_root(
        [&](double magnitude_pu) {
          return regulator_.compute_steady_error(solve_machine(magnitude_pu, bus_pu).measurement, setpoint_);
        },
        get_min_voltage_pu(bus_pu));
  }

  UnitId unit_;
  BusConnection connection_;
  UnitConfig config_;
  /// Has the nominal parameters, as the unit's controllers do.
  Regulator regulator_;
  Setpoint setpoint_;
  bool is_de_excited_;
};

/// Returns the bus voltage relative to the grid's source.
Phasor solve_steady_bus_voltage(const PlantConfig& plant, const GridEquivalent& grid, std::span<const UnitFlow> flows,
                                std::optional<double> estimate_pu = {}) {
  const auto solve_source_pu = [&](double bus_pu) {
    Phasor current_pu;
    for (const UnitFlow& flow : flows) current_pu += flow.solve_current_pu(bus_pu);
    return bus_pu - current_pu / grid.line_admittance_pu;
  };
  // The residual compares in-phase components, which excludes solutions with more than 90 degrees across the lines.
  const std::optional<double> bus_pu = find_highest_root(
      [&](double candidate_pu) {
        const Phasor source_pu = solve_source_pu(candidate_pu);
        const double squared_pu = std::norm(grid.source_voltage_pu) - source_pu.imag() * source_pu.imag();
        return std::sqrt(std::max(squared_pu, 0.0)) - source_pu.real();
      },
      kMinVoltagePu, estimate_pu);
  const Phasor source_pu = bus_pu ? solve_source_pu(*bus_pu) : 0;
  if (!bus_pu || std::abs(get_magnitude(source_pu) - get_magnitude(grid.source_voltage_pu)) > 1e-6) {
    for (const UnitFlow& flow : flows) flow.check_droop();
    const auto unit =
        static_cast<UnitId>(std::ranges::max_element(flows, {}, &UnitFlow::get_active_power_pu) - flows.begin());
    const GeneratorConfig& machine = plant.units[unit].generator;
    throw OperatingPointError(
        {unit,
         {"grid.lines", "generator.active_power_pu", "generator.setpoint_pu", "generator.transformer_x_pu",
          "grid.voltage_pu"}},
        "{}: no operating point exists: grid.lines cannot carry the station's output with "
        "generator.active_power_pu = {}, generator.setpoint_pu = {}, generator.transformer_x_pu = {} and "
        "grid.voltage_pu = {}",
        get_unit_name(unit), machine.active_power_pu, machine.setpoint_pu, machine.transformer_x_pu,
        plant.grid.voltage_pu);
  }
  return *bus_pu * std::conj(source_pu) / get_magnitude(source_pu);
}

std::vector<UnitFlow> create_flows(const PlantConfig& plant, StartMode start, const GridEquivalent& grid,
                                   std::uint64_t seed, std::span<const Setpoint> setpoints) {
  const std::vector<double> rating_ratios = compute_rating_ratios(plant);
  std::vector<UnitFlow> flows;
  flows.reserve(setpoints.size());
  for (const Setpoint& setpoint : setpoints)
    flows.emplace_back(plant, start, seed, static_cast<UnitId>(flows.size()), setpoint,
                       BusConnection{rating_ratios[flows.size()], grid.speed_deviation_pu});
  return flows;
}

std::vector<Generator> create_generators(const PlantConfig& plant, std::span<const UnitFlow> flows,
                                         Phasor bus_voltage_pu) {
  std::vector<Generator> generators;
  generators.reserve(flows.size());
  for (const UnitFlow& flow : flows) generators.push_back(flow.create_generator(bus_voltage_pu, plant.frequency_hz));
  return generators;
}

/// Returns each station's bus voltage relative to the grid's source. The secant method finds the magnitude of the
/// common bus's voltage, from which each station follows on its own. `update_flows` is called for each station with
/// its feeder, and returns whether the station's flows depend on that.
std::vector<Phasor> solve_cascade_bus_voltages(
    const Scenario& scenario, const GridEquivalent& grid, std::span<const std::vector<UnitFlow>> stations,
    const std::function<bool(int station, const GridEquivalent& feeder)>& update_flows) {
  constexpr int kMaxIterationCount = 50;
  // Above the error of resolve_joint_setpoints().
  constexpr double kJointTolerancePu = 1e-9;
  double tolerance_pu = 1e-12;
  const SharedLine shared_line(scenario);
  const PlantConfig& plant = scenario.plant;
  Phasor common_bus_pu = grid.source_voltage_pu;
  std::vector<std::optional<double>> estimates_pu(stations.size());
  double step_pu = 0;
  double previous_error_pu = 0;
  for (int iteration = 0; iteration < kMaxIterationCount; ++iteration) {
    std::vector<Phasor> voltages_pu;
    Phasor current_pu;
    for (int station = 0; station < std::ssize(stations); ++station) {
      const PlantConfig& design = plant.get_station(station);
      GridEquivalent feeder = shared_line.get_feeder(GridSchedule(scenario, design).get_circuit());
      feeder.source_voltage_pu = common_bus_pu;
      voltages_pu.push_back(call_for_station(plant.stations != nullptr, station, [&] {
        if (update_flows(station, feeder)) tolerance_pu = kJointTolerancePu;
        return solve_steady_bus_voltage(design, feeder, stations[station], estimates_pu[station]);
      }));
      estimates_pu[station] = get_magnitude(voltages_pu.back());
      current_pu += multiply_phasors(voltages_pu.back() - common_bus_pu, feeder.line_admittance_pu) *
                    compute_base_ratio(plant, station);
    }
    const Phasor source_pu = common_bus_pu - multiply_phasors(shared_line.impedance_pu, current_pu);
    const double error_pu = get_magnitude(source_pu) - get_magnitude(grid.source_voltage_pu);
    if (std::abs(error_pu) < tolerance_pu) {
      for (Phasor& voltage_pu : voltages_pu)
        voltage_pu = divide_phasors(voltage_pu, source_pu / get_magnitude(source_pu));
      return voltages_pu;
    }
    step_pu = iteration == 0 ? -error_pu : step_pu * error_pu / (previous_error_pu - error_pu);
    previous_error_pu = error_pu;
    common_bus_pu += step_pu;
  }
  throw OperatingPointError(
      {0, {"grid.lines", "grid.shared_ratio"}},
      "no operating point exists: grid.lines cannot carry the cascade's output with grid.shared_ratio = {}",
      shared_line.ratio);
}

}  // namespace

void apply_parameter_spread(std::uint64_t seed, UnitId unit, GeneratorConfig& machine) {
  Random random(derive_seed(seed, "parameter_spread", unit));
  for (double* parameter : {&machine.h, &machine.tdo_p, &machine.active_power_pu}) {
    *parameter *= 1 + random.draw_real(-machine.parameter_spread, machine.parameter_spread);
  }
}

std::vector<Generator> create_steady_generators(const Scenario& scenario, const GridEquivalent& grid,
                                                std::span<const Setpoint> setpoints) {
  const std::vector<UnitFlow> flows = create_flows(scenario.plant, scenario.start, grid, scenario.seed, setpoints);
  return create_generators(scenario.plant, flows, solve_steady_bus_voltage(scenario.plant, grid, flows));
}

std::vector<std::vector<Generator>> create_cascade_generators(const Scenario& scenario, const GridEquivalent& grid,
                                                              std::span<const Setpoint> setpoints) {
  const PlantConfig& plant = scenario.plant;
  std::vector<std::vector<UnitFlow>> flows(plant.station_count);
  const auto update_flows = [&](int station, const GridEquivalent& feeder) {
    const PlantConfig& design = plant.get_station(station);
    const std::span<const Setpoint> stored = select_station_setpoints(plant, station, setpoints);
    const bool has_joint_control = std::ranges::any_of(stored, is_joint, &Setpoint::mode);
    if (!has_joint_control && !flows[station].empty()) return false;
    const std::uint64_t seed = derive_station_seed(scenario.station->cascade_seed, station);
    std::vector<Setpoint> resolved =
        stored.empty() ? list_default_setpoints(design) : std::vector(stored.begin(), stored.end());
    if (has_joint_control)
      resolved = resolve_joint_setpoints({.seed = seed, .start = scenario.start, .plant = design}, feeder, stored);
    flows[station] = create_flows(design, scenario.start, grid, seed, resolved);
    return has_joint_control;
  };
  const std::vector<Phasor> bus_voltages_pu = solve_cascade_bus_voltages(scenario, grid, flows, update_flows);
  std::vector<std::vector<Generator>> generators(plant.station_count);
  for (int station = 0; station < plant.station_count; ++station) {
    generators[station] = call_for_station(plant.stations != nullptr, station, [&] {
      return create_generators(plant, flows[station], bus_voltages_pu[station]);
    });
  }
  return generators;
}

std::span<const Setpoint> select_station_setpoints(const PlantConfig& plant, int station,
                                                   std::span<const Setpoint> setpoints) {
  if (setpoints.empty()) return {};
  std::size_t unit_count = 0;
  for (int index = 0; index < plant.station_count; ++index) unit_count += plant.get_station(index).units.size();
  if (setpoints.size() != unit_count)
    throw std::invalid_argument(
        fmt::format("the cascade has {} units, but {} setpoints", unit_count, setpoints.size()));
  for (int earlier = 0; earlier < station; ++earlier)
    setpoints = setpoints.subspan(plant.get_station(earlier).units.size());
  return setpoints.first(plant.get_station(station).units.size());
}

std::vector<Setpoint> list_default_setpoints(const PlantConfig& plant) {
  std::vector<Setpoint> setpoints;
  setpoints.reserve(plant.units.size());
  for (const UnitConfig& unit : plant.units) setpoints.push_back({.value_pu = unit.generator.setpoint_pu});
  return setpoints;
}

}  // namespace peerex
