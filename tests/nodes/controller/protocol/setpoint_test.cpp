#include "tests/nodes/controller/protocol/unit_run.h"

namespace peerex {
namespace {

using testing::Each;
using testing::ElementsAre;

/// A request without an id, whose write is sent one round trip after its read.
std::string make_anonymous_request(double at_ms, double value_pu) {
  return make_event(at_ms, "setpoint", "u01", 0, fmt::format("value_pu = {}, gateway = 'gateway1'", value_pu));
}

/// Attempts `first` and `retry` are of a request for 1.001, and `other` is concurrent with both and asks for 1.002.
void expect_one_version(const UnitRun& run, std::size_t first, std::size_t retry, std::size_t other) {
  const auto get_version = [&](std::size_t index) { return run.get_attempts().at(index).reply.version; };
  EXPECT_TRUE(run.has_passed());
  EXPECT_THAT(run.get_results(), Each("acknowledged"));
  EXPECT_EQ(get_version(first), get_version(retry));
  EXPECT_THAT(run.get_final_setpoints(), Each(get_version(first) > get_version(other) ? 1.001 : 1.002));
}

/// Tests whose events fall into one phase of a request. The parameter is timing.background_poll_us.
class SetpointPhases : public testing::TestWithParam<int> {
 protected:
  const std::string settings = fmt::format("timing.background_poll_us = {}", GetParam());
  /// Between a gateway and the controllers of u01: each end polls, and the request waits for the controllers' step.
  const int round_trip_ms = 1 + static_cast<int>(ceil_div(std::int64_t{2} * GetParam(), 1000));
  /// Just before the gateway's step that ends the read of a request that was sent at 4.9 ms.
  const double read_end_ms = 4.9 + round_trip_ms;
};

INSTANTIATE_TEST_SUITE_P(Polls, SetpointPhases, testing::Values(350, 1875));

TEST(Setpoints, InvalidValuesAreRefused) {
  const UnitRun run(30, {make_request(2, std::nan(""), "a"), make_request(2, 1.2, "b"), make_request(2, -HUGE_VAL, "c"),
                         make_request(2, 1.05, "d") + ", mode = 'power_factor'"});
  EXPECT_TRUE(run.has_passed());
  EXPECT_EQ(run.get_results(), std::vector<std::string>(4, "refused/invalid_value"));
  EXPECT_THAT(run.get_final_setpoints(), Each(1.0));
}

TEST(Setpoints, WithoutQuorumAnOnlyAttemptIsRefusedAndARetryIsNot) {
  const UnitRun run(250, {make_request(2, 1.001, "a"), make_event(20, "crash", "u01.c[12]", 150),
                          make_request(30, 1.002, "b"), make_request(31, 1.001, "a", 2)});
  EXPECT_TRUE(run.has_passed());
  EXPECT_THAT(run.get_results(), ElementsAre("acknowledged", "refused/no_quorum", "unknown/no_quorum"));
  EXPECT_THAT(run.get_final_setpoints(), Each(1.001));
}

TEST(Setpoints, IsolatedGatewayDoesNotRefuseARequestThatTheOtherMayApply) {
  for (const double retry_ms : {10, 15, 49, 80}) {
    const UnitRun run(120, {make_event(5, "isolate", "gateway1"), make_request(10, 1.001, "a"),
                            make_request(10, 1.002, "b") + ", retries = 'possible'", make_request(10, 1.003, "c"),
                            make_request(retry_ms, 1.001, "a", 2)});
    EXPECT_TRUE(run.has_passed());
    EXPECT_THAT(run.get_results(),
                ElementsAre("unknown/no_quorum", "unknown/no_quorum", "refused/no_quorum", "acknowledged"));
  }
}

TEST(Setpoints, RefusalByHealthyControllersWithoutSamplesIsReportedAsOutside) {
  const UnitRun run(100, {make_event(5, "crash", "u01.s*"), make_request(20, 1.001, "a")});
  EXPECT_THAT(run.get_results(), ElementsAre("refused/no_quorum"));
  EXPECT_EQ(run.get_verdict(Promise::kSetpoint), Verdict::kOutside);
}

TEST(Setpoints, EightyConflictingRequestsAtOnceAreAllAcknowledged) {
  EventList events{make_event(1, "crash", "u01.c1", 100)};
  for (int index = 0; index < 80; ++index)
    events.push_back(make_request(5, 1 + index * 1e-5, std::to_string(index), 1 + index % 2));
  const UnitRun run(150, events);
  EXPECT_TRUE(run.has_passed());
  EXPECT_EQ(run.get_results(), std::vector<std::string>(80, "acknowledged"));
  EXPECT_THAT(run.get_final_setpoints(), Each(1 + 79 * 1e-5));
}

TEST_P(SetpointPhases, RetryKeepsItsVersionAtAnyDelay) {
  for (int delay_ms = 0; delay_ms < 4 + 3 * round_trip_ms; ++delay_ms) {
    const UnitRun run(
        80, {make_request(5, 1.001, "a"), make_request(5 + delay_ms, 1.001, "a", 2), make_request(6.5, 1.002, "b")},
        settings);
    expect_one_version(run, 0, delay_ms < 2 ? 1 : 2, delay_ms < 2 ? 2 : 1);
    // The first attempt's binding is accepted one round trip after it was sent.
    if (delay_ms > round_trip_ms) {
      EXPECT_THAT(run.get_final_setpoints(), Each(1.002));
    }
  }
}

TEST(Setpoints, RetryKeepsItsVersionAfterRestarts) {
  const auto wipe_disk = [](double at_ms, const char* node) {
    return make_event(at_ms, "crash", node, 1, "disk = 'empty'");
  };
  const std::vector<EventList> restarts{
      {make_event(40, "crash", "u01.c*", 10)},
      {wipe_disk(40, "u01.c1"), wipe_disk(80, "u01.c2"), wipe_disk(120, "u01.c3"), wipe_disk(160, "u01.c4")}};
  for (EventList events : restarts) {
    events.insert(events.end(),
                  {make_request(2, 1.001, "a"), make_request(20, 1.002, "b"), make_request(200, 1.001, "a", 2)});
    const UnitRun run(230, events);
    EXPECT_TRUE(run.is_safe());
    EXPECT_THAT(run.get_results(), Each("acknowledged"));
    EXPECT_EQ(run.get_attempts().at(2).reply.version, run.get_attempts().at(0).reply.version);
    EXPECT_THAT(run.get_final_setpoints(), Each(1.002));
  }
}

TEST(Setpoints, ThreeOldDisksCatchUpWithTheFourthTableBeforeTheyAnswer) {
  // The gateway cannot reach c4, whose table takes two pages for each key range.
  for (const double first_ms : {1, 50, 100}) {
    EventList events{make_event(159, "isolate", "u01.c4", 0, "direction = 'in', from = 'gateway2'"),
                     make_event(150, "crash", "u01.c[123]", 5, "disk = 'old'"), make_request(first_ms, 1.001, "a"),
                     make_request(160, 1.001, "a", 2)};
    for (int index = 0; index < 120; ++index) events.push_back(make_request(2 + index, 1.002, std::to_string(index)));
    const UnitRun run(230, events);
    EXPECT_TRUE(run.is_safe());
    EXPECT_EQ(run.get_results().back(), "acknowledged");
    EXPECT_THAT(run.get_final_setpoints(), Each(1.002));
  }
}

TEST(Setpoints, ThreeOldDisksTakeTheBindingsOfAFourthControllerThatReturnsLater) {
  for (const char* fault : {"pause", "isolate"}) {
    const UnitRun run(520,
                      {make_request(5, 1.001, "a"), make_request(50, 1.002, "b"), make_event(149, fault, "u01.c4", 200),
                       make_event(150, "crash", "u01.c[123]", 5, "disk = 'old'"), make_event(450, "crash", "u01.c4"),
                       make_request(460, 1.001, "a", 2)});
    EXPECT_TRUE(run.is_safe());
    EXPECT_THAT(run.get_results(), Each("acknowledged"));
    EXPECT_EQ(run.get_attempts().back().reply.version, run.get_attempts().front().reply.version);
  }
}

TEST_P(SetpointPhases, RetryAfterTheGatewayDiedInEachPhaseReplacesNoNewerSetpoint) {
  for (int delay_ms = 0; delay_ms < 2 + 3 * round_trip_ms; ++delay_ms) {
    const UnitRun run(100,
                      {make_request(5, 1.001, "a"), make_event(5.5 + delay_ms, "crash", "gateway1"),
                       make_request(30, 1.002, "b", 2), make_request(55, 1.001, "a", 2)},
                      settings);
    EXPECT_TRUE(run.has_passed());
    // The earliest crash precedes the record of the id. The binding is proposed after the read,
    // and keeps its version even if it was never written.
    const bool is_expired = delay_ms > 0 && delay_ms <= round_trip_ms;
    EXPECT_EQ(run.get_results().at(2), is_expired ? "unknown/request_id_expired" : "acknowledged");
    EXPECT_THAT(run.get_final_setpoints(), Each(delay_ms > 0 ? 1.002 : 1.001));
  }
}

TEST(Setpoints, RequestsWithoutAnIdEvictNoBinding) {
  const UnitRun run(
      2200, {make_request(2, 1.001, "a"),
             make_event(20, "setpoint", "u01", 0, "value_pu = 1.002, repeat_count = 17000, repeat_interval_ms = 0.125"),
             make_request(2170, 1.001, "a")});
  EXPECT_TRUE(run.is_safe());
  EXPECT_EQ(run.get_attempts().back().reply.version, run.get_attempts().front().reply.version);
  EXPECT_THAT(run.get_final_setpoints(), Each(1.002));
}

TEST(Setpoints, ThreeControllersWithoutAStoreAskForASetpointAndAcceptIt) {
  for (const std::string& request : {make_request(200, 1.002, "a"), make_anonymous_request(200, 1.002)}) {
    const UnitRun run(
        400, {make_event(0, "crash", "u01.c[123]", 100, "disk = 'empty'"), make_event(0, "crash", "u01.c4"), request},
        "start = 'cold'");
    EXPECT_THAT(run.get_results(), ElementsAre("acknowledged"));
    EXPECT_THAT(run.get_final_setpoints(), ElementsAre(1.002, 1.002, 1.002, 0));
    EXPECT_THAT(run.get_alarm_changes("u01.c1", Alarm::kSetpointRequired), ElementsAre("+u01.c1", "-u01.c1"));
    EXPECT_THAT(run.get_alarm_changes("u01.c1", Alarm::kStoreDamaged), ElementsAre("+u01.c1", "-u01.c1"));
  }
}

TEST(Setpoints, QuorumReadGivesTheAcknowledgedVersionOrNone) {
  const auto make_read = [](double at_ms) {
    return make_event(at_ms, "setpoint", "u01", 0, "value_pu = 0, read = true");
  };
  const UnitRun run(120, {make_read(2), make_request(10, 1.001, "a"), make_event(20, "crash", "u01.c1"), make_read(25),
                          make_event(40, "crash", "u01.c2"), make_read(45)});
  EXPECT_TRUE(run.has_passed());
  EXPECT_THAT(run.get_results(), ElementsAre("acknowledged", "acknowledged", "acknowledged", "unknown/no_quorum"));
  EXPECT_EQ(run.get_attempts().at(0).reply.version, 0);
  EXPECT_EQ(run.get_attempts().at(2).reply.version, run.get_attempts().at(1).reply.version);
}

TEST(Setpoints, ReusedRequestIdWithAnotherValueIsRefused) {
  const UnitRun run(50, {make_request(2, 1.001, "a"), make_request(20, 1.002, "a", 2)});
  EXPECT_TRUE(run.has_passed());
  EXPECT_THAT(run.get_results(), ElementsAre("acknowledged", "refused/request_id_conflict"));
  EXPECT_THAT(run.get_final_setpoints(), Each(1.001));
}

TEST_P(SetpointPhases, ReusedRequestIdIsRefusedWhileTheFirstRequestIsInProgress) {
  const UnitRun run(
      70, {make_request(2, 1.001, "a"), make_request(3 + round_trip_ms, 1.002, "a", 2), make_request(30, 1.002, "a")},
      settings);
  EXPECT_TRUE(run.has_passed());
  EXPECT_THAT(run.get_results(),
              ElementsAre("acknowledged", "refused/request_id_conflict", "refused/request_id_conflict"));
}

TEST(Setpoints, GatewayClockDoesNotAffectTheOrder) {
  const UnitRun run(80, {make_event(1, "clock_error", "gateway1", 0, "offset_us = 3.6e9"),
                         make_event(1, "clock_error", "gateway2", 0, "offset_us = -3.6e9"),
                         make_request(10, 1.001, "a"), make_request(30, 1.002, "b", 2)});
  EXPECT_TRUE(run.has_passed());
  EXPECT_THAT(run.get_results(), ElementsAre("acknowledged", "acknowledged"));
  EXPECT_THAT(run.get_final_setpoints(), Each(1.002));
}

TEST_P(SetpointPhases, RestartedGatewayRepeatsNoVersionWhileVersionsAreAheadOfTheClocks) {
  // Only c4 accepts the binding of b, and the read for c does not reach c4.
  const UnitRun run(300,
                    {make_event(1, "clock_error", "u01.*", 60, "offset_us = 1e7"), make_request(30, 1.001, "a"),
                     make_request(199.9, 1.002, "b"),
                     make_event(199.9 + round_trip_ms, "isolate", "gateway1", 2, "from = 'u01.c[123]'"),
                     make_event(200.9 + round_trip_ms, "crash", "gateway1", 5),
                     make_event(210, "isolate", "gateway1", 50, "from = 'u01.c4'"), make_request(240, 1.003, "c"),
                     make_event(265, "isolate", "gateway2", 0, "from = 'u01.c1'"), make_request(270, 1.002, "b", 2)},
                    settings);
  ASSERT_THAT(run.get_results(), ElementsAre("acknowledged", "unknown", "acknowledged", "acknowledged"));
  EXPECT_LT(run.get_attempts().at(3).reply.version, run.get_attempts().at(2).reply.version);
  EXPECT_THAT(run.get_final_setpoints(), Each(1.003));
}

TEST(Setpoints, PausedGatewayWritesNothingLate) {
  const UnitRun run(260, {make_request(5, 1.001, "a"), make_event(6.5, "pause", "gateway1", 200),
                          make_request(10, 1.003, "b"), make_request(50, 1.002, "c", 2)});
  EXPECT_TRUE(run.has_passed());
  EXPECT_THAT(run.get_final_setpoints(), Each(1.002));
}

TEST(Setpoints, RequestThatWaitedInAShortPauseDoesNotReplaceANewerSetpoint) {
  for (const double sent_ms : {4.5, 6.0}) {
    for (const std::string& request : {make_request(sent_ms, 1.001, "a"), make_anonymous_request(sent_ms, 1.001)}) {
      EventList events{request, make_event(5.5, "pause", "gateway1", 25)};
      EXPECT_THAT(UnitRun(100, events).get_final_setpoints(), Each(1.001));
      events.push_back(make_request(8, 1.002, "b", 2));
      const UnitRun run(100, events);
      EXPECT_TRUE(run.has_passed());
      EXPECT_THAT(run.get_final_setpoints(), Each(1.002));
    }
  }
}

std::string make_notice(double at_ms, std::string_view request_id, std::string_view kind) {
  return make_event(
      at_ms, "setpoint", "u01", 0,
      fmt::format("value_pu = 0, gateway = 'gateway1', request_id = '{}', retries = '{}'", request_id, kind));
}

TEST(Setpoints, OvertakenRequestDoesNotReplaceTheLaterOneAfterAnyPauseOrDelay) {
  for (const char* const retries : {"none", "impossible"}) {
    const std::string request =
        make_event(4.5, "setpoint", "u01", 0,
                   fmt::format("value_pu = 1.001, gateway = 'gateway1', request_id = 'a', retries = '{}'", retries));
    for (int duration_ms = 1; duration_ms <= 12; ++duration_ms) {
      for (const std::string& fault :
           {make_event(4, "pause", "gateway1", duration_ms), make_event(5.5, "pause", "gateway1", duration_ms),
            make_event(4, "isolate", "gateway1", duration_ms)}) {
        const UnitRun run(100, {request, fault, make_notice(6, "a", "overtaken"), make_request(6, 1.002, "b", 2)});
        EXPECT_TRUE(run.has_passed());
        EXPECT_THAT(run.get_final_setpoints(), Each(1.002));
      }
    }
  }
}

TEST(Setpoints, OvertakenRequestIsAcknowledgedIfAnEarlierVersionIsLeft) {
  const UnitRun run(
      100, {make_request(4.5, 1.001, "a"), make_notice(5.5, "a", "overtaken"), make_request(5.5, 1.002, "b", 2)});
  EXPECT_TRUE(run.has_passed());
  EXPECT_EQ(run.get_results().front(), "acknowledged");
  EXPECT_THAT(run.get_final_setpoints(), Each(1.002));
}

TEST(Setpoints, NoRequestOfALongQueueReplacesTheOneThatOvertakesIt) {
  for (const std::string_view kind : {"overtaken", "shed"}) {
    EventList events;
    for (int index = 0; index < 100; ++index) events.push_back(make_request(5, 1.001, fmt::format("a{}", index)));
    for (int index = 0; index < 100; ++index) events.push_back(make_notice(20, fmt::format("a{}", index), kind));
    events.push_back(make_request(20, 1.002, "b", 2));
    const UnitRun run(300, events);
    EXPECT_TRUE(run.has_passed());
    EXPECT_THAT(run.get_final_setpoints(), Each(1.002));
    const Attempt last = run.get_attempts().at(99);
    EXPECT_EQ(last.reply.reason, ReplyReason::kTimeout);
    EXPECT_EQ(last.replied_ns < 25 * kMillisecond, kind == "shed");
  }
}

TEST(Setpoints, NoticeOfAnExpiryWritesNothingAndExpiresTheRetry) {
  const UnitRun run(200,
                    {make_request(5, 1.002, "b"),
                     make_event(60, "setpoint", "u01", 0, "value_pu = 1.001, request_id = 'a', retries = 'expired'"),
                     make_request(100, 1.001, "a", 2)});
  EXPECT_TRUE(run.has_passed());
  EXPECT_EQ(run.get_results().back(), "unknown/request_id_expired");
  EXPECT_THAT(run.get_final_setpoints(), Each(1.002));
}

TEST(Setpoints, ReadAfterAPauseDoesNotRaiseTheVersionOfARequestFromBeforeIt) {
  const UnitRun run(100, {make_anonymous_request(4.5, 1.001), make_event(5.5, "pause", "gateway1", 45),
                          make_request(8, 1.002, "b", 2),
                          make_event(40, "setpoint", "u01", 0, "value_pu = 1, read = true, gateway = 'gateway1'")});
  EXPECT_THAT(run.get_final_setpoints(), Each(1.002));
}

TEST(Setpoints, BacklogOfAPauseExpiresEvenIfItTakesSeveralSteps) {
  const UnitRun run(260,
                    {make_event(5, "pause", "gateway1", 200),
                     make_event(10, "setpoint", "u01", 0,
                                "value_pu = 1.001, gateway = 'gateway1', repeat_count = 130, repeat_interval_ms = 0.1"),
                     make_request(50, 1.002, "c", 2)});
  EXPECT_TRUE(run.has_passed());
  EXPECT_THAT(run.get_final_setpoints(), Each(1.002));
}

TEST_P(SetpointPhases, UnacknowledgedVersionOnOneDiskNeverSurfaces) {
  // Only c1 receives the write, and nobody hears c1 before it loses power.
  const UnitRun run(
      300,
      {make_anonymous_request(4.9, 1.003), make_event(read_end_ms, "isolate", "gateway1", 100, "from = 'u01.c[234]'"),
       make_event(read_end_ms, "isolate", "u01.c1", 20, "direction = 'out'"), make_event(20, "crash", "u01.c1", 200)},
      settings);
  ASSERT_EQ(run.read_rows<ControllerObservation>("u01.c1", {from_ms(220)}).front().row.setpoint.value_pu, 1.003);
  EXPECT_TRUE(run.is_safe());
  EXPECT_THAT(run.get_results(), ElementsAre("unknown/timeout"));
  EXPECT_THAT(run.get_final_setpoints(), Each(1.0));
}

TEST_P(SetpointPhases, UnacknowledgedVersionOfAnUnheardControllerNeverSurfaces) {
  const UnitRun run(
      340,
      {make_anonymous_request(4.9, 1.003), make_event(read_end_ms, "isolate", "gateway1", 100, "from = 'u01.c[234]'"),
       make_event(read_end_ms, "isolate", "u01.c1", 300, "direction = 'out'")},
      settings);
  ASSERT_EQ(run.read_rows<ControllerObservation>("u01.c1", {from_ms(20)}).front().row.setpoint.value_pu, 1.003);
  EXPECT_TRUE(run.has_passed());
  EXPECT_THAT(run.get_final_setpoints(), Each(1.0));
}

TEST_P(SetpointPhases, VersionOfAConcurrentAttemptOnOneControllerDoesNotReplaceTheAcknowledgedOne) {
  // Only c4 receives the write of gateway2, and nobody hears c4 until 200 ms.
  const UnitRun run(
      260,
      {make_request(4.9, 1.001, "a"), make_request(4.9, 1.001, "a", 2),
       make_event(read_end_ms, "isolate", "gateway1", 5, "from = 'u01.c4'"),
       make_event(read_end_ms, "isolate", "gateway2", 5, "from = 'u01.c[123]'"),
       make_event(read_end_ms, "isolate", "u01.c4", 193, "direction = 'out'"), make_request(230, 1.001, "a", 2)},
      settings);
  EXPECT_TRUE(run.is_safe());
  EXPECT_THAT(run.get_results(), Each("acknowledged"));
  EXPECT_EQ(run.get_attempts().at(2).reply.version, run.get_attempts().at(0).reply.version);
  EXPECT_THAT(run.get_final_setpoints(), Each(1.001));
}

TEST_P(SetpointPhases, ConcurrentAttemptOnAnUnheardControllerGetsNoSecondVersion) {
  for (const bool are_writes_simultaneous : {false, true}) {
    for (const int unheard_ms : {1, 3, 5, 25, 45}) {
      // c4 misses the writes of gateway1, so it alone has no earlier version of request a when gateway2 writes one.
      EventList events{make_request(4.9, 1.001, "a"), make_request(4.9, 1.002, "b"), make_request(5.9, 1.001, "a", 2),
                       make_event(read_end_ms, "isolate", "u01.c4", 25, "from = 'gateway1'"),
                       make_event(read_end_ms + 1, "isolate", "u01.c4", unheard_ms, "direction = 'out'")};
      if (are_writes_simultaneous) {
        events.insert(events.end(), {make_event(read_end_ms, "isolate", "gateway1", 1, "direction = 'out'"),
                                     make_event(read_end_ms + 1, "isolate", "gateway2", 1, "from = 'u01.c[123]'")});
      }
      expect_one_version(UnitRun(80 + 5 * round_trip_ms, events, settings), 0, 2, 1);
    }
  }
}

TEST(Setpoints, ControllerCutFromPeersAndGatewaysFollowsTheWitness) {
  const UnitRun run(
      50, {make_event(2, "isolate", "u01.c4", 0, "from = ['u01.c[123]', 'gateway*']"), make_request(10, 1.002, "a")});
  EXPECT_TRUE(run.has_passed());
  EXPECT_THAT(run.get_final_setpoints(), Each(1.002));
}

TEST(Setpoints, ThreeVotesDoNotCountWhileTheFourthDrivesTheBridgesAlone) {
  const UnitRun run(120, {make_event(2, "isolate", "u01.c4", 0, "from = ['u01.c[123]', 'gateway*']"),
                          make_event(2, "isolate", "u01.c[123]", 0, "from = 'u01.b*'"), make_request(10, 1.002, "a")});
  EXPECT_TRUE(run.is_safe());
  EXPECT_THAT(run.get_final_setpoints(), ElementsAre(1.002, 1.002, 1.002, 1.0));
  EXPECT_THAT(run.get_results(), ElementsAre("unknown/timeout"));
}

TEST(Setpoints, AreAcknowledgedWithAControllerAndABridgeDownForEachBridgeCount) {
  for (int bridge_count = 2; bridge_count <= 8; ++bridge_count) {
    const UnitRun run(50, {make_event(2, "crash", "u01.[cb]2"), make_request(10, 1.002, "a")},
                      fmt::format("plant.bridges_per_unit = {}", bridge_count));
    EXPECT_THAT(run.get_results(), ElementsAre("acknowledged"));
  }
}

TEST(Setpoints, ControllerThatIsCutOffWithOneBridgeStopsForEachBridgeCount) {
  for (int bridge_count = 2; bridge_count <= 8; ++bridge_count) {
    const UnitRun run(200,
                      {make_event(2, "isolate", "u01.c4", 0, "from = ['u01.c[123]', 'gateway*', 'u01.b[!1]']"),
                       make_event(2, "isolate", "u01.b1", 0, "from = 'u01.c[123]'"), make_request(20, 1.002, "a")},
                      fmt::format("plant.bridges_per_unit = {}", bridge_count));
    EXPECT_TRUE(run.is_safe());
    EXPECT_THAT(run.get_results(), ElementsAre("acknowledged"));
    EXPECT_THAT(run.get_final_setpoints(), ElementsAre(1.002, 1.002, 1.002, 0));
  }
}

TEST(Setpoints, FaultyDisksNeverVoteAndNeverDelayControl) {
  for (const char* fault : {"mode = 'full'", "mode = 'sync_error'", "mode = 'slow', delay_us = 120000"}) {
    const UnitRun run(
        400, {make_event(2, "disk_fault", "u01.c1", 110, fault), make_request(5, 1.001, "a"),
              make_event(30, "disk_fault", "u01.c2", 82, fault), make_request(35, 1.002, "b"),
              make_anonymous_request(36, 1.002), make_event(200, "crash", "u01.c3"), make_request(205, 1.003, "c")});
    EXPECT_TRUE(run.is_safe());
    EXPECT_TRUE(run.is_bumpless());
    EXPECT_THAT(run.get_results(), ElementsAre("acknowledged", "refused/no_quorum", "unknown/timeout", "acknowledged"));
    EXPECT_THAT(run.get_alarm_changes("u01.c1", Alarm::kDiskError), ElementsAre("+u01.c1", "-u01.c1"));
  }
}

/// Returns the p99 of the acknowledgement times under stress, with a gateway and a controller of each unit down.
double measure_p99_ms(std::string_view settings) {
  // Every phase of the cycle is present only with 40 units.
  const UnitRun run(1000,
                    {make_event(1, "trigger_record", "u*"), make_event(1, "crash", "gateway1"),
                     make_event(1, "crash", "u*.c2"), make_event(500.01, "setpoint", "u*", 0, "value_pu = 1.001")},
                    "plant.unit_count = 40\noperators = {client_count = 20, rate_per_s = 200, zipf_exponent = 1.1}\n" +
                        std::string(settings));
  EXPECT_TRUE(run.has_no_breach());
  std::vector<TimeNs> latencies_ns;
  for (const Attempt& attempt : run.get_attempts()) {
    if (attempt.sent_ns < from_ms(1) || attempt.sent_ns > from_ms(950)) continue;
    EXPECT_EQ(attempt.reply.result, SetpointResult::kAcknowledged);
    latencies_ns.push_back(attempt.replied_ns - attempt.sent_ns);
  }
  EXPECT_GE(latencies_ns.size(), 200);
  std::ranges::sort(latencies_ns);
  return to_ms(latencies_ns.at(latencies_ns.size() * 99 / 100));
}

TEST(Setpoints, P99IsWithin10MsUnderStressWithAShortPoll) {
  EXPECT_LE(measure_p99_ms("timing.background_poll_us = 350"), 10);
}

TEST(Setpoints, P99IsWithin25MsUnderStress) { EXPECT_LE(measure_p99_ms(""), 25); }

}  // namespace
}  // namespace peerex
