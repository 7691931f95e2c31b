#include "operator/view/alarm_acknowledgements.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <bit>

#include "config/scenario.h"
#include "operator/view/alarm_documents.h"

namespace peerex {
namespace {

using nlohmann::json;
using testing::ElementsAre;

class AlarmRowsTest : public testing::Test {
 protected:
  static constexpr AlarmKey kDeath{Alarm::kNodeDead, 1};

  void add_row(double time_ms, bool is_active, std::vector<NodeId> observers = {2}, AlarmKey key = kDeath) {
    std::vector<AlarmReport> reports;
    reports.reserve(observers.size());
    for (const NodeId observer : observers) reports.push_back({from_ms(time_ms), incarnations_[observer]});
    rows_.push_back({plant_.timing.first_cycle, from_ms(time_ms), key, is_active, std::move(observers), reports});
    std::ranges::stable_sort(rows_, {}, &AlarmRow::time_ns);
  }

  void add_occurrence(double time_ms, AlarmKey key = kDeath) {
    add_row(time_ms, true, {2}, key);
    add_row(time_ms + 180, false, {2}, key);
  }

  [[nodiscard]] std::size_t count_occurrences() const {
    const auto alarms = find_unacknowledged_alarms(plant_, rows_, active_alarms_, acknowledgements_);
    return alarms.contains(kDeath) ? alarms.at(kDeath).times.size() : 0;
  }

  void acknowledge_all() {
    AcknowledgementBatches batches;
    for (const auto& [key, alarm] : find_unacknowledged_alarms(plant_, rows_, active_alarms_, acknowledgements_))
      batches.add_occurrences(format_condition_name(plant_, key), alarm, alarm.times.size());
    for (const json& patch : batches.get_patches()) acknowledgements_.merge_patch(patch);
    EXPECT_EQ(count_occurrences(), 0);
  }

  [[nodiscard]] std::vector<std::string> list_folded_rows(AlarmLogQuery query = {}) const {
    query.form = AlarmLogForm::kFolded;
    std::vector<std::string> texts;
    for (const json& row : describe_alarm_log(plant_, rows_, query)) {
      texts.push_back(fmt::format("{}{} {}x{}", row["active"] ? '+' : '-', row["alarm"].get<std::string>(),
                                  row["count"].get<int>(), row["subjects"].size()));
    }
    return texts;
  }

  PlantConfig plant_ = parse_scenario("duration_ms = 1").plant;
  std::vector<AlarmRow> rows_;
  std::map<NodeId, std::uint32_t> incarnations_;
  ActiveAlarms active_alarms_;
  json acknowledgements_ = json::object();
};

TEST_F(AlarmRowsTest, AcknowledgementCoversNeitherALaterOccurrenceNorOneThatArrivesLate) {
  add_occurrence(5000);
  add_occurrence(6000);
  EXPECT_EQ(count_occurrences(), 2);
  acknowledge_all();
  add_occurrence(7000);
  EXPECT_EQ(count_occurrences(), 1);
  acknowledge_all();
  add_occurrence(1000);
  EXPECT_EQ(count_occurrences(), 1);
  acknowledge_all();
}

TEST_F(AlarmRowsTest, LaterOccurrenceCountsAfterTheLogHasDroppedTheAcknowledgedOnes) {
  add_occurrence(1000);
  add_occurrence(2000);
  acknowledge_all();
  rows_.clear();
  add_occurrence(3000);
  EXPECT_EQ(count_occurrences(), 1);
}

TEST_F(AlarmRowsTest, RestartedObserverRaisesNoNewOccurrenceUnlessAllHaveRestarted) {
  add_row(1000, true, {2, 3});
  acknowledge_all();
  add_row(2000, true, {2});
  add_row(3000, true, {3});
  active_alarms_[kDeath] = {from_ms(2000), {2, 3}};
  EXPECT_EQ(count_occurrences(), 0);
  add_row(4000, true, {3, 2});
  EXPECT_EQ(count_occurrences(), 1);
}

TEST_F(AlarmRowsTest, AcknowledgementsThroughAnySubsetsOfTheLogCoverExactlyTheirUnion) {
  constexpr unsigned kOccurrenceCount = 4;
  const auto select_occurrences = [&](unsigned mask) {
    rows_.clear();
    for (unsigned index = 0; index < kOccurrenceCount; ++index) {
      if ((mask >> index & 1) != 0) add_occurrence(1000 + 1000 * index);
    }
  };
  for (unsigned first_mask = 0; first_mask < 1U << kOccurrenceCount; ++first_mask) {
    for (unsigned second_mask = 0; second_mask < 1U << kOccurrenceCount; ++second_mask) {
      acknowledgements_ = json::object();
      for (const unsigned mask : {first_mask, second_mask}) {
        select_occurrences(mask);
        acknowledge_all();
      }
      select_occurrences(~0U);
      EXPECT_EQ(count_occurrences(), kOccurrenceCount - std::popcount(first_mask | second_mask));
    }
  }
}

TEST_F(AlarmRowsTest, AcknowledgementOfALaterReportCoversItsOccurrence) {
  add_row(1010, true, {3});
  acknowledge_all();
  rows_.clear();
  add_row(1000, true, {2, 3});
  rows_[0].reports[1].time_ns = from_ms(1010);
  EXPECT_EQ(count_occurrences(), 0);
}

TEST_F(AlarmRowsTest, RaiseAfterTheDeathOfTheOnlyObserverIsANewOccurrence) {
  add_row(1000, true, {2});
  acknowledge_all();
  add_row(2000, true, {3, 4}, {Alarm::kNodeDead, 2});
  add_row(2500, false, {3, 4}, {Alarm::kNodeDead, 2});
  add_row(3000, true, {3});
  EXPECT_EQ(count_occurrences(), 1);
}

TEST_F(AlarmRowsTest, RaiseAfterAnUnreportedRestartOfTheOtherObserversIsANewOccurrence) {
  for (const auto& observers : {std::vector<NodeId>{2}, std::vector<NodeId>{2, 3}}) {
    rows_.clear();
    acknowledgements_ = json::object();
    add_row(1000, true, observers);
    acknowledge_all();
    ++incarnations_[3];
    add_row(3000, true, {3});
    active_alarms_[kDeath] = {from_ms(3000), {3}};
    EXPECT_EQ(count_occurrences(), 1);
    add_row(4000, false, {3});
    active_alarms_.clear();
    EXPECT_EQ(count_occurrences(), 1);
  }
}

TEST_F(AlarmRowsTest, EndOfTheRunNeitherMarksARepeatedReportNorHidesANewOne) {
  add_row(500, true, {2, 3}, {Alarm::kNodeDead, 4});
  add_row(1000, true, {2, 3});
  acknowledge_all();
  add_row(2000, false, {2, 3}, {Alarm::kNodeDead, 4});
  add_row(2100, true, {4});
  ++incarnations_[3];
  add_row(3000, true, {3});
  add_row(4000, true, {5});
  plant_.timing.first_cycle += 100'000;
  EXPECT_EQ(count_occurrences(), 1);
}

TEST_F(AlarmRowsTest, ObserverThatWasOnlyDeclaredDeadKeepsItsOccurrence) {
  add_row(1000, true, {2, 3});
  acknowledge_all();
  add_row(2000, true, {4}, {Alarm::kNodeDead, 2});
  add_row(3000, true, {3});
  active_alarms_[kDeath] = {from_ms(1000), {2, 3}};
  EXPECT_EQ(count_occurrences(), 0);
}

TEST_F(AlarmRowsTest, RestartedObserverRaisesNoNewOccurrenceAfterTheLogHasDroppedTheFirstRow) {
  add_row(1000, true, {2, 3});
  acknowledge_all();
  rows_.clear();
  add_row(9000, true, {3});
  active_alarms_[kDeath] = {from_ms(1000), {2, 3}};
  EXPECT_EQ(count_occurrences(), 0);
}

TEST_F(AlarmRowsTest, ActiveAlarmWithoutARowIsUnacknowledgedUnlessALinkCausesIt) {
  add_occurrence(1000);
  acknowledge_all();
  active_alarms_[kDeath] = {.since_ns = from_ms(5000), .cause = AlarmKey{Alarm::kLinkDown, 1}};
  EXPECT_EQ(count_occurrences(), 0);
  active_alarms_[kDeath].cause.reset();
  EXPECT_EQ(count_occurrences(), 1);
  acknowledge_all();
}

TEST_F(AlarmRowsTest, FirstCauseStaysInTheFoldedLogOfAFloodThatDisplacesItFromTheChanges) {
  add_row(0, true, {2}, {Alarm::kDiskError, 1});
  for (int index = 1; index <= 1200; ++index) add_occurrence(200 * index, {Alarm::kRecordLost, NodeId(index % 240)});
  EXPECT_EQ(describe_alarm_log(plant_, rows_).back()["alarm"], "record_lost");
  EXPECT_THAT(list_folded_rows(), ElementsAre("-record_lost 1200x240", "+record_lost 1200x240", "+disk_error 1x1"));
  EXPECT_THAT(list_folded_rows({.min_priority = AlarmPriority::kMedium}), ElementsAre("+disk_error 1x1"));
  EXPECT_THAT(list_folded_rows({.search_text = "DISK err"}), ElementsAre("+disk_error 1x1"));
  EXPECT_THAT(list_folded_rows({.unit_name = "u02"}), ElementsAre("-record_lost 90x18", "+record_lost 90x18"));
}

TEST_F(AlarmRowsTest, HighPriorityRowsFoldOnlyIfSimultaneousOrOfOneSubject) {
  for (NodeId node = 0; node < 5; ++node) {
    add_row(node, true, {2}, {Alarm::kBridgeHolding, node});
    add_row(1000 + 100 * node, true, {2}, {Alarm::kDiskError, node});
    add_occurrence(2000 + 1000 * node);
  }
  add_row(700'000, true);
  EXPECT_THAT(list_folded_rows(),
              ElementsAre("+node_dead 1x1", "-node_dead 5x1", "+node_dead 5x1", "+disk_error 1x1", "+disk_error 1x1",
                          "+disk_error 1x1", "+disk_error 1x1", "+disk_error 1x1", "+bridge_holding 5x5"));
}

TEST_F(AlarmRowsTest, ActiveAlarmIsNotFoldedIntoItsEndedOccurrences) {
  for (int index = 0; index < 5; ++index) add_occurrence(1000 * index);
  add_row(6000, true, {2}, {Alarm::kDiskError, 1});
  add_row(7000, true);
  EXPECT_THAT(list_folded_rows(), ElementsAre("+node_dead 1x1", "+disk_error 1x1", "-node_dead 5x1", "+node_dead 5x1"));
  add_row(8000, false);
  EXPECT_THAT(list_folded_rows(), ElementsAre("+disk_error 1x1", "-node_dead 6x1", "+node_dead 6x1"));
}

TEST_F(AlarmRowsTest, LinkExplainsLaterAlarmsOnlyWhileAGatewayThatNamedItRuns) {
  const NodeId gateway = plant_.layout.get_node(NodeRole::kGateway, kNoUnit, 0);
  const DownLinks::value_type link_reports{{{Alarm::kLinkDown, 1}, gateway}};
  std::vector<AlarmLogEntry> entries;
  const auto add_entry = [&](double time_ms, NodeId observer, std::uint32_t incarnation_hash, Alarm alarm) {
    entries.push_back({.first_cycle = plant_.timing.first_cycle,
                       .time_ns = from_ms(time_ms),
                       .incarnation_hash = incarnation_hash,
                       .observer = observer,
                       .change = {.subject = 1, .alarm = alarm, .active = 1}});
  };
  const auto has_path_row = [&](const DownLinks& down_links) {
    return std::ranges::any_of(build_alarm_rows(plant_, entries, down_links),
                               [](const AlarmRow& row) { return row.key.alarm == Alarm::kPathDown; });
  };
  add_entry(1000, gateway, 1, Alarm::kLinkDown);
  add_entry(5000, 2, 1, Alarm::kPathDown);
  EXPECT_FALSE(has_path_row(link_reports));
  EXPECT_TRUE(has_path_row(DownLinks::value_type()));
  add_entry(9000, gateway, 2, Alarm::kLinkDown);
  EXPECT_TRUE(has_path_row(link_reports));
  entries.back().incarnation_hash = 1;
  entries.back().change.active = 0;
  EXPECT_FALSE(has_path_row(DownLinks::value_type()));
}

}  // namespace
}  // namespace peerex
