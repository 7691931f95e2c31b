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
  bool shaping = true;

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
  }
};

}  // namespace peerex
