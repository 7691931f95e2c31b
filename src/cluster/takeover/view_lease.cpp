#include "cluster/takeover/view_lease.h"

#include <algorithm>

namespace peerex {

// The failure detector counts whole heartbeat intervals, so it can be early by a tenth of its timeout.
ViewLease::ViewLease(HostId self, QuorumRule quorum, TimeNs failure_timeout_ns)
    : self_(self), quorum_(quorum), duration_ns_(failure_timeout_ns / 8 * 7), peers_(quorum.host_count) {}

void ViewLease::set_run(std::uint64_t number, HostId owner) {
  run_number_ = number;
  owner_ = owner;
}

void ViewLease::add_message(HostId sender, const LeaseMessage& message, TimeNs now_ns) {
  // An echo from the future is of a process before this machine's reboot.
  peers_[sender].message = message.echo_ns <= now_ns ? message : LeaseMessage{.send_ns = message.send_ns};
  peers_[sender].arrival_ns = now_ns;
}

LeaseMessage ViewLease::make_message(HostId receiver, TimeNs now_ns) {
  Peer& peer = peers_[receiver];
  LeaseMessage message{run_number_, now_ns, peer.message.send_ns};
  if (owner_ != self_ || peer.revoked_run == run_number_ || peer.message.run_number != run_number_) return message;
  if (const TimeNs remaining_ns = std::min({get_end_ns() - now_ns, duration_ns_, kMaxGrantNs}); remaining_ns > 0) {
    message.end_ns = message.echo_ns + remaining_ns;
    peer.grant_end_ns = std::max(peer.grant_end_ns, peer.arrival_ns + remaining_ns);
  }
  return message;
}

TimeNs ViewLease::get_end_ns() const {
  if (run_number_ == 0) return 0;
  if (owner_ != self_) return peers_[owner_].message.run_number == run_number_ ? peers_[owner_].message.end_ns : 0;
  std::vector<std::pair<TimeNs, HostId>> lease_ends{{kNever, self_}};
  for (std::size_t host = 0; host < peers_.size(); ++host) {
    const LeaseMessage& message = peers_[host].message;
    if (message.run_number == run_number_) lease_ends.emplace_back(message.echo_ns + duration_ns_, host);
  }
  std::ranges::sort(lease_ends, std::greater());
  HostSet hosts;
  for (const auto& [end_ns, host] : lease_ends) {
    if (quorum_.is_quorum(hosts.set(host))) return end_ns;
  }
  return 0;
}

TimeNs ViewLease::revoke_grants(HostId peer, std::uint64_t run_number) {
  peers_[peer].revoked_run = run_number;
  return peers_[peer].grant_end_ns;
}

}  // namespace peerex
