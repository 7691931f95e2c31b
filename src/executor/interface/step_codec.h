#pragma once

#include <vector>

#include "executor/interface/node_executor.h"

// Steps as messages between processes of the same build. A message's size is a multiple of 8, and it must start at an
// address that is one. Decoding throws std::runtime_error if a message is truncated or exceeds a capacity.

namespace peerex {

/// Returns a size that no encoded request or output exceeds.
[[nodiscard]] std::size_t get_max_step_message_size(const PlantConfig& plant);

/// The part of a buffer that an encoding function wrote: the signals, then the frames.
struct StepMessage {
  ByteView bytes;
  /// The size of everything that is not network traffic, such as time, readings, firing and observations.
  std::size_t signals_size;
};

/// A payload to which several frames point is normally encoded once.
StepMessage encode_request(const StepRequest& request, std::span<std::byte> buffer);
StepMessage encode_output(const StepOutput& output, TimeNs cpu_time_ns, std::span<std::byte> buffer);

/// The result refers to `message` and to `frames`, which is overwritten.
[[nodiscard]] StepRequest decode_request(ByteView message, std::vector<ReceivedFrame>& frames);
/// Overwrites `output` and returns cpu_time_ns.
TimeNs decode_output(ByteView message, StepOutput& output);

}  // namespace peerex
