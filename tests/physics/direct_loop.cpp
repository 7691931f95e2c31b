#include "tests/physics/direct_loop.h"

#include "config/schedule.h"
#include "control/current_sharing.h"
#include "control/regulator.h"
#include "core/static_vector.h"
#include "physics/transducer.h"

namespace peerex {
namespace {

class DirectUnit {
 public:
  DirectUnit(const Scenario& scenario, UnitId unit)
      : synthesiser_(scenario.plant),
        scenario_(scenario),
        unit_(unit),
        regulator_(scenario.plant, unit),
        setpoint_{.value_pu = scenario.plant.units[unit].generator.setpoint_pu} {
    const Layout& layout = scenario.plant.layout;
    for (int index = 0; index < layout.sensors_per_unit; ++index) {
      transducers_.emplace_back(scenario.plant, layout.get_node(NodeRole::kSensor, unit, index), scenario.seed);
    }
    sharing_.assign(layout.bridges_per_unit, {scenario.plant.units[unit].regulator, layout.bridges_per_unit});
  }

  UnitFiring step(const UnitSnapshot& snapshot, int time_ms) {
    apply_events(time_ms * kMillisecond);
    const Measurement measurement = read_median(snapshot);
    if (!state_) state_ = regulator_.make_initial_state(measurement, setpoint_);
    Firing firing{
        .command_cycle = 0, .command = regulator_.step(measurement, setpoint_, *state_).command, .setpoint = setpoint_};
    UnitFiring unit_firing;
    for (int index = 0; index < std::ssize(sharing_); ++index) {
      firing.trim = sharing_[index].update_trim(snapshot.bridges[index], firing.command);
      unit_firing.add_firing(index, firing);
    }
    return unit_firing;
  }

 private:
  void apply_events(TimeNs time_ns) {
    const Layout& layout = scenario_.plant.layout;
    for (const Event& event : scenario_.events) {
      if (event.type == EventType::kSetpoint && event.target == unit_ && event.start_ns == time_ns) {
        setpoint_ = {setpoint_.version + 1, event.value_pu, event.control_mode};
      }
      if (event.type != EventType::kSensorFault || layout.get_unit(event.target) != unit_) continue;
      Transducer& transducer = transducers_[layout.get_role_index(event.target)];
      if (event.start_ns == time_ns) transducer.set_fault(&event, time_ns);
      if (event.start_ns + event.duration_ns == time_ns) transducer.set_fault(nullptr, time_ns);
    }
  }

  Measurement read_median(const UnitSnapshot& snapshot) {
    StaticVector<Measurement, kMaxSensorsPerUnit> measurements;
    SensorReading reading;
    for (Transducer& transducer : transducers_) {
      transducer.read(snapshot, synthesiser_, reading);
      measurements.push_back(reading.measurement);
    }
    Measurement median = snapshot.measurement;
    for (const auto field :
         {&Measurement::voltage_pu, &Measurement::active_power_pu, &Measurement::reactive_power_pu,
          &Measurement::field_current_pu, &Measurement::field_voltage_pu, &Measurement::speed_deviation_pu}) {
      values_.clear();
      for (const Measurement& measurement : measurements) {
        if (!std::isnan(measurement.*field)) values_.push_back(static_cast<float>(measurement.*field));
      }
      std::ranges::sort(values_);
      median.*field = values_.empty() ? NAN : (values_[(values_.size() - 1) / 2] + values_[values_.size() / 2]) / 2;
    }
    return median;
  }

  WaveformSynthesiser synthesiser_;
  const Scenario& scenario_;
  UnitId unit_;
  Regulator regulator_;
  Setpoint setpoint_;
  std::optional<RegulatorState> state_;
  std::vector<Transducer> transducers_;
  std::vector<CurrentSharing> sharing_;
  std::vector<double> values_;
};

}  // namespace

std::vector<Trajectory> run_direct_loop(std::string_view scenario_text, const FiringModifier& modify) {
  const Scenario scenario = parse_scenario(scenario_text);
  const int first_ms = scenario.start == StartMode::kSteady ? -static_cast<int>(kWarmUpCycleCount) : 0;
  StationPhysics physics(scenario, first_ms);
  for (const Event& event : scenario.events) physics.schedule_event(event);
  const std::size_t unit_count = scenario.plant.units.size();
  std::vector<DirectUnit> units;
  while (units.size() < unit_count) units.emplace_back(scenario, static_cast<UnitId>(units.size()));

  std::vector<UnitFiring> firings(unit_count);
  std::vector<UnitFiring> next_firings(unit_count);
  std::vector<UnitSnapshot> snapshots(unit_count);
  std::vector<Trajectory> trajectories(unit_count);
  for (int time_ms = first_ms; time_ms * kMillisecond < scenario.duration_ns; ++time_ms) {
    physics.step(firings, snapshots);
    firings = next_firings;
    if (modify) modify(time_ms, firings.front());
    for (std::size_t unit = 0; unit < unit_count; ++unit) {
      next_firings[unit] = units[unit].step(snapshots[unit], time_ms);
      if (time_ms >= 0) trajectories[unit].push_back(snapshots[unit].machine);
    }
  }
  return trajectories;
}

}  // namespace peerex
