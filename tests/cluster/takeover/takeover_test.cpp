#include <gtest/gtest.h>

#include "tests/cluster/takeover/simulated_hosts.h"

namespace peerex {
namespace {

constexpr TimeNs kTakeoverLimitNs = 10 * kSecond;

void cut_off_hosts(SimulatedHosts& hosts, HostSet side, HostId host_count, bool is_one_way) {
  for (HostId sender = 0; sender < host_count; ++sender) {
    for (HostId receiver = 0; receiver < host_count; ++receiver) {
      if (side[sender] != side[receiver] && (side[sender] || !is_one_way)) hosts.cut_links.emplace(sender, receiver);
    }
  }
}

/// Returns the number of runs. At most one host at a time has lost its disk and not yet caught up.
std::size_t run_random_faults(std::uint64_t seed) {
  Random random(mix_bits(seed));
  const auto host_count = static_cast<HostId>(random.draw_integer(4, 6));
  SimulatedHosts hosts(host_count, seed);
  hosts.run_for(random.draw_integer(100, 1000) * kMillisecond);
  hosts.network.set_faults(random.draw_real(0, 0.25), random.draw_integer(20, 3000) * kMillisecond);
  HostId emptied_host = 0;
  for (int step = 0; step < 60; ++step) {
    const bool selects_owner = hosts.get_run_count() > 0 && random.draw_integer(0, 1) == 0;
    const HostId host = selects_owner ? hosts.get_newest_run().owner : random.draw_integer(0, host_count - 1);
    const std::int64_t action = random.draw_integer(0, 19);
    if (action < 2) {
      hosts.kill_host(host);
    } else if (action < 4) {
      hosts.boot_host(host, false);
    } else if (action < 7) {
      if (hosts.has_caught_up(emptied_host)) hosts.boot_host(emptied_host = host, true);
    } else if (action < 9) {
      hosts.frozen_hosts.set(host);
    } else if (action < 12) {
      cut_off_hosts(hosts, action == 9 ? HostSet(random.draw_bits()) : HostSet().set(host), host_count, action == 11);
    } else if (action < 13) {
      if (hosts.is_running(host)) hosts.get_takeover(host).request_stop();
    } else {
      hosts.cut_links.clear();
      hosts.frozen_hosts.reset();
      for (HostId other = 0; other < host_count; ++other) {
        if (!hosts.is_running(other) || hosts.get_takeover(other).get_task() == HostTask::kExit)
          hosts.boot_host(other, false);
      }
    }
    hosts.run_for(random.draw_integer(0, 2000) * kMillisecond);
  }

  hosts.cut_links.clear();
  hosts.frozen_hosts.reset();
  hosts.network.set_faults(0, 0);
  // A stop that was requested earlier can still take effect.
  for (int round = 0; round < 2; ++round) {
    for (HostId host = 0; host < host_count; ++host) {
      if (!hosts.is_running(host) || hosts.get_takeover(host).get_task() == HostTask::kExit)
        hosts.boot_host(host, false);
    }
    hosts.run_for(5 * kSecond);
  }
  EXPECT_TRUE(hosts.wait_for_acknowledgement(kTakeoverLimitNs));
  return hosts.get_run_count();
}

TEST(Takeover, KeepsRunsApartUnderRandomFaults) {
  constexpr std::size_t kSeedCount = 200;
  std::size_t run_count = 0;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    ASSERT_NO_THROW(run_count += run_random_faults(seed));
  }
  EXPECT_GT(run_count, 5 * kSeedCount);
}

TEST(Takeover, ReplacesALostOwnerOnALossyNetwork) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedHosts hosts(5, seed);
    hosts.network.set_faults(0.1, 200 * kMillisecond);
    ASSERT_TRUE(hosts.wait_for_acknowledgement(kTakeoverLimitNs));
    const HostId owner = hosts.get_newest_run().owner;
    if (seed % 3 == 0) hosts.kill_host(owner);
    hosts.frozen_hosts[owner] = seed % 3 == 1;
    if (seed % 3 == 2) cut_off_hosts(hosts, HostSet().set(owner), 5, seed % 2 == 0);
    EXPECT_TRUE(hosts.wait_for_acknowledgement(kTakeoverLimitNs));
    EXPECT_NE(hosts.get_newest_run().owner, owner);
  }
}

TEST(Takeover, PrefersTheFirstLiveCandidate) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SimulatedHosts hosts(5, seed);
    for (const HostId expected_owner : {0, 1, 2}) {
      ASSERT_TRUE(hosts.wait_for_acknowledgement(kTakeoverLimitNs));
      EXPECT_EQ(hosts.get_newest_run().owner, expected_owner);
      hosts.kill_host(expected_owner);
    }
  }
}

TEST(Takeover, KeepsTheOwnerThatOnlyAMinorityCannotHear) {
  SimulatedHosts hosts(5, 1);
  hosts.run_for(5 * kSecond);
  hosts.cut_links = {{0, 1}, {1, 0}, {0, 2}, {2, 0}};
  hosts.run_for(20 * kSecond);
  EXPECT_EQ(hosts.get_run_count(), 1);
  EXPECT_EQ(hosts.get_takeover(0).get_task(), HostTask::kSimulate);
}

TEST(Takeover, EndsTheRunOfAnOwnerWithoutAMajority) {
  SimulatedHosts hosts(5, 1);
  hosts.run_for(5 * kSecond);
  cut_off_hosts(hosts, 0b00011, 5, false);
  hosts.run_for(5 * kSecond);
  EXPECT_EQ(hosts.get_takeover(0).get_task(), HostTask::kWait);
  EXPECT_EQ(hosts.get_takeover(1).get_task(), HostTask::kWait);
  EXPECT_EQ(hosts.get_newest_run().owner, 2);
}

TEST(Takeover, StartsNoNewPlantOnAMajorityOfEmptyDisks) {
  SimulatedHosts hosts(5, 1);
  hosts.run_for(5 * kSecond);
  hosts.kill_host(0);
  hosts.kill_host(1);
  for (const HostId host : {2, 3, 4}) hosts.boot_host(host, true);
  EXPECT_FALSE(hosts.wait_for_acknowledgement(2 * Takeover::kStartTimeoutNs));
  hosts.boot_host(0, false);
  hosts.boot_host(1, false);
  EXPECT_TRUE(hosts.wait_for_acknowledgement(kTakeoverLimitNs));
}

TEST(Takeover, StopsEveryHostWithOrWithoutTheOwner) {
  for (const bool is_owner_lost : {false, true}) {
    SimulatedHosts hosts(5, 1);
    hosts.run_for(5 * kSecond);
    hosts.get_takeover(3).request_stop();
    if (is_owner_lost) hosts.kill_host(0);
    hosts.run_for(5 * kSecond);
    for (const HostId host : {1, 2, 3, 4}) EXPECT_EQ(hosts.get_takeover(host).get_task(), HostTask::kExit);
    ASSERT_EQ(hosts.get_takeover(1).get_state().runs.size(), 1);
    EXPECT_EQ(hosts.get_takeover(1).get_state().runs[0].has_finished, !is_owner_lost);
  }
}

TEST(Takeover, StopThatAPowerLossInterruptsDoesNotStopTheNewProcesses) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SimulatedHosts hosts(5, seed);
    hosts.run_for(5 * kSecond);
    hosts.get_takeover(3).request_stop();
    while (!hosts.get_takeover(3).get_state().is_stop_requested) hosts.run_for(SimulatedHosts::kTickNs);
    // Host 4 survives with every other seed.
    for (std::size_t host = 0; host < 4 + seed % 2; ++host) hosts.boot_host(host, false);
    hosts.run_for(10 * kSecond);
    EXPECT_TRUE(hosts.wait_for_acknowledgement(kTakeoverLimitNs)) << seed;
    EXPECT_EQ(hosts.get_takeover(0).get_state().stop_count, 0) << seed;
  }
}

TEST(Takeover, StopReachesTheHostsThatBootedBeforeItsRequestAndNoOthers) {
  SimulatedHosts hosts(5, 1);
  hosts.run_for(5 * kSecond);
  cut_off_hosts(hosts, 0b10000, 5, false);
  hosts.boot_host(4, false);
  hosts.run_for(100 * kMillisecond);
  hosts.get_takeover(1).request_stop();
  hosts.run_for(5 * kSecond);
  hosts.cut_links.clear();
  hosts.boot_host(3, false);
  hosts.run_for(5 * kSecond);
  EXPECT_EQ(hosts.get_takeover(4).get_task(), HostTask::kExit);
  EXPECT_EQ(hosts.get_takeover(3).get_task(), HostTask::kWait);
}

TEST(Takeover, HostsKeepTheirNodesForASilentOwnerUntilTheNextRunIsAgreed) {
  SimulatedHosts hosts(5, 1);
  hosts.run_for(5 * kSecond);
  hosts.frozen_hosts.set(0);
  for (; hosts.get_run_count() == 1; hosts.run_for(SimulatedHosts::kTickNs))
    ASSERT_EQ(hosts.get_takeover(4).get_task(), HostTask::kServe);
}

TEST(Takeover, StatesWithDifferentOwnersOfOneRunHaveDiverged) {
  ClusterState state{.runs = {{.number = 1, .owner_boot_id = 5}}};
  const std::string ancestor = encode_cluster_state(state);
  state.runs.push_back({.number = 2, .owner_boot_id = 7});
  const std::string branch = encode_cluster_state(state);
  state.runs.back().owner_boot_id = 9;
  EXPECT_FALSE(have_states_diverged(ancestor, branch));
  EXPECT_TRUE(have_states_diverged(encode_cluster_state(state), branch));
}

TEST(Takeover, LaterStateHasDivergedIfItLacksARunOrStartsOneEarlier) {
  const auto encode_run = [](std::uint64_t number, Cycle first_cycle) {
    return encode_cluster_state({.runs = {{.number = number, .first_cycle = first_cycle}}});
  };
  EXPECT_TRUE(have_states_diverged(encode_run(2, 2000), encode_run(1, 1000)));
  EXPECT_TRUE(have_states_diverged(encode_run(2, 2000), encode_run(100, 1500)));
  EXPECT_FALSE(have_states_diverged(encode_run(2, 2000), encode_run(100, 3000)));
}

TEST(Takeover, RunIsATakeoverOnlyIfAProcessOfAnEarlierRunLives) {
  SimulatedHosts hosts(5, 1);
  const auto is_takeover = [&] {
    hosts.run_for(10 * kSecond);
    return hosts.get_takeover(hosts.get_newest_run().owner).is_takeover();
  };
  EXPECT_FALSE(is_takeover());
  for (const HostId host : {0, 1, 2, 3}) hosts.boot_host(host, false);
  EXPECT_TRUE(is_takeover());
  for (const HostId host : {0, 1, 2, 3, 4}) hosts.boot_host(host, false);
  EXPECT_FALSE(is_takeover());
  EXPECT_EQ(hosts.get_run_count(), 3);
}

TEST(Takeover, RestartOfAllHostsIsNoTakeoverIfTheOwnerBootsLast) {
  SimulatedHosts hosts(5, 1);
  hosts.run_for(5 * kSecond);
  hosts.kill_host(0);
  hosts.run_for(10 * SimulatedHosts::kTickNs);
  for (const HostId host : {1, 2, 3, 4}) hosts.boot_host(host, false);
  hosts.run_for(3 * kSecond);
  hosts.boot_host(0, false);
  hosts.run_for(10 * kSecond);
  ASSERT_EQ(hosts.get_run_count(), 2);
  EXPECT_FALSE(hosts.get_takeover(hosts.get_newest_run().owner).is_takeover());
}

TEST(Takeover, OwnerAbandonsItsRunOnlyIfAMajorityHasStalled) {
  SimulatedHosts hosts(5, 1);
  hosts.run_for(5 * kSecond);
  hosts.get_takeover(0).check_stalled_hosts(0b00110);
  hosts.run_for(5 * kSecond);
  EXPECT_EQ(hosts.get_run_count(), 1);
  hosts.get_takeover(0).check_stalled_hosts(0b01110);
  hosts.run_for(5 * kSecond);
  EXPECT_EQ(hosts.get_run_count(), 2);
  EXPECT_EQ(hosts.get_newest_run().owner, 1);
}

TEST(Takeover, StalledOwnerStartsTheNextRunIfNoOtherHostCan) {
  SimulatedHosts hosts(3, 1);
  hosts.run_for(5 * kSecond);
  for (const HostId host : {1, 2}) hosts.get_takeover(host).withdraw_candidacy();
  hosts.get_takeover(0).check_stalled_hosts(0b110);
  hosts.run_for(5 * kSecond);
  EXPECT_EQ(hosts.get_run_count(), 2);
}

TEST(Takeover, StopDoesNotWaitForTheCheckOfAStalledOwner) {
  SimulatedHosts hosts(3, 1);
  hosts.run_for(5 * kSecond);
  Takeover owner = hosts.get_takeover(0);
  ClusterState state = owner.get_state();
  state.is_stop_requested = true;
  owner.set_agreed_state(state);
  owner.abandon_run();
  EXPECT_EQ(owner.make_report().requested_run, 0);
  owner.advance(6 * kSecond, 0b111, 0b110);
  EXPECT_EQ(owner.make_report().requested_run, 2);
}

TEST(Takeover, StopWaitsForTheCheckOfAStalledOwnerWhoseNewConnectionsWork) {
  SimulatedHosts hosts(3, 1);
  hosts.run_for(5 * kSecond);
  Takeover owner = hosts.get_takeover(0);
  owner.check_stalled_hosts(0b110);
  ClusterState state = owner.get_state();
  state.is_stop_requested = true;
  owner.set_agreed_state(state);
  EXPECT_EQ(owner.make_report().requested_run, 0);
  owner.advance(6 * kSecond + Takeover::kStalledCheckTimeoutNs, 0b111);
  EXPECT_EQ(owner.make_report().requested_run, 2);
}

TEST(Takeover, ReplacesAnOwnerThatCannotLearnOfItsRun) {
  SimulatedHosts hosts(3, 1);
  hosts.run_for(5 * kSecond);
  Takeover peer = hosts.get_takeover(1);
  peer.advance(6 * kSecond, 0b111, 0b001);
  EXPECT_EQ(peer.make_report().requested_run, 0);
  peer.add_report(0, {.boot_id = hosts.get_newest_run().owner_boot_id, .requested_run = 1});
  EXPECT_EQ(peer.make_report().requested_run, 2);
  peer.advance(7 * kSecond, 0b111);
  EXPECT_EQ(peer.make_report().requested_run, 0);
}

TEST(Takeover, ProposesACheckAgainThatALaterStateLacks) {
  SimulatedHosts hosts(3, 1);
  hosts.run_for(5 * kSecond);
  Takeover peer = hosts.get_takeover(1);
  ClusterState rolled_back_state = peer.get_state();
  ClusterState checked_state = rolled_back_state;
  checked_state.runs[0].checked_cycle_count += 100;
  checked_state.runs[0].verdict = Verdict::kFail;
  peer.set_agreed_state(checked_state);
  peer.set_agreed_state(rolled_back_state);
  EXPECT_FALSE(peer.make_proposal(0));
  rolled_back_state.hosts[0].boot_id += 2;
  peer.set_agreed_state(rolled_back_state);
  const ClusterState proposal = peer.make_proposal(0).value();
  EXPECT_EQ(proposal.runs, checked_state.runs);
  peer.set_agreed_state(proposal);
  EXPECT_FALSE(peer.make_proposal(0));
}

TEST(Takeover, RestoresATriggerOnceAndOnlyAfterARollback) {
  SimulatedHosts hosts(3, 1);
  hosts.run_for(5 * kSecond);
  Takeover owner = hosts.get_takeover(0);
  ClusterState rolled_back_state = owner.get_state();
  // The simulated owner has replaced its trigger many times.
  EXPECT_GT(rolled_back_state.runs[0].trigger_change_count, 1U);
  EXPECT_TRUE(rolled_back_state.merged_state_hashes.empty());
  rolled_back_state.triggers.clear();
  const std::vector<std::pair<UnitId, Cycle>> triggers{{1, 77}};
  owner.get_progress().triggers = triggers;
  const ClusterState discarded_state = owner.make_proposal(0).value();

  Takeover peer = hosts.get_takeover(1);
  peer.set_agreed_state(discarded_state);
  peer.set_agreed_state(rolled_back_state);
  EXPECT_FALSE(peer.has_merged_earlier_states());
  const ClusterState proposal = peer.make_proposal(0).value();
  EXPECT_EQ(proposal.restored_triggers, triggers);

  owner.get_progress().triggers.clear();
  owner.set_agreed_state(proposal);
  EXPECT_EQ(owner.adopt_restored_triggers(), triggers);
  EXPECT_TRUE(owner.adopt_restored_triggers().empty());
  peer.set_agreed_state(owner.make_proposal(0).value());
  EXPECT_EQ(peer.get_state().triggers, triggers);
  EXPECT_TRUE(peer.get_state().restored_triggers.empty());
  peer.add_diverged_state(discarded_state);
  EXPECT_TRUE(peer.has_merged_earlier_states());
}

TEST(Takeover, MergesADiscardedStateBetweenAStopAndTheNextRun) {
  ClusterState state{.runs = {{.number = 1, .owner_boot_id = 5}}, .stop_count = 1};
  const ClusterState discarded_state{.runs = {{.number = 1, .owner_boot_id = 7, .verdict = Verdict::kFail}},
                                     .triggers = {{1, 77}}};
  merge_discarded_state(state, discarded_state);
  state = decode_cluster_state(encode_cluster_state(state));
  EXPECT_EQ(state.restored_triggers, discarded_state.triggers);
  EXPECT_EQ(state.restored_verdict, Verdict::kFail);
}

TEST(Takeover, RemembersABreachBeyondTheListedRuns) {
  SimulatedHosts hosts(4, 1);
  hosts.run_for(5 * kSecond);
  hosts.get_takeover(0).get_progress().verdict = Verdict::kFail;
  hosts.run_for(kSecond);
  while (hosts.get_run_count() < ClusterState::kMaxRunCount + 3) {
    hosts.boot_host(hosts.get_newest_run().owner, false);
    hosts.run_for(3 * kSecond);
  }
  const ClusterState& state = hosts.get_takeover(1).get_state();
  EXPECT_EQ(state.runs.size(), ClusterState::kMaxRunCount);
  EXPECT_EQ(state.runs.front().get_total_verdict(), Verdict::kFail);
  EXPECT_EQ(state.runs.back().get_total_verdict(), Verdict::kNoVerdict);
}

}  // namespace
}  // namespace peerex
