#include "nodes/controller/sensor_inputs.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "nodes/messages/sample.h"

namespace peerex {
namespace {

/// In multiples of sensor.noise_rms_pu, the distance between the medians of two sets of right sensors.
constexpr double kMaxNoiseFactor = 4;
/// Fewer sensors mean more noise and a weaker vote. So a driver that is not outvoted leaves some out in at most one of
/// this many cycles, after a burst of kMaxSharedCycleCount, however often a faulty peer rejoins.
constexpr Cycle kSharingIntervalCycles = 32;
constexpr Cycle kMaxSharedCycleCount = 16;
/// A match needs consecutive cycles, so a spent budget first refills to this many.
constexpr Cycle kMinSharedCycleCount = 6;
/// A peer answers a request in the next cycle, and the joiner sees the result in the one after.
constexpr Cycle kRequestDelayCycles = 2;
/// A suspended driver spends at most one burst on a joiner until that has asked for this long.
constexpr Cycle kMaxRequestCycleCount = 4096;
/// A driver needs its budget for this long after it was not outvoted, as beside a wrong peer or a cut-off bridge.
constexpr Cycle kSuspensionCycles = 512;

bool has_fired_no_peer_command(const ReplicaInput& input) {
  return input.witness != nullptr && (input.witness->heard_mask & input.own_mask) != 0 &&
         std::ranges::count(input.driving_peers, double{input.witness->fired_command}, &PeerState::command) == 0;
}

bool is_asked_by(const ReplicaInput& input, const PeerState& joiner) {
  return joiner.reference_index == get_controller_index(input.own_mask);
}

/// Returns the joiner whose missing sensors this driving controller leaves out, or nullptr. A joiner needs to match
/// only one peer. Of three drivers, that is the one it asks. Of two, the first serves the joiner that misses the fewest
/// sensors, and the second the other one.
const PeerState* select_served_joiner(const ReplicaInput& input) {
  ReplicaInput::PeerStates followers;
  for (const PeerState* peer : input.joining_peers) {
    if (peer->regulator_cycle == input.cycle - 1 && (input.driving_peers.size() < 2 || is_asked_by(input, *peer)))
      followers.push_back(peer);
  }
  if (followers.empty()) return nullptr;
  const auto [first, last] = std::ranges::minmax(
      followers, {}, [](const PeerState* peer) { return std::popcount(peer->missing_sensor_mask); });
  const PeerState* const joiner = (input.driving_peer_mask & (input.own_mask - 1U)) == 0 ? first : last;
  return joiner->missing_sensor_mask != 0 ? joiner : nullptr;
}

}  // namespace

SensorInputs::SensorInputs(const PlantConfig& plant, NodeId controller)
    : controller_(controller),
      first_sensor_(plant.layout.get_node(NodeRole::kSensor, plant.layout.get_unit(controller), 0)),
      sensor_count_(plant.layout.sensors_per_unit),
      max_noise_pu_(kMaxNoiseFactor * plant.sensor.noise_rms_pu),
      supervisor_(plant.units[plant.layout.get_unit(controller)], plant.sensor.noise_rms_pu,
                  to_seconds(from_us(plant.timing.cycle_us))) {}

std::optional<SelectedMeasurement> SensorInputs::read_measurement(NodeCore& core) {
  const Cycle cycle = core.get_participant().get_cycle();
  // A sample from the future is dropped on arrival, so that it cannot become valid by waiting.
  Reader<Sample>(core.get_participant()).for_each([&](const Sample& sample, const MessageInfo& info) {
    const auto index = static_cast<std::size_t>(info.source - first_sensor_);
    if (index >= sensor_count_ || info.cycle > cycle || samples_[index].cycle == cycle) return;
    samples_[index].cycle = info.cycle;
    // Both types have the members of Measurement, in their order.
    static_assert(sizeof sample <= sizeof(SampleValues));
    // The message precedes its tail. `sample` was stored in overlapping parts, so loading it would stall.
    std::memcpy(samples_[index].values.data(), info.tail.data() - sizeof sample, sizeof sample);
  });
  const std::uint8_t excluded_mask = get_excluded_mask();
  std::optional<SelectedMeasurement> selected = select_measurement(samples_, cycle, excluded_mask);
  if (!selected) return selected;
  supervisor_.update(std::span(samples_).first(sensor_count_), *selected, fired_command_);
  // The sample that excludes a sensor must not reach the regulator, or each burst of an intermittent fault would.
  // A readmitted sensor counts at once only if it completes a vote.
  const bool needs_third_sensor = std::popcount(selected->sensor_mask) == 2;
  const std::uint8_t new_mask = get_excluded_mask() | (needs_third_sensor ? 0 : excluded_mask);
  if (new_mask != excluded_mask) selected = select_measurement(samples_, cycle, new_mask).value_or(*selected);
  update_alarms(*selected, core);
  return selected;
}

std::uint8_t SensorInputs::share_sensors(ReplicaInput& input, bool is_joining, SelectedMeasurement& selected) {
  if (is_joining) return get_missing_mask(selected) | share_with_reference_peer(input, selected);
  reference_mask_ = 0;
  if (input.driving_peers.size() + 1 == kControllersPerUnit) return get_missing_mask(selected);
  const std::uint8_t outlier_mask = get_outlier_mask(selected);
  share_with_joiner(input, selected);
  return get_missing_mask(selected) | outlier_mask;
}

std::uint8_t SensorInputs::share_with_reference_peer(ReplicaInput& input, SelectedMeasurement& selected) {
  if (input.driving_peers.empty()) {
    if (!input.late_peers.empty())
      input.reference_index = get_controller_index(select_reference_peer(input.late_peers).own_mask);
    return reference_mask_ = 0;
  }
  const auto asked = std::ranges::find(input.driving_peers, own_request_.peer_mask, &PeerState::own_mask);
  const bool is_continued = own_request_.last_cycle == input.cycle - 1 && asked != input.driving_peers.end();
  const PeerState& peer = is_continued ? **asked : select_reference_peer(input.driving_peers);
  const bool has_vote = std::popcount(selected.sensor_mask) >= kMinVotingSampleCount;
  update_reference_mask(peer, selected);
  if ((get_missing_mask(selected) | reference_mask_) == 0) return 0;
  own_request_ = {is_continued ? own_request_.first_cycle : input.cycle, input.cycle, peer.own_mask};
  input.serving_peer = &peer;
  input.reference_index = get_controller_index(peer.own_mask);
  if (reference_mask_ != 0) omit_sensors(reference_mask_, input.cycle, !has_vote && peer.has_sensor_vote, selected);
  return reference_mask_;
}

void SensorInputs::ask_next_peer(ReplicaInput& input, const SelectedMeasurement& selected) {
  if (input.serving_peer == nullptr || input.driving_peers.size() == 1 ||
      input.cycle < own_request_.first_cycle + kRequestDelayCycles)
    return;
  ReplicaInput::PeerStates peers = input.driving_peers;
  std::ranges::rotate(peers, std::ranges::find(peers, input.serving_peer) + 1);
  peers.pop_back();
  const auto preferred = std::ranges::find_if(peers, &PeerState::hears_all_peers);
  const PeerState& peer = preferred != peers.end() ? **preferred : *peers.front();
  // The next peer outvotes the same sensors, but need not miss the same.
  if (input.serving_peer->sample_count < sensor_count_) reference_mask_ = 0;
  update_reference_mask(peer, selected);
  own_request_ = {input.cycle, input.cycle, peer.own_mask};
  input.reference_index = get_controller_index(peer.own_mask);
  input.missing_sensor_mask = get_missing_mask(selected) | reference_mask_;
}

void SensorInputs::update_reference_mask(const PeerState& peer, const SelectedMeasurement& selected) {
  if (std::popcount(selected.sensor_mask) >= kMinVotingSampleCount) {
    // With a vote of its own, a joiner outvotes a wrong sensor as its peer does.
    reference_mask_ = peer.sample_count < sensor_count_ ? peer.missing_sensor_mask : 0;
  } else {
    // An error near max_noise_pu_ makes a sensor an outlier only in some cycles, and a match needs a constant set.
    reference_mask_ |= peer.missing_sensor_mask;
    if ((selected.sensor_mask & ~reference_mask_) == 0) reference_mask_ = peer.missing_sensor_mask;
  }
}

void SensorInputs::share_with_joiner(ReplicaInput& input, SelectedMeasurement& selected) {
  if (last_unbudgeted_cycle_ == input.cycle - 1 && has_fired_no_peer_command(input)) suspension_cycle_ = input.cycle;
  if (std::ranges::none_of(input.joining_peers, &PeerState::missing_sensor_mask)) return;
  if (requests_.last_cycle != input.cycle - 1 || requests_.cycle_count == kMaxRequestCycleCount) requests_ = {};
  requests_.last_cycle = input.cycle;
  ++requests_.cycle_count;
  const PeerState* const joiner = select_served_joiner(input);
  // A cycle with all sensors and the vote on the state bounds the drift for a joiner that never joins.
  if (joiner == nullptr || requests_.served_cycle_count == kMaxSharedCycleCount) {
    requests_.served_cycle_count = 0;
    return;
  }
  ++requests_.served_cycle_count;
  input.keeps_own_state = !joiner->hears_all_peers && is_asked_by(input, *joiner);

  if (input.driving_peers.size() < 2) {
    // The other joiner can follow this driver too, and then starts from its state.
    input.keeps_own_state = std::ranges::any_of(input.joining_peers, [&](const PeerState* peer) {
      return peer->missing_sensor_mask != 0 && peer->regulator_cycle == input.cycle - 1 && is_asked_by(input, *peer);
    });
    spend_budget(*joiner, input.cycle, selected);
  } else if (input.cycle < suspension_cycle_ || input.cycle >= suspension_cycle_ + kSuspensionCycles) {
    // The joiner asks only one peer, so the other two outvote this command and state.
    if (omit_sensors(joiner->missing_sensor_mask, input.cycle, false, selected)) last_unbudgeted_cycle_ = input.cycle;
  } else if (requests_.cycle_count > kRequestDelayCycles && requests_.budget_cycle_count < kMaxSharedCycleCount &&
             spend_budget(*joiner, input.cycle, selected)) {
    // The delay has sent the joiner to another peer first, if it hears one.
    ++requests_.budget_cycle_count;
  }
}

bool SensorInputs::spend_budget(const PeerState& joiner, Cycle cycle, SelectedMeasurement& selected) {
  const Cycle empty_cycle = cycle + kMaxSharedCycleCount * kSharingIntervalCycles;
  // A clock can step back.
  sharing_refill_cycle_ = std::min(sharing_refill_cycle_, empty_cycle);
  has_budget_ =
      sharing_refill_cycle_ + (has_budget_ ? 1 : kMinSharedCycleCount) * kSharingIntervalCycles <= empty_cycle;
  if (!has_budget_ || !omit_sensors(joiner.missing_sensor_mask, cycle, false, selected)) return false;
  sharing_refill_cycle_ = std::max(sharing_refill_cycle_, cycle) + kSharingIntervalCycles;
  return true;
}

std::uint8_t SensorInputs::get_outlier_mask(const SelectedMeasurement& selected) const {
  if (std::popcount(selected.sensor_mask) < kMinVotingSampleCount) return 0;
  std::uint8_t outlier_mask = 0;
  for (std::size_t index = 0; index < sensor_count_; ++index) {
    if (std::abs(samples_[index].values[kVoltageIndex] - selected.measurement.voltage_pu) > max_noise_pu_)
      outlier_mask |= 1U << index;
  }
  return outlier_mask;
}

std::uint8_t SensorInputs::get_missing_mask(const SelectedMeasurement& selected) const {
  if (selected.sample_count == sensor_count_) return 0;
  std::uint8_t missing_mask = 0;
  for (std::size_t index = 0; index < sensor_count_; ++index) {
    if (samples_[index].cycle < selected.oldest_sample_cycle) missing_mask |= 1U << index;
  }
  return missing_mask;
}

bool SensorInputs::omit_sensors(std::uint8_t omitted_mask, Cycle cycle, bool is_forced,
                                SelectedMeasurement& selected) const {
  std::array<SensorSample, kMaxSensorsPerUnit> samples = samples_;
  for (std::size_t index = 0; index < sensor_count_; ++index) {
    if ((omitted_mask >> index & 1U) != 0) samples[index].cycle = kNoCycle;
  }
  const std::optional<SelectedMeasurement> shared = select_measurement(samples, cycle, get_excluded_mask());
  if (!shared || shared->oldest_sample_cycle < selected.oldest_sample_cycle ||
      shared->sample_count == selected.sample_count)
    return false;
  using Values = std::array<double, sizeof(Measurement) / sizeof(double)>;
  const auto is_near = [&](double left, double right) { return std::abs(left - right) <= max_noise_pu_; };
  const bool is_noise = std::ranges::equal(std::bit_cast<Values>(shared->measurement),
                                           std::bit_cast<Values>(selected.measurement), is_near);
  if (!is_noise && (!is_forced || std::isnan(shared->measurement.voltage_pu))) return false;
  selected.measurement = shared->measurement;
  return true;
}

void SensorInputs::update_alarms(const SelectedMeasurement& selected, NodeCore& core) {
  if (is_voltage_lost_ != std::isnan(selected.measurement.voltage_pu)) {
    is_voltage_lost_ = !is_voltage_lost_;
    core.set_alarm(Alarm::kVoltageMeasurementLost, controller_, is_voltage_lost_);
  }
  const unsigned changed_mask = rejected_mask_ ^ supervisor_.get_rejected_mask();
  rejected_mask_ = supervisor_.get_rejected_mask();
  for (std::size_t index = 0; changed_mask >> index != 0; ++index) {
    if ((changed_mask >> index & 1U) == 0) continue;
    core.set_alarm(Alarm::kSensorRejected, static_cast<NodeId>(first_sensor_ + index),
                   (rejected_mask_ >> index & 1U) != 0);
  }
}

}  // namespace peerex
