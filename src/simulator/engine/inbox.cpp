#include "simulator/engine/inbox.h"

#include <algorithm>

namespace peerex {
namespace {

constexpr std::ptrdiff_t get_capacity(std::size_t queue_index) {
  return static_cast<std::ptrdiff_t>(
      (queue_index < kLanCount ? kMaxControlFramesPerStep : kMaxBackgroundFramesPerStep) / kLanCount);
}

auto find_first_after(auto& queue, TimeNs time_ns) {
  auto entry = queue.end();
  while (entry != queue.begin() && entry[-1].arrival_time_ns > time_ns) --entry;
  return entry;
}

/// Returns how many of `entries` of each class fit in `capacity`. Higher classes displace lower ones.
auto compute_quotas(const auto& entries, std::ptrdiff_t capacity) {
  std::array<std::ptrdiff_t, kTrafficClassCount> quotas{};
  for (const auto& entry : entries) ++quotas[static_cast<std::size_t>(entry.traffic_class)];
  for (std::ptrdiff_t& quota : quotas) {
    quota = std::min(quota, capacity);
    capacity -= quota;
  }
  return quotas;
}

}  // namespace

void Inbox::Entry::copy_payload() {
  if (copy) return;
  copy = std::make_unique_for_overwrite<std::byte[]>(size);
  data = static_cast<std::byte*>(std::memcpy(copy.get(), data, size));
}

void Inbox::add_delivery(const Delivery& delivery, LanId lan, bool copy_payload) {
  const std::size_t index = (delivery.traffic_class == TrafficClass::kControl ? 0 : kLanCount) + lan;
  occupied_queues_ |= 1U << index;
  if (index < kLanCount) set_due_time(-kNever);
  Queue& queue = queues_[index];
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

std::span<const ReceivedFrame> Inbox::collect_frames(TimeNs latch_ns, ReceivedFrame* buffer) const {
  ReceivedFrame* next = buffer;
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    const ReceivedFrame* const first = next;
    if (index < kLanCount) next = due_frames_->collect_frames(role_index_, index, next);
    if (occupied_queues_ >> index & 1) next = collect_queued_frames(index, latch_ns, next - first, next);
  }
  return {buffer, next};
}

ReceivedFrame* Inbox::collect_queued_frames(std::size_t index, TimeNs latch_ns, std::ptrdiff_t due_count,
                                            ReceivedFrame* next) const {
  const Queue& queue = queues_[index];
  const std::span arrived(queue.begin(), find_first_after(queue, get_poll_time_ns(index, latch_ns)));
  auto quotas = compute_quotas(arrived, get_capacity(index) - due_count);
  for (const Entry& entry : arrived) {
    if (quotas[static_cast<std::size_t>(entry.traffic_class)]-- <= 0) continue;
    prefetch_bytes({entry.data, std::min<std::size_t>(entry.size, 4 * kCacheLineBytes)});
    *next++ = {entry.data, entry.size, static_cast<LanId>(index % kLanCount)};
  }
  return next;
}

void Inbox::copy_payloads() {
  std::array<ReceivedFrame, DueFrames::kMaxFrameCount> frames;
  for (std::size_t lan = 0; lan < kLanCount; ++lan) {
    auto position = queues_[lan].begin();
    for (const ReceivedFrame& frame :
         std::span(frames.data(), due_frames_->collect_frames(role_index_, lan, frames.data()))) {
      position = queues_[lan].insert(position, {-kNever, frame.data, frame.size, TrafficClass::kControl}) + 1;
      occupied_queues_ |= 1U << lan;
    }
  }
  due_frames_->consume_frames(role_index_);
  set_due_time(-kNever);
  for (Queue& queue : queues_) std::ranges::for_each(queue, &Entry::copy_payload);
}

void Inbox::discard_overflow(TimeNs now_ns) {
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    Queue& queue = queues_[index];
    if (std::ssize(queue) < 2 * get_capacity(index)) continue;
    const TimeNs poll_time_ns = get_poll_time_ns(index, now_ns);
    if (queue[2 * get_capacity(index) - 1].arrival_time_ns > poll_time_ns) continue;
    const auto arrived_end = find_first_after(queue, poll_time_ns);
    auto quotas = compute_quotas(std::span(queue.begin(), arrived_end), get_capacity(index));
    const auto is_lost = [&](const Entry& entry) {
      return quotas[static_cast<std::size_t>(entry.traffic_class)]-- <= 0;
    };
    queue.erase(std::remove_if(queue.begin(), arrived_end, is_lost), arrived_end);
  }
}

void Inbox::discard_arrived(TimeNs control_time_ns, TimeNs background_time_ns) {
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    Queue& queue = queues_[index];
    queue.erase(queue.begin(), find_first_after(queue, index < kLanCount ? control_time_ns : background_time_ns));
    if (queue.empty()) occupied_queues_ &= ~(1U << index);
  }
}

}  // namespace peerex
