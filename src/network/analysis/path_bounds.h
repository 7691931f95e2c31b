#pragma once

#include <array>
#include <map>

#include "config/plant.h"

namespace peerex {

/// The scheduled latency bound between each two nodes of a plant without faults. It assumes priority queues, because
/// without them no path has a bound. So a plant that lacks them can exceed these latencies, but cannot improve on them.
class PathBounds {
 public:
  explicit PathBounds(PlantConfig plant);

  /// Returns kUnbounded if a port of the path is overloaded, and 0 if no control flow connects the nodes.
  [[nodiscard]] double get_bound_us(LanId lan, NodeId sender, NodeId receiver) const;

 private:
  /// By sender and receiver.
  std::array<std::map<std::pair<NodeId, DeviceId>, double>, kLanCount> bounds_us_;
};

}  // namespace peerex
