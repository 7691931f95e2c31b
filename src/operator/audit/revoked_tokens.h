#pragma once

#include "operator/plant/plant_directory.h"

// An empty file outside the audit log for the token of each removed user. A log that has lost its end while the plant
// was stopped shows no damage, and would make such a token valid again.

namespace peerex {

/// Both throw std::system_error.
void mark_revoked_token(const PlantDirectory& directory, const std::string& token_hash);
[[nodiscard]] bool is_token_marked(const PlantDirectory& directory, const std::string& token_hash);

}  // namespace peerex
