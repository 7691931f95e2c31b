#include "simulator/timeline/operator_traffic.h"

#include <algorithm>

#include "control/regulator.h"
#include "core/portable_math.h"

namespace peerex {

OperatorTraffic::OperatorTraffic(const Scenario& scenario)
    : scenario_(scenario), random_(derive_seed(scenario.seed, "operators")) {
  double total_weight = 0;
  for (std::size_t rank = 1; rank <= scenario.operators.units.size(); ++rank) {
    total_weight += compute_power(static_cast<double>(rank), -scenario.operators.zipf_exponent);
    cumulative_weights_.push_back(total_weight);
  }
  for (const UnitConfig& unit : scenario.plant.units) setpoints_.push_back({.value_pu = unit.generator.setpoint_pu});
  draw_next_time();
}

std::optional<OperatorTraffic::Request> OperatorTraffic::generate_request() {
  finish_foreign_requests(next_time_ns_);
  const OperatorsConfig& config = scenario_.operators;
  const auto rank = std::ranges::lower_bound(cumulative_weights_, random_.draw_real(0, cumulative_weights_.back()));
  const UnitId unit = config.units[rank - cumulative_weights_.begin()];
  Setpoint& own = setpoints_[unit];
  const double step_pu = (random_.draw_integer(0, 1) ? 1 : -1) * config.step_pu;
  // A joint mode's value is the target of the whole station, which a unit's clients only repeat.
  if (!is_joint(own.mode) && is_valid_setpoint(scenario_.plant.units[unit].regulator, own.mode, own.value_pu + step_pu))
    own.value_pu += step_pu;
  const Setpoint& setpoint = is_joint(own.mode) ? station_target_ : own;

  Request request{{.type = EventType::kSetpoint,
                   .start_ns = next_time_ns_,
                   .target = unit,
                   .value_pu = setpoint.value_pu,
                   .control_mode = setpoint.mode},
                  static_cast<int>(random_.draw_integer(0, config.client_count - 1))};
  draw_next_time();
  const bool may_undo = std::ranges::any_of(foreign_requests_, [&](const auto& entry) {
    const ForeignRequest& foreign = entry.second;
    if (is_joint(foreign.setpoint.mode) && is_joint(setpoint.mode))
      return !have_equal_content(foreign.setpoint, setpoint);
    return foreign.unit == unit && foreign.setpoint.mode != setpoint.mode;
  });
  return may_undo ? std::nullopt : std::optional(request);
}

void OperatorTraffic::follow_setpoint(UnitId unit, const Setpoint& setpoint) {
  // A unit in joint control also follows a target beyond its own limits.
  const bool is_followed_target = is_joint(setpoint.mode) && setpoint.version != 0;
  if (!is_followed_target &&
      !is_valid_setpoint(scenario_.plant.units[unit].regulator, setpoint.mode, setpoint.value_pu))
    return;
  if (setpoint.version != 0 && setpoint.version <= setpoints_[unit].version) return;
  setpoints_[unit] = setpoint;
  raise_station_target(station_target_, setpoint);
}

void OperatorTraffic::add_foreign_request(const Event& event, const ClientRequest& request) {
  if (next_time_ns_ == kNever || request.kind == AttemptKind::kRead || is_notice(request.kind)) return;
  finish_foreign_requests(event.start_ns);
  Setpoint& own = setpoints_[request.unit];
  // The scenario's own step of a value belongs to the walk, like those of the generated requests.
  const bool is_step = event.retry_policy == RetryPolicy::kListed && !may_be_retry(request.kind) &&
                       request.mode == own.mode && !is_station_mode(request.mode);
  if (!is_step) {
    foreign_requests_[request.attempt_id] = {request.unit,
                                             {.value_pu = request.value_pu, .mode = request.mode},
                                             event.start_ns + kReplyTimeoutCycles * get_cycle_ns()};
  } else if (is_valid_setpoint(scenario_.plant.units[request.unit].regulator, request.mode, request.value_pu)) {
    own.value_pu = request.value_pu;
  }
}

void OperatorTraffic::add_reply(const ClientReply& reply, TimeNs time_ns) {
  const auto entry = foreign_requests_.find(reply.attempt_id);
  const TimeNs end_ns = time_ns + kReplyDelayCycles * get_cycle_ns();
  if (entry == foreign_requests_.end() || end_ns > entry->second.end_ns) return;
  ForeignRequest& foreign = entry->second;
  foreign.setpoint.version = reply.version;
  foreign.end_ns = end_ns;
  foreign.has_reply = true;
}

bool OperatorTraffic::is_awaiting_reply(TimeNs now_ns) const {
  return std::ranges::any_of(
      foreign_requests_, [&](const auto& entry) { return !entry.second.has_reply && entry.second.end_ns > now_ns; });
}

void OperatorTraffic::finish_foreign_requests(TimeNs time_ns) {
  std::erase_if(foreign_requests_, [&](const auto& entry) {
    const ForeignRequest& foreign = entry.second;
    if (foreign.end_ns > time_ns) return false;
    if (foreign.setpoint.version != 0) follow_setpoint(foreign.unit, foreign.setpoint);
    return true;
  });
}

void OperatorTraffic::draw_next_time() {
  const double interval_ms = -1e3 * compute_logarithm(1 - random_.draw_real()) / scenario_.operators.rate_per_s;
  // A rate of 0 gives infinity or NaN.
  next_time_ns_ = interval_ms < to_ms(kNever) ? next_time_ns_ + from_ms(interval_ms) : kNever;
}

}  // namespace peerex
