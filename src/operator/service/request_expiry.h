#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "core/identifiers.h"
#include "core/time.h"

namespace peerex {

/// Decides by the wall clock which requests of the control socket come too late. Their execution then needs no clock.
class RequestExpiry {
 public:
  /// Returns one for which every unit has had a write just now, because the earlier writes are unknown.
  [[nodiscard]] static RequestExpiry assume_recent_writes();
  /// Returns whether `request` writes a setpoint, so that a later one can supersede it.
  [[nodiscard]] static bool is_write(const nlohmann::json& request);

  /// Call it for all waiting requests before mark_request(): after a stall, an abandoned write and its successor can be
  /// waiting together, in any order. It ignores a malformed request.
  void record_write(const nlohmann::json& request);
  /// Records a write whose "expiry_time" can be in another host's clock, as if it had arrived just now.
  void record_executed_write(const nlohmann::json& request);
  /// Returns whether a much later write has arrived for the request's unit, or for the station's target if the request
  /// writes that too.
  [[nodiscard]] bool is_superseded(const nlohmann::json& request) const;
  /// Sets "is_expired" if the request's "expiry_time" has passed, or if it is superseded.
  void mark_request(nlohmann::json& request) const;

 private:
  void raise_newest_expiry(const nlohmann::json& write, TimeNs expiry_ns);

  /// kNoUnit stands for the station's target.
  std::map<UnitId, TimeNs> newest_write_expiries_ns_;
  /// The same for the writes of unknown units.
  TimeNs unknown_write_expiry_ns_ = 0;
};

}  // namespace peerex
