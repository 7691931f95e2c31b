#pragma once

#include "cluster/agreement/agreement_service.h"
#include "cluster/takeover/takeover.h"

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
    /// Called on the service's thread with each newly agreed state.
    std::function<void(const ClusterState&)> on_state;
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

 private:
  void run_thread(const std::stop_token& stop);
  void update_takeover(const Decision& decision, TimeNs now_ns);
  void send_report(const HostReport& report, TimeNs now_ns);
  void update_proposal(const std::optional<ClusterState>& proposal, TimeNs now_ns);

  HostNetwork& network_;
  Options options_;
  AgreementFile file_;
  AgreementService agreement_;

  std::mutex mutex_;
  std::condition_variable change_;
  Takeover takeover_;
  std::exception_ptr error_;

  // Only the thread uses these.
  std::uint64_t version_ = 0;
  /// When the proposal for the successor of version_ was made.
  std::optional<TimeNs> proposal_ns_;
  HostReport sent_report_;
  TimeNs next_report_ns_ = 0;
  std::jthread thread_;
};

}  // namespace peerex
