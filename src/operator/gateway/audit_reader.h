#pragma once

#include <boost/asio/awaitable.hpp>
#include <chrono>
#include <memory>
#include <optional>

#include "operator/audit/audit_state.h"

namespace peerex {

/// A gateway's copy of the users and the acknowledgements. It reads the audit log's files only after a change, in a
/// worker thread, so a disk that hangs delays only the requests that need what it lacks. It belongs to one event loop.
class AuditReader {
 public:
  /// `is_replicated`: a change counts once this host has applied it, and not only once its files have it.
  AuditReader(PlantDirectory directory, bool is_replicated)
      : directory_(std::move(directory)), is_replicated_(is_replicated) {}

  /// Makes get_state() current. Returns false if the disk fails, or has delayed that for a few seconds.
  [[nodiscard]] boost::asio::awaitable<bool> update_state();
  /// Keeps the state current between requests, for the time when the disk hangs. It does not return.
  [[nodiscard]] boost::asio::awaitable<void> follow_state();
  /// Waits until the files have every entry so far. Returns false as update_state() does.
  [[nodiscard]] boost::asio::awaitable<bool> wait_for_entries();

  /// Each change gives another object.
  [[nodiscard]] const std::shared_ptr<const AuditState>& get_state() const { return state_; }
  /// Returns the cause of a result of false.
  [[nodiscard]] std::string describe_failure() const;

 private:
  using Deadline = std::optional<std::chrono::steady_clock::time_point>;

  [[nodiscard]] boost::asio::awaitable<void> read_state();

  PlantDirectory directory_;
  bool is_replicated_;
  std::shared_ptr<const AuditState> state_ = std::make_shared<AuditState>();
  /// The AuditProgress::state_revision before the last successful read.
  std::optional<std::uint64_t> revision_;
  bool is_reading_ = false;
  std::string read_error_;
  /// Set from the start of a wait until one succeeds, so that later requests fail at once.
  Deadline state_deadline_;
  Deadline entry_deadline_;
};

}  // namespace peerex
