#include "nodes/controller/start_setpoint.h"

namespace peerex {

PeerState make_boot_state(const StoreHeader& header, int controller_index) {
  const auto own_mask = static_cast<std::uint8_t>(1U << controller_index);
  if (!header.setpoint) return {.own_mask = own_mask};
  return {
      .origin = header.table_state == TableState::kComplete ? SetpointOrigin::kStore : SetpointOrigin::kIncompleteStore,
      .is_target_durable = header.is_committed,
      .absent_mask = header.absent_mask,
      .own_mask = own_mask,
      .missed_version = header.missed_version,
      .target = *header.setpoint};
}

std::uint8_t find_absent_mask(std::span<const PeerState* const> present, std::uint64_t version) {
  std::uint8_t absent_mask = UINT8_MAX;
  int copy_count = 0;
  for (const PeerState* state : present) {
    if (state->target.version != version) continue;
    absent_mask &= state->absent_mask;
    copy_count += state->is_target_durable ? kQuorumSize : 1;
  }
  return copy_count >= kQuorumSize ? absent_mask : 0;
}

std::optional<Setpoint> select_start_setpoint(std::span<const PeerState* const> present, bool has_witness_round) {
  // One disk may be old. Without the witnesses, one controller may also have missed the write.
  const int max_lacking_count = has_witness_round ? 1 : 2;
  std::optional<Setpoint> newest;
  for (const PeerState* state : present) {
    if (state->origin == SetpointOrigin::kNone || (newest && state->target.version <= newest->version)) continue;
    const auto supersedes_state = [&](const PeerState* other) {
      const std::uint64_t version = other->target.version;
      return version < state->target.version &&
             is_target_superseded(*state, version, find_absent_mask(present, version));
    };
    if (std::ranges::any_of(present, supersedes_state)) continue;
    const auto lacking_count = std::ranges::count_if(present, [&](const PeerState* other) {
      return (other->origin == SetpointOrigin::kStore || other->origin == SetpointOrigin::kMemory) &&
             other->target.version < state->target.version;
    });
    if (state->is_target_durable || lacking_count <= max_lacking_count) newest = state->target;
  }
  return newest;
}

}  // namespace peerex
