#include "network/transit_frame.h"

#include <numeric>

namespace peerex {
namespace {

/// A frame that is out of order by more positions than this starts a new run.
constexpr std::ptrdiff_t kMaxInsertionDistance = 12;

constexpr auto is_earlier = [](const TransitFrame& left, const TransitFrame& right) {
  return left.time_ns < right.time_ns + static_cast<TimeNs>(left.ingress_link < right.ingress_link);
};

/// Insertion-sorts as long a prefix as is cheap, and returns its end.
TransitFrame* sort_run(TransitFrame* first, TransitFrame* last) {
  for (TransitFrame* next = first + 1; next != last; ++next) {
    if (!is_earlier(*next, next[-1])) continue;
    if (next - first > kMaxInsertionDistance && is_earlier(*next, next[-kMaxInsertionDistance])) return next;
    const TransitFrame frame = *next;
    TransitFrame* position = next;
    for (; position != first && is_earlier(frame, position[-1]); --position) *position = position[-1];
    *position = frame;
  }
  return last;
}

/// Sorts up to 2^level runs into one, and returns its end.
TransitFrame* merge_runs(TransitFrame* first, TransitFrame* last, int level, std::vector<TransitFrame>& scratch) {
  TransitFrame* middle = sort_run(first, last);
  for (int right_level = 0; right_level < level && middle != last; ++right_level) {
    TransitFrame* const end = merge_runs(middle, last, right_level, scratch);
    TransitFrame* output = std::upper_bound(first, middle, *middle, is_earlier);
    scratch.assign(output, middle);
    for (const TransitFrame& frame : scratch) {
      while (middle != end && is_earlier(*middle, frame)) *output++ = *middle++;
      *output++ = frame;
    }
    middle = end;
  }
  return middle;
}

}  // namespace

std::vector<FlowId> list_stream_flows(const FlowTable& flows) {
  std::vector<FlowId> stream_flows(flows.size());
  std::iota(stream_flows.begin(), stream_flows.end(), 0);
  std::ranges::stable_partition(stream_flows,
                                [&](FlowId flow) { return flows[flow].traffic_class == TrafficClass::kControl; });
  return stream_flows;
}

// A natural merge sort. std::stable_sort allocates on every call and does not exploit existing runs.
std::span<const TransitFrame> ArrivalList::sort_frames(TimeNs limit_ns, std::vector<TransitFrame>& scratch) {
  if (frames_.empty()) return {};
  merge_runs(frames_.data(), frames_.data() + frames_.size(), std::numeric_limits<int>::max(), scratch);
  const auto is_due = [&](const TransitFrame& frame) { return frame.time_ns < limit_ns; };
  return {frames_.begin(), std::find_if(frames_.rbegin(), frames_.rend(), is_due).base()};
}

}  // namespace peerex
