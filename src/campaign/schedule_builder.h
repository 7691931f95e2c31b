#pragma once

#include <algorithm>

#include "campaign/schedule.h"
#include "core/portable_math.h"
#include "core/random.h"

// What the parts of the schedule generator share. Each draw is a statement of its own or an element of a braced list,
// because the evaluation order of function arguments differs between compilers.

namespace peerex {

class ScheduleRandom : public Random {
 public:
  using Random::Random;

  bool draw_boolean(double probability = 0.5) { return draw_real() < probability; }
  int draw_index(std::size_t count) { return static_cast<int>(draw_bits() % count); }

  template <typename Value>
  Value draw_choice(std::initializer_list<Value> choices) {
    return choices.begin()[draw_index(choices.size())];
  }

  template <typename Enum>
  Enum draw_enumerator() {
    return static_cast<Enum>(draw_index(get_enum_names(Enum{}).size()));
  }

  /// Uniform, with four decimals so that scenario files stay readable.
  double draw_decimal(double minimum, double maximum) { return std::round(draw_real(minimum, maximum) * 1e4) / 1e4; }

  /// Log-uniform, rounded to an integer.
  double draw_magnitude(double minimum, double maximum) {
    return std::round(minimum * compute_power(maximum / minimum, draw_real()));
  }

  /// Log-uniform, in whole microseconds.
  TimeNs draw_duration_ns(double minimum_ms, double maximum_ms) {
    return from_us(draw_magnitude(minimum_ms * 1e3, maximum_ms * 1e3));
  }

  /// Uniform in [0, limit_ns], in whole microseconds. A quarter are multiples of 50 us, as latch and release times are.
  TimeNs draw_time_ns(TimeNs limit_ns) {
    const TimeNs resolution_ns = draw_boolean(0.25) ? 50 * kMicrosecond : kMicrosecond;
    return draw_integer(0, limit_ns / resolution_ns) * resolution_ns;
  }
};

/// A schedule under construction.
struct ScheduleBuilder : CampaignSchedule {
  ScheduleRandom random;
  /// Events start before this time and faults end by it, except those that wait for an acknowledgement.
  TimeNs fault_end_ns = 0;
  /// The mode and typical value of the units' setpoint requests.
  Setpoint operating_point;

  [[nodiscard]] const Layout& get_layout() const { return scenario.plant.layout; }
  [[nodiscard]] TimeNs get_cycle_ns() const { return from_us(scenario.plant.timing.cycle_us); }

  UnitId draw_unit() { return random.draw_index(get_layout().unit_count); }
  NodeId draw_node(NodeRole role, UnitId unit);
  /// Returns `count` distinct nodes in random order, or all of them if there are fewer.
  std::vector<NodeId> draw_nodes(NodeRole role, UnitId unit, int count);
  /// Returns a start time. Half are near the start or end of an event that the schedule already has.
  TimeNs draw_start_ns();
  TimeNs draw_fault_duration_ns();

  /// Returns a fault with random parameters and duration, of `type` or of any type that applies to the target.
  Event draw_node_fault(NodeId node, TimeNs start_ns, EventType type);
  Event draw_node_fault(NodeId node, TimeNs start_ns);
  Event draw_network_fault(LanId lan, DeviceId device, TimeNs start_ns);
  /// Returns `node` or one of the switches between it and the root.
  DeviceId draw_path_device(LanId lan, NodeId node);
  /// Returns a valid request near the operating point, with a new request_id.
  Event draw_request(UnitId unit, TimeNs start_ns);

  /// Adds the part of `event` that precedes fault_end_ns.
  void add_event(Event event);
};

/// Makes the operating point a station's target: that of the scenario's event, which it removes, and otherwise in some
/// runs.
void draw_joint_control(ScheduleBuilder& builder, std::uint64_t seed);
/// Adds the request for that target, and others that change or end joint control.
void add_station_requests(ScheduleBuilder& builder);
/// Adds grid events, setpoint requests and record triggers that a plant without equipment faults can regulate.
void add_workload(ScheduleBuilder& builder);
/// Returns `overrides`, which in some runs follow those of other unit models or of a ring. Draws nothing.
std::vector<std::string> add_plant_variants(ScheduleBuilder& builder, int run_index, bool is_full_plant,
                                            std::span<const std::string> overrides);
/// Returns the settings that make the plant a cascade of two different stations, which most runs do not get.
std::string add_second_station(ScheduleBuilder& builder, int run_index, std::span<const std::string> overrides);
/// Gives the grid fault a kind, and may follow it with a reclosure. With its own `random` it changes no other draw.
void add_unbalance(ScheduleBuilder& builder, ScheduleRandom random);
/// May add losses of the time source, likewise. Within the premise they keep every clock within its tolerance.
void add_grandmaster_losses(ScheduleBuilder& builder, ScheduleRandom random);
/// Adds long grid faults, islands, collapses of the grid voltage or setpoints that the machine may not survive.
void add_severe_workload(ScheduleBuilder& builder);
void add_faults_within_premise(ScheduleBuilder& builder);
void add_faults_beyond_premise(ScheduleBuilder& builder);

}  // namespace peerex
