#pragma once

#include <span>

#include "nodes/controller/store_format.h"
#include "nodes/messages/control_messages.h"

namespace peerex {

/// Returns the state that a controller publishes after it has booted with `header`. Of the regulator's components, only
/// the voltage reference of a setpoint in the mode kHold can be known; the others are 0.
[[nodiscard]] PeerState make_boot_state(const StoreHeader& header, int controller_index);

/// Returns whether the setpoint with `version` and `absent_mask` is no predecessor of the target of the joining
/// `state`, and was assigned after it, whatever their versions are.
[[nodiscard]] inline bool is_target_superseded(const PeerState& state, std::uint64_t version,
                                               std::uint8_t absent_mask) {
  return (absent_mask & state.own_mask) != 0 && version > state.missed_version;
}

/// Returns whether the stamps prove that the target of `state` was written after the higher one of `joiner`.
[[nodiscard]] inline bool has_later_stamp(const PeerState& state, const PeerState& joiner) {
  return (state.stamp_report.superseded_mask & joiner.own_mask) != 0 && state.target.version < joiner.target.version;
}

/// Returns whether their comparison can still prove that.
[[nodiscard]] inline bool may_have_later_stamp(const PeerState& state, const PeerState& joiner) {
  return state.stamp_report.may_supersede && joiner.stamp_report.may_precede_boot &&
         state.target.version < joiner.target.version;
}

/// Returns whether a comparison of stamps with a peer of `new_peer_mask` can still change select_start_setpoint().
[[nodiscard]] bool is_comparing_stamps(std::span<const PeerState* const> present, std::uint8_t new_peer_mask);

/// Returns PeerState::absent_mask of `version`, or 0 unless the joining controllers `present` show that a quorum had
/// it.
[[nodiscard]] std::uint8_t find_absent_mask(std::span<const PeerState* const> present, std::uint64_t version);

/// Returns whether `version` is committed although two of the joining controllers `present` have an operator's setpoint
/// with a lower one.
[[nodiscard]] bool is_restoring_setpoint(std::span<const PeerState* const> present, std::uint64_t version);

/// Returns the newest setpoint of the joining controllers `present` that can have been acknowledged. If
/// `has_witness_round`, the caller has every setpoint that three controllers alone acknowledged from the bridges.
[[nodiscard]] std::optional<Setpoint> select_start_setpoint(std::span<const PeerState* const> present,
                                                            bool has_witness_round);

/// Returns the median voltage reference of the joining controllers `present` that have `setpoint`, or nullopt if that
/// is not in the mode kHold or none has a reference.
[[nodiscard]] std::optional<double> find_held_reference(std::span<const PeerState* const> present,
                                                        const Setpoint& setpoint);

/// Returns whether two of the joining controllers `present` lack the committed setpoint that they would start with,
/// although neither was absent when it was taken. The fourth controller can then have the only copy of a later one.
[[nodiscard]] bool may_have_two_lost_disks(std::span<const PeerState* const> present);

}  // namespace peerex
