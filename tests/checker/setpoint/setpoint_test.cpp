#include <fcntl.h>

#include "checker/checker.h"
#include "core/file.h"
#include "core/random.h"
#include "core/request_id.h"
#include "tests/checker/support/expectations.h"

namespace peerex {
namespace {

constexpr const char* kBridgesStopped = "freshness not_controlled outside";
using enum SetpointResult;

/// Adds a request that is applied after 3 ms and acknowledged after 6.
void add_applied_request(SyntheticRun& run, std::string_view request_id, double sent_ms, double value_pu,
                         std::uint64_t version) {
  run.add_request(request_id, sent_ms, value_pu, kAcknowledged, version);
  run.set_target("", sent_ms + 3, version, value_pu);
}

TEST(Setpoint, AllowsFiveCyclesAfterTheAcknowledgement) {
  SyntheticRun run;
  run.add_request("first", 100, 1.001, kAcknowledged, 7);
  run.set_target("", 111, 7, 1.001);
  EXPECT_EQ(expect_violations(run, {"setpoint applied_late fail"}).metrics.max_setpoint_apply_cycles.value, 6);
  run.set_target("", 110, 7, 1.001);
  EXPECT_EQ(expect_violations(run, {}).metrics.max_setpoint_apply_cycles.value, 5);
}

TEST(Setpoint, AcceptsANewerSetpointInPlaceOfAConcurrentOne) {
  SyntheticRun run;
  add_applied_request(run, "newer", 100, 1.002, 8);
  run.add_request("superseded", 101, 1.001, kAcknowledged, 7);
  EXPECT_EQ(expect_violations(run, {}).metrics.setpoints_acknowledged, 2);
}

TEST(Setpoint, FailsIfAVersionDecreasesWhileDriving) {
  SyntheticRun run;
  run.add_request("first", 100, 1.001, kAcknowledged, 7);
  run.set_target("", 101, 7, 1.001);
  run.set_target("u01.c2", 102, 0, 1);
  run.set_target("u01.c2", 103, 7, 1.001);
  expect_violations(run, {"setpoint older_returned fail"});
}

TEST(Setpoint, FailsIfAnAcknowledgedVersionIsLostWithThePower) {
  SyntheticRun run(
      "event = [{at_ms = 200, type = 'crash', target = 'u01.c*', duration_ms = 10}, {at_ms = 200, type = 'crash', "
      "target = 'u01.b*', duration_ms = 20}]");
  add_applied_request(run, "first", 100, 1.001, 7);
  expect_violations(run, {kBridgesStopped});
  run.set_target("", 200, 0, 1);
  EXPECT_TRUE(expect_violations(run, {kBridgesStopped, "setpoint older_returned fail"}).has_safety_violation());
}

TEST(Setpoint, IsErasedOnlyIfTheRemainingDisksCannotShowIt) {
  const auto check_loss = [](const std::array<std::string, 4>& disks, const std::string& expected) {
    std::string events = "event = [{at_ms = 200, type = 'crash', target = 'u01.b*', duration_ms = 20}";
    for (int number = 1; const std::string& disk : disks) {
      events += fmt::format(", {{at_ms = 200, type = 'crash', target = 'u01.c{}', duration_ms = 10, disk = '{}'}}",
                            number++, disk);
    }
    SyntheticRun run(events + "]", {"duration_ms=500"});
    add_applied_request(run, "first", 100, 1.001, 7);
    run.set_target("", 200, 0, 1);
    const CheckResult result = expect_violations(run, {kBridgesStopped, expected});
    EXPECT_EQ(result.recovery, result.has_safety_violation() ? Recovery::kNotRecovered : Recovery::kRecovered);
    run.add_request("ignored", 300, 1.002, kAcknowledged, 8);
    EXPECT_TRUE(run.write_and_check().has_safety_violation());
  };
  check_loss({"old", "kept", "kept", "kept"}, "setpoint older_returned fail");
  check_loss({"empty", "empty", "kept", "kept"}, "setpoint older_returned fail");
  check_loss({"old", "old", "kept", "kept"}, "setpoint older_returned fail");
  check_loss({"empty", "old", "old", "kept"}, "setpoint older_returned fail");
  check_loss({"empty", "empty", "old", "kept"}, "setpoint older_returned fail");
  check_loss({"old", "old", "old", "old"}, "setpoint setpoint_erased outside");
}

TEST(Setpoint, IsNotErasedWhileTheBridgesOrAReachableControllerHaveIt) {
  for (const auto& [bridges, c4_down_ms, expected] : {std::tuple("u01.b1", 50, "setpoint older_returned fail"),
                                                      std::tuple("u01.b*", 2, "setpoint older_returned fail"),
                                                      std::tuple("u01.b*", 50, "setpoint older_returned fail"),
                                                      std::tuple("u01.b*", 150, "setpoint setpoint_erased outside")}) {
    SyntheticRun run(fmt::format(R"(event = [
        {{at_ms = 200, type = 'crash', target = 'u01.c[123]', disk = 'old', duration_ms = 10}},
        {{at_ms = 200, type = 'crash', target = 'u01.c4', duration_ms = {}}},
        {{at_ms = 200, type = 'crash', target = '{}', duration_ms = 20}}])",
                                 c4_down_ms, bridges));
    run.set_joining("u01.c4", 200, 210);
    add_applied_request(run, "first", 100, 1.001, 7);
    run.set_target("", 200, 0, 1);
    EXPECT_GT(std::ranges::count(list_violations(run.write_and_check()), expected), 0) << bridges << c4_down_ms;
  }
}

TEST(Setpoint, IsErasedOnlyUntilTheSurvivingCopyHasReturned) {
  for (const auto& [return_ms, expected] : {std::pair(270, "setpoint_erased"), std::pair(390, "older_returned")}) {
    SyntheticRun run(R"(event = [{at_ms = 200, type = 'crash', target = 'u01.c[123]', disk = 'old', duration_ms = 10},
                                 {at_ms = 200, type = 'crash', target = 'u01.c4', duration_ms = 50},
                                 {at_ms = 200, type = 'crash', target = 'u01.b*', duration_ms = 20}])");
    add_applied_request(run, "first", 100, 1.001, 7);
    run.set_target("", 200, 0, 1);
    run.set_target("", return_ms, 7, 1.001);
    const std::vector<Violation> violations = run.write_and_check().get_promise(Promise::kSetpoint).violations;
    ASSERT_FALSE(violations.empty());
    EXPECT_EQ(std::ranges::count(violations, expected, &Violation::clause), violations.size());
  }
}

TEST(Setpoint, CountsAStoreAsLostUntilItsDiskCouldSync) {
  for (const auto& [duration_ms, expected] :
       {std::pair(30, "setpoint older_returned fail"), std::pair(50, "setpoint setpoint_erased outside")}) {
    SyntheticRun run(fmt::format(R"(event = [
        {{at_ms = 150, type = 'disk_fault', target = 'u01.c1', mode = 'full', duration_ms = {}}},
        {{at_ms = 150, type = 'crash', target = 'u01.c1', disk = 'old', duration_ms = 5}},
        {{at_ms = 200, type = 'crash', target = 'u01.c[23]', disk = 'old', duration_ms = 10}},
        {{at_ms = 200, type = 'crash', target = 'u01.c[14]', duration_ms = 10}},
        {{at_ms = 200, type = 'crash', target = 'u01.b*', duration_ms = 20}}])",
                                 duration_ms));
    add_applied_request(run, "first", 100, 1.001, 7);
    run.set_target("", 200, 0, 1);
    run.set_target("", 280, 7, 1.001);
    expect_violations(run, {kBridgesStopped, expected});
  }
}

TEST(Setpoint, FailsIfARefusedRequestIsApplied) {
  SyntheticRun run;
  run.add_request("too_high", 100, 1.2, kRefused, 0);
  run.add_request("nan", 100, std::nan(""), kRefused, 0);
  EXPECT_EQ(expect_violations(run, {}).metrics.setpoints_refused, 2);
  run.set_target("", 103, 7, 1.2);
  expect_violations(run, {"setpoint refused_applied fail"});
}

TEST(Setpoint, FailsIfAnInvalidRequestIsAcknowledged) {
  SyntheticRun run;
  add_applied_request(run, "too_high", 100, 1.2, 7);
  expect_violations(run, {"setpoint invalid_acknowledged fail"});
}

TEST(Setpoint, FailsForATargetThatNobodyRequested) {
  SyntheticRun run;
  run.set_target("", 100, 7, 1.001);
  expect_violations(run, {"setpoint unrequested_setpoint fail"});
}

TEST(Setpoint, FailsIfOneVersionHasTwoValues) {
  SyntheticRun run;
  add_applied_request(run, "first", 100, 1.001, 7);
  run.set_target("u01.c3", 200, 7, 1.002);
  expect_violations(run, {"setpoint version_conflict fail"});
}

TEST(Setpoint, FailsIfALaterRequestGetsAnOlderVersion) {
  SyntheticRun run;
  add_applied_request(run, "first", 100, 1.001, 7);
  run.add_request("second", 110, 1.002, kAcknowledged, 6);
  expect_violations(run, {"setpoint version_not_newer fail"});
}

TEST(Setpoint, AcceptsAnOlderVersionOnlyIfAnEarlierRunCanHaveBoundIt) {
  // The warm-up starts in cycle 872, and a cycle has 32 versions.
  constexpr std::uint64_t kLowestVersion = 27'904;
  for (const std::uint64_t version : {kLowestVersion - 1, kLowestVersion}) {
    SyntheticRun run("", {"timing.first_cycle=1000"});
    add_applied_request(run, "first", 100, 1.001, 40'000);
    run.add_request("second", 110, 1.002, kAcknowledged, version);
    if (version < kLowestVersion) {
      expect_violations(run, {});
    } else {
      expect_violations(run, {"setpoint version_not_newer fail"});
    }
  }
}

TEST(Setpoint, RequiresARetryToKeepItsVersion) {
  SyntheticRun run;
  add_applied_request(run, "first", 100, 1.001, 7);
  add_applied_request(run, "second", 110, 1.002, 8);
  run.add_request("first", 120, 1.001, kAcknowledged, 7);
  expect_violations(run, {});
  add_applied_request(run, "first", 130, 1.001, 9);
  expect_violations(run, {"setpoint retry_changed_version fail"});
}

TEST(Setpoint, FailsIfARetryReplacesASetpointThatFollowedItsEarlierAttempts) {
  for (const double newer_ms : {103, 110}) {
    SyntheticRun run("event = [{at_ms = 99, type = 'isolate', target = 'gateway1', duration_ms = 2}]");
    run.add_request("old", 100, 1.001, kUnknown, 0);
    add_applied_request(run, "newer", newer_ms, 1.002, 8);
    add_applied_request(run, "old", 130, 1.001, 9);
    for (const AttemptKind kind : {AttemptKind::kRetriable, AttemptKind::kRetry, AttemptKind::kFirst}) {
      run.edit_rows<RequestRow>("", 130, 131, [&](RequestRow& row) { row.request.kind = kind; });
      if (newer_ms < 106 || kind == AttemptKind::kFirst) {
        expect_violations(run, {});
      } else {
        expect_violations(run, {"setpoint retry_replaced_newer fail"});
      }
    }
  }
}

TEST(Setpoint, AllowsConcurrentAttemptsNoSecondVersion) {
  SyntheticRun run;
  run.set_target("u01.c1", 102, 6, 1.001);
  add_applied_request(run, "first", 100, 1.001, 7);
  run.add_request("first", 100.1, 1.001, kAcknowledged, 7);
  expect_violations(run, {"setpoint unrequested_setpoint fail"});
  run.add_request("first", 100.2, 1.001, kAcknowledged, 6);
  expect_violations(run, {"setpoint retry_changed_version fail"});
}

TEST(Setpoint, ForgetsNoRequestIdThatAReturnedFourthControllerHas) {
  for (const int retry_ms : {310, 350}) {
    SyntheticRun run(R"(event = [{at_ms = 200, type = 'crash', target = 'u01.c[123]', disk = 'old', duration_ms = 10},
                                 {at_ms = 205, type = 'isolate', target = 'u01.c4', from = 'u01.c[123]', duration_ms = 50}])",
                     {"timing.background_poll_us=350"});
    add_applied_request(run, "first", 100, 1.001, 7);
    add_applied_request(run, "first", retry_ms, 1.001, 9);
    expect_violations(run, {"setpoint retry_changed_version fail"});
  }
}

TEST(Setpoint, LetsAnIdThatWasEnteredAnewReturnOnlyToItsFirstVersion) {
  for (const std::uint64_t version : {7, 8, 11}) {
    SyntheticRun run(R"(event = [{at_ms = 130, type = 'crash', target = 'u01.c[123]', disk = 'old', duration_ms = 5},
                                 {at_ms = 130, type = 'crash', target = 'u01.c4', disk = 'old', duration_ms = 50}])",
                     {"timing.background_poll_us=350"});
    add_applied_request(run, "first", 100, 1.001, 7);
    add_applied_request(run, "first", 160, 1.001, 9);
    run.add_request("first", 330, 1.001, SetpointResult::kAcknowledged, 9);
    run.add_request("first", 360, 1.001, SetpointResult::kAcknowledged, version);
    const std::vector<Violation> violations = run.write_and_check().get_promise(Promise::kSetpoint).violations;
    EXPECT_GT(std::ranges::count(violations, "setpoint_erased", &Violation::clause), 0);
    EXPECT_EQ(std::ranges::count(violations, "retry_changed_version", &Violation::clause) > 0, version != 7) << version;
  }
}

TEST(Setpoint, ForgetsARequestIdOnlyIfTheFourthControllerLosesItToo) {
  for (const auto& [fault, expected] :
       {std::pair("at_ms = 200, type = 'isolate', from = 'gateway*'", "setpoint retry_changed_version fail"),
        // The copy takes 30 cycles, eight polls and two syncs from 205 ms.
        std::pair("at_ms = 254, type = 'pause'", "setpoint retry_changed_version fail"),
        std::pair("at_ms = 252, type = 'pause'", "setpoint retry_changed_version fail"),
        std::pair("at_ms = 210, type = 'pause', duration_ms = 85", "setpoint retry_changed_version fail"),
        std::pair("at_ms = 210, type = 'pause'", "setpoint retry_changed_version fail"),
        std::pair("at_ms = 200, type = 'isolate', direction = 'out'", "setpoint retry_changed_version fail"),
        std::pair("at_ms = 210, type = 'crash', disk = 'old', duration_ms = 5", "setpoint setpoint_erased outside")}) {
    SCOPED_TRACE(fault);
    SyntheticRun run(fmt::format(
        R"(event = [{{at_ms = 200, type = 'crash', target = 'u01.c[123]', disk = 'old', duration_ms = 5}},
                    {{target = 'u01.c4', {}}}])",
        fault));
    add_applied_request(run, "first", 100, 1.001, 7);
    add_applied_request(run, "first", 300, 1.001, 8);
    if (std::string_view(fault).ends_with("'out'")) run.add_alarm("u01.c1", Alarm::kNodeDead, "u01.c4", 215, 1000);
    expect_violations(run, {expected});
  }
}

TEST(Setpoint, ExtendsARefusalToEveryAttemptOfTheRequest) {
  for (const double retry_ms : {101, 200}) {
    for (const SetpointResult result : {kAcknowledged, kUnknown}) {
      SyntheticRun run("event = [{at_ms = 50, type = 'slow', target = 'gateway1', delay_us = 10}]");
      run.add_request("first", 100, 1.001, kRefused, 0);
      run.add_request("first", retry_ms, 1.001, result, 7);
      run.set_target("", retry_ms + 3, 7, 1.001);
      expect_violations(run, {"setpoint refused_applied fail"});
    }
  }
}

TEST(Setpoint, ReportsARefusedReuseThatIsAppliedAfterTheIdWasErased) {
  SyntheticRun run(R"(event = [{at_ms = 200, type = 'crash', target = 'u01.c[123]', disk = 'old', duration_ms = 5},
                               {at_ms = 210, type = 'crash', target = 'u01.c4', disk = 'old', duration_ms = 5}])");
  add_applied_request(run, "first", 100, 1.001, 7);
  run.add_request("first", 150, 1.002, kRefused, 0);
  run.edit_rows<ClientReply>("gateway1", 150, 160,
                             [](ClientReply& reply) { reply.reason = ReplyReason::kRequestIdConflict; });
  add_applied_request(run, "first", 300, 1.002, 8);
  expect_violations(run, {"setpoint setpoint_erased outside"});
}

TEST(Setpoint, AllowsRefusingAReusedIdButNotARetry) {
  SyntheticRun run("event = [{at_ms = 200, type = 'crash', target = ['u01.c1', 'u01.c2']}]");
  add_applied_request(run, "first", 100, 1.001, 7);
  run.add_request("first", 150, 1.003, kRefused, 0);
  run.edit_rows<ClientReply>("gateway1", 150, 160,
                             [](ClientReply& reply) { reply.reason = ReplyReason::kRequestIdConflict; });
  expect_violations(run, {});
  run.add_request("first", 250, 1.001, kRefused, 0);
  EXPECT_TRUE(expect_violations(run, {"setpoint retry_refused outside"}).has_safety_violation());
}

TEST(Setpoint, ForgetsNoRequestIdWithTwoStoresWhileTheOthersAreUnavailable) {
  SyntheticRun run(R"(event = [{at_ms = 200, type = 'crash', target = 'u01.c[12]', disk = 'old', duration_ms = 5},
                               {at_ms = 210, type = 'pause', target = 'u01.c[34]', duration_ms = 150}])");
  add_applied_request(run, "first", 100, 1.001, 7);
  add_applied_request(run, "first", 300, 1.001, 8);
  EXPECT_TRUE(expect_violations(run, {"setpoint retry_changed_version outside"}).has_safety_violation());
}

TEST(Setpoint, NeverRefusesARetryOfARequestWithAnUnknownResult) {
  SyntheticRun run("event = [{at_ms = 50, type = 'crash', target = 'u01.c[12]'}]");
  run.add_request("first", 100, 1.001, kUnknown, 0);
  run.add_request("first", 200, 1.001, kRefused, 0);
  EXPECT_TRUE(expect_violations(run, {"setpoint retry_refused outside"}).has_safety_violation());
}

TEST(Setpoint, RequiresProgressOfARestartedGatewayFromItsFirstAcknowledgement) {
  SyntheticRun run("event = [{at_ms = 50, type = 'crash', target = 'gateway1', duration_ms = 50}]");
  run.add_request("second", 130, 1.002, kRefused, 0);
  expect_violations(run, {});
  add_applied_request(run, "first", 120, 1.001, 7);
  expect_violations(run, {"setpoint not_acknowledged fail"});
}

TEST(Setpoint, AcceptsOverloadedOnlyWith128RequestsInThatGatewaysQueue) {
  const auto check_refusal = [](std::uint64_t read_count, std::string_view read_gateway, double read_reply_ms,
                                const std::set<std::string>& expected) {
    SyntheticRun run;
    for (std::uint64_t index = 0; index < read_count; ++index) {
      run.add_row("", 100,
                  RequestRow{.request = {.attempt_id = index, .kind = AttemptKind::kRead},
                             .gateway = run.get_id(read_gateway)});
      run.add_row(read_gateway, read_reply_ms, ClientReply{index, 0, 0, kAcknowledged});
    }
    run.add_request("excess", 110, 1.001, kRefused, 0);
    run.edit_rows<ClientReply>("gateway1", 115, 117,
                               [](ClientReply& reply) { reply.reason = ReplyReason::kOverloaded; });
    expect_violations(run, expected);
  };
  check_refusal(128, "gateway1", 120, {});
  check_refusal(127, "gateway1", 120, {"setpoint not_acknowledged fail"});
  check_refusal(128, "gateway2", 120, {"setpoint not_acknowledged fail"});
  check_refusal(128, "gateway1", 105, {"setpoint not_acknowledged fail"});
}

TEST(Setpoint, RequiresAnAcknowledgementOnlyWithThreeHealthyPeers) {
  SyntheticRun run(
      "event = [{at_ms = 50, type = 'crash', target = 'u01.c1'}, {at_ms = 200, type = 'crash', target = 'u01.c2'}]");
  run.add_request("two_healthy", 250, 1.001, kRefused, 0);
  expect_violations(run, {});
  run.add_request("three_healthy", 100, 1.002, kUnknown, 0);
  EXPECT_FALSE(expect_violations(run, {"setpoint not_acknowledged fail"}).has_safety_violation());
}

TEST(Setpoint, TreatsAMissingReplyAsUnknownUnlessTheRunEndedFirst) {
  SyntheticRun run;
  run.add_request("in_flight", 398, 1.001, kAcknowledged, 7);
  EXPECT_EQ(expect_violations(run, {}).metrics.setpoints_unknown, 1);
  run.add_request("unanswered", 100, 1.001, kAcknowledged, 6);
  run.erase_rows<ClientReply>("gateway1", 0, 400);
  expect_violations(run, {"setpoint not_acknowledged fail"});
}

TEST(Setpoint, RejectsAnAcknowledgementThatThreeDisksCannotHaveSynced) {
  SyntheticRun run(
      "event = [{at_ms = 50, type = 'crash', target = 'u01.c1'}, {at_ms = 50, type = 'disk_fault', target = 'u01.c2', "
      "mode = 'sync_error'}]");
  add_applied_request(run, "first", 100, 1.001, 7);
  EXPECT_TRUE(expect_violations(run, {"setpoint acknowledged_without_quorum outside"}).has_safety_violation());
}

TEST(Setpoint, LetsAJoinerDropAnUnacknowledgedVersionButNotSpreadItLate) {
  SyntheticRun run(
      R"(event = [{at_ms = 50, type = 'isolate', target = 'gateway1', from = ['u01.c2', 'u01.c3', 'u01.c4'], duration_ms = 10},
                               {at_ms = 54, type = 'crash', target = 'u01.c1', duration_ms = 246}])");
  run.add_request("first", 50, 1.001, kUnknown, 7);
  run.set_target("u01.c1", 53, 7, 1.001);
  run.set_target("u01.c1", 300, 0, 1);
  expect_violations(run, {});
  run.set_target("", 310, 7, 1.001);
  expect_violations(run, {"setpoint surfaced_late fail"});
  run.add_request("first", 307, 1.001, kAcknowledged, 7);
  expect_violations(run, {});
}

TEST(Setpoint, HasNoVerdictForAReplyWithoutARequest) {
  SyntheticRun run;
  add_applied_request(run, "first", 100, 1.001, 7);
  run.erase_rows<RequestRow>("", 0, 400);
  expect_no_verdict(run.write_and_check(), "attempt_id");
}

TEST(Setpoint, RequiresTheRefusalOfAMagnitudeBelowTheMinimum) {
  for (const SetpointResult result : {kRefused, kAcknowledged}) {
    SyntheticRun run;
    run.add_request("tiny", 390, 1e-7, result, result == kRefused ? 0 : 7);
    run.edit_rows<RequestRow>("", 0, 400, [](RequestRow& row) { row.request.mode = ControlMode::kReactivePower; });
    if (result == kRefused) {
      expect_violations(run, {});
    } else {
      expect_violations(run, {"setpoint invalid_acknowledged fail"});
    }
  }
}

/// Adds the request "first" at 50 ms with version 7, and then more ids than a table holds, which are bound or invalid.
void add_many_ids(SyntheticRun& run, bool are_bound) {
  add_applied_request(run, "first", 50, 1.001, 7);
  for (int index = 0; index < 16'400; ++index) {
    run.add_request(std::to_string(index), 100 + 1e-4 * index, are_bound ? 1.002 : 9,
                    are_bound ? kAcknowledged : kRefused, are_bound ? 101 + index : 0);
  }
  run.edit_rows<ClientReply>("gateway1", 100, 120, [](ClientReply& reply) {
    if (reply.result == kRefused) reply.reason = ReplyReason::kInvalidValue;
  });
  if (are_bound) run.set_target("", 103, 16'500, 1.002);
}

void add_expired_request(SyntheticRun& run, std::string_view request_id, double sent_ms) {
  run.add_request(request_id, sent_ms, 1.001, kUnknown, 0);
  run.edit_rows<ClientReply>("gateway1", sent_ms, sent_ms + 20,
                             [](ClientReply& reply) { reply.reason = ReplyReason::kRequestIdExpired; });
}

TEST(Setpoint, PermitsNoSecondVersionAfterAnEviction) {
  for (const bool are_bound : {false, true}) {
    for (const std::uint64_t retry_version : {7, 30'000}) {
      SyntheticRun run;
      add_many_ids(run, are_bound);
      run.add_request("first", 200, 1.001, kAcknowledged, retry_version);
      if (retry_version == 7) {
        expect_violations(run, {});
      } else {
        run.set_target("", 203, retry_version, 1.001);
        expect_violations(run, {"setpoint retry_changed_version fail"});
      }
    }
  }
}

TEST(Setpoint, PermitsTheExpiryOfAnAcknowledgedIdOnlyAfterEnoughBoundIds) {
  for (const bool are_bound : {false, true}) {
    SyntheticRun run;
    add_many_ids(run, are_bound);
    add_expired_request(run, "first", 200);
    if (are_bound) {
      expect_violations(run, {});
    } else {
      expect_violations(run, {"setpoint not_acknowledged fail"});
    }
  }
}

TEST(Setpoint, PermitsTheExpiryOfAnUndeclaredAttemptOnlyAfterAnUnknownOneAndANewerSetpoint) {
  for (const bool has_unknown_attempt : {false, true}) {
    for (const bool has_newer_setpoint : {false, true}) {
      SyntheticRun run("[[event]]\nat_ms = 45\ntype = 'isolate'\ntarget = 'gateway1'\nduration_ms = 10");
      if (has_unknown_attempt) run.add_request("first", 50, 1.001, kUnknown, 0);
      if (has_newer_setpoint) add_applied_request(run, "newer", 250, 1.002, 7);
      add_expired_request(run, "first", 300);
      if (has_unknown_attempt && has_newer_setpoint) {
        expect_violations(run, {});
      } else {
        expect_violations(run, {"setpoint not_acknowledged fail"});
      }
    }
  }
}

TEST(Setpoint, UndeclaredRetryAfterAnUnknownResultMustNotReplaceANewerSetpoint) {
  for (const bool has_crash : {false, true}) {
    SyntheticRun run(std::string("[[event]]\nat_ms = 45\ntype = 'isolate'\ntarget = 'gateway1'\nduration_ms = 10\n") +
                     (has_crash ? "[[event]]\nat_ms = 70\ntype = 'crash'\ntarget = 'gateway1'\nduration_ms = 5" : ""));
    run.add_request("first", 50, 1.001, kUnknown, 0);
    add_applied_request(run, "newer", 250, 1.002, 7);
    add_applied_request(run, "first", 300, 1.001, 8);
    if (has_crash) {
      expect_violations(run, {});
    } else {
      expect_violations(run, {"setpoint retry_replaced_newer fail"});
    }
  }
}

TEST(Setpoint, UndeclaredRetryAfterACrashMustNotReplaceANewerSetpointIfTheIdCanHaveReachedThePeer) {
  for (const int crash_ms : {51, 100}) {
    SyntheticRun run(
        fmt::format("[[event]]\nat_ms = 45\ntype = 'isolate'\ntarget = 'gateway2'\nfrom = 'u01.*'\n"
                    "[[event]]\nat_ms = {}\ntype = 'crash'\ntarget = 'gateway2'",
                    crash_ms));
    run.add_request("first", 50, 1.001, kUnknown, 0);
    run.edit_rows<RequestRow>("", 0, 60, [&](RequestRow& row) { row.gateway = run.get_id("gateway2"); });
    run.erase_rows<ClientReply>("gateway1", 0, 60);
    add_applied_request(run, "newer", 250, 1.002, 7);
    add_applied_request(run, "first", 300, 1.001, 8);
    if (crash_ms == 51) {
      expect_violations(run, {});
    } else {
      expect_violations(run, {"setpoint retry_replaced_newer fail"});
    }
  }
}

TEST(Setpoint, ConcurrentAttemptExplainsAnExpiryOnlyIfItsGatewayCannotAnswer) {
  for (const std::string_view fault : {"'pause'", "'disk_fault'\nmode = 'full'"}) {
    SyntheticRun run(fmt::format("[[event]]\nat_ms = 295\nduration_ms = 40\ntarget = 'gateway2'\ntype = {}", fault));
    add_applied_request(run, "newer", 250, 1.002, 7);
    run.add_request("first", 290, 1.001, kAcknowledged, 8);
    run.edit_rows<RequestRow>("", 289, 291, [&](RequestRow& row) { row.gateway = run.get_id("gateway2"); });
    run.edit_rows<ClientReply>("gateway1", 290, 400, [&](ClientReply& reply) { run.add_row("gateway2", 340, reply); });
    run.erase_rows<ClientReply>("gateway1", 290, 400);
    add_expired_request(run, "first", 320);
    const CheckResult result = run.write_and_check();
    const auto is_wrong_expiry = [](const Violation& violation) {
      return violation.message.find("request_id_expired") != std::string::npos;
    };
    EXPECT_EQ(std::ranges::any_of(result.get_promise(Promise::kSetpoint).violations, is_wrong_expiry),
              fault != "'pause'")
        << fault;
  }
}

TEST(Setpoint, OnlyARetryThatMayExpireCanAwaitTheSyncOfTheIdLog) {
  for (const AttemptKind kind : {AttemptKind::kRetry, AttemptKind::kFirst}) {
    for (const int crash_ms : {137, 230}) {
      SyntheticRun run(fmt::format("[[event]]\nat_ms = {}\ntype = 'crash'\ntarget = 'gateway1'", crash_ms));
      run.add_request("unanswered", 20, 1.001, kUnknown, 0);
      run.edit_rows<RequestRow>("", 0, 30, [&](RequestRow& row) { row.request.kind = kind; });
      run.erase_rows<ClientReply>("gateway1", 0, 60);
      if (kind == AttemptKind::kRetry && crash_ms == 137) {
        expect_violations(run, {});
      } else {
        expect_violations(run, {"setpoint not_acknowledged fail"});
      }
    }
  }
}

TEST(Setpoint, UnansweredAttemptExplainsAnExpiryOnlyIfItsGatewayCanHaveReadIt) {
  for (const int crash_ms : {40, 51}) {
    for (const std::string_view duration : {"", "duration_ms = 100"}) {
      SyntheticRun run(
          fmt::format("[[event]]\nat_ms = {}\ntype = 'crash'\ntarget = 'gateway2'\n{}", crash_ms, duration));
      run.add_request("first", 50, 1.001, kUnknown, 0);
      run.edit_rows<RequestRow>("", 0, 60, [&](RequestRow& row) { row.gateway = run.get_id("gateway2"); });
      run.erase_rows<ClientReply>("gateway1", 0, 60);
      add_applied_request(run, "newer", 250, 1.002, 7);
      add_expired_request(run, "first", 300);
      if (crash_ms == 51) {
        expect_violations(run, {});
      } else {
        expect_violations(run, {"setpoint not_acknowledged fail"});
      }
    }
  }
}

TEST(Setpoint, PermitsTheExpiryOfAnIdOnUsedDisksWithoutLogsOnlyIfAnInitialStoreHasIt) {
  for (const std::string_view bound_id : {"first", "other"}) {
    SyntheticRun run("initial_state = 'initial_state'");
    add_applied_request(run, "newer", 250, 1.002, 7);
    add_expired_request(run, "first", 300);
    run.write_run();
    const std::array<std::uint64_t, 8> record{0, std::hash<std::string_view>()(bound_id)};
    const std::filesystem::path directory = run.get_directory() / "initial_state/nodes/u01.c2";
    create_directories(directory);
    write_all(open_file(directory / "setpoint.store", O_WRONLY | O_CREAT), get_bytes(record));
    EXPECT_EQ(check_run(run.get_directory(), 1).get_promise(Promise::kSetpoint).verdict,
              bound_id == "first" ? Verdict::kPass : Verdict::kFail);
  }
}

TEST(Setpoint, PermitsTheExpiryOfAnIdOfAnEarlierRunOnlyIfAnInitialLogHasIt) {
  for (const bool has_used_disks : {false, true}) {
    for (const std::string_view logged_id : {"first", "other"}) {
      SyntheticRun run(has_used_disks ? "initial_state = 'initial_state'" : "");
      add_applied_request(run, "newer", 250, 1.002, 7);
      add_expired_request(run, "first", 300);
      run.write_run();
      const std::array<std::uint64_t, 4> record{std::hash<std::string_view>()(logged_id) + mix_bits(0)};
      for (const char* const gateway : {"gateway1", "gateway2"}) {
        const std::filesystem::path directory = run.get_directory() / "initial_state/nodes" / gateway;
        create_directories(directory);
        write_all(open_file(directory / "request_ids.store", O_WRONLY | O_CREAT), get_bytes(record));
      }
      EXPECT_EQ(check_run(run.get_directory(), 1).get_promise(Promise::kSetpoint).verdict,
                has_used_disks && logged_id == "first" ? Verdict::kPass : Verdict::kFail);
    }
  }
}

TEST(Setpoint, PermitsTheExpiryOfADeclaredStationRequestOnUsedDisksOnlyAfterANewerRequest) {
  for (const bool has_newer_request : {false, true}) {
    SyntheticRun run("initial_state = 'initial_state'", {"duration_ms=600"});
    run.add_request("named", 150, 1.001, kAcknowledged, 7);
    run.set_target("", 153, 7, 1.001);
    if (has_newer_request) run.add_request("newer", 250, 1.2, kUnknown, 0);
    add_expired_request(run, "px-7-retry", 300);
    run.edit_rows<RequestRow>("", 0, 200, [](RequestRow& row) {
      row.request.mode = ControlMode::kBusVoltage;
      row.request.kind = AttemptKind::kFirst;
    });
    run.edit_rows<RequestRow>("", 290, 400, [](RequestRow& row) {
      row.request.mode = ControlMode::kBusVoltage;
      row.request.kind = AttemptKind::kRetry;
      row.request.version_tag = hash_version(7);
    });
    run.write_run();
    for (const char* const gateway : {"gateway1", "gateway2"}) {
      const std::filesystem::path directory = run.get_directory() / "initial_state/nodes" / gateway;
      create_directories(directory);
      write_all(open_file(directory / "request_ids.store", O_WRONLY | O_CREAT),
                get_bytes(std::array<std::uint64_t, 4>{}));
    }
    EXPECT_EQ(std::ranges::count(list_violations(check_run(run.get_directory(), 1)), "setpoint not_acknowledged fail"),
              has_newer_request ? 0 : 1);
  }
}

TEST(Setpoint, PermitsATimeoutWithoutAWriteOnlyAfterANoticeThatPrecedesIt) {
  for (const double notice_ms : {102, 110}) {
    SyntheticRun run;
    run.add_request("old", 100, 1.001, kUnknown, 0);
    run.edit_rows<ClientReply>("gateway1", 0, 200, [](ClientReply& reply) { reply.reason = ReplyReason::kTimeout; });
    run.add_request("old", notice_ms, 0, kUnknown, 0);
    run.edit_rows<RequestRow>("", 101, 200, [](RequestRow& row) { row.request.kind = AttemptKind::kOvertaken; });
    run.erase_rows<ClientReply>("gateway1", 107, 200);
    EXPECT_EQ(run.write_and_check().get_promise(Promise::kSetpoint).verdict,
              notice_ms == 102 ? Verdict::kPass : Verdict::kFail);
  }
}

// A checker that reads all attempts of an id for each of them, or for each pair, does not finish this test.
TEST(Setpoint, JudgesEachOfManyRetriesOfOneRequestId) {
  constexpr int kRetryCount = 100'000;
  SyntheticRun run;
  add_applied_request(run, "repeated", 50, 1.001, 7);
  for (int index = 0; index < kRetryCount; ++index)
    run.add_request("repeated", 100 + 0.001 * index, 1.001, kAcknowledged, 7);
  EXPECT_EQ(expect_violations(run, {}).metrics.setpoints_acknowledged, kRetryCount + 1);
  add_applied_request(run, "repeated", 300, 1.001, 8);
  expect_violations(run, {"setpoint retry_changed_version fail"});
}

}  // namespace
}  // namespace peerex
