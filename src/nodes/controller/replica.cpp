#include "nodes/controller/replica.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <tuple>
#include <utility>

#include "control/selection.h"
#include "control/state_rounding.h"
#include "nodes/controller/start_setpoint.h"

namespace peerex {
namespace {

using StateList = StaticVector<const PeerState*, kControllersPerUnit>;

constexpr unsigned kAllControllersMask = (1U << kControllersPerUnit) - 1;
/// Delays a rejoin by at most 3 of its 10 cycles.
constexpr Cycle kWriteGapIntervalCycles = 4;
/// Bounds the drift between drivers beside a joiner that never joins.
constexpr int kMaxUnvotedCycleCount = 16;

StateList list_states(const ReplicaInput::PeerStates& peers, const PeerState* own_state = nullptr) {
  StateList states;
  for (const PeerState* peer : peers) states.push_back(peer);
  if (own_state != nullptr) states.push_back(own_state);
  return states;
}

/// Sets the regulator state of `result` to the median of the newest ones in `states`.
void adopt_regulator_state(const StateList& states, PeerState& result) {
  const Cycle newest_cycle = std::ranges::max(states, {}, &PeerState::regulator_cycle)->regulator_cycle;
  StaticVector<const RegulatorState*, kControllersPerUnit> newest_states;
  StaticVector<std::size_t, kControllersPerUnit> sensor_ranks;
  for (const PeerState* state : states) {
    if (state->regulator_cycle != newest_cycle) continue;
    newest_states.push_back(&state->regulator);
    sensor_ranks.push_back(state->has_sensor_vote ? kMaxSensorsPerUnit + 1 : state->sample_count);
  }
  // Two states have no majority, and their mean would follow a bad sensor that one of them could not outvote. If
  // neither could, the one that hears more sensors counts.
  if (newest_states.size() == 2 && sensor_ranks[0] != sensor_ranks[1])
    newest_states[0] = newest_states[1] = newest_states[sensor_ranks[0] > sensor_ranks[1] ? 0 : 1];
  result.regulator = select_state({newest_states.data(), newest_states.size()});
  result.regulator_cycle = newest_cycle;
}

/// Bounds the difference of each component and of any sum of components; errors of opposite sign cannot cancel.
double sum_absolute_differences(const RegulatorState& first, const RegulatorState& second) {
  return std::inner_product(first.begin(), first.end(), second.begin(), 0.0, std::plus{},
                            [](double left, double right) { return std::abs(left - right); });
}

void keep_newest(std::optional<Setpoint>& newest, const Setpoint& candidate) {
  if (!newest) newest = candidate;
  adopt_if_newer(*newest, candidate);
}

/// Returns whether the `present` controllers, or with all four the witnesses, have every acknowledged setpoint.
bool has_enough_copies(const StateList& present, const std::optional<Setpoint>& witnessed_target) {
  const auto copy_count = std::ssize(present) - std::ranges::count(present, SetpointOrigin::kNone, &PeerState::origin);
  if (present.size() == kControllersPerUnit) return copy_count >= 1 || witnessed_target;
  return present.size() >= kQuorumSize && copy_count >= 2 &&
         (witnessed_target || !may_have_two_lost_disks({present.data(), present.size()}));
}

bool has_latest_target(const ReplicaInput::PeerStates& peers) {
  return std::ranges::any_of(peers, [](const PeerState* peer) { return peer->is_target_latest; });
}

std::uint8_t intersect_absent_masks(const ReplicaInput::PeerStates& peers, std::uint64_t version) {
  std::uint8_t absent_mask = kAllControllersMask;
  for (const PeerState* peer : peers) {
    if (peer->target.version == version) absent_mask &= peer->absent_mask;
  }
  return absent_mask;
}

bool is_current(const Witness* witness) { return witness != nullptr && witness->validity == WitnessValidity::kCurrent; }

bool is_probe_witnessed(const ReplicaInput& input) {
  return input.witness != nullptr && (input.witness->probe_mask & input.own_mask) != 0;
}

}  // namespace

const PeerState& select_reference_peer(const ReplicaInput::PeerStates& peers) {
  const std::uint8_t max_sample_count = std::ranges::max(peers, {}, &PeerState::sample_count)->sample_count;
  // The regulator state decides a tie, so that no identity is favoured.
  const auto get_sort_key = [](const PeerState* peer) { return std::tie(peer->excluded_sensor_mask, peer->regulator); };
  ReplicaInput::PeerStates sorted;
  for (const PeerState* peer : peers) {
    if (peer->sample_count == max_sample_count)
      sorted.insert(std::ranges::upper_bound(sorted, get_sort_key(peer), {}, get_sort_key), peer);
  }
  return *sorted[(sorted.size() - 1) / 2];
}

Replica::Replica(const Regulator& regulator, const PlantConfig& plant, const PeerState& boot_state)
    : witness_run_length_(get_witness_run_length(plant.layout.bridges_per_unit)),
      listening_cycles_(std::max(plant.layout.bridges_per_unit, kVoteWindowCycles + 1)),
      confirmation_cycles_(plant.layout.bridges_per_unit == 2 ? 2 : 1),
      committed_version_(boot_state.is_target_durable ? boot_state.target.version : 0),
      state_(boot_state),
      codec_(plant.sensor.noise_rms_pu),
      regulator_(regulator) {}

void Replica::begin_cycle(const ReplicaInput& input) {
  const bool was_driving = state_.is_driving();
  if (input.cycle != cycle_ + 1 || input.was_paused) {
    stop_driving();
    joining_->resume_cycle = input.cycle;
  }
  cycle_ = input.cycle;
  order_ = input.order;
  state_.stamp_report = input.stamp_report;
  is_setpoint_required_ = false;
  update_write_gap(input);

  if (state_.is_driving() && input.measurement == nullptr) stop_driving();
  if (state_.is_driving() && detect_isolation(input)) stop_in_isolation();
  if (!state_.is_driving()) {
    const auto has_booted = [](const PeerState* peer) { return peer->origin != SetpointOrigin::kMemory; };
    may_lack_setpoint_ |= std::ranges::count_if(input.joining_peers, has_booted) >= 2;
    absent_peer_mask_ = kAllControllersMask;
    for (const PeerState* peer : input.joining_peers) absent_peer_mask_ &= ~peer->own_mask;
  }

  if (state_.is_driving()) {
    update_witness_run(input.witness);
    merge_peers(input);
  } else if (!input.driving_peers.empty()) {
    follow_peers(input, false);
  } else if (!input.late_peers.empty() && joining_->previous_measurement && input.witness != nullptr) {
    // The timely witness shows that the peer is late, and not this clock early, and that no witness run began since.
    follow_late_peers(input);
  } else {
    joining_->shadow.reset();
    // This controller's last state lets an unheard peer drive for one cycle more.
    if (!was_driving || joining_->silent_round.start_count > 0) update_silent_round(input);
    if (can_start(input)) start_driving(input);
    const StateList present = list_states(input.joining_peers, &state_);
    is_setpoint_required_ = !state_.is_driving() && has_listened_since(joining_->silent_round.first_witness_cycle) &&
                            present.size() >= kQuorumSize &&
                            !has_enough_copies(present, joining_->silent_round.newest_target);
  }
  if (!state_.is_driving()) {
    joining_->previous_measurement = input.measurement != nullptr ? std::optional(*input.measurement) : std::nullopt;
  } else if (is_current(input.witness)) {
    adopt_target(input.witness->target);
  }
}

void Replica::update_write_gap(const ReplicaInput& input) {
  const std::uint64_t version = get_setpoint().version;
  const bool has_new_version = std::exchange(recent_versions_[cycle_ % 2 != 0 ? 1 : 0], version) != version;
  // An absent peer can be a joiner that this controller does not hear.
  const bool is_any_absent = !state_.is_driving() || input.driving_peers.size() + 1 < kControllersPerUnit;
  is_write_gap_ = has_new_version && is_any_absent && cycle_ % kWriteGapIntervalCycles == 0;
}

void Replica::preview_setpoint(const Setpoint& setpoint) {
  std::optional<Shadow>& shadow = joining_->shadow;
  // Only once, because a write that reaches no peer is repeated for its whole lifespan and would prevent a match.
  if (!shadow || setpoint.version <= std::max(shadow->setpoint.version, joining_->previewed_version)) return;
  joining_->previewed_version = setpoint.version;
  shadow->setpoint = setpoint;
}

void Replica::initialise_target(const Setpoint& target) {
  state_.is_target_durable &= target.version <= state_.target.version;
  // A retry can bring an old version.
  const bool is_new = static_cast<Cycle>(target.version / kVersionsPerCycle) >= cycle_ - kSetpointLifespanCycles;
  state_.is_target_latest |= is_new;
  if (target.version > state_.target.version) change_target(target, is_new);
  state_.origin = SetpointOrigin::kStore;
}

bool Replica::is_target_unheard() const {
  return is_target_superseded(state_, state_.target.version, state_.absent_mask);
}

void Replica::change_target(const Setpoint& target, bool is_new) {
  // A new version looks old while this controller's clock is ahead, so the doubt does not depend on is_new.
  if (may_lack_setpoint_ || !was_target_heard_) raise_missed_version(target.version);
  may_lack_setpoint_ &= !is_new;
  state_.absent_mask = state_.own_mask | (is_new ? absent_peer_mask_ : 0);
  state_.stamp_report = {};
  state_.target = target;
}

void Replica::begin_driving(const Setpoint& target, std::uint8_t absent_mask) {
  if (target.version != state_.target.version || ((absent_mask | state_.absent_mask) & state_.own_mask) != 0)
    raise_missed_version(target.version);
  if (target.version != state_.target.version) state_.stamp_report = {};
  state_.target = target;
  state_.absent_mask = absent_mask;
  state_.origin = SetpointOrigin::kMemory;
  state_.state = ControllerState::kDriving;
}

void Replica::merge_absences(const ReplicaInput& input) {
  absent_peer_mask_ =
      kAllControllersMask & ~(input.driving_peer_mask | (input.witness != nullptr ? input.witness->heard_mask : 0U));
  may_lack_setpoint_ &= input.driving_peers.size() + 1 < kControllersPerUnit;
  for (const PeerState* peer : input.driving_peers) {
    if ((peer->absent_mask & state_.own_mask) != 0) raise_missed_version(peer->target.version);
  }
  if (state_.absent_mask != 0) state_.absent_mask &= intersect_absent_masks(input.driving_peers, state_.target.version);
  was_target_heard_ = !input.driving_peers.empty() && !is_target_unheard();
  // The peers can be committing a lower version, which this controller has skipped.
  if (unshared_cycle_count_ >= 2 && is_target_unheard()) raise_missed_version(state_.target.version);
}

bool Replica::update_durability(const ReplicaInput& input, std::uint64_t synced_version) {
  if (!state_.is_driving()) return false;
  const std::uint64_t version = state_.target.version;
  if (first_new_version_ == 0) [[unlikely]]
    first_new_version_ = std::max<std::uint64_t>(version + 1, std::max<Cycle>(cycle_, 0) * kVersionsPerCycle);
  state_.is_target_latest |= version >= first_new_version_;
  state_.is_target_durable = version != 0 && synced_version == version;
  if (!state_.is_target_durable) return false;
  if (committed_version_ == version) return true;
  // The peers can count this copy towards a commit with their present absent_mask.
  if (is_target_unheard()) raise_missed_version(version);
  const auto copy_count = 1 + std::ranges::count_if(input.driving_peers, [version](const PeerState* peer) {
                            return peer->is_target_durable && peer->target.version == version;
                          });
  if (copy_count < (witness_run_.version >= version ? kQuorumSize : int{kControllersPerUnit})) return false;
  committed_version_ = version;
  return true;
}

std::optional<RegulatorOutput> Replica::regulate(const ReplicaInput& input) {
  if (!state_.is_driving() && !joining_->shadow) {
    // An adopted median can be the mean of two floats.
    round_state(state_.regulator, cycle_);
    state_.source_mask = 0;
    return std::nullopt;
  }
  const RegulatorOutput output = step_regulator(*input.measurement, get_setpoint(), cycle_, state_.regulator);
  if ((output.limiter_mask & get_mask(Limiter::kFieldCurrentFallback)) != 0 && input.estimate != nullptr &&
      input.measurement->is_breaker_closed()) [[unlikely]] {
    regulator_.correct_held_current(*input.estimate, state_.regulator);
    round_state(state_.regulator, cycle_);
  }
  state_.command = output.command;
  state_.has_sensor_vote = input.sensor_count >= kMinVotingSampleCount;
  state_.sample_count = input.sample_count;
  state_.excluded_sensor_mask = input.excluded_sensor_mask;
  state_.outvoted_sensor_mask = input.outvoted_sensor_mask;
  state_.measurement_code = input.measurement_code;
  state_.regulator_cycle = cycle_;
  return output;
}

RegulatorOutput Replica::step_regulator(const Measurement& measurement, const Setpoint& setpoint, Cycle cycle,
                                        RegulatorState& state) const {
  return step_and_round(regulator_, measurement, regulator_.apply_order(measurement, setpoint, order_), cycle, state);
}

void Replica::stop_driving() {
  state_.state = ControllerState::kJoining;
  state_.is_target_durable = state_.target.version != 0 && state_.target.version == committed_version_;
  state_.is_target_latest = was_target_heard_ = false;
  first_new_version_ = 0;
  silent_cycle_count_ = unconfirmed_cycle_count_ = unheard_cycle_count_ = unshared_cycle_count_ = 0;
  witness_run_ = {};
  joining_->previous_measurement.reset();
  joining_->silent_round = {};
  joining_->shadow.reset();
}

void Replica::stop_in_isolation() {
  const SilentRound silent_round = joining_->silent_round;
  stop_driving();
  // Outputs that are one cycle late get one cycle more. A confirmed start cannot end this soon.
  if (silent_round.last_start_cycle < cycle_ - confirmation_cycles_ - 1) return;
  // One faulty bridge can fail one start. More retries would keep the peers from ever completing a silent round.
  // A start that lasted longer than a cycle has missed the peers' states meanwhile, so its silent round is void.
  const bool can_retry = silent_round.start_count == 1 && silent_round.last_start_cycle == cycle_ - 1;
  joining_->silent_round = can_retry ? silent_round : SilentRound{.must_complete = true};
}

bool Replica::detect_isolation(const ReplicaInput& input) {
  const bool has_peer = !input.driving_peers.empty();
  const bool has_witness = input.witness != nullptr;
  silent_cycle_count_ = has_peer || has_witness ? 0 : silent_cycle_count_ + 1;
  // A version that this controller lacks is acknowledged by all three peers, of which only one may have lost its disk.
  const auto has_no_newer_target = [this](const PeerState* peer) {
    return peer->target.version <= state_.target.version;
  };
  const bool is_confirmed =
      silent_cycle_count_ == 0 || std::ranges::count_if(input.joining_peers, has_no_newer_target) >= 2;
  unconfirmed_cycle_count_ = is_confirmed ? 0 : unconfirmed_cycle_count_ + 1;
  // The same witnesses let a joiner start with its own state, so an unheard controller must have stopped by then.
  if (has_peer || (has_witness && input.witness->heard_mask != 0)) {
    unheard_cycle_count_ = 0;
  } else if (!is_probe_witnessed(input)) {
    // Outputs that are one cycle late are still timely, and the first witness then shows the last probe.
    ++unheard_cycle_count_;
  }
  // A write that only an unheard controller has would surface whenever it is heard again. Rejoining drops it.
  count_unshared_cycles(input);
  return silent_cycle_count_ >= kSilenceLimitCycles || unconfirmed_cycle_count_ >= witness_run_length_ ||
         unheard_cycle_count_ >= listening_cycles_ || unshared_cycle_count_ > kSetpointLifespanCycles;
}

void Replica::count_unshared_cycles(const ReplicaInput& input) {
  if (input.driving_peers.empty() && !is_current(input.witness)) return;
  std::uint64_t version = is_current(input.witness) ? input.witness->target.version : 0;
  for (const PeerState* peer : input.driving_peers) version = std::max(version, peer->target.version);
  unshared_cycle_count_ = version < state_.target.version ? unshared_cycle_count_ + 1 : 0;
}

void Replica::merge_peers(const ReplicaInput& input) {
  merge_absences(input);
  for (const PeerState* peer : input.driving_peers) adopt_target(peer->target);
  state_.is_target_latest |= has_latest_target(input.driving_peers);
  // This controller can lack a committed version only after the loss of several disks.
  for (const PeerState* peer : input.joining_peers) {
    if (!peer->is_target_durable || peer->target.version <= state_.target.version || state_.is_target_latest ||
        is_target_superseded(*peer, state_.target.version, state_.absent_mask))
      continue;
    const auto may_be_later = [&](const PeerState* driver) {
      return has_later_stamp(*driver, *peer) ||
             ((input.new_peer_mask & peer->own_mask) != 0 && may_have_later_stamp(*driver, *peer));
    };
    if (std::ranges::any_of(list_states(input.driving_peers, &state_), may_be_later)) continue;
    if (state_.target.version != 0) restored_version_ = peer->target.version;
    adopt_target(peer->target);
  }
  merge_regulator_states(input);
}

void Replica::merge_regulator_states(const ReplicaInput& input) {
  // A joiner can repeat this step only if it has every state that the step begins from.
  const auto lacks_source = [&](const PeerState* joiner) {
    return (joiner->source_mask & input.own_mask) != 0 && (input.driving_peer_mask & ~joiner->source_mask) != 0;
  };
  const bool skips_vote =
      std::ranges::any_of(input.joining_peers, lacks_source) && unvoted_cycle_count_ < kMaxUnvotedCycleCount;
  unvoted_cycle_count_ = skips_vote ? unvoted_cycle_count_ + 1 : 0;
  state_.source_mask = input.own_mask | (skips_vote ? 0 : input.driving_peer_mask);
  const auto has_own_state = [this](const PeerState* peer) { return are_identical(peer->regulator, state_.regulator); };
  if (skips_vote || std::ranges::all_of(input.driving_peers, has_own_state)) return;
  adopt_regulator_state(list_states(input.driving_peers, &state_), state_);
}

void Replica::update_witness_run(const Witness* witness) {
  auto& versions = witness_run_.witnessed_versions;
  versions = {0, versions[0], versions[1]};
  static_assert(kSilenceLimitCycles == 3);
  // state_ is still what this controller published in the witness's cycle.
  versions[0] = is_current(witness) ? std::min(witness->target.version, state_.target.version) : 0;
  witness_run_.version =
      std::max(witness_run_.version, *std::min_element(versions.begin(), versions.begin() + witness_run_length_));
}

void Replica::follow_late_peers(const ReplicaInput& input) {
  // The bridges still apply a peer's commands when they are a cycle late, so it prevents a start and must be joinable.
  StaticVector<PeerState, kControllersPerUnit - 1> projected_states;
  ReplicaInput projected_input{.cycle = input.cycle, .measurement = input.measurement, .late_peers = input.late_peers};
  for (const PeerState* late_peer : input.late_peers) {
    PeerState& peer = projected_states.emplace_back(*late_peer);
    peer.command = step_regulator(*joining_->previous_measurement, peer.target, cycle_ - 1, peer.regulator).command;
    ++peer.regulator_cycle;
    projected_input.driving_peers.push_back(&peer);
  }
  follow_peers(projected_input, true);
}

void Replica::follow_peers(const ReplicaInput& input, bool are_peers_late) {
  std::optional<Shadow>& shadow = joining_->shadow;
  joining_->silent_round = {};
  const auto previous_result = shadow ? std::optional(StepResult{state_.command, state_.regulator}) : std::nullopt;
  adopt_regulator_state(list_states(input.driving_peers), state_);
  state_.source_mask = input.driving_peer_mask;
  if (input.measurement == nullptr) {
    shadow.reset();
    return;
  }
  std::optional<Setpoint> target;
  for (const PeerState* peer : input.driving_peers) keep_newest(target, peer->target);
  const std::uint8_t absent_mask = intersect_absent_masks(input.driving_peers, target->version);
  const auto supersedes_own_target = [this](const PeerState* peer) {
    return peer->is_target_latest || has_later_stamp(*peer, state_);
  };

  const bool has_own_match = shadow && matches_peer(*shadow, *target, input, are_peers_late);
  // A regulator can amplify the noise by which two sets of right sensors differ beyond kShadowTolerance. The
  // recomputation needs timely peers, because the projection of a late one uses this controller's samples.
  const auto recomputation =
      shadow && !has_own_match && !are_peers_late ? recompute_peer_step(*shadow, *target, input) : std::nullopt;
  const int match_count = has_own_match || recomputation ? std::min(shadow->match_count + 1, kShadowMatchCycles) : 0;
  // The shadow must have had the peers' setpoint in the cycle of their newest state, and since.
  if (match_count < kShadowMatchCycles || shadow->setpoint != *target ||
      (state_.is_target_durable && state_.target.version > target->version &&
       std::ranges::none_of(input.driving_peers, supersedes_own_target) &&
       !is_target_superseded(state_, target->version, absent_mask)) ||
      (are_peers_late && shadow->previous_version != target->version)) {
    shadow = Shadow{match_count, *target, state_.regulator, {}, shadow ? shadow->setpoint.version : 0, previous_result};
    if (are_peers_late || !input.has_current_sample) return;
    for (const PeerState* peer : input.driving_peers) shadow->peers.push_back(*peer);
    return;
  }
  joining_->recomputation = recomputation;
  // A peer that drove through the shadow cycles has every acknowledged version, so an uncommitted higher one is
  // dropped.
  begin_driving(*target, absent_mask);
  shadow.reset();
}

bool StepResult::matches_peer(const PeerState& peer) const {
  // The whole state counts: at the ceiling, command and integrator match whatever the measurement is.
  return std::abs(peer.command - command) <= Replica::kShadowTolerance &&
         sum_absolute_differences(peer.regulator, state) <= Replica::kShadowTolerance;
}

bool Replica::matches_peer(const Shadow& shadow, const Setpoint& setpoint, const ReplicaInput& input,
                           bool are_peers_late) const {
  // The previous cycle is recomputed with the setpoint that the peers had in it. Otherwise every write would restart
  // the count, and a busy unit could not meet the time to rejoin.
  StepResult result{.state = shadow.initial_state};
  result.command = step_regulator(*joining_->previous_measurement, setpoint, cycle_ - 1, result.state).command;
  for (std::size_t index = 0; index < input.driving_peers.size(); ++index) {
    const PeerState& peer = *input.driving_peers[index];
    if (peer.target != setpoint || !result.matches_peer(peer)) continue;
    // A projection uses this controller's samples, so only the published state shows a peer that has other ones.
    // follow_peers() does not join in the cycles in which there is nothing to compare with.
    if (!are_peers_late || !shadow.previous_result || shadow.previous_version != setpoint.version ||
        shadow.previous_result->matches_peer(*input.late_peers[index]))
      return true;
  }
  return false;
}

std::optional<StepResult> Replica::recompute_peer_step(const Shadow& shadow, const Setpoint& setpoint,
                                                       const ReplicaInput& input) const {
  for (const PeerState* peer : input.driving_peers) {
    StateList sources;
    for (const PeerState& source : shadow.peers) {
      if ((source.own_mask & peer->source_mask) != 0) sources.push_back(&source);
    }
    if (sources.empty() || peer->target != setpoint) continue;
    PeerState result;
    adopt_regulator_state(sources, result);
    // The decoded values are the peer's only if this controller's own sensors agree with them.
    const Measurement measurement = codec_.decode_measurement(peer->measurement_code, *joining_->previous_measurement);
    const double command = step_regulator(measurement, setpoint, cycle_ - 1, result.regulator).command;
    if (result.regulator == peer->regulator && static_cast<float>(command) == static_cast<float>(peer->command))
      return StepResult{command, result.regulator};
  }
  return std::nullopt;
}

void Replica::update_silent_round(const ReplicaInput& input) {
  SilentRound& silent_round = joining_->silent_round;
  if (input.measurement != nullptr) silent_round.operating_point.add_measurement(*input.measurement);
  const Cycle first_cycle = silent_round.first_witness_cycle;
  if (input.driving_state_cycle >=
      (first_cycle != kNoCycle ? std::max(first_cycle, cycle_ - listening_cycles_ + 1) : cycle_)) {
    silent_round.last_driving_state_cycle = cycle_;
  } else if (input.driving_state_cycle != kNoCycle) {
    silent_round.last_old_state_cycle = cycle_;
  }
  if (input.joining_peers.size() + 1 < kQuorumSize) {
    silent_round.first_quorum_cycle = kNoCycle;
  } else if (silent_round.first_quorum_cycle == kNoCycle) {
    silent_round.first_quorum_cycle = cycle_;
  }
  if (input.witness == nullptr) {
    // A controller that receives nothing may miss a peer's start.
    if (input.measurement == nullptr) silent_round.first_witness_cycle = kNoCycle;
    // A pause fills the receive queue, so the first step after it can lack samples.
    const bool was_receiving = joining_->previous_measurement || joining_->resume_cycle == cycle_ - 1;
    if (input.measurement != nullptr && was_receiving) silent_round.last_silent_bridge_cycle = cycle_;
    return;
  }
  if (input.witness->heard_mask != 0) {
    silent_round = {};
    return;
  }
  if (silent_round.first_witness_cycle == kNoCycle) {
    // A silent bridge's turn counts. Otherwise it would delay both the beginning of the round and its end.
    silent_round.first_witness_cycle = silent_round.last_silent_bridge_cycle == cycle_ - 1 ? cycle_ - 1 : cycle_;
  }
  if (input.witness->validity == WitnessValidity::kNone) return;
  if (cycle_ - silent_round.last_setpoint_witness_cycle > witness_run_length_)
    silent_round.first_setpoint_witness_cycle = cycle_;
  silent_round.last_setpoint_witness_cycle = cycle_;
  keep_newest(silent_round.newest_target, input.witness->target);
}

bool Replica::has_listened_since(Cycle first_cycle) const {
  return first_cycle != kNoCycle && cycle_ - first_cycle + 1 >= listening_cycles_;
}

bool Replica::has_witness_round() const {
  const SilentRound& silent_round = joining_->silent_round;
  return silent_round.last_setpoint_witness_cycle == cycle_ &&
         has_listened_since(silent_round.first_setpoint_witness_cycle);
}

bool Replica::can_start(const ReplicaInput& input) const {
  const SilentRound& silent_round = joining_->silent_round;
  if (input.measurement == nullptr) return false;
  // A controller whose commands arrive late or never would drive without preventing another start.
  if (!is_probe_witnessed(input)) return false;
  const StateList present = list_states(input.joining_peers, &state_);
  if (is_comparing_stamps({present.data(), present.size()}, input.new_peer_mask)) return false;
  const bool are_all_present = present.size() == kControllersPerUnit;
  const bool has_memory = state_.origin == SetpointOrigin::kMemory;
  const auto memory_count = std::ranges::count(present, SetpointOrigin::kMemory, &PeerState::origin);
  // Nobody else can be driving, and one of any two memories holds each acknowledged version.
  // A restarted controller always waits, until any vote of its previous incarnation has left the vote window.
  if (are_all_present && has_memory && memory_count >= 2 && !silent_round.must_complete) {
    // A clock that steps back replaces a peer's driving state with a joining one of the same cycle.
    return input.witness->heard_mask == 0 && input.driving_state_cycle < cycle_ - 1;
  }

  // Otherwise only the bridges can tell that no unreachable controller drives.
  if (!has_listened_since(silent_round.first_witness_cycle)) return false;
  // The first sample determines a new regulator state, so a peer with current samples gets a round to start first.
  if (memory_count == 0 && input.has_old_samples &&
      !has_listened_since(silent_round.first_witness_cycle + listening_cycles_))
    return false;
  // The late states of a peer that still drives can miss one step.
  if (silent_round.last_driving_state_cycle >= cycle_ - 1) return false;
  // The sender of older states has stopped by now, unless the states of another absent peer keep it driving.
  if (silent_round.last_old_state_cycle >= cycle_ - 1 && !has_listened_since(silent_round.first_quorum_cycle))
    return false;

  return (has_memory && has_witness_round()) || has_enough_copies(present, silent_round.newest_target);
}

void Replica::start_driving(const ReplicaInput& input) {
  const StateList present = list_states(input.joining_peers, &state_);
  std::optional<Setpoint> target = joining_->silent_round.newest_target;
  if (const auto stored = select_start_setpoint({present.data(), present.size()}, has_witness_round()))
    keep_newest(target, *stored);
  if (is_restoring_setpoint({present.data(), present.size()}, target->version)) restored_version_ = target->version;
  // begin_driving() and adopt_regulator_state() change this controller's entry of `present`.
  const std::optional<double> held_reference_pu = find_held_reference({present.data(), present.size()}, *target);
  begin_driving(*target, find_absent_mask({present.data(), present.size()}, target->version));
  adopt_regulator_state(present, state_);
  state_.source_mask = 0;
  if (state_.regulator_cycle == kNoCycle) {
    // A version that is ahead of the clock is from an earlier run.
    const auto version_cycle = static_cast<Cycle>(target->version / kVersionsPerCycle);
    const bool has_age = target->version != 0 && version_cycle <= cycle_;
    state_.regulator = regulator_.make_initial_state(
        joining_->silent_round.operating_point.smooth_measurement(*input.measurement), *target,
        {.setpoint_age_cycles = has_age ? std::optional(cycle_ - version_cycle) : std::nullopt,
         .is_restart = joining_->silent_round.newest_target.has_value(),
         .held_reference_pu = held_reference_pu});
  } else if (held_reference_pu && input.measurement->is_breaker_closed()) {
    // The newest regulator state can be from before the setpoint.
    state_.regulator[kVoltageReferenceIndex] = *held_reference_pu;
  }
  joining_->silent_round.last_start_cycle = cycle_;
  ++joining_->silent_round.start_count;
  // The silent round continues until the first command is heard. If it is not, a peer may start in the next cycle.
  unheard_cycle_count_ = listening_cycles_ - confirmation_cycles_;
}

}  // namespace peerex
