#include <fcntl.h>
#include <gmock/gmock.h>

#include "core/temporary_directory.h"
#include "operator/audit/audit_log.h"
#include "operator/audit/audit_query.h"
#include "operator/audit/users.h"
#include "operator/plant/token.h"

namespace peerex {
namespace {

using nlohmann::json;

class AuditDamageTest : public testing::Test {
 protected:
  static constexpr std::size_t kSectorBytes = 512;
  static constexpr std::size_t kBlockBytes = 4096;

  void append_entries(int count) {
    for (int index = 0; index < count; ++index) log_->append_entry({{"action", "fault"}, {"result", "applied"}});
  }

  void add_user(const char* name) {
    change_user(*log_, {{"name", name}, {"role", "operator"}, {"token_hash", hash_token(name)}}, json::object());
  }

  /// Returns the log, in which ann is a user and bob has been one.
  std::string write_log(int entry_count) {
    add_user("ann");
    add_user("bob");
    append_entries(entry_count);
    change_user(*log_, {{"name", "bob"}}, json::object());
    append_entries(entry_count);
    return close_log();
  }

  /// As write_log(), with two adjacent lines for each change.
  std::string write_log_of_release_0_4_0(int entry_count) {
    const auto change_user = [&](const char* name, const json& user) {
      json entry{{"action", "user_change"}};
      const json patch{{"users", {{name, user}}}};
      entry["id"] = log_->append_entry(entry, patch);
      log_->append_entry(entry, patch);
    };
    for (const char* name : {"ann", "bob"}) change_user(name, {{"role", "operator"}, {"token_hash", hash_token(name)}});
    append_entries(entry_count);
    change_user("bob", nullptr);
    append_entries(entry_count);
    return close_log();
  }

  /// Returns the first segment. An open log would repair the damage.
  std::string close_log() {
    EXPECT_EQ(log_->sync_lines(), "");
    log_.reset();
    return read_segment(1);
  }

  std::string read_segment(std::uint64_t number) { return read_audit_segment(directory_, number); }

  void write_segment(std::string_view text, std::uint64_t number = 1) {
    write_at(open_file(get_audit_segment_path(directory_, number), O_WRONLY), 0, std::as_bytes(std::span(text)));
  }

  [[nodiscard]] std::vector<std::string> list_valid_tokens() const {
    AuditState state;
    state.read_changes(directory_);
    std::vector<std::string> tokens{"ann", "bob"};
    std::erase_if(tokens, [&](const std::string& token) { return !find_user(state, token); });
    return tokens;
  }

  /// Pages through the log.
  [[nodiscard]] std::vector<std::uint64_t> list_ids(std::size_t page_size = 1000) const {
    std::vector<std::uint64_t> ids;
    std::map<std::uint64_t, AuditSegmentSummary> summaries;
    for (bool has_more = true; has_more;) {
      const AuditFilter filter{.before_id = ids.empty() ? UINT64_MAX : ids.back()};
      const json page = json::parse(format_audit_page(directory_, filter, page_size, summaries));
      for (const json& entry : page["entries"]) ids.push_back(entry["id"]);
      has_more = page["has_more"];
    }
    return ids;
  }

  void expect_that_each_damaged_byte_costs_one_entry_at_most(const std::string& text) {
    const std::size_t entry_count = list_ids().size();
    for (std::size_t offset = 0; offset < text.size(); ++offset) {
      if (text.substr(offset, 3) == "   " && offset % kSectorBytes != 0) continue;
      for (const char byte : {static_cast<char>(text[offset] ^ 1), '\0', '\n', '\t', '\xff'}) {
        write_segment(std::string(text).replace(offset, 1, 1, byte));
        ASSERT_THAT(list_valid_tokens(), testing::ElementsAre("ann")) << offset << ": " << int{byte};
        ASSERT_GE(list_ids().size(), entry_count - (text[offset] == '\n' ? 0 : 1)) << offset << ": " << int{byte};
      }
    }
  }

  TemporaryDirectory root_;
  PlantDirectory directory_{root_.get_path()};
  std::optional<AuditLog> log_{directory_};
};

TEST_F(AuditDamageTest, NoDamagedByteChangesTheUsers) {
  expect_that_each_damaged_byte_costs_one_entry_at_most(write_log(1));
}

TEST_F(AuditDamageTest, NoDamagedByteChangesTheUsersOfRelease040) {
  expect_that_each_damaged_byte_costs_one_entry_at_most(write_log_of_release_0_4_0(1));
}

TEST_F(AuditDamageTest, NoZeroedBlockAfterTheAdditionsChangesTheUsers) {
  const std::string text = write_log(100);
  for (std::size_t offset = text.find("fault"); offset < text.size(); offset += 37) {
    const std::size_t size = std::min(kBlockBytes, text.size() - offset);
    write_segment(std::string(text).replace(offset, size, size, '\0'));
    ASSERT_THAT(list_valid_tokens(), testing::ElementsAre("ann")) << offset;
  }
}

TEST_F(AuditDamageTest, NoZeroedRangeRestoresAToken) {
  for (const bool is_padded : {false, true}) {
    remove_all(directory_.get_audit_directory());
    log_.emplace(directory_);
    const std::string text = is_padded ? write_log(3) : write_log_of_release_0_4_0(3);
    for (std::size_t offset = 0; offset < text.size(); offset += 7) {
      for (const std::size_t max_size : {kSectorBytes, kBlockBytes, 4 * kBlockBytes}) {
        const std::size_t size = std::min(max_size, text.size() - offset);
        write_segment(std::string(text).replace(offset, size, size, '\0'));
        ASSERT_THAT(list_valid_tokens(), testing::Not(testing::Contains("bob"))) << offset << "+" << size;
      }
    }
  }
}

TEST_F(AuditDamageTest, EntryAfterAZeroedEndRestoresNoToken) {
  const std::string text = write_log_of_release_0_4_0(0);
  const std::size_t offset = text.rfind('\n', text.find("null")) + 1;
  write_segment(text.substr(0, offset) + std::string(text.size() - offset, '\0'));
  for (int start_count = 0; start_count < 2; ++start_count) {
    log_.emplace(directory_);
    append_entries(1);
    close_log();
    ASSERT_THAT(list_valid_tokens(), testing::IsEmpty());
  }
  log_.emplace(directory_);
  add_user("ann");
  close_log();
  EXPECT_THAT(list_valid_tokens(), testing::ElementsAre("ann"));
}

TEST_F(AuditDamageTest, NoDamagedByteOfAHeaderHidesOrRepeatsAnEntry) {
  log_.emplace(directory_, AuditLogLimits{200, 100});
  for (int id = 1; id <= 20; ++id) {
    log_->append_entry({{"action", "setpoint"}, {"result", "unknown"}});
    if (id > 1) log_->append_entry({{"id", id - 1}, {"action", "setpoint"}, {"result", "acknowledged"}});
  }
  close_log();
  const std::vector<std::uint64_t> expected_ids = list_ids(3);
  for (const std::uint64_t number : {2, 3}) {
    const std::string text = read_segment(number);
    for (std::size_t offset = 0; offset <= text.find('\n'); ++offset) {
      write_segment(std::string(text).replace(offset, 1, 1, static_cast<char>(text[offset] ^ 4)), number);
      ASSERT_EQ(list_ids(3), expected_ids) << offset;
    }
    write_segment(text, number);
  }
}

}  // namespace
}  // namespace peerex
