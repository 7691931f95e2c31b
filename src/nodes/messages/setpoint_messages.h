#pragma once

#include <bit>

#include "config/plant.h"
#include "core/bytes.h"
#include "core/random.h"
#include "core/static_vector.h"
#include "nodes/messages/protocol.h"
#include "pubsub/topics.h"

// Each of these messages is followed, in its frame, by a list of items. See docs/design/control-protocol.md.

namespace peerex {

/// The request ids of one unit that one gateway binds at a time.
inline constexpr std::size_t kMaxProposalsPerPoll = 8;
inline constexpr std::size_t kMaxBindingsPerPage = 10;
/// The longest period of a gateway's polls for a request. It leaves a write several polls within its lifespan.
inline constexpr std::int64_t kMaxPollPeriodCycles = 12;

/// Returns the cycles from a step that sends a setpoint frame to the step that receives the answer, on idle links,
/// if both nodes step in the same phase. Otherwise it can be one cycle more.
[[nodiscard]] inline int get_round_trip_cycles(const TimingConfig& timing) {
  const TimeNs hop_ns = from_us(timing.background_poll_us + timing.controller_execution_us);
  return static_cast<int>(2 * ceil_div(hop_ns, from_us(timing.cycle_us)));
}

[[nodiscard]] inline int get_sync_cycles(const TimingConfig& timing) {
  return static_cast<int>(ceil_div(from_us(timing.disk_sync_us), from_us(timing.cycle_us)));
}

/// Orders the proposals for one request id: by the controllers' epoch, and then by the gateway's round.
using Ballot = std::uint64_t;
inline constexpr int kRoundBitCount = 40;

[[nodiscard]] constexpr std::uint64_t get_epoch(Ballot ballot) { return ballot >> kRoundBitCount; }
[[nodiscard]] constexpr std::uint64_t get_round(Ballot ballot) { return ballot % (Ballot{1} << kRoundBitCount); }
[[nodiscard]] constexpr Ballot make_ballot(std::uint64_t epoch, std::uint64_t round) {
  return epoch << kRoundBitCount | get_round(round);
}

/// Gives a request id its version, mode and value.
struct Binding {
  std::uint64_t request_key = 0;
  Ballot ballot = 0;
  /// 0: there is no binding.
  std::uint64_t version = 0;
  /// hash_content() of the mode and value, which each attempt brings with it; or mark_skipped() of that; or
  /// kExpiredContentHash.
  std::uint64_t content_hash = 0;

  bool operator==(const Binding&) const = default;
};

/// Marks an id of which a store of format version 1 or 2 knew only that it had been used. No finite value has it.
inline constexpr std::uint64_t kExpiredContentHash = mix_bits(~std::uint64_t{0});

[[nodiscard]] inline std::uint64_t hash_content(ControlMode mode, double value_pu) {
  // Adding 0 turns -0 into 0.
  return mix_bits(std::bit_cast<std::uint64_t>(value_pu + 0.0)) + static_cast<std::uint64_t>(mode);
}

/// Returns the hash that binds the id of a request which the unit's mode excludes. Its version is never written.
[[nodiscard]] constexpr std::uint64_t mark_skipped(std::uint64_t content_hash) { return ~content_hash; }

/// A gateway sends a unit one poll in every cycle in which it has requests for that unit.
struct SetpointPoll {
  static constexpr Topic kTopic = Topic::kSetpointRequest;

  /// With version 0, asks for a promise of the ballot's round in the controller's epoch. Otherwise asks to accept it.
  using Item = Binding;
  using Items = StaticVector<Item, kMaxProposalsPerPoll>;

  /// Increases with each step of the gateway's incarnation.
  std::int64_t poll_number = 0;
  /// The gateway's highest write in progress, which implies the lower ones. Version 0 writes nothing.
  /// Its padding holds is_new_version().
  Setpoint write;
  /// The write's lifespan counts from this cycle of the controllers' clocks.
  Cycle write_cycle = kNoCycle;

  [[nodiscard]] Setpoint get_write() const { return {write.version, write.value_pu, write.mode}; }
  /// Returns whether the attempt in progress has assigned the write's version, unlike a retry that has found it bound.
  [[nodiscard]] bool is_new_version() const { return write.padding[0] != 0; }
  void set_write(const Setpoint& setpoint, bool is_new) {
    write = setpoint;
    write.padding[0] = is_new ? 1 : 0;
  }
};

/// What one controller knows of one request id.
struct BindingVote {
  Binding binding;
  /// The controller's epoch, and the round that it has promised in that epoch, or 0.
  std::uint64_t promised_ballot = 0;
  /// The promise was given to the receiver's incarnation.
  bool is_promised = false;
  /// `binding` was accepted from a gateway, not copied from a peer, and is synced.
  bool is_accepted = false;
  /// SetpointStore::is_complete().
  bool is_complete = false;
  /// BindingCatchUp::get_pending_mask().
  std::uint8_t pending_mask = 0;
};

/// A controller's answer to one poll.
struct SetpointReply {
  static constexpr Topic kTopic = Topic::kSetpointReply;

  /// With bit n of the masks below, item n is a BindingVote.
  struct Item {
    Binding binding;
    Ballot promised_ballot = 0;
  };
  using Items = StaticVector<Item, kMaxProposalsPerPoll>;

  std::uint64_t gateway_incarnation = 0;
  std::int64_t poll_number = 0;
  /// The setpoint that the controller drives with; while it waits for an operator's, the newest that it knows.
  Setpoint setpoint;
  /// A power loss would leave this version or a higher one. 0 unless the controller drives.
  std::uint64_t synced_version = 0;
  /// The highest version that consecutive witnesses confirmed after the controller had published it.
  std::uint64_t witnessed_version = 0;
  /// The highest version of any binding.
  std::uint64_t bound_version = 0;
  std::uint8_t promised_mask = 0;
  std::uint8_t accepted_mask = 0;
  std::uint8_t is_complete : 4 = 0;
  std::uint8_t pending_mask : kControllersPerUnit = 0;
  std::uint8_t is_driving = 0;
  /// make_version_tag() of BindingTable::get_eviction_limit(), or 0 if there is none.
  std::uint32_t eviction_tag = 0;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive.transfer_bytes(this, sizeof *this);
  }
};

/// What a controller that has booted and its peers exchange. The key space has kKeyRangeCount equal ranges.
struct BindingTransfer {
  static constexpr Topic kTopic = Topic::kBindingTransfer;
  static constexpr int kKeyRangeCount = 8;

  /// In the order of their keys. Only a page has items.
  using Item = Binding;
  using Items = StaticVector<Item, kMaxBindingsPerPage>;

  enum class Kind : std::uint8_t {
    kQuery,
    kEpoch,       ///< Answers a query that has no epoch.
    kPage,        ///< More bindings follow in the range.
    kLastPage,    ///< The range has no further binding.
    kEqualTable,  ///< The sender's table has the query's digest.
  };

  /// Of the controller that has booted.
  std::uint64_t incarnation = 0;
  /// In a query, the epoch that the peers must take, or 0. Otherwise the sender's; synced, except in kEpoch.
  std::uint64_t epoch = 0;
  /// Queries only.
  std::uint64_t table_digest = 0;
  /// By the index of the queried controller: the lowest key of its page.
  std::array<std::uint64_t, kControllersPerUnit> first_keys{};
  Kind kind = Kind::kQuery;
  /// Queries only. Bit k: controller k must answer.
  std::uint8_t source_mask = 0;
  std::uint8_t is_caught_up = 0;
  /// SetpointStore::is_complete().
  std::uint8_t is_complete = 0;
  std::array<std::uint8_t, 4> padding{};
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
