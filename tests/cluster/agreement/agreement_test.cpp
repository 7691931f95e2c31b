#include "cluster/agreement/agreement.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <deque>

#include "core/error.h"
#include "tests/support/lossy_network.h"

namespace peerex {
namespace {

/// The last two are unverified.
enum class Disk : std::uint8_t { kKept, kEmpty, kOld, kRebooted };

/// Fails the test if two hosts ever hold different values for one version, or a value does not extend the last.
class AgreementCluster {
 public:
  AgreementCluster(std::size_t host_count, std::uint64_t seed, TimeNs catch_up_timeout_ns = kSecond)
      : network(seed), hosts_(host_count), random_(seed + 1), catch_up_timeout_ns_(catch_up_timeout_ns) {
    for (std::size_t host = 0; host < host_count; ++host) boot_host(host, Disk::kKept);
  }

  void boot_host(HostId id, Disk disk) {
    Host& host = hosts_[id];
    if (disk == Disk::kEmpty) host.states.clear();
    if (disk == Disk::kOld && !host.states.empty())
      host.states.resize(random_.draw_integer(1, std::ssize(host.states)));
    if (disk != Disk::kKept) host.is_current = false;
    const TimeNs deadline_ns = now_ns_ + catch_up_timeout_ns_;
    host.agreement.emplace(AgreementOptions{{hosts_.size(), 0},
                                            id,
                                            random_.draw_bits(),
                                            {deadline_ns, deadline_ns},
                                            [&host](const AcceptorState& state) {
                                              host.states.push_back(state);
                                              host.is_current = true;
                                            },
                                            [this, id](HostId receiver, const AgreementMessage& message) {
                                              network.send_message(id, receiver, message, now_ns_);
                                            },
                                            {.is_stored_state_current = host.is_current}},
                           host.states.empty() ? std::nullopt : std::optional(host.states.back()), now_ns_);
  }

  [[nodiscard]] std::vector<AcceptorState>& get_disk(HostId host) { return hosts_[host].states; }
  void stop_host(HostId host) { hosts_[host].agreement.reset(); }
  [[nodiscard]] bool has_caught_up(HostId host) const {
    return hosts_[host].agreement && hosts_[host].agreement->has_caught_up();
  }
  [[nodiscard]] std::uint64_t get_version(HostId host) const { return hosts_[host].agreement->get_decision().version; }

  /// Proposes the host's decision with a unique suffix.
  void propose_value(HostId host) {
    if (!hosts_[host].agreement) return;
    const Decision decision = hosts_[host].agreement->get_decision();
    const std::string value = fmt::format("{} {}", std::hash<std::string>()(decision.value), ++proposal_count_);
    hosts_[host].agreement->propose_value(decision.version, value, now_ns_);
  }

  void run_for(TimeNs duration_ns) {
    for (const TimeNs end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; now_ns_ += 2 * kMillisecond) {
      network.deliver_messages(now_ns_, [&](HostId sender, HostId receiver, const AgreementMessage& message) {
        if (!hosts_[receiver].agreement || side[sender] != side[receiver]) return;
        hosts_[receiver].agreement->receive_message(sender, message, now_ns_);
        check_decision(hosts_[receiver].agreement->get_decision());
      });
      for (Host& host : hosts_) {
        if (!host.agreement) continue;
        host.agreement->handle_timers(now_ns_);
        check_decision(host.agreement->get_decision());
      }
    }
  }

  LossyNetwork<AgreementMessage> network;
  /// These hosts are cut off from the others.
  HostSet side;

 private:
  struct Host {
    std::optional<Agreement> agreement;
    /// Each state that it has stored.
    std::vector<AcceptorState> states;
    bool is_current = false;
  };

  void check_decision(const Decision& decision) {
    const auto [entry, is_new] = values_.emplace(decision.version, decision.value);
    if (entry->second != decision.value) throw std::logic_error(fmt::format("version {} has two values", entry->first));
    if (!is_new || decision.version == 0) return;
    EXPECT_TRUE(decision.value.starts_with(std::to_string(std::hash<std::string>()(values_.at(decision.version - 1)))));
  }

  std::deque<Host> hosts_;
  Random random_;
  TimeNs catch_up_timeout_ns_;
  TimeNs now_ns_ = 0;
  int proposal_count_ = 0;
  std::map<std::uint64_t, std::string> values_;
};

/// Returns the last version. At most one host at a time has lost its disk and not yet caught up.
std::uint64_t run_random_faults(std::uint64_t seed, Disk lost_disk) {
  Random random(mix_bits(seed));
  const auto host_count = static_cast<HostId>(random.draw_integer(3, 5));
  AgreementCluster cluster(host_count, seed, 50 * kMillisecond);
  cluster.run_for(50 * kMillisecond);
  cluster.network.set_faults(random.draw_real(0, 0.3), random.draw_integer(20, 500) * kMillisecond);
  const std::int64_t max_step_ms = random.draw_integer(10, 150);
  HostId recovering_host = 0;
  for (int step = 0; step < 400; ++step) {
    const auto host = static_cast<HostId>(random.draw_integer(0, host_count - 1));
    const std::int64_t action = random.draw_integer(0, 19);
    if (action < 8) {
      cluster.propose_value(host);
    } else if (action < 12) {
      cluster.side = action < 10 ? random.draw_bits() : 0;
    } else if (action < 13) {
      cluster.stop_host(host);
    } else if (action < 15) {
      cluster.boot_host(host, Disk::kKept);
    } else if (cluster.has_caught_up(recovering_host)) {
      cluster.boot_host(recovering_host = host, lost_disk);
    }
    cluster.run_for(random.draw_integer(0, max_step_ms) * kMillisecond);
  }

  cluster.side.reset();
  cluster.network.set_faults(0, 1);
  for (HostId host = 0; host < host_count; ++host) cluster.boot_host(host, Disk::kKept);
  cluster.run_for(kSecond);
  const std::uint64_t version = cluster.get_version(0);
  for (HostId host = 0; host < host_count; ++host) cluster.propose_value(host);
  cluster.run_for(2 * kSecond);
  for (HostId host = 0; host < host_count; ++host) EXPECT_EQ(cluster.get_version(host), version + 1) << seed;
  return version;
}

class RandomFaults : public testing::TestWithParam<Disk> {};

TEST_P(RandomFaults, NoVersionHasTwoValuesAndAllHostsRecover) {
  constexpr std::uint64_t kSeedCount = 1000;
  std::uint64_t version_count = 0;
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    ASSERT_NO_THROW(version_count += run_random_faults(seed, GetParam())) << "seed " << seed;
  }
  EXPECT_GT(version_count, 5 * kSeedCount);
}

INSTANTIATE_TEST_SUITE_P(Agreement, RandomFaults,
                         testing::Values(Disk::kKept, Disk::kEmpty, Disk::kOld, Disk::kRebooted));

TEST(Agreement, VoteCountsOnlyIfRepeatedInOneIncarnation) {
  AgreementMessage request;
  Agreement proposer({{3, 0},
                      0,
                      7,
                      {},
                      [](const AcceptorState&) {},
                      [&](HostId, const AgreementMessage& message) { request = message; }},
                     std::nullopt, 0);
  const auto send_reply = [&](HostId sender, HostIncarnation incarnation) {
    proposer.receive_message(
        sender, {request.state, incarnation, 7, request.poll_number, true, ReplicaStatus::kCurrent, true}, 0);
  };
  proposer.handle_timers(0);
  for (const HostId host : {1, 2}) send_reply(host, 10);
  proposer.propose_value(0, "value", 0);
  for (const HostIncarnation incarnation : {10, 11, 12}) send_reply(1, incarnation);
  EXPECT_EQ(request.state.accepted_value, "");
  send_reply(1, 12);
  EXPECT_EQ(request.state.accepted_value, "value");
  for (const HostIncarnation incarnation : {12, 13}) send_reply(1, incarnation);
  EXPECT_EQ(proposer.get_decision(), Decision());
  send_reply(1, 13);
  EXPECT_EQ(proposer.get_decision(), (Decision{1, "value"}));
}

TEST(Agreement, NewRegisterNeedsEveryHost) {
  AgreementCluster cluster(3, 1);
  cluster.stop_host(2);
  cluster.propose_value(0);
  cluster.run_for(5 * kSecond);
  EXPECT_EQ(cluster.get_version(0), 0);
  cluster.boot_host(2, Disk::kKept);
  cluster.run_for(kSecond);
  EXPECT_EQ(cluster.get_version(2), 1);
}

TEST(Agreement, OnlyTheHalfWithTheTieBreakerDecides) {
  AgreementCluster cluster(4, 1);
  cluster.run_for(kSecond);
  cluster.side = 0b0011;
  cluster.propose_value(1);
  cluster.propose_value(2);
  cluster.run_for(5 * kSecond);
  EXPECT_EQ(cluster.get_version(1), 1);
  EXPECT_EQ(cluster.get_version(2), 0);
}

TEST(Agreement, MajorityResumesFromItsDisksButNotFromAnEmptyOne) {
  for (const Disk disk : {Disk::kKept, Disk::kEmpty}) {
    AgreementCluster cluster(3, 1);
    cluster.run_for(kSecond);
    cluster.stop_host(0);
    cluster.boot_host(1, Disk::kKept);
    cluster.boot_host(2, disk);
    cluster.propose_value(1);
    cluster.run_for(5 * kSecond);
    EXPECT_EQ(cluster.get_version(1), disk == Disk::kKept ? 1 : 0);
  }
}

TEST(Agreement, BootedQuorumWithAnOldDiskWaitsForTheHostsThatKnowMore) {
  AgreementCluster cluster(5, 1);
  cluster.run_for(kSecond);
  const std::vector<AcceptorState> backup = cluster.get_disk(1);
  for (const HostId host : {3, 4}) cluster.stop_host(host);
  // Hosts 1 and 2 have kept running, so host 0 can rejoin them.
  cluster.boot_host(0, Disk::kKept);
  cluster.propose_value(0);
  cluster.run_for(5 * kSecond);
  ASSERT_EQ(cluster.get_version(2), 1);

  for (const HostId host : {0, 1, 2}) cluster.stop_host(host);
  cluster.run_for(kSecond);
  cluster.get_disk(1) = backup;
  for (const HostId host : {1, 3, 4}) cluster.boot_host(host, Disk::kRebooted);
  cluster.propose_value(1);
  ASSERT_NO_THROW(cluster.run_for(60 * kSecond));
  EXPECT_EQ(cluster.get_version(1), 0);
  for (const HostId host : {0, 2}) cluster.boot_host(host, Disk::kRebooted);
  cluster.run_for(kSecond);
  cluster.propose_value(1);
  cluster.run_for(kSecond);
  EXPECT_EQ(cluster.get_version(4), 2);
}

TEST(Agreement, VerifiedQuorumResumesWithoutAnyOneHost) {
  for (const HostId host_count : {3, 4, 5}) {
    for (HostId absent_host = 0; absent_host < host_count; ++absent_host) {
      AgreementCluster cluster(host_count, 1);
      cluster.run_for(kSecond);
      for (HostId host = 0; host < host_count; ++host) cluster.boot_host(host, Disk::kKept);
      cluster.stop_host(absent_host);
      const HostId proposer = absent_host == 0 ? 1 : 0;
      cluster.propose_value(proposer);
      cluster.run_for(5 * kSecond);
      EXPECT_EQ(cluster.get_version(proposer), 1);
    }
  }
}

TEST(Agreement, VerifiedHostsResumeIfTheyFormAQuorumWithASurvivor) {
  for (const HostId host_count : {5, 6, 7, 8}) {
    AgreementCluster cluster(host_count, 1);
    cluster.run_for(kSecond);
    for (HostId host = 1; host < host_count; ++host) cluster.stop_host(host);
    for (HostId host = 1; 2 * host < host_count; ++host) cluster.boot_host(host, Disk::kKept);
    cluster.propose_value(1);
    cluster.run_for(5 * kSecond);
    EXPECT_EQ(cluster.get_version(0), 1) << host_count;
  }
}

TEST(Agreement, BootedHostsDoNotCatchUpFromTheOldDiskOfTheTieBreaker) {
  for (const HostId host_count : {6, 8}) {
    AgreementCluster cluster(host_count, 1);
    cluster.run_for(kSecond);
    const std::vector<AcceptorState> snapshot = cluster.get_disk(0);
    for (HostId host = 1; host < host_count; host += 2) cluster.stop_host(host);
    cluster.propose_value(0);
    cluster.run_for(kSecond);
    ASSERT_EQ(cluster.get_version(2), 1);

    for (HostId host = 0; host < host_count; host += 2) cluster.stop_host(host);
    cluster.run_for(kSecond);
    cluster.get_disk(0) = snapshot;
    cluster.boot_host(0, Disk::kRebooted);
    for (HostId host = 1; host < host_count; host += 2) cluster.boot_host(host, Disk::kRebooted);
    cluster.propose_value(1);
    EXPECT_NO_THROW(cluster.run_for(10 * kSecond)) << host_count;
  }
}

TEST(Agreement, StoredStateDoesNotCountIfAPeerKnowsALaterIncarnationOfItsHost) {
  const auto has_caught_up_with = [](const std::string& accepted_value, const std::string& peer_value) {
    const auto read_incarnation = [](std::string_view value) { return std::hash<std::string_view>()(value); };
    AcceptorState disk{{5, "first boot"}};
    disk.accepted_value = accepted_value;
    Agreement agreement({.quorum = {3, 0},
                         .incarnation = 7,
                         .store_state = [](const AcceptorState&) {},
                         .send_message = [](HostId, const AgreementMessage&) {},
                         .policy = {.read_own_incarnation = read_incarnation}},
                        disk, 0);
    agreement.receive_message(1, {{{6, peer_value}}, 10, 7, 1, true, ReplicaStatus::kCurrent, true}, 2 * kSecond);
    return agreement.has_caught_up();
  };
  EXPECT_TRUE(has_caught_up_with("", "first boot"));
  EXPECT_TRUE(has_caught_up_with("second boot", "second boot"));
  EXPECT_FALSE(has_caught_up_with("", "second boot"));
}

TEST(Agreement, ForeignStateIsNeverMergedAndOnlyAQuorumOfItEndsAHost) {
  for (const std::uint64_t foreign_version : {1, 5, 9}) {
    AcceptorState disk{{5, "own"}};
    Agreement agreement({.quorum = {3, 0},
                         .incarnation = 7,
                         .store_state = [&](const AcceptorState& state) { disk = state; },
                         .send_message = [](HostId, const AgreementMessage&) {},
                         .policy = {.read_identifier = std::hash<std::string_view>()}},
                        disk, 0);
    const AgreementMessage message{{{foreign_version, "foreign"}}, 10, 7, 1, true, ReplicaStatus::kCurrent, true};
    agreement.receive_message(1, message, 2 * kSecond);
    EXPECT_FALSE(agreement.has_caught_up());
    EXPECT_EQ(agreement.find_current_hosts(), HostSet(1));
    EXPECT_THROW(agreement.receive_message(2, message, 2 * kSecond), InputError);
    EXPECT_EQ(agreement.get_decision(), (Decision{5, "own"}));
    EXPECT_EQ(disk.decision, (Decision{5, "own"}));
  }
}

TEST(Agreement, GroupThatHasOutgrownAHostsRuleEndsItButAStrayHostDoesNot) {
  const auto is_ended = [](const QuorumRule& own_quorum, QuorumRule foreign_quorum,
                           const std::vector<HostId>& senders) {
    Agreement agreement({.quorum = own_quorum,
                         .incarnation = 7,
                         .store_state = [](const AcceptorState&) {},
                         .send_message = [](HostId, const AgreementMessage&) {},
                         .policy = {.read_identifier = std::hash<std::string_view>(),
                                    .read_foreign_quorum = [&](std::string_view) { return foreign_quorum; }}},
                        AcceptorState{{5, "own"}}, 0);
    const AgreementMessage message{{{9, "foreign"}}, 10, 7, 1, true, ReplicaStatus::kCurrent, true};
    try {
      for (const HostId sender : senders) agreement.receive_message(sender, message, 0);
    } catch (const InputError&) {
      return true;
    }
    return false;
  };
  EXPECT_TRUE(is_ended({1}, {2}, {1}));
  EXPECT_TRUE(is_ended({3}, {5}, {2, 3, 4}));
  EXPECT_FALSE(is_ended({3}, {5}, {3, 4}));
  EXPECT_FALSE(is_ended({1}, {.host_count = 2, .removed_hosts = 0b01}, {1}));
  EXPECT_FALSE(is_ended({3}, {2, 1}, {1}));
}

}  // namespace
}  // namespace peerex
