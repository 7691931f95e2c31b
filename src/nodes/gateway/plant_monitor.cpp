#include "nodes/gateway/plant_monitor.h"

namespace peerex {
namespace {

/// A longer pause or silence could hide a setpoint that has been acknowledged for 5 cycles.
constexpr std::int64_t kMaxUnnoticedCycles = 3;
/// Statuses have random phases, so a gap in which this many are expected does not occur by chance.
constexpr std::int64_t kMinMissedStatusCount = 20;
constexpr StepIndex kLinkCheckPeriodCycles = 10;

}  // namespace

PlantMonitor::PlantMonitor(const BootContext& context, NodeCore& core)
    : layout_(context.plant.layout),
      node_(context.node),
      core_(core),
      max_silence_cycles_(
          std::max(kMaxUnnoticedCycles, kMinMissedStatusCount * kStatusPeriodCycles / layout_.get_node_count())),
      statuses_(core.get_participant(), layout_),
      arrival_times_(layout_.get_node_count()),
      versions_(context, core.get_participant()),
      alarms_(context, core),
      links_(context),
      is_silent_(layout_.get_node_count()) {}

void PlantMonitor::step(std::int64_t now, std::span<const StorageCompletion> completions) {
  // The frames that follow an interruption may have been queued during it.
  if (now - std::exchange(now_, now) > kMaxUnnoticedCycles || now - last_arrival_time_ > max_silence_cycles_) {
    if (std::exchange(interruption_time_, now) != now - 1) ++view_revision_;
  }
  if (versions_.step(now)) ++view_revision_;
  statuses_.update_cache();
  Reader<StatusMessage>(core_.get_participant()).for_each([this](const StatusMessage&, const MessageInfo& info) {
    receive_status(info);
  });
  alarms_.step(completions);
  if (core_.get_participant().get_step() % kLinkCheckPeriodCycles == 0) check_links();
}

void PlantMonitor::receive_status(const MessageInfo& info) {
  arrival_times_[info.source] = last_arrival_time_ = now_;
  if (info.tail.size() != sizeof(ControllerStatus) || layout_.get_role(info.source) != NodeRole::kController) return;
  const std::uint64_t version = load_value<ControllerStatus>(info.tail.data()).setpoint.version;
  if (versions_.add_status(layout_.get_unit(info.source), version)) ++view_revision_;
}

void PlantMonitor::check_links() {
  // Just after an interruption, the nodes that have not been heard yet are not silent.
  if (now_ - interruption_time_ < kStaleStatusCycles && interruption_time_ != 0) return;
  for (std::size_t node = 0; node < is_silent_.size(); ++node)
    is_silent_[node] = node != node_ && now_ - arrival_times_[node] > kStaleStatusCycles;
  links_.update_alarms(alarms_, is_silent_, core_);
}

PlantView PlantMonitor::get_plant_view() const {
  std::vector<ReceivedStatus> statuses;
  for (std::size_t node = 0; node < arrival_times_.size(); ++node) {
    const NodeStatus* const status = statuses_.find_status(static_cast<NodeId>(node));
    const bool is_superseded = status != nullptr && layout_.get_role(node) == NodeRole::kController &&
                               versions_.is_superseded(layout_.get_unit(node), *status);
    statuses.push_back(
        {status, now_ - arrival_times_[node], arrival_times_[node] <= interruption_time_ || is_superseded});
  }
  PlantView view = build_plant_view(layout_, statuses);
  view.nodes[node_] = {.age_cycles = 0, .uptime_cycles = core_.get_participant().get_step()};
  view.is_interrupted = now_ - interruption_time_ <= kStatusPeriodCycles;
  for (std::size_t node = 0; node < view.nodes.size(); ++node)
    view.nodes[node].alarms = alarms_.get_alarms(node).active_events;
  return view;
}

}  // namespace peerex
