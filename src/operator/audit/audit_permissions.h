#pragma once

#include "operator/plant/plant_directory.h"

namespace peerex {

/// The log has users, hashes of tokens and addresses of clients, so only the plant's account may read it.
inline constexpr unsigned kAuditFileMode = 0600;

/// Takes the permissions of other accounts from the audit log and from each file that holds a part of it. Release 0.4.0
/// left them on followers and after a restore. Warns of a file that it cannot change.
void restrict_audit_permissions(const PlantDirectory& directory);

}  // namespace peerex
