#include "nodes/controller/sensor_inputs.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "nodes/messages/sample.h"

namespace peerex {
namespace {

/// In multiples of sensor.noise_rms_pu, the distance from the median beyond which a sensor's voltage is outvoted.
constexpr double kMaxNoiseFactor = 4;

bool has_vote(const SelectedMeasurement& selected) {
  return std::popcount(selected.sensor_mask) >= kMinVotingSampleCount;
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
  std::optional<SelectedMeasurement> selected = supervisor_.vote_samples(samples_, cycle);
  if (!selected) return selected;
  update_alarms(*selected, core);
  return selected;
}

void SensorInputs::apply_peer_votes(const ReplicaInput::PeerStates& peers, Cycle cycle,
                                    SelectedMeasurement& selected) const {
  if (has_vote(selected)) return;
  std::uint8_t outvoted_mask = 0;
  for (const PeerState* peer : peers) outvoted_mask |= peer->outvoted_sensor_mask;
  if (outvoted_mask == 0) return;
  const auto remaining = select_measurement(samples_, cycle, get_excluded_mask() | outvoted_mask);
  if (remaining && !std::isnan(remaining->measurement.voltage_pu)) selected = *remaining;
}

std::uint8_t SensorInputs::find_outvoted_mask(const ReplicaInput::PeerStates& peers,
                                              const SelectedMeasurement& selected) const {
  if (std::ranges::count_if(peers, &PeerState::has_sensor_vote) + 1 == kControllersPerUnit || !has_vote(selected))
    return 0;
  std::uint8_t outvoted_mask = 0;
  for (std::size_t index = 0; index < sensor_count_; ++index) {
    const SensorSample& sample = samples_[index];
    if (sample.cycle >= selected.oldest_sample_cycle &&
        std::abs(sample.values[kVoltageIndex] - selected.measurement.voltage_pu) > max_noise_pu_)
      outvoted_mask |= 1U << index;
  }
  return outvoted_mask;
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
