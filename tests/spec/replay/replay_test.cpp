// Applies the traces of spec/setpoint.pml to the classes that it models.

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <set>
#include <sstream>

#include "nodes/controller/binding_acceptor.h"
#include "nodes/controller/binding_catch_up.h"
#include "nodes/gateway/binding_proposer.h"
#include "nodes/gateway/reply_history.h"
#include "tests/support/store_disk.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;
using Phase = BindingCatchUp::Phase;

constexpr std::uint64_t kRequestKey = 1;
constexpr std::uint64_t kGatewayIncarnation = 1;
/// The model does not wait for the third peer.
constexpr int kCatchUpTimeoutCycles = -1;

std::uint64_t get_model_ballot(Ballot ballot) { return get_epoch(ballot) * 4 + get_round(ballot); }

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
      std::istringstream words(line);
      std::string action;
      words >> action;
      std::vector<std::uint64_t> arguments{std::istream_iterator<std::uint64_t>(words), {}};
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
    if (std::set<std::string>{"expect", "query", "restart", "evict", "write", "stop"}.contains(action))
      arguments[0] = indices_[arguments[0]];
    if (std::set<std::string>{"query", "prepare", "accept", "vote", "poll"}.contains(action))
      arguments[1] = indices_[arguments[1]];
  }

  void apply_action(const std::string& action, const std::vector<std::uint64_t>& arguments) {
    if (action == "prepare") {
      poll_controller(arguments[0], arguments[1], false);
    } else if (action == "propose" && get_proposer(arguments[0]).can_propose()) {
      get_proposer(arguments[0]).propose_binding(arguments[1], 0);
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
    } else if (action == "write") {
      controllers_[arguments[0]]->store.set_setpoint({.version = arguments[1]});
      controllers_[arguments[0]]->is_driving = true;
      sync_store(arguments[0]);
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
                         controller.store.get_setpoint().value().version};
    }
    if (action == "expect_proposal") {
      const Binding& proposal = get_proposer(arguments[0]).get_proposal();
      return std::vector{arguments[0], get_model_ballot(proposal.ballot), proposal.version};
    }
    if (action == "expect_chosen")
      return std::vector{arguments[0], get_proposer(arguments[0]).get_chosen_binding().value_or(Binding{}).version};
    if (action == "acknowledge") return std::vector{is_committed(arguments[0]) ? arguments[0] : 0};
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
    return proposers_.try_emplace(index, kRequestKey, index + 1).first->second;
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
    vote->is_caught_up = true;
    get_proposer(attempt).add_vote(index, *vote);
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
  [[nodiscard]] bool is_committed(std::uint64_t version) const {
    std::uint64_t witnessed_version = UINT64_MAX;
    for (const auto& controller : controllers_) {
      if (controller->is_driving)
        witnessed_version = std::min(witnessed_version, controller->store.get_setpoint()->version);
    }
    ReplyHistory replies;
    for (std::size_t index = 0; index < kControllersPerUnit; ++index) {
      const Controller& controller = *controllers_[index];
      if (!controller.is_driving) continue;
      replies.add_reply(
          index, 0, {.synced_version = controller.store.get_synced_version(), .witnessed_version = witnessed_version});
    }
    return replies.is_committed(version, 0);
  }

  std::array<StoreDisk, kControllersPerUnit> disks_;
  std::array<std::optional<Controller>, kControllersPerUnit> controllers_;
  std::array<std::uint64_t, kControllersPerUnit> indices_{0, 1, 2, 3};
  std::map<std::uint64_t, BindingProposer> proposers_;
  std::uint64_t incarnation_ = 0;
  std::uint64_t chosen_version_ = 0;
  bool was_evicted_ = false;
};

std::vector<fs::path> list_traces(std::string_view kind) {
  return {fs::directory_iterator(fs::path(PEEREX_TRACE_DIRECTORY) / kind), {}};
}

TEST(ModelReplay, ClassesFollowEachRandomTrace) {
  std::map<std::string, int> action_counts;
  for (const fs::path& path : list_traces("random")) {
    SCOPED_TRACE(path);
    for (std::ifstream trace(path); trace;) {
      Unit unit;
      unit.apply_trace(trace);
      ASSERT_EQ(unit.first_difference, "") << "before byte " << trace.tellg();
      for (const auto& [action, count] : unit.action_counts) action_counts[action] += count;
    }
  }
  for (const char* action : {"expect_proposal", "expect_chosen", "query", "restart", "evict", "write", "acknowledge"})
    EXPECT_GT(action_counts[action], 100) << action;
}

TEST(ModelReplay, ClassesLeaveEachCounterexampleAndKeepOneVersion) {
  const std::vector<fs::path> paths = list_traces("counterexamples");
  EXPECT_EQ(paths.size(), PEEREX_COUNTEREXAMPLE_COUNT);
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
