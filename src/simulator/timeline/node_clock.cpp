#include "simulator/timeline/node_clock.h"

#include "core/random.h"

namespace peerex {

NodeClock::NodeClock(const PlantConfig& plant, NodeId node, std::uint64_t seed)
    : base_offset_ns_(from_us(plant.timing.clock_error_us * Random(derive_seed(seed, "clock", node)).draw_real(-1, 1))),
      offset_ns_(base_offset_ns_) {}

void NodeClock::set_fault(const Event* fault) {
  offset_ns_ = base_offset_ns_ + (fault ? from_us(fault->offset_us) : 0);
  drift_start_ns_ = fault ? fault->start_ns : 0;
  drift_ = fault ? fault->drift_ppm * 1e-6 : 0;
}

}  // namespace peerex
