#include "checkpoint/checkpoint_format.h"
#include "core/state_archive.h"
#include "simulator/engine/interruption.h"
#include "simulator/runner/memory_run.h"
#include "tests/fuzz/busy_scenario.h"
#include "tests/fuzz/state_patches.h"

namespace peerex {
namespace {

/// The fuzzer node_state covers the other roles' sections, and the state of the nodes.
constexpr std::array kSectionNames{"simulation", "network", "physics", "node/archive1", "node/u01.s1"};

std::vector<Checkpoint> save_checkpoints() {
  std::vector<Checkpoint> checkpoints;
  const auto contents = std::make_shared<MemoryContentStore>();
  // Control frames are in transit at these instants.
  const auto get_time_ns = [](int time_ms) { return time_ms * kMillisecond + 130 * kMicrosecond; };
  RunOptions options;
  options.simulation.on_start = [&](SimulationControl& control) {
    for (const int time_ms : kBusyTimesMs) control.schedule_callback(get_time_ns(time_ms));
  };
  options.simulation.on_cycle = [&](SimulationControl& control) {
    if (std::ranges::count(kBusyTimesMs, control.get_time_ns(), get_time_ns) != 0)
      checkpoints.push_back(control.save_checkpoint(contents).value());
  };
  const MemoryRun run(get_busy_scenario(), options);
  return checkpoints;
}

/// Patches the header of an encoded checkpoint, and gives it a correct checksum.
StateBytes patch_header(ByteView file, ByteView patches) {
  StateReader reader(file);
  std::array<char, 8> magic{};
  std::uint64_t header_size = 0;
  ContentId header_id{};
  reader(magic, header_size, header_id);
  const ByteView original = reader.read_bytes(header_size);
  const StateBytes header = apply_patches({original.begin(), original.end()}, patches);
  StateBytes bytes = save_state_bytes(magic, header_size, compute_content_id(header));
  StateWriter writer(bytes);
  writer.transfer_elements(header);
  writer.transfer_elements(reader.read_bytes(reader.get_remaining_size()));
  return bytes;
}

Checkpoint patch_checkpoint(Checkpoint checkpoint, std::size_t part_index, ByteView patches) {
  if (part_index < kSectionNames.size()) {
    StateBytes& section = checkpoint.sections.at(kSectionNames[part_index]);
    section = apply_patches(section, patches);
  } else if (part_index == kSectionNames.size()) {
    std::vector<SavedFiles> disks;
    load_state_bytes(apply_patches(save_state_bytes(checkpoint.disks.get()), patches), disks);
    checkpoint.disks = make_saved_disks(std::move(disks));
  } else {
    const std::shared_ptr<ContentStore> contents = checkpoint.contents;
    checkpoint = decode_checkpoint(patch_header(encode_checkpoint(checkpoint), patches));
    checkpoint.contents = contents;
  }
  return checkpoint;
}

}  // namespace
}  // namespace peerex

/// The input selects a checkpoint and one of its parts: a section, the list of files or the header. Patches to that
/// part follow. The simulation either restores the result or throws StateError or ForeignCheckpointError.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace peerex;
  static const std::vector<Checkpoint> checkpoints = save_checkpoints();
  if (size < 2) return 0;
  const ByteView patches = std::as_bytes(std::span(data, size)).subspan(2);
  RunOptions options;
  options.simulation.on_start = [](SimulationControl& control) {
    if (!are_steps_fuzzed()) throw SimulationInterrupted();
    control.schedule_callback(control.get_time_ns() + 4 * kMillisecond);
  };
  options.simulation.on_cycle = [](SimulationControl&) { throw SimulationInterrupted(); };
  try {
    options.simulation.checkpoint = std::make_shared<Checkpoint>(
        patch_checkpoint(checkpoints[data[0] % checkpoints.size()], data[1] % (kSectionNames.size() + 2), patches));
    const MemoryRun run(get_busy_scenario(), options);
  } catch (const SimulationInterrupted&) {
    return 0;
  } catch (const StateError&) {
    if (patches.size() < sizeof(StatePatch)) throw;
  } catch (const ForeignCheckpointError&) {
    return 0;
  } catch (const std::logic_error&) {
    // The simulator ends a run whose deliveries contradict its predictions.
    if (!are_steps_fuzzed()) throw;
  }
  return 0;
}
