#include <complex>

#include "tests/nodes/controller/protocol/unit_run.h"

namespace peerex {
namespace {

using testing::Each;
using testing::ElementsAre;

constexpr std::string_view kStation = R"(
    plant = {unit_count = 2, sensors_per_unit = 3, bridges_per_unit = 3}
    recorder = {pre_trigger_ms = 20, post_trigger_ms = 30}
)";
constexpr const char* kAcknowledged = "acknowledged";
constexpr const char* kExpired = "unknown/request_id_expired";
constexpr const char* kSkipped = "unknown/not_participating";

/// `target` is a unit, or empty for the station.
std::string make_setpoint(double at_ms, std::string_view target, std::string_view mode, double value_pu,
                          std::string_view request_id, std::string_view retries = "first", int gateway_number = 1) {
  return fmt::format(
      "at_ms = {}, {}, mode = '{}', value_pu = {}, request_id = '{}', retries = '{}', gateway = 'gateway{}'", at_ms,
      target.empty() ? "type = 'station_setpoint'" : fmt::format("type = 'setpoint', target = '{}'", target), mode,
      value_pu, request_id, retries, gateway_number);
}

std::vector<std::string> list_last_results(const UnitRun& run, std::ptrdiff_t count) {
  const std::vector<std::string> results = run.get_results();
  return {results.end() - count, results.end()};
}

double compute_final_bus_voltage_pu(const UnitRun& run) {
  const MachineObservation row = run.read_rows<MachineObservation>("u02").back().row;
  return std::abs(row.voltage_pu -
                  0.14 * std::complex<double>(row.reactive_power_pu, row.active_power_pu) / row.voltage_pu);
}

TEST(StationTarget, LocalNoticeThatWaitsInABacklogCancelsNoRequest) {
  EventList events{make_setpoint(5, "u01", "bus_voltage", 1.01, "old")};
  // These fill the gateway's input for three steps.
  for (int index = 0; index < 3 * 128; ++index)
    events.push_back(make_setpoint(5, "u02", "bus_voltage", 0, fmt::format("answered{}", index), "overtaken"));
  events.insert(events.begin() + 256, make_setpoint(5, "u01", "bus_voltage", 1.02, "queued"));
  events.push_back(make_setpoint(5, "u01", "bus_voltage", 0, "queued", "overtaken"));
  events.push_back(make_setpoint(5, "u02", "bus_voltage", 0.99, "new"));
  const UnitRun run(200, events, kStation);
  const std::vector<Attempt> attempts = run.get_attempts();
  EXPECT_EQ(attempts.at(256).reply.result, SetpointResult::kAcknowledged);
  EXPECT_LT(attempts.at(256).reply.version, attempts.back().reply.version);
}

TEST(StationTarget, LocalNoticeKeepsTheOrderOfVersionsAfterAnyPauseOrDelay) {
  for (const int duration_ms : {1, 2, 3, 5, 12}) {
    for (const std::string& fault :
         {make_event(4, "pause", "gateway1", duration_ms), make_event(5.5, "pause", "gateway1", duration_ms),
          make_event(4, "isolate", "gateway1", duration_ms, "from = 'u01.*'")}) {
      const UnitRun run(150,
                        {fault, make_setpoint(4.5, "u01", "bus_voltage", 1.01, "old"),
                         make_setpoint(6, "u01", "bus_voltage", 0, "old", "overtaken"),
                         make_setpoint(6, "u02", "bus_voltage", 0.99, "new")},
                        kStation);
      const auto attempts = run.get_attempts();
      EXPECT_LT(attempts.front().reply.version, attempts.back().reply.version) << fault;
    }
  }
}

TEST(StationTarget, OutlastsTheUnitThatHasSetIt) {
  const std::string leave = make_setpoint(60, "u01", "voltage", 1, "leave");
  for (const EventList& loss :
       {EventList{leave}, EventList{make_event(60, "isolate", "gateway*", 0, "from = 'u01.*'")},
        EventList{leave, make_event(200, "crash", "u01.c*", 30, "disk = 'empty'"),
                  make_event(200, "crash", "gateway*", 30), make_event(200, "crash", "u02.c*", 10)}}) {
    EventList events{make_setpoint(5, "", "bus_voltage", 0.98, "old"),
                     make_setpoint(30, "u01", "bus_voltage", 1.02, "new")};
    events.insert(events.end(), loss.begin(), loss.end());
    EXPECT_GT(compute_final_bus_voltage_pu(UnitRun(2500, events, kStation)), 1.003);
  }
}

TEST(StationTarget, IsNotSetByASetpointThatOneControllerDiscards) {
  // The cuts begin between the binding and the write, so that only u01.c1 gets the setpoint.
  const std::string from_unit = "direction = 'out', from = ['u01.c[234]', 'u01.b*']";
  for (const std::string& fault : {make_event(111, "isolate", "u01.c1", 500, "direction = 'out'"),
                                   make_event(111, "isolate", "u01.c1", 500, from_unit)}) {
    for (const bool has_crash : {false, true}) {
      EventList events{make_setpoint(5, "", "bus_voltage", 0.99, "old"),
                       make_setpoint(100, "u01", "bus_voltage", 1.03, "new"),
                       make_event(111, "isolate", "u01.c[234]", 300, "from = 'gateway1'"), fault};
      if (has_crash) events.push_back(make_event(130, "crash", "u01.c1", 600));
      const UnitRun run(2500, events, kStation);
      EXPECT_EQ(run.get_results().back(), "unknown/timeout");
      EXPECT_LT(compute_final_bus_voltage_pu(run), 0.997);
      EXPECT_TRUE(run.has_no_breach());
    }
  }
}

TEST(StationTarget, SurvivesDisksLostOneAtATimeOutsideJointControl) {
  EventList events{
      make_setpoint(5, "", "bus_voltage", 0.98, "old"), make_event(50, "isolate", "u02.c*", 1400, "from = 'gateway*'"),
      make_setpoint(60, "u01", "bus_voltage", 1.02, "new"), make_setpoint(100, "u01", "voltage", 1, "leave")};
  int time_ms = 0;
  for (const char* const node : {"u01.c1", "u01.c2", "u01.c3", "u01.c4", "gateway1", "gateway2"})
    events.push_back(make_event(time_ms += 200, "crash", node, 20, "disk = 'empty'"));
  EXPECT_GT(compute_final_bus_voltage_pu(UnitRun(4000, events, kStation)), 1.003);
}

TEST(StationTarget, RetryDoesNotReplaceANewerRequestThatLeftItsUnitUnchanged) {
  for (const char* const retries : {"retry", "possible"}) {
    for (const std::string& newer : {make_setpoint(500, "", "off", 0, "new", "first", 2),
                                     make_setpoint(500, "u02", "bus_voltage", 0.99, "new", "first", 2)}) {
      const UnitRun run(
          800,
          {make_event(1, "isolate", "gateway1", 150), make_setpoint(10, "", "bus_voltage", 1.03, "px-0-old"), newer,
           make_setpoint(600, "", "bus_voltage", 1.03, "px-0-old", retries, 2)},
          kStation);
      EXPECT_THAT(list_last_results(run, 2), Each(kExpired));
      EXPECT_TRUE(run.has_no_breach());
    }
  }
}

TEST(StationTarget, RetryExpiresWhileAUnitThatCanHaveSetTheTargetIsUnheard) {
  const UnitRun run(400,
                    {make_event(1, "isolate", "gateway2", 0, "from = ['u02.*', 'gateway1']"),
                     make_setpoint(10, "u02", "bus_voltage", 0.99, "new"),
                     make_setpoint(60, "u01", "bus_voltage", 1.03, "px-0-old", "retry", 2)},
                    kStation);
  EXPECT_THAT(run.get_results(), ElementsAre(kAcknowledged, kExpired));
  EXPECT_TRUE(run.has_no_breach());
}

TEST(StationTarget, DeclaredRetryCompletesAPartialRequest) {
  const UnitRun run(600,
                    {make_event(1, "isolate", "u01.c[12]", 150), make_setpoint(10, "", "bus_voltage", 1.01, "px-0-a"),
                     make_setpoint(400, "", "bus_voltage", 1.01, "px-0-a", "retry", 2)},
                    kStation);
  EXPECT_THAT(run.get_results(), ElementsAre("unknown/no_quorum", kAcknowledged, kAcknowledged, kAcknowledged));
}

TEST(StationTarget, ReusedIdChangesNoUnit) {
  const std::string reuse = make_setpoint(100, "", "bus_voltage", 1.04, "a", "possible", 2);
  const UnitRun skipped(200, {make_setpoint(10, "", "off", 0, "a"), reuse}, kStation);
  EXPECT_THAT(skipped.get_results(),
              ElementsAre(kSkipped, kSkipped, "refused/request_id_conflict", "refused/request_id_conflict"));
  const UnitRun other_unit(200, {make_setpoint(10, "u02", "voltage", 1, "a"), reuse}, kStation);
  EXPECT_THAT(other_unit.get_results(),
              ElementsAre(kAcknowledged, "unknown/request_id_conflict", "refused/request_id_conflict"));
  for (const UnitRun* run : {&skipped, &other_unit}) {
    EXPECT_THAT(run->get_final_setpoints(), Each(1));
    EXPECT_TRUE(run->has_no_breach());
  }
}

/// Appends 100 requests that wait in gateway2's queue for u01 at 500 ms.
EventList add_queued_requests(EventList events) {
  for (int index = 0; index < 100; ++index)
    events.push_back(make_setpoint(499.5, "u01", "voltage", 1, fmt::format("queued-{}", index), "first", 2));
  return events;
}

TEST(StationTarget, ReusedIdBehindAQueueIsRefusedInEveryUnit) {
  for (const bool is_peer_cut_off : {false, true}) {
    EventList events{make_setpoint(100, "u01", "voltage", 1, "a"),
                     make_setpoint(500, "", "bus_voltage", 1.04, "a", "possible", 2)};
    if (is_peer_cut_off) events.push_back(make_event(5, "isolate", "gateway2", 0, "from = 'gateway1'"));
    const UnitRun run(900, add_queued_requests(events), kStation);
    EXPECT_THAT(list_last_results(run, 2), Each(testing::EndsWith("request_id_conflict")));
    EXPECT_THAT(run.get_final_setpoints(), Each(1));
    EXPECT_TRUE(run.has_no_breach());
  }
}

TEST(StationTarget, QueueOfOneUnitDoesNotTimeOutARetryInAnother) {
  const UnitRun run(900,
                    add_queued_requests({make_event(1, "isolate", "gateway2", 200),
                                         make_setpoint(10, "", "bus_voltage", 1.002, "a", "possible", 2),
                                         make_setpoint(500, "", "bus_voltage", 1.002, "a", "possible", 2)}),
                    kStation);
  EXPECT_THAT(list_last_results(run, 2), ElementsAre(kExpired, kAcknowledged));
  EXPECT_TRUE(run.has_no_breach());
}

TEST(StationTarget, RetryIsNotAcknowledgedByAUnitThatWasSkipped) {
  const UnitRun run(
      300, {make_setpoint(5, "u01", "field_current", 1.35, "manual"),
            make_setpoint(50, "u01", "bus_voltage", 1.02, "a"), make_setpoint(100, "u01", "voltage", 1, "automatic"),
            make_setpoint(150, "u01", "bus_voltage", 1.02, "a", "possible")});
  EXPECT_THAT(run.get_results(), ElementsAre(kAcknowledged, kSkipped, kAcknowledged, kExpired));
  EXPECT_TRUE(run.has_no_breach());
}

TEST(StationTarget, OvertakenSetpointIsNotAcknowledgedAsTheTarget) {
  const UnitRun run(
      200,
      {make_setpoint(5, "", "bus_voltage", 0.99, "old"), make_setpoint(60, "u01", "bus_voltage", 1.02, "new"),
       make_setpoint(60, "u01", "voltage", 1, "leave"),
       make_setpoint(100, "u01", "bus_voltage", 1.02, "new", "retry", 2)},
      kStation);
  EXPECT_THAT(list_last_results(run, 3), ElementsAre(kExpired, kAcknowledged, kExpired));
  EXPECT_TRUE(run.has_no_breach());
}

TEST(ConditionalSetpoint, NeverReplacesAConcurrentOne) {
  // A slow gateway reads long before it writes.
  for (const int delay_us : {0, 9000}) {
    for (const char* const retries : {"first", "impossible", "conditional"}) {
      for (int offset_ms = -30; offset_ms <= 12; offset_ms += 3) {
        EventList events{make_setpoint(50, "u01", "voltage", 1.005, "px-0-a", "conditional"),
                         make_setpoint(50 + offset_ms, "u01", "voltage", 0.995, "px-0-b", retries, 2)};
        if (delay_us != 0)
          events.push_back(make_event(1, "slow", "gateway2", 0, fmt::format("delay_us = {}", delay_us)));
        const UnitRun run(450, events);
        const std::vector<Attempt> attempts = run.get_attempts();
        const ClientReply& conditional = attempts[offset_ms < 0 ? 1 : 0].reply;
        const ClientReply& other = attempts[offset_ms < 0 ? 0 : 1].reply;
        const bool is_applied = conditional.result == SetpointResult::kAcknowledged;
        const bool is_other_applied = other.result == SetpointResult::kAcknowledged;
        EXPECT_TRUE(is_applied || conditional.result == SetpointResult::kRefused);
        EXPECT_NE(is_applied, is_other_applied);
        EXPECT_THAT(run.get_final_setpoints(), Each(is_applied ? 1.005 : 0.995));
        EXPECT_TRUE(run.has_no_breach());
      }
    }
  }
}

TEST(ConditionalSetpoint, OneChangedUnitCancelsAStationRequest) {
  const UnitRun run(400,
                    {make_setpoint(10, "", "bus_voltage", 1.01, "px-0-a", "conditional"),
                     make_setpoint(50, "u02", "voltage", 1, "b", "first", 2)},
                    kStation);
  EXPECT_THAT(run.get_results(),
              ElementsAre("refused/request_id_expired", "refused/request_id_expired", kAcknowledged));
  EXPECT_THAT(run.get_final_setpoints(), Each(1));
  EXPECT_TRUE(run.has_no_breach());
}

TEST(OperatorTraffic, FollowsOnlyRequestsThatTakeEffect) {
  const UnitRun run(900,
                    {make_setpoint(10, "", "bus_voltage", 1.01, "a"), make_setpoint(150, "", "bus_voltage", 0.99, "b"),
                     make_setpoint(300, "", "bus_voltage", 1.03, "a", "possible"),
                     make_setpoint(400, "", "bus_voltage", 1.01, "a", "retry"),
                     make_setpoint(500, "u01", "field_current", 1.2, "c", "abandoned")},
                    fmt::format("{}operators.rate_per_s = 200", kStation));
  int count = 0;
  for (const auto& [time_ns, row] : run.read_rows<RequestRow>()) {
    if (time_ns < 150 * kMillisecond || row.request.kind != AttemptKind::kAnonymous) continue;
    EXPECT_EQ(row.request.value_pu, 0.99) << time_ns;
    ++count;
  }
  EXPECT_GT(count, 100);
}

}  // namespace
}  // namespace peerex
