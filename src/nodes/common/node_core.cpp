#include "nodes/common/node_core.h"

#include "core/error.h"
#include "core/random.h"

namespace peerex {
namespace {

static_assert(kMaxControlFramesPerStep + kMaxBackgroundFramesPerStep <= Participant::kMaxFramesPerStep);

constexpr int kMinStatusIntervalCycles = 10;

/// Every alarm about every node that the observer can hear, and path_down for each LAN.
std::size_t get_alarm_capacity(const Layout& layout, NodeId node) {
  const int subject_count = layout.get_unit(node) == kNoUnit
                                ? layout.get_node_count()
                                : layout.get_nodes_per_unit() + layout.gateway_count + layout.archive_count;
  return subject_count * (get_enum_names(Alarm{}).size() + kLanCount - 1);
}

}  // namespace

NodeCore::NodeCore(const BootContext& context)
    : alarms_(context.node, get_alarm_capacity(context.plant.layout, context.node)),
      status_step_(kMinStatusIntervalCycles +
                   Random(derive_seed(context.incarnation, "status")).draw_integer(0, kStatusPeriodCycles - 1)),
      participant_({context.plant, context.flows, context.node, context.incarnation, alarms_}),
      periodic_status_step_(status_step_) {}

void NodeCore::set_status_detail(ByteView detail) {
  check_invariant(detail.size() <= kMaxStatusDetailBytes, "the status detail has at most kMaxStatusDetailBytes");
  status_detail_.assign(detail.begin(), detail.end());
}

void NodeCore::request_status() {
  status_step_ =
      std::min(status_step_, std::max(participant_.get_step() + 1, last_status_step_ + kMinStatusIntervalCycles));
}

void NodeCore::publish_status() {
  const StepIndex step = participant_.get_step();
  StatusMessage message{.uptime_cycles = step};
  std::array<std::byte, kMaxStatusTailBytes> tail;
  std::byte* tail_end = tail.data();
  for (const AlarmSet::Entry& entry : alarms_.get_entries()) {
    if (entry.state.active == 0 || ++message.active_alarm_count > kMaxStatusAlarms) continue;
    const ActiveAlarm alarm{entry.state.subject, entry.state.alarm, entry.state.lan};
    tail_end = std::ranges::copy(get_bytes(alarm), tail_end).out;
    ++message.listed_alarm_count;
  }
  tail_end = std::copy(status_detail_.begin(), status_detail_.end(), tail_end);
  if (!Writer<StatusMessage>(participant_).write_with_tail(message, {tail.data(), tail_end})) return;

  // The period keeps its random phase, so a plant-wide alarm does not synchronise the nodes.
  if (step >= periodic_status_step_) periodic_status_step_ += kStatusPeriodCycles;
  status_step_ = periodic_status_step_;
  last_status_step_ = step;
}

}  // namespace peerex
