#pragma once

#include <map>
#include <optional>
#include <vector>

#include "config/scenario.h"
#include "core/random.h"
#include "simulator/timeline/event_timeline.h"

namespace peerex {

/// Generates the setpoint requests of [operators]: Poisson arrivals, units chosen by Zipf's law, and values that walk
/// up or down by step_pu from the unit's last setpoint.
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
  /// Returns nullopt if the request could undo another client's change of the mode or of the station's target.
  [[nodiscard]] std::optional<Request> generate_request();

  /// Continues the unit's walk from a setpoint that it has had, unless that is invalid or older than one before.
  void follow_setpoint(UnitId unit, const Setpoint& setpoint);
  /// Takes another client's `request`, which `event` has caused. The walk follows it once its reply shows a write.
  void add_foreign_request(const Event& event, const ClientRequest& request);
  /// While is_awaiting_reply(), call it within kReplyDelayCycles after each reply of a gateway.
  void add_reply(const ClientReply& reply, TimeNs time_ns);
  [[nodiscard]] bool is_awaiting_reply(TimeNs now_ns) const;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(random_, next_time_ns_, station_target_, foreign_requests_);
    archive.transfer_fixed(setpoints_);
    archive.require(next_time_ns_ == kNever || !cumulative_weights_.empty(), "the scenario has no operators");
  }

 private:
  /// A reply counts this much later, so that the traffic does not depend on when the simulator learns of it.
  static constexpr Cycle kReplyDelayCycles = 4;
  /// A gateway that has not replied by then has crashed or been paused, and writes nothing more.
  static constexpr Cycle kReplyTimeoutCycles = 1000;

  struct ForeignRequest {
    UnitId unit = 0;
    /// Its version is 0 unless a reply has shown a write.
    Setpoint setpoint;
    /// When its reply counts, or its timeout.
    TimeNs end_ns = 0;
    bool has_reply = false;
  };

  void draw_next_time();
  /// Follows and removes the foreign requests that have ended by `time_ns`.
  void finish_foreign_requests(TimeNs time_ns);
  [[nodiscard]] TimeNs get_cycle_ns() const { return from_us(scenario_.plant.timing.cycle_us); }

  const Scenario& scenario_;
  Random random_;
  TimeNs next_time_ns_ = 0;
  std::vector<double> cumulative_weights_;
  /// By UnitId. The version is that of the last setpoint that the walk has followed.
  std::vector<Setpoint> setpoints_;
  Setpoint station_target_;
  /// By attempt id.
  std::map<std::uint64_t, ForeignRequest> foreign_requests_;
};

/// Passes on the timeline's next transition or the operators' next request, whichever is earlier. At one instant the
/// transition comes first.
void apply_next_event(EventTimeline& timeline, OperatorTraffic& operators, auto apply_transition, auto send_request) {
  if (timeline.get_next_time_ns() <= operators.get_next_time_ns()) return timeline.apply_next(apply_transition);
  if (const auto request = operators.generate_request()) send_request(request->event, request->client_index);
}

}  // namespace peerex
