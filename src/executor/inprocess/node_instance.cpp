#include "executor/inprocess/node_instance.h"

#include "config/schedule.h"
#include "core/state_archive.h"
#include "storage/data_directory.h"
#include "storage/memory_disk.h"

namespace peerex {
namespace {

/// A request never completes by its step's release instant, so a crash that discards a step discards its requests.
TimeNs get_sync_time_ns(const PlantConfig& plant, NodeId node) {
  return std::max(from_us(plant.timing.disk_sync_us), get_node_schedule(plant, node).execution_ns + 1);
}

}  // namespace

NodeInstance::NodeInstance(const HostEnvironment& environment, const DiskQueues& queues, NodeId node,
                           std::uint64_t incarnation, CompletionMode mode)
    : storage_(queues, node, environment.plant.layout.get_unit(node), get_sync_time_ns(environment.plant, node), mode,
               environment.disk_errors) {
  boot_node(environment, node, incarnation, DataDirectory(environment, node));
}

NodeInstance::NodeInstance(const HostEnvironment& environment, NodeId node, std::uint64_t incarnation)
    : storage_(*environment.memory_disks[node], get_sync_time_ns(environment.plant, node)) {
  boot_node(environment, node, incarnation, *environment.memory_disks[node]);
}

NodeInstance::NodeInstance(const HostEnvironment& environment, const DiskQueues& queues, NodeId node, ByteView state)
    : storage_(queues, node, environment.plant.layout.get_unit(node), get_sync_time_ns(environment.plant, node),
               CompletionMode::kBlocking, environment.disk_errors) {
  load_node(environment, node, state);
}

NodeInstance::NodeInstance(const HostEnvironment& environment, NodeId node, ByteView state)
    : storage_(*environment.memory_disks[node], get_sync_time_ns(environment.plant, node)) {
  load_node(environment, node, state);
}

StateBytes NodeInstance::save_state() {
  StateBytes state;
  reserve_state_bytes(state, state_size_);
  StateWriter archive(state);
  archive(incarnation_);
  storage_.save_requests(archive);
  node_->save_state(archive);
  state_size_ = state.size();
  return state;
}

void NodeInstance::load_node(const HostEnvironment& environment, NodeId node, ByteView state) {
  read_state_bytes(state, [&](StateReader& archive) {
    archive(incarnation_);
    storage_.load_requests(archive);
    boot_node(environment, node, incarnation_, EmptyDisk());
    node_->load_state(archive);
  });
}

void NodeInstance::boot_node(const HostEnvironment& environment, NodeId node, std::uint64_t incarnation,
                             const BootDisk& disk) {
  node_ = environment.create_node({environment.plant, environment.flows, node, incarnation, disk, storage_});
  incarnation_ = incarnation;
  steps_until_timed_ = 1 + node % kTimedStepInterval;
  hot_size_ = node_->get_hot_size();
}

TimeNs NodeInstance::run_timed_step(const StepInput& input, std::span<const StorageCompletion> completions,
                                    StepOutput& output) {
  steps_until_timed_ = kTimedStepInterval;
  // The thread's CPU clock needs a system call. The monotonic clock is an upper bound: it includes preemption.
  const auto start = std::chrono::steady_clock::now();
  node_->step(input, completions, output);
  return std::max<TimeNs>(1, std::chrono::nanoseconds(std::chrono::steady_clock::now() - start).count());
}

}  // namespace peerex
