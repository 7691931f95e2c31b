#pragma once

#include <deque>
#include <map>

#include "core/setpoint.h"
#include "operator/view/plant_model.h"

namespace peerex {

/// The clients' request ids that a gateway has answered with `unknown` since it started. The controllers may have no
/// binding of such an id, and would then take its undeclared retry for a new request.
///
/// `unit_version` is the version that the gateway shows for the request's unit. Times are values of
/// GatewayNode::get_elapsed_cycles(), which no clock error changes.
class UnknownRequestLog {
 public:
  /// Records that an attempt has ended as unknown. Evicts the oldest id if the log is full.
  void add_result(const ClientRequest& request, std::uint64_t unit_version, std::int64_t start_time,
                  std::int64_t result_time);
  /// Returns whether `request` is too late for a failover, and the unit has got a newer setpoint since the first
  /// recorded attempt.
  [[nodiscard]] bool is_superseded(const ClientRequest& request, std::uint64_t unit_version, std::int64_t now,
                                   const PlantModel& model) const;

 private:
  /// A unit and ClientRequest::request_key.
  using Key = std::pair<UnitId, std::uint64_t>;

  struct Entry {
    std::uint64_t first_unit_version = 0;
    std::int64_t first_start_time = 0;
    std::int64_t first_result_time = 0;
  };

  std::map<Key, Entry> entries_;
  /// The keys of entries_, oldest first.
  std::deque<Key> keys_;
};

}  // namespace peerex
