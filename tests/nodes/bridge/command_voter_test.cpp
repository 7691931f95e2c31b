#include "nodes/bridge/command_voter.h"

#include <gtest/gtest.h>

namespace peerex {
namespace {

class CommandVoterTest : public testing::Test {
 protected:
  /// Runs the cycles from `first_cycle` to `last_cycle`, each with one command per controller, and returns the last
  /// firing.
  Firing run_cycles(Cycle first_cycle, Cycle last_cycle, std::uint64_t version = 0, Cycle delay_cycles = 0) {
    Firing firing;
    for (Cycle cycle = first_cycle; cycle <= last_cycle; ++cycle) {
      voter_.begin_cycle(cycle);
      CommandSet commands;
      for (std::size_t index = 0; index < controller_count_; ++index) {
        voter_.add_command(index, cycle - delay_cycles, {cycle - delay_cycles, 0.3, {version, 1.0}}, commands);
      }
      firing = voter_.select_firing(commands);
    }
    return firing;
  }

  std::size_t controller_count_ = 3;
  CommandVoter voter_{[] {
    RegulatorConfig config;
    config.vrmax = 1;
    config.vrmin = -0.87;
    return config;
  }()};
};

TEST_F(CommandVoterTest, AfterBootRejectsACommandThatItsPredecessorMayHaveApplied) {
  EXPECT_EQ(run_cycles(10, 10, 0, 1).hold_reason, HoldReason::kOutOfOrder);
  EXPECT_EQ(run_cycles(11, 11, 0, 1).command_cycle, 10);
}

TEST_F(CommandVoterTest, AfterBootFiresOnOneControllerOnlyOnceDiscoveryIsOver) {
  controller_count_ = 1;
  EXPECT_FALSE(run_cycles(1, CommandVoter::kDiscoveryCycles).has_command());
  EXPECT_FALSE(run_cycles(CommandVoter::kDiscoveryCycles + 1, CommandVoter::kDiscoveryCycles + 1).is_held());
}

TEST_F(CommandVoterTest, FirstFiringNeedsAQuorumWhenDiscoveryIsDelayed) {
  controller_count_ = 0;
  run_cycles(1, 50);
  controller_count_ = 1;
  EXPECT_FALSE(run_cycles(51, 55).has_command());
  controller_count_ = 3;
  EXPECT_FALSE(run_cycles(56, 56).is_held());
}

TEST_F(CommandVoterTest, AWrongControllerThatIsACycleAheadOfOthersIsOutvoted) {
  controller_count_ = kControllersPerUnit;
  Cycle cycle = 0;
  for (const std::size_t early_count : {1, 2, 3}) {
    run_cycles(cycle + 1, cycle + 5);
    cycle += 5;
    int hold_count = 0;
    for (int step = 0; step < 10; ++step) {
      voter_.begin_cycle(++cycle);
      CommandSet commands;
      for (std::size_t index = 0; index < controller_count_; ++index) {
        const Cycle command_cycle = index < early_count ? cycle : cycle - 1;
        // Controller 0 repeats the last firing, which wins a tie unless the later commands decide it.
        voter_.add_command(index, command_cycle, {command_cycle, index == 0 ? 0.3 : 0.5, {0, 1.0}}, commands);
      }
      const Firing firing = voter_.select_firing(commands);
      hold_count += firing.is_held() ? 1 : 0;
      EXPECT_TRUE(firing.is_held() || firing.command == 0.5) << early_count << " early, step " << step;
    }
    EXPECT_EQ(hold_count, early_count == 1 ? 1 : 0);
  }
}

TEST_F(CommandVoterTest, HoldRepeatsTheLastCommand) {
  run_cycles(10, 10);
  const Firing firing = run_cycles(13, 13, 0, 2);
  EXPECT_EQ(firing.hold_reason, HoldReason::kStaleSample);
  EXPECT_EQ(firing.command_cycle, 10);
  EXPECT_EQ(firing.command, 0.3);
}

TEST_F(CommandVoterTest, RecoversAfterEveryClockOfTheUnitStepsBack) {
  run_cycles(1'000'000, 1'000'000);
  constexpr Cycle kLastHeldCycle = CommandVoter::kOrderResetCycles;
  EXPECT_TRUE(run_cycles(1, kLastHeldCycle).is_held());
  EXPECT_FALSE(run_cycles(kLastHeldCycle + 1, kLastHeldCycle + 1).is_held());
}

TEST_F(CommandVoterTest, WitnessesNoSetpointDuringItsQuarantine) {
  run_cycles(1, kSilenceLimitCycles);
  EXPECT_EQ(voter_.make_witness().validity, WitnessValidity::kNone);
  run_cycles(kSilenceLimitCycles + 1, kSilenceLimitCycles + 1);
  EXPECT_EQ(voter_.make_witness().validity, WitnessValidity::kCurrent);
}

TEST_F(CommandVoterTest, WitnessesTheHighestVersionForOneLifespan) {
  run_cycles(1, 10, 7);
  run_cycles(11, 10 + kSetpointLifespanCycles, 5);
  EXPECT_EQ(voter_.make_witness().target.version, 7);
  run_cycles(11 + kSetpointLifespanCycles, 11 + kSetpointLifespanCycles, 5);
  EXPECT_EQ(voter_.make_witness().target.version, 5);
  voter_.begin_cycle(1000);
  EXPECT_EQ(voter_.make_witness().validity, WitnessValidity::kExpired);
}

}  // namespace
}  // namespace peerex
