#pragma once

#include <array>
#include <cstdint>

#include "config/machine.h"
#include "core/observations.h"
#include "core/signals.h"
#include "physics/generator.h"

namespace peerex {

/// What one unit's bridges did at one firing instant.
struct UnitFiring {
  /// command + trim of each bridge in fired_mask.
  std::array<double, kMaxBridgesPerUnit> commands{};
  /// A bridge that does not fire does not conduct. Until a unit's first firing, all keep their initial angle.
  std::uint8_t fired_mask = 0;
  /// The bridges in fired_mask that repeated an earlier command.
  std::uint8_t held_mask = 0;
  /// A bridge had a valid command, even if it is still waiting for the quorum of its first firing.
  bool is_commanded = false;
  /// The highest version among the fired commands. The twin follows the highest version that it has been given.
  Setpoint setpoint;

  void add_firing(int bridge_index, const Firing& firing) {
    is_commanded |= firing.heard_mask != 0;
    if (!firing.has_command()) return;
    if (fired_mask == 0 || firing.setpoint.version > setpoint.version) setpoint = firing.setpoint;
    commands[bridge_index] = firing.command + firing.trim;
    fired_mask |= 1U << bridge_index;
    if (firing.is_held()) held_mask |= 1U << bridge_index;
  }
};

using BridgeReadings = std::array<BridgeReading, kMaxBridgesPerUnit>;

/// A unit's parallel thyristor bridges, each with its own impedance, firing angle and current.
///
/// A bridge whose voltage is too low for a positive current does not conduct. One that would carry far more than an
/// equal share has its pulses blocked by its imbalance protection; otherwise a single holding bridge would take the
/// whole current and prevent the others from lowering the field voltage.
class Rectifier {
 public:
  Rectifier(const RegulatorConfig& config, int bridge_count, std::uint64_t seed);

  /// Divides the field current for the cycle that begins with `firing`. Sets command and loading_factor of `supply`.
  void apply_firing(const UnitFiring& firing, const Measurement& measurement, FieldSupply& supply);

  void read_currents(double field_current_pu, BridgeReadings& readings) const;
  /// Returns mean over maximum current of the conducting bridges, or 0 if none conducts.
  [[nodiscard]] double get_sharing_ratio() const { return sharing_ratio_; }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(shares_, mean_share_, sharing_ratio_);
  }

 private:
  using BridgeValues = std::array<double, kMaxBridgesPerUnit>;

  /// Sets shares_ as if every bridge in `mask` conducted. `supply_ratio` is supply voltage over field current.
  void divide_current(const BridgeValues& commands, unsigned mask, double supply_ratio);

  BridgeValues conductances_{};
  BridgeValues shares_{};
  double mean_share_ = 0;
  double sharing_ratio_ = 0;
  double kp_, min_command_, max_command_;
  int bridge_count_;
  bool has_independent_supply_;
};

}  // namespace peerex
