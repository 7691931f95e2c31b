#include "simulator/engine/simulation_state.h"
#include <fmt/core.h>
#include "core/parallel_tasks.h"
#include "core/state_archive.h"

namespace peerex {
namespace {

/// No part of the simulation is this far from the end of a segment.
constexpr Cycle kMaxSkewCycleCount = 64;

/// The simulator would step whatever lags until it has caught up, so a forged time could keep it busy for years.
void validate_times(const SimulatedPlant& plant, const EventInjector& injector) {
  const TimeNs min_time_ns = plant.segment_end_ns - kMaxSkewCycleCount * plant.cycle_ns;
  const auto is_timer_valid = [&](const SimulatedNode& node) {
    return node.timer.get_latch_ns() >= min_time_ns && node.timer.get_latch_ns() <= kNever;
  };
  const Cycle cycle = floor_div(plant.segment_end_ns, plant.cycle_ns);
  const Cycle physics_step = plant.physics.get_next_step();
  if (!std::ranges::all_of(plant.nodes, is_timer_valid) || injector.get_next_event_time_ns() < min_time_ns ||
      physics_step < cycle - kMaxSkewCycleCount || physics_step > cycle + kMaxSkewCycleCount)
    throw StateError("a timer, an event or the physics is not at the checkpoint's time");
}

/// Adds the section's name to the message of a StateError.
void load_section(const Checkpoint& checkpoint, const std::string& name, const std::function<void(ByteView)>& load) {
  const ByteView bytes = checkpoint.get_section(name);
  try {
    load(bytes);
  } catch (const StateError& error) {
    throw StateError(fmt::format("cannot load the section {} of the checkpoint: {}", name, error.what()));
  }
}

void read_section(const Checkpoint& checkpoint, const std::string& name,
                  const std::function<void(StateReader&)>& load) {
  load_section(checkpoint, name, [&](ByteView bytes) { read_state_bytes(bytes, load); });
}

}  // namespace

template <typename Archive>
void SimulationState::transfer_simulation(Archive& archive) const {
  archive.require_equal(parts_.plant.start_ns, "the scenario has another start");
  archive(parts_.plant, parts_.injector, parts_.deferred, parts_.unpaired_until_ns, parts_.disturbances);
  if constexpr (Archive::kIsLoading) validate_deferred_outputs(archive);
  archive(parts_.replay_log);
}

template <typename Archive>
void SimulationState::transfer_network(Archive& archive, PacketReferences& packets) const {
  SimulatedPlant& plant = parts_.plant;
  for (Lan& lan : plant.lans) lan.prepare_checkpoint();
  for (UnitContext& unit : parts_.units) {
    archive(unit.resolved_times_ns);
    unit.predictor.transfer_state(archive, packets);
  }
  for (Lan& lan : plant.lans) lan.transfer_state(archive, packets, parts_.injector.get_active_events());
  archive.transfer_fixed(parts_.lan_tasks);
  for (const Packet* packet : packets.get_packets()) {
    const UnitId unit = plant.nodes[plant.flows[packet->envelope.flow].source].unit;
    archive.require(packet->tag == 0 || (unit != kNoUnit && plant.trackers[unit].has_message(*packet)),
                    "a packet's tag names no tracked message");
  }
}

void SimulationState::validate_deferred_outputs(const StateReader& archive) const {
  const SimulatedPlant& plant = parts_.plant;
  for (const StepEvidence& evidence : parts_.deferred.evidence) {
    archive.require(evidence.node < plant.nodes.size() &&
                        (!evidence.firing || plant.nodes[evidence.node].role == NodeRole::kBridge),
                    "a deferred step has no such node");
  }
  for (const DeferredFrames& frames : parts_.deferred.frames) {
    std::size_t payload_size = 0;
    for (const FrameEnvelope& envelope : frames.envelopes) {
      archive.require(packets_.is_valid_envelope(envelope) && plant.flows[envelope.flow].source == frames.node,
                      "a deferred frame is not one of its node");
      payload_size += envelope.size;
    }
    archive.require(!frames.envelopes.empty() && payload_size == frames.payloads.size(),
                    "the payloads of deferred frames have another size");
  }
}

std::vector<std::span<const SimulatedNode>> SimulationState::list_node_batches() const {
  SimulatedPlant& plant = parts_.plant;
  std::vector<std::span<const SimulatedNode>> batches;
  for (const SimulatedNode& archive : plant.get_nodes(NodeRole::kArchive, kNoUnit)) batches.emplace_back(&archive, 1);
  batches.emplace_back(plant.get_nodes(NodeRole::kGateway, kNoUnit));
  for (const NodeRole role : {NodeRole::kSensor, NodeRole::kController, NodeRole::kBridge}) {
    for (std::size_t unit = 0; unit < parts_.units.size(); ++unit) batches.emplace_back(plant.get_nodes(role, unit));
  }
  return batches;
}

std::string SimulationState::get_section_name(const SimulatedNode& node) const {
  return "node/" + parts_.plant.scenario.plant.layout.get_node_name(get_node_id(node));
}

std::optional<Checkpoint> SimulationState::save_checkpoint(std::shared_ptr<ContentStore> contents,
                                                           WorkerPool& pool) const {
  SimulatedPlant& plant = parts_.plant;
  Checkpoint checkpoint{.time_ns = plant.segment_end_ns, .contents = std::move(contents)};
  std::vector<std::function<void()>> jobs;
  const auto add_section = [&](const char* name, auto save) {
    jobs.emplace_back([&bytes = checkpoint.sections[name], save] {
      StateWriter archive(bytes);
      save(archive);
    });
  };
  add_section("simulation", [&](StateWriter& archive) { transfer_simulation(archive); });
  add_section("network", [&](StateWriter& archive) {
    PacketReferences packets(plant.scenario.plant, plant.flows);
    transfer_network(archive, packets);
  });
  add_section("physics", [&](StateWriter& archive) { archive(plant.physics); });
  std::vector<std::optional<StateBytes>> node_states(plant.nodes.size());
  for (const std::span<const SimulatedNode> batch : list_node_batches()) {
    jobs.emplace_back([&, batch] {
      for (const SimulatedNode& node : batch)
        node_states[get_node_id(node)] = parts_.executor.save_node(get_node_id(node));
    });
  }
  pool.run_jobs(jobs.size(), [&](std::size_t index) { jobs[index](); });

  for (const SimulatedNode& node : plant.nodes) {
    std::optional<StateBytes>& state = node_states[get_node_id(node)];
    if (!state) return std::nullopt;
    checkpoint.sections[get_section_name(node)] = std::move(*state);
  }
  if (!parts_.executor.save_disks(checkpoint)) return std::nullopt;
  return checkpoint;
}

void SimulationState::load_nodes(const Checkpoint& checkpoint, std::span<const SimulatedNode> nodes) const {
  for (const SimulatedNode& node : nodes) {
    load_section(checkpoint, get_section_name(node), [&](ByteView state) {
      if (state.empty() != node.condition.is_crashed) throw StateError("only a crashed node has no state");
      parts_.executor.load_node(get_node_id(node), state);
    });
  }
}

void SimulationState::load_checkpoint(const Checkpoint& checkpoint, int job_count) {
  SimulatedPlant& plant = parts_.plant;
  if (checkpoint.time_ns < plant.start_ns || checkpoint.time_ns > plant.end_ns)
    throw StateError(fmt::format("the checkpoint at {:.3f} ms is outside the run", to_ms(checkpoint.time_ns)));
  plant.segment_end_ns = checkpoint.time_ns;
  read_section(checkpoint, "simulation", [&](StateReader& archive) { transfer_simulation(archive); });
  read_section(checkpoint, "physics", [&](StateReader& archive) { archive(plant.physics); });
  validate_times(plant, parts_.injector);
  read_section(checkpoint, "network", [&](StateReader& archive) { transfer_network(archive, packets_); });
  const std::vector<std::span<const SimulatedNode>> batches = list_node_batches();
  // The disks mostly wait for syncs, so they get a further thread.
  run_parallel_tasks(batches.size() + 1, job_count > 1 ? job_count + 1 : 1, [&](std::size_t index) {
    index == 0 ? parts_.executor.load_disks(checkpoint) : load_nodes(checkpoint, batches[index - 1]);
  });
}

}  // namespace peerex
