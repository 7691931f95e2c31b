#include "nodes/controller/start_setpoint.h"

namespace peerex {

PeerState make_boot_state(const StoreHeader& header) {
  if (!header.setpoint) return {};
  return {
      .origin = header.table_state == TableState::kComplete ? SetpointOrigin::kStore : SetpointOrigin::kIncompleteStore,
      .is_target_durable = header.is_committed,
      .target = *header.setpoint};
}

std::optional<Setpoint> select_start_setpoint(std::span<const PeerState* const> present, bool has_witness_round) {
  // One disk may be old. Without the witnesses, one controller may also have missed the write.
  const int max_lacking_count = has_witness_round ? 1 : 2;
  std::optional<Setpoint> newest;
  for (const PeerState* state : present) {
    if (state->origin == SetpointOrigin::kNone || (newest && state->target.version <= newest->version)) continue;
    const auto lacking_count = std::ranges::count_if(present, [&](const PeerState* other) {
      return (other->origin == SetpointOrigin::kStore || other->origin == SetpointOrigin::kMemory) &&
             other->target.version < state->target.version;
    });
    if (state->is_target_durable || lacking_count <= max_lacking_count) newest = state->target;
  }
  return newest;
}

}  // namespace peerex
