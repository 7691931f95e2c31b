// Applies the traces of spec/start.pml to two Replicas: the joiner, for the start rules, and the peer, for the stop
// rules.

#include <gtest/gtest.h>

#include <fstream>
#include <map>
#include <utility>

#include "tests/spec/replay/stepped_replica.h"
#include "tests/spec/replay/trace.h"

namespace peerex {
namespace {

// These have the values of the model's macros.
enum class PeerContact : std::uint8_t { kNone, kJoinerState, kOtherState, kCommandWitness, kProbeWitness };
enum class PeerFrame : std::uint8_t { kNone, kTimely, kOld, kLate, kFuture, kReplaced };
enum class OtherStates : std::uint8_t { kIncomplete, kJoining, kDriving };

/// A "cycle" line: the inputs, and then the model's state after them.
struct ModelCycle {
  explicit ModelCycle(const std::vector<std::uint64_t>& values)
      : peer_contact(static_cast<PeerContact>(values.at(0))),
        peer_frame(static_cast<PeerFrame>(values.at(1))),
        other_states(static_cast<OtherStates>(values.at(2))),
        inputs{.was_paused = values.at(3) != 0,
               .has_sample = values.at(4) != 0,
               .has_old_samples = values.at(5) != 0,
               .has_witness = values.at(6) != 0,
               .shows_command = values.at(7) != 0,
               .shows_probe = values.at(8) != 0},
        is_driving(values.at(9) != 0),
        has_started(values.at(10) != 0),
        is_start_pending(values.at(11) != 0),
        is_peer_driving(values.at(12) != 0) {}

  PeerContact peer_contact;
  PeerFrame peer_frame;
  OtherStates other_states;
  CycleInputs inputs;
  bool is_driving;
  bool has_started;
  bool is_start_pending;
  bool is_peer_driving;
};

/// No joiner matches its command, because the model joins a driver in an action of its own.
PeerState make_driving_peer(const SteppedReplica& receiver) {
  return {.state = ControllerState::kDriving,
          .origin = SetpointOrigin::kMemory,
          .target = SteppedReplica::make_setpoint(0),
          .command = 10,
          .regulator_cycle = receiver.get_next_cycle() - 1};
}

class StartReplay {
 public:
  /// Stops at the first difference.
  void apply_trace(std::istream& trace) {
    for (std::string text; first_difference.empty() && std::getline(trace, text);) {
      const auto [action, arguments] = TraceLine(text);
      if (action == "unit") {
        begin_trace(arguments.at(0), arguments.at(1) != 0);
      } else if (action == "stop_peer") {
        peer_.reset();
      } else if (action == "join") {
        joiner_ = SteppedReplica::make_driver(plant_, 0);
        is_driving_ = is_confirmed_ = is_comparable_ = true;
        has_started_ = false;
      } else if (action == "cycle") {
        const ModelCycle model(arguments);
        if (!run_joiner(model)) first_difference = "the joiner differs in: " + text;
        if (!run_peer(model)) first_difference = "the peer differs in: " + text;
      }
    }
  }

  std::string first_difference;
  /// Counts the transitions in which the classes agreed with the model.
  std::map<std::string, int> transition_counts;

 private:
  void begin_trace(std::uint64_t bridge_count, bool may_have_old_samples) {
    plant_ = parse_scenario("plant.unit_count = 1\nplant.bridges_per_unit = " + std::to_string(bridge_count)).plant;
    boots_at_pause_ = may_have_old_samples;
    replace_joiner();
  }

  /// Like the model's joiner, the new one drives or has just begun to listen.
  void replace_joiner() {
    joiner_ = boots_at_pause_ ? SteppedReplica(plant_, 0) : SteppedReplica::make_driver(plant_, 0);
    for (int count = 0; count < 2 && !is_driving_; ++count)
      joiner_->run_cycle({.has_sample = false, .has_witness = false});
  }

  [[nodiscard]] CycleInputs make_joiner_inputs(const ModelCycle& model, SetpointOrigin origin) const {
    CycleInputs inputs = model.inputs;
    const PeerState joining_peer = SteppedReplica::make_joining_peer(0, origin);
    if (model.other_states == OtherStates::kJoining) inputs.peers = {joining_peer, joining_peer};
    if (model.other_states == OtherStates::kDriving) inputs.peers = {make_driving_peer(*joiner_)};
    if (model.peer_frame == PeerFrame::kTimely)
      inputs.peers.push_back(peer_ ? make_driving_peer(*joiner_) : joining_peer);
    if (model.peer_frame == PeerFrame::kReplaced) inputs.peers.push_back(joining_peer);
    const std::map<PeerFrame, Cycle> ages{
        {PeerFrame::kOld, 50}, {PeerFrame::kLate, 1}, {PeerFrame::kFuture, -1}, {PeerFrame::kReplaced, 1}};
    if (ages.contains(model.peer_frame))
      inputs.driving_state_cycle = joiner_->get_next_cycle() - ages.at(model.peer_frame);
    if (is_driving_ && !inputs.was_paused && inputs.has_sample) {
      // A driving controller sends no probe, so only the first witness after its start can show one.
      inputs.shows_probe &= has_started_;
      // The model has the stop rules only for the peer.
      if (is_confirmed_) inputs.has_witness = inputs.shows_command = true;
    }
    // A controller that stops ignores the inputs of that cycle. One that restarts does not know that it has stopped.
    if (is_driving_ && inputs.was_paused && boots_at_pause_) return {.has_witness = false};
    return inputs;
  }

  /// Returns false if the replica and the model differ.
  bool run_joiner(const ModelCycle& model) {
    if (model.inputs.was_paused && (!std::exchange(is_comparable_, true) || boots_at_pause_)) replace_joiner();
    const SetpointOrigin origin = joiner_->get_replica().get_state().origin;
    const CycleInputs inputs = make_joiner_inputs(model, origin);
    // The model chooses anew in each cycle whether anybody has a regulator state, which a replica cannot.
    const bool are_all_present = inputs.peers.size() + 1 == kControllersPerUnit;
    if (origin == SetpointOrigin::kMemory ? inputs.has_old_samples
                                          : are_all_present && inputs.has_sample && !inputs.has_old_samples)
      is_comparable_ = false;
    const bool was_start_pending = is_driving_ && !is_confirmed_;
    joiner_->run_cycle(inputs);
    is_driving_ = model.is_driving;
    has_started_ = model.has_started;
    is_confirmed_ = model.is_driving && !model.is_start_pending;
    // In the model the conditions on the setpoint always hold. A replica needs three copies, or a round of witnesses.
    witness_count_ = inputs.has_witness ? witness_count_ + 1 : 0;
    const bool has_setpoint = inputs.peers.size() + 1 >= kQuorumSize ||
                              (origin == SetpointOrigin::kMemory && witness_count_ > plant_.layout.bridges_per_unit);
    if (model.has_started && !joiner_->is_driving() && !has_setpoint) is_comparable_ = false;
    if (!is_comparable_) return true;
    if (model.has_started) {
      ++transition_counts[inputs.has_old_samples ? "start on old samples"
                          : are_all_present      ? "start of all four"
                                                 : "start"];
    }
    if (was_start_pending && !model.is_driving && inputs.has_sample && !inputs.was_paused)
      ++transition_counts["failed start"];
    return joiner_->is_driving() == model.is_driving;
  }

  /// Returns false if the replica and the model differ.
  bool run_peer(const ModelCycle& model) {
    using enum PeerContact;
    if (!peer_) {
      if (model.peer_contact == kProbeWitness) {
        peer_ = SteppedReplica::make_starter(plant_, 0);
      } else if (model.peer_contact != kNone) {
        peer_ = SteppedReplica::make_driver(plant_, 0);
      }
      return true;
    }
    CycleInputs inputs{.shows_command = model.peer_contact == kCommandWitness,
                       .shows_probe = model.peer_contact == kProbeWitness};
    if (model.peer_contact == kJoinerState || model.peer_contact == kOtherState)
      inputs.peers = {make_driving_peer(*peer_)};
    peer_->run_cycle(inputs);
    if (!peer_->is_driving()) {
      peer_.reset();
      ++transition_counts["stop of the peer"];
    }
    return peer_.has_value() == model.is_peer_driving;
  }

  PlantConfig plant_;
  std::optional<SteppedReplica> joiner_;
  /// nullopt unless it drives.
  std::optional<SteppedReplica> peer_;
  /// A pause in the trace is a restart, after which the joiner has no regulator state.
  bool boots_at_pause_ = false;
  /// The model's joiner after the previous cycle. It is confirmed if it drives and its start is not pending.
  bool is_driving_ = false;
  bool has_started_ = false;
  bool is_confirmed_ = false;
  /// False from a cycle that no replica can have until the next pause or join.
  bool is_comparable_ = true;
  /// Consecutive cycles with a witness.
  int witness_count_ = 0;
};

TEST(StartReplay, ReplicasFollowEachRandomTrace) {
  std::map<std::string, int> transition_counts;
  for (const std::filesystem::path& path : list_traces("start", "random")) {
    StartReplay replay;
    std::ifstream trace(path);
    replay.apply_trace(trace);
    EXPECT_EQ(replay.first_difference, "") << path << ", before byte " << trace.tellg();
    for (const auto& [name, count] : replay.transition_counts) transition_counts[name] += count;
  }
  for (const char* name : {"start", "start of all four", "start on old samples", "failed start", "stop of the peer"}) {
    EXPECT_GT(transition_counts[name], 50) << name;
    RecordProperty(name, transition_counts[name]);
  }
}

TEST(StartReplay, ReplicasLeaveEachCounterexample) {
  const std::vector<std::filesystem::path> paths = list_traces("start", "counterexamples");
  EXPECT_EQ(paths.size(), PEEREX_START_COUNTEREXAMPLE_COUNT);
  for (const std::filesystem::path& path : paths) {
    StartReplay replay;
    std::ifstream trace(path);
    replay.apply_trace(trace);
    EXPECT_NE(replay.first_difference, "") << path;
  }
}

}  // namespace
}  // namespace peerex
