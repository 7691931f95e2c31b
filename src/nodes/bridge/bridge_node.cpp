#include "nodes/bridge/bridge_node.h"

#include "core/state_archive.h"
#include "nodes/messages/status_details.h"

namespace peerex {
namespace {

constexpr double kOutvotedRaiseDeviation = 0.01;
constexpr double kOutvotedClearDeviation = 0.002;

}  // namespace

BridgeNode::BridgeNode(const BootContext& context)
    : BridgeNode(context, context.plant.layout, context.plant.layout.get_unit(context.node)) {}

BridgeNode::BridgeNode(const BootContext& context, const Layout& layout, UnitId unit)
    : node_(context.node),
      first_controller_(layout.get_node(NodeRole::kController, unit, 0)),
      bridge_index_(layout.get_role_index(context.node)),
      bridge_count_(layout.bridges_per_unit),
      voter_(context.plant.units[unit].regulator),
      current_sharing_(context.plant.units[unit].regulator, layout.bridges_per_unit),
      core_(context) {}

void BridgeNode::step(const StepInput& input, std::span<const StorageCompletion> /*completions*/, StepOutput& output) {
  core_.begin_step(input, output);
  if (input.is_firing_cancelled) voter_.cancel_firing();
  voter_.begin_cycle(input.cycle);
  CommandSet commands;
  // No history cache: a command from the future must not become valid by waiting.
  Reader<Command>(core_.get_participant()).for_each([&](const Command& command, const MessageInfo& info) {
    const auto controller_index = static_cast<std::size_t>(info.source - first_controller_);
    if (controller_index < kControllersPerUnit) voter_.add_command(controller_index, info.cycle, command, commands);
  });
  Firing& firing = output.firing.emplace(voter_.select_firing(commands));
  if (firing.has_command()) firing.trim = current_sharing_.update_trim(input.bridge_reading, firing.command);

  if (get_witness_index(input.cycle, bridge_count_) == bridge_index_) publish_witness();
  update_alarms(firing, commands);
  core_.check_deadline(Topic::kCommand, input);
  if (core_.is_status_due()) {
    core_.set_status_detail(get_bytes(BridgeStatus{static_cast<float>(firing.command), firing.trim,
                                                   static_cast<float>(input.bridge_reading.bridge_current_pu),
                                                   firing.hold_reason, firing.heard_mask}));
  }
  core_.end_step(output);
}

void BridgeNode::publish_witness() {
  Participant& participant = core_.get_participant();
  for (const AcceptedFrame& frame : participant.get_accepted_frames(kProbeTopic)) {
    const ByteView payload = participant.get_payload(frame);
    if (frame.topic != kProbeTopic || payload.size() != sizeof(FrameHeader)) continue;
    const HeaderView header(payload);
    const auto controller_index = static_cast<std::size_t>(header.get_source() - first_controller_);
    if (controller_index < kControllersPerUnit) voter_.add_probe(controller_index, header.get_cycle());
  }
  Writer<Witness>(participant).write(voter_.make_witness());
}

void BridgeNode::update_alarms(const Firing& firing, const CommandSet& commands) {
  const bool is_holding = firing.is_held() && !voter_.is_starting();
  if (std::exchange(is_holding_, is_holding) != is_holding) core_.set_alarm(Alarm::kBridgeHolding, node_, is_holding);

  for (std::size_t index = 0; index < kControllersPerUnit; ++index) {
    const double limit = is_outvoted_[index] ? kOutvotedClearDeviation : kOutvotedRaiseDeviation;
    const bool is_outvoted = voter_.get_deviation(index, commands) > limit;
    if (std::exchange(is_outvoted_[index], is_outvoted) != is_outvoted) {
      core_.set_alarm(Alarm::kPeerOutvoted, static_cast<NodeId>(first_controller_ + index), is_outvoted);
    }
  }
}

void BridgeNode::save_state(StateWriter& archive) const { archive(*this); }

void BridgeNode::load_state(StateReader& archive) { archive(*this); }

}  // namespace peerex
