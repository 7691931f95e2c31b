#include "physics/rectifier.h"

#include <algorithm>
#include <bit>

#include "control/current_sharing.h"
#include "core/random.h"

namespace peerex {
namespace {

/// The imbalance protection's threshold, in multiples of the mean current of the bridges that fire.
constexpr double kMaxCurrentRatio = 2.25;
/// Below 2, so that a holding bridge yields even if it is one of only two.
constexpr double kMaxHeldCurrentRatio = 1.5;
constexpr double kMinFieldCurrentPu = 0.01;

bool has_bridge(unsigned mask, std::size_t index) { return (mask >> index & 1U) != 0; }

}  // namespace

Rectifier::Rectifier(const RegulatorConfig& config, int bridge_count, std::uint64_t seed)
    : kp_(config.kp),
      min_command_(config.vrmin),
      max_command_(config.vrmax),
      bridge_count_(bridge_count),
      has_independent_supply_(config.has_independent_supply()) {
  Random random(seed);
  for (int index = 0; index < bridge_count; ++index) {
    const double factor = 1 + random.draw_real(-config.bridge_impedance_spread, config.bridge_impedance_spread);
    conductances_[index] = 1 / (factor * get_bridge_resistance_pu(config, bridge_count));
  }
}

void Rectifier::divide_current(const BridgeValues& commands, unsigned mask, double supply_ratio) {
  double total_conductance = 0;
  double weighted_command = 0;
  for (std::size_t index = 0; index < kMaxBridgesPerUnit; ++index) {
    shares_[index] = has_bridge(mask, index) ? conductances_[index] : 0;
    total_conductance += shares_[index];
    weighted_command += shares_[index] * commands[index];
  }
  const double common_voltage = (supply_ratio * weighted_command - 1) / total_conductance;
  for (std::size_t index = 0; index < kMaxBridgesPerUnit; ++index) {
    shares_[index] *= supply_ratio * commands[index] - common_voltage;
  }
}

void Rectifier::apply_firing(const UnitFiring& firing, const Measurement& measurement, FieldSupply& supply) {
  unsigned mask = firing.fired_mask;
  if (mask == 0) {
    // The field current freewheels.
    shares_ = {};
    supply.command = mean_share_ = sharing_ratio_ = 0;
    return;
  }
  BridgeValues commands;
  for (std::size_t index = 0; index < kMaxBridgesPerUnit; ++index) {
    commands[index] = std::min(std::max(min_command_, firing.commands[index]), max_command_);
  }
  const double supply_ratio = kp_ * (has_independent_supply_ ? 1 : measurement.voltage_pu) /
                              std::max(measurement.field_current_pu, kMinFieldCurrentPu);
  const auto find_bridge = [&](double share) { return std::ranges::find(shares_, share) - shares_.begin(); };
  const int fired_count = std::popcount(mask);
  int conducting_count = fired_count;
  double max_share = 0;
  for (;; --conducting_count) {
    divide_current(commands, mask, supply_ratio);
    double min_share = max_share = 0;
    for (const double share : shares_) {
      min_share = std::min(min_share, share);
      max_share = std::max(max_share, share);
    }
    const bool is_overloaded =
        max_share * fired_count > kMaxHeldCurrentRatio &&
        (max_share * fired_count > kMaxCurrentRatio || has_bridge(firing.held_mask, find_bridge(max_share)));
    if (conducting_count == 1 || (min_share >= 0 && !is_overloaded)) break;
    // An outlier distorts every other share, so the bridge that is farthest from the mean goes first. Two bridges are
    // equally far from it, and then a holding one goes.
    const bool is_highest_farthest = conducting_count == 2 ? has_bridge(firing.held_mask, find_bridge(max_share))
                                                           : (max_share + min_share) * conducting_count > 2;
    const bool is_highest_outlier = is_overloaded && (min_share >= 0 || is_highest_farthest);
    mask &= ~(1U << find_bridge(is_highest_outlier ? max_share : min_share));
  }
  double command_sum = 0;
  for (std::size_t index = 0; index < kMaxBridgesPerUnit; ++index) {
    command_sum += has_bridge(mask, index) ? commands[index] : 0;
  }
  mean_share_ = 1.0 / conducting_count;
  sharing_ratio_ = mean_share_ / max_share;
  supply.command = command_sum * mean_share_;
  supply.loading_factor = bridge_count_ * mean_share_;
}

void Rectifier::read_currents(double field_current_pu, BridgeReadings& readings) const {
  const double current_pu = std::max(field_current_pu, 0.0);
  for (std::size_t index = 0; index < kMaxBridgesPerUnit; ++index) {
    readings[index] = {shares_[index] * current_pu, mean_share_ * current_pu};
  }
}

}  // namespace peerex
