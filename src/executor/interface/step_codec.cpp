#include "executor/interface/step_codec.h"

#include "core/byte_stream.h"

namespace peerex {
namespace {

constexpr std::size_t kAlignment = 8;

/// Followed by the sensor reading, the client requests, and each frame's FrameHeader and payload.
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

/// Followed by the optional members that are present, the notifications, the envelopes and the payloads.
struct OutputHeader {
  TimeNs cpu_time_ns;
  std::uint16_t notification_count;
  std::uint16_t frame_count;
  std::uint8_t has_firing;
  std::uint8_t has_controller;
  std::uint16_t has_discovery;
};

StepMessage finish_message(ByteStreamWriter& writer, std::size_t signals_size) {
  const std::size_t size = writer.get_written_bytes().size();
  writer.write_value(std::array<std::byte, kAlignment>{});
  const ByteView bytes = writer.get_written_bytes().first(size + -size % kAlignment);
  return {bytes, signals_size == size ? bytes.size() : signals_size};
}

void write_frames(ByteStreamWriter& writer, std::span<const ReceivedFrame> frames) {
  // A direct-mapped cache from a payload's address to its first frame. A collision only repeats a payload.
  constexpr int kHashBits = 7;
  constexpr std::uint64_t kHashMultiplier = 0x9e3779b97f4a7c15;
  std::array<std::uint16_t, 1 << kHashBits> first_indices{};
  for (std::size_t index = 0; index < frames.size(); ++index) {
    const ReceivedFrame& frame = frames[index];
    std::uint16_t& first_index =
        first_indices[reinterpret_cast<std::uintptr_t>(frame.data) * kHashMultiplier >> (64 - kHashBits)];
    if (frames[first_index].data != frame.data || frames[first_index].size != frame.size) first_index = index;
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
  const std::size_t request_size = sizeof(RequestHeader) + sizeof(SensorReading) +
                                   kMaxClientRequestsPerStep * sizeof(ClientRequest) +
                                   (kMaxControlFramesPerStep + kMaxBackgroundFramesPerStep) * frame_size;
  return (std::max(request_size, sizeof(OutputHeader) + sizeof(StepOutput)) / kAlignment + 2) * kAlignment;
}

StepMessage encode_request(const StepRequest& request, std::span<std::byte> buffer) {
  const StepInput& input = request.input;
  RequestHeader header{request, static_cast<std::uint32_t>(input.frames.size()),
                       static_cast<std::uint16_t>(input.client_requests.size()), input.sensor_reading != nullptr};
  header.request.input.frames = {};
  header.request.input.client_requests = {};
  header.request.input.sensor_reading = nullptr;

  ByteStreamWriter writer(buffer);
  writer.write_value(header);
  if (input.sensor_reading != nullptr) writer.write_value(*input.sensor_reading);
  writer.write_bytes(std::as_bytes(input.client_requests));
  const std::size_t signals_size = writer.get_written_bytes().size();
  write_frames(writer, input.frames);
  return finish_message(writer, signals_size);
}

StepRequest decode_request(ByteView message, std::vector<ReceivedFrame>& frames) {
  ByteStreamReader reader(message);
  auto header = reader.read_value<RequestHeader>();
  StepInput& input = header.request.input;
  input.sensor_reading = header.sensor_reading_count != 0 ? read_array<SensorReading>(reader, 1).data() : nullptr;
  input.client_requests = read_array<ClientRequest>(reader, header.client_request_count);
  frames.clear();
  while (frames.size() < header.frame_count) {
    const auto frame = reader.read_value<FrameHeader>();
    if (frame.first_index > frames.size()) throw std::runtime_error("a frame's first_index is beyond its own index");
    const ByteView payload =
        frame.first_index == frames.size() ? reader.read_bytes(frame.size) : frames[frame.first_index].get_payload();
    frames.push_back({payload.data(), static_cast<std::uint16_t>(payload.size()), static_cast<LanId>(frame.lan)});
  }
  input.frames = frames;
  return header.request;
}

StepMessage encode_output(const StepOutput& output, TimeNs cpu_time_ns, std::span<std::byte> buffer) {
  // This binding fails to compile if StepOutput gains a member that is not encoded.
  const auto& [firing, controller, discovery, notifications, frames] = output;
  ByteStreamWriter writer(buffer);
  writer.write_value(OutputHeader{cpu_time_ns, static_cast<std::uint16_t>(notifications.size()),
                                  static_cast<std::uint16_t>(frames.get_envelopes().size()), firing.has_value(),
                                  controller.has_value(), discovery.has_value()});
  if (firing) writer.write_value(*firing);
  if (controller) writer.write_value(*controller);
  if (discovery) writer.write_value(*discovery);
  for (const auto& notification : notifications) writer.write_value(notification);
  const std::size_t signals_size = writer.get_written_bytes().size();
  writer.write_bytes(std::as_bytes(frames.get_envelopes()));
  writer.write_bytes(frames.get_payloads());
  return finish_message(writer, signals_size);
}

TimeNs decode_output(ByteView message, StepOutput& output) {
  ByteStreamReader reader(message);
  const auto header = reader.read_value<OutputHeader>();
  output.clear();
  if (header.has_firing != 0) output.firing = reader.read_value<Firing>();
  if (header.has_controller != 0) output.controller = reader.read_value<ControllerObservation>();
  if (header.has_discovery != 0) output.discovery = reader.read_value<DiscoveryObservation>();
  check_capacity(header.notification_count <= output.notifications.capacity());
  const auto notifications = read_array<decltype(output.notifications)::value_type>(reader, header.notification_count);
  output.notifications.assign(notifications.begin(), notifications.end());
  for (const FrameEnvelope& envelope : read_array<FrameEnvelope>(reader, header.frame_count)) {
    std::byte* payload = output.frames.add_frame(envelope);
    check_capacity(payload != nullptr);
    std::copy_n(reader.read_bytes(envelope.size).data(), envelope.size, payload);
  }
  return header.cpu_time_ns;
}

}  // namespace peerex
