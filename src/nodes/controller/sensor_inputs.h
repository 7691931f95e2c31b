#pragma once

#include <limits>

#include "control/sensor_supervisor.h"
#include "nodes/common/node_core.h"
#include "nodes/controller/replica.h"

namespace peerex {

/// A controller's samples: their selection, and the alarms on sensors that are wrong.
class SensorInputs {
 public:
  SensorInputs(const PlantConfig& plant, NodeId controller);

  /// Call it once in each step. Returns nullopt without a fresh sample.
  std::optional<SelectedMeasurement> read_measurement(NodeCore& core);
  /// Call it after read_measurement() with the unit's command of the previous cycle, or with NaN if that is unknown.
  /// The next cycle's samples show the field voltage of that command.
  void set_fired_command(double command) { fired_command_ = command; }
  /// Call it before read_measurement() with a driving peer's get_excluded_mask(). A joining controller may have missed
  /// the evidence, and could not match its peers until it had collected its own.
  void adopt_verdicts(const PeerState& peer) {
    supervisor_.adopt_excluded_mask(peer.excluded_sensor_mask);
    supervisor_.set_adopted_probation(false);
  }
  /// Only once the joiner drives: a probation of all sensors can exclude one that its peers use, and prevent a match.
  void adopt_probation() { supervisor_.set_adopted_probation(true); }
  [[nodiscard]] bool has_own_probation() const { return supervisor_.has_own_probation(); }
  [[nodiscard]] std::uint8_t get_excluded_mask() const { return supervisor_.get_excluded_mask(); }
  /// Leaves the sensors that the other side of a rejoin lacks out of `selected`, the last result of read_measurement(),
  /// because a regulator can amplify the noise of one sensor beyond the tolerance of a match. Returns the value for
  /// PeerState::missing_sensor_mask.
  [[nodiscard]] std::uint8_t share_sensors(ReplicaInput& input, bool is_joining, SelectedMeasurement& selected);
  /// Call it after share_sensors() if a joiner has no match. Once the peer that it asked has had the time to answer,
  /// this changes the request in `input`: that peer may not hear the joiner, or may have no budget.
  void ask_next_peer(ReplicaInput& input, const SelectedMeasurement& selected);

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(is_voltage_lost_, rejected_mask_, sharing_refill_cycle_, requests_, own_request_, last_unbudgeted_cycle_,
            suspension_cycle_, has_budget_, reference_mask_, fired_command_, samples_, supervisor_);
  }

 private:
  /// Consecutive cycles in which this joiner asked one peer to leave sensors out.
  struct OwnRequest {
    Cycle first_cycle = kNoCycle;
    Cycle last_cycle = kNoCycle;
    std::uint8_t peer_mask = 0;
  };

  /// Consecutive cycles in which a joiner missed sensors.
  struct RequestSeries {
    Cycle last_cycle = kNoCycle;
    Cycle cycle_count = 0;
    /// Those in which this driver was suspended and spent its budget.
    Cycle budget_cycle_count = 0;
    /// The latest consecutive ones in which this driver was asked.
    Cycle served_cycle_count = 0;
  };

  /// The joiner's side of share_sensors(). Returns reference_mask_.
  std::uint8_t share_with_reference_peer(ReplicaInput& input, SelectedMeasurement& selected);
  void update_reference_mask(const PeerState& peer, const SelectedMeasurement& selected);
  /// The driving controller's side. It sets input.keeps_own_state.
  void share_with_joiner(ReplicaInput& input, SelectedMeasurement& selected);
  /// Leaves out the sensors that `joiner` misses, if the budget allows. Returns whether it did.
  bool spend_budget(const PeerState& joiner, Cycle cycle, SelectedMeasurement& selected);
  /// Bit k: `selected` has no sample of sensor k.
  [[nodiscard]] std::uint8_t get_missing_mask(const SelectedMeasurement& selected) const;
  /// Bit k: the voltage of sensor k differs from that of `selected` by more than noise.
  [[nodiscard]] std::uint8_t get_outlier_mask(const SelectedMeasurement& selected) const;
  /// Repeats the selection of `cycle` without the sensors in `omitted_mask`. Unless `is_forced`, that may change it
  /// only by noise. Returns whether it did.
  bool omit_sensors(std::uint8_t omitted_mask, Cycle cycle, bool is_forced, SelectedMeasurement& selected) const;
  void update_alarms(const SelectedMeasurement& selected, NodeCore& core);

  NodeId controller_;
  NodeId first_sensor_;
  bool is_voltage_lost_ = false;
  std::uint8_t rejected_mask_ = 0;
  std::size_t sensor_count_;
  double max_noise_pu_;
  /// When the budget for leaving sensors out is full again.
  Cycle sharing_refill_cycle_ = kNoCycle;
  RequestSeries requests_;
  OwnRequest own_request_;
  Cycle last_unbudgeted_cycle_ = kNoCycle;
  /// When a witness last showed that the command of such a cycle was not outvoted.
  Cycle suspension_cycle_ = kNoCycle;
  bool has_budget_ = true;
  /// The sensors that this controller, while it joins, leaves out for its reference peer.
  std::uint8_t reference_mask_ = 0;
  double fired_command_ = std::numeric_limits<double>::quiet_NaN();
  std::array<SensorSample, kMaxSensorsPerUnit> samples_;
  SensorSupervisor supervisor_;
};

}  // namespace peerex
