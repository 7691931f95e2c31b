#pragma once

#include <cstdint>

#include "core/identifiers.h"
#include "core/time.h"

namespace peerex {

/// The participant never retransmits. kReliable declares that the topic's node protocol repeats a message until it is
/// acknowledged end to end; a reader that depends on this does not match a best-effort writer.
enum class Reliability : std::uint8_t { kBestEffort, kReliable };

/// A kTransientLocal writer keeps its last message and sends it again when a new reader matches.
enum class Durability : std::uint8_t { kVolatile, kTransientLocal };

inline constexpr std::uint16_t kInfiniteCycles = 0xffff;

/// The quality of service that a writer offers or a reader requests. Ownership is always shared.
struct Qos {
  Reliability reliability = Reliability::kBestEffort;
  Durability durability = Durability::kVolatile;
  TrafficClass transport_priority = TrafficClass::kControl;
  /// The longest time for which the source shaper may hold a message, as a percentage of a cycle below 100.
  std::uint8_t latency_budget_pct = 0;
  /// The longest expected interval between two messages of one writer.
  std::uint16_t deadline_cycles = kInfiniteCycles;
  /// A reader discards a message whose cycle differs from its own by more than this, in either direction.
  std::uint16_t lifespan_cycles = kInfiniteCycles;
  /// A reader's node declares the writer's node dead after this many of its own steps without a new frame.
  std::uint16_t liveliness_lease_cycles = kInfiniteCycles;
};

/// Returns whether `offered` is at least as strong as `requested`. Lifespan and priority do not affect matching.
[[nodiscard]] constexpr bool is_compatible(const Qos& offered, const Qos& requested) {
  return offered.reliability >= requested.reliability && offered.durability >= requested.durability &&
         offered.deadline_cycles <= requested.deadline_cycles &&
         offered.liveliness_lease_cycles <= requested.liveliness_lease_cycles &&
         offered.latency_budget_pct <= requested.latency_budget_pct;
}

/// `message_cycle` may have any value.
[[nodiscard]] constexpr bool is_expired(std::uint16_t lifespan_cycles, Cycle message_cycle, Cycle cycle) {
  return (message_cycle < cycle - lifespan_cycles || message_cycle > cycle + lifespan_cycles) &&
         lifespan_cycles != kInfiniteCycles;
}

}  // namespace peerex
