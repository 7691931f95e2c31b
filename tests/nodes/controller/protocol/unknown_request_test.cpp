#include "tests/nodes/controller/protocol/unit_run.h"

namespace peerex {
namespace {

using testing::Each;

constexpr std::string_view kExpired = "unknown/request_id_expired";

/// gateway1 cannot reach the unit, and answers the request "a" with `unknown` at about 55 ms.
EventList make_unknown_attempt(std::string_view isolation_scope) {
  return {make_event(1, "isolate", "gateway1", 70, isolation_scope),
          make_request(5, 1.001, "a") + ", retries = 'possible'"};
}

TEST(UnknownRequests, UndeclaredRetryAtEitherGatewayIsAppliedOnlyWithoutANewerSetpoint) {
  for (const int gateway_number : {1, 2}) {
    for (const bool has_newer_setpoint : {false, true}) {
      EventList events = make_unknown_attempt("");
      if (has_newer_setpoint) events.push_back(make_request(62, 1.002, "newer", 2));
      events.push_back(make_request(90, 1.001, "a", gateway_number));
      const UnitRun run(200, events);
      EXPECT_TRUE(run.has_passed());
      EXPECT_EQ(run.get_results().back(), has_newer_setpoint ? kExpired : "acknowledged");
      EXPECT_THAT(run.get_final_setpoints(), Each(has_newer_setpoint ? 1.002 : 1.001));
    }
  }
}

TEST(UnknownRequests, SetpointThatPrecedesTheFirstAttemptDoesNotExpireTheRetry) {
  const UnitRun run(250, {make_event(1, "isolate", "gateway1", 110), make_request(6, 1.002, "missed", 2),
                          make_request(45, 1.001, "a") + ", retries = 'possible'", make_request(140, 1.001, "a", 2)});
  EXPECT_THAT(run.get_results(), testing::ElementsAre("acknowledged", "unknown/no_quorum", "acknowledged"));
  EXPECT_THAT(run.get_final_setpoints(), Each(1.001));
}

TEST(UnknownRequests, SetpointBetweenTheArrivalAndTheUnknownResultExpiresTheRetry) {
  EventList events = make_unknown_attempt("");
  events.insert(events.end(), {make_request(6, 1.002, "missed", 2), make_request(90, 1.001, "a", 2)});
  const UnitRun run(200, events);
  EXPECT_EQ(run.get_results().back(), kExpired);
  EXPECT_THAT(run.get_final_setpoints(), Each(1.002));
}

TEST(UnknownRequests, SetpointDuringAPauseInWhichTheAttemptWaitedExpiresTheRetry) {
  for (const int pause_ms : {80, 200}) {
    for (const bool has_newer_setpoint : {false, true}) {
      EventList events{make_request(2, 1.003, "earlier"), make_event(40, "pause", "gateway1", pause_ms),
                       make_request(45, 1.001, "a") + ", retries = 'possible'", make_request(350, 1.001, "a", 2)};
      if (has_newer_setpoint) events.push_back(make_request(55, 1.002, "newer", 2));
      const UnitRun run(450, events);
      EXPECT_TRUE(run.has_passed());
      EXPECT_THAT(run.get_final_setpoints(), Each(has_newer_setpoint ? 1.002 : 1.001));
    }
  }
}

TEST(UnknownRequests, IdOutlastsACrashOfItsGatewayBeforeTheReply) {
  for (const double crash_ms : {7.5, 20.0, 45.0}) {
    for (const bool has_newer_setpoint : {false, true}) {
      // Only the peer keeps the id of a gateway that stays down, and only the own disk that of one that is cut off.
      for (const bool stays_down : {false, true}) {
        EventList events = make_unknown_attempt(stays_down ? "from = 'u01.*'" : "");
        events.push_back(make_event(crash_ms + (stays_down ? 0 : 4), "crash", "gateway1", stays_down ? 0 : 30));
        if (has_newer_setpoint) events.push_back(make_request(150, 1.002, "newer", 2));
        events.push_back(make_request(300, 1.001, "a", 2));
        const UnitRun run(400, events);
        EXPECT_EQ(run.get_attempts().front().replied_ns, kNever);
        EXPECT_EQ(run.get_results().back(), has_newer_setpoint ? kExpired : "acknowledged") << crash_ms << stays_down;
        EXPECT_TRUE(run.has_passed());
      }
    }
  }
}

TEST(UnknownRequests, ConcurrentAttemptIsAppliedAfterANewerSetpointOnlyWhileTheFirstIsUnanswered) {
  for (const bool has_crash : {false, true}) {
    EventList events = make_unknown_attempt("from = 'u01.*'");
    if (has_crash) events.push_back(make_event(28, "crash", "gateway1"));
    events.insert(events.end(), {make_request(7, 1.002, "newer", 2), make_request(30, 1.001, "a", 2)});
    const UnitRun run(200, events);
    EXPECT_EQ(run.get_results().back(), has_crash ? kExpired : "acknowledged");
    EXPECT_TRUE(run.has_passed());
  }
}

TEST(UnknownRequests, SimultaneousAttemptsAreAcknowledgedWhileBothGatewaysCopyTheLog) {
  constexpr int kLoggedCount = 2000;
  EventList events;
  for (int index = 0; index < kLoggedCount; ++index)
    events.push_back(make_request(1 + 0.07 * index, 1.0, std::to_string(index)) + ", retries = 'abandoned'");
  events.push_back(make_event(400, "crash", "gateway*", 5));
  for (int index = 0; index < 60; ++index) {
    const std::string request_id = fmt::format("both{}", index);
    events.push_back(make_request(420 + 5.3 * index, 1.001, request_id));
    events.push_back(make_request(420 + 5.3 * index + 0.6 * (index % 9 - 4), 1.001, request_id, 2));
  }
  const std::vector<std::string> results = UnitRun(850, events).get_results();
  EXPECT_THAT(std::vector(results.begin() + kLoggedCount, results.end()), Each("acknowledged"));
}

TEST(UnknownRequests, IdOutlastsAPowerLossInTheCycleOfTheReply) {
  for (const std::string_view scope : {"", "from = 'u01.*'"}) {
    EventList events = make_unknown_attempt(scope);
    const double crash_ms = to_ms(UnitRun(150, events).get_attempts().front().replied_ns) + 0.2;
    // If the gateways are connected, only the peer keeps the id, and otherwise only the own disk.
    events.push_back(make_event(crash_ms, "crash", "gateway1", scope.empty() ? 50 : 0));
    events.insert(events.end(), {make_request(150, 1.002, "newer", 2), make_request(300, 1.001, "a", 2)});
    const UnitRun run(400, events);
    EXPECT_EQ(run.get_results().front(), "unknown/no_quorum");
    EXPECT_EQ(run.get_results().back(), kExpired);
    EXPECT_TRUE(run.has_passed());
  }
}

TEST(UnknownRequests, GatewayWithAnEmptyDiskAsksItsPeerBeforeItTakesAnIdForNew) {
  for (int delay_ms = 0; delay_ms <= 12; delay_ms += 3) {
    EventList events = make_unknown_attempt("");
    // The peer's log is too long to be copied before the retry.
    for (int index = 0; index < 300; ++index)
      events.push_back(make_request(2 + 0.1 * index, 1.0, std::to_string(index)) + ", retries = 'abandoned'");
    events.insert(events.end(),
                  {make_request(150, 1.002, "newer"), make_event(200, "crash", "gateway2", 5, "disk = 'empty'"),
                   make_request(205.5 + delay_ms, 1.001, "a", 2)});
    const UnitRun run(320, events);
    EXPECT_EQ(run.get_results().back(), kExpired);
    EXPECT_THAT(run.get_final_setpoints(), Each(1.002));
  }
}

TEST(UnknownRequests, FailedDiskDelaysNoReplyAndIsWrittenLater) {
  EventList events = make_unknown_attempt("");
  events.insert(events.end(), {make_event(1, "disk_fault", "gateway1", 200, "mode = 'sync_error'"),
                               make_event(1, "crash", "gateway2"), make_event(350, "crash", "gateway1", 5),
                               make_request(450, 1.002, "newer"), make_request(500, 1.001, "a")});
  const UnitRun run(600, events);
  EXPECT_LT(run.get_attempts().front().replied_ns, 150 * kMillisecond);
  EXPECT_EQ(run.get_results().back(), kExpired);
}

TEST(UnknownRequests, PeerThatDoesNotHearTheLookupDelaysNoNewIdBeyondItsTimeout) {
  const UnitRun run(300, {make_event(1, "isolate", "gateway2", 0, "direction = 'in', from = 'gateway1'"),
                          make_event(10, "pause", "gateway1", 40), make_request(20, 1.001, "b", 2),
                          make_request(200, 1.002, "a") + ", retries = 'possible'"});
  EXPECT_THAT(run.get_results(), Each("acknowledged"));
}

TEST(UnknownRequests, AbandonedAttemptWritesNothingAndCountsAsUnknown) {
  const UnitRun run(150, {make_request(5, 1.001, "a") + ", retries = 'abandoned'", make_request(40, 1.002, "newer"),
                          make_request(80, 1.001, "a", 2)});
  EXPECT_TRUE(run.has_passed());
  EXPECT_THAT(run.get_results(), testing::ElementsAre("unknown/timeout", "acknowledged", kExpired));
}

}  // namespace
}  // namespace peerex
