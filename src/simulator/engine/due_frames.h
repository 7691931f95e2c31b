#pragma once

#include <algorithm>
#include <array>

#include "core/prefetch.h"
#include "network/lan.h"

namespace peerex {

/// The intact control frames that the next steps of a unit's nodes of one role certainly receive. Those nodes get
/// nearly the same frames, so one list serves all that run on one worker. Bit n of a mask is role index n.
class alignas(kCacheLineBytes) DueFrames {
 public:
  /// For each LAN.
  static constexpr std::size_t kMaxFrameCount = 24;

  DueFrames() { due_times_ns_.fill(-kNever); }

  /// The node accepts the frames that arrive by time_ns.
  void set_due_time(std::size_t role_index, TimeNs time_ns) { due_times_ns_[role_index] = time_ns; }

  /// Offers the delivery, whose first receiver has role_index, to its receivers in receiver_mask. Returns those that
  /// did not accept it.
  [[nodiscard]] unsigned add_delivery(const Delivery& delivery, LanId lan, std::size_t role_index,
                                      unsigned receiver_mask) {
    const std::size_t count = counts_[lan];
    if (count == kMaxFrameCount) return receiver_mask;
    unsigned due_mask = 0;
    for (std::size_t index = delivery.receiver_count; index-- > 0;) {
      due_mask = 2 * due_mask + (delivery.get_arrival_time_ns(index) <= due_times_ns_[role_index + index]);
    }
    due_mask = due_mask << role_index & receiver_mask;
    entries_[count][lan] = {delivery.packet->get_payload().data(), delivery.packet->envelope.size,
                            static_cast<std::uint8_t>(due_mask)};
    counts_[lan] = count + (due_mask != 0);
    pending_mask_ |= due_mask;
    return receiver_mask & ~due_mask;
  }

  /// Writes the node's frames of one LAN from `next` on, and returns their end.
  ReceivedFrame* collect_frames(std::size_t role_index, LanId lan, ReceivedFrame* next) const {
    for (std::size_t index = consumed_counts_[role_index][lan], count = counts_[lan]; index < count; ++index) {
      const Entry& entry = entries_[index][lan];
      if (entry.receiver_mask >> role_index & 1) *next++ = {entry.data, entry.size, lan};
    }
    return next;
  }

  void consume_frames(std::size_t role_index) {
    pending_mask_ &= ~(1U << role_index);
    if (pending_mask_ == 0) {
      counts_ = {};
      consumed_counts_ = {};
    } else {
      consumed_counts_[role_index] = counts_;
    }
  }

  void prefetch_counts() const { prefetch_bytes(get_bytes(*this).first(2 * kCacheLineBytes)); }

  void prefetch_entries() const { prefetch_bytes(std::as_bytes(std::span(entries_).first(std::ranges::max(counts_)))); }

  /// Both LANs normally deliver the same packets, so this reads only the longer list.
  void prefetch_payloads() const {
    const LanId lan = counts_[1] > counts_[0];
    for (const auto& entries : std::span(entries_).first(counts_[lan])) prefetch_bytes(entries[lan].get_payload());
  }

 private:
  static constexpr std::size_t kMaxNodeCount = std::max(kMaxSensorsPerUnit, kMaxBridgesPerUnit);
  static_assert(kControllersPerUnit <= kMaxNodeCount && kMaxNodeCount <= 8, "a mask has one byte");

  struct Entry {
    const std::byte* data;
    std::uint16_t size;
    std::uint8_t receiver_mask;

    [[nodiscard]] ByteView get_payload() const { return {data, size}; }
  };
  using Counts = std::array<std::uint8_t, kLanCount>;

  std::array<TimeNs, kMaxNodeCount> due_times_ns_{};
  Counts counts_{};
  std::array<Counts, kMaxNodeCount> consumed_counts_{};
  /// The nodes that have yet to consume an entry.
  std::uint8_t pending_mask_ = 0;
  std::array<std::array<Entry, kLanCount>, kMaxFrameCount> entries_{};
};

}  // namespace peerex
