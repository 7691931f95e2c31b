#include "nodes/gateway/plant_monitor.h"

#include "config/unit_ids.h"

namespace peerex {
namespace {

/// A longer pause or silence could hide a setpoint that has been acknowledged for 5 cycles.
constexpr std::int64_t kMaxUnnoticedCycles = 3;
/// Statuses have random phases, so a gap in which this many are expected does not occur by chance.
constexpr std::int64_t kMinMissedStatusCount = 20;
constexpr StepIndex kLinkCheckPeriodCycles = 10;
/// Exceeds the transit time of a status. A sender whose cycle differs by no more confirms the gateway's clock.
constexpr Cycle kMaxClockDifferenceCycles = 16;
/// After an interruption, every reachable node has been discovered and has sent a status within this time.
constexpr std::int64_t kStatusWaitCycles = std::int64_t{2} * kStatusPeriodCycles;

}  // namespace

PlantMonitor::PlantMonitor(const BootContext& context, NodeCore& core)
    : layout_(context.plant.layout),
      node_(context.node),
      core_(core),
      max_silence_cycles_(
          std::max(kMaxUnnoticedCycles, kMinMissedStatusCount * kStatusPeriodCycles / layout_.get_node_count())),
      statuses_(core.get_participant(), layout_),
      arrival_times_(layout_.get_node_count()),
      publication_times_(layout_.get_node_count()),
      driven_versions_(layout_.unit_count),
      versions_(context, core.get_participant()),
      alarms_(context, core),
      links_(context),
      is_silent_(layout_.get_node_count()) {}

void PlantMonitor::step(std::int64_t now, std::span<const StorageCompletion> completions, bool has_disk_error) {
  // The frames that follow an interruption may have been queued during it.
  if (now - std::exchange(now_, now) > kMaxUnnoticedCycles || now - last_arrival_time_ > max_silence_cycles_) {
    if (std::exchange(interruption_time_, now) != now - 1) ++view_revision_;
    alarms_.begin_catch_up();
  }
  if (!clock_offset_) clock_offset_ = core_.get_participant().get_cycle() - now;
  if (versions_.step(now)) ++view_revision_;
  statuses_.update_cache();
  Reader<StatusMessage>(core_.get_participant())
      .for_each([this](const StatusMessage& message, const MessageInfo& info) { receive_status(message, info); });
  alarms_.step(completions, has_disk_error);
  if (core_.get_participant().get_step() % kLinkCheckPeriodCycles == 0) check_links();
}

void PlantMonitor::receive_status(const StatusMessage& message, const MessageInfo& info) {
  arrival_times_[info.source] = last_arrival_time_ = now_;
  const std::int64_t publication_time = find_publication_time(info, message.clock_lead_cycles);
  const NodeStatus* const cached_status = statuses_.find_status(info.source);
  if (cached_status != nullptr && cached_status->cycle == info.cycle)
    publication_times_[info.source] = publication_time;
  if (info.tail.size() < sizeof(ControllerStatus) || layout_.get_role(info.source) != NodeRole::kController) return;
  const auto status = load_value<ControllerStatus>(info.tail.data());
  const std::uint64_t version = status.setpoint.version;
  if (info.tail.size() == sizeof(ControllerStatusDetail))
    add_station_target(load_value<ControllerStatusDetail>(info.tail.data()).station_target);
  if (versions_.add_status(info.source, version)) ++view_revision_;
  if (status.state != ControllerState::kDriving) return;
  DrivenVersion& driven = driven_versions_[layout_.get_unit(info.source)];
  // A driving controller has every acknowledged version, so one that it lacks for a whole lifespan has been dropped.
  if (version >= driven.version || publication_time > driven.time + kSetpointLifespanCycles)
    driven = {version, std::max(driven.time, publication_time)};
}

void PlantMonitor::add_station_target(const Setpoint& setpoint) {
  const bool is_new_content = !have_equal_content(station_target_, setpoint);
  if (raise_station_target(station_target_, setpoint) && is_new_content) ++view_revision_;
}

std::int64_t PlantMonitor::find_station_target_time() const {
  std::int64_t time = now_;
  for (const UnitId unit : get_unit_ids(layout_)) {
    std::array<std::int64_t, kControllersPerUnit> times{};
    for (int index = 0; index < int{kControllersPerUnit}; ++index) {
      const NodeId node = layout_.get_node(NodeRole::kController, unit, index);
      times[index] = std::min(arrival_times_[node], publication_times_[node] + kMaxUnnoticedCycles);
    }
    // Three controllers have an acknowledged setpoint, and so one of any two.
    std::ranges::sort(times, std::greater());
    time = std::min(time, times[1]);
  }
  return time;
}

std::int64_t PlantMonitor::find_publication_time(const MessageInfo& info, Cycle clock_lead_cycles) {
  const Cycle cycle = core_.get_participant().get_cycle();
  if (layout_.get_role(info.source) == NodeRole::kController) {
    if (info.cycle >= cycle - kMaxClockDifferenceCycles && info.cycle <= cycle + kMaxClockDifferenceCycles) {
      clock_offset_ = cycle - now_;
      clock_agreement_time_ = now_;
      measured_offsets_.clear();
    }
    is_measuring_offset_ = now_ - clock_agreement_time_ > kStatusWaitCycles;
    if (is_measuring_offset_) versions_.request_poll(info.source);
  }
  return std::min(now_, info.cycle - clock_lead_cycles - *clock_offset_);
}

void PlantMonitor::add_reply(NodeId controller, Cycle cycle, const SetpointReply& reply) {
  if (versions_.add_reply(controller, cycle, reply)) ++view_revision_;
  // A controller can discard a setpoint that the bridges have not witnessed.
  if (reply.is_driving != 0 && reply.witnessed_version == reply.setpoint.version) add_station_target(reply.setpoint);
  if (!is_measuring_offset_) return;
  // The reply was published after its poll, whatever delayed either of them.
  measured_offsets_[controller] = cycle - reply.poll_number;
  std::vector<Cycle> offsets;
  offsets.reserve(measured_offsets_.size());
  for (const auto& [node, offset] : measured_offsets_) offsets.push_back(offset);
  const auto median = offsets.begin() + std::ssize(offsets) / 2;
  std::ranges::nth_element(offsets, median);
  clock_offset_ = *median;
}

void PlantMonitor::check_links() {
  // Just after an interruption, the nodes that have not been heard yet are not silent.
  if (now_ - interruption_time_ < kStaleStatusCycles && interruption_time_ != 0) return;
  for (std::size_t node = 0; node < is_silent_.size(); ++node) is_silent_[node] = node != node_ && is_silent(node);
  links_.update_alarms(alarms_, is_silent_, core_);
}

bool PlantMonitor::has_status_since_interruption(NodeId node) const {
  // An ordinary transit time is ignored, so that the first new status after an interruption counts.
  return std::min(arrival_times_[node], publication_times_[node] + kMaxUnnoticedCycles) > interruption_time_;
}

bool PlantMonitor::is_status_awaited(NodeId node) const {
  return node != node_ && !has_status_since_interruption(node) && now_ - interruption_time_ <= kStatusWaitCycles;
}

bool PlantMonitor::is_fetching_alarms(const PlantView& view, NodeId node) const {
  return !view.nodes[node].is_silent() && !alarms_.has_caught_up_state(node);
}

bool PlantMonitor::is_setpoint_uncertain(const PlantView& view, UnitId unit) const {
  const UnitView& unit_view = view.units[unit];
  const ControllerStatus status = unit_view.summary.status.value_or(ControllerStatus{});
  if (status.setpoint.version < driven_versions_[unit].version) return true;
  // One controller can lack an acknowledged setpoint, and then does not drive. One without any confirms nothing.
  const auto is_current = [&](const auto& controller) {
    return !view.nodes[controller.node].is_stale() && has_setpoint(controller);
  };
  return status.state != ControllerState::kDriving && std::ranges::count_if(unit_view.controllers, is_current) < 2;
}

bool PlantMonitor::is_unit_incomplete(const PlantView& view, UnitId unit) const {
  const NodeId first_node = layout_.get_node(NodeRole::kController, unit, 0);
  for (int index = 0; index < layout_.get_nodes_per_unit(); ++index) {
    if (is_status_awaited(first_node + index)) return true;
  }
  // The alarms of any one sensor show whether the unit has tripped.
  bool is_fetching = false;
  for (const RoleView<Sample>& sensor : view.units[unit].sensors) {
    if (view.nodes[sensor.node].is_silent()) continue;
    is_fetching = is_fetching_alarms(view, sensor.node);
    if (!is_fetching) break;
  }
  return is_fetching;
}

PlantView PlantMonitor::get_plant_view() const {
  std::vector<ReceivedStatus> statuses;
  for (std::size_t node = 0; node < arrival_times_.size(); ++node) {
    const NodeStatus* const status = statuses_.find_status(static_cast<NodeId>(node));
    const bool is_superseded = status != nullptr && layout_.get_role(node) == NodeRole::kController &&
                               versions_.is_superseded(layout_.get_unit(node), *status);
    const std::int64_t publication_time = publication_times_[node];
    statuses.push_back({status, now_ - publication_time, !has_status_since_interruption(node) || is_superseded,
                        arrival_times_[node] - publication_time});
  }
  PlantView view = build_plant_view(layout_, statuses);
  view.nodes[node_] = {.age_cycles = 0, .uptime_cycles = core_.get_participant().get_step()};
  view.station_target = station_target_;
  view.highest_version = std::max(versions_.get_store().get_highest_version(), station_target_.version);
  view.is_interrupted = now_ - interruption_time_ <= kStatusPeriodCycles;
  for (std::size_t node = 0; node < view.nodes.size(); ++node) {
    view.nodes[node].alarms = alarms_.get_alarms(node).active_events;
    if (node == node_) continue;
    view.nodes[node].is_catching_up = is_status_awaited(node) || is_fetching_alarms(view, node);
    view.is_interrupted |=
        view.nodes[node].is_catching_up || (!view.nodes[node].is_silent() && !alarms_.has_caught_up_log(node));
    view.lacks_peer_log |= layout_.get_role(node) == NodeRole::kGateway && !alarms_.has_caught_up_log(node);
  }
  for (std::size_t unit = 0; unit < view.units.size(); ++unit) {
    view.units[unit].is_uncertain = is_setpoint_uncertain(view, unit) || is_unit_incomplete(view, unit);
  }
  return view;
}

}  // namespace peerex
