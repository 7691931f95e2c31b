#pragma once

#include <stdexcept>

#include "config/scenario.h"
#include "nodes/controller/replica.h"

namespace peerex {

/// What a replica receives in one cycle. The default lets a silent round pass.
struct CycleInputs {
  std::vector<PeerState> peers;
  Cycle driving_state_cycle = kNoCycle;
  bool was_paused = false;
  bool has_sample = true;
  bool has_old_samples = false;
  bool has_witness = true;
  bool shows_command = false;
  bool shows_probe = true;
  WitnessValidity witness_validity = WitnessValidity::kExpired;
};

/// A Replica on a steady machine, with a cycle count of its own.
class SteppedReplica {
 public:
  /// Has just booted with `version` in its store.
  SteppedReplica(const PlantConfig& plant, std::uint64_t version)
      : replica_(Regulator(plant, 0), plant, make_joining_peer(version)) {}

  [[nodiscard]] static Setpoint make_setpoint(std::uint64_t version) { return {.version = version, .value_pu = 1}; }
  [[nodiscard]] static PeerState make_joining_peer(std::uint64_t version,
                                                   SetpointOrigin origin = SetpointOrigin::kStore) {
    return {.origin = origin, .target = make_setpoint(version)};
  }

  /// Returns a replica that has started in its last cycle, beside two joining peers.
  [[nodiscard]] static SteppedReplica make_starter(const PlantConfig& plant, std::uint64_t version) {
    SteppedReplica starter(plant, version);
    if (!starter.run_until_driving({.peers = {2, make_joining_peer(version)}}))
      throw std::logic_error("a replica did not start beside two joining peers");
    return starter;
  }

  /// Returns a replica whose start the bridges have confirmed.
  [[nodiscard]] static SteppedReplica make_driver(const PlantConfig& plant, std::uint64_t version) {
    SteppedReplica driver = make_starter(plant, version);
    for (int count = 0; count < kSilenceLimitCycles; ++count) driver.run_cycle({.shows_command = true});
    return driver;
  }

  void run_cycle(const CycleInputs& inputs) {
    constexpr Measurement kMeasurement{1, 0.8, 0, 1.4, 1.4, 0, 1};
    const Witness witness{.target = make_setpoint(0),
                          .validity = inputs.witness_validity,
                          .heard_mask = inputs.shows_command,
                          .probe_mask = inputs.shows_probe};
    ReplicaInput input{.cycle = ++cycle_,
                       .measurement = inputs.has_sample ? &kMeasurement : nullptr,
                       .has_old_samples = inputs.has_old_samples,
                       .witness = inputs.has_witness ? &witness : nullptr,
                       .driving_state_cycle = inputs.driving_state_cycle,
                       .own_mask = 1,
                       .was_paused = inputs.was_paused};
    for (const PeerState& peer : inputs.peers)
      (peer.is_driving() ? input.driving_peers : input.joining_peers).push_back(&peer);
    replica_.begin_cycle(input);
    replica_.regulate(input);
  }

  /// Returns false if it still does not drive after kMaxJoiningCycles.
  bool run_until_driving(const CycleInputs& inputs) {
    for (int count = 0; count < kMaxJoiningCycles && !is_driving(); ++count) run_cycle(inputs);
    return is_driving();
  }

  /// Runs kMaxJoiningCycles beside `driver`, which hears nothing of this replica.
  void follow_driver(SteppedReplica& driver) {
    for (int count = 0; count < kMaxJoiningCycles; ++count) {
      PeerState state = driver.get_replica().get_state();
      state.regulator_cycle = cycle_;
      run_cycle({.peers = {state}, .shows_command = true});
      driver.run_cycle({.shows_command = true});
    }
  }

  [[nodiscard]] Replica& get_replica() { return replica_; }
  [[nodiscard]] bool is_driving() const { return replica_.get_state().is_driving(); }
  [[nodiscard]] Cycle get_next_cycle() const { return cycle_ + 1; }

 private:
  static constexpr int kMaxJoiningCycles = 20;

  Replica replica_;
  Cycle cycle_ = 100;
};

}  // namespace peerex
