#include "nodes/controller/start_setpoint.h"

namespace peerex {
namespace {

using States = std::span<const PeerState* const>;

bool was_held_by_quorum(States present, std::uint64_t version) {
  int copy_count = 0;
  for (const PeerState* state : present) {
    if (state->target.version == version) copy_count += state->is_target_durable ? kQuorumSize : 1;
  }
  return copy_count >= kQuorumSize;
}

bool is_superseded_by_stamp(States present, std::uint64_t version) {
  return std::ranges::any_of(present, [&](const PeerState* joiner) {
    return joiner->target.version == version && std::ranges::any_of(present, [&](const PeerState* other) {
             return has_later_stamp(*other, *joiner) && was_held_by_quorum(present, other->target.version);
           });
  });
}

}  // namespace

PeerState make_boot_state(const StoreHeader& header, int controller_index) {
  const auto own_mask = static_cast<std::uint8_t>(1U << controller_index);
  if (!header.setpoint) return {.own_mask = own_mask};
  PeerState state{
      .origin = header.table_state == TableState::kComplete ? SetpointOrigin::kStore : SetpointOrigin::kIncompleteStore,
      .is_target_durable = header.is_committed,
      .absent_mask = header.absent_mask,
      .own_mask = own_mask,
      .missed_version = header.missed_version,
      .target = *header.setpoint};
  if (state.target.mode == ControlMode::kHold && header.held_reference.version == state.target.version)
    state.regulator[kVoltageReferenceIndex] = header.held_reference.value_pu;
  return state;
}

std::uint8_t find_absent_mask(std::span<const PeerState* const> present, std::uint64_t version) {
  std::uint8_t absent_mask = UINT8_MAX;
  for (const PeerState* state : present) {
    if (state->target.version == version) absent_mask &= state->absent_mask;
  }
  return was_held_by_quorum(present, version) ? absent_mask : 0;
}

bool is_comparing_stamps(std::span<const PeerState* const> present, std::uint8_t new_peer_mask) {
  return std::ranges::any_of(present, [&](const PeerState* joiner) {
    const auto is_undecided = [&](const PeerState* other) {
      return may_have_later_stamp(*other, *joiner) && ((joiner->own_mask | other->own_mask) & new_peer_mask) != 0 &&
             was_held_by_quorum(present, other->target.version);
    };
    const auto shows_no_boot_since = [&](const PeerState* other) {
      return other->target.version == joiner->target.version && !other->stamp_report.may_precede_boot;
    };
    return std::ranges::any_of(present, is_undecided) && std::ranges::none_of(present, shows_no_boot_since) &&
           !is_superseded_by_stamp(present, joiner->target.version);
  });
}

bool is_restoring_setpoint(std::span<const PeerState* const> present, std::uint64_t version) {
  const auto has_lower_version = [&](const PeerState* state) {
    return state->target.version != 0 && state->target.version < version;
  };
  return was_held_by_quorum(present, version) && std::ranges::count_if(present, has_lower_version) >= 2;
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
    if (std::ranges::any_of(present, supersedes_state) || is_superseded_by_stamp(present, state->target.version))
      continue;
    const auto lacking_count = std::ranges::count_if(present, [&](const PeerState* other) {
      return (other->origin == SetpointOrigin::kStore || other->origin == SetpointOrigin::kMemory) &&
             other->target.version < state->target.version;
    });
    if (state->is_target_durable || lacking_count <= max_lacking_count) newest = state->target;
  }
  return newest;
}

std::optional<double> find_held_reference(std::span<const PeerState* const> present, const Setpoint& setpoint) {
  StaticVector<double, kControllersPerUnit> references_pu;
  for (const PeerState* state : present) {
    const double reference_pu = state->regulator[kVoltageReferenceIndex];
    if (state->target == setpoint && reference_pu > 0)
      references_pu.insert(std::ranges::upper_bound(references_pu, reference_pu), reference_pu);
  }
  if (setpoint.mode != ControlMode::kHold || references_pu.empty()) return std::nullopt;
  return references_pu[references_pu.size() / 2];
}

bool may_have_two_lost_disks(std::span<const PeerState* const> present) {
  const std::uint64_t version = select_start_setpoint(present, false).value_or(Setpoint{}).version;
  const std::uint8_t absent_mask = find_absent_mask(present, version);
  const auto has_lost_version = [&](const PeerState* state) {
    return state->target.version < version && (state->own_mask & absent_mask) == 0;
  };
  return was_held_by_quorum(present, version) && std::ranges::count_if(present, has_lost_version) >= 2;
}

}  // namespace peerex
