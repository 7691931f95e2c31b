#include "executor/interface/step_codec.h"

namespace peerex {
namespace {

constexpr std::size_t kAlignment = 8;

/// A message starts with the size of the signals of all its steps. Their frames follow those.
using SignalsSize = std::uint64_t;

/// Followed by the sensor reading and the client requests. Each frame has a FrameHeader and a payload.
struct RequestHeader {
  /// With null pointers and empty spans.
  StepRequest request;
  std::uint32_t frame_count;
  std::uint16_t client_request_count;
  std::uint16_t sensor_reading_count;
};

struct FrameHeader {
  std::uint16_t size;
  std::uint16_t lan;
  /// The first frame with this payload. The payload follows only that frame's header.
  std::uint32_t first_index;
};

/// Followed by the optional members that are present, and the notifications. The frames are the envelopes, then the
/// payloads.
struct OutputHeader {
  TimeNs cpu_time_ns;
  std::uint16_t notification_count;
  std::uint16_t frame_count;
  std::uint8_t has_firing;
  std::uint8_t has_controller;
  std::uint16_t has_discovery;
};

/// Calls write_signals(writer, index) for each step, and then write_frames(writer, index).
StepMessage encode_message(std::size_t step_count, std::span<std::byte> buffer, auto write_signals, auto write_frames) {
  ByteStreamWriter writer(buffer);
  writer.write_value(SignalsSize{});
  for (std::size_t index = 0; index < step_count; ++index) write_signals(writer, index);
  const std::size_t signals_size = writer.get_written_bytes().size();
  ByteStreamWriter(buffer).write_value(SignalsSize{signals_size - sizeof(SignalsSize)});
  for (std::size_t index = 0; index < step_count; ++index) write_frames(writer, index);

  const std::size_t size = writer.get_written_bytes().size();
  writer.write_value(std::array<std::byte, kAlignment>{});
  const ByteView bytes = writer.get_written_bytes().first(size + -size % kAlignment);
  return {bytes, signals_size == size ? bytes.size() : signals_size};
}

void write_request_signals(ByteStreamWriter& writer, const StepRequest& request) {
  const StepInput& input = request.input;
  RequestHeader header{request, static_cast<std::uint32_t>(input.frames.size()),
                       static_cast<std::uint16_t>(input.client_requests.size()), input.sensor_reading != nullptr};
  header.request.input.frames = {};
  header.request.input.client_requests = {};
  header.request.input.sensor_reading = nullptr;
  writer.write_value(header);
  if (input.sensor_reading != nullptr) writer.write_value(*input.sensor_reading);
  writer.write_bytes(std::as_bytes(input.client_requests));
}

void write_output_signals(ByteStreamWriter& writer, const StepOutput& output, TimeNs cpu_time_ns) {
  // This binding fails to compile if StepOutput gains a member that is not encoded.
  const auto& [firing, controller, discovery, notifications, frames] = output;
  writer.write_value(OutputHeader{cpu_time_ns, static_cast<std::uint16_t>(notifications.size()),
                                  static_cast<std::uint16_t>(frames.get_envelopes().size()), firing.has_value(),
                                  controller.has_value(), discovery.has_value()});
  if (firing) writer.write_value(*firing);
  if (controller) writer.write_value(*controller);
  if (discovery) writer.write_value(*discovery);
  for (const auto& notification : notifications) writer.write_value(notification);
}

void write_received_frames(ByteStreamWriter& writer, std::span<const ReceivedFrame> frames) {
  if (frames.empty()) return;
  // A hash table from a payload's address to one more than the index of its first frame. Running out of probes only
  // repeats a payload.
  constexpr int kHashBits = 7;
  constexpr int kMaxProbeCount = 6;
  constexpr std::uint64_t kHashMultiplier = 0x9e3779b97f4a7c15;
  std::array<std::uint16_t, (1 << kHashBits) + kMaxProbeCount> slots{};
  for (std::size_t index = 0; index < frames.size(); ++index) {
    const ReceivedFrame& frame = frames[index];
    const auto is_usable = [&](std::uint16_t slot) {
      return slot == 0 || (frames[slot - 1].data == frame.data && frames[slot - 1].size == frame.size);
    };
    std::uint16_t* slot = &slots[reinterpret_cast<std::uintptr_t>(frame.data) * kHashMultiplier >> (64 - kHashBits)];
    for (int probe_count = 0; probe_count < kMaxProbeCount && !is_usable(*slot); ++probe_count) ++slot;
    if (*slot == 0 || !is_usable(*slot)) *slot = index + 1;
    const std::uint32_t first_index = *slot - 1;
    writer.write_value(FrameHeader{frame.size, frame.lan, first_index});
    if (first_index == index) writer.write_bytes(frame.get_payload());
  }
}

/// Returns values that stay in the message.
template <typename Value>
std::span<const Value> read_array(ByteStreamReader& reader, std::size_t count) {
  return {reinterpret_cast<const Value*>(reader.read_bytes(count * sizeof(Value)).data()), count};
}

void check_capacity(bool is_within_capacity) {
  if (!is_within_capacity) throw std::runtime_error("a step's output exceeds the capacity of StepOutput");
}

}  // namespace

std::size_t get_max_step_message_size(const PlantConfig& plant) {
  const std::size_t frame_size = sizeof(FrameHeader) + plant.network.max_payload_bytes;
  const std::size_t signals_size =
      sizeof(RequestHeader) + sizeof(SensorReading) + kMaxClientRequestsPerStep * sizeof(ClientRequest);
  const std::size_t requests_size =
      kMaxStepsPerActivation * signals_size + (kMaxControlFramesPerStep + kMaxBackgroundFramesPerStep) * frame_size;
  const std::size_t outputs_size = kMaxStepsPerActivation * (sizeof(OutputHeader) + sizeof(StepOutput));
  return ((sizeof(SignalsSize) + std::max(requests_size, outputs_size)) / kAlignment + 2) * kAlignment;
}

StepMessage encode_requests(std::span<const StepRequest> requests, std::span<std::byte> buffer) {
  return encode_message(
      requests.size(), buffer,
      [&](ByteStreamWriter& writer, std::size_t index) { write_request_signals(writer, requests[index]); },
      [&](ByteStreamWriter& writer, std::size_t index) {
        write_received_frames(writer, requests[index].input.frames);
      });
}

StepMessage encode_outputs(std::span<const StepOutput> outputs, std::span<const TimeNs> cpu_times_ns,
                           std::span<std::byte> buffer) {
  return encode_message(
      outputs.size(), buffer,
      [&](ByteStreamWriter& writer, std::size_t index) {
        write_output_signals(writer, outputs[index], cpu_times_ns[index]);
      },
      [&](ByteStreamWriter& writer, std::size_t index) {
        writer.write_bytes(std::as_bytes(outputs[index].frames.get_envelopes()));
        writer.write_bytes(outputs[index].frames.get_payloads());
      });
}

StepDecoder::StepDecoder(ByteView message)
    : frames_(message), signals_(frames_.read_bytes(frames_.read_value<SignalsSize>())) {}

StepRequest StepDecoder::decode_request(std::vector<ReceivedFrame>& frames) {
  auto header = signals_.read_value<RequestHeader>();
  StepInput& input = header.request.input;
  input.sensor_reading = header.sensor_reading_count != 0 ? read_array<SensorReading>(signals_, 1).data() : nullptr;
  input.client_requests = read_array<ClientRequest>(signals_, header.client_request_count);
  frames.clear();
  while (frames.size() < header.frame_count) {
    const auto frame = frames_.read_value<FrameHeader>();
    if (frame.first_index > frames.size()) throw std::runtime_error("a frame's first_index is beyond its own index");
    const ByteView payload =
        frame.first_index == frames.size() ? frames_.read_bytes(frame.size) : frames[frame.first_index].get_payload();
    frames.push_back({payload.data(), static_cast<std::uint16_t>(payload.size()), static_cast<LanId>(frame.lan)});
  }
  input.frames = frames;
  return header.request;
}

TimeNs StepDecoder::decode_output(StepOutput& output) {
  const auto header = signals_.read_value<OutputHeader>();
  output.clear();
  if (header.has_firing != 0) output.firing = signals_.read_value<Firing>();
  if (header.has_controller != 0) output.controller = signals_.read_value<ControllerObservation>();
  if (header.has_discovery != 0) output.discovery = signals_.read_value<DiscoveryObservation>();
  check_capacity(header.notification_count <= output.notifications.capacity());
  const auto notifications =
      read_array<decltype(output.notifications)::value_type>(signals_, header.notification_count);
  output.notifications.assign(notifications.begin(), notifications.end());
  ByteStreamReader envelopes(frames_.read_bytes(header.frame_count * sizeof(FrameEnvelope)));
  for (std::size_t index = 0; index < header.frame_count; ++index) {
    const auto envelope = envelopes.read_value<FrameEnvelope>();
    std::byte* payload = output.frames.add_frame(envelope);
    check_capacity(payload != nullptr);
    std::copy_n(frames_.read_bytes(envelope.size).data(), envelope.size, payload);
  }
  return header.cpu_time_ns;
}

}  // namespace peerex
