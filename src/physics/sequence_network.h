#pragma once

#include <array>
#include <span>

#include "config/event.h"
#include "config/plant.h"
#include "physics/phasor.h"

// The three sequence networks of an unbalanced grid. They reduce to a positive-sequence equivalent, so the machines
// are integrated as in a balanced one.

namespace peerex {

/// Relates the zero-, positive- and negative-sequence currents of phase a to its voltages.
using SequenceMatrix = std::array<std::array<Phasor, 3>, 3>;

/// What is connected to one station's bus, except its machines. On the base of that bus.
struct SequenceCircuit {
  /// Has the transformers' paths to ground.
  explicit SequenceCircuit(const PlantConfig& plant);

  void add_fault(FaultKind kind, double susceptance_pu);
  /// With `has_open_pole`, phase a carries no current.
  void add_line(Phasor admittance_pu, double zero_sequence_ratio, bool has_open_pole);

  SequenceMatrix lines{};
  SequenceMatrix shunt{};
};

/// The grid at a bus as a positive-sequence Norton source, and the negative sequence that follows from that voltage.
struct ReducedNetwork {
  Phasor current_pu;
  Phasor admittance_pu;
  Phasor negative_offset_pu;
  Phasor negative_gain;

  [[nodiscard]] Phasor get_negative_voltage_pu(Phasor positive_voltage_pu) const {
    return negative_offset_pu + multiply_phasors(negative_gain, positive_voltage_pu);
  }
};

/// The stations' lines, the common bus at which they end, and its line to the source. A machine's negative-sequence
/// reactance is its subtransient one, because the models have the same one in both axes.
class SequenceNetwork {
 public:
  /// With a `shared_impedance_pu` of 0 the common bus is the source. The stations' lines are shortened by
  /// `shared_ratio`.
  SequenceNetwork(Phasor source_voltage_pu, Phasor shared_impedance_pu, double shared_ratio,
                  double zero_sequence_ratio);

  /// Adds another station. Its machines inject `current_pu` into a short circuit.
  void add_station(const SequenceCircuit& circuit, Phasor current_pu, double susceptance_pu, double base_ratio);
  /// Returns what the machines of the own station see.
  [[nodiscard]] ReducedNetwork reduce_to_bus(const SequenceCircuit& circuit, double susceptance_pu) &&;

 private:
  /// The sequences of the common bus, and then those of one station's bus.
  static constexpr std::size_t kNodeCount = 6;

  void connect_station(const SequenceCircuit& circuit, double susceptance_pu, double base_ratio);
  /// Kron reduction.
  void eliminate_node(std::size_t node);

  Phasor source_voltage_pu_;
  bool has_shared_line_;
  double feeder_ratio_;
  std::array<std::array<Phasor, kNodeCount>, kNodeCount> admittances_pu_{};
  std::array<Phasor, kNodeCount> currents_pu_{};
};

/// The negative sequence at a machine's terminals, with the current flowing out of it.
struct NegativeSequence {
  Phasor voltage_pu;
  Phasor current_pu;
};

/// Requires a closed breaker. As in the positive sequence, angles are relative to that sequence at the terminals.
[[nodiscard]] NegativeSequence compute_negative_sequence(const GeneratorConfig& machine, Phasor bus_voltage_pu);

/// Returns the reactance of the three-phase fault that has the positive-sequence effect of `fault` on `plant` alone.
[[nodiscard]] double compute_equivalent_reactance_pu(const PlantConfig& plant, const Event& fault);
/// Returns the one line that has the positive-sequence effect of `whole_lines` and `open_pole_lines` on `plant` alone.
[[nodiscard]] LineConfig compute_equivalent_line(const PlantConfig& plant, std::span<const LineConfig> whole_lines,
                                                 std::span<const LineConfig> open_pole_lines);

}  // namespace peerex
