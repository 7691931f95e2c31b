#pragma once

#include <map>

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
  /// `has_disk_error` raises that alarm for a file other than the alarm log's.
  void step(std::int64_t now, std::span<const StorageCompletion> completions, bool has_disk_error);

  /// `cycle` is that of the reply's frame.
  void add_reply(NodeId controller, Cycle cycle, const SetpointReply& reply);
  [[nodiscard]] VersionTracker& get_version_tracker() { return versions_; }

  /// Builds the view as of the latest step. Call it between steps.
  [[nodiscard]] PlantView get_plant_view() const;
  /// Changes when an earlier view must no longer be served: a setpoint has changed, or statuses may have been missed.
  [[nodiscard]] std::uint64_t get_view_revision() const { return view_revision_; }
  /// Changes with any node's active alarms, and with the alarm log.
  [[nodiscard]] std::uint64_t get_alarm_revision() const {
    return alarms_.get_revision() + alarms_.get_log().get_arrival_count();
  }
  [[nodiscard]] const NodeStatus* find_status(NodeId node) const { return statuses_.find_status(node); }
  [[nodiscard]] bool is_silent(NodeId node) const { return now_ - arrival_times_[node] > kStaleStatusCycles; }
  void invalidate_view() { ++view_revision_; }
  /// The newest that any status or reply since the boot has shown; see raise_station_target().
  [[nodiscard]] const Setpoint& get_station_target() const { return station_target_; }
  /// Returns a value of `now` such that get_station_target() is not older than any target that had been acknowledged by
  /// then. O(controller count).
  [[nodiscard]] std::int64_t find_station_target_time() const;
  [[nodiscard]] const AlarmLog& get_alarm_log() const { return alarms_.get_log(); }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(now_, last_arrival_time_, interruption_time_, view_revision_, statuses_, clock_offset_,
            clock_agreement_time_, is_measuring_offset_, measured_offsets_, versions_, alarms_, links_,
            station_target_);
    archive.transfer_fixed(arrival_times_, publication_times_, driven_versions_);
  }

 private:
  /// The highest version with which a unit's controllers drive, and when a status with it was last published.
  struct DrivenVersion {
    std::uint64_t version = 0;
    std::int64_t time = 0;
  };

  void receive_status(const StatusMessage& message, const MessageInfo& info);
  /// Returns the value of now_ at which a frame that has arrived in this step was published.
  [[nodiscard]] std::int64_t find_publication_time(const MessageInfo& info, Cycle clock_lead_cycles);
  void add_station_target(const Setpoint& setpoint);
  void check_links();
  [[nodiscard]] bool has_status_since_interruption(NodeId node) const;
  /// Returns whether the node has not been heard since the interruption, and that does not yet show it to be down.
  [[nodiscard]] bool is_status_awaited(NodeId node) const;
  /// Returns whether the gateway is still fetching alarms of the node that it missed during the interruption.
  [[nodiscard]] bool is_fetching_alarms(const PlantView& view, NodeId node) const;
  [[nodiscard]] bool is_setpoint_uncertain(const PlantView& view, UnitId unit) const;
  [[nodiscard]] bool is_unit_incomplete(const PlantView& view, UnitId unit) const;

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
  Setpoint station_target_;
  StatusTable statuses_;
  /// For each node, now_ when its latest status arrived.
  std::vector<std::int64_t> arrival_times_;
  /// For each node, now_ when it published the status in statuses_.
  std::vector<std::int64_t> publication_times_;
  /// The plant's cycle minus now_. It follows a step of the gateway's clock only once a controller's clock agrees.
  std::optional<Cycle> clock_offset_;
  /// now_ when a controller's status last agreed with the gateway's clock.
  std::int64_t clock_agreement_time_ = 0;
  /// Either every controller's statuses are delayed or the gateway's clock is wrong. Only a round trip tells which.
  bool is_measuring_offset_ = false;
  /// For each controller that has replied during the measurement, an upper bound of its cycle minus now_.
  std::map<NodeId, Cycle> measured_offsets_;
  /// Indexed by UnitId.
  std::vector<DrivenVersion> driven_versions_;
  VersionTracker versions_;
  AlarmCollector alarms_;
  LinkMonitor links_;
  /// Scratch of check_links().
  std::vector<bool> is_silent_;
};

}  // namespace peerex
