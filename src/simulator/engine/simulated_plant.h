#pragma once

#include <atomic>
#include <vector>

#include "network/control_forecast.h"
#include "physics/transducer.h"
#include "simulator/engine/inbox.h"
#include "simulator/engine/node_timer.h"
#include "simulator/engine/physics_coupling.h"
#include "simulator/timeline/delivery_tracker.h"
#include "simulator/timeline/node_condition.h"
#include "simulator/timeline/step_evidence.h"

namespace peerex {

class NodeGroup;

/// A control flow that keeps its period refills a policer's and a shaper's burst of two frames within this many
/// periods.
inline constexpr int kControlRefillPeriodCount = static_cast<int>(2 * 2 / (kControlRateFactor - 1));

/// The hardware around one node's program. What every step needs comes first.
struct alignas(64) SimulatedNode {
  SimulatedNode(const Scenario& scenario, NodeId node);

  NodeRole role;
  std::uint8_t role_index;
  UnitId unit;
  /// False implies that `condition` has its default value.
  bool has_fault = false;
  bool manual_trigger = false;
  bool is_firing_cancelled = false;
  NodeGroup* group = nullptr;
  TimeNs clock_offset_ns;
  NodeTimer timer;
  Inbox inbox;
  /// Only a sensor uses it.
  Transducer transducer;
  NodeCondition condition;
  std::vector<ClientRequest> client_requests;
  /// When client_requests was last empty.
  TimeNs first_request_ns = 0;
  /// During a disturbance, a meter may hold or drop the control frames that the node publishes before this time.
  TimeNs regular_start_ns = -kNever;

  /// The node may exceed its control flows' rates until end_ns.
  void suspend_predictions(TimeNs end_ns, TimeNs cycle_ns) {
    regular_start_ns =
        std::max(regular_start_ns, end_ns + 2 * cycle_ns + kControlRefillPeriodCount * timer.get_slot_interval_ns());
  }

  /// The EventInjector sets `condition` and has_fault again.
  template <typename Archive>
  void serialize(Archive& archive) {
    archive(manual_trigger, is_firing_cancelled, timer, inbox, transducer, client_requests, first_request_ns,
            regular_start_ns);
  }
};

/// The state that the simulator's threads share. Time advances in segments, between which events are applied. During a
/// segment each LAN, the physics and each node belongs to one thread, but see UnitContext. Everything else is constant.
struct SimulatedPlant {
  /// The references outlive the plant.
  SimulatedPlant(const Scenario& plant_scenario, const FlowTable& flow_table, HistoryWriter& history_writer,
                 std::span<const Setpoint> initial_setpoints);

  /// `unit` is ignored for gateways and archives.
  [[nodiscard]] std::span<SimulatedNode> get_nodes(NodeRole role, UnitId unit);
  /// The LANs stay this close to what each worker has seen of them, which bounds the lifetime of packets.
  [[nodiscard]] TimeNs get_max_network_lead_ns() const { return 2 * cycle_ns; }
  /// A worker checks its predictions at most this long after it could have.
  [[nodiscard]] TimeNs get_max_resolution_lag_ns() const { return 2 * cycle_ns; }

  /// Adds a delivery to the inbox of one of its receivers. The node latches no step before now_ns.
  void queue_delivery(SimulatedNode& node, const Delivery& delivery, LanId lan, TimeNs now_ns) const {
    const bool is_stopped = node.timer.is_stopped();
    if (is_stopped && node.condition.is_crashed && delivery.arrival_time_ns < segment_end_ns) return;
    const bool outlives_packet =
        delivery.is_transient || is_stopped || delivery.arrival_time_ns > now_ns + get_max_network_lead_ns();
    node.inbox.add_delivery(delivery, lan, outlives_packet);
    if (is_stopped && !node.condition.is_crashed) node.inbox.discard_overflow(now_ns);
  }
  /// Writes the rows of a step and passes its firing to the physics.
  [[gnu::always_inline]] void apply_rows(const StepRows& rows) {
    const SimulatedNode& node = nodes[rows.node];
    const TimeNs nominal_release_ns = rows.release_ns + node.clock_offset_ns;
    if (rows.firing != nullptr) physics.add_firing(node.unit, node.role_index, rows.release_ns, *rows.firing);
    rows.write_rows(history, nominal_release_ns >= 0 && nominal_release_ns < end_ns);
    if (!rows.notifications.empty()) report_notifications(rows.node, rows.notifications);
  }
  void report_notifications(NodeId node, std::span<const StepRows::Notification> notifications) const;

  /// Omits the LANs and the physics. The end of the run is that of the scenario.
  template <typename Archive>
  void serialize(Archive& archive) {
    TimeNs first_paired_ns = pairing_start_ns;
    archive(prediction_end_ns, first_paired_ns, pairing_end_ns, last_babble_ns);
    pairing_start_ns = first_paired_ns;
    archive.transfer_fixed(nodes, trackers);
  }

  const Scenario& scenario;
  const FlowTable& flows;
  HistoryWriter& history;
  TimeNs cycle_ns;
  TimeNs background_poll_ns;
  TimeNs start_ns;
  TimeNs end_ns;
  /// The current segment runs the steps that latch before this time, and the LANs up to it.
  TimeNs segment_end_ns;
  /// See compute_control_window_ns().
  TimeNs control_window_ns;
  /// The bound that holds until prediction_end_ns, if it is a DisturbanceBound; otherwise kNever.
  TimeNs disturbed_bound_ns = kNever;
  /// A delay bound holds, and no event begins or ends, from the start of the segment until this time.
  TimeNs prediction_end_ns = -kNever;
  /// Steps that latch from this time on may wait for their successors. Any worker may set it to kNever.
  std::atomic<TimeNs> pairing_start_ns = kNever;
  /// They wait only for a successor that latches before this time.
  TimeNs pairing_end_ns = -kNever;
  /// The start of the last segment in which a node babbled control frames.
  TimeNs last_babble_ns = -kNever;
  NodeId first_service_node;
  std::array<Lan, kLanCount> lans;
  std::array<ControlForecast, kLanCount> forecasts;
  std::vector<SimulatedNode> nodes;
  std::vector<DeliveryTracker> trackers;
  std::vector<Topic> flow_topics;
  /// As in SimulationOptions.
  std::function<void(NodeId, const RecordObservation&)> on_record_observation;
  std::function<void(NodeId, const ClientRequest&)> on_client_request;
  std::function<void(const ClientReply&)> on_client_reply;
  std::function<void(NodeId)> on_disk_loss;
  PhysicsCoupling physics;
};

}  // namespace peerex
