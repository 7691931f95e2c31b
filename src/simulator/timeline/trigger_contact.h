#pragma once

#include "config/event.h"

namespace peerex {

/// A unit's trigger contact. It stays closed for one cycle, so no node misses it in a pause that is shorter than that.
class TriggerContact {
 public:
  void close_contact(TimeNs time_ns, TimeNs cycle_ns) { opening_ns_ = time_ns + cycle_ns; }
  [[nodiscard]] bool is_closed(TimeNs time_ns) const { return time_ns < opening_ns_; }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(opening_ns_);
  }

 private:
  TimeNs opening_ns_ = -kNever;
};

}  // namespace peerex
