#include "operator/audit/audit_log.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <random>
#include <ranges>

#include "core/error.h"
#include "core/state_archive.h"
#include "core/temporary_directory.h"
#include "operator/audit/audit_query.h"
#include "operator/audit/users.h"
#include "operator/plant/token.h"
#include "operator/service/audit_service.h"

namespace peerex {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;

class AuditLogTest : public testing::Test {
 protected:
  /// About four lines in a segment.
  static constexpr AuditLogLimits kLimits{200, 4};

  static std::uint64_t append_setpoint(AuditLog& log, const char* result = "unknown", json entry = json::object()) {
    entry.update({{"unix_ms", 1'700'000'000'123}, {"action", "setpoint"}, {"result", result}});
    const std::uint64_t id = log.append_entry(entry);
    std::ignore = log.sync_lines();
    return id;
  }

  static void add_user(AuditLog& log, const char* name) {
    change_user(log, {{"name", name}, {"role", "operator"}, {"token_hash", hash_token(name)}}, json::object());
    std::ignore = log.sync_lines();
  }

  static void remove_user(AuditLog& log, const char* name) {
    change_user(log, {{"name", name}}, json::object());
    std::ignore = log.sync_lines();
  }

  [[nodiscard]] json read_page(const AuditFilter& filter = {}, std::size_t limit = 1000) const {
    return json::parse(format_audit_page(directory_, filter, limit, summaries_));
  }

  [[nodiscard]] std::vector<json> list_values(const char* column, const AuditFilter& filter = {}) const {
    std::vector<json> values;
    for (const json page = read_page(filter); const json& entry : page["entries"]) values.push_back(entry[column]);
    return values;
  }

  [[nodiscard]] bool has_user(const char* name) const {
    return find_user(AuditLog(directory_).get_state(), name).has_value();
  }

  mutable std::map<std::uint64_t, AuditSegmentSummary> summaries_;
  TemporaryDirectory root_;
  PlantDirectory directory_{root_.get_path()};
};

TEST_F(AuditLogTest, RemovalOutlastsTheLossOfTheEndOfTheLog) {
  const std::filesystem::path path = get_audit_segment_path(directory_, 1);
  std::optional<AuditLog> log(std::in_place, directory_);
  for (const char* name : {"ann", "bob"}) add_user(*log, name);
  const std::size_t size = read_file(path).find_last_of('\n') + 1;
  remove_user(*log, "ann");
  log.reset();
  resize_file(path, size);
  EXPECT_EQ(log.emplace(directory_).sync_lines(), "");
  AuditState state;
  state.read_changes(directory_);
  EXPECT_FALSE(find_user(state, "ann"));
  EXPECT_TRUE(find_user(state, "bob"));
}

TEST_F(AuditLogTest, JoinsEachResultWithItsAttemptAcrossSegments) {
  AuditLog log(directory_, {200, 100});
  for (int id = 1; id <= 20; ++id) {
    EXPECT_EQ(append_setpoint(log), id);
    if (id > 1) append_setpoint(log, "acknowledged", {{"id", id - 1}});
  }
  ASSERT_GT(log.get_segment_number(), 5);
  EXPECT_THAT(list_values("id", {{{"result", "unknown"}}}), ElementsAre(20));
  for (std::uint64_t id = 3; id <= 20; ++id) {
    const json page = read_page({.before_id = id}, 2);
    ASSERT_EQ(page["entries"].size(), 2);
    EXPECT_EQ(page["entries"][1]["id"], id - 2);
    EXPECT_EQ(page["entries"][0]["result"], "acknowledged");
    EXPECT_EQ(page["has_more"], id > 3);
  }
}

TEST_F(AuditLogTest, SummariesHideNoEntryOfAGrowingLog) {
  AuditLog log(directory_, {200, 100});
  std::vector<json> expected_ids;
  for (int id = 1; id <= 40; ++id) {
    append_setpoint(log);
    if (id > 1) append_setpoint(log, id % 7 == 0 ? "refused" : "acknowledged", {{"id", id - 1}});
    if (id % 7 == 0) expected_ids.insert(expected_ids.begin(), id - 1);
    EXPECT_EQ(list_values("id", {{{"result", "refused"}}}), expected_ids);
    EXPECT_EQ(list_values("id", {.from_unix_ms = 1'700'000'000'123, .to_unix_ms = 1'700'000'000'123}).size(), id);
  }
  EXPECT_EQ(summaries_.size(), log.get_segment_number() - 2);
}

TEST_F(AuditLogTest, KeepsUsersWhoseEntriesAreDeleted) {
  AuditLog log(directory_, kLimits);
  AuditState follower;
  add_user(log, "ann");
  add_user(log, "bob");
  follower.read_changes(directory_);
  remove_user(log, "bob");
  for (int index = 0; index < 100; ++index) append_setpoint(log);
  EXPECT_EQ(list_audit_segments(directory_).size(), kLimits.segment_count);
  EXPECT_EQ(read_page()["first_id"], list_values("id").back());
  EXPECT_GT(read_page()["first_id"], 3);
  follower.read_changes(directory_);
  EXPECT_TRUE(has_user("ann") && find_user(follower, "ann"));
  EXPECT_FALSE(has_user("bob") || find_user(follower, "bob"));
}

TEST_F(AuditLogTest, ContinuesAfterAWriteThatWasInterruptedAtAnyByte) {
  std::optional<AuditLog> log(directory_);
  append_setpoint(*log, "acknowledged");
  const std::size_t intact_size = read_audit_segment(directory_, 1).size();
  append_setpoint(*log, "acknowledged", {{"reason", std::string(100, 'x')}});
  log.reset();
  const std::string text = read_audit_segment(directory_, 1);
  for (std::size_t size = 0; size < text.size(); ++size) {
    std::filesystem::remove(get_audit_segment_path(directory_, 1));
    write_all(open_file(get_audit_segment_path(directory_, 1), O_WRONLY | O_CREAT),
              std::as_bytes(std::span(text).first(size)));
    AuditLog reopened(directory_);
    EXPECT_EQ(append_setpoint(reopened), size < intact_size ? 1 : 2);
    EXPECT_EQ(list_values("id").size(), size < intact_size ? 1 : 2);
    EXPECT_EQ(read_page()["damaged_count"], 0);
  }
}

TEST_F(AuditLogTest, OneDamagedLineRestoresNoTokenAndIsCounted) {
  std::optional<AuditLog> log(directory_);
  add_user(*log, "ann");
  add_user(*log, "bob");
  remove_user(*log, "bob");
  log.reset();
  const std::string text = read_audit_segment(directory_, 1);
  for (std::size_t offset = 0; offset < text.size(); offset = text.find('\n', offset) + 1) {
    write_at(open_file(get_audit_segment_path(directory_, 1), O_WRONLY), 0,
             std::as_bytes(std::span<const char>(std::string(text).replace(offset + 12, 1, "#"))));
    EXPECT_TRUE(has_user("ann"));
    EXPECT_FALSE(has_user("bob"));
    EXPECT_EQ(read_page()["damaged_count"], 1);
    EXPECT_THAT(list_values("id"), ElementsAre(3, 2, 1));
  }
}

TEST_F(AuditLogTest, LoadingACheckpointRemovesLaterLinesAndChangesNoSharedFile) {
  std::optional<AuditLog> log(std::in_place, directory_, AuditLogLimits{200, 100});
  add_user(*log, "ann");
  append_setpoint(*log);
  const StateBytes bytes = save_state_bytes(*log);
  const std::filesystem::path link = root_.get_path() / "link";
  create_hard_link(get_audit_segment_path(directory_, log->get_segment_number()), link);
  add_user(*log, "bob");
  for (int index = 0; index < 20; ++index) append_setpoint(*log);
  log.reset();
  const std::string shared_text = read_file(link);

  AuditLog restored(directory_);
  load_state_bytes(bytes, restored);
  append_setpoint(restored, "refused");
  EXPECT_THAT(list_values("result"), ElementsAre("refused", "unknown", "applied"));
  EXPECT_TRUE(has_user("ann"));
  EXPECT_FALSE(has_user("bob"));
  EXPECT_EQ(read_file(link), shared_text);
}

TEST_F(AuditLogTest, FullBufferOmitsRefusalsAndThenHasNoRoomButLosesNoChange) {
  create_directories(directory_.get_state_directory());
  AuditLog log(directory_, {2000, 100});
  // No directory can be created through a dangling link.
  create_symlink(root_.get_path() / "absent", directory_.get_audit_directory());
  for (int index = 0; index < 300; ++index) append_setpoint(log, "refused");
  std::vector<json> ids;
  while (log.has_room() && ids.size() < 300) ids.insert(ids.begin(), append_setpoint(log));
  EXPECT_THAT(ids.size(), testing::AllOf(testing::Gt(10), testing::Lt(100)));
  for (const json& id : std::views::reverse(ids)) append_setpoint(log, "acknowledged", {{"id", id}});
  add_user(log, "ann");
  EXPECT_FALSE(log.get_write_error().empty());
  remove(directory_.get_audit_directory());
  EXPECT_EQ(log.sync_lines(), "");
  EXPECT_TRUE(has_user("ann") && log.has_room());
  EXPECT_EQ(list_values("id", {{{"action", "setpoint"}, {"result", "acknowledged"}}}), ids);
  EXPECT_LT(list_values("id", {{{"result", "refused"}}}).size(), 100);
}

TEST_F(AuditLogTest, RefusalsDisplaceNoChange) {
  constexpr AuditLogLimits kLargerLimits{1000, 4};
  for (const unsigned seed : {1, 2, 3, 4}) {
    remove_all(directory_.get_audit_directory());
    summaries_.clear();
    std::mt19937 random(seed);
    std::optional<AuditLog> log(std::in_place, directory_, kLargerLimits);
    std::vector<json> expected_ids;
    // Their lines fill less than three segments.
    while (expected_ids.size() < 20) {
      const bool is_change = random() % 3 != 0;
      const std::uint64_t id = append_setpoint(*log);
      for (auto count = random() % 4; count > 0; --count) append_setpoint(*log, "refused");
      append_setpoint(*log, is_change ? "acknowledged" : "refused", {{"id", id}});
      if (is_change) expected_ids.insert(expected_ids.begin(), id);
      for (auto count = random() % 4 == 0 ? 80 : 0; count > 0; --count) append_setpoint(*log, "refused");
      if (random() % 4 == 0) log.emplace(directory_, kLargerLimits);
      ASSERT_EQ(list_values("id", {{{"result", "acknowledged"}}}), expected_ids);
      ASSERT_THAT(list_values("id", {{{"result", "unknown"}}}), ElementsAre());
    }
    EXPECT_GT(log->get_segment_number(), 15);
    EXPECT_LE(list_audit_segments(directory_).size(), 10);
    std::string rows;
    for (std::uint64_t last_id = 0; const std::uint64_t number : list_audit_segments(directory_))
      rows += format_audit_csv_rows(directory_, {}, number, last_id);
    EXPECT_EQ(std::ranges::count(rows, '\n'), list_values("id").size());
  }
}

TEST_F(AuditLogTest, CompletesCopiesThatAKillHasInterrupted) {
  constexpr AuditLogLimits kLargerLimits{1000, 2};
  std::optional<AuditLog> log(std::in_place, directory_, kLargerLimits);
  for (int index = 0; index < 3; ++index) append_setpoint(*log, "acknowledged");
  while (log->get_segment_number() == 1) append_setpoint(*log, "refused");
  log.reset();
  resize_file(get_audit_segment_path(directory_, 2), read_audit_segment(directory_, 2).find('\n') + 80);
  log.emplace(directory_, kLargerLimits);
  while (log->get_segment_number() < 5) append_setpoint(*log, "refused");
  EXPECT_THAT(list_audit_segments(directory_), ElementsAre(4, 5));
  EXPECT_THAT(list_values("id", {{{"result", "acknowledged"}}}), ElementsAre(3, 2, 1));
}

TEST_F(AuditLogTest, KeepsTheChangesOfSegmentsWhoseHeadersHaveNoRetention) {
  create_directories(directory_.get_audit_directory());
  for (int number = 1; number <= 3; ++number) {
    replace_file(get_audit_segment_path(directory_, number),
                 format_audit_line({{"id", number - 1}}, {{"format_version", 1}}) +
                     format_audit_line({{"id", number}, {"result", "applied"}}, nullptr));
  }
  AuditLog log(directory_, kLimits);
  while (log.get_segment_number() < 20) append_setpoint(log, "refused");
  EXPECT_THAT(list_values("id", {{{"result", "applied"}}}), ElementsAre(3, 2, 1));
}

TEST_F(AuditLogTest, LateTimeoutDoesNotReplaceAnAcknowledgement) {
  AuditLog log(directory_);
  AuditService service(log, 1);
  service.add_report({{"key", "a"}, {"action", "setpoint"}});
  service.add_report({{"key", "a"}, {"action", "setpoint"}, {"result", "acknowledged"}});
  service.add_gateway_result({{"key", "a"}, {"action", "setpoint"}, {"result", "unknown"}}, false);
  log.write_lines();
  EXPECT_THAT(list_values("result"), ElementsAre("acknowledged"));
}

TEST_F(AuditLogTest, ResultOfAPausedGatewayJoinsItsAttemptAfterManyOtherEntries) {
  AuditLog log(directory_);
  AuditService service(log, 1);
  json report{{"key", "paused"}, {"action", "setpoint"}};
  service.add_report(report);
  for (int index = 0; index < 5000; ++index) {
    json other{{"key", std::to_string(index)}, {"action", "setpoint"}};
    service.add_report(other);
    other["result"] = "acknowledged";
    service.add_gateway_result(other, false);
  }
  report["result"] = "refused";
  service.add_gateway_result(report, false);
  log.write_lines();
  EXPECT_THAT(list_values("id", {{{"result", "refused"}}}), ElementsAre(1));
}

TEST_F(AuditLogTest, CsvKeepsTextAsTextAndNumbersAsNumbers) {
  AuditLog log(directory_);
  append_setpoint(log, "refused",
                  {{"request_id", "=1+1"}, {"reason", "a\t\"b\"\n"}, {"new_value", -0.5}, {"target", "-u"}});
  std::uint64_t last_id = 0;
  EXPECT_EQ(format_audit_csv_rows(directory_, {}, 1, last_id),
            "2023-11-14T22:13:20.123Z,1,1700000000123,,,,,,setpoint,'-u,,,,-0.5,refused,\"a\t\"\"b\"\"\n\",'=1+1,\n");
}

TEST_F(AuditLogTest, RefusesALaterFormatVersion) {
  create_directories(directory_.get_audit_directory());
  replace_file(get_audit_segment_path(directory_, 1), format_audit_line({{"id", 0}}, {{"format_version", 2}}));
  EXPECT_THAT([&] { AuditLog log(directory_); },
              testing::ThrowsMessage<InputError>(HasSubstr("format_version 1, got 2")));
}

TEST_F(AuditLogTest, OldValueIsThePreviousAcknowledgedSetpointWhateverTheGatewayKnew) {
  AuditLog log(directory_);
  AuditService service(log, 1);
  const auto add_report = [&](const char* key, double value_pu, std::optional<int> version) {
    json report{{"key", key},       {"unit", 0},        {"action", "setpoint"},  {"old_mode", "voltage"},
                {"old_value", 1.0}, {"old_version", 0}, {"new_mode", "voltage"}, {"new_value", value_pu}};
    if (version) report.update({{"result", "acknowledged"}, {"version", *version}});
    service.add_report(report);
    log.write_lines();
  };
  add_report("first", 1.01, std::nullopt);
  add_report("concurrent", 1.02, std::nullopt);
  add_report("first", 1.01, 10);
  add_report("concurrent", 1.02, 20);
  add_report("concurrent", 1.02, std::nullopt);
  add_report("later", 1.03, std::nullopt);
  EXPECT_THAT(list_values("old_value"), ElementsAre(1.02, 1.01, 1.0));
  EXPECT_THAT(list_values("result"), ElementsAre("unknown", "acknowledged", "acknowledged"));
}

}  // namespace
}  // namespace peerex
