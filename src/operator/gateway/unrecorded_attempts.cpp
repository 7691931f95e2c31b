#include "operator/gateway/unrecorded_attempts.h"

#include <nlohmann/json.hpp>

#include "core/diagnostic.h"
#include "core/file.h"
#include "nodes/common/alarm_messages.h"
#include "operator/gateway/worker_thread.h"

namespace peerex {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UnrecordedAttempt, unit, mode, value_pu, request_id, known_version)

UnrecordedAttempts::UnrecordedAttempts(const std::filesystem::path& directory, const Layout& layout, NodeId gateway,
                                       AttemptWriteCounts& write_counts)
    : unit_count_(layout.unit_count),
      path_(directory / (layout.get_node_name(gateway) + "_attempts.json")),
      write_count_(write_counts.at(layout.get_role_index(gateway))),
      peer_write_count_(write_counts.at(1 - layout.get_role_index(gateway))),
      read_write_count_(peer_write_count_) {
  if (const NodeId peer = get_peer_gateway(layout, gateway); peer != gateway) {
    peer_path_ = directory / (layout.get_node_name(peer) + "_attempts.json");
    peer_attempts_ = read_attempts(peer_path_).value_or(Table());
  }
  std::optional<Table> attempts = read_attempts(path_);
  is_file_read_ = attempts.has_value();
  attempts_ = std::move(attempts).value_or(Table());
}

std::optional<UnrecordedAttempts::Table> UnrecordedAttempts::read_attempts(const std::filesystem::path& path) const {
  Table attempts;
  try {
    if (!exists(path)) return attempts;
    for (const auto& attempt : nlohmann::json::parse(read_file(path)).get<std::vector<UnrecordedAttempt>>()) {
      if (attempt.unit < unit_count_) attempts.try_emplace({attempt.unit, attempt.request_id}, attempt);
    }
  } catch (const nlohmann::json::exception& error) {
    print_diagnostic("peerex: cannot read {}: {}\n", path.string(), error.what());
  } catch (const std::runtime_error& error) {
    print_diagnostic("peerex: cannot read {}: {}\n", path.string(), error.what());
    return std::nullopt;
  }
  return attempts;
}

bool UnrecordedAttempts::add_attempt(const UnrecordedAttempt& attempt) {
  const auto earlier = attempts_.find({attempt.unit, attempt.request_id});
  if (earlier != attempts_.end() && attempt.known_version < earlier->second.known_version) {
    earlier->second.known_version = attempt.known_version;
    has_changes_ = true;
  }
  const bool is_added =
      attempts_.size() < kCapacity && attempts_.try_emplace({attempt.unit, attempt.request_id}, attempt).second;
  has_changes_ |= is_added;
  return is_added;
}

void UnrecordedAttempts::remove_attempt(UnitId unit, const std::string& request_id) {
  has_changes_ |= attempts_.erase({unit, request_id}) != 0;
}

bool UnrecordedAttempts::may_have_attempt(UnitId unit, const std::string& request_id) const {
  return has_own_attempt(unit, request_id) || peer_attempts_.contains({unit, request_id}) ||
         read_write_count_ != peer_write_count_;
}

Awaitable<std::optional<UnrecordedAttempt>> UnrecordedAttempts::find_attempt(UnitId unit, std::string request_id) {
  if (const std::uint64_t min_count = peer_write_count_; read_write_count_ < min_count) {
    const std::shared_ptr<void> lock = co_await read_mutex_.acquire_lock();
    if (read_write_count_ < min_count) {
      const std::uint64_t count = peer_write_count_;
      std::optional<Table> attempts;
      const std::function<void()> task = [&] { attempts = read_attempts(peer_path_); };
      co_await run_in_worker_thread(task);
      if (attempts) {
        peer_attempts_ = std::move(*attempts);
        read_write_count_ = count;
      }
    }
  }
  for (const Table* const table : {&attempts_, &peer_attempts_}) {
    if (const auto found = table->find({unit, request_id}); found != table->end()) co_return found->second;
  }
  co_return std::nullopt;
}

std::vector<UnrecordedAttempt> UnrecordedAttempts::list_attempts() const {
  std::vector<UnrecordedAttempt> attempts;
  attempts.reserve(attempts_.size());
  for (const auto& [key, attempt] : attempts_) attempts.push_back(attempt);
  return attempts;
}

Awaitable<void> UnrecordedAttempts::write_changes() {
  const std::shared_ptr<void> lock = co_await write_mutex_.acquire_lock();
  if (has_changes_ && !is_file_read_) {
    std::optional<Table> attempts;
    const std::function<void()> task = [&] { attempts = read_attempts(path_); };
    co_await run_in_worker_thread(task);
    if (!attempts) co_return;
    attempts_.merge(*attempts);
    is_file_read_ = true;
  }
  if (!std::exchange(has_changes_, false)) co_return;
  const std::string content = nlohmann::json(list_attempts()).dump();
  const std::function<void()> task = [&] { replace_file_durably(path_, content); };
  try {
    co_await run_in_worker_thread(task);
    ++write_count_;
  } catch (const std::system_error& error) {
    has_changes_ = true;
    print_diagnostic("peerex: cannot write {}: {}\n", path_.string(), error.what());
  }
}

}  // namespace peerex
