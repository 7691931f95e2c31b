#include "runtime/world/delivery_tracker.h"

#include "config/schedule.h"
#include "core/error.h"

namespace peerex {

DeliveryTracker::DeliveryTracker(const PlantConfig& plant, const FlowTable& flows, UnitId unit, HistoryWriter& history)
    : flows_(flows),
      history_(history),
      unit_(unit),
      cycle_ns_(from_us(plant.timing.cycle_us)),
      deadline_ns_(from_us(plant.timing.deadline_us)),
      first_start_ns_(get_unit_phase_ns(plant, unit)) {}

void DeliveryTracker::add_message(Packet& packet, bool is_sender_babbling) {
  if (packet.publish_time_ns < first_start_ns_) return;
  const std::size_t cycle_offset = (packet.publish_time_ns - first_start_ns_) / cycle_ns_;
  while (cycle_offset > bucket_mask_) grow_buckets();
  const std::size_t cycle_index = first_cycle_index_ + cycle_offset;
  Bucket& bucket = get_bucket(cycle_index);
  check_invariant(bucket.size() < kIndexMask, "a unit publishes fewer than 16,384 control messages in a cycle");
  Message& message = bucket.emplace_back();
  message.publish_time_ns = packet.publish_time_ns;
  message.flow = packet.envelope.flow;
  message.is_sender_babbling = is_sender_babbling;
  for (auto& lan_latencies : message.latencies_ns) lan_latencies.fill(kLost);
  packet.tag = static_cast<std::uint32_t>(cycle_index << kIndexBits | bucket.size());
}

void DeliveryTracker::grow_buckets() {
  std::vector<Bucket> grown(2 * buckets_.size());
  check_invariant(grown.size() <= 1U << (32 - kIndexBits), "a tag identifies every unresolved cycle");
  for (std::size_t index = first_cycle_index_; index <= first_cycle_index_ + bucket_mask_; ++index) {
    grown[index % grown.size()] = std::move(get_bucket(index));
  }
  buckets_ = std::move(grown);
  bucket_mask_ = buckets_.size() - 1;
}

void DeliveryTracker::summarize_message(const Message& message, DeliverySummary& summary) {
  const Flow& flow = flows_[message.flow];
  summary.expected_count += flow.subscribers.size();
  for (const NodeId receiver : flow.subscribers) {
    const std::size_t slot = receiver % kSlotCount;
    const std::uint32_t latency_ns = std::min(message.latencies_ns[0][slot], message.latencies_ns[1][slot]);
    const bool is_failure = latency_ns > deadline_ns_;
    if (is_failure) failures_.emplace_back(message.publish_time_ns, DeliveryFailure{flow.source, receiver, latency_ns});
    if (latency_ns == kLost) continue;
    ++summary.delivered_count;
    summary.late_count += is_failure;
    if (message.is_sender_babbling) continue;
    // The tie-break makes the row independent of the order in which messages were added.
    if (std::pair(latency_ns, summary.slowest_receiver) > std::pair(summary.max_latency_ns, receiver)) {
      summary.max_latency_ns = latency_ns;
      summary.slowest_receiver = receiver;
    }
    for (std::size_t lan = 0; lan < kLanCount; ++lan) {
      const std::uint32_t lan_latency_ns = message.latencies_ns[lan][slot];
      if (lan_latency_ns == kLost) continue;
      summary.max_lan_latency_ns[lan] = std::max(summary.max_lan_latency_ns[lan], lan_latency_ns);
    }
  }
}

void DeliveryTracker::write_first_bucket() {
  Bucket& bucket = get_bucket(first_cycle_index_++);
  DeliverySummary summary;
  for (const Message& message : bucket) summarize_message(message, summary);
  bucket.clear();
  history_.append(unit_, first_start_ns_, summary);
  first_start_ns_ += cycle_ns_;

  std::ranges::sort(failures_, {}, [](const auto& row) {
    return std::tuple(row.first, row.second.sender, row.second.receiver, row.second.latency_ns);
  });
  for (const auto& [publish_time_ns, failure] : failures_) history_.append(unit_, publish_time_ns, failure);
  failures_.clear();
}

}  // namespace peerex
