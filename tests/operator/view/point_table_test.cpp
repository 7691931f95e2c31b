#include "operator/view/point_table.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "config/scenario.h"

namespace peerex {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Every node is heard. The alarm is the death of node 0, which nodes 1 to 3 observe.
class PointTableTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kVoltageAddress = 1001;
  static constexpr std::uint32_t kDeathAddress = 1100;

  PointTableTest() {
    for (NodeView& node : view_.nodes) node.age_cycles = 0;
    view_.is_interrupted = false;
    view_.units[0].summary = {1, ControllerStatus{}};
    model_.update_view(view_, 0, std::chrono::steady_clock::now());
    table_.emplace(model_, true);
  }

  void add_log_entry(NodeId observer, double time_ms, bool is_active) {
    const AlarmLogEntry entry{.first_cycle = plant_.timing.first_cycle,
                              .time_ns = from_ms(time_ms),
                              .observer = observer,
                              .change = {.subject = 0, .alarm = Alarm::kNodeDead, .active = is_active}};
    model_.add_alarm_entries({&entry, 1});
  }

  void set_state(NodeId observer, double time_ms, bool is_active) {
    view_.nodes[observer].alarms.assign(is_active ? 1 : 0,
                                        {from_ms(time_ms), 0, {.subject = 0, .alarm = Alarm::kNodeDead, .active = 1}});
  }

  /// The first time raises the alarm, the second clears it, and so on.
  void add_changes(NodeId observer, std::initializer_list<double> times_ms, bool is_active = true) {
    for (const double time_ms : times_ms) {
      add_log_entry(observer, time_ms, is_active);
      set_state(observer, time_ms, is_active);
      is_active = !is_active;
    }
  }

  std::vector<iec104::Point> scan_point(double time_ms, std::uint32_t address) {
    model_.update_view(view_, from_ms(time_ms), std::chrono::steady_clock::now());
    std::vector<iec104::Point> changes = table_->update_points(true);
    std::erase_if(changes, [&](const iec104::Point& point) { return point.address != address; });
    return changes;
  }

  /// Returns texts such as "+10" and "-20", followed by "?" if the point is stale.
  std::vector<std::string> scan_alarm(double time_ms) {
    std::vector<std::string> texts;
    for (const iec104::Point& point : scan_point(time_ms, kDeathAddress)) {
      texts.push_back(fmt::format("{}{}{}", std::get<bool>(point.value) ? '+' : '-',
                                  point.unix_ms - std::llround(get_unix_ms(plant_, plant_.timing.first_cycle, 0)),
                                  point.is_stale ? "?" : ""));
    }
    return texts;
  }

  std::size_t count_voltage_changes(float voltage_pu) {
    view_.units[0].summary.status->measurement.voltage_pu = voltage_pu;
    return scan_point(0, kVoltageAddress).size();
  }

  PlantConfig plant_ = parse_scenario("duration_ms = 1\nplant.unit_count = 1").plant;
  PlantModel model_{plant_, plant_.layout.get_node(NodeRole::kGateway, kNoUnit, 0)};
  PlantView view_ = model_.get_view();
  std::optional<PointTable> table_;
};

TEST_F(PointTableTest, SendsEveryTransitionWithinAScan) {
  add_changes(1, {10, 20, 30, 40, 50});
  add_changes(2, {11, 21, 31, 41, 51});
  EXPECT_THAT(scan_alarm(100), ElementsAre("+10", "-21", "+30", "-41", "+50"));
  add_changes(1, {110, 120}, false);
  add_changes(2, {111, 121}, false);
  EXPECT_THAT(scan_alarm(200), ElementsAre("-111", "+120"));
  EXPECT_THAT(scan_alarm(1000), IsEmpty());
}

TEST_F(PointTableTest, AlarmStaysActiveWhileItsObserversChange) {
  add_changes(1, {10, 30});
  add_changes(2, {20});
  EXPECT_THAT(scan_alarm(100), ElementsAre("+10"));
  EXPECT_THAT(scan_alarm(200), IsEmpty());
  add_changes(2, {210}, false);
  EXPECT_THAT(scan_alarm(300), ElementsAre("-210"));
}

TEST_F(PointTableTest, LateEntriesAreSentOnlyIfTheirOccurrenceIsNew) {
  add_changes(1, {30, 40});
  EXPECT_THAT(scan_alarm(100), ElementsAre("+30", "-40"));
  add_changes(2, {10, 20, 31, 41});
  EXPECT_THAT(scan_alarm(2000), ElementsAre("+10", "-20"));
  add_changes(1, {2010});
  EXPECT_THAT(scan_alarm(2100), ElementsAre("+2010"));
  add_changes(3, {11, 21, 50, 60});
  EXPECT_THAT(scan_alarm(2200), ElementsAre("+50", "-60", "+2010"));
}

TEST_F(PointTableTest, LogAndStateCanArriveInEitherOrder) {
  add_log_entry(1, 90, true);
  EXPECT_THAT(scan_alarm(100), IsEmpty());
  set_state(1, 90, true);
  EXPECT_THAT(scan_alarm(200), ElementsAre("+90"));
  add_log_entry(1, 290, false);
  EXPECT_THAT(scan_alarm(300), ElementsAre("-290"));
  set_state(1, 390, true);
  EXPECT_THAT(scan_alarm(400), ElementsAre("+390"));
  add_log_entry(1, 390, true);
  EXPECT_THAT(scan_alarm(500), IsEmpty());
}

TEST_F(PointTableTest, RestartOfTheObserverEndsItsAlarm) {
  add_changes(1, {10});
  EXPECT_THAT(scan_alarm(100), ElementsAre("+10"));
  set_state(1, 0, false);
  EXPECT_THAT(scan_alarm(200), ElementsAre("-200"));
  add_log_entry(1, 210, true);
  EXPECT_THAT(scan_alarm(300), IsEmpty());
  EXPECT_THAT(scan_alarm(700), ElementsAre("+210", "-210"));
}

TEST_F(PointTableTest, HistoryBeforeTheFirstCurrentViewIsNotSent) {
  model_.update_view(view_, 0, {});
  table_.emplace(model_, true);
  add_changes(1, {10, 20, 30});
  EXPECT_THAT(scan_alarm(1000), ElementsAre("+30"));
  add_changes(2, {1, 2});
  EXPECT_THAT(scan_alarm(1100), IsEmpty());

  table_.emplace(model_, false);
  add_changes(1, {1110, 1120, 1130}, false);
  EXPECT_THAT(scan_alarm(2000), ElementsAre("-2000"));
}

TEST_F(PointTableTest, AlarmIsStaleWhileAnyPossibleObserverIsNotHeard) {
  for (const NodeRole role : {NodeRole::kBridge, NodeRole::kArchive}) {
    NodeView& node = view_.nodes[plant_.layout.get_node(role, 0, 0)];
    node.age_cycles = 1000;
    EXPECT_THAT(scan_alarm(100), ElementsAre("-100?"));
    node.age_cycles = 0;
    EXPECT_THAT(scan_alarm(100), ElementsAre("-100"));
  }
}

TEST_F(PointTableTest, InterrogatedValueIsAlsoKeptWithinOneDeadband) {
  EXPECT_EQ(count_voltage_changes(1.0F), 1);
  EXPECT_EQ(count_voltage_changes(1.0009F), 0);
  std::ignore = table_->interrogate_points();
  EXPECT_EQ(count_voltage_changes(1.0F), 0);
  EXPECT_EQ(count_voltage_changes(0.9995F), 1);
  EXPECT_EQ(count_voltage_changes(0.9990F), 0);
}

}  // namespace
}  // namespace peerex
