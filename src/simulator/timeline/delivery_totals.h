#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <optional>

#include "core/identifiers.h"
#include "core/time.h"

namespace peerex {

/// The outcomes of control messages, counted once for each subscriber.
struct DeliveryTotals {
  /// The index in `paths` of the copy that arrived first, on either LAN.
  static constexpr std::size_t kFirstCopyIndex = kLanCount;

  struct Path {
    std::int64_t lost_count = 0;
    std::int64_t late_count = 0;
    /// nullopt if nothing was late and no sample or command arrived. The peer states that still cross the control room
    /// when a trunk is cut say nothing about the latency of the control loop.
    std::optional<TimeNs> max_latency_ns;
  };

  std::int64_t expected_count = 0;
  /// One for each LAN, and then kFirstCopyIndex.
  std::array<Path, kLanCount + 1> paths{};

  void merge(const DeliveryTotals& other) {
    expected_count += other.expected_count;
    for (std::size_t index = 0; index < paths.size(); ++index) {
      paths[index].lost_count += other.paths[index].lost_count;
      paths[index].late_count += other.paths[index].late_count;
      paths[index].max_latency_ns = std::max(paths[index].max_latency_ns, other.paths[index].max_latency_ns);
    }
  }
};

/// Receives the totals of one unit's cycle, with the start of that cycle.
using DeliveryObserver = std::function<void(UnitId, TimeNs, const DeliveryTotals&)>;

}  // namespace peerex
