#pragma once

#include <bit>

#include "core/bytes.h"
#include "core/random.h"
#include "core/static_vector.h"
#include "nodes/messages/protocol.h"
#include "pubsub/topics.h"

// Each of these messages is followed, in its frame, by a list of items.

namespace peerex {

/// The requests for one unit that one gateway has in progress at a time.
inline constexpr std::size_t kMaxRequestsPerPoll = 8;
inline constexpr std::size_t kMaxEntriesPerPage = 16;

/// What controllers remember of a request.
struct RequestEntry {
  std::uint64_t version = 0;
  std::uint64_t request_key = 0;
  std::uint64_t content_hash = 0;

  auto operator<=>(const RequestEntry&) const = default;
};

/// The entries that different controllers have for one request.
using RequestEntries = StaticVector<RequestEntry, kControllersPerUnit>;

/// Returns the most frequent entry, and of those the highest. Requires !entries.empty().
[[nodiscard]] inline RequestEntry select_plurality(const RequestEntries& entries) {
  return std::ranges::max(
      entries, {}, [&](const RequestEntry& entry) { return std::pair(std::ranges::count(entries, entry), entry); });
}

[[nodiscard]] inline std::uint64_t hash_content(ControlMode mode, double value_pu) {
  // Adding 0 turns -0 into 0.
  return mix_bits(std::bit_cast<std::uint64_t>(value_pu + 0.0)) + static_cast<std::uint64_t>(mode);
}

[[nodiscard]] inline RequestEntry make_request_entry(const KeyedSetpoint& target) {
  return {target.setpoint.version, target.request_key, hash_content(target.setpoint.mode, target.setpoint.value_pu)};
}

/// A gateway sends a unit one poll in every cycle in which it has requests for that unit.
struct SetpointPoll {
  static constexpr Topic kTopic = Topic::kSetpointRequest;

  struct Item {
    /// Version 0 only reads.
    KeyedSetpoint target;
    /// The cycle of the quorum read, by the controllers' clocks. The write's lifespan counts from it.
    Cycle read_cycle = kNoCycle;
  };
  using Items = StaticVector<Item, kMaxRequestsPerPoll>;

  /// Increases with each step of the gateway's incarnation.
  std::int64_t poll_number = 0;
  /// Bit n: another attempt may have given the request of item n another version, and no quorum has synced this one.
  /// Such a write only enters the request table.
  std::uint64_t contended_mask = 0;
};

/// A driving controller's answer to one poll. It lists those of the poll's requests that it knows.
struct SetpointReply {
  static constexpr Topic kTopic = Topic::kSetpointReply;

  struct Item {
    /// Version 0: the request is not in the table, but it was in the other gateway's latest poll.
    RequestEntry entry;
    /// 1 if the entry, and a setpoint of its version or a higher one, are applied and synced.
    std::uint32_t is_synced = 0;
    /// 1 if the entry is synced, whatever the setpoint is.
    std::uint32_t is_entry_synced = 0;
  };
  using Items = StaticVector<Item, kMaxRequestsPerPoll>;

  std::uint64_t gateway_incarnation = 0;
  std::int64_t poll_number = 0;
  /// The version that the controller drives with.
  std::uint64_t version = 0;
  /// The highest version that a whole fence of witnesses carried after the controller had published it.
  std::uint64_t fenced_version = 0;
  /// Requests below this version may have left the request table; 0 if none has.
  std::uint64_t eviction_version = 0;
};

/// A part of a controller's request table, sent while a peer's table differs.
struct RequestTablePage {
  static constexpr Topic kTopic = Topic::kRequestTable;

  using Item = RequestEntry;
  using Items = StaticVector<Item, kMaxEntriesPerPage>;

  /// A receiver whose table has this digest skips the page.
  std::uint64_t table_digest = 0;
  /// Bit n: the sender has not been caught up since it got entry n.
  std::uint64_t provisional_mask = 0;
};

/// Decodes the whole items in `tail`, up to the capacity of Message::Items.
template <typename Message>
[[nodiscard]] typename Message::Items decode_items(ByteView tail) {
  using Item = typename Message::Item;
  typename Message::Items items;
  for (; tail.size() >= sizeof(Item) && items.size() < items.capacity(); tail = tail.subspan(sizeof(Item))) {
    items.push_back(load_value<Item>(tail.data()));
  }
  return items;
}

template <typename Item, std::size_t Capacity>
[[nodiscard]] ByteView encode_items(const StaticVector<Item, Capacity>& items) {
  return std::as_bytes(std::span(items.data(), items.size()));
}

}  // namespace peerex
