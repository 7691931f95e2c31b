#include "physics/sequence_network.h"

#include <utility>

namespace peerex {
namespace {

constexpr std::size_t kZero = 0;
constexpr std::size_t kPositive = 1;
constexpr std::size_t kNegative = 2;
/// The first node of the station's bus.
constexpr std::size_t kStationBus = 3;

/// Joins the two phases of a double fault to ground. It is small against any machine or line, but keeps the
/// elimination well conditioned.
constexpr double kBoltedSusceptancePu = 1e7;

/// Adds admittance * weights * transposed weights.
void add_branch(Phasor admittance_pu, const std::array<double, 3>& weights, SequenceMatrix& matrix) {
  for (std::size_t row = 0; row < weights.size(); ++row) {
    for (std::size_t column = 0; column < weights.size(); ++column)
      matrix[row][column] += admittance_pu * (weights[row] * weights[column]);
  }
}

void add_lines(const PlantConfig& plant, std::span<const LineConfig> lines, bool has_open_pole,
               SequenceCircuit& circuit) {
  for (const LineConfig& line : lines) {
    circuit.add_line(divide_phasors(plant.layout.unit_count, {line.r_pu, line.x_pu}), plant.grid.zero_sequence_ratio,
                     has_open_pole);
  }
}

/// Returns the positive-sequence admittance that the machines of `plant` see, with their initial breakers.
Phasor compute_bus_admittance_pu(const PlantConfig& plant, const SequenceCircuit& circuit) {
  const std::vector<double> rating_ratios = compute_rating_ratios(plant);
  double susceptance_pu = 0;
  for (std::size_t unit = 0; unit < plant.units.size(); ++unit) {
    const GeneratorConfig& machine = plant.units[unit].generator;
    if (machine.breaker_closed) susceptance_pu += rating_ratios[unit] / (machine.xd_pp + machine.transformer_x_pu);
  }
  return SequenceNetwork(1, 0, 0, 1).reduce_to_bus(circuit, susceptance_pu).admittance_pu;
}

}  // namespace

SequenceCircuit::SequenceCircuit(const PlantConfig& plant) {
  using enum TransformerConnection;
  const std::vector<double> rating_ratios = compute_rating_ratios(plant);
  for (std::size_t unit = 0; unit < plant.units.size(); ++unit) {
    const GeneratorConfig& machine = plant.units[unit].generator;
    // A machine's neutral has a high impedance, so the zero sequence needs a delta winding.
    if (machine.transformer_connection != kYNd11 && machine.transformer_connection != kYNd1) continue;
    shunt[kZero][kZero] +=
        Phasor(0, -rating_ratios[unit] / (machine.transformer_x_pu + 3 * machine.transformer_neutral_x_pu));
  }
}

void SequenceCircuit::add_fault(FaultKind kind, double susceptance_pu) {
  const Phasor admittance_pu(0, -susceptance_pu);
  switch (kind) {
    case FaultKind::kThreePhase:
      for (const std::size_t sequence : {kZero, kPositive, kNegative}) shunt[sequence][sequence] += admittance_pu;
      return;
    case FaultKind::kLineToGround:
      return add_branch(admittance_pu / 3.0, {1, 1, 1}, shunt);
    case FaultKind::kLineToLine:
      return add_branch(admittance_pu, {0, 1, -1}, shunt);
    case FaultKind::kDoubleLineToGround:
      // The mean voltage of phases b and c is V0 - (V1 + V2) / 2.
      add_branch(admittance_pu / 3.0, {1, -0.5, -0.5}, shunt);
      return add_branch({0, -kBoltedSusceptancePu}, {0, 1, -1}, shunt);
  }
}

void SequenceCircuit::add_line(Phasor admittance_pu, double zero_sequence_ratio, bool has_open_pole) {
  const std::array<double, 3> ratios{1 / zero_sequence_ratio, 1, 1};
  for (const std::size_t sequence : {kZero, kPositive, kNegative})
    lines[sequence][sequence] += admittance_pu * ratios[sequence];
  // The voltage across the open pole makes the three sequence currents add up to 0.
  if (has_open_pole) add_branch(-admittance_pu / (ratios[kZero] + 2), ratios, lines);
}

SequenceNetwork::SequenceNetwork(Phasor source_voltage_pu, Phasor shared_impedance_pu, double shared_ratio,
                                 double zero_sequence_ratio)
    : source_voltage_pu_(source_voltage_pu),
      has_shared_line_(shared_impedance_pu != 0.0),
      feeder_ratio_(1 / (1 - shared_ratio)) {
  if (!has_shared_line_) return;
  const Phasor admittance_pu = divide_phasors(1, shared_impedance_pu);
  admittances_pu_[kZero][kZero] = admittance_pu / zero_sequence_ratio;
  admittances_pu_[kPositive][kPositive] = admittances_pu_[kNegative][kNegative] = admittance_pu;
  currents_pu_[kPositive] = multiply_phasors(admittance_pu, source_voltage_pu);
}

void SequenceNetwork::add_station(const SequenceCircuit& circuit, Phasor current_pu, double susceptance_pu,
                                  double base_ratio) {
  if (!has_shared_line_) return;
  connect_station(circuit, susceptance_pu, base_ratio);
  admittances_pu_[kStationBus + kPositive][kStationBus + kPositive] += Phasor(0, -susceptance_pu * base_ratio);
  currents_pu_[kStationBus + kPositive] = current_pu * base_ratio;
  for (const std::size_t sequence : {kZero, kPositive, kNegative}) eliminate_node(kStationBus + sequence);
}

ReducedNetwork SequenceNetwork::reduce_to_bus(const SequenceCircuit& circuit, double susceptance_pu) && {
  connect_station(circuit, susceptance_pu, 1);
  for (const std::size_t sequence : {kZero, kPositive, kNegative}) {
    if (has_shared_line_) {
      eliminate_node(sequence);
    } else {
      currents_pu_[kStationBus + sequence] =
          -multiply_phasors(admittances_pu_[kStationBus + sequence][kPositive], source_voltage_pu_);
    }
  }
  constexpr std::size_t kPositiveNode = kStationBus + kPositive;
  constexpr std::size_t kNegativeNode = kStationBus + kNegative;
  eliminate_node(kStationBus + kZero);
  ReducedNetwork network;
  if (const Phasor pivot = admittances_pu_[kNegativeNode][kNegativeNode]; pivot != 0.0) {
    network.negative_offset_pu = divide_phasors(currents_pu_[kNegativeNode], pivot);
    network.negative_gain = -divide_phasors(admittances_pu_[kNegativeNode][kPositiveNode], pivot);
  }
  eliminate_node(kNegativeNode);
  network.current_pu = currents_pu_[kPositiveNode];
  network.admittance_pu = admittances_pu_[kPositiveNode][kPositiveNode];
  return network;
}

void SequenceNetwork::connect_station(const SequenceCircuit& circuit, double susceptance_pu, double base_ratio) {
  for (const std::size_t row : {kZero, kPositive, kNegative}) {
    for (const std::size_t column : {kZero, kPositive, kNegative}) {
      const Phasor line_pu = circuit.lines[row][column] * (feeder_ratio_ * base_ratio);
      admittances_pu_[row][column] += line_pu;
      admittances_pu_[row][kStationBus + column] = admittances_pu_[kStationBus + row][column] = -line_pu;
      admittances_pu_[kStationBus + row][kStationBus + column] = line_pu + circuit.shunt[row][column] * base_ratio;
    }
  }
  admittances_pu_[kStationBus + kNegative][kStationBus + kNegative] += Phasor(0, -susceptance_pu * base_ratio);
}

void SequenceNetwork::eliminate_node(std::size_t node) {
  const std::array<Phasor, kNodeCount> pivot_row = std::exchange(admittances_pu_[node], {});
  const Phasor current_pu = std::exchange(currents_pu_[node], 0);
  // Nothing is connected to the node.
  if (pivot_row[node] == 0.0) return;
  for (std::size_t row = 0; row < kNodeCount; ++row) {
    const Phasor factor = divide_phasors(admittances_pu_[row][node], pivot_row[node]);
    for (std::size_t column = 0; column < kNodeCount; ++column)
      admittances_pu_[row][column] -= multiply_phasors(factor, pivot_row[column]);
    admittances_pu_[row][node] = 0;
    currents_pu_[row] -= multiply_phasors(factor, current_pu);
  }
}

NegativeSequence compute_negative_sequence(const GeneratorConfig& machine, Phasor bus_voltage_pu) {
  using enum TransformerConnection;
  const TransformerConnection connection = machine.transformer_connection;
  // A delta winding turns the two sequences by 30 degrees in opposite directions.
  const double shift_turns = connection == kYNyn0 ? 0 : (connection == kYNd1 || connection == kYd1 ? 1 : -1) / 6.0;
  const Phasor j_current_pu =
      multiply_phasors(bus_voltage_pu, make_unit_phasor(shift_turns)) / -(machine.xd_pp + machine.transformer_x_pu);
  return {-machine.xd_pp * j_current_pu, multiply_phasors(j_current_pu, {0, -1})};
}

double compute_equivalent_reactance_pu(const PlantConfig& plant, const Event& fault) {
  if (fault.fault_kind == FaultKind::kThreePhase) return fault.reactance_pu;
  const double unit_count = plant.layout.unit_count;
  SequenceCircuit circuit(plant);
  add_lines(plant, plant.grid.lines, false, circuit);
  circuit.add_fault(fault.fault_kind, unit_count / fault.reactance_pu);
  return divide_phasors(unit_count, compute_bus_admittance_pu(plant, circuit) - circuit.lines[kPositive][kPositive])
      .imag();
}

LineConfig compute_equivalent_line(const PlantConfig& plant, std::span<const LineConfig> whole_lines,
                                   std::span<const LineConfig> open_pole_lines) {
  SequenceCircuit circuit(plant);
  add_lines(plant, whole_lines, false, circuit);
  add_lines(plant, open_pole_lines, true, circuit);
  const Phasor impedance_pu = divide_phasors(plant.layout.unit_count, compute_bus_admittance_pu(plant, circuit));
  return {.r_pu = impedance_pu.real(), .x_pu = impedance_pu.imag()};
}

}  // namespace peerex
