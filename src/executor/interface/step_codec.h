#pragma once

#include <vector>

#include "core/byte_stream.h"
#include "executor/interface/node_executor.h"

// Consecutive steps of one node as a message between processes of the same build. A message's size is a multiple of 8,
// and it must start at an address that is one. Decoding throws std::runtime_error if a message is truncated or exceeds
// a capacity.

namespace peerex {

/// Returns a size that no encoded request or output exceeds.
[[nodiscard]] std::size_t get_max_step_message_size(const PlantConfig& plant);

/// The part of a buffer that an encoding function wrote: the signals, then the frames.
struct StepMessage {
  ByteView bytes;
  /// The size of everything that is not network traffic, such as time, readings, firing and observations.
  std::size_t signals_size;
};

/// A payload to which several frames of a step point is normally encoded once.
StepMessage encode_requests(std::span<const StepRequest> requests, std::span<std::byte> buffer);
StepMessage encode_outputs(std::span<const StepOutput> outputs, std::span<const TimeNs> cpu_times_ns,
                           std::span<std::byte> buffer);

/// Reads the requests or outputs of a message in their order.
class StepDecoder {
 public:
  explicit StepDecoder(ByteView message);

  [[nodiscard]] bool has_step() const { return !signals_.get_remaining_bytes().empty(); }
  /// The result refers to the message and to `frames`, which is overwritten.
  [[nodiscard]] StepRequest decode_request(std::vector<ReceivedFrame>& frames);
  /// Overwrites `output` and returns its cpu_time_ns.
  TimeNs decode_output(StepOutput& output);

 private:
  ByteStreamReader frames_;
  ByteStreamReader signals_;
};

}  // namespace peerex
