#pragma once

#include <vector>

#include "config/scenario.h"
#include "core/random.h"
#include "simulator/timeline/event_timeline.h"

namespace peerex {

/// Generates the setpoint requests of [operators]: Poisson arrivals, units chosen by Zipf's law, and values that walk
/// up or down by step_pu from the unit's last valid request.
class OperatorTraffic {
 public:
  struct Request {
    /// A setpoint event without a gateway or a request id.
    Event event;
    int client_index = 0;
  };

  /// `scenario` outlives the generator.
  explicit OperatorTraffic(const Scenario& scenario);

  /// kNever if the scenario has no operators.
  [[nodiscard]] TimeNs get_next_time_ns() const { return next_time_ns_; }
  [[nodiscard]] Request generate_request();

  /// Continues the unit's walk from a value that someone else requested, unless that value is invalid.
  void follow_setpoint(UnitId unit, ControlMode mode, double value_pu);

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(random_, next_time_ns_);
    archive.transfer_fixed(setpoints_);
    archive.require(next_time_ns_ == kNever || !cumulative_weights_.empty(), "the scenario has no operators");
  }

 private:
  void draw_next_time();

  const Scenario& scenario_;
  Random random_;
  TimeNs next_time_ns_ = 0;
  std::vector<double> cumulative_weights_;
  std::vector<Setpoint> setpoints_;
};

/// Passes on the timeline's next transition or the operators' next request, whichever is earlier. At one instant the
/// transition comes first.
void apply_next_event(EventTimeline& timeline, OperatorTraffic& operators, auto apply_transition, auto send_request) {
  if (timeline.get_next_time_ns() <= operators.get_next_time_ns()) return timeline.apply_next(apply_transition);
  const OperatorTraffic::Request request = operators.generate_request();
  send_request(request.event, request.client_index);
}

}  // namespace peerex
