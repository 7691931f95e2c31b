#include "config/scenario.h"
#include "core/error.h"
#include "nodes/common/alarm_set.h"
#include "nodes/common/status.h"

/// The input is a series of frames, each preceded by a size byte and a LAN byte. They are sealed, so that mutations
/// pass the checksum. Whatever a participant receives, it sends only valid frames to provisioned subscribers.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace peerex;
  static const PlantConfig plant = parse_scenario("plant.unit_count = 2\ndiscovery.scope = 'plant'").plant;
  static const FlowTable flows = build_flow_table(plant);
  static StepOutput output;

  const ByteView input = std::as_bytes(std::span(data, size));
  const auto unsealed_frame = decode_frame(input);
  check_invariant(!unsealed_frame || unsealed_frame->body.size() + sizeof(FrameHeader) == size, "the body is the rest");

  for (const NodeId node : {NodeId{0}, plant.layout.get_node(NodeRole::kGateway, kNoUnit, 0)}) {
    AlarmSet alarms(node, 8);
    Participant participant({plant, flows, node, 1, alarms});
    StatusTable statuses(participant, plant.layout);
    Cycle cycle = 0;
    for (ByteView rest = input; rest.size() >= 2; ++cycle) {
      const ByteView bytes = rest.subspan(2, std::min(std::to_integer<std::size_t>(rest[0]), rest.size() - 2));
      std::vector payload(bytes.begin(), bytes.end());
      if (payload.size() >= sizeof(FrameHeader)) seal_frame(payload);
      const ReceivedFrame frame{payload.data(), static_cast<std::uint16_t>(payload.size()),
                                std::to_integer<LanId>(rest[1] & std::byte{1})};
      rest = rest.subspan(2 + bytes.size());

      output.clear();
      participant.begin_step(cycle, {&frame, 1}, output.frames);
      statuses.update_cache();
      participant.end_step();
      alarms.report_changes(output);

      ByteView payloads = output.frames.get_payloads();
      for (const FrameEnvelope& envelope : output.frames.get_envelopes()) {
        const Flow& flow = flows[envelope.flow];
        check_invariant(decode_frame(payloads.first(envelope.size)).has_value() && flow.source == node,
                        "a sent frame is valid");
        check_invariant(
            envelope.destination == kNoNode || std::ranges::binary_search(flow.subscribers, envelope.destination),
            "a destination subscribes to the flow");
        payloads = payloads.subspan(envelope.size);
      }
    }
  }
  return 0;
}
