// A seeded simulation of whole runs: the hosts' Agreement and RunCoordinator, with stations that only compute hashes.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <set>
#include <variant>

#include "cluster/recovery/run_coordinator.h"
#include "tests/support/lossy_network.h"

namespace peerex {
namespace {

constexpr int kExchangeCount = 30;
constexpr TimeNs kTickNs = 10 * kMillisecond;
constexpr TimeNs kFailureTimeoutNs = 300 * kMillisecond;

using Message = std::variant<AgreementMessage, RunMessage>;

/// Its state depends on every event and exchange so far. `events` has an 'x' at the index of each event.
struct ModelStation {
  std::uint64_t state = 0;
  std::string events;
  int exchange_count = 0;

  std::string compute_exchange(bool is_faulty) {
    const bool has_event = exchange_count < std::ssize(events) && events[exchange_count] == 'x';
    ++exchange_count;
    state = mix_bits(state + (has_event ? 2 : 1) + (is_faulty && exchange_count > 10 ? 4 : 0));
    return std::to_string(state);
  }
  void apply_round(const ExchangeRound& round) {
    for (const std::string& exchange : round) state = derive_seed(state, exchange);
  }
};

/// Returns each station's final state in an undisturbed run with the events and hosts of `state`.
std::vector<std::string> compute_reference(const RunState& state, std::optional<HostId> faulty_host) {
  std::vector<ModelStation> stations;
  stations.reserve(state.assignments.size());
  for (const StationAssignment& assignment : state.assignments)
    stations.push_back({stations.size(), assignment.events});
  std::deque<ExchangeRound> rounds;
  for (int index = 0; index < kExchangeCount; ++index) {
    rounds.emplace_back();
    for (ModelStation& station : stations) {
      if (index >= 2) station.apply_round(rounds[index - 2]);
      rounds.back().push_back(station.compute_exchange(state.assignments[rounds.back().size()].host == faulty_host));
    }
  }
  return rounds.back();
}

class ModelHost final : RunActions {
 public:
  struct Environment {
    LossyNetwork<Message> network;
    Random random;
    std::size_t host_count = 0;
    std::vector<HostId> station_hosts;
    /// This host computes other exchanges, as with another C library.
    std::optional<HostId> faulty_host;
    TimeNs now_ns = 0;
    /// The probability that a host's stations do not advance in a tick. Hosts without an entry have 0.3.
    std::map<HostId, double> stall_ratios;
  };

  ModelHost(Environment& environment, HostId self, std::optional<AcceptorState>& disk)
      : environment_(environment),
        self_(self),
        incarnation_(environment.random.draw_bits()),
        agreement_({{environment.host_count},
                    self,
                    incarnation_,
                    kFailureTimeoutNs,
                    [&disk](const AcceptorState& state) { disk = state; },
                    [this](HostId receiver, const AgreementMessage& message) {
                      environment_.network.send_message(self_, receiver, message, environment_.now_ns);
                    }},
                   disk, environment.now_ns),
        coordinator_({{environment.host_count}, self, incarnation_, environment.station_hosts, kFailureTimeoutNs},
                     *this, environment.now_ns) {}

  void receive_message(HostId sender, const Message& message) {
    if (const auto* run_message = std::get_if<RunMessage>(&message))
      return coordinator_.receive_message(sender, *run_message);
    agreement_.receive_message(sender, std::get<AgreementMessage>(message), environment_.now_ns);
  }

  void run_tick(const HostSet& live_hosts) {
    agreement_.handle_timers(environment_.now_ns);
    if (agreement_.has_caught_up() && agreement_.get_decision().version != version_) {
      version_ = agreement_.get_decision().version;
      coordinator_.set_state(decode_state(agreement_.get_decision().value));
    }
    for (int station = 0; station < std::ssize(environment_.station_hosts); ++station) {
      if (executions_.contains(station)) step_station(station);
    }
    const std::optional<RunState> state = coordinator_.plan_state(live_hosts, environment_.now_ns);
    if (!state || !agreement_.has_caught_up()) return agreement_.withdraw_proposal();
    agreement_.propose_value(version_, encode_state(*state), environment_.now_ns);
  }

  [[nodiscard]] bool has_caught_up() const { return agreement_.has_caught_up(); }
  [[nodiscard]] const std::optional<RunState>& get_state() const { return coordinator_.get_state(); }

 private:
  struct Execution {
    ModelStation model;
    bool is_first = false;
    std::deque<ExchangeRound> rounds;
    bool awaits_confirmation = false;
  };

  void step_station(int station) {
    Execution& execution = executions_.at(station);
    ModelStation& model = execution.model;
    const double stall_ratio = environment_.stall_ratios.try_emplace(self_, 0.3).first->second;
    if (execution.awaits_confirmation || environment_.random.draw_real() < stall_ratio) return;
    if (model.exchange_count == kExchangeCount) {
      const std::string summary = std::to_string(model.state);
      executions_.erase(station);
      return coordinator_.finish_execution(station, "", summary);
    }
    if (execution.is_first && environment_.random.draw_real() < 0.03) {
      model.events.resize(model.exchange_count, '.');
      model.events += 'x';
      execution.awaits_confirmation = true;
      return coordinator_.log_events(station, model.events);
    }
    if (environment_.random.draw_real() < 0.0005) {
      executions_.erase(station);
      return coordinator_.abandon_execution(station);
    }
    if (model.exchange_count >= 2) {
      if (execution.rounds.empty()) return;
      model.apply_round(execution.rounds.front());
      execution.rounds.pop_front();
    }
    coordinator_.publish_exchange(station, model.compute_exchange(environment_.faulty_host == self_));
  }

  void send_message(const HostSet& receivers, const RunMessage& message) override {
    for (std::size_t host = 0; host < environment_.host_count; ++host) {
      if (receivers[host]) environment_.network.send_message(self_, host, message, environment_.now_ns);
    }
  }
  void start_execution(int station, const StationAssignment& assignment) override {
    EXPECT_FALSE(executions_.contains(station));
    Execution& execution = executions_[station];
    execution.model.state = station;
    execution.model.events = assignment.events;
    execution.is_first = assignment.execution == 0;
  }
  void stop_execution(int station) override { EXPECT_EQ(executions_.erase(station), 1); }
  void deliver_round(int station, const ExchangeRound& round) override {
    executions_.at(station).rounds.push_back(round);
  }
  void confirm_events(int station) override { executions_.at(station).awaits_confirmation = false; }

  Environment& environment_;
  HostId self_;
  HostIncarnation incarnation_;
  Agreement agreement_;
  RunCoordinator coordinator_;
  std::uint64_t version_ = 0;
  std::map<int, Execution> executions_;
};

class ModelCluster {
 public:
  ModelCluster(std::uint64_t seed, std::size_t host_count, std::vector<HostId> station_hosts)
      : environment{LossyNetwork<Message>(seed), Random(mix_bits(seed)), host_count, std::move(station_hosts)},
        disks_(host_count),
        hosts_(host_count),
        heard_ns_(host_count, std::vector<TimeNs>(host_count)) {
    for (std::size_t host = 0; host < host_count; ++host) boot_host(host);
    while (!hosts_[0]->get_state()) run_for(kTickNs);
  }

  void boot_host(HostId host, bool has_empty_disk = false) {
    if (has_empty_disk) disks_[host].reset();
    hosts_[host].emplace(environment, host, disks_[host]);
  }
  void stop_host(HostId host) { hosts_[host].reset(); }
  [[nodiscard]] bool has_caught_up(HostId host) const { return hosts_[host] && hosts_[host]->has_caught_up(); }
  [[nodiscard]] bool is_running(HostId host) const { return hosts_[host].has_value(); }
  [[nodiscard]] const RunState& get_state(HostId host) const { return hosts_[host]->get_state().value(); }

  void run_for(TimeNs duration_ns) {
    TimeNs& now_ns = environment.now_ns;
    for (const TimeNs end_ns = now_ns + duration_ns; now_ns < end_ns; now_ns += kTickNs) {
      environment.network.deliver_messages(now_ns, [&](HostId sender, HostId receiver, const Message& message) {
        if (can_reach(sender, receiver)) hosts_[receiver]->receive_message(sender, message);
      });
      for (std::size_t host = 0; host < hosts_.size(); ++host) {
        if (hosts_[host] && !frozen_hosts[host]) hosts_[host]->run_tick(detect_live_hosts(host));
      }
    }
  }

  /// Returns the final state once every running host has the same.
  std::optional<RunState> run_to_end() {
    for (int step = 0; step < 1200; ++step) {
      run_for(100 * kMillisecond);
      std::set<std::string> states;
      for (const std::optional<ModelHost>& host : hosts_) {
        if (host) states.insert(encode_state(host->get_state().value_or(RunState())));
      }
      if (states.size() == 1 && decode_state(*states.begin()).has_ended()) return decode_state(*states.begin());
    }
    return std::nullopt;
  }

  ModelHost::Environment environment;
  HostSet frozen_hosts;
  /// No message passes between these two sets.
  std::array<HostSet, 2> sides;
  /// Nor between the two hosts of this set.
  HostSet cut_pair;

 private:
  [[nodiscard]] bool can_reach(HostId sender, HostId receiver) const {
    return hosts_[receiver] && !frozen_hosts[receiver] && !(sides[0][sender] && sides[1][receiver]) &&
           !(sides[1][sender] && sides[0][receiver]) && !(cut_pair[sender] && cut_pair[receiver]);
  }

  HostSet detect_live_hosts(HostId observer) {
    HostSet live_hosts;
    for (std::size_t host = 0; host < hosts_.size(); ++host) {
      if (host == observer || can_reach(observer, host)) heard_ns_[observer][host] = environment.now_ns;
      live_hosts[host] = environment.now_ns - heard_ns_[observer][host] <= kFailureTimeoutNs;
    }
    return live_hosts;
  }

  std::vector<std::optional<AcceptorState>> disks_;
  std::deque<std::optional<ModelHost>> hosts_;
  std::vector<std::vector<TimeNs>> heard_ns_;
};

/// Applies random faults, and then repairs all but a minority of the hosts.
std::optional<RunState> run_with_random_faults(std::uint64_t seed, std::optional<HostId> faulty_host) {
  Random random(derive_seed(seed, "faults"));
  const auto host_count = static_cast<HostId>(random.draw_integer(3, 6));
  const auto draw_host = [&] { return static_cast<HostId>(random.draw_integer(0, host_count - 1)); };
  std::vector<HostId> station_hosts(random.draw_integer(1, host_count));
  for (std::size_t station = 1; station < station_hosts.size(); ++station) station_hosts[station] = draw_host();
  ModelCluster cluster(seed, host_count, station_hosts);
  cluster.environment.faulty_host = faulty_host;
  cluster.environment.network.set_faults(random.draw_real(0, 0.15), 400 * kMillisecond);

  HostId emptied_host = 0;
  for (std::int64_t step = random.draw_integer(1, 12); step > 0; --step) {
    cluster.run_for(random.draw_integer(0, 700) * kMillisecond);
    const std::int64_t action = random.draw_integer(0, 7);
    if (action <= 1) cluster.stop_host(draw_host());
    if (action == 2) cluster.boot_host(draw_host());
    if (action == 3 && cluster.has_caught_up(emptied_host)) cluster.boot_host(emptied_host = draw_host(), true);
    if (action == 4) cluster.frozen_hosts.flip(draw_host());
    if (action == 5) cluster.sides[1] = ~(cluster.sides[0] = random.draw_bits());
    if (action == 6) cluster.sides = {HostSet().set(draw_host()), HostSet().set(draw_host())};
    for (HostId host = 0; action == 7 && host < host_count; ++host) cluster.boot_host(host);
  }

  cluster.sides = {};
  cluster.frozen_hosts.reset();
  // A host with an empty disk is no part of the majority until it has caught up.
  int allowed_loss_count = (host_count - 1) / 2 - (cluster.has_caught_up(emptied_host) ? 0 : 1);
  for (HostId host = 0; host < host_count; ++host) {
    if (!cluster.is_running(host) && allowed_loss_count-- <= 0) cluster.boot_host(host);
  }
  return cluster.run_to_end();
}

bool has_failure(const RunState& state) {
  return std::ranges::any_of(state.results, [](const StationResult& result) { return !result.failure.empty(); });
}

void expect_reference_results(const RunState& state, std::optional<HostId> faulty_host = {}) {
  const std::vector<std::string> reference = compute_reference(state, faulty_host);
  for (std::size_t station = 0; station < reference.size(); ++station) {
    EXPECT_EQ(state.results[station].failure, "");
    EXPECT_EQ(state.results[station].summary, reference[station]);
  }
}

TEST(RunSimulation, EveryRunEndsWithTheResultsOfAnUndisturbedOne) {
  constexpr int kSeedCount = 1000;
  int recomputed_event_count = 0;
  for (int seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const std::optional<RunState> state = run_with_random_faults(seed, std::nullopt);
    ASSERT_TRUE(state);
    expect_reference_results(*state);
    for (const StationAssignment& assignment : state->assignments)
      recomputed_event_count += assignment.execution > 0 && !assignment.events.empty() ? 1 : 0;
  }
  EXPECT_GT(recomputed_event_count, kSeedCount / 10);
}

TEST(RunSimulation, HostThatComputesOtherExchangesNeverMixesThemIntoAVerdict) {
  int failure_count = 0;
  for (int seed = 0; seed < 500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const std::optional<RunState> state = run_with_random_faults(seed, 1);
    ASSERT_TRUE(state);
    failure_count += has_failure(*state) ? 1 : 0;
    if (!has_failure(*state)) expect_reference_results(*state, 1);
  }
  EXPECT_GT(failure_count, 10);
}

TEST(RunSimulation, MinorityWaitsAndMajorityRecomputesItsStations) {
  ModelCluster cluster(1, 5, {0, 1, 2, 3, 4});
  cluster.run_for(100 * kMillisecond);
  cluster.sides = {0b00011, 0b11100};
  cluster.run_for(20 * kSecond);
  EXPECT_FALSE(cluster.get_state(0).has_ended());
  ASSERT_TRUE(cluster.get_state(2).has_ended());
  const std::vector<StationAssignment>& assignments = cluster.get_state(2).assignments;
  EXPECT_GE(std::min(assignments[0].host, assignments[1].host), 2);
  EXPECT_NE(assignments[0].host, assignments[1].host);
  cluster.sides = {};
  expect_reference_results(cluster.run_to_end().value());
}

TEST(RunSimulation, SurvivorWithTheFewestStationsAdopts) {
  for (const HostId expected_host : {1, 2, 3}) {
    std::vector<HostId> station_hosts{0, 1, 1, 2, 2, 3, 3};
    station_hosts.erase(std::ranges::find(station_hosts, expected_host));
    ModelCluster cluster(expected_host, 4, station_hosts);
    cluster.stop_host(0);
    EXPECT_EQ(cluster.run_to_end().value().assignments[0].host, expected_host);
  }
}

TEST(RunSimulation, FastestOfEqualSurvivorsAdopts) {
  for (const HostId expected_host : {1, 2, 3}) {
    ModelCluster cluster(expected_host, 4, {0, 1, 2, 3});
    cluster.environment.stall_ratios = {{0, 0.9}, {1, 0.9}, {2, 0.9}, {3, 0.9}};
    cluster.environment.stall_ratios[expected_host] = 0;
    cluster.run_for(2 * kSecond);
    cluster.stop_host(0);
    EXPECT_EQ(cluster.run_to_end().value().assignments[0].host, expected_host);
  }
}

TEST(RunSimulation, RunEndsAlthoughNoHostHearsEveryStation) {
  ModelCluster cluster(1, 4, {0, 1, 2, 3});
  cluster.run_for(100 * kMillisecond);
  cluster.sides = {0b0001, 0b0010};
  cluster.cut_pair = 0b1100;
  expect_reference_results(cluster.run_to_end().value());
}

TEST(RunSimulation, BrokenPathBetweenTwoHostsMovesNoStation) {
  ModelCluster cluster(1, 3, {0, 1, 2});
  cluster.sides = {0b001, 0b010};
  const RunState state = cluster.run_to_end().value();
  expect_reference_results(state);
  for (HostId host = 0; host < 3; ++host) EXPECT_EQ(state.assignments[host].host, host);
}

}  // namespace
}  // namespace peerex
