#pragma once

#include <deque>
#include <map>

#include "core/setpoint.h"
#include "nodes/gateway/plant_view.h"

namespace peerex {

/// The clients' request ids that a gateway has answered with `unknown` since it started. The controllers may have no
/// binding of such an id, and would then take its undeclared retry for a new request.
///
/// `unit_version` is the version that the gateway shows for the request's unit. Times are values of
/// PlantMonitor::get_uptime_ns().
class UnknownRequestLog {
 public:
  /// Records that an attempt has ended as unknown. Evicts the oldest id if the log is full.
  void add_result(const ClientRequest& request, std::uint64_t unit_version, TimeNs start_time_ns,
                  TimeNs result_time_ns);
  /// Returns whether `request` has a recorded attempt, and is too late for its failover.
  [[nodiscard]] bool is_late_retry(const ClientRequest& request, TimeNs time_ns) const;
  /// Returns whether the unit can have got `unit_version` after the first recorded attempt. `reported` is
  /// UnitView::highest_version.
  [[nodiscard]] bool is_superseded(const ClientRequest& request, std::uint64_t unit_version,
                                   const DatedVersion& reported) const;

 private:
  /// A unit and ClientRequest::request_key.
  using Key = std::pair<UnitId, std::uint64_t>;

  struct Entry {
    std::uint64_t first_unit_version = 0;
    TimeNs first_start_time_ns = 0;
    TimeNs first_result_time_ns = 0;
  };

  std::map<Key, Entry> entries_;
  /// The keys of entries_, oldest first.
  std::deque<Key> keys_;
};

}  // namespace peerex
