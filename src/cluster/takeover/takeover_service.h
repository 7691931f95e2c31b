#pragma once

#include "cluster/agreement/agreement_service.h"
#include "cluster/takeover/discarded_states.h"
#include "cluster/takeover/takeover.h"
#include "cluster/takeover/view_lease.h"

namespace peerex {

/// Runs a Takeover on a thread of its own, with the hosts' register and failure detector. Thread-safe. After a failure
/// of the disk, every member function throws that error.
class TakeoverService {
 public:
  struct Options {
    std::filesystem::path state_path;
    std::vector<HostId> candidates;
    std::int64_t identifier = 0;
    std::function<Cycle()> get_clock_cycle;
    /// Called on the service's thread with each newly agreed state. Before Takeover::is_registered(), it may be another
    /// plant's.
    std::function<void(const ClusterState&, bool is_registered)> on_state;
    /// Receives ViewLease::get_end_ns() on the service's thread.
    std::function<void(TimeNs)> on_lease;
    /// The address that this host's gateways were told to listen on, or 0.
    std::uint32_t listen_address = 0;
    bool has_gateway = true;
    Cycle marked_cycle_limit = 0;
  };

  /// `network` outlives the object.
  TakeoverService(HostNetwork& network, Options options);

  /// Returns function(Takeover&), which must not block.
  template <typename Function>
  auto access_takeover(Function function) {
    const std::scoped_lock lock(mutex_);
    if (error_) std::rethrow_exception(error_);
    return std::invoke(function, takeover_);
  }

  /// Returns false if is_satisfied(Takeover&) is still false after `timeout_ns`.
  bool wait_until(const std::function<bool(Takeover&)>& is_satisfied, TimeNs timeout_ns = 3600 * kSecond);

  /// Ends the view lease of `peer` in a run that this host owns, and returns once it has expired.
  void revoke_lease(HostId peer, std::uint64_t run_number);
  void resume_lease(HostId peer);
  /// Returns Options::listen_address of each peer that has been heard.
  [[nodiscard]] std::map<HostId, std::uint32_t> get_listen_addresses();

 private:
  void run_thread(const std::stop_token& stop);
  void update_takeover(const Decision& decision, const std::vector<ClusterState>& replaced_states, TimeNs now_ns);
  /// Both require mutex_.
  void receive_reports();
  void send_reports(TimeNs now_ns);
  void update_proposal(const std::optional<ClusterState>& proposal, TimeNs now_ns);

  HostNetwork& network_;
  Options options_;
  AgreementFile file_;
  std::optional<AcceptorState> boot_state_;
  DiscardedStates discarded_states_;
  AgreementService agreement_;

  std::mutex mutex_;
  std::condition_variable change_;
  Takeover takeover_;
  ViewLease lease_;
  std::map<HostId, std::uint32_t> listen_addresses_;
  std::exception_ptr error_;

  // Only the thread uses these.
  Decision decision_;
  /// When the proposal for the successor of decision_ was made.
  std::optional<TimeNs> proposal_ns_;
  HostReport sent_report_;
  TimeNs next_report_ns_ = 0;
  /// The last LeaseMessage::run_number of each host, this one included. A change is answered at once.
  std::map<HostId, std::uint64_t> active_runs_;
  std::jthread thread_;
};

}  // namespace peerex
