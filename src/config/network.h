#pragma once

#include <string>

#include "config/fields.h"

namespace peerex {

/// [network]
struct NetworkConfig {
  std::string topology;
  double link_rate_mbit_s = 0;
  double switch_delay_us = 0;
  int queue_capacity_bytes = 0;
  int frame_overhead_bytes = 0;
  int max_payload_bytes = 0;
  double field_link_delay_us = 0;
  double unit_uplink_delay_us = 0;
  double trunk_delay_us = 0;
  double room_link_delay_us = 0;
  bool priority_queues = true;
  /// False disables the source shapers, record flow control, `policing` and `asynchronous_shaping`.
  bool shaping = true;
  /// Rate of the sensors' and bridges' links in a generated topology; 0 means link_rate_mbit_s.
  double field_link_rate_mbit_s = 0;
  /// Per-stream filtering and metering at a flow's first switch, modelled on IEEE 802.1Qci.
  bool policing = true;
  /// Per-flow reshaping in every switch, modelled on IEEE 802.1Qcr.
  bool asynchronous_shaping = true;
  /// The asynchronous shaper discards a frame that it would have to hold for longer. A held frame delays every frame
  /// behind it in its group, so the limit for control frames is a small part of the deadline.
  double control_max_residence_us = 50;
  double background_max_residence_us = 20'000;
  /// A port discards a background frame that has been queued for longer.
  double max_queue_time_ms = 250;
  /// Control frames interrupt other frames, modelled on IEEE 802.1Qbu. It removes most of the blocking by record
  /// frames. It is off because it needs hardware support at both ends of every link and gigabit links meet the
  /// deadline without it. Turn it on for 100 Mbit/s links. See journal/network-mechanisms.md.
  bool preemption = false;

  [[nodiscard]] bool has_policing() const { return shaping && policing; }
  [[nodiscard]] bool has_asynchronous_shaping() const { return shaping && asynchronous_shaping; }
  [[nodiscard]] bool has_preemption() const { return priority_queues && preemption; }

  template <typename Visitor>
  void visit_fields(Visitor& visit) {
    visit("topology", topology);
    visit("link_rate_mbit_s", link_rate_mbit_s, Range{1, 100'000});
    visit("switch_delay_us", switch_delay_us, Range{0, 10'000});
    visit("queue_capacity_bytes", queue_capacity_bytes, Range{2048, 1 << 26});
    visit("frame_overhead_bytes", frame_overhead_bytes, Range{0, 128});
    visit("max_payload_bytes", max_payload_bytes, Range{512, 1500});
    visit("field_link_delay_us", field_link_delay_us, Range{0, 100'000});
    visit("unit_uplink_delay_us", unit_uplink_delay_us, Range{0, 100'000});
    visit("trunk_delay_us", trunk_delay_us, Range{0, 100'000});
    visit("room_link_delay_us", room_link_delay_us, Range{0, 100'000});
    visit("priority_queues", priority_queues);
    visit("shaping", shaping);
    visit("field_link_rate_mbit_s", field_link_rate_mbit_s, Range{0, 100'000});
    visit("policing", policing);
    visit("asynchronous_shaping", asynchronous_shaping);
    visit("control_max_residence_us", control_max_residence_us, Range{0, 1'000'000});
    visit("background_max_residence_us", background_max_residence_us, Range{0, 1'000'000});
    visit("max_queue_time_ms", max_queue_time_ms, Range{1, 4'000});
    visit("preemption", preemption);
  }
};

}  // namespace peerex
