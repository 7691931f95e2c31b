#pragma once

#include "simulator/engine/step_runner.h"
#include "simulator/engine/worker_pool.h"

namespace peerex {

/// Steps the physics whenever every worker's bridges have fired.
class alignas(64) PhysicsTask : public Task {
 public:
  /// `plant` outlives the task.
  explicit PhysicsTask(SimulatedPlant& plant) : plant_(plant) {}

  /// Makes the task wait for the watermarks of a worker's nodes.
  void add_input(const PacketChannel& channel) { inputs_.push_back(channel); }

  bool poll() override {
    TimeNs released_ns = plant_.segment_end_ns;
    TimeNs fired_ns = plant_.segment_end_ns;
    for (const PacketChannel& input : inputs_) {
      const auto [task_released_ns, task_fired_ns] = input.get_watermarks();
      released_ns = std::min(released_ns, task_released_ns);
      fired_ns = std::min(fired_ns, task_fired_ns);
      if (!plant_.physics.can_step(plant_.segment_end_ns, released_ns, fired_ns)) return false;
    }
    plant_.physics.step(plant_.end_ns);
    return true;
  }

  [[nodiscard]] bool is_finished() const override {
    return !plant_.physics.can_step(plant_.segment_end_ns, plant_.segment_end_ns, plant_.segment_end_ns);
  }

 private:
  SimulatedPlant& plant_;
  std::vector<PacketChannel> inputs_;
};

}  // namespace peerex
