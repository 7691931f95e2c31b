#pragma once

#include <chrono>
#include <future>
#include <map>

#include "config/plant.h"
#include "nodes/gateway/plant_view.h"
#include "operator/view/alarm_rows.h"
#include "operator/view/regulation.h"

namespace peerex {

struct AlarmGroup {
  /// When the first of `observers` detected the condition.
  TimeNs since_ns = kNever;
  std::vector<NodeId> observers;
  /// The link_down alarms that explain the observers' reports, if each is explained. A death has one for each LAN.
  std::vector<AlarmKey> causes;
  /// The newest of `causes`.
  std::optional<AlarmKey> cause;

  bool operator==(const AlarmGroup&) const = default;
};

using ActiveAlarms = std::map<AlarmKey, AlarmGroup>;

struct UnitSummary {
  bool is_stale = true;
  /// The last known values; nullopt if no controller has ever reported.
  std::optional<ControllerStatus> status;
  /// Meaningful if `status` has a value.
  Regulation regulation;
  /// These count only nodes whose status is not stale.
  int driving_controller_count = 0;
  int valid_sensor_count = 0;
  int firing_bridge_count = 0;
  /// Of the unit and its nodes. Bit n of the mask stands for the Alarm with value n.
  int alarm_count = 0;
  std::uint32_t alarm_mask = 0;
  /// The counts and the mask can lack a node of the unit that runs. True also if `is_stale` is.
  bool is_incomplete = true;
};

/// What a gateway's front end shows of the plant. Times are by the gateway's clock.
class PlantModel {
 public:
  /// Without a view for this long, plant time has stopped and everything is stale.
  static constexpr std::chrono::seconds kMaxViewAge{3};

  PlantModel(const PlantConfig& plant, NodeId gateway);

  void update_view(PlantView view, TimeNs time_ns, std::chrono::steady_clock::time_point wall_time);
  void add_alarm_entries(std::span<const AlarmLogEntry> entries);
  /// Makes an acknowledged setpoint visible at once, ahead of the controllers' next status.
  void add_acknowledgement(UnitId unit, const Setpoint& setpoint);

  [[nodiscard]] const PlantConfig& get_plant() const { return plant_; }
  [[nodiscard]] NodeId get_gateway() const { return gateway_; }
  [[nodiscard]] const PlantView& get_view() const { return view_; }
  [[nodiscard]] TimeNs get_view_time_ns() const { return time_ns_; }
  [[nodiscard]] const ActiveAlarms& get_alarms() const { return alarms_; }
  /// Bit n is set if any Alarm with value n is active.
  [[nodiscard]] std::uint32_t get_alarm_mask() const { return alarm_mask_; }
  [[nodiscard]] const AlarmLog& get_alarm_log() const { return alarm_log_; }
  /// Oldest first. The first call after a change of the log is O(its size).
  [[nodiscard]] const std::vector<AlarmRow>& get_alarm_rows() const { return share_alarm_rows().get(); }
  /// As get_alarm_rows(), but only copies the entries. The first thread that reads the result groups them.
  [[nodiscard]] const std::shared_future<std::vector<AlarmRow>>& share_alarm_rows() const;
  /// Returns whether plant time has stopped, the view has expired, or this process was stopped after building it.
  [[nodiscard]] bool is_view_stale() const;
  /// A status is also stale if its node has been declared dead since.
  [[nodiscard]] bool is_node_stale(NodeId node) const;
  /// Returns whether `observer` can have an active alarm that get_alarms() lacks, even if the view is not stale.
  [[nodiscard]] bool can_lack_alarms(NodeId observer) const {
    return view_.nodes[observer].is_catching_up || is_node_hidden(observer);
  }
  /// Returns the bits of UnitSummary::alarm_mask that can be missing because a gateway or archive is not heard.
  [[nodiscard]] std::uint32_t find_stale_service_alarms() const;
  /// Returns whether a node can have an active alarm that get_alarms() lacks.
  [[nodiscard]] bool are_alarms_stale() const;
  /// Returns whether a node or the other gateway can have an entry that get_alarm_log() lacks.
  [[nodiscard]] bool is_alarm_log_stale() const { return view_.lacks_peer_log || are_alarms_stale(); }
  [[nodiscard]] UnitSummary summarize_unit(UnitId unit) const;
  /// Returns the version of the unit's last known setpoint, or 0.
  [[nodiscard]] std::uint64_t get_known_version(UnitId unit) const {
    return summarize_unit(unit).status.value_or(ControllerStatus{}).setpoint.version;
  }
  /// Returns the version that a new request id names: in a station's mode the highest of the plant, else the unit's.
  [[nodiscard]] std::uint64_t get_request_id_version(UnitId unit, ControlMode mode) const;

 private:
  struct UnitAlarms {
    int count = 0;
    std::uint32_t mask = 0;
  };

  struct Acknowledgement {
    Setpoint setpoint;
    /// The gateway's step count in the first view after the acknowledgement.
    std::int64_t first_view_step = kNever;
  };

  /// Gives a unit the values of a driving peer if the controller that supplied them has since been declared dead.
  void replace_dead_summaries();
  /// Drops the acknowledgements that a later status of a driving controller supersedes, even with a lower version.
  void expire_acknowledgements();
  /// Returns whether the node has been declared dead since its latest status.
  [[nodiscard]] bool is_declared_dead(NodeId node) const;
  /// Returns whether the node is silent or delayed but may be running, because no neighbour has confirmed its death.
  [[nodiscard]] bool is_node_hidden(NodeId node) const;
  /// Only a sensor's alarms show a trip. Returns whether every sensor is outdated, although one may be running.
  [[nodiscard]] bool can_miss_trip(const UnitView& unit) const;
  /// Returns whether every node of the role and unit of `node` is silent.
  [[nodiscard]] bool is_role_silent(NodeId node) const;
  /// A controller that does not drive keeps its alarms about the machine. They count only while no peer drives. Nor do
  /// those of a controller count that uses other sensors than the majority.
  [[nodiscard]] bool is_overruled(NodeId observer, Alarm alarm) const;
  void update_alarms();
  /// A node that dies during an outage never clears its path alarms, which would then have no cause.
  void remove_reports_of_dead_nodes();
  void find_causes();

  const PlantConfig& plant_;
  NodeId gateway_;
  PlantView view_;
  TimeNs time_ns_ = 0;
  std::chrono::steady_clock::time_point wall_time_;
  std::vector<Acknowledgement> acknowledgements_;
  ActiveAlarms alarms_;
  std::uint32_t alarm_mask_ = 0;
  std::vector<UnitAlarms> unit_alarms_;
  AlarmLog alarm_log_;
  /// Those of the last view that was not interrupted.
  DownLinks down_links_;
  mutable std::shared_future<std::vector<AlarmRow>> alarm_rows_;
};

}  // namespace peerex
