#include "nodes/gateway/version_clock.h"

#include <functional>

#include "nodes/common/status.h"
#include "nodes/messages/setpoint_messages.h"

namespace peerex {
namespace {

constexpr StepIndex kSendPeriodCycles = 4;

}  // namespace

VersionClock::VersionClock(const BootContext& context, Participant& participant)
    : participant_(participant),
      layout_(context.plant.layout),
      peer_(get_peer_gateway(layout_, context.node)),
      has_peer_(peer_ != context.node),
      cycle_ns_(from_us(context.plant.timing.cycle_us)),
      max_transit_cycles_(get_round_trip_cycles(context.plant.timing) + 1) {}

bool VersionClock::is_simultaneous(const MessageInfo& info) const {
  return info.cycle <= participant_.get_cycle() && info.cycle >= participant_.get_cycle() - max_transit_cycles_;
}

void VersionClock::begin_step(const StepInput& input) {
  const std::optional<TimeNs> previous_time_ns = std::exchange(state_.local_time_ns, input.local_time_ns);
  if (state_.age_ns && previous_time_ns) {
    *state_.age_ns += input.step_interval_ns;
    state_.error_ns += input.local_time_ns - *previous_time_ns - input.step_interval_ns;
  } else {
    Reader<StatusMessage>(participant_).for_each([this](const StatusMessage&, const MessageInfo& info) {
      if (layout_.get_role(info.source) == NodeRole::kController && is_simultaneous(info)) state_.age_ns = 0;
    });
  }
  Reader<AlarmMessage>(participant_).for_each(std::bind_front(&VersionClock::receive_frame, this));
}

void VersionClock::receive_frame(const AlarmMessage& message, const MessageInfo& info) {
  if (message.kind != AlarmMessageKind::kVersionClock) return;
  const auto peer_error_ns = static_cast<TimeNs>(message.first_index);
  const auto peer_age_ns = static_cast<TimeNs>(message.end_index);
  state_.is_frame_requested |= peer_age_ns == 0 || round_to_cycles(peer_error_ns) != 0;
  if (peer_age_ns <= state_.age_ns.value_or(0) || !is_simultaneous(info)) return;
  // Equal clocks have equal errors, so the frame's transit time does not enter the result.
  state_.error_ns = peer_error_ns;
  state_.age_ns = state_.age_ns.value_or(0);
}

void VersionClock::send_frames() {
  if (!has_peer_ || participant_.get_step() % kSendPeriodCycles != 0) return;
  if (!std::exchange(state_.is_frame_requested, false) && state_.age_ns && round_to_cycles(state_.error_ns) == 0)
    return;
  Writer<AlarmMessage>(participant_)
      .write({static_cast<std::uint64_t>(state_.error_ns), static_cast<std::uint64_t>(state_.age_ns.value_or(0)),
              AlarmMessageKind::kVersionClock},
             {.destination = peer_});
}

std::optional<Cycle> VersionClock::get_cycle() const {
  if (!state_.age_ns) return std::nullopt;
  return participant_.get_cycle() - round_to_cycles(state_.error_ns);
}

}  // namespace peerex
