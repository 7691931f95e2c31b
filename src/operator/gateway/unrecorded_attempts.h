#pragma once

#include <filesystem>
#include <map>

#include "core/setpoint.h"
#include "operator/gateway/coroutine_mutex.h"
#include "operator/gateway/serving_gateway.h"

namespace peerex {

/// An attempt that a front end has read late, or while its gateway ran no step, as after the loss of the simulator's
/// host.
struct UnrecordedAttempt {
  UnitId unit = 0;
  ControlMode mode = ControlMode::kVoltage;
  double value_pu = 0;
  std::string request_id;
  /// Each setpoint that was requested after the attempt has a higher version.
  std::uint64_t known_version = 0;
};

/// Keeps such attempts in a file, which outlasts the run, until a step has entered them in the request id log. A
/// retry can reach either gateway, so each also reads the other's file.
class UnrecordedAttempts {
 public:
  static constexpr std::size_t kCapacity = 4096;

  /// Loads the attempts of `gateway` and of its peer for the units of `layout`. A damaged or unreadable file gives a
  /// diagnostic. `write_counts` outlives this object.
  UnrecordedAttempts(const std::filesystem::path& directory, const Layout& layout, NodeId gateway,
                     AttemptWriteCounts& write_counts);

  /// Returns false if kCapacity is reached, or if an earlier attempt has the same id; that keeps the lower version.
  bool add_attempt(const UnrecordedAttempt& attempt);
  void remove_attempt(UnitId unit, const std::string& request_id);
  [[nodiscard]] bool has_own_attempt(UnitId unit, const std::string& request_id) const {
    return attempts_.contains({unit, request_id});
  }
  /// Returns false only if find_attempt() would find nothing.
  [[nodiscard]] bool may_have_attempt(UnitId unit, const std::string& request_id) const;
  /// Returns the attempt of either gateway. It waits only if the peer's file has changed.
  [[nodiscard]] boost::asio::awaitable<std::optional<UnrecordedAttempt>> find_attempt(UnitId unit,
                                                                                      std::string request_id);
  /// Returns those of this gateway.
  [[nodiscard]] std::vector<UnrecordedAttempt> list_attempts() const;
  /// Returns when the earlier changes are durable. A failed write gives a diagnostic, and the next call repeats it.
  [[nodiscard]] boost::asio::awaitable<void> write_changes();

 private:
  using Table = std::map<std::pair<UnitId, std::string>, UnrecordedAttempt>;

  /// Returns nullopt if the file exists and cannot be read. It uses no member that changes.
  [[nodiscard]] std::optional<Table> read_attempts(const std::filesystem::path& path) const;

  int unit_count_;
  std::filesystem::path path_;
  /// Empty without a peer.
  std::filesystem::path peer_path_;
  std::atomic<std::uint64_t>& write_count_;
  const std::atomic<std::uint64_t>& peer_write_count_;
  Table attempts_;
  /// Until the file has been read, it must not be replaced.
  bool is_file_read_ = false;
  bool has_changes_ = false;
  CoroutineMutex write_mutex_;
  /// The peer's write count before peer_attempts_ was read.
  std::uint64_t read_write_count_;
  Table peer_attempts_;
  CoroutineMutex read_mutex_;
};

}  // namespace peerex
