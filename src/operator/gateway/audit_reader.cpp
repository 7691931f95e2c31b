#include "operator/gateway/audit_reader.h"

#include <fmt/core.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>

#include "operator/audit/audit_progress.h"
#include "operator/gateway/worker_thread.h"

namespace peerex {
namespace {

constexpr std::chrono::seconds kTimeout{3};
constexpr std::chrono::milliseconds kPollInterval{1};
/// The deadline can have passed in a pause of this process.
constexpr int kMinPollCount = 20;
constexpr std::chrono::milliseconds kFollowInterval{100};

/// Returns false at `deadline`, which it sets unless an earlier wait has.
Awaitable<bool> wait_for_condition(std::function<bool()> is_met, std::optional<WallTime>& deadline) {
  for (int poll_count = 0; !is_met(); ++poll_count) {
    const WallTime now = std::chrono::steady_clock::now();
    if (!deadline) deadline = now + kTimeout;
    if (now > *deadline && poll_count >= kMinPollCount) co_return false;
    co_await sleep_for(kPollInterval);
  }
  deadline.reset();
  co_return true;
}

}  // namespace

Awaitable<bool> AuditReader::update_state() {
  const AuditProgress& progress = get_audit_progress();
  const auto executor = co_await boost::asio::this_coro::executor;
  const std::uint64_t min_written_count = is_replicated_ ? progress.change_append_count.load() : 0;
  std::optional<std::uint64_t> min_revision;
  bool has_started_read = false;
  const std::function<bool()> is_finished = [&] {
    if (progress.written_count < min_written_count) return false;
    if (!min_revision) min_revision = progress.state_revision;
    if (revision_ >= min_revision) return true;
    if (is_reading_) return false;
    if (std::exchange(has_started_read, true)) return true;
    is_reading_ = true;
    boost::asio::co_spawn(executor, read_state(), boost::asio::detached);
    return false;
  };
  const bool has_finished = co_await wait_for_condition(is_finished, state_deadline_);
  if (!has_finished) co_return false;
  co_return revision_ >= min_revision;
}

Awaitable<void> AuditReader::follow_state() {
  while (true) {
    co_await sleep_for(kFollowInterval);
    std::ignore = co_await update_state();
  }
}

Awaitable<bool> AuditReader::wait_for_entries() {
  const std::uint64_t append_count = get_audit_progress().append_count;
  return wait_for_condition([append_count] { return get_audit_progress().written_count >= append_count; },
                            entry_deadline_);
}

std::string AuditReader::describe_failure() const {
  if (!read_error_.empty()) return read_error_;
  return fmt::format("the disk of the audit log has not answered within {} s", kTimeout.count());
}

Awaitable<void> AuditReader::read_state() {
  const std::uint64_t revision = get_audit_progress().state_revision;
  std::shared_ptr<AuditState> state;
  const std::function<void()> task = [&, previous = state_] {
    // The writer may have repaired what an earlier read skipped.
    state = std::make_shared<AuditState>(previous->get_damaged_count() > 0 ? AuditState() : *previous);
    state->read_changes(directory_);
  };
  try {
    co_await run_in_worker_thread(task);
    state_ = std::move(state);
    revision_ = revision;
    read_error_.clear();
  } catch (const std::exception& error) {
    read_error_ = error.what();
  }
  is_reading_ = false;
}

}  // namespace peerex
