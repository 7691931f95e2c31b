#pragma once

#include <chrono>
#include <deque>
#include <map>

#include "config/plant.h"
#include "nodes/gateway/plant_view.h"

namespace peerex {

/// One condition, however many nodes report it.
struct AlarmKey {
  Alarm alarm;
  NodeId subject;
  LanId lan;

  auto operator<=>(const AlarmKey&) const = default;
};

struct AlarmGroup {
  /// When this gateway first saw the condition.
  TimeNs since_ns = 0;
  std::vector<NodeId> observers;
};

struct AlarmLogEntry {
  TimeNs time_ns;
  AlarmKey key;
  bool is_active;
};

struct UnitSummary {
  bool is_stale = true;
  /// The last known values; nullopt if no controller has ever reported.
  std::optional<ControllerStatus> status;
  /// These count only nodes whose status is not stale.
  int driving_controller_count = 0;
  int valid_sensor_count = 0;
  int firing_bridge_count = 0;
  int alarm_count = 0;
};

/// What a gateway's front end shows of the plant. Times are by the gateway's clock.
class PlantModel {
 public:
  static constexpr std::size_t kMaxAlarmLogSize = 2000;
  /// Without a view for this long, plant time has stopped and everything is stale.
  static constexpr std::chrono::seconds kMaxViewAge{3};

  PlantModel(const PlantConfig& plant, NodeId gateway);

  void update_view(PlantView view, TimeNs time_ns, std::chrono::steady_clock::time_point wall_time);
  /// Makes an acknowledged setpoint visible at once, ahead of the controllers' next status.
  void add_acknowledgement(UnitId unit, const Setpoint& setpoint);

  [[nodiscard]] const PlantConfig& get_plant() const { return plant_; }
  [[nodiscard]] NodeId get_gateway() const { return gateway_; }
  [[nodiscard]] const PlantView& get_view() const { return view_; }
  [[nodiscard]] const std::map<AlarmKey, AlarmGroup>& get_alarms() const { return alarms_; }
  /// Newest first.
  [[nodiscard]] const std::deque<AlarmLogEntry>& get_alarm_log() const { return alarm_log_; }
  [[nodiscard]] bool is_view_stale() const { return std::chrono::steady_clock::now() > wall_time_ + kMaxViewAge; }
  /// A status is also stale if its node has been declared dead since.
  [[nodiscard]] bool is_node_stale(NodeId node) const;
  [[nodiscard]] UnitSummary summarize_unit(UnitId unit) const;

 private:
  void update_alarms();

  const PlantConfig& plant_;
  NodeId gateway_;
  PlantView view_;
  TimeNs time_ns_ = 0;
  std::chrono::steady_clock::time_point wall_time_;
  std::vector<Setpoint> acknowledged_setpoints_;
  std::map<AlarmKey, AlarmGroup> alarms_;
  std::vector<int> unit_alarm_counts_;
  std::deque<AlarmLogEntry> alarm_log_;
};

}  // namespace peerex
