#include "operator/view/plant_model.h"

#include "config/alarm_names.h"
#include "operator/view/resume_clock.h"

namespace peerex {
namespace {

constexpr std::uint32_t get_alarm_bit(Alarm alarm) { return 1U << static_cast<unsigned>(alarm); }

}  // namespace

PlantModel::PlantModel(const PlantConfig& plant, NodeId gateway)
    : plant_(plant),
      gateway_(gateway),
      view_(build_plant_view(plant.layout, std::vector<ReceivedStatus>(plant.layout.get_node_count()))),
      acknowledgements_(plant.layout.unit_count),
      unit_alarms_(plant.layout.unit_count) {}

void PlantModel::update_view(PlantView view, TimeNs time_ns, std::chrono::steady_clock::time_point wall_time) {
  view_ = std::move(view);
  time_ns_ = time_ns;
  wall_time_ = wall_time;
  update_alarms();
  replace_dead_summaries();
  expire_acknowledgements();
}

void PlantModel::replace_dead_summaries() {
  for (UnitView& unit : view_.units) {
    if (!unit.summary.status || !is_declared_dead(unit.summary.node)) continue;
    const auto summary =
        summarize_controllers(unit.controllers, std::bind_front(&PlantModel::is_node_stale, this), view_.nodes);
    if (summary.status->state == ControllerState::kDriving &&
        summary.status->setpoint.version >= unit.summary.status->setpoint.version) {
      unit.summary = summary;
    }
  }
}

void PlantModel::expire_acknowledgements() {
  const std::int64_t step = view_.nodes[gateway_].uptime_cycles;
  for (std::size_t unit = 0; unit < acknowledgements_.size(); ++unit) {
    Acknowledgement& acknowledgement = acknowledgements_[unit];
    acknowledgement.first_view_step = std::min(acknowledgement.first_view_step, step);
    const auto& [node, status] = view_.units[unit].summary;
    // A status that is not stale was then published after the acknowledgement.
    if (step - acknowledgement.first_view_step > kStaleStatusCycles && status &&
        status->state == ControllerState::kDriving && !view_.nodes[node].is_stale()) {
      acknowledgement = {};
    }
  }
}

void PlantModel::add_alarm_entries(std::span<const AlarmLogEntry> entries) {
  for (const AlarmLogEntry& entry : entries) {
    if (alarm_log_.add_entry(entry)) alarm_rows_ = {};
  }
}

const std::shared_future<std::vector<AlarmRow>>& PlantModel::share_alarm_rows() const {
  if (!alarm_rows_.valid())
    alarm_rows_ =
        std::async(std::launch::deferred, build_alarm_rows, std::cref(plant_), alarm_log_.list_entries(), down_links_);
  return alarm_rows_;
}

bool PlantModel::is_view_stale() const {
  return wall_time_ < get_resume_time() || std::chrono::steady_clock::now() > wall_time_ + kMaxViewAge;
}

void PlantModel::add_acknowledgement(UnitId unit, const Setpoint& setpoint) {
  if (setpoint.version > acknowledgements_[unit].setpoint.version) acknowledgements_[unit] = {setpoint};
}

std::uint64_t PlantModel::get_request_id_version(UnitId unit, ControlMode mode) const {
  if (!is_station_mode(mode)) return get_known_version(unit);
  std::uint64_t version = view_.highest_version;
  for (const auto& acknowledgement : acknowledgements_) version = std::max(version, acknowledgement.setpoint.version);
  return version;
}

bool PlantModel::is_node_stale(NodeId node) const {
  return view_.nodes[node].is_stale() || is_view_stale() || is_declared_dead(node);
}

bool PlantModel::is_node_hidden(NodeId node) const {
  const NodeView& view = view_.nodes[node];
  if (!view.is_outdated()) return false;
  // Late statuses show that the node runs, even if its unit cannot hear it.
  if (!view.is_silent() && view.delay_cycles > kStatusPeriodCycles) return true;
  // The cut that hides a unit's node from this gateway can hide it from the other services too.
  const UnitId unit = plant_.layout.get_unit(node);
  const auto confirms_death = [&](NodeId observer) {
    return unit == kNoUnit ? observer != gateway_ : plant_.layout.get_unit(observer) == unit;
  };
  const auto death = alarms_.find({Alarm::kNodeDead, node, 0});
  return death == alarms_.end() || std::ranges::none_of(death->second.observers, confirms_death);
}

bool PlantModel::are_alarms_stale() const {
  if (is_view_stale() || view_.is_interrupted) return true;
  for (NodeId node = 0; node < static_cast<NodeId>(view_.nodes.size()); ++node) {
    if (is_node_hidden(node)) return true;
  }
  return false;
}

std::uint32_t PlantModel::find_stale_service_alarms() const {
  std::uint32_t mask = 0;
  for (const NodeRole role : {NodeRole::kGateway, NodeRole::kArchive}) {
    for (int index = 0; index < plant_.layout.get_role_count(role); ++index) {
      if (!can_lack_alarms(plant_.layout.get_node(role, kNoUnit, index))) continue;
      mask |=
          get_alarm_bit(Alarm::kNodeDead) | get_alarm_bit(Alarm::kPathDown) | get_alarm_bit(Alarm::kIncompatibleQos);
      if (role == NodeRole::kArchive) mask |= get_alarm_bit(Alarm::kRecordLost);
    }
  }
  return mask;
}

bool PlantModel::can_miss_trip(const UnitView& unit) const {
  const auto is_outdated = [this](const auto& sensor) { return view_.nodes[sensor.node].is_outdated(); };
  if (!std::ranges::all_of(unit.sensors, is_outdated)) return false;
  return (unit.summary.status && unit.summary.status->sensor_mask != 0) ||
         std::ranges::any_of(unit.sensors, [this](const auto& sensor) { return is_node_hidden(sensor.node); });
}

bool PlantModel::is_declared_dead(NodeId node) const {
  if (!view_.nodes[node].age_cycles) return false;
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
  const unsigned used_mask =
      view.summary.status && !is_node_stale(view.summary.node) ? view.summary.status->sensor_mask : ~0U;
  const auto is_valid = [&](const auto& node) {
    return (used_mask >> plant_.layout.get_role_index(node.node) & 1) != 0 &&
           !alarms_.contains({Alarm::kSensorRejected, node.node, 0});
  };
  const auto is_firing = [](const auto& node) { return node.status->hold_reason == HoldReason::kNone; };
  UnitSummary summary{
      .is_stale = !view.summary.status || view.is_uncertain || is_node_stale(view.summary.node) || can_miss_trip(view),
      .status = view.summary.status,
      .driving_controller_count = count_nodes(view.controllers, is_driving),
      .valid_sensor_count = count_nodes(view.sensors, is_valid),
      .firing_bridge_count = count_nodes(view.bridges, is_firing),
      .alarm_count = unit_alarms_[unit].count,
      .alarm_mask = unit_alarms_[unit].mask};
  const auto has_unheard_node = [this](const auto& nodes) {
    return std::ranges::any_of(nodes, [this](const auto& node) { return can_lack_alarms(node.node); });
  };
  summary.is_incomplete = summary.is_stale || has_unheard_node(view.controllers) || has_unheard_node(view.sensors) ||
                          has_unheard_node(view.bridges);
  const Setpoint& acknowledged = acknowledgements_[unit].setpoint;
  if (summary.status && summary.status->setpoint.version < acknowledged.version)
    summary.status->setpoint = acknowledged;
  // A unit in joint control follows the station's target, and holds its voltage without an order.
  ControllerStatus followed = summary.status.value_or(ControllerStatus{});
  const bool is_order_missing =
      is_joint(followed.setpoint.mode) && (summary.alarm_mask & get_alarm_bit(Alarm::kOrderMissing)) != 0;
  if (is_joint(followed.setpoint.mode)) raise_station_target(followed.setpoint, view_.station_target);
  if (is_order_missing) followed.setpoint.mode = ControlMode::kHold;
  summary.regulation = find_regulation(followed, (summary.alarm_mask & get_alarm_bit(Alarm::kUnitTripped)) != 0);
  if (is_order_missing && summary.regulation.mode == ControlMode::kHold)
    summary.regulation.note = "No order of a gateway arrives; the voltage is held";
  return summary;
}

bool PlantModel::is_role_silent(NodeId node) const {
  const Layout& layout = plant_.layout;
  const std::span nodes(&view_.nodes[node - layout.get_role_index(node)], layout.get_role_count(layout.get_role(node)));
  return std::ranges::all_of(nodes, &NodeView::is_silent);
}

bool PlantModel::is_overruled(NodeId observer, Alarm alarm) const {
  if (alarm != Alarm::kVoltageOutOfBand && alarm != Alarm::kLimiterActive && alarm != Alarm::kOrderMissing)
    return false;
  const UnitView& unit = view_.units[plant_.layout.get_unit(observer)];
  const auto is_driving = [this](const RoleView<ControllerStatus>& controller) {
    return controller.status && controller.status->state == ControllerState::kDriving &&
           !view_.nodes[controller.node].is_silent();
  };
  return std::ranges::any_of(unit.controllers, is_driving) &&
         std::ranges::none_of(unit.controllers, [&](const auto& peer) {
           return peer.node == observer && is_driving(peer) &&
                  (!is_driving(unit.summary) || peer.status->sensor_mask == unit.summary.status->sensor_mask);
         });
}

void PlantModel::update_alarms() {
  alarms_.clear();
  for (std::size_t node = 0; node < view_.nodes.size(); ++node) {
    for (const AlarmEvent& event : view_.nodes[node].alarms) {
      // A silent node can no longer clear its alarms; its neighbours report it instead. A unit's condition stays as it
      // was last known until one of the nodes that observe it is heard.
      if (view_.nodes[node].is_silent() && !(is_unit_alarm(event.change.alarm) && is_role_silent(node))) continue;
      if (is_overruled(node, event.change.alarm)) continue;
      AlarmGroup& group = alarms_[make_alarm_key(plant_.layout, event.change)];
      group.since_ns = std::min(group.since_ns, event.time_ns);
      group.observers.push_back(node);
    }
  }
  remove_reports_of_dead_nodes();
  find_causes();
  alarm_mask_ = 0;
  std::ranges::fill(unit_alarms_, UnitAlarms{});
  for (const auto& [key, group] : alarms_) {
    alarm_mask_ |= get_alarm_bit(key.alarm);
    const UnitId unit = get_alarm_unit(plant_.layout, key);
    if (unit == kNoUnit) continue;
    ++unit_alarms_[unit].count;
    unit_alarms_[unit].mask |= get_alarm_bit(key.alarm);
  }
}

void PlantModel::remove_reports_of_dead_nodes() {
  for (auto& [key, group] : alarms_) {
    if (key.alarm == Alarm::kPathDown)
      std::erase_if(group.observers, std::bind_front(&PlantModel::is_declared_dead, this));
  }
  std::erase_if(alarms_, [](const auto& entry) { return entry.second.observers.empty(); });
}

void PlantModel::find_causes() {
  std::vector<AlarmKey> down_links;
  DownLinks::value_type link_reports;
  for (const auto& [key, group] : alarms_) {
    if (key.alarm != Alarm::kLinkDown) continue;
    down_links.push_back(key);
    for (const NodeId observer : group.observers) link_reports.emplace(key, observer);
  }
  if (!view_.is_interrupted && down_links_ != link_reports) {
    down_links_ = std::move(link_reports);
    alarm_rows_ = {};
  }
  for (auto& [key, group] : alarms_) {
    for (const NodeId observer : group.observers) {
      group.causes = list_causes(plant_, down_links, key, observer);
      if (group.causes.empty()) break;
    }
    if (!group.causes.empty())
      group.cause = std::ranges::max(group.causes, {}, [&](const AlarmKey& link) { return alarms_.at(link).since_ns; });
  }
}

}  // namespace peerex
