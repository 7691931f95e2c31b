#include "nodes/gateway/joint_order_sender.h"

#include <algorithm>
#include <ranges>

#include "config/unit_ids.h"

namespace peerex {
namespace {

constexpr std::int64_t kPeriodCycles = kStatusPeriodCycles;

struct DatedStatus {
  ControllerStatus status;
  Cycle cycle = kNoCycle;
};
using StatusList = StaticVector<DatedStatus, kControllersPerUnit>;

/// Ignores NaN, and returns it if nothing else is left.
double compute_median(const StatusList& statuses, float Sample::*member) {
  StaticVector<double, kControllersPerUnit> values;
  for (const DatedStatus& entry : statuses) {
    const double value = entry.status.measurement.*member;
    if (!std::isnan(value)) values.insert(std::ranges::upper_bound(values, value), value);
  }
  return values.empty() ? NAN : (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

/// Returns whether a controller of `unit` that is not silent reports an older target with another mode or value.
bool lacks_station_target(const PlantMonitor& monitor, const Layout& layout, UnitId unit) {
  return std::ranges::any_of(std::views::iota(0, int{kControllersPerUnit}), [&](int index) {
    const NodeId node = layout.get_node(NodeRole::kController, unit, index);
    const NodeStatus* const status = monitor.find_status(node);
    if (status == nullptr || monitor.is_silent(node)) return false;
    return status->detail.size() != sizeof(ControllerStatusDetail) ||
           !have_equal_content(load_value<ControllerStatusDetail>(status->detail.data()).station_target,
                               monitor.get_station_target());
  });
}

}  // namespace

JointOrderSender::JointOrderSender(const BootContext& context, Participant& participant, const PlantMonitor& monitor)
    : layout_(context.plant.layout),
      participant_(participant),
      monitor_(monitor),
      coordinator_(context.plant),
      // Gateways that boot together take turns.
      next_send_time_(layout_.get_role_index(context.node) * kPeriodCycles / 2),
      ordered_versions_(layout_.unit_count) {}

void JointOrderSender::step(std::int64_t now) {
  const bool is_periodic = now >= next_send_time_;
  if (is_periodic) next_send_time_ = now + kPeriodCycles;
  const bool has_changed = std::exchange(view_revision_, monitor_.get_view_revision()) != view_revision_;
  if ((!is_periodic && !has_changed) || monitor_.get_station_target().version == 0) return;

  std::vector<JointUnit> units;
  std::vector<std::optional<Cycle>> status_cycles(layout_.unit_count);
  units.reserve(layout_.unit_count);
  for (const UnitId unit : get_unit_ids(layout_)) units.push_back(summarize_unit(unit, status_cycles[unit]));
  const Setpoint& station_target = monitor_.get_station_target();
  std::vector<std::uint64_t> versions(layout_.unit_count);
  for (const UnitId unit : get_unit_ids(layout_)) {
    // The newest setpoint of a unit can be that of a minority, so it must not raise the target.
    versions[unit] = std::exchange(units[unit].setpoint.version, 0);
    if (is_periodic && !is_joint(units[unit].setpoint.mode) && lacks_station_target(monitor_, layout_, unit))
      Writer<JointOrderMessage>(participant_).write({.order = {station_target}}, {.unit = unit});
  }
  const std::optional<JointOrder> order = coordinator_.compute_order(units, station_target);
  if (!order) return;
  const Setpoint target{.value_pu = order->target.value_pu, .mode = order->target.mode};
  const bool is_new_target = std::exchange(target_, target) != target;
  JointOrderMessage message{.order = *order, .unit_count = std::ranges::count_if(status_cycles, [](const auto& cycle) {
                                               return cycle.has_value();
                                             })};
  for (const UnitId unit : get_unit_ids(layout_)) {
    if (!is_joint(units[unit].setpoint.mode)) continue;
    const bool is_new_version = std::exchange(ordered_versions_[unit], versions[unit]) != versions[unit];
    message.status_cycle = *status_cycles[unit];
    if (is_periodic || is_new_target || is_new_version)
      Writer<JointOrderMessage>(participant_).write(message, {.unit = unit});
  }
}

JointUnit JointOrderSender::summarize_unit(UnitId unit, std::optional<Cycle>& status_cycle) const {
  StatusList current;
  StatusList silent;
  for (int index = 0; index < int{kControllersPerUnit}; ++index) {
    const NodeId node = layout_.get_node(NodeRole::kController, unit, index);
    const NodeStatus* const status = monitor_.find_status(node);
    if (status == nullptr || status->detail.size() < sizeof(ControllerStatus)) continue;
    const DatedStatus entry{load_value<ControllerStatus>(status->detail.data()), status->cycle};
    StatusList& list = entry.status.state == ControllerState::kDriving && !monitor_.is_silent(node) ? current : silent;
    list.insert(std::ranges::upper_bound(list, entry.cycle, {}, &DatedStatus::cycle), entry);
  }
  // The bridges of a unit without controllers hold, so its last values are the best estimate.
  const StatusList& statuses = current.empty() ? silent : current;
  JointUnit summary{
      .measurement = {.voltage_pu = compute_median(statuses, &Sample::voltage_pu),
                      .active_power_pu = compute_median(statuses, &Sample::active_power_pu),
                      .reactive_power_pu = compute_median(statuses, &Sample::reactive_power_pu),
                      .breaker_closed = compute_median(statuses, &Sample::breaker_closed) < 0.5 ? 0.0 : 1.0}};
  if (current.empty()) return summary;
  status_cycle = current[current.size() / 2].cycle;
  std::size_t limited_count = 0;
  for (const auto& [status, cycle] : current) {
    if (status.setpoint.version >= summary.setpoint.version) summary.setpoint = status.setpoint;
    limited_count += status.is_limited;
  }
  summary.is_limited = 2 * limited_count >= current.size();
  return summary;
}

}  // namespace peerex
