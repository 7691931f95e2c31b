#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "network/hop_event.h"

namespace peerex {

/// Joins the HopEvents of both LANs, and keeps the worst samples, commands and peer states that neither LAN delivered
/// to a subscriber within the deadline. It does not know which of them the subscriber was owed; the checker does.
/// Its size does not depend on the length of the run.
class ControlTracer {
 public:
  /// The arguments outlive the tracer, and neither LAN advances during any of its functions.
  ControlTracer(const PlantConfig& plant, const FlowTable& flows, std::array<Lan*, kLanCount> lans);

  /// Takes the LANs' events, and joins those of the messages that have left both. O(1) if there are none.
  void collect_events();
  [[nodiscard]] bool has_traces() const { return !failures_.empty(); }
  /// Returns an array of traces in the format of `worst_control_messages` (docs/network.md): late messages by
  /// descending latency, and then lost ones in time order.
  [[nodiscard]] nlohmann::json make_traces() const;

  template <typename Archive>
  void serialize(Archive& archive);

 private:
  using LanEvents = std::array<std::span<const HopEvent>, kLanCount>;

  /// A message that was late or lost for one subscriber.
  struct Failure {
    /// Of the first copy; kNever if both were lost.
    TimeNs latency_ns = 0;
    TimeNs publish_time_ns = 0;
    FlowId flow = 0;
    NodeId receiver = kNoNode;
    std::array<std::vector<HopEvent>, kLanCount> events;

    /// Lower is worse.
    [[nodiscard]] auto get_rank() const { return std::tuple(-latency_ns, publish_time_ns, flow, receiver); }
  };

  /// Messages of the start-up are not owed, so they compete only with each other.
  struct Group {
    bool is_lost = false;
    bool is_start_up = false;

    auto operator<=>(const Group&) const = default;
  };

  void join_messages(LanEvents events);
  /// `events` are all those of one message, which `event` identifies.
  void add_message(const HopEvent& event, const LanEvents& events);
  [[nodiscard]] nlohmann::json describe_failure(const Failure& failure) const;

  const PlantConfig& plant_;
  const FlowTable& flows_;
  std::array<Lan*, kLanCount> lans_;
  /// Indexed by LanStreamId.
  std::vector<FlowId> stream_flows_;
  std::array<std::vector<HopEvent>, kLanCount> pending_events_;
  /// The worst failure of each flow.
  std::map<Group, std::map<FlowId, Failure>> failures_;
};

}  // namespace peerex
