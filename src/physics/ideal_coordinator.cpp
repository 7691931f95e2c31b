#include "physics/ideal_coordinator.h"

namespace peerex {
namespace {

/// An order's measurements are 1.5 periods old on average: half a status period, two hops, and the wait for an order.
constexpr std::int64_t kPeriodCycles = 32;

}  // namespace

void IdealCoordinator::update_unit(std::size_t index, const JointUnit& unit) {
  LimitFilter& filter = units_[index].limit_filter;
  if (is_joint(unit.setpoint.mode)) filter.update(unit.is_limited);
  units_[index].present = {unit.setpoint, unit.measurement, filter.is_set()};
}

void IdealCoordinator::advance_cycle() {
  const bool is_first = cycle_count_ == 0;
  const bool is_period_end = cycle_count_++ % kPeriodCycles == 0;
  bool is_due = is_period_end;
  for (auto& [present, sampled, delivered, limit_filter] : units_) {
    if (is_period_end) {
      delivered = is_first ? present : sampled;
      sampled = present;
    }
    // A controller reports a new setpoint at once.
    is_due |= delivered.setpoint.version != present.setpoint.version;
    delivered.setpoint = present.setpoint;
  }
  if (!is_due) return;
  std::vector<JointUnit> units;
  units.reserve(units_.size());
  for (const Unit& unit : units_) units.push_back(unit.delivered);
  order_ = coordinator_.compute_order(units, target_);
  if (order_) target_ = order_->target;
}

}  // namespace peerex
