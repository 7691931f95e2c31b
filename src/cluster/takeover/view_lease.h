#pragma once

#include "cluster/agreement/quorum.h"

namespace peerex {

/// Each time is by the monotonic clock of one host. A lost, late or repeated message only shortens a lease.
struct LeaseMessage {
  /// The run that the sender simulates or serves and does not want replaced, or 0.
  std::uint64_t run_number = 0;
  TimeNs send_ns = 0;
  /// The newest `send_ns` that the sender has from the receiver.
  TimeNs echo_ns = 0;
  /// From the owner of the run, the end of the receiver's lease by the receiver's clock; otherwise 0.
  TimeNs end_ns = 0;
};

/// Computes the time until which the plant cannot continue without this host, so that its gateways may show their view
/// as current. It does no I/O.
///
/// A host requests no new run for the failure timeout after it has heard the owner, so the echoes of a quorum give the
/// owner a lease. The owner grants the rest of it to each peer, and waits for its end before it excludes that peer.
class ViewLease {
 public:
  /// Limits the owner's wait for a peer whose connection was reset.
  static constexpr TimeNs kMaxGrantNs = 2 * kSecond;

  ViewLease(HostId self, QuorumRule quorum, TimeNs failure_timeout_ns);

  /// Sets LeaseMessage::run_number, and the owner of that run.
  void set_run(std::uint64_t number, HostId owner);
  void add_message(HostId sender, const LeaseMessage& message, TimeNs now_ns);
  [[nodiscard]] LeaseMessage make_message(HostId receiver, TimeNs now_ns);
  /// Returns 0 without a lease.
  [[nodiscard]] TimeNs get_end_ns() const;

  /// Stops the grants to `peer` in run `run_number`, and returns when the last one ends.
  [[nodiscard]] TimeNs revoke_grants(HostId peer, std::uint64_t run_number);
  void resume_grants(HostId peer) { peers_[peer].revoked_run = 0; }

 private:
  struct Peer {
    LeaseMessage message;
    TimeNs arrival_ns = 0;
    /// By this host's clock.
    TimeNs grant_end_ns = 0;
    std::uint64_t revoked_run = 0;
  };

  HostId self_;
  QuorumRule quorum_;
  TimeNs duration_ns_;
  std::uint64_t run_number_ = 0;
  HostId owner_ = 0;
  std::vector<Peer> peers_;
};

}  // namespace peerex
