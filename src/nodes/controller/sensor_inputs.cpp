#include "nodes/controller/sensor_inputs.h"

#include <cmath>

#include "nodes/messages/sample.h"

namespace peerex {
namespace {

constexpr double kMinTolerancePu = 0.01;
constexpr double kNoiseToleranceFactor = 12;
constexpr std::uint8_t kFrozenCycleCount = 30;

}  // namespace

SensorInputs::SensorInputs(const PlantConfig& plant, NodeId controller)
    : controller_(controller),
      first_sensor_(plant.layout.get_node(NodeRole::kSensor, plant.layout.get_unit(controller), 0)),
      sensor_count_(plant.layout.sensors_per_unit),
      tolerance_pu_(std::max(kMinTolerancePu, kNoiseToleranceFactor * plant.sensor.noise_rms_pu)) {}

std::optional<SelectedMeasurement> SensorInputs::read_measurement(NodeCore& core) {
  const Cycle cycle = core.get_participant().get_cycle();
  // A sample from the future is dropped on arrival, so that it cannot become valid by waiting.
  Reader<Sample>(core.get_participant()).for_each([&](const Sample& sample, const MessageInfo& info) {
    const auto index = static_cast<std::size_t>(info.source - first_sensor_);
    if (index >= sensor_count_ || info.cycle > cycle || samples_[index].cycle == cycle) return;
    samples_[index] = {info.cycle,
                       {sample.voltage_pu, sample.active_power_pu, sample.reactive_power_pu, sample.field_current_pu,
                        sample.field_voltage_pu, sample.speed_deviation_pu, sample.breaker_closed}};
  });
  std::optional<SelectedMeasurement> selected = select_measurement(samples_, cycle);
  if (selected) update_alarms(*selected, core);
  return selected;
}

void SensorInputs::update_alarms(const SelectedMeasurement& selected, NodeCore& core) {
  const double median_pu = selected.measurement.voltage_pu;
  if (is_voltage_lost_ != std::isnan(median_pu)) {
    is_voltage_lost_ = !is_voltage_lost_;
    core.set_alarm(Alarm::kVoltageMeasurementLost, controller_, is_voltage_lost_);
  }
  for (std::size_t index = 0; index < sensor_count_; ++index) {
    if (samples_[index].cycle < selected.oldest_sample_cycle) continue;
    Supervision& supervision = supervisions_[index];
    const bool is_rejected = !check_voltage(samples_[index].values[kVoltageIndex], median_pu, supervision);
    if (std::exchange(supervision.is_rejected, is_rejected) != is_rejected) {
      core.set_alarm(Alarm::kSensorRejected, static_cast<NodeId>(first_sensor_ + index), is_rejected);
    }
  }
  previous_median_pu_ = median_pu;
}

bool SensorInputs::check_voltage(float voltage_pu, double median_pu, Supervision& supervision) const {
  // A frozen sensor can stay within the tolerance for minutes, but it lacks the noise of the others.
  if (std::exchange(supervision.previous_voltage_pu, voltage_pu) != voltage_pu) {
    supervision.unchanged_cycle_count = 0;
  } else if (median_pu != previous_median_pu_ && supervision.unchanged_cycle_count < kFrozenCycleCount) {
    ++supervision.unchanged_cycle_count;
  }
  const double tolerance_pu = supervision.is_rejected ? tolerance_pu_ / 2 : tolerance_pu_;
  return std::abs(voltage_pu - median_pu) <= tolerance_pu && supervision.unchanged_cycle_count < kFrozenCycleCount;
}

}  // namespace peerex
