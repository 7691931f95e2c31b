// Applies the traces of spec/setpoint.pml to the classes that it models.

#include <gtest/gtest.h>

#include <fstream>
#include <map>
#include <set>

#include "config/schedule.h"
#include "nodes/controller/binding_acceptor.h"
#include "nodes/controller/binding_catch_up.h"
#include "nodes/gateway/request_queue.h"
#include "tests/spec/replay/stepped_replica.h"
#include "tests/spec/replay/trace.h"
#include "tests/support/store_disk.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;
using Phase = BindingCatchUp::Phase;

constexpr std::uint64_t kRequestKey = 1;
constexpr std::uint64_t kGatewayIncarnation = 1;
/// The model does not wait for the third peer.
constexpr int kCatchUpTimeoutCycles = -1;

/// The model's versions and ballots advance in steps of 4, as those of so many gateways do.
constexpr int kModelGatewayCount = 4;
/// Attempt a with an id is on gateway a + 1, and has this times a + 1 as its round.
constexpr std::uint64_t kRoundFactor = kModelGatewayCount + 1;
constexpr double kValuePu = 1;

std::uint64_t get_model_ballot(Ballot ballot) { return get_epoch(ballot) * 4 + get_round(ballot) / kRoundFactor; }

const PlantConfig& get_plant() {
  static const PlantConfig kPlant = [] {
    PlantConfig plant = parse_scenario("plant.unit_count = 1").plant;
    plant.layout.gateway_count = kModelGatewayCount;
    return plant;
  }();
  return kPlant;
}

/// A gateway with one attempt. Its time stands still, so nothing times out.
class Gateway {
 public:
  Gateway(std::uint64_t attempt, AttemptKind kind)
      : index_(has_request_id(kind) ? static_cast<int>(attempt) + 1 : 0),
        queue_(get_plant(), index_, kGatewayIncarnation) {
    EXPECT_TRUE(queue_.add_request({.request_key = kRequestKey, .value_pu = kValuePu, .kind = kind}, 0));
    advance_attempt();
  }

  void add_reply(std::size_t controller_index, SetpointReply reply, const std::optional<BindingVote>& vote = {}) {
    reply.poll_number = ++poll_number_;
    SetpointReply::Items items;
    if (vote) {
      items.push_back({vote->binding, vote->promised_ballot});
      reply.promised_mask = vote->is_promised;
      reply.accepted_mask = vote->is_accepted;
      reply.is_complete = vote->is_complete;
    }
    queue_.add_reply(controller_index, 0, reply, items);
  }

  /// Acts on the replies so far, and updates the members below.
  Gateway& advance_attempt() {
    std::vector<ClientReply> results;
    const auto [header, items] =
        queue_.advance_requests({.clock_cycle = get_plant().timing.first_cycle - kWarmUpCycleCount + index_}, results);
    written_version = std::max(written_version, header.write.version);
    proposed_version = items.empty() ? written_version : items.front().version;
    if (!results.empty() && results.front().result == SetpointResult::kAcknowledged)
      written_version = acknowledged_version = results.front().version;
    return *this;
  }

  std::uint64_t proposed_version = 0;
  /// It outlasts the attempt, because a write can be delayed.
  std::uint64_t written_version = 0;
  std::uint64_t acknowledged_version = 0;

 private:
  int index_;
  RequestQueue queue_;
  std::int64_t poll_number_ = 0;
};

struct Controller {
  Controller(StoreDisk& disk, std::size_t index, std::uint64_t incarnation)
      : store({}, disk, disk), acceptor(store), catch_up(store, index, incarnation, kCatchUpTimeoutCycles) {}

  SetpointStore store;
  BindingAcceptor acceptor;
  BindingCatchUp catch_up;
  /// The model begins with controllers that have caught up in epoch 0.
  bool has_restarted = false;
  bool is_driving = true;
  int copy_count = 0;

  [[nodiscard]] std::uint64_t get_version() const { return store.get_setpoint().value().version; }
  [[nodiscard]] Phase get_phase() const { return has_restarted ? catch_up.get_phase() : Phase::kCaughtUp; }
};

/// Four controllers and the attempts of one request. An action that the classes do not permit has no effect.
class Unit {
 public:
  Unit() {
    for (std::size_t index = 0; index < kControllersPerUnit; ++index) {
      disks_[index].file = encode_store({.setpoint = Setpoint{}}, {});
      controllers_[index].emplace(disks_[index], index, ++incarnation_);
    }
  }

  /// Stops after the line "reset".
  void apply_trace(std::istream& trace) {
    for (std::string line; std::getline(trace, line) && line != "reset";) {
      auto [action, arguments] = TraceLine(line);
      translate_indices(action, arguments);
      apply_action(action, arguments);
      const std::optional<std::vector<std::uint64_t>> actual = observe_state(action, arguments);
      if (actual && actual != arguments && first_difference.empty())
        first_difference = line + ", but got " + testing::PrintToString(*actual);
      check_properties();
      ++action_counts[action];
    }
  }

  /// The first line whose expectation the classes did not meet.
  std::string first_difference;
  std::map<std::string, int> action_counts;

 private:
  /// The model sorts its controllers after each action.
  void translate_indices(const std::string& action, std::vector<std::uint64_t>& arguments) {
    if (action == "swap") std::swap(indices_[arguments[0]], indices_[arguments[1]]);
    if (std::set<std::string>{"expect", "query", "restart", "evict", "stop", "follow", "start", "expect_setpoint"}
            .contains(action))
      arguments[0] = indices_[arguments[0]];
    if (std::set<std::string>{"query", "prepare", "accept", "vote", "poll", "read", "write", "follow"}.contains(action))
      arguments[1] = indices_[arguments[1]];
  }

  void apply_action(const std::string& action, const std::vector<std::uint64_t>& arguments) {
    if (action == "prepare") {
      poll_controller(arguments[0], arguments[1], false);
    } else if (action == "propose" && get_proposer(arguments[0]).can_propose()) {
      get_proposer(arguments[0]).propose_binding(arguments[1], hash_content(ControlMode::kVoltage, kValuePu));
    } else if (action == "accept") {
      send_proposal(arguments[0], arguments[1]);
    } else if (action == "vote" || action == "poll") {
      poll_controller(arguments[0], arguments[1], action == "vote");
    } else if (action == "query") {
      query_peer(arguments[0], arguments[1]);
    } else if (action == "restart") {
      restart_controller(arguments[0], arguments[1] != 0);
    } else if (action == "evict") {
      evict_binding(arguments[0]);
    } else if (action == "stop") {
      controllers_[arguments[0]]->is_driving = false;
    } else if (action == "read") {
      get_gateway(arguments[0], AttemptKind::kAnonymous).add_reply(arguments[1], make_reply(arguments[1]));
    } else if (action == "write") {
      SteppedReplica driver = make_replica(arguments[1]);
      driver.get_replica().adopt_target(
          SteppedReplica::make_setpoint(get_gateway(arguments[0]).advance_attempt().written_version));
      store_replica(arguments[1], driver);
    } else if (action == "follow") {
      SteppedReplica follower = make_replica(arguments[0]);
      SteppedReplica driver = make_replica(arguments[1]);
      follower.follow_driver(driver);
      store_replica(arguments[0], follower);
    } else if (action == "start") {
      start_controller(arguments[0], std::span(arguments).subspan(1));
    } else if (action == "acknowledge") {
      send_votes(get_gateway(arguments[0]));
    }
  }

  /// Returns the values that an "expect" line should have, or nullopt for another line.
  std::optional<std::vector<std::uint64_t>> observe_state(const std::string& action,
                                                          const std::vector<std::uint64_t>& arguments) {
    if (action == "expect") {
      const Controller& controller = *controllers_[arguments[0]];
      const Binding binding = controller.store.get_bindings().find_binding(kRequestKey);
      return std::vector{arguments[0],
                         static_cast<std::uint64_t>(controller.get_phase()),
                         controller.store.get_epoch(),
                         get_model_ballot(binding.ballot),
                         binding.version,
                         controller.get_version()};
    }
    if (action == "expect_proposal") {
      const Binding& proposal = get_proposer(arguments[0]).get_proposal();
      return std::vector{arguments[0], get_model_ballot(proposal.ballot), proposal.version};
    }
    if (action == "expect_chosen")
      return std::vector{arguments[0], get_proposer(arguments[0]).get_chosen_binding().value_or(Binding{}).version};
    if (action == "expect_version")
      return std::vector{arguments[0], get_gateway(arguments[0]).advance_attempt().proposed_version};
    if (action == "expect_setpoint") {
      const Controller& controller = *controllers_[arguments[0]];
      return controller.is_driving ? std::vector{arguments[0], controller.get_version()} : std::vector{arguments[0]};
    }
    if (action == "acknowledge")
      return std::vector{arguments[0], get_gateway(arguments[0]).advance_attempt().acknowledged_version};
    return std::nullopt;
  }

  void check_properties() {
    for (const auto& [index, proposer] : proposers_) {
      const std::optional<Binding>& chosen = proposer.get_chosen_binding();
      if (!chosen || was_evicted_) continue;
      if (chosen_version_ == 0) chosen_version_ = chosen->version;
      EXPECT_EQ(chosen->version, chosen_version_) << "attempt " << index;
    }
  }

  BindingProposer& get_proposer(std::uint64_t index) {
    return proposers_.try_emplace(index, kRequestKey, kRoundFactor * (index + 1)).first->second;
  }

  Gateway& get_gateway(std::uint64_t attempt, AttemptKind kind = AttemptKind::kRetriable) {
    return gateways_.try_emplace(attempt, attempt, kind).first->second;
  }

  /// The model reads only the register. The highest bound version, which a real reply also has, can only raise a
  /// version.
  [[nodiscard]] SetpointReply make_reply(std::size_t index) const {
    return {.setpoint = controllers_[index]->store.get_setpoint().value(), .is_driving = 1};
  }

  [[nodiscard]] SteppedReplica make_replica(std::size_t index) const {
    const Controller& controller = *controllers_[index];
    return controller.is_driving ? SteppedReplica::make_driver(get_plant(), controller.get_version())
                                 : SteppedReplica(get_plant(), controller.get_version());
  }

  void store_replica(std::size_t index, SteppedReplica& replica) {
    controllers_[index]->is_driving = replica.is_driving();
    if (replica.is_driving()) controllers_[index]->store.set_setpoint(replica.get_replica().get_setpoint());
    sync_store(index);
  }

  /// `is_present` is in the model's order.
  void start_controller(std::size_t index, std::span<const std::uint64_t> is_present) {
    // The model has no bridge that remembers a setpoint.
    CycleInputs inputs{.witness_validity = WitnessValidity::kNone};
    for (std::size_t rank = 0; rank < kControllersPerUnit; ++rank) {
      if (is_present[rank] != 0 && indices_[rank] != index)
        inputs.peers.push_back(SteppedReplica::make_joining_peer(controllers_[indices_[rank]]->get_version()));
    }
    SteppedReplica starter = make_replica(index);
    starter.run_until_driving(inputs);
    store_replica(index, starter);
  }

  void sync_store(std::size_t index) { disks_[index].sync_store(controllers_[index]->store); }

  /// The model syncs the store whenever the epoch rises.
  void change_controller(std::size_t index, const auto& change) {
    const std::uint64_t epoch = controllers_[index]->store.get_epoch();
    change(*controllers_[index]);
    if (controllers_[index]->store.get_epoch() != epoch) sync_store(index);
  }

  void send_proposal(std::uint64_t attempt, std::size_t index) {
    if (controllers_[index]->get_phase() == Phase::kReadingEpochs) return;
    change_controller(index, [&](Controller& controller) {
      controller.acceptor.handle_proposal(get_proposer(attempt).get_proposal(), kGatewayIncarnation);
    });
  }

  void poll_controller(std::uint64_t attempt, std::size_t index, bool syncs_store) {
    if (get_proposer(attempt).get_proposal().version == 0) send_proposal(attempt, index);
    if (syncs_store) sync_store(index);
    std::optional<BindingVote> vote = controllers_[index]->acceptor.get_vote(kRequestKey, kGatewayIncarnation);
    if (!vote) return;
    // The model does not wait for controllers that have caught up, which matters only if disks are lost together.
    vote->is_complete = true;
    get_proposer(attempt).add_vote(index, *vote);
    get_gateway(attempt).add_reply(index, make_reply(index), vote);
  }

  void query_peer(std::size_t index, std::size_t peer) {
    BindingCatchUp& catch_up = controllers_[index]->catch_up;
    const Phase phase = catch_up.get_phase();
    // Every peer counts as silent, and each key range needs one query.
    constexpr int kCycleCount = BindingTransfer::kKeyRangeCount * BindingCatchUp::kUnansweredQueryPeriodCycles;
    for (int cycle = 0; cycle < kCycleCount && catch_up.get_phase() == phase; ++cycle) {
      const std::optional<BindingTransfer> query = catch_up.advance_cycle();
      if (!query) continue;
      // The first answer can precede the sync of the peer's epoch.
      for (int repetition = 0; repetition < 2 && catch_up.get_phase() == phase; ++repetition) {
        std::optional<BindingCatchUp::Page> page = controllers_[peer]->catch_up.answer_query(*query);
        if (controllers_[peer]->store.get_synced_epoch() < query->epoch) sync_store(peer);
        if (page) change_controller(index, [&](Controller&) { catch_up.handle_page(peer, *page); });
      }
    }
    if (phase != Phase::kCopying || ++controllers_[index]->copy_count < 2) return;
    sync_store(index);
    std::ignore = catch_up.advance_cycle();
  }

  void restart_controller(std::size_t index, bool loses_disk) {
    disks_[index].requests.clear();
    if (loses_disk) disks_[index].file = encode_store({.setpoint = Setpoint{}}, {});
    Controller& controller = controllers_[index].emplace(disks_[index], index, ++incarnation_);
    controller.has_restarted = true;
    controller.is_driving = false;
  }

  void evict_binding(std::size_t index) {
    was_evicted_ = true;
    // A real eviction takes a full table. The store is replaced in place, so the acceptor keeps its promises.
    SetpointStore& store = controllers_[index]->store;
    const StoreHeader header{.epoch = store.get_epoch(), .setpoint = store.get_setpoint()};
    disks_[index].file = encode_store({}, {});
    store = SetpointStore({}, disks_[index], disks_[index]);
    store.raise_epoch(header.epoch);
    store.set_setpoint(header.setpoint.value());
    sync_store(index);
  }

  /// The witnesses confirm the lowest version of the driving controllers, which is the result of spec/cycle.pml.
  void send_votes(Gateway& gateway) const {
    std::uint64_t witnessed_version = UINT64_MAX;
    for (const auto& controller : controllers_) {
      if (controller->is_driving)
        witnessed_version = std::min(witnessed_version, controller->store.get_setpoint()->version);
    }
    for (std::size_t index = 0; index < kControllersPerUnit; ++index) {
      if (!controllers_[index]->is_driving) continue;
      SetpointReply reply = make_reply(index);
      reply.synced_version = controllers_[index]->store.get_synced_version();
      reply.witnessed_version = witnessed_version;
      gateway.add_reply(index, reply);
    }
  }

  std::array<StoreDisk, kControllersPerUnit> disks_;
  std::array<std::optional<Controller>, kControllersPerUnit> controllers_;
  std::array<std::uint64_t, kControllersPerUnit> indices_{0, 1, 2, 3};
  std::map<std::uint64_t, BindingProposer> proposers_;
  /// They get the proposers' votes. Only the traces with the register have expectations of them.
  std::map<std::uint64_t, Gateway> gateways_;
  std::uint64_t incarnation_ = 0;
  std::uint64_t chosen_version_ = 0;
  bool was_evicted_ = false;
};

TEST(SetpointReplay, ClassesFollowEachRandomTrace) {
  std::map<std::string, int> action_counts;
  for (const fs::path& path : list_traces("setpoint", "random")) {
    SCOPED_TRACE(path);
    for (std::ifstream trace(path); trace;) {
      Unit unit;
      unit.apply_trace(trace);
      ASSERT_EQ(unit.first_difference, "") << "before byte " << trace.tellg();
      for (const auto& [action, count] : unit.action_counts) action_counts[action] += count;
    }
  }
  for (const char* action : {"expect_proposal", "expect_chosen", "query", "restart", "evict", "read", "expect_version",
                             "write", "follow", "start", "acknowledge"})
    EXPECT_GT(action_counts[action], 100) << action;
}

TEST(SetpointReplay, ClassesLeaveEachCounterexampleAndKeepOneVersion) {
  const std::vector<fs::path> paths = list_traces("setpoint", "counterexamples");
  EXPECT_EQ(paths.size(), PEEREX_SETPOINT_COUNTEREXAMPLE_COUNT);
  for (const fs::path& path : paths) {
    SCOPED_TRACE(path);
    Unit unit;
    std::ifstream trace(path);
    unit.apply_trace(trace);
    EXPECT_NE(unit.first_difference, "");
    RecordProperty(path.stem(), unit.first_difference);
  }
}

}  // namespace
}  // namespace peerex
