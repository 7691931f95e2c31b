#include "cluster/replication/membership.h"

#include <gtest/gtest.h>

#include "cluster/log/replicated_log.h"

namespace peerex {
namespace {

constexpr HostId kHostCount = 6;
const HostSet kAllHosts = HostSet().set();

SharedState make_state() { return {.incarnations = {1, 2, 3}, .quorum = {3, 1}}; }

bool have_disjoint_quorums(const QuorumRule& first, const QuorumRule& second) {
  for (unsigned bits = 0; bits < 1U << kHostCount; ++bits) {
    if (first.is_quorum(bits) && second.is_quorum(~HostSet(bits))) return true;
  }
  return false;
}

TEST(Membership, QuorumsOfSuccessiveStatesIntersect) {
  Random random(1);
  SharedState state = make_state();
  for (int step = 0; step < 20'000; ++step) {
    const QuorumRule previous = state.quorum;
    const auto host = static_cast<HostId>(random.draw_integer(0, kHostCount - 1));
    if (step % 3 == 0) add_learner(state, host, {});
    if (step % 3 == 1 && previous.get_all_hosts().reset(host).any()) request_removal(state, host);
    if (step % 3 == 2) advance_transition(state, kAllHosts);
    ASSERT_FALSE(have_disjoint_quorums(previous, state.quorum)) << "step " << step;
    ASSERT_LE(find_hosts_in_transition(state).count(), 1);
    for (unsigned bits = 0; bits < 1U << kHostCount && previous.change_count == state.quorum.change_count; ++bits)
      ASSERT_EQ(previous.is_quorum(bits), state.quorum.is_quorum(bits));
  }
  EXPECT_GT(state.quorum.change_count, 1000);
}

TEST(Membership, AddingAVoterInOneStepWouldBeUnsafe) { EXPECT_TRUE(have_disjoint_quorums({3, 1}, {4, 1})); }

TEST(Membership, LearnerVotesOnlyOnceItIsReady) {
  SharedState state = make_state();
  add_learner(state, 3, {"d"});
  advance_transition(state, 0b0111);
  EXPECT_EQ(state.quorum.get_all_hosts(), 0b0111);
  EXPECT_FALSE(state.quorum.is_quorum(0b1010));
  advance_transition(state, kAllHosts);
  advance_transition(state, kAllHosts);
  EXPECT_TRUE(state.quorum.is_quorum(0b1010));
}

TEST(Membership, RemovalWaitsWhileItWouldLeaveNoLiveQuorum) {
  SharedState state = make_state();
  request_removal(state, 2);
  advance_transition(state, 0b101);
  EXPECT_EQ(state.quorum.change_count, 0);
}

TEST(Membership, BootedLogDoesNotVoteUnderARuleOlderThanItsPromise) {
  ReplicatedLog log({.quorum = {3, 0}, .incarnation = 1, .send_message = [](const HostSet&, const LogMessage&) {}}, {});
  const LogHeader header{
      .promised_epoch = 2, .promised_host = 1, .quorum_change_count = 1, .status = ReplicaStatus::kCurrent};
  for (const HostId sender : {1, 2})
    log.receive_message(sender, {.header = header, .has_caught_up = true, .requester = 1, .poll_number = 1}, 0);
  EXPECT_FALSE(log.has_caught_up());
  log.set_quorum({.host_count = 3, .changing_hosts = 0b100, .change_count = 1});
  log.handle_timers(0);
  EXPECT_TRUE(log.has_caught_up());
}

}  // namespace
}  // namespace peerex
