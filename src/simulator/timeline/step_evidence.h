#pragma once

#include <optional>
#include <vector>

#include "history/writer.h"
#include "nodes/interface/node.h"

namespace peerex {

/// The history rows of one step.
struct StepEvidence {
  using Notification = decltype(StepOutput::notifications)::value_type;

  NodeId node = kNoNode;
  TimeNs latch_ns = 0;
  TimeNs release_ns = 0;
  std::optional<Firing> firing;
  std::optional<ControllerObservation> controller;
  std::optional<DiscoveryObservation> discovery;
  std::optional<WaveformChecksum> waveform;
  std::vector<Notification> notifications;

  /// Replaces the rows with those of a step; the caller sets the node and the times.
  void collect_rows(const StepInput& input, const StepOutput& output, std::span<const Topic> flow_topics);

  /// Appends the rows. For a step outside the run, such as one of the warm-up, it appends only the notifications and
  /// waveform checksums, on which rows inside the run can depend. Negative times become 0.
  void write_rows(HistoryWriter& history, bool is_inside_run) const;
};

}  // namespace peerex
