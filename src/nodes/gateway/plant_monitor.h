#pragma once

#include "nodes/gateway/link_monitor.h"
#include "nodes/gateway/plant_view.h"
#include "nodes/gateway/version_tracker.h"

namespace peerex {

/// The part of a gateway that observes the plant: every node's status and alarms, and whether they are current.
class PlantMonitor {
 public:
  /// `core` outlives this object.
  PlantMonitor(const BootContext& context, NodeCore& core);

  /// Call it once in each step. `now` counts the cycles since boot, those of pauses included.
  void step(std::int64_t now, std::span<const StorageCompletion> completions);

  /// `cycle` is that of the reply's frame.
  void add_reply(UnitId unit, Cycle cycle, const SetpointReply& reply) {
    if (versions_.add_reply(unit, cycle, reply)) ++view_revision_;
  }
  [[nodiscard]] VersionTracker& get_version_tracker() { return versions_; }

  /// Builds the view as of the latest step. Call it between steps.
  [[nodiscard]] PlantView get_plant_view() const;
  /// Changes when an earlier view must no longer be served: a setpoint has changed, or statuses may have been missed.
  [[nodiscard]] std::uint64_t get_view_revision() const { return view_revision_; }
  [[nodiscard]] const AlarmLog& get_alarm_log() const { return alarms_.get_log(); }

 private:
  void receive_status(const MessageInfo& info);
  void check_links();

  const Layout& layout_;
  NodeId node_;
  NodeCore& core_;
  /// If no status at all arrives for longer than this, the gateway has been cut off.
  std::int64_t max_silence_cycles_;
  std::int64_t now_ = 0;
  std::int64_t last_arrival_time_ = 0;
  /// The last step that followed a pause or was cut off. A status that arrived by then may have been superseded.
  std::int64_t interruption_time_ = 0;
  std::uint64_t view_revision_ = 0;
  StatusTable statuses_;
  /// For each node, now_ when its latest status arrived.
  std::vector<std::int64_t> arrival_times_;
  VersionTracker versions_;
  AlarmCollector alarms_;
  LinkMonitor links_;
  std::vector<bool> is_silent_;
};

}  // namespace peerex
