#pragma once

#include <array>
#include <cstdint>

#include "config/event.h"
#include "core/machine_observation.h"
#include "core/observations.h"

// The history is a set of streams, one for each row type and source. Each row has a true plant time, at least 0 and
// ascending within its stream.
//
//   Row type               Source   Time
//   Firing                 bridge   firing instant; no row if the bridge was down or paused at that instant
//   ControllerObservation  node     release instant; no row if the node crashed before it
//   RegulatorSnapshot      node     release instant
//   AlarmChange            node     release instant
//   RecordObservation      node     release instant
//   DiscoveryObservation   node     release instant
//   ClientReply            gateway  release instant; a request without a reply has the result `unknown`
//   WaveformChecksum       sensor   latch instant
//   MachineObservation     unit     sampling instant
//                          or get_bus_source()
//   DeliverySummary        unit     start of the unit's cycle
//   DeliveryFailure        unit     publish call
//   RequestRow             0        instant at which the client sent it
//   EventRow               0        start or end of the event

namespace peerex {

/// While a unit's breaker is closed, its own row gives the voltage of the high-voltage bus. Otherwise the stream of
/// this source has a MachineObservation of the same instant, whose only value is that voltage.
[[nodiscard]] constexpr int get_bus_source(int unit, int unit_count) { return unit_count + unit; }

/// The block that the converter gave to a sensor; the checker compares record files with these.
struct WaveformChecksum {
  std::int64_t first_sample_index = 0;
  std::uint32_t sample_count = 0;
  /// compute_crc32c(WaveformBlock::get_sample_bytes()).
  std::uint32_t crc32c = 0;
};

/// The samples, commands and peer states that a unit's nodes published in one cycle, counted for each provisioned
/// subscriber whatever its health. Each pair that was lost or late also has a DeliveryFailure row.
struct DeliverySummary {
  std::uint16_t expected_count = 0;
  std::uint16_t delivered_count = 0;
  /// Delivered, but after the deadline.
  std::uint16_t late_count = 0;
  /// The receiver of max_latency_ns.
  NodeId slowest_receiver = kNoNode;
  /// To the first good copy. The maxima omit the messages of a babbling sender.
  std::uint32_t max_latency_ns = 0;
  /// To the first good copy on each LAN; 0 if that LAN delivered nothing.
  std::array<std::uint32_t, kLanCount> max_lan_latency_ns{};
  std::uint32_t padding = 0;
};

/// A message that reached a subscriber late or never. The roles of sender and receiver imply the topic.
struct DeliveryFailure {
  static constexpr std::uint32_t kLost = 0xffffffff;

  NodeId sender = kNoNode;
  NodeId receiver = kNoNode;
  std::uint32_t latency_ns = kLost;
};

struct RequestRow {
  ClientRequest request;
  /// Padded with NUL.
  std::array<char, kMaxRequestIdBytes> request_id{};
  NodeId gateway = kNoNode;
  std::array<std::uint8_t, 6> padding{};
};

struct EventRow {
  /// Index into the events of the run's replay.toml, to which unscripted events are appended.
  std::uint32_t event_index = 0;
  /// 1 at the start and 0 at the end. Instantaneous events have only a start.
  std::uint32_t active = 0;
};

}  // namespace peerex
