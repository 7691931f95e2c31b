#pragma once

#include <nlohmann/json.hpp>

// Merge patches of the stored acknowledgements, whose format is in operator/view/alarm_acknowledgements.h.

namespace peerex {

/// Returns the patch that adds `additions` to `stored`. It also removes the acknowledgements of occurrences that the
/// alarm log can no longer have, once there are many.
[[nodiscard]] nlohmann::json make_acknowledgement_patch(const nlohmann::json& stored, const nlohmann::json& additions);

/// Returns the merge patch that turns the object `source` into the object `target`.
[[nodiscard]] nlohmann::json make_merge_patch(const nlohmann::json& source, const nlohmann::json& target);

}  // namespace peerex
