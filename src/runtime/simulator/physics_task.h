#pragma once

#include "runtime/simulator/node_task.h"

namespace peerex {

/// Steps the physics whenever every worker's bridges have fired.
class alignas(64) PhysicsTask : public Task {
 public:
  /// The references outlive the task.
  PhysicsTask(SimulatedPlant& plant, std::deque<NodeTask>& node_tasks) : plant_(plant), node_tasks_(node_tasks) {}

  bool poll() override {
    TimeNs released_ns = plant_.segment_end_ns;
    TimeNs fired_ns = plant_.segment_end_ns;
    for (NodeTask& task : node_tasks_) {
      const auto [task_released_ns, task_fired_ns] = task.get_packet_channel(0).get_watermarks();
      released_ns = std::min(released_ns, task_released_ns);
      fired_ns = std::min(fired_ns, task_fired_ns);
      if (!plant_.physics.can_step(released_ns, fired_ns)) return false;
    }
    plant_.physics.step(plant_.end_ns);
    return true;
  }

  [[nodiscard]] bool is_finished() const override {
    return !plant_.physics.can_step(plant_.segment_end_ns, plant_.segment_end_ns);
  }

 private:
  SimulatedPlant& plant_;
  std::deque<NodeTask>& node_tasks_;
};

}  // namespace peerex
