#include "pubsub/liveliness.h"

#include <algorithm>

namespace peerex {
namespace {

// The end of a lease is spent probing the suspect. Otherwise a partition that healed between two heartbeats would let
// the lease of a reachable node expire.
constexpr int kProbeCount = 4;
constexpr int kProbeIntervalCycles = 2;
constexpr int kProbingCycles = kProbeCount * kProbeIntervalCycles;
constexpr int kMaxProbesPerRound = 12;
/// A probe counts against a suspect only if the observer heard another node this recently.
constexpr int kMaxReferenceAgeCycles = 4;
constexpr int kPathPollCycles = 8;

int get_lease_cycles(const Neighbour& neighbour) {
  return neighbour.is_discovered ? neighbour.lease_cycles : kDiscoveryLeaseCycles;
}

void renew_lease(Neighbour& neighbour, StepIndex step) {
  neighbour.assertion_step = step;
  neighbour.reception_steps.fill(step);
}

}  // namespace

LivelinessMonitor::LivelinessMonitor(const ParticipantConfig& config, NeighbourTable& neighbours, Discovery& discovery)
    : neighbours_(neighbours), discovery_(discovery), alarms_(config.alarms), node_(config.node) {
  for (std::size_t index = 0; index < neighbours.get_neighbours().size(); ++index) {
    const NodeId node = neighbours.get_node(index);
    const bool is_service = config.plant.layout.get_unit(node) == kNoUnit;
    if (node != node_ && (is_service || neighbours.get_neighbours()[index].is_supervised())) {
      reference_indices_.push_back(index);
    }
  }
}

void LivelinessMonitor::restore_neighbour(std::size_t index, StepIndex step) {
  if (is_isolated_ && std::ranges::binary_search(reference_indices_, index)) set_isolated(false, step);
  Neighbour& neighbour = neighbours_.get_neighbours()[index];
  if (neighbour.state == NeighbourState::kDead) {
    alarms_.set_condition({.subject = neighbours_.get_node(index), .alarm = Alarm::kNodeDead, .active = 0});
  }
  // A path that is known to be down stays down until a frame arrives on it.
  if (neighbour.down_paths == 0) renew_lease(neighbour, step);
  neighbour.state = NeighbourState::kAlive;
  neighbour.probe_count = 0;
}

void LivelinessMonitor::set_isolated(bool is_isolated, StepIndex step) {
  is_isolated_ = is_isolated;
  alarms_.set_condition({.subject = node_, .alarm = Alarm::kObserverIsolated, .active = is_isolated});
  for (const std::size_t index : reference_indices_) {
    Neighbour& neighbour = neighbours_.get_neighbours()[index];
    if (neighbour.state == NeighbourState::kDead) continue;
    // A suspect's first frame calls restore_neighbour(), which ends the isolation.
    neighbour.state = is_isolated ? NeighbourState::kSuspected : NeighbourState::kAlive;
    neighbour.probe_count = 0;
    if (!is_isolated) renew_lease(neighbour, step);
  }
}

StepIndex LivelinessMonitor::check_leases(StepIndex step) {
  if (is_isolated_) return kNoStep;
  StepIndex due_step = kNoStep;
  StepIndex reference_step = 0;
  StepIndex shortest_lease_cycles = kNoStep;
  bool has_suspect = false;
  silent_lans_ = kBothLans;

  const std::span<Neighbour> neighbours = neighbours_.get_neighbours();
  for (const std::size_t index : reference_indices_) {
    Neighbour& neighbour = neighbours[index];
    reference_step = std::max(reference_step, neighbour.assertion_step);
    if (!neighbour.is_supervised() || neighbour.state == NeighbourState::kDead) continue;
    const StepIndex lease_cycles = get_lease_cycles(neighbour);
    shortest_lease_cycles = std::min(shortest_lease_cycles, lease_cycles);

    const StepIndex suspicion_step = neighbour.assertion_step + lease_cycles - kProbingCycles;
    if (step >= suspicion_step) {
      neighbour.state = NeighbourState::kSuspected;
      has_suspect = true;
    } else {
      due_step = std::min(due_step, suspicion_step);
    }
    for (std::size_t lan = 0; lan < kLanCount; ++lan) {
      const StepIndex expiry_step = neighbour.reception_steps[lan] + lease_cycles;
      if (step < expiry_step) silent_lans_ &= ~(1U << lan);
      due_step = std::min(due_step, step < expiry_step ? expiry_step : step + kPathPollCycles);
    }
    check_paths(index);
  }
  if (!has_suspect) return due_step;

  if (step - reference_step >= shortest_lease_cycles) {
    set_isolated(true, step);
    silent_lans_ = kBothLans;
    return kNoStep;
  }
  if (step >= probe_step_) {
    probe_step_ = step + kProbeIntervalCycles;
    if (reference_step < step) probe_reference();
    probe_suspects(step - reference_step <= kMaxReferenceAgeCycles);
  }
  return std::min(due_step, probe_step_);
}

void LivelinessMonitor::probe_suspects(bool is_reference_heard) {
  int probe_count = 0;
  for (const std::size_t index : reference_indices_) {
    Neighbour& neighbour = neighbours_.get_neighbours()[index];
    if (neighbour.state != NeighbourState::kSuspected) continue;
    if (!is_reference_heard) {
      neighbour.probe_count = 0;
    } else if (neighbour.probe_count == kProbeCount) {
      neighbour.state = NeighbourState::kDead;
      alarms_.set_condition({.subject = neighbours_.get_node(index), .alarm = Alarm::kNodeDead, .active = 1});
      set_down_paths(index, 0);
    } else {
      // Only consecutive probes count: a suspect that misses a round starts again.
      const bool is_probed = ++probe_count <= kMaxProbesPerRound && discovery_.send_query(index);
      neighbour.probe_count = is_probed ? neighbour.probe_count + 1 : 0;
    }
  }
}

void LivelinessMonitor::probe_reference() {
  for (std::size_t attempt = 0; attempt < reference_indices_.size(); ++attempt) {
    reference_cursor_ = (reference_cursor_ + 1) % reference_indices_.size();
    const std::size_t index = reference_indices_[reference_cursor_];
    if (neighbours_.get_neighbours()[index].state == NeighbourState::kAlive) {
      discovery_.send_query(index);
      return;
    }
  }
}

void LivelinessMonitor::check_paths(std::size_t index) {
  const Neighbour& neighbour = neighbours_.get_neighbours()[index];
  // A node's death silences both paths together, so only their difference shows a path failure.
  const StepIndex lag_cycles = neighbour.reception_steps[1] - neighbour.reception_steps[0];
  const LanMask down_paths =
      (lag_cycles >= neighbour.lease_cycles ? 0b01 : 0) | (-lag_cycles >= neighbour.lease_cycles ? 0b10 : 0);
  if (down_paths != neighbour.down_paths) set_down_paths(index, down_paths);
}

void LivelinessMonitor::set_down_paths(std::size_t index, LanMask down_paths) {
  neighbours_.get_neighbours()[index].down_paths = down_paths;
  for (LanId lan = 0; lan < LanId{kLanCount}; ++lan) {
    alarms_.set_condition({.subject = neighbours_.get_node(index),
                           .alarm = Alarm::kPathDown,
                           .active = static_cast<std::uint8_t>((down_paths >> lan) & 1),
                           .lan = lan});
  }
}

}  // namespace peerex
