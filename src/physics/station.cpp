#include "physics/station.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "config/schedule.h"
#include "control/regulator.h"
#include "core/error.h"
#include "core/prefetch.h"
#include "core/random.h"
#include "core/state_archive.h"
#include "physics/grid.h"
#include "physics/ideal_coordinator.h"
#include "physics/joint_load_flow.h"
#include "physics/plugin_twins.h"
#include "physics/protection.h"

namespace peerex {
namespace {

/// A smaller distance from the twin, or effect of that on another station's grid, is within the promise.
constexpr double kMinDisplacementPu = 0.002;

/// What is attached to each machine of the plant and of the twin.
struct Instruments {
  Protection protection;
  /// At the newest sampling instant.
  GeneratorOutput output;
  Measurement measurement;
  /// The rotor angle, which wraps at half a turn, has done so since the previous sample.
  bool has_slipped_pole = false;
  /// The breaker has opened since the previous sample. The next one reports that, even if it has closed again.
  bool has_breaker_opened = false;

  void sample_generator(const Generator& generator, double fraction) {
    const double previous_angle_turns = output.rotor_angle_turns;
    output = generator.get_output(fraction);
    const bool is_closed = !std::exchange(has_breaker_opened, false) && generator.is_breaker_closed();
    has_slipped_pole =
        measurement.is_breaker_closed() && is_closed && std::abs(output.rotor_angle_turns - previous_angle_turns) > 0.5;
    measurement = output.get_measurement(is_closed);
  }

  [[nodiscard]] bool is_tripped() const { return protection.get_trip_mask() != 0; }
};

struct Unit {
  TimeNs phase_ns;
  bool is_normally_closed;
  double min_synchronising_voltage_pu;
  bool has_fired = false;
  bool has_twin_started = false;
  Instruments plant;
  Rectifier rectifier;
  /// At the newest sampling instant. The first is updated only while the breaker is open.
  double bus_voltage_pu = 0;
  double grid_phase_turns = 0;
  /// 0 while the breaker is open.
  Phasor negative_bus_voltage_pu;
  WaveformEnvelope envelope;
  /// The switchings that no snapshot has included yet.
  std::vector<EnvelopeStep> pending_steps;

  Instruments twin;
  /// The twin's sample of the cycle before twin.measurement: a command fires one cycle after its sample.
  Measurement delayed_twin_measurement;
  Setpoint setpoint;
  std::uint8_t twin_limiter_mask = 0;
  /// StationPhysics::plugin_twins_ then computes twin_state.
  bool has_plugin = false;
  RegulatorState twin_state;
  Regulator twin_regulator;

  [[nodiscard]] double get_reference_pu(const Measurement& measurement) const {
    if (setpoint.mode == ControlMode::kFieldCurrent || is_de_exciting(twin.measurement, setpoint)) {
      return twin.measurement.voltage_pu;
    }
    return twin_regulator.get_target_voltage_pu(measurement, setpoint, twin_state);
  }

  [[nodiscard]] bool is_displaced() const {
    return !plant.is_tripped() &&
           std::abs(plant.measurement.voltage_pu - twin.measurement.voltage_pu) > kMinDisplacementPu;
  }

  /// Unlike the twin's reference, this has no ramp in voltage mode.
  [[nodiscard]] double get_requested_voltage_pu() const {
    return setpoint.mode == ControlMode::kVoltage
               ? twin_regulator.remove_compensation(plant.measurement, setpoint.value_pu)
               : get_reference_pu(plant.measurement);
  }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(has_fired, has_twin_started, plant, rectifier, bus_voltage_pu, grid_phase_turns, envelope, pending_steps);
    archive(negative_bus_voltage_pu, twin, delayed_twin_measurement, setpoint, twin_limiter_mask, twin_state);
  }
};

/// The grid at both ends of an integration step.
struct StepGrid {
  GridEquivalent start;
  GridEquivalent end;
  /// Zero in a balanced grid.
  std::array<ReducedNetwork, 2> networks{};
};

/// The envelope is relative to the rated frequency, against which the grid's source has advanced by `grid_phase_turns`.
WaveformEnvelope make_envelope(GeneratorOutput output, double grid_phase_turns) {
  if (grid_phase_turns != 0) {
    const Phasor rotation = make_unit_phasor(grid_phase_turns);
    output.voltage_pu = multiply_phasors(output.voltage_pu, rotation);
    output.current_pu = multiply_phasors(output.current_pu, rotation);
  }
  return {std::complex<float>(output.voltage_pu), std::complex<float>(output.current_pu),
          static_cast<float>(output.field_voltage_pu), static_cast<float>(output.field_current_pu)};
}

WaveformEnvelope add_negative_sequence(WaveformEnvelope envelope, const Generator& generator, Phasor bus_voltage_pu,
                                       double grid_phase_turns) {
  if (bus_voltage_pu == 0.0) return envelope;
  const NegativeSequence negative = compute_negative_sequence(
      generator.get_config(), multiply_phasors(bus_voltage_pu, make_unit_phasor(grid_phase_turns)));
  envelope.negative_voltage_pu = std::complex<float>(negative.voltage_pu);
  envelope.negative_current_pu = std::complex<float>(negative.current_pu);
  return envelope;
}

void write_snapshot(Unit& unit, const Generator& generator, TimeNs time_ns, UnitSnapshot& snapshot) {
  const Measurement& measurement = unit.plant.measurement;
  snapshot.time_ns = time_ns;
  snapshot.machine = {.voltage_pu = measurement.voltage_pu,
                      .reference_pu = unit.get_requested_voltage_pu(),
                      .twin_voltage_pu = unit.twin.measurement.voltage_pu,
                      .twin_reference_pu = unit.get_reference_pu(unit.twin.measurement),
                      .field_voltage_pu = static_cast<float>(measurement.field_voltage_pu),
                      .field_current_pu = static_cast<float>(measurement.field_current_pu),
                      .active_power_pu = static_cast<float>(measurement.active_power_pu),
                      .reactive_power_pu = static_cast<float>(measurement.reactive_power_pu),
                      .speed_deviation_pu = static_cast<float>(measurement.speed_deviation_pu),
                      .rotor_angle_rad = static_cast<float>(unit.plant.output.rotor_angle_turns * kRadiansPerTurn),
                      .current_sharing_ratio = static_cast<float>(unit.rectifier.get_sharing_ratio()),
                      .mode = unit.setpoint.mode,
                      .twin_limiter_mask = unit.twin_limiter_mask,
                      .trip_mask = unit.plant.protection.get_trip_mask(),
                      .breaker_closed = measurement.is_breaker_closed(),
                      .twin_failed = unit.twin.is_tripped() || unit.twin.has_slipped_pole};
  snapshot.measurement = measurement;
  snapshot.bus_voltage_pu = unit.bus_voltage_pu;
  unit.rectifier.read_currents(unit.plant.is_tripped() ? 0 : measurement.field_current_pu, snapshot.bridges);
  snapshot.previous_envelope = unit.envelope;
  snapshot.envelope = unit.envelope =
      add_negative_sequence(make_envelope(unit.plant.output, unit.grid_phase_turns), generator,
                            unit.negative_bus_voltage_pu, unit.grid_phase_turns);
  snapshot.envelope_steps.count = 0;
  while (!unit.pending_steps.empty() && unit.pending_steps.front().time_ns <= time_ns) {
    snapshot.envelope_steps.add_step(unit.pending_steps.front());
    unit.pending_steps.erase(unit.pending_steps.begin());
  }
}

}  // namespace

/// Step n integrates all machines from n * cycle to (n + 1) * cycle with the firings of cycle n - 1, and interpolates
/// each unit's sample at its phase. The next step corrects each field flux for the time after that unit's own firing.
class StationPhysics::Implementation {
 public:
  Implementation(const Scenario& scenario, std::int64_t first_step, std::span<const Setpoint> initial_setpoints)
      : cycle_ns_(from_us(scenario.plant.timing.cycle_us)),
        cycle_s_(to_seconds(cycle_ns_)),
        time_ns_(first_step * cycle_ns_),
        is_cold_start_(scenario.start == StartMode::kCold),
        frequency_hz_(scenario.plant.frequency_hz),
        schedule_(scenario),
        twin_coordinator_(scenario.plant) {
    const std::span<const Setpoint> own_setpoints =
        scenario.station ? select_station_setpoints(scenario.plant, scenario.station->index, initial_setpoints)
                         : initial_setpoints;
    std::vector<Setpoint> setpoints(own_setpoints.begin(), own_setpoints.end());
    if (setpoints.empty()) setpoints = list_default_setpoints(scenario.plant);
    create_generators(scenario, scenario.station ? initial_setpoints : setpoints);
    twin_generators_ = generators_;
    last_grid_ = get_grid(std::max<TimeNs>(time_ns_, 0));
    for (const Setpoint& setpoint : setpoints) add_unit(scenario, setpoint);
  }

  void set_exchange(InjectionExchange exchange) { cascade_.value().set_exchange(std::move(exchange)); }
  GridSchedule& get_remote_schedule(int station) { return cascade_.value().get_schedule(station); }
  void schedule_event(const Event& event) { schedule_.add_event(event); }
  void end_event(const Event& event, TimeNs end_ns) { schedule_.end_event(event, end_ns); }

  void step(std::span<const UnitFiring> firings, std::span<UnitSnapshot> snapshots) {
    for (std::size_t index = 0; index < units_.size(); ++index) {
      // The nodes' steps have evicted the machines from the cache.
      if (index + 1 < units_.size()) prefetch_unit(index + 1);
      apply_firing(index, firings[index]);
    }
    if (plugin_twins_) finish_plugin_twins();
    if (has_joint_control_) coordinate_twins();
    const std::int64_t remote_failure_count = cascade_ ? cascade_->count_remote_failures() : 0;
    const bool is_exchange_due = time_ns_ >= 0 && cascade_ && cascade_->is_exchange_due(time_ns_);
    if (is_exchange_due) exchange_injections();
    const bool has_remote_displacement =
        is_exchange_due &&
        cascade_->compute_remote_displacement_pu(schedule_.get_equivalent(time_ns_)) > kMinDisplacementPu;
    if (time_ns_ >= 0) integrate_cycle();
    const bool has_remote_failure = cascade_ && cascade_->count_remote_failures() > remote_failure_count;
    const bool is_quiet = is_bus_quiet();
    for (std::size_t index = 0; index < units_.size(); ++index) {
      snapshots[index].field_gain_pu =
          is_quiet ? generators_[index].compute_field_gain_pu(units_[index].plant.measurement) : std::nan("");
      write_snapshot(units_[index], generators_[index], time_ns_ + units_[index].phase_ns, snapshots[index]);
      snapshots[index].machine.remote_failed = has_remote_failure;
      snapshots[index].machine.remote_displaced = has_remote_displacement;
      if (!plugin_twins_) continue;
      snapshots[index].machine.twin_stopped = plugin_twins_->is_stopped();
      snapshots[index].machine.twin_plugin_failure = static_cast<std::uint8_t>(plugin_twins_->get_failure(index));
    }
    time_ns_ += cycle_ns_;
  }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(time_ns_, awaits_synchronisation_, has_breaker_tripped_, failure_count_, last_grid_, grid_phase_turns_);
    archive.require(time_ns_ < kNever - cycle_ns_, "the time of the physics is out of range");
    archive(negative_bus_voltages_pu_, schedule_, cascade_, generators_, twin_generators_, plugin_twins_);
    archive(has_joint_control_, twin_coordinator_);
    archive.transfer_fixed(units_);
  }

 private:
  void create_generators(const Scenario& scenario, std::span<const Setpoint> setpoints) {
    const GridEquivalent grid = schedule_.get_equivalent(std::max<TimeNs>(time_ns_, 0));
    if (scenario.station) {
      const auto stations = create_cascade_generators(scenario, grid, setpoints);
      generators_ = stations[scenario.station->index];
      cascade_.emplace(scenario, stations);
    } else if (scenario.plant.station_count == 1) {
      generators_ = create_steady_generators(scenario, grid, resolve_joint_setpoints(scenario, grid, setpoints));
    } else {
      throw InputError("plant.station_count = {}: a cascade requires peerex run, host or up, in lockstep or inprocess",
                       scenario.plant.station_count);
    }
  }

  void add_unit(const Scenario& scenario, const Setpoint& setpoint) {
    const auto index = static_cast<UnitId>(units_.size());
    const UnitConfig& config = scenario.plant.units[index];
    const Generator& generator = generators_[index];
    max_step_ns_ = std::min(max_step_ns_, from_ms(generator.get_max_step_s() * 1e3));
    Instruments instruments{Protection(config.generator)};
    instruments.sample_generator(generator, 0);

    const int bridge_count = scenario.plant.layout.bridges_per_unit;
    Rectifier rectifier(config.regulator, bridge_count, derive_seed(scenario.seed, "bridge_impedance", index));
    FieldSupply supply = generator.get_supply();
    UnitFiring firing{.fired_mask = static_cast<std::uint8_t>((1U << bridge_count) - 1)};
    firing.commands.fill(supply.command);
    rectifier.apply_firing(firing, instruments.measurement, supply);

    const Regulator regulator(scenario.plant, index);
    const bool has_plugin = !config.regulator.plugin.empty();
    if (has_plugin && !plugin_twins_) plugin_twins_.emplace(scenario.plant);
    const bool awaits_flashing = instruments.measurement.voltage_pu == 0;
    units_.push_back({.phase_ns = get_unit_phase_ns(scenario.plant, index),
                      .is_normally_closed = config.generator.breaker_closed,
                      .min_synchronising_voltage_pu = 0.98 * config.regulator.setpoint_min_pu,
                      .plant = instruments,
                      .rectifier = rectifier,
                      .envelope = make_envelope(instruments.output, 0),
                      .twin = instruments,
                      .delayed_twin_measurement = instruments.measurement,
                      .setpoint = setpoint,
                      .twin_limiter_mask = awaits_flashing ? get_mask(Limiter::kFieldFlashing) : std::uint8_t{0},
                      .has_plugin = has_plugin,
                      .twin_regulator = regulator});
    start_twin(index);
  }

  void start_twin(UnitId index) {
    Unit& unit = units_[index];
    unit.twin_state = unit.has_plugin
                          ? plugin_twins_->make_initial_state(index, unit.delayed_twin_measurement, unit.setpoint)
                          : unit.twin_regulator.make_initial_state(unit.delayed_twin_measurement, unit.setpoint);
  }

  void prefetch_unit(std::size_t index) const {
    prefetch_bytes(get_bytes(generators_[index]));
    prefetch_bytes(get_bytes(twin_generators_[index]));
    prefetch_bytes(std::as_bytes(std::span(&units_[index], 1)));
  }

  void apply_firing(std::size_t index, const UnitFiring& firing) {
    Unit& unit = units_[index];
    if (firing.fired_mask != 0) {
      if (firing.setpoint.version > unit.setpoint.version) unit.setpoint = firing.setpoint;
      unit.has_fired = true;
      has_joint_control_ |= is_joint(unit.setpoint.mode);
    }
    if (unit.has_fired || unit.plant.is_tripped()) {
      FieldSupply supply;
      unit.rectifier.apply_firing(firing, unit.plant.measurement, supply);
      set_supply(unit, generators_[index], unit.plant, supply);
    }
    // The twin's regulator takes its first sample with the unit's controllers, so that their thermal limiters
    // accumulate the same heat. In a steady start that is before time 0, while the machines stand still. After a cold
    // start its bridge first fires with the unit's bridges, which can be several cycles later.
    if (is_twin_firing(unit) || unit.has_fired || firing.is_commanded) {
      if (is_cold_start_ && !std::exchange(unit.has_twin_started, true)) start_twin(index);
      const Setpoint setpoint =
          unit.twin_regulator.apply_order(unit.delayed_twin_measurement, unit.setpoint, twin_coordinator_.get_order());
      if (unit.has_plugin) {
        plugin_twins_->submit_step(index, unit.delayed_twin_measurement, setpoint);
      } else {
        fire_twin(index, unit.twin_regulator.step(unit.delayed_twin_measurement, setpoint, unit.twin_state));
      }
    }
    unit.delayed_twin_measurement = unit.twin.measurement;
  }

  void coordinate_twins() {
    for (std::size_t index = 0; index < units_.size(); ++index) {
      const Unit& unit = units_[index];
      const bool is_limited = unit.twin_regulator.is_limited(unit.twin_limiter_mask, unit.twin_state);
      twin_coordinator_.update_unit(index, {unit.setpoint, unit.delayed_twin_measurement, is_limited});
    }
    twin_coordinator_.advance_cycle();
  }

  [[nodiscard]] bool is_twin_firing(const Unit& unit) const {
    return time_ns_ >= 0 && (unit.has_fired || !is_cold_start_);
  }

  void fire_twin(std::size_t index, const RegulatorOutput& output) {
    Unit& unit = units_[index];
    unit.twin_limiter_mask = output.limiter_mask;
    if (is_twin_firing(unit)) set_supply(unit, twin_generators_[index], unit.twin, {.command = output.command});
  }

  void finish_plugin_twins() {
    plugin_twins_->run_jobs();
    if (plugin_twins_->is_stopped()) {
      // The breakers depend on the twin, so it must not drift without its regulators.
      twin_generators_ = generators_;
      return;
    }
    for (std::size_t index = 0; index < units_.size(); ++index) {
      const PluginTwins::Job& job = plugin_twins_->get_job(index);
      if (!units_[index].has_plugin || job.is_start) continue;
      units_[index].twin_state = job.state;
      fire_twin(index, job.output);
    }
  }

  void set_supply(const Unit& unit, Generator& generator, const Instruments& instruments, FieldSupply supply) {
    supply.flashing_ratio = unit.twin_regulator.get_config().get_flashing_ratio(unit.setpoint);
    supply.is_field_breaker_open = instruments.is_tripped();
    if (instruments.is_tripped() && generator.is_breaker_closed()) {
      generator.open_breaker();
      has_breaker_tripped_ = true;
    }
    generator.set_supply(supply, time_ns_ > 0 ? static_cast<double>(cycle_ns_ - unit.phase_ns) * 1e-9 : 0);
  }

  /// See UnitSnapshot::field_gain_pu. Call it after the present step's integration.
  [[nodiscard]] bool is_bus_quiet() const {
    constexpr double kMaxSourceChangePu = 1e-4;
    const TimeNs next_step_ns = time_ns_ + cycle_ns_;
    if (time_ns_ < 0 || awaits_synchronisation_ ||
        (cascade_ && cascade_->has_step_within(next_step_ns, kForecastCycleCount * cycle_ns_)))
      return false;
    const Phasor source_pu = schedule_.get_equivalent(time_ns_).source_voltage_pu;
    for (int count = 0; count <= kForecastCycleCount; ++count) {
      const Phasor change_pu = schedule_.get_equivalent(next_step_ns + count * cycle_ns_).source_voltage_pu - source_pu;
      if (std::norm(change_pu) > kMaxSourceChangePu * kMaxSourceChangePu) return false;
    }
    return std::ranges::none_of(units_, [&](const Unit& unit) {
      return unit.plant.protection.can_trip_within((kForecastCycleCount + 1) * cycle_s_) ||
             (unit.plant.is_tripped() && unit.plant.measurement.is_breaker_closed());
    });
  }

  void exchange_injections() {
    const bool is_displaced = std::ranges::any_of(units_, &Unit::is_displaced);
    cascade_->exchange_injections({combine_machines(generators_),
                                   combine_machines(is_displaced ? twin_generators_ : generators_), time_ns_,
                                   failure_count_});
  }

  [[nodiscard]] GridEquivalent get_grid(TimeNs time_ns) const {
    const GridEquivalent grid = schedule_.get_equivalent(time_ns);
    return cascade_ ? cascade_->get_equivalent(grid) : grid;
  }

  /// The negative-sequence network has the machines whose breakers are closed, so the plant and the twin can differ.
  [[nodiscard]] StepGrid add_unbalance(StepGrid grid, const std::array<TimeNs, 2>& times_ns,
                                       std::span<const Generator> generators) const {
    if (!schedule_.is_unbalanced() && !(cascade_ && cascade_->is_unbalanced())) return grid;
    for (const std::size_t end : {0, 1}) {
      const Phasor source_pu = schedule_.get_equivalent(times_ns[end]).source_voltage_pu;
      grid.networks[end] =
          (cascade_ ? cascade_->make_sequence_network(source_pu) : SequenceNetwork(source_pu, 0, 0, 1))
              .reduce_to_bus(schedule_.get_sequence_circuit(), combine_machines(generators).susceptance_pu);
    }
    return {apply_unbalance(grid.start, grid.networks[0]), apply_unbalance(grid.end, grid.networks[1]), grid.networks};
  }

  void update_breakers(const GridEquivalent& grid) {
    awaits_synchronisation_ = false;
    for (std::size_t index = 0; index < units_.size(); ++index) {
      Unit& unit = units_[index];
      const bool is_closing_requested =
          unit.is_normally_closed && !schedule_.is_load_rejected(static_cast<UnitId>(index));
      // The twin's voltage decides for both breakers, so that noise cannot make them close in different cycles.
      const bool is_excited = unit.twin.measurement.voltage_pu >= unit.min_synchronising_voltage_pu;
      const auto update_breaker = [&](std::span<Generator> generators, Instruments& instruments) {
        if (!is_closing_requested || instruments.is_tripped()) {
          instruments.has_breaker_opened |= generators[index].is_breaker_closed();
          return generators[index].open_breaker();
        }
        if (generators[index].is_breaker_closed()) return;
        if (is_excited) return generators[index].close_breaker(solve_bus(grid, generators));
        awaits_synchronisation_ = true;
      };
      update_breaker(generators_, unit.plant);
      update_breaker(twin_generators_, unit.twin);
    }
  }

  /// Splits the cycle at every event, so that no integration step spans a discontinuity.
  void integrate_cycle() {
    const TimeNs cycle_end_ns = time_ns_ + cycle_ns_;
    for (TimeNs start_ns = time_ns_; start_ns < cycle_end_ns;) {
      const bool has_change = schedule_.get_next_change_ns() <= start_ns;
      while (schedule_.get_next_change_ns() <= start_ns) schedule_.apply_next_change();
      const TimeNs end_ns = std::min({cycle_end_ns, start_ns + max_step_ns_, schedule_.get_next_change_ns(),
                                      cascade_ ? cascade_->apply_changes(start_ns) : kNever});
      const StepGrid balanced_grid{get_grid(start_ns), get_grid(end_ns)};
      const bool may_breaker_operate = has_change || awaits_synchronisation_;
      if (may_breaker_operate) update_breakers(balanced_grid.start);
      const auto [start_grid, end_grid, networks] = add_unbalance(balanced_grid, {start_ns, end_ns}, generators_);
      const StepGrid twin_grid = add_unbalance(balanced_grid, {start_ns, end_ns}, twin_generators_);
      // The grid also steps when another station of the cascade switches or sends its injection.
      const bool has_grid_step = std::exchange(last_grid_, end_grid) != start_grid;
      const bool is_switching = std::exchange(has_breaker_tripped_, false) || may_breaker_operate || has_grid_step;
      if (is_switching) begin_envelope_steps(start_ns);
      const auto bus_voltages_pu = advance_generators(generators_, start_grid, end_grid, to_seconds(end_ns - start_ns));
      advance_generators(twin_generators_, twin_grid.start, twin_grid.end, to_seconds(end_ns - start_ns));
      for (const std::size_t end : {0, 1})
        negative_bus_voltages_pu_[end] = networks[end].get_negative_voltage_pu(bus_voltages_pu[end]);
      if (is_switching) end_envelope_steps();
      const double phase_change_turns = frequency_hz_ * to_seconds(end_ns - start_ns) *
                                        (start_grid.speed_deviation_pu + end_grid.speed_deviation_pu) / 2;
      sample_units(start_ns, end_ns, bus_voltages_pu, phase_change_turns);
      grid_phase_turns_ = wrap_turns(grid_phase_turns_ + phase_change_turns);
      start_ns = end_ns;
    }
  }

  /// `end` is 0 for the start of the last integration step, and 1 for its end.
  [[nodiscard]] WaveformEnvelope make_step_envelope(std::size_t index, int end, bool is_breaker_closed) const {
    const Generator& generator = generators_[index];
    return add_negative_sequence(make_envelope(generator.get_output(end), grid_phase_turns_), generator,
                                 is_breaker_closed ? negative_bus_voltages_pu_[end] : 0, grid_phase_turns_);
  }

  /// Call it before the integration step that starts at the switching instant, and end_envelope_steps() after it.
  void begin_envelope_steps(TimeNs time_ns) {
    for (std::size_t index = 0; index < units_.size(); ++index) {
      Unit& unit = units_[index];
      unit.pending_steps.push_back({time_ns, make_step_envelope(index, 1, unit.plant.measurement.is_breaker_closed())});
    }
  }

  void end_envelope_steps() {
    for (std::size_t index = 0; index < units_.size(); ++index) {
      units_[index].pending_steps.back().after = make_step_envelope(index, 0, generators_[index].is_breaker_closed());
    }
  }

  void sample_units(TimeNs start_ns, TimeNs end_ns, const std::array<Phasor, 2>& bus_voltages_pu,
                    double phase_change_turns) {
    const double inverse_step_ns = 1 / static_cast<double>(end_ns - start_ns);
    for (std::size_t index = 0; index < units_.size(); ++index) {
      Unit& unit = units_[index];
      const TimeNs sample_ns = time_ns_ + unit.phase_ns;
      if (sample_ns < start_ns || sample_ns >= end_ns) continue;
      const double fraction = static_cast<double>(sample_ns - start_ns) * inverse_step_ns;
      unit.plant.sample_generator(generators_[index], fraction);
      unit.twin.sample_generator(twin_generators_[index], fraction);
      unit.grid_phase_turns = grid_phase_turns_ + fraction * phase_change_turns;
      const auto interpolate = [&](const std::array<Phasor, 2>& ends) {
        return ends[0] + fraction * (ends[1] - ends[0]);
      };
      const bool is_closed = unit.plant.measurement.is_breaker_closed();
      unit.negative_bus_voltage_pu = is_closed ? interpolate(negative_bus_voltages_pu_) : 0;
      if (!is_closed) unit.bus_voltage_pu = get_magnitude(interpolate(bus_voltages_pu));
      const bool was_tripped = unit.plant.is_tripped();
      unit.plant.protection.step(unit.plant.output, cycle_s_);
      if (unit.plant.has_slipped_pole || unit.plant.is_tripped() != was_tripped) ++failure_count_;
      unit.twin.protection.step(unit.twin.output, cycle_s_);
    }
  }

  TimeNs cycle_ns_;
  double cycle_s_;
  TimeNs max_step_ns_ = kMillisecond;
  /// The start of the next step.
  TimeNs time_ns_;
  bool is_cold_start_;
  /// A load rejection has ended for a machine that is still de-excited.
  bool awaits_synchronisation_ = false;
  bool has_breaker_tripped_ = false;
  /// See StationInjection.
  std::int64_t failure_count_ = 0;
  /// The plant's grid at the end of the last integration step.
  GridEquivalent last_grid_;
  /// At both ends of that step.
  std::array<Phasor, 2> negative_bus_voltages_pu_{};
  double frequency_hz_;
  /// The phase that the grid's source has gained against the rated frequency, up to the next integration step.
  double grid_phase_turns_ = 0;
  GridSchedule schedule_;
  /// A unit has been in a joint mode.
  bool has_joint_control_ = false;
  IdealCoordinator twin_coordinator_;
  std::optional<CascadeGrid> cascade_;
  std::vector<Generator> generators_;
  std::vector<Generator> twin_generators_;
  std::vector<Unit> units_;
  std::optional<PluginTwins> plugin_twins_;
};

StationPhysics::StationPhysics(const Scenario& scenario, std::int64_t first_step,
                               std::span<const Setpoint> initial_setpoints)
    : implementation_(std::make_unique<Implementation>(scenario, first_step, initial_setpoints)) {}

StationPhysics::~StationPhysics() = default;

void StationPhysics::set_exchange(InjectionExchange exchange) { implementation_->set_exchange(std::move(exchange)); }

void StationPhysics::schedule_event(const Event& event) { implementation_->schedule_event(event); }

void StationPhysics::end_event(const Event& event, TimeNs end_ns) { implementation_->end_event(event, end_ns); }

GridSchedule& StationPhysics::get_remote_schedule(int station) { return implementation_->get_remote_schedule(station); }

void StationPhysics::step(std::span<const UnitFiring> firings, std::span<UnitSnapshot> snapshots) {
  implementation_->step(firings, snapshots);
}

template <typename Archive>
void StationPhysics::serialize(Archive& archive) {
  archive(*implementation_);
}
PEEREX_INSTANTIATE_SERIALIZE(StationPhysics);

}  // namespace peerex
