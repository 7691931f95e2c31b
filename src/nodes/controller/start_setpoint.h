#pragma once

#include <span>

#include "nodes/controller/store_format.h"
#include "nodes/messages/control_messages.h"

namespace peerex {

/// Returns the state that a controller publishes after it has booted with `header`.
[[nodiscard]] PeerState make_boot_state(const StoreHeader& header);

/// Returns the newest setpoint of the joining controllers `present` that can have been acknowledged. If
/// `has_witness_round`, the caller has every setpoint that three controllers alone acknowledged from the bridges.
[[nodiscard]] std::optional<Setpoint> select_start_setpoint(std::span<const PeerState* const> present,
                                                            bool has_witness_round);

}  // namespace peerex
