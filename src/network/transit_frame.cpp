#include "network/transit_frame.h"

namespace peerex {

void ArrivalList::sort_frames(std::vector<TransitFrame>& /*scratch*/) {
  std::ranges::stable_sort(frames_, [](const TransitFrame& left, const TransitFrame& right) {
    return std::tie(left.time_ns, left.ingress_link) < std::tie(right.time_ns, right.ingress_link);
  });
}

}  // namespace peerex
