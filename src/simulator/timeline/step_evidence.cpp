#include "simulator/timeline/step_evidence.h"

#include <algorithm>

#include "pubsub/wire.h"

namespace peerex {

void StepEvidence::collect_rows(const StepInput& input, const StepOutput& output, std::span<const Topic> flow_topics) {
  firing = output.firing;
  controller = output.controller;
  discovery = output.discovery;
  notifications.assign(output.notifications.begin(), output.notifications.end());
  if (controller) {
    controller->command_published = std::ranges::any_of(output.frames.get_envelopes(), [&](const FrameEnvelope& frame) {
      // A frame with no body is a probe.
      return flow_topics[frame.flow] == Topic::kCommand && frame.size > sizeof(FrameHeader);
    });
  }
  waveform.reset();
  if (input.sensor_reading) {
    const WaveformBlock& block = input.sensor_reading->waveform;
    waveform = {block.first_sample_index, static_cast<std::uint32_t>(block.sample_count),
                compute_crc32c(block.get_sample_bytes())};
  }
}

void StepEvidence::write_rows(HistoryWriter& history, bool is_inside_run) const {
  const auto append = [&](const auto& row) { history.append(node, std::max<TimeNs>(release_ns, 0), row); };
  if (waveform) history.append(node, std::max<TimeNs>(latch_ns, 0), *waveform);
  for (const Notification& notification : notifications) std::visit(append, notification);
  if (!is_inside_run) return;
  if (firing) append(*firing);
  if (controller) append(*controller);
  if (discovery) append(*discovery);
}

}  // namespace peerex
