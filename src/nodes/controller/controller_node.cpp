#include "nodes/controller/controller_node.h"

#include <bit>
#include <cmath>
#include <limits>
#include <numeric>

#include "core/state_archive.h"
#include "nodes/controller/start_setpoint.h"
#include "nodes/messages/status_details.h"

namespace peerex {
namespace {

constexpr double kNan = std::numeric_limits<double>::quiet_NaN();
constexpr Measurement kNoMeasurement{kNan, kNan, kNan, kNan, kNan, kNan, kNan};

RegulatorSnapshot make_snapshot(Cycle cycle, const RegulatorState& state, double recomputed_command = 0) {
  RegulatorSnapshot snapshot{.cycle = cycle, .recomputed_command = static_cast<float>(recomputed_command)};
  static_assert(kRegulatorStateSize <= snapshot.components.size());
  std::ranges::transform(state, snapshot.components.begin(), [](double value) { return static_cast<float>(value); });
  return snapshot;
}

/// Version 0 is no operator's setpoint but the plant file's, which can have changed since the store was written.
PeerState select_boot_state(const SetpointStore& store, const UnitConfig& config, int controller_index) {
  StoreHeader header = store.get_header();
  if (header.setpoint && header.setpoint->version == 0)
    header.setpoint = Setpoint{.value_pu = config.generator.setpoint_pu};
  return make_boot_state(header, controller_index);
}

/// Returns whether the unit has adopted `setpoint`, which a driving `replica` has or had in the previous cycle. A
/// minority can discard its setpoint when it rejoins, whereas the station's target is never lowered.
bool is_adopted_by_unit(const Setpoint& setpoint, const Replica& replica, const ReplicaInput& input) {
  const auto has_setpoint = [&](const PeerState* peer) { return peer->target == setpoint; };
  return 1 + std::ranges::count_if(input.driving_peers, has_setpoint) >= kQuorumSize ||
         replica.get_witnessed_version() == setpoint.version;
}

/// Makes an adopted setpoint in a joint mode the station's target. Call it before the gateways' writes, so that the
/// header of a setpoint that replaces it has the target.
void store_adopted_target(const Replica& replica, const ReplicaInput& input, SetpointStore& store) {
  const auto add_if_adopted = [&](const Setpoint& setpoint) {
    if (is_joint(setpoint.mode) && is_adopted_by_unit(setpoint, replica, input)) [[unlikely]]
      store.add_station_target(setpoint);
  };
  if (store.get_setpoint()) add_if_adopted(*store.get_setpoint());
  add_if_adopted(replica.get_setpoint());
}

}  // namespace

ControllerNode::ControllerNode(const BootContext& context)
    : ControllerNode(context, context.plant.layout, context.plant.layout.get_unit(context.node)) {}

ControllerNode::ControllerNode(const BootContext& context, const Layout& layout, UnitId unit)
    : node_(context.node),
      controller_index_(layout.get_role_index(context.node)),
      // A pause that costs a step makes the interval two cycles, which the counter measures within 0.1%.
      max_step_interval_ns_(from_us(context.plant.timing.cycle_us * 1.998)),
      alarms_(context),
      sensors_(context.plant, context.node),
      store_(get_store_identity(context.plant, unit), context.disk, context.storage),
      replica_(Regulator(context.plant, unit, layout.get_node_name(context.node)), context.plant,
               select_boot_state(store_, context.plant.units[unit], layout.get_role_index(context.node))),
      stamps_(context.plant, context.node, store_.get_header().stamp),
      server_(context, core_, replica_, store_, stamps_),
      triggers_(context, core_),
      core_(context),
      early_states_(core_.get_participant(), layout.get_node(NodeRole::kController, unit, 0)) {}

void ControllerNode::step(const StepInput& input, std::span<const StorageCompletion> completions, StepOutput& output) {
  core_.begin_step(input, output);
  store_.handle_completions(completions);

  const std::optional<Witness> witness = read_witness(input.cycle - 1);
  ReplicaInput replica_input;
  replica_input.cycle = input.cycle;
  replica_input.witness = witness ? &*witness : nullptr;
  replica_input.own_mask = static_cast<std::uint8_t>(1U << controller_index_);
  const ReceivedStates peer_states = read_peer_states(input.cycle);
  replica_input.was_paused = input.step_interval_ns > max_step_interval_ns_;
  replica_input.driving_state_cycle = peer_states.driving_state_cycle;
  std::uint8_t peer_mask = classify_peers(peer_states, replica_input);
  replica_input.driving_peer_mask = peer_mask;

  const PeerState& state = replica_.get_state();
  const bool was_driving = state.is_driving();
  const bool is_joining = !was_driving || replica_input.was_paused;
  const auto& peers = replica_input.driving_peers.empty() ? replica_input.late_peers : replica_input.driving_peers;
  if (is_joining && !peers.empty()) sensors_.adopt_verdicts(select_reference_peer(peers));
  if (is_joining && replica_input.joining_peers.size() >= 2) sensors_.expect_unit_start();
  std::optional<SelectedMeasurement> selected = sensors_.read_measurement(core_);
  if (selected) {
    sensors_.apply_peer_votes(peers, input.cycle, *selected);
    replica_input.outvoted_sensor_mask = sensors_.find_outvoted_mask(replica_input.driving_peers, *selected);
    replica_input.measurement_code = replica_.get_codec().round_and_encode(selected->measurement);
  }
  const std::uint8_t sensor_mask = selected ? selected->sensor_mask : 0;
  replica_input.measurement = selected ? &selected->measurement : nullptr;
  replica_input.estimate = sensors_.find_estimate();
  replica_input.sensor_count = static_cast<std::uint8_t>(std::popcount(sensor_mask));
  replica_input.sample_count = selected ? selected->sample_count : 0;
  replica_input.excluded_sensor_mask = sensors_.get_excluded_mask();
  replica_input.has_old_samples = selected && selected->oldest_sample_cycle < input.cycle;
  replica_input.has_current_sample = selected && (!replica_input.has_old_samples || sensors_.has_sample(input.cycle));

  const bool is_in_joint_mode = is_joint(replica_.get_setpoint().mode);
  const Setpoint known_target = store_.get_header().station_target;
  if (is_in_joint_mode) [[unlikely]] {
    replica_input.order = orders_.read_order(core_.get_participant(), known_target);
    if (replica_input.order != nullptr) store_.add_station_target(replica_input.order->target);
  }

  stamps_.compare_stamps(core_.get_participant(), state, replica_input);
  replica_.begin_cycle(replica_input);
  if (state.is_driving()) store_adopted_target(replica_, replica_input, store_);
  server_.serve_frames();
  if (!have_equal_content(known_target, store_.get_header().station_target)) core_.request_status();
  if (replica_.update_durability(replica_input, store_.get_synced_version())) store_.mark_committed();
  const std::optional<RegulatorOutput> result = replica_.regulate(replica_input);
  if (is_in_joint_mode && result) [[unlikely]]
    limit_filter_.update(replica_.get_regulator().is_limited(result->limiter_mask, state.regulator));

  if (state.is_driving()) {
    Writer<Command>(core_.get_participant()).write({selected->oldest_sample_cycle, state.command, state.target});
    if (was_driving) peer_mask |= 1U << controller_index_;
  } else {
    core_.get_participant().write(kProbeTopic, {}, {}, {});
  }
  Writer<PeerStateMessage>(core_.get_participant()).write(encode_peer_state(state, input.cycle));

  const Measurement& measurement = selected ? selected->measurement : kNoMeasurement;
  output.controller = ControllerObservation{
      .cycle = input.cycle,
      .setpoint = replica_.get_setpoint(),
      .integrator = state.regulator[kIntegratorIndex],
      .command = state.command,
      .measured_voltage_pu = static_cast<float>(measurement.voltage_pu),
      .state_sum = static_cast<float>(std::accumulate(state.regulator.begin(), state.regulator.end(), 0.0)),
      .state = state.state,
      .limiter_mask = result.value_or(RegulatorOutput{}).limiter_mask,
      .peer_mask = peer_mask,
      .sensor_mask = sensor_mask};
  if (const auto recomputation = is_joining ? replica_.take_recomputation() : std::nullopt)
    output.notifications.emplace_back(make_snapshot(input.cycle - 1, recomputation->state, recomputation->command));
  if (result && peer_mask != (1U << kControllersPerUnit) - 1)
    output.notifications.emplace_back(make_snapshot(input.cycle, state.regulator));
  if (was_driving != state.is_driving()) core_.request_status();
  core_.check_deadline(Topic::kSample, input);
  alarms_.update_alarms(*output.controller, measurement, replica_input.order != nullptr, core_);
  update_status(*output.controller, measurement);
  triggers_.step(input.cycle, input.manual_trigger, output);
  core_.end_step(output);
}

ControllerNode::ReceivedStates ControllerNode::read_peer_states(Cycle cycle) {
  ReceivedStates received;
  const auto add_state = [&](std::size_t index, Cycle state_cycle, const PeerStateMessage& state) {
    if (index >= kControllersPerUnit) return;
    if (state.is_driving()) received.driving_state_cycle = std::max(received.driving_state_cycle, state_cycle);
    if (state_cycle >= cycle || state_cycle < received.cycles[index]) return;
    received.cycles[index] = state_cycle;
    received.states[index].construct_value([&] { return decode_peer_state(state, state_cycle, 1U << index); });
  };
  if (std::exchange(has_early_state_, false)) {
    for (std::size_t index = 0; index < kControllersPerUnit; ++index) {
      const auto* cached = early_states_.find_message(index);
      if (cached != nullptr && cached->cycle >= cycle - 1) add_state(index, cached->cycle, cached->message);
    }
  }
  Reader<PeerStateMessage>(core_.get_participant())
      .for_each([&](const PeerStateMessage& state, const MessageInfo& info) {
        add_state(info.source + controller_index_ - node_, info.cycle, state);
        has_early_state_ |= info.cycle == cycle;
      });
  if (has_early_state_) early_states_.update_cache();
  return received;
}

std::uint8_t ControllerNode::classify_peers(const ReceivedStates& received, ReplicaInput& input) {
  std::uint8_t driving_mask = 0;
  for (std::size_t index = 0; index < kControllersPerUnit; ++index) {
    if (received.cycles[index] == kNoCycle) continue;
    const PeerState& peer = received.states[index].get_value();
    if (received.cycles[index] == input.cycle - 2 && peer.is_driving()) input.late_peers.push_back(&peer);
    if (received.cycles[index] != input.cycle - 1) continue;
    if (peer.is_driving()) {
      input.driving_peers.push_back(&peer);
      driving_mask |= 1U << index;
    } else {
      input.joining_peers.push_back(&peer);
    }
  }
  return driving_mask;
}

std::optional<Witness> ControllerNode::read_witness(Cycle cycle) const {
  std::optional<Witness> result;
  Reader<Witness>(core_.get_participant()).for_each([&](const Witness& witness, const MessageInfo& info) {
    if (info.cycle == cycle) result = witness;
  });
  return result;
}

void ControllerNode::update_status(const ControllerObservation& observation, const Measurement& measurement) {
  if (observation.setpoint.version != reported_version_) core_.request_status();
  if (!core_.is_status_due()) return;
  reported_version_ = observation.setpoint.version;
  const ControllerStatusDetail detail{
      {observation.setpoint, make_sample(measurement), static_cast<float>(observation.command), observation.state,
       observation.limiter_mask, observation.peer_mask, observation.sensor_mask, limit_filter_.is_set()},
      store_.get_header().station_target};
  core_.set_status_detail(detail.station_target.version != 0 ? get_bytes(detail) : get_bytes(detail.status));
}

void ControllerNode::save_state(StateWriter& archive) const { archive(*this); }

void ControllerNode::load_state(StateReader& archive) { archive(*this); }

}  // namespace peerex
