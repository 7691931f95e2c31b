#include "network/transit_frame.h"

#include <numeric>

namespace peerex {
namespace {

/// An arrival that is out of order by more positions than this starts a new run.
constexpr std::ptrdiff_t kMaxInsertionDistance = 12;

constexpr auto is_earlier = [](const Arrival& left, const Arrival& right) {
  return left.time_ns < right.time_ns + static_cast<TimeNs>(left.ingress_link < right.ingress_link);
};

/// Insertion-sorts as long a prefix as is cheap, and returns its end.
Arrival* sort_run(Arrival* first, Arrival* last) {
  for (Arrival* next = first + 1; next != last; ++next) {
    if (!is_earlier(*next, next[-1])) continue;
    if (next - first > kMaxInsertionDistance && is_earlier(*next, next[-kMaxInsertionDistance])) return next;
    const Arrival arrival = *next;
    Arrival* position = next;
    for (; position != first && is_earlier(arrival, position[-1]); --position) *position = position[-1];
    *position = arrival;
  }
  return last;
}

/// Sorts up to 2^level runs into one, and returns its end.
Arrival* merge_runs(Arrival* first, Arrival* last, int level, std::vector<Arrival>& scratch) {
  Arrival* middle = sort_run(first, last);
  for (int right_level = 0; right_level < level && middle != last; ++right_level) {
    Arrival* const end = merge_runs(middle, last, right_level, scratch);
    Arrival* output = std::upper_bound(first, middle, *middle, is_earlier);
    scratch.assign(output, middle);
    for (const Arrival& arrival : scratch) {
      while (middle != end && is_earlier(*middle, arrival)) *output++ = *middle++;
      *output++ = arrival;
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
std::span<const Arrival> ArrivalList::sort_arrivals(TimeNs limit_ns, std::vector<Arrival>& scratch) {
  if (arrivals_.empty()) return {};
  merge_runs(arrivals_.data(), arrivals_.data() + arrivals_.size(), std::numeric_limits<int>::max(), scratch);
  const auto is_due = [&](const Arrival& arrival) { return arrival.time_ns < limit_ns; };
  return {arrivals_.begin(), std::find_if(arrivals_.rbegin(), arrivals_.rend(), is_due).base()};
}

}  // namespace peerex
