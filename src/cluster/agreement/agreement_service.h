#pragma once

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <thread>

#include "cluster/agreement/agreement.h"
#include "cluster/link/host_network.h"

namespace peerex {

/// The file in which a host keeps its AcceptorState.
struct AgreementFile {
  std::filesystem::path path;
  /// Names what the hosts agree about. A file with another subject counts as absent.
  std::string subject;

  /// Returns nullopt if the file is absent or damaged, so that the host catches up as with an empty disk.
  /// Throws InputError if a later release wrote it.
  [[nodiscard]] std::optional<AcceptorState> load_state() const;
  /// Returns whether the state may have been stored in another file than the present one, as after a restore from
  /// a backup. A snapshot of the whole file system is not detected. Throws like load_state().
  [[nodiscard]] bool is_copy() const;
  /// Creates the directory. The state is durable on return.
  void store_state(const AcceptorState& state) const;
};

struct AgreementStatus {
  Decision decision;
  bool has_caught_up = false;
  /// See Agreement::find_current_hosts().
  HostSet current_hosts;
};

/// Runs an Agreement among all hosts of the placement, on a thread of its own. Thread-safe. After a failure of the disk
/// it stops voting, and every member function throws that error.
class AgreementService {
 public:
  /// `network` outlives the object. `stored_state` is normally file.load_state(). `before_store`, unless null,
  /// receives each state before it replaces the file, and its exception counts as a failure of the disk.
  AgreementService(HostNetwork& network, HostStreamId stream, const AgreementFile& file,
                   std::optional<AcceptorState> stored_state, AgreementPolicy policy,
                   std::function<void(const AcceptorState&)> before_store = {});

  [[nodiscard]] HostIncarnation get_incarnation() const { return incarnation_; }
  [[nodiscard]] AgreementStatus get_status() const;
  /// Returns the status once the decision is later than `version`, or after `timeout_ns`.
  [[nodiscard]] AgreementStatus wait_for_decision(std::uint64_t version, TimeNs timeout_ns) const;
  /// See Agreement. Waits for this host's disk, but not for other hosts.
  void propose_value(std::uint64_t base_version, std::string value);
  void withdraw_proposal();
  [[nodiscard]] std::map<HostId, std::string> take_diverged_values();

 private:
  void serve_messages(const std::stop_token& stop);
  [[nodiscard]] std::unique_lock<std::mutex> lock_agreement() const;

  HostNetwork& network_;
  HostStreamId stream_;
  HostIncarnation incarnation_;
  /// Guards agreement_ and error_.
  mutable std::mutex mutex_;
  mutable std::condition_variable change_;
  Agreement agreement_;
  std::exception_ptr error_;
  std::jthread thread_;
};

/// Returns a new random incarnation.
[[nodiscard]] HostIncarnation draw_incarnation();

}  // namespace peerex
