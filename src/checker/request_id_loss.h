#pragma once

#include "checker/unit_evidence.h"

namespace peerex {

/// Returns whether lost disks can have left the controllers that answer `attempt` without its request id, and without
/// a peer from which to learn it. The reply to `proof` showed that a quorum had synced that id.
[[nodiscard]] bool is_request_id_lost(const UnitEvidence& evidence, const RequestAttempt& proof,
                                      const RequestAttempt& attempt);

}  // namespace peerex
