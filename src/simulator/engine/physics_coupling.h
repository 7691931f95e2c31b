#pragma once

#include <atomic>
#include <vector>

#include "core/prefetch.h"
#include "history/writer.h"
#include "physics/reading_forecast.h"

namespace peerex {

/// Receives one unit's result of a step of the physics, and the firing that went into it.
using PhysicsObserver = std::function<void(UnitId, const UnitSnapshot&, const UnitFiring&)>;

/// Connects nodes, which act at the instants of their own clocks, to the fixed steps of the physics.
///
/// A firing takes effect at the unit's first nominal instant that is not more than a tolerance before it, and a sensor
/// reads the last nominal instant that is not more than a tolerance after it. The tolerances cover
/// timing.clock_error_us, as far as every firing that a step needs still precedes every reading of its result.
class PhysicsCoupling {  // NOLINT(clang-analyzer-optin.performance.Padding): it prevents false sharing.
 public:
  /// `history` outlives the coupling.
  PhysicsCoupling(const Scenario& scenario, TimeNs start_ns, std::span<const Setpoint> initial_setpoints,
                  HistoryWriter& history);

  [[nodiscard]] StationPhysics& get_physics() { return physics_; }
  /// step() calls `observer` for each row that it records.
  void set_observer(PhysicsObserver observer) { observer_ = std::move(observer); }

  /// A sensor or bridge that latches at latch_ns reads the last step that starts by the result.
  [[nodiscard]] TimeNs get_reading_time_ns(NodeRole role, UnitId unit, TimeNs latch_ns) const {
    return latch_ns - phases_ns_[unit] +
           (role == NodeRole::kSensor ? get_tolerance_ns(phases_ns_[unit] + tolerance_ns_) : 0);
  }

  /// Requires get_reading_time_ns() < get_next_step_time_ns().
  [[nodiscard]] const BridgeReadings& get_bridge_readings(UnitId unit, TimeNs latch_ns) const {
    return snapshots_[get_ring_index(get_reading_step(NodeRole::kBridge, unit, latch_ns)) + unit].bridges;
  }

  // Only the worker of the unit's sensors may call the next two.

  /// Returns the start of the first step that the sensors cannot read yet. `physics_ns` is a result of
  /// get_next_step_time_ns(), and each step of the unit's bridges that releases before fired_ns has run.
  [[nodiscard]] TimeNs find_sensor_limit_ns(UnitId unit, TimeNs physics_ns, TimeNs fired_ns);
  /// Requires get_reading_time_ns() < find_sensor_limit_ns(). The result is valid until the next call of either.
  [[nodiscard]] const UnitSnapshot& get_sensor_snapshot(UnitId unit, TimeNs latch_ns) {
    const std::int64_t step = get_reading_step(NodeRole::kSensor, unit, latch_ns);
    const UnitSnapshot* const forecast = find_forecast(unit, step);
    return forecast != nullptr ? *forecast : snapshots_[get_ring_index(step) + unit];
  }

  /// Before each segment. A sensor whose clock is early reads an instant after its end, which a grid event can precede.
  void set_next_switching(TimeNs time_ns) { next_switching_ns_ = time_ns; }
  /// Between segments, at each start and end of a grid event. The forecasts cannot know of one that is injected.
  void add_switching(TimeNs time_ns) { first_forecast_step_ = floor_div(time_ns, cycle_ns_) + kForecastCycleCount + 3; }

  /// Different threads may add the firings of different bridges.
  void add_firing(UnitId unit, int bridge_index, TimeNs time_ns, const Firing& firing) {
    const std::int64_t step = get_firing_step(unit, time_ns);
    if (!firing.has_command() && firing.heard_mask == 0) return;
    FiringSlot& slot = firings_[get_firing_index(step) + unit][bridge_index];
    slot.step = step;
    slot.command_cycle = firing.command_cycle;
    slot.command = firing.command;
    slot.trim = firing.trim;
    slot.hold_reason = firing.hold_reason;
    slot.heard_mask = firing.heard_mask;
    slot.setpoint = firing.setpoint;
  }

  /// Prepares for add_firing() of a bridge's step that latches at latch_ns.
  void prefetch_firing(UnitId unit, int bridge_index, TimeNs latch_ns) const {
    const std::int64_t step = get_reading_step(NodeRole::kBridge, unit, latch_ns) + 1;
    prefetch_for_write(&firings_[get_firing_index(step) + unit][bridge_index]);
  }

  [[nodiscard]] std::int64_t get_next_step() const { return next_step_; }
  [[nodiscard]] TimeNs get_next_step_time_ns() const { return next_step_ * cycle_ns_; }

  /// Returns whether the next step is due in a segment that ends at end_ns, once every step that releases before
  /// released_ns, and every bridge step that releases before fired_ns, has run.
  [[nodiscard]] bool can_step(TimeNs end_ns, TimeNs released_ns, TimeNs fired_ns) const {
    const TimeNs time_ns = get_next_step_time_ns();
    return time_ns < get_earliest_event_time_ns(end_ns) && time_ns <= released_ns + kMaxLeadCycleCount * cycle_ns_ &&
           fired_ns >= time_ns - tolerance_ns_;
  }

  /// Returns a start time that the physics can accept for a new event, on any schedule, if the segment ends at now_ns.
  [[nodiscard]] TimeNs get_earliest_event_time_ns(TimeNs now_ns) const;

  /// Computes the next step and records its rows that lie before end_ns.
  void step(TimeNs end_ns);

  template <typename Archive>
  void serialize(Archive& archive) {
    std::int64_t next_step = next_step_;
    archive(next_step, first_forecast_step_, physics_);
    next_step_ = next_step;
    archive.transfer_fixed(snapshots_, firings_, forecasts_);
  }

 private:
  /// The rings hold the steps from the oldest one that a node can still read to the newest one of a firing.
  static constexpr std::size_t kRingSize = 8;
  /// A forecast reads firings that the physics has already taken.
  static constexpr std::size_t kFiringRingSize = 2 * kRingSize;
  static constexpr int kMaxLeadCycleCount = 3;

  struct alignas(64) FiringSlot {
    std::int64_t step = kNoCycle;
    Cycle command_cycle = kNoCycle;
    double command = 0;
    float trim = 0;
    HoldReason hold_reason = HoldReason::kNone;
    std::uint8_t heard_mask = 0;
    Setpoint setpoint;
  };

  /// The result of find_forecast(), which all sensors of a unit share.
  struct alignas(64) CachedForecast {
    std::int64_t step = kNoCycle;
    bool is_valid = false;
    /// Of the firing before `step`.
    FieldCommand last_command;
    UnitSnapshot snapshot;
  };

  /// Returns null if the sensors read the exact snapshot of `step`. The result depends only on the unit's own firings
  /// and on the step kForecastCycleCount earlier, so it is the same however far the physics has come.
  [[nodiscard]] const UnitSnapshot* find_forecast(UnitId unit, std::int64_t step) {
    if (is_exact_ || step < first_forecast_step_ || step * cycle_ns_ + phases_ns_[unit] >= next_switching_ns_)
      return nullptr;
    const CachedForecast& cached = cached_forecasts_[unit][step & 1];
    if (cached.step != step) update_forecast(unit, step);
    return cached.is_valid ? &cached.snapshot : nullptr;
  }
  void update_forecast(UnitId unit, std::int64_t step);
  [[nodiscard]] UnitFiring collect_firing(UnitId unit, std::int64_t firing_step) const;

  [[nodiscard]] std::int64_t get_reading_step(NodeRole role, UnitId unit, TimeNs latch_ns) const {
    return floor_div(get_reading_time_ns(role, unit, latch_ns), cycle_ns_);
  }

  /// `margin_ns` is the distance between a nominal instant and the boundary that tolerance_ns_ defines.
  [[nodiscard]] TimeNs get_tolerance_ns(TimeNs margin_ns) const { return std::min(margin_ns, max_tolerance_ns_); }

  [[nodiscard]] std::int64_t get_firing_step(UnitId unit, TimeNs time_ns) const {
    const TimeNs phase_ns = phases_ns_[unit];
    return floor_div(time_ns - phase_ns - get_tolerance_ns(cycle_ns_ - phase_ns - tolerance_ns_), cycle_ns_) + 1;
  }

  [[nodiscard]] std::size_t get_ring_index(std::int64_t step) const {
    return (static_cast<std::size_t>(step) & (kRingSize - 1)) * phases_ns_.size();
  }

  [[nodiscard]] std::size_t get_firing_index(std::int64_t step) const {
    return (static_cast<std::size_t>(step) & (kFiringRingSize - 1)) * phases_ns_.size();
  }

  HistoryWriter& history_;
  TimeNs cycle_ns_;
  bool is_exact_;
  std::int64_t first_forecast_step_ = kForecastCycleCount;
  /// This long before a step starts, its firings end and the readings of its result begin.
  TimeNs tolerance_ns_;
  TimeNs max_tolerance_ns_;
  TimeNs next_switching_ns_ = kNever;
  std::vector<TimeNs> phases_ns_;
  std::vector<UnitSnapshot> snapshots_;
  std::vector<std::array<FiringSlot, kMaxBridgesPerUnit>> firings_;
  /// A ring, by the step from which they start.
  std::vector<ReadingForecast> forecasts_;
  /// By unit, and by the parity of the step.
  std::vector<std::array<CachedForecast, 2>> cached_forecasts_;
  std::vector<UnitFiring> unit_firings_;
  PhysicsObserver observer_;
  alignas(64) std::atomic<std::int64_t> next_step_;
  StationPhysics physics_;
};

}  // namespace peerex
