#include "cluster/takeover/discarded_states.h"

#include <gtest/gtest.h>

#include "core/temporary_directory.h"

namespace peerex {
namespace {

constexpr HostId kOwner = 0;
constexpr HostId kVoter = 1;

/// Returns the state of a run that has added the triggers of the cycles 1 to `trigger_count`.
std::string encode_triggers(std::uint64_t trigger_count) {
  ClusterState state{.runs = {{.number = 1, .owner = kOwner, .trigger_change_count = trigger_count}}};
  while (state.triggers.size() < trigger_count) state.triggers.emplace_back(0, state.triggers.size() + 1);
  return encode_cluster_state(state);
}

class DiscardedStatesTest : public testing::Test {
 protected:
  [[nodiscard]] std::filesystem::path get_path() const { return directory_.get_path() / "discarded"; }
  [[nodiscard]] std::vector<ClusterState> load_states() const {
    return DiscardedStates(get_path(), kVoter, {}).take_new_states();
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(DiscardedStatesTest, KeepsAStateFromItsRollbackUntilItWasTakenAndMerged) {
  DiscardedStates states(get_path(), kVoter, {{1, encode_triggers(1)}});
  states.save_replaced_states({{2, encode_triggers(2)}});
  EXPECT_FALSE(exists(get_path()));

  states.save_replaced_states({{3, encode_triggers(0)}});
  states.remove_taken_states();
  EXPECT_EQ(load_states(), std::vector{decode_cluster_state(encode_triggers(2))});
  EXPECT_EQ(states.take_new_states(), load_states());
  EXPECT_TRUE(states.take_new_states().empty());
  states.remove_taken_states();
  EXPECT_FALSE(exists(get_path()));
}

TEST_F(DiscardedStatesTest, KeepsTheTriggerOfAVoteWhoseDecisionDidNotArrive) {
  const Decision decision{1, encode_triggers(1)};
  const AcceptorState vote{.decision = decision, .accepted_value = encode_triggers(2)};
  DiscardedStates(get_path(), kVoter, vote).save_replaced_states({{2, encode_triggers(2)}});
  DiscardedStates(get_path(), kOwner, vote).save_replaced_states({{2, encode_triggers(1)}});
  EXPECT_FALSE(exists(get_path()));

  DiscardedStates(get_path(), kVoter, vote).save_replaced_states({{2, encode_triggers(1)}});
  const std::vector<ClusterState> states = load_states();
  ASSERT_EQ(states.size(), 1U);
  EXPECT_EQ(states[0].triggers, (std::vector<std::pair<UnitId, Cycle>>{{0, 2}}));
}

}  // namespace
}  // namespace peerex
