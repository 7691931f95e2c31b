#include "checker/evidence/carried_evidence.h"

#include <gtest/gtest-spi.h>

#include "checker/accumulation.h"
#include "checker/findings_format.h"
#include "core/file.h"
#include "tests/checker/support/machine_rows.h"

// In each test the breach is at 45 s or later, and its other evidence is in the first second, which is two windows
// back.

namespace peerex {
namespace {

using enum SetpointResult;

constexpr int kDurationMs = 50'000;

/// Checks the run as a running plant does, and stores the findings between the checks.
CheckResult check_in_windows(SyntheticRun& synthetic_run, std::initializer_list<int> window_ends_ms) {
  synthetic_run.write_run();
  StoredRun run(synthetic_run.get_directory());
  CheckResult result;
  for (const int end_ms : window_ends_ms) {
    const CheckResult earlier = decode_findings(encode_findings(result));
    result = extend_result(earlier, run, {get_next_window_start_ns(earlier, run.get_plant()), from_ms(end_ms)}, 1);
  }
  return result;
}

struct LongRun : SyntheticRun {
  explicit LongRun(std::string_view scenario = "")
      : SyntheticRun(scenario, {fmt::format("duration_ms={}", kDurationMs), "plant.sensors_per_unit=3",
                                "recorder.pre_trigger_ms=20", "recorder.post_trigger_ms=30"}) {}

  void add_applied_request(std::string_view request_id, double sent_ms, double value_pu, std::uint64_t version) {
    add_request(request_id, sent_ms, value_pu, kAcknowledged, version);
    set_target("", sent_ms + 3, version, value_pu);
  }

  std::set<std::string> list_violations_of_windows() {
    return list_violations(check_in_windows(*this, {22'000, 42'000, kDurationMs}));
  }
};

/// Its last check begins after the longest lead-in of a record that is triggered at the start.
struct LateRecordRun : SyntheticRun {
  explicit LateRecordRun(std::string_view scenario)
      : SyntheticRun(scenario, {"duration_ms=126000", "plant.sensors_per_unit=3", "plant.bridges_per_unit=2",
                                "recorder.pre_trigger_ms=20", "recorder.post_trigger_ms=30"}) {}

  CheckResult check_windows() { return check_in_windows(*this, {122'000, 124'000, 126'000}); }
};

using testing::ElementsAre;
using testing::IsEmpty;

TEST(CarriedEvidence, FindsTheRevertOfAnOldSetpointAfterALongOutage) {
  LongRun run("event = [{at_ms = 900, type = 'crash', target = 'u01.c*', duration_ms = 44100}]");
  run.add_applied_request("old", 100, 1.001, 7);
  const auto is_about_setpoint = testing::StartsWith("setpoint");
  EXPECT_THAT(run.list_violations_of_windows(), testing::Not(testing::Contains(is_about_setpoint)));
  run.set_target("", 45'000, 0, 1);
  EXPECT_THAT(run.list_violations_of_windows(), testing::Contains("setpoint applied_late fail"));
}

TEST(CarriedEvidence, FindsOneControllerThatReturnsWithAReplacedSetpoint) {
  LongRun run("event = [{at_ms = 50, type = 'crash', target = 'u01.c1', duration_ms = 44950}]");
  run.add_applied_request("old", 100, 1.001, 7);
  EXPECT_THAT(run.list_violations_of_windows(), IsEmpty());
  run.set_target("u01.c1", 45'000, 0, 1);
  EXPECT_THAT(run.list_violations_of_windows(), testing::Contains("setpoint applied_late fail"));
}

TEST(CarriedEvidence, FindsASecondVersionOfAnOldRequestId) {
  LongRun run;
  run.add_applied_request("old", 100, 1.001, 7);
  run.add_applied_request("newer", 200, 1.002, 8);
  run.add_request("old", 44'000, 1.001, kAcknowledged, 7);
  EXPECT_THAT(run.list_violations_of_windows(), IsEmpty());
  run.add_applied_request("old", 45'000, 1.001, 9);
  EXPECT_THAT(run.list_violations_of_windows(), ElementsAre("setpoint retry_changed_version fail"));
}

TEST(CarriedEvidence, PermitsAnExpiryOnlyAfterAnOldAttemptWithoutAResult) {
  for (const bool has_old_attempt : {false, true}) {
    LongRun run("event = [{at_ms = 101, type = 'crash', target = 'gateway1', duration_ms = 10}]");
    if (has_old_attempt) run.add_request("old", 100, 1.001, kUnknown, 0);
    run.erase_rows<ClientReply>("gateway1", 0, 200);
    run.add_applied_request("newer", 400, 1.002, 8);
    run.add_request("old", 45'000, 1.001, kUnknown, 0);
    run.edit_rows<ClientReply>("gateway1", 45'000, kDurationMs,
                               [](ClientReply& reply) { reply.reason = ReplyReason::kRequestIdExpired; });
    EXPECT_EQ(run.list_violations_of_windows(),
              has_old_attempt ? std::set<std::string>() : std::set<std::string>{"setpoint not_acknowledged fail"});
  }
}

TEST(CarriedEvidence, FindsAnOldAttemptThatWasStillQueuedAndGetsNoReply) {
  LongRun run;
  run.add_request("slow", 100, 1.001, kAcknowledged, 7);
  run.add_request("dropped", 200, 1.002, kUnknown, 0);
  run.erase_rows<ClientReply>("gateway1", 0, 300);
  run.add_row("gateway1", 21'990, ClientReply{0, 7, 0, kAcknowledged});
  run.set_target("", 103, 7, 1.001);
  EXPECT_THAT(list_violations(check_in_windows(run, {22'000})), IsEmpty());
  EXPECT_THAT(run.list_violations_of_windows(), ElementsAre("setpoint not_acknowledged fail"));
}

TEST(CarriedEvidence, FindsAnOldDeathAlarmThatNeverClears) {
  LongRun run("event = [{at_ms = 100, type = 'crash', target = 'u01.c2', duration_ms = 44900}]");
  EXPECT_THAT(run.list_violations_of_windows(), IsEmpty());
  run.erase_rows<AlarmChange>("u01.b8", 1000, kDurationMs);
  EXPECT_THAT(run.list_violations_of_windows(), ElementsAre("liveness death_not_cleared fail"));
}

TEST(CarriedEvidence, FindsAChangedHoldAfterALongPause) {
  LongRun run("event = [{at_ms = 99.97, type = 'pause', target = 'u01.b1', duration_ms = 44900}]");
  run.set_holding("u01.b1", 45'000, 45'001);
  run.add_alarm("u01.b1", Alarm::kBridgeHolding, "u01.b1", 45'000, 45'001);
  EXPECT_THAT(run.list_violations_of_windows(), IsEmpty());
  run.edit_rows<Firing>("u01.b1", 45'000, 45'001, [](Firing& row) { row.command = 0.26; });
  EXPECT_THAT(run.list_violations_of_windows(), ElementsAre("order hold_changed_value fail"));
}

TEST(CarriedEvidence, FindsALongHoldWhoseAlarmClears) {
  for (const int cleared_ms : {46'000, 45'000}) {
    LongRun run("event = [{at_ms = 99, type = 'isolate', target = 'u01.b1', duration_ms = 45901}]");
    run.set_holding("u01.b1", 100, 46'000);
    run.add_alarm("u01.b1", Alarm::kBridgeHolding, "u01.b1", 100, cleared_ms);
    EXPECT_EQ(run.list_violations_of_windows(),
              cleared_ms == 46'000 ? std::set<std::string>() : std::set<std::string>{"order hold_without_alarm fail"});
  }
}

TEST(CarriedEvidence, FindsAnOldRecordThatAReturnedArchiveNeverCopies) {
  LongRun run("event = [{at_ms = 10, type = 'crash', target = 'archive2', duration_ms = 44990}]");
  run.add_row("u01.c1", 101, RecordObservation{100});
  const auto add_copies = [&](std::string_view archive, double time_ms) {
    for (const char* const sensor : {"u01.s1", "u01.s2", "u01.s3"})
      run.add_complete_record(archive, sensor, 100, time_ms);
  };
  add_copies("archive1", 150);
  EXPECT_THAT(run.list_violations_of_windows(), ElementsAre("records not_replicated fail"));
  add_copies("archive2", 45'500);
  EXPECT_THAT(run.list_violations_of_windows(), IsEmpty());
}

TEST(CarriedEvidence, FindsALagBehindARampThatOutlastsTheLeadIn) {
  for (const double lag_pu : {0.012, 0.0143}) {
    LongRun run("regulator.ramp_pu_s = 0.002");
    apply_setpoint(run, 500, {1, 1.096});
    run.edit_rows<MachineObservation>("u01", 500, kEndMs, [&](TimeNs time_ns, MachineObservation& row) {
      // The lag builds up before the last window. The larger one exceeds the envelope near the ramp's end, at 48.5 s.
      const double time_s = to_seconds(time_ns) - 0.5;
      row.voltage_pu = row.twin_voltage_pu = 1 + 0.002 * time_s - lag_pu * std::min(time_s / 20, 1.0);
    });
    const std::set<std::string> violations = run.list_violations_of_windows();
    EXPECT_EQ(violations.contains("voltage out_of_band fail"), lag_pu > 0.013);
    EXPECT_EQ(violations, list_violations(run.write_and_check()));
  }
}

TEST(CarriedEvidence, FindsAnOscillationWhoseSwingsOutlastTheLeadIn) {
  LongRun run;
  run.edit_rows<MachineObservation>("u01", 22'000, 47'000, [](TimeNs time_ns, MachineObservation& row) {
    row.voltage_pu = row.twin_voltage_pu = time_ns / from_ms(1900) % 2 == 0 ? 0.998 : 1.002;
  });
  EXPECT_THAT(run.list_violations_of_windows(), ElementsAre("voltage undamped_oscillation fail"));
}

TEST(CarriedEvidence, KeepsTheAllowanceOfAGridFaultThatOutlastsTheLeadIn) {
  LongRun run("event = [{at_ms = 100, type = 'grid_fault', reactance_pu = 1, duration_ms = 46900}]");
  set_voltage(run, 100, 47'000, 0.95);
  EXPECT_THAT(run.list_violations_of_windows(), IsEmpty());
}

TEST(CarriedEvidence, IsReadFromFindingsWithoutVoltageStates) {
  const CheckResult findings = decode_findings(
      read_file(PEEREX_SOURCE_DIRECTORY "/tests/checker/fixtures/findings_without_voltage_states.cbor"));
  EXPECT_EQ(findings.verdict, Verdict::kPass);
  ASSERT_NE(findings.carried, nullptr);
  EXPECT_EQ(findings.carried->firings.size(), 8);
  EXPECT_THAT(findings.carried->voltage_states, IsEmpty());
}

TEST(CarriedEvidence, CountsARecordThatCompletesLongAfterItsLoss) {
  // The first completion is within the longest lead-in, and the second after it.
  for (const int complete_ms : {45'000, 145'000}) {
    SyntheticRun run("event = [{at_ms = 10, type = 'isolate', target = 'u01.s1', duration_ms = 44000}]",
                     {"duration_ms=146000", "plant.sensors_per_unit=3", "plant.bridges_per_unit=2",
                      "recorder.pre_trigger_ms=20", "recorder.post_trigger_ms=30"});
    run.add_row("u01.c1", 101, RecordObservation{100});
    run.add_lost_record("u01.s1", 100, 1200, RecordLossReason::kSourceUnreachable);
    for (const char* const archive : {"archive1", "archive2"}) {
      run.add_complete_record(archive, "u01.s1", 100, complete_ms);
      for (const char* const sensor : {"u01.s2", "u01.s3"}) run.add_complete_record(archive, sensor, 100, 150);
    }
    const CheckResult result = check_in_windows(run, {42'000, 122'000, 146'000});
    EXPECT_EQ(result.metrics.records_complete, 3);
    EXPECT_EQ(result.units.at(0).metrics.records_lost, 0);
    EXPECT_EQ(result.records.at(0).stage, RecordStage::kComplete);
    if (complete_ms == 45'000) {
      EXPECT_EQ(result.records.at(0).copy_count, 2);
    }
  }
}

TEST(CarriedEvidence, VerifiesTheFilesOfARecordThatCompletesAfterTheLongestLeadIn) {
  LateRecordRun run("event = [{at_ms = 10, type = 'isolate', target = 'u01.s1', duration_ms = 44000}]");
  run.add_lost_record("u01.s1", 100, 1200, RecordLossReason::kSourceUnreachable);
  run.add_complete_record("archive1", "u01.s1", 100, 125'000);
  const auto has_false_completion = [&] {
    return list_violations(run.check_windows()).contains("records false_complete fail");
  };
  EXPECT_FALSE(has_false_completion());
  const std::filesystem::path path = run.get_directory() / "nodes/archive1/records/u01_s1_100.dat";
  std::string data = read_file(path);
  data[24 * 300 + 10] ^= 1;
  replace_file(path, data);
  EXPECT_TRUE(has_false_completion());
}

TEST(CarriedEvidence, VerifiesALateRecordOfASensorThatReadABlockTwice) {
  LateRecordRun run("event = [{at_ms = 10, type = 'isolate', target = 'u01.s1', duration_ms = 44000}]");
  WaveformChecksum block;
  run.edit_rows<WaveformChecksum>("u01.s1", 105, 106, [&](const WaveformChecksum& row) { block = row; });
  run.add_row("u01.s1", 105.9, block);
  run.add_lost_record("u01.s1", 100, 1200, RecordLossReason::kSourceUnreachable);
  run.add_complete_record("archive1", "u01.s1", 100, 125'000);
  EXPECT_FALSE(list_violations(run.check_windows()).contains("records false_complete fail"));
}

TEST(CarriedEvidence, CountsAndVerifiesARecordThatIsUploadedAgainLongAfterAWipe) {
  LateRecordRun run(
      "event = [{at_ms = 1000, type = 'crash', target = 'archive*', disk = 'empty', duration_ms = 123000}]");
  for (const double time_ms : {150, 125'000}) run.add_complete_record("archive1", "u01.s1", 100, time_ms);
  EXPECT_EQ(run.check_windows().metrics.records_complete, 1);
  std::filesystem::resize_file(run.get_directory() / "nodes/archive1/records/u01_s1_100.dat", 24);
  EXPECT_TRUE(list_violations(run.check_windows()).contains("records false_complete fail"));
}

TEST(CarriedEvidence, CountsAnOldRecordAsLostOnlyWhenItsLastCopyIsWiped) {
  LongRun run(R"(event = [{at_ms = 30000, type = 'crash', target = 'archive1', disk = 'empty', duration_ms = 10},
                          {at_ms = 45000, type = 'crash', target = 'archive2', disk = 'empty', duration_ms = 10}])");
  for (const char* const sensor : {"u01.s1", "u01.s2", "u01.s3"}) {
    for (const char* const archive : {"archive1", "archive2"}) run.add_complete_record(archive, sensor, 100, 150);
  }
  run.add_complete_record("archive1", "u01.s1", 100, 30'100);
  EXPECT_EQ(check_in_windows(run, {22'000, 42'000}).metrics.records_lost, 0);
  const CheckResult result = check_in_windows(run, {22'000, 42'000, 46'000, kDurationMs});
  EXPECT_EQ(result.metrics.records_complete, 1);
  EXPECT_EQ(result.metrics.records_lost, 2);
  EXPECT_EQ(result.records.at(1).reason, "archives_wiped");
}

TEST(CarriedEvidence, DoesNotCountARecordAsWipedAfterItHasExpired) {
  LongRun run(R"(recorder.retention_count = 1
                 event = [{at_ms = 30000, type = 'crash', target = 'archive1', disk = 'empty', duration_ms = 10},
                          {at_ms = 45000, type = 'crash', target = 'archive2', disk = 'empty', duration_ms = 10}])");
  for (const int trigger_ms : {100, 1000}) {
    for (const char* const sensor : {"u01.s1", "u01.s2", "u01.s3"}) {
      for (const char* const archive : {"archive1", "archive2"})
        run.add_complete_record(archive, sensor, trigger_ms, trigger_ms + 50);
    }
  }
  EXPECT_EQ(check_in_windows(run, {22'000, 42'000, 46'000, kDurationMs}).metrics.records_lost, 3);
  EXPECT_EQ(check_in_windows(run, {kDurationMs}).metrics.records_lost, 3);
}

TEST(CarriedEvidence, ComparesAnExpiryWithTheWipesOfTheSameWindow) {
  for (const auto& [newer_trigger_ms, lost_count] : {std::pair(43'000, 3), {45'500, 3}, {44'500, 0}}) {
    LongRun run(R"(recorder.retention_count = 1
                   event = [{at_ms = 44000, type = 'crash', target = 'archive1', disk = 'empty', duration_ms = 10},
                            {at_ms = 45000, type = 'crash', target = 'archive2', disk = 'empty', duration_ms = 10}])");
    for (const int trigger_ms : {100, newer_trigger_ms}) {
      for (const char* const sensor : {"u01.s1", "u01.s2", "u01.s3"}) {
        for (const char* const archive : {"archive1", "archive2"})
          run.add_complete_record(archive, sensor, trigger_ms, trigger_ms + 50);
      }
    }
    EXPECT_EQ(check_in_windows(run, {22'000, 42'000, kDurationMs}).metrics.records_lost, lost_count)
        << newer_trigger_ms;
  }
}

TEST(CarriedEvidence, TakesTheReasonOfALossThatIsReportedAfterTheLongestLeadIn) {
  LateRecordRun run("event = [{at_ms = 10, type = 'isolate', target = 'u01.s1', duration_ms = 44000}]");
  run.add_lost_record("u01.s1", 100, 1200, RecordLossReason::kSourceUnreachable);
  run.add_lost_record("u01.s1", 100, 125'000, RecordLossReason::kSampleGap);
  EXPECT_EQ(run.check_windows().records.at(0).reason, "sample_gap");
}

TEST(CarriedEvidence, ExcusesAMissingFileOnlyIfTheArchiveHasTheNewerRecords) {
  LongRun run("recorder.retention_count = 2");
  const auto add_copies = [&](Cycle trigger_cycle) {
    for (const char* const sensor : {"u01.s1", "u01.s2", "u01.s3"}) {
      for (const char* const archive : {"archive1", "archive2"})
        run.add_complete_record(archive, sensor, trigger_cycle, static_cast<double>(trigger_cycle) + 50);
    }
  };
  add_copies(100);
  std::filesystem::remove(run.get_directory() / "nodes/archive1/records/u01_s1_100.dat");
  add_copies(30'000);
  EXPECT_THAT(list_violations(check_in_windows(run, {22'000})), ElementsAre("records false_complete fail"));
  add_copies(31'000);
  EXPECT_THAT(list_violations(check_in_windows(run, {22'000})), IsEmpty());
}

TEST(CarriedEvidence, NamesAnEarlierBreachWhenACheckFails) {
  LongRun run;
  run.add_delivery_failure("u01.s1", "u01.c2", 100.05);
  run.erase_rows<DeliverySummary>("u01", 45'000, 45'010);
  expect_no_verdict(check_in_windows(run, {22'000, kDurationMs}),
                    "the verdict up to 22000 ms was fail; deadline was breached (lost) by u01.c2 at 100 ms");
}

TEST(CarriedEvidence, FindsASlowDriftOfAHeldVoltage) {
  const auto run = make_synchronised_run("", kDurationMs);
  apply_setpoint(*run, 0, {1, 0, ControlMode::kHold});
  run->edit_rows<MachineObservation>("u01", 0, kEndMs, [](TimeNs time_ns, MachineObservation& row) {
    row.voltage_pu = row.twin_voltage_pu = 1 - 0.00025 * to_seconds(time_ns);
  });
  const CheckResult result = check_in_windows(*run, {22'030, 32'070, 42'010, kDurationMs});
  EXPECT_THAT(list_violations(result), ElementsAre("voltage voltage_not_held fail"));
  EXPECT_EQ(result.get_promise(Promise::kVoltage).violation_count,
            run->write_and_check().get_promise(Promise::kVoltage).violation_count);
}

TEST(CarriedEvidence, ComparesWithTheTwinAfterAnOldDoubleFaultWithoutAnEffect) {
  LongRun run("event = [{at_ms = 900, type = 'pause', target = 'u01.c[12]', duration_ms = 20}]");
  set_voltage(run, 45'000, 46'000, 1.004, 1.0);
  EXPECT_THAT(run.list_violations_of_windows(), ElementsAre("voltage twin_deviation fail"));
}

TEST(CarriedEvidence, KeepsAnOldTripWithinThePremise) {
  LongRun run;
  run.edit_rows<MachineObservation>("u01", 900, kEndMs, [](MachineObservation& row) { row.trip_mask = 1; });
  const CheckResult result = check_in_windows(run, {22'000, 42'000, kDurationMs});
  EXPECT_EQ(result.recovery, Recovery::kNotRecovered);
  const std::vector<Violation>& violations = result.get_promise(Promise::kVoltage).violations;
  ASSERT_EQ(violations.size(), 1);
  EXPECT_EQ(violations.front().end_ns, from_ms(kDurationMs));
  EXPECT_EQ(violations.front().message, "tripped by the overvoltage protection");
}

TEST(CarriedEvidence, VerifiesTheFilesOfOldRecordsAtTheEnd) {
  LongRun synthetic_run;
  for (const char* const sensor : {"u01.s1", "u01.s2", "u01.s3"}) {
    for (const char* const archive : {"archive1", "archive2"})
      synthetic_run.add_complete_record(archive, sensor, 100, 150);
  }
  const CheckResult earlier = decode_findings(encode_findings(check_in_windows(synthetic_run, {22'000, 42'000})));
  StoredRun run(synthetic_run.get_directory());
  const auto check_last_window = [&] {
    return extend_result(earlier, run, {from_ms(22'000), from_ms(kDurationMs)}, 1);
  };
  EXPECT_EQ(check_last_window().get_promise(Promise::kRecords).verdict, Verdict::kPass);

  const std::filesystem::path path = run.get_directory() / "nodes/archive1/records/u01_s1_100.dat";
  std::string data = read_file(path);
  data[24 * 300 + 10] ^= 1;
  replace_file(path, data);
  std::filesystem::remove(run.get_directory() / "nodes/archive2/records/u01_s2_100.cfg");
  const CheckResult result = check_last_window();
  EXPECT_THAT(list_violations(result), ElementsAre("records false_complete fail"));
  EXPECT_EQ(result.get_promise(Promise::kRecords).violation_count, 2);
  EXPECT_EQ(result.records.at(0).path, "nodes/archive2/records/u01_s1_100.cfg");
  EXPECT_EQ(result.records.at(0).copy_count, 1);
}

TEST(CarriedEvidence, CountsAPendingRecordThatCompletesAfterTheLongestLeadIn) {
  LateRecordRun run(
      "event = [{at_ms = 10, type = 'disk_fault', target = 'archive*', mode = 'slow', delay_us = 1000, duration_ms = "
      "124000}]");
  run.add_row("u01.c1", 101, RecordObservation{100});
  for (const char* const sensor : {"u01.s1", "u01.s2", "u01.s3"}) {
    for (const char* const archive : {"archive1", "archive2"}) run.add_complete_record(archive, sensor, 100, 125'000);
  }
  const CheckResult result = run.check_windows();
  EXPECT_EQ(result.get_promise(Promise::kRecords).verdict, Verdict::kPass);
  EXPECT_EQ(result.metrics.records_pending, 0);
  EXPECT_EQ(result.metrics.records_complete, 3);
  EXPECT_EQ(result.records.at(0).copy_count, 2);
}

/// Expects `expected` of the whole check, and the same verdict and breach count of a check in `window_ends_ms`.
void expect_record_violations(SyntheticRun& run, std::initializer_list<int> window_ends_ms,
                              const std::set<std::string>& expected) {
  const CheckResult whole = run.write_and_check();
  const CheckResult windowed = check_in_windows(run, window_ends_ms);
  EXPECT_EQ(list_violations(whole), expected);
  EXPECT_EQ(list_violations(windowed), expected);
  EXPECT_EQ(windowed.get_promise(Promise::kRecords).verdict, whole.get_promise(Promise::kRecords).verdict);
  EXPECT_EQ(windowed.get_promise(Promise::kRecords).violation_count,
            whole.get_promise(Promise::kRecords).violation_count);
}

TEST(CarriedEvidence, FindsARecordThatStallsAfterTheLongestLeadIn) {
  // The time limit of about 2 s begins at 123 s, when the fault ends.
  for (const int complete_ms : {124'500, 125'500}) {
    LateRecordRun run(
        "event = [{at_ms = 10, type = 'disk_fault', target = 'archive*', mode = 'slow', delay_us = 1000, duration_ms = "
        "122990}]");
    run.add_row("u01.c1", 101, RecordObservation{100});
    for (const char* const sensor : {"u01.s1", "u01.s2", "u01.s3"}) {
      for (const char* const archive : {"archive1", "archive2"})
        run.add_complete_record(archive, sensor, 100, complete_ms);
    }
    expect_record_violations(
        run, {122'000, 124'000, 126'000},
        complete_ms < 125'000 ? std::set<std::string>() : std::set<std::string>{"records stalled fail"});
  }
}

/// `node` reports the trigger, and then that no archive stores its records.
void add_unarchived_trigger(SyntheticRun& run, const char* node, Cycle trigger_cycle) {
  const auto trigger_ms = static_cast<double>(trigger_cycle);
  run.add_row(node, trigger_ms + 1, RecordObservation{trigger_cycle});
  for (const char* const sensor : {"u01.s1", "u01.s2", "u01.s3"}) {
    run.add_row(node, trigger_ms + 1.5,
                RecordObservation{.trigger_cycle = trigger_cycle,
                                  .sensor = run.get_id(sensor),
                                  .stage = RecordStage::kLost,
                                  .reason = RecordLossReason::kNotArchived});
  }
}

TEST(CarriedEvidence, FindsAStalledRecordWhoseTriggerEveryNodeHadForgotten) {
  LateRecordRun run(R"(event = [{at_ms = 10, type = 'pause', target = 'archive*', duration_ms = 122990},
                                {at_ms = 5000, type = 'crash', target = 'u01.c1', duration_ms = 10}])");
  add_unarchived_trigger(run, "u01.c1", 100);
  run.add_row("u01.s1", 122'500, RecordObservation{100});
  expect_record_violations(run, {122'000, 124'000, 126'000}, {"records stalled fail"});
}

TEST(CarriedEvidence, LeavesTheRecordsUndecidedIfMoreTriggersAreAwaitedThanCarried) {
  for (const int trigger_count : {256, 257}) {
    LateRecordRun run("event = [{at_ms = 10, type = 'pause', target = 'archive*'}]");
    for (int index = 0; index < trigger_count; ++index) add_unarchived_trigger(run, "u01.c1", 100 + 2 * index);
    EXPECT_EQ(run.check_windows().get_promise(Promise::kRecords).verdict,
              trigger_count == 256 ? Verdict::kPass : Verdict::kUndecided);
  }
}

TEST(CarriedEvidence, KeepsARecordThatLacksACopyBehindManyNewerTriggers) {
  LongRun run("event = [{at_ms = 10, type = 'pause', target = 'archive2', duration_ms = 42990}]");
  for (int index = 0; index < 258; ++index) {
    const int trigger_cycle = 100 + 2 * index;
    for (const char* const sensor : {"u01.s1", "u01.s2", "u01.s3"}) {
      run.add_complete_record("archive1", sensor, trigger_cycle, trigger_cycle + 50);
      if (index > 0) run.add_complete_record("archive2", sensor, trigger_cycle, 43'500);
    }
  }
  const CheckResult result = check_in_windows(run, {22'000, 42'000});
  EXPECT_THAT(
      result.carried->record_copies,
      testing::Contains(testing::Field(&ArchiveReport::row, testing::Field(&RecordObservation::trigger_cycle, 100))));
}

// A known bug; see journal/bugs/late-record-passes-in-long-run.md.
TEST(CarriedEvidence, IsExpectedToMissAnOldRecordThatAWipedArchiveNeverCopies) {
  LateRecordRun run("event = [{at_ms = 50000, type = 'crash', target = 'archive2', disk = 'empty', duration_ms = 10}]");
  for (int index = 0; index < 257; ++index) {
    const int trigger_cycle = 100 + 2 * index;
    for (const char* const sensor : {"u01.s1", "u01.s2", "u01.s3"}) {
      for (const char* const archive : {"archive1", "archive2"})
        run.add_complete_record(archive, sensor, trigger_cycle, trigger_cycle + 50);
      if (index > 0) run.add_complete_record("archive2", sensor, trigger_cycle, 50'500);
    }
  }
  const std::set<std::string> expected{"records not_replicated fail"};
  ASSERT_EQ(list_violations(run.write_and_check()), expected);
  const CheckResult windowed = check_in_windows(run, {22'000, 45'000, 126'000});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(list_violations(windowed), expected), "not_replicated");
}

TEST(CarriedEvidence, FindsARecordWithoutAnOutcomeAfterTheLongestLeadIn) {
  SyntheticRun run(R"(event = [
      {at_ms = 10, type = 'disk_fault', target = 'archive*', mode = 'slow', delay_us = 1000, duration_ms = 122990},
      {at_ms = 123000, type = 'pause', target = 'archive*', duration_ms = 4000}])",
                   {"duration_ms=128000", "plant.sensors_per_unit=3", "plant.bridges_per_unit=2",
                    "recorder.pre_trigger_ms=20", "recorder.post_trigger_ms=30"});
  run.add_row("u01.c1", 101, RecordObservation{100});
  for (const char* const sensor : {"u01.s1", "u01.s2", "u01.s3"}) {
    for (const char* const archive : {"archive1", "archive2"}) run.add_complete_record(archive, sensor, 100, 127'500);
  }
  expect_record_violations(run, {122'000, 124'000, 128'000}, {"records no_outcome fail"});
}

TEST(CarriedEvidence, JudgesATimeLimitThatIsLongerThanTheLeadIn) {
  // The records of a second archive are late from about 40 s on.
  for (const int copy_ms : {35'000, 45'000}) {
    SyntheticRun run("",
                     {"duration_ms=50000", "plant.sensors_per_unit=3", "plant.bridges_per_unit=2",
                      "recorder.pre_trigger_ms=2000", "recorder.post_trigger_ms=1300", "recorder.dump_rate_mbit_s=1"});
    for (const char* const sensor : {"u01.s1", "u01.s2", "u01.s3"}) {
      run.add_complete_record("archive1", sensor, 2100, 3500);
      run.add_complete_record("archive2", sensor, 2100, copy_ms);
    }
    expect_record_violations(
        run, {22'000, 30'000, 38'000, kDurationMs},
        copy_ms < 40'000 ? std::set<std::string>() : std::set<std::string>{"records not_replicated fail"});
  }
}

TEST(CarriedEvidence, KnowsACopyWhoseReportIsNoLongerCarried) {
  LongRun synthetic_run(
      "event = [{at_ms = 43000, type = 'crash', target = 'archive2', disk = 'empty', duration_ms = 10}]");
  for (const char* const sensor : {"u01.s1", "u01.s2", "u01.s3"}) {
    for (const char* const archive : {"archive1", "archive2"})
      synthetic_run.add_complete_record(archive, sensor, 100, 150);
    synthetic_run.add_complete_record("archive2", sensor, 100, 43'500);
  }
  CheckResult earlier = check_in_windows(synthetic_run, {22'000, 42'000});
  // As after 256 newer triggers.
  auto carried = std::make_shared<CarriedEvidence>(*earlier.carried);
  carried->record_copies.clear();
  earlier.carried = std::move(carried);
  StoredRun run(synthetic_run.get_directory());
  EXPECT_THAT(list_violations(extend_result(earlier, run, {from_ms(22'000), from_ms(kDurationMs)}, 1)), IsEmpty());
}

TEST(CarriedEvidence, LeavesALateRecordUndecidedIfTheFindingsLackItsDelays) {
  LateRecordRun synthetic_run(
      "event = [{at_ms = 10, type = 'disk_fault', target = 'archive*', mode = 'slow', delay_us = 1000, duration_ms = "
      "124000}]");
  synthetic_run.add_row("u01.c1", 101, RecordObservation{100});
  for (const char* const sensor : {"u01.s1", "u01.s2", "u01.s3"}) {
    for (const char* const archive : {"archive1", "archive2"})
      synthetic_run.add_complete_record(archive, sensor, 100, 125'000);
  }
  CheckResult earlier = check_in_windows(synthetic_run, {122'000});
  earlier.carried = std::make_shared<CarriedEvidence>(CarriedEvidence{.firings = earlier.carried->firings});
  StoredRun run(synthetic_run.get_directory());
  const CheckResult result = extend_result(earlier, run, {from_ms(102'000), from_ms(126'000)}, 1);
  EXPECT_EQ(result.get_promise(Promise::kRecords).verdict, Verdict::kUndecided);
}

TEST(CarriedEvidence, CountsALateCompletionBehindTheListedRecords) {
  LateRecordRun synthetic_run("event = [{at_ms = 10, type = 'isolate', target = 'u01.s1', duration_ms = 124000}]");
  synthetic_run.add_lost_record("u01.s1", 100, 1200, RecordLossReason::kSourceUnreachable);
  synthetic_run.add_complete_record("archive1", "u01.s1", 100, 125'000);
  CheckResult result = check_in_windows(synthetic_run, {122'000});
  ASSERT_EQ(result.metrics.records_lost, 1);
  for (Cycle cycle = 200; cycle < 10'200; ++cycle)
    result.records.push_back(
        {.sensor = synthetic_run.get_id("u01.s2"), .trigger_cycle = cycle, .stage = RecordStage::kComplete});
  StoredRun run(synthetic_run.get_directory());
  for (const int end_ms : {124'000, 126'000})
    result = extend_result(result, run, {get_next_window_start_ns(result, run.get_plant()), from_ms(end_ms)}, 1);
  EXPECT_EQ(result.metrics.records_lost, 0);
}

TEST(CarriedEvidence, CountsARunOfMissesThatOutlastsTheWindow) {
  LongRun run;
  run.set_holding("u01.b1", 1000, 49'000);
  EXPECT_EQ(check_in_windows(run, {22'000, 42'000, kDurationMs}).metrics.max_miss_run.value, 48'000);
}

}  // namespace
}  // namespace peerex
