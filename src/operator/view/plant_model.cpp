#include "operator/view/plant_model.h"

namespace peerex {

PlantModel::PlantModel(const PlantConfig& plant, NodeId gateway)
    : plant_(plant),
      gateway_(gateway),
      view_(build_plant_view(plant.layout, std::vector<ReceivedStatus>(plant.layout.get_node_count()))),
      acknowledged_setpoints_(plant.layout.unit_count),
      unit_alarm_counts_(plant.layout.unit_count) {}

void PlantModel::update_view(PlantView view, TimeNs time_ns, std::chrono::steady_clock::time_point wall_time) {
  view_ = std::move(view);
  time_ns_ = time_ns;
  wall_time_ = wall_time;
  update_alarms();
}

void PlantModel::add_acknowledgement(UnitId unit, const Setpoint& setpoint) {
  acknowledged_setpoints_[unit] = std::ranges::max(acknowledged_setpoints_[unit], setpoint, {}, &Setpoint::version);
}

bool PlantModel::is_node_stale(NodeId node) const {
  if (view_.nodes[node].is_stale() || is_view_stale()) return true;
  const auto death = alarms_.find({Alarm::kNodeDead, node, 0});
  const TimeNs status_time_ns = time_ns_ - *view_.nodes[node].age_cycles * from_us(plant_.timing.cycle_us);
  return death != alarms_.end() && death->second.since_ns > status_time_ns;
}

UnitSummary PlantModel::summarize_unit(UnitId unit) const {
  const UnitView& view = view_.units[unit];
  const auto count_nodes = [this](const auto& nodes, const auto& is_counted) {
    return static_cast<int>(std::ranges::count_if(
        nodes, [&](const auto& node) { return node.status && !is_node_stale(node.node) && is_counted(node); }));
  };
  const auto is_driving = [](const auto& node) { return node.status->state == ControllerState::kDriving; };
  const auto is_valid = [this](const auto& node) { return !alarms_.contains({Alarm::kSensorRejected, node.node, 0}); };
  const auto is_firing = [](const auto& node) { return node.status->hold_reason == HoldReason::kNone; };
  UnitSummary summary{.is_stale = !view.summary.status || is_node_stale(view.summary.node),
                      .status = view.summary.status,
                      .driving_controller_count = count_nodes(view.controllers, is_driving),
                      .valid_sensor_count = count_nodes(view.sensors, is_valid),
                      .firing_bridge_count = count_nodes(view.bridges, is_firing),
                      .alarm_count = unit_alarm_counts_[unit]};
  if (summary.status && summary.status->setpoint.version < acknowledged_setpoints_[unit].version)
    summary.status->setpoint = acknowledged_setpoints_[unit];
  return summary;
}

void PlantModel::update_alarms() {
  const std::map<AlarmKey, AlarmGroup> previous_alarms = std::exchange(alarms_, {});
  for (std::size_t node = 0; node < view_.nodes.size(); ++node) {
    // A silent node can no longer clear its alarms; its neighbours report it instead.
    if (view_.nodes[node].is_stale()) continue;
    for (const ActiveAlarm& alarm : view_.nodes[node].alarms) {
      const NodeId subject = alarm.subject < view_.nodes.size() ? alarm.subject : node;
      alarms_[{alarm.alarm, subject, alarm.lan}].observers.push_back(node);
    }
  }
  for (const auto& [key, group] : previous_alarms) {
    if (!alarms_.contains(key)) alarm_log_.push_front({time_ns_, key, false});
  }
  std::ranges::fill(unit_alarm_counts_, 0);
  for (auto& [key, group] : alarms_) {
    const auto previous = previous_alarms.find(key);
    group.since_ns = previous == previous_alarms.end() ? time_ns_ : previous->second.since_ns;
    if (previous == previous_alarms.end()) alarm_log_.push_front({time_ns_, key, true});
    if (const UnitId unit = plant_.layout.get_unit(key.subject); unit != kNoUnit) ++unit_alarm_counts_[unit];
  }

  // One failed switch changes hundreds of path alarms, which must not displace all other entries.
  std::size_t path_entry_count = 0;
  std::erase_if(alarm_log_, [&](const AlarmLogEntry& entry) {
    return entry.key.alarm == Alarm::kPathDown && ++path_entry_count > kMaxAlarmLogSize * 3 / 4;
  });
  alarm_log_.resize(std::min(alarm_log_.size(), kMaxAlarmLogSize));
}

}  // namespace peerex
