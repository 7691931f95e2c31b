#include "runtime/simulator/inbox.h"

#include <algorithm>

#include "config/schedule.h"
#include "nodes/interface/node.h"

namespace peerex {
namespace {

constexpr std::ptrdiff_t get_capacity(std::size_t queue_index) {
  return static_cast<std::ptrdiff_t>(
      (queue_index < kLanCount ? kMaxControlFramesPerStep : kMaxBackgroundFramesPerStep) / kLanCount);
}

constexpr TimeNs get_poll_time_ns(std::size_t queue_index, TimeNs latch_ns) {
  return queue_index < kLanCount ? latch_ns : latch_ns - kBackgroundPollLeadNs;
}

auto find_first_after(auto& queue, TimeNs time_ns) {
  auto entry = queue.end();
  while (entry != queue.begin() && entry[-1].arrival_time_ns > time_ns) --entry;
  return entry;
}

}  // namespace

void Inbox::Entry::copy_payload() {
  if (copy) return;
  copy = std::make_unique_for_overwrite<std::byte[]>(size);
  data = static_cast<std::byte*>(std::memcpy(copy.get(), data, size));
}

void Inbox::add_delivery(const Delivery& delivery, LanId lan, bool copy_payload) {
  Queue& queue = queues_[(delivery.traffic_class == TrafficClass::kControl ? 0 : kLanCount) + lan];
  const ByteView payload = delivery.packet->get_payload();
  Entry& added = queue.emplace_back();
  added.arrival_time_ns = delivery.arrival_time_ns;
  added.data = payload.data();
  added.size = payload.size();
  added.traffic_class = delivery.traffic_class;
  if (copy_payload || delivery.is_corrupt) [[unlikely]] {
    added.copy_payload();
    if (delivery.is_corrupt)
      added.copy[delivery.corrupt_bit_index / 8] ^= std::byte{1} << delivery.corrupt_bit_index % 8;
  }
  const auto get_key = [](const Entry& entry) { return std::pair(entry.arrival_time_ns, entry.traffic_class); };
  for (Entry* entry = &added; entry != queue.data() && get_key(*entry) < get_key(entry[-1]); --entry) {
    std::swap(*entry, entry[-1]);
  }
}

void Inbox::collect_frames(TimeNs latch_ns, std::vector<ReceivedFrame>& frames) const {
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    const Queue& queue = queues_[index];
    if (queue.empty()) continue;
    const std::ptrdiff_t arrived_count = find_first_after(queue, get_poll_time_ns(index, latch_ns)) - queue.begin();
    for (const Entry& entry : std::span(queue).first(std::min(arrived_count, get_capacity(index)))) {
      ReceivedFrame& frame = frames.emplace_back();
      frame.data = entry.data;
      frame.size = entry.size;
      frame.lan = index % kLanCount;
    }
  }
}

void Inbox::consume_frames(TimeNs latch_ns) {
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    Queue& queue = queues_[index];
    if (!queue.empty()) queue.erase(queue.begin(), find_first_after(queue, get_poll_time_ns(index, latch_ns)));
  }
}

void Inbox::copy_payloads() {
  for (Queue& queue : queues_) std::ranges::for_each(queue, &Entry::copy_payload);
}

void Inbox::discard_overflow(TimeNs now_ns) {
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    Queue& queue = queues_[index];
    if (std::ssize(queue) < 2 * get_capacity(index)) continue;
    const auto first_lost = queue.begin() + get_capacity(index);
    queue.erase(first_lost, std::max(first_lost, find_first_after(queue, get_poll_time_ns(index, now_ns))));
  }
}

void Inbox::discard_before(TimeNs time_ns) {
  for (Queue& queue : queues_) queue.erase(queue.begin(), find_first_after(queue, time_ns - 1));
}

}  // namespace peerex
