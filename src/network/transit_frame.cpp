#include "network/transit_frame.h"

#include <numeric>

namespace peerex {

std::vector<FlowId> list_stream_flows(const FlowTable& flows) {
  std::vector<FlowId> stream_flows(flows.size());
  std::iota(stream_flows.begin(), stream_flows.end(), 0);
  std::ranges::stable_partition(stream_flows,
                                [&](FlowId flow) { return flows[flow].traffic_class == TrafficClass::kControl; });
  return stream_flows;
}

}  // namespace peerex
