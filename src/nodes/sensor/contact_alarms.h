#pragma once

#include "core/machine_observation.h"
#include "nodes/common/node_core.h"

namespace peerex {

/// Raises the alarms of the contacts that are wired to a sensor: the protection's and the generator breaker's.
class ContactAlarms {
 public:
  explicit ContactAlarms(const BootContext& context)
      : node_(context.node),
        is_normally_closed_(context.plant.units[context.plant.layout.get_unit(node_)].generator.breaker_closed) {}

  void update_alarms(const SensorReading& reading, NodeCore& core) {
    const Contacts contacts{static_cast<std::uint8_t>(reading.trip_mask), reading.is_out_of_step != 0,
                            is_normally_closed_ && !reading.measurement.is_breaker_closed()};
    if (std::exchange(contacts_, contacts) == contacts) return;
    core.set_alarm_mask(Alarm::kUnitTripped, node_, contacts.trip_mask, get_enum_names(Trip{}).size());
    core.set_alarm(Alarm::kLostSynchronism, node_, contacts.is_out_of_step);
    core.set_alarm(Alarm::kBreakerOpen, node_, contacts.is_breaker_open);
  }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(contacts_);
  }

 private:
  struct Contacts {
    std::uint8_t trip_mask = 0;
    bool is_out_of_step = false;
    bool is_breaker_open = false;

    bool operator==(const Contacts&) const = default;
  };

  NodeId node_;
  bool is_normally_closed_;
  Contacts contacts_;
};

}  // namespace peerex
