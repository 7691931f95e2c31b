#include "cluster/replication/shared_state.h"

#include <gtest/gtest.h>

#include "cluster/agreement/agreement_file.h"

namespace peerex {
namespace {

/// Returns the decision after `count` further boots, of which the first has `incarnation`.
Decision add_boots(Decision decision, int count, HostIncarnation incarnation) {
  for (int boot = 0; boot < count; ++boot) {
    SharedState state = decision.version == 0 ? SharedState() : decode_shared_state(decision.value);
    state.incarnations = {incarnation + boot};
    decision = {decision.version + 1, encode_successor(state, decision)};
  }
  return decision;
}

TEST(SharedState, OnlyValuesOfDifferentBranchesHaveDiverged) {
  const Decision fork = add_boots({}, 300, 1);
  const Decision lost = add_boots(fork, 2, 1000);
  for (const int count : {2, 3, 256}) {
    const Decision later = add_boots(fork, count, 2000);
    EXPECT_FALSE(have_diverged(fork, later));
    EXPECT_TRUE(have_diverged(lost, later));
  }
  EXPECT_FALSE(have_diverged(fork, add_boots(fork, 257, 2000)));
}

TEST(SharedState, StoredStateWithoutSlowHostsOpensWhole) {
  const AgreementFile file{PEEREX_SOURCE_DIRECTORY "/tests/system/fixtures/replication_version_1/agreement", "up"};
  const SharedState state = decode_shared_state(file.load_state().value().decision.value);
  EXPECT_EQ(state.identifier, 0x7ccd7fc35a298fa5);
  EXPECT_EQ(state.quorum.host_count, 3);
  EXPECT_GT(state.executors.at(0).epoch, 1);
  EXPECT_EQ(state.drained_hosts, std::set<HostId>{1});
  EXPECT_TRUE(state.slow_hosts.none());
}

}  // namespace
}  // namespace peerex
