#include "control/fault_order_filter.h"

namespace peerex {
namespace {

/// Of regulator.setpoint_min_pu.
constexpr double kMinVoltageRatio = 0.95;
/// The statuses of all controllers show a fault within this time.
constexpr std::int64_t kSampleCycleCount = 100;
constexpr std::int64_t kRecoveryCycleCount = 500;
/// A voltage that stays low for longer is an operating point.
constexpr std::int64_t kMaxHoldCycleCount = 2000;

}  // namespace

FaultOrderFilter::FaultOrderFilter(const PlantConfig& plant) {
  for (const UnitConfig& unit : plant.units)
    min_voltages_pu_.push_back(kMinVoltageRatio * unit.regulator.setpoint_min_pu);
}

JointOrder FaultOrderFilter::filter_order(JointOrder order, std::span<const JointUnit> units, std::int64_t now) {
  bool has_fault = false;
  for (std::size_t index = 0; index < units.size(); ++index) {
    const Measurement& measurement = units[index].measurement;
    has_fault |= measurement.is_breaker_closed() && measurement.voltage_pu < min_voltages_pu_[index];
  }
  if (has_fault) release_time_ = now + kRecoveryCycleCount;
  if (now >= release_time_) {
    if (now < sample_time_ + kSampleCycleCount) return order;
    held_order_ = now < sample_time_ + 2 * kSampleCycleCount ? recent_order_ : order;
    recent_order_ = order;
    sample_time_ = now;
  } else if (now < sample_time_ + kMaxHoldCycleCount && have_equal_content(order.target, held_order_.target)) {
    order.loading_pu = held_order_.loading_pu;
  }
  return order;
}

}  // namespace peerex
