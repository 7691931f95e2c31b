#include "network/lan.h"

#include <deque>
#include <mutex>

#include "network/lan_stage.h"

namespace peerex {

struct Lan::State {
  State(const PlantConfig& plant, const FlowTable& flows, LanId lan, std::uint64_t seed)
      : shared(plant, flows, lan, seed) {}

  SharedLanState shared;
  std::deque<LanStage> stages;
  LanCondition condition;
  /// Both stages call a link's tap.
  std::mutex tap_mutex;
};

Lan::Lan(const PlantConfig& plant, const FlowTable& flows, LanId lan, std::uint64_t seed)
    : state_(std::make_unique<State>(plant, flows, lan, seed)) {
  state_->stages.emplace_back(state_->shared, kPortDirections, -kNever);
}

Lan::~Lan() = default;

void Lan::split_stages() {
  const TimeNs now_ns = get_up_stage().get_time_ns();
  state_->stages.clear();
  for (const PortDirection& direction : kPortDirections)
    state_->stages.emplace_back(state_->shared, std::span(&direction, 1), now_ns);
}

LanStage& Lan::get_up_stage() { return state_->stages.front(); }

LanStage& Lan::get_down_stage() { return state_->stages.back(); }

void Lan::send(std::span<const PacketDescriptor> packets) { get_up_stage().send(packets); }

void Lan::advance(TimeNs limit_ns, std::vector<Delivery>& deliveries) {
  LanStage& up_stage = get_up_stage();
  LanStage& down_stage = get_down_stage();
  if (&up_stage != &down_stage) {
    std::vector<DownboundFrame> frames;
    up_stage.advance_up(limit_ns, frames);
    down_stage.receive_frames(frames);
    down_stage.set_up_stage_state(up_stage.get_disturbance_end(),
                                  up_stage.find_oldest_publish_time(TrafficClass::kControl));
  }
  down_stage.advance(limit_ns, deliveries);
}

void Lan::set_active_events(std::span<const Event* const> events) {
  SharedLanState& shared = state_->shared;
  shared.schedule_monitor.observe_events(events, get_up_stage().get_time_ns());
  const LanCondition previous =
      std::exchange(state_->condition, resolve_lan_condition(shared.topology, shared.lan, events));
  shared.counters.set_down_ports(find_down_ports(shared.topology, state_->condition));
  for (LanStage& stage : state_->stages) stage.set_condition(state_->condition, previous);
}

TimeNs Lan::find_oldest_publish_time(TrafficClass traffic_class) const {
  TimeNs oldest_ns = kNever;
  for (const LanStage& stage : state_->stages)
    oldest_ns = std::min(oldest_ns, stage.find_oldest_publish_time(traffic_class));
  return oldest_ns;
}

void Lan::set_link_tap(DeviceId device, const LinkTap& tap) {
  std::function<void(const Delivery&)> port_tap;
  if (tap) {
    port_tap = [this, tap](const Delivery& delivery) {
      const std::scoped_lock lock(state_->tap_mutex);
      tap(delivery, get_down_stage().get_sweep_start_ns());
    };
  }
  for (LanStage& stage : state_->stages) {
    stage.set_tap(get_up_port(device), port_tap);
    stage.set_tap(get_down_port(state_->shared.topology, device), port_tap);
  }
}

const LanCounters& Lan::get_counters() const { return state_->shared.counters; }

LanCounters& Lan::get_counters() { return state_->shared.counters; }

const ScheduleMonitor& Lan::get_schedule_monitor() const { return state_->shared.schedule_monitor; }

}  // namespace peerex
