#pragma once

#include "operator/gateway/http_api.h"

namespace peerex {

struct StationOutcome {
  /// The result of the whole request, without a version.
  ClientReply reply;
  /// Some units have acknowledged the request, and another attempt can complete it.
  bool is_partial = false;
  /// SetpointOutcome::is_host_unavailable of every unit.
  bool is_host_unavailable = false;
  /// By UnitId.
  std::vector<ClientReply> unit_replies;
};

/// Submits `submission`, whose mode is a station's and which has a request id, to all units at once. The audit log gets
/// `audit_report` as in FrontEnd::attempt_setpoint().
[[nodiscard]] Awaitable<StationOutcome> attempt_station_setpoint(FrontEnd& front_end, SetpointSubmission submission,
                                                                 nlohmann::json audit_report);

/// As attempt_station_setpoint(), with the audit entry's result and the reply of POST /api/v1/station/setpoint. Writes
/// nothing if the value is invalid for any unit.
[[nodiscard]] Awaitable<HttpResponse> submit_station_setpoint(FrontEnd& front_end, SetpointSubmission submission);

}  // namespace peerex
