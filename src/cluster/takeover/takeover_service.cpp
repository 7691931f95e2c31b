#include "cluster/takeover/takeover_service.h"

#include <fmt/core.h>

#include "cluster/link/host_sockets.h"
#include "cluster/membership/failure_detector.h"

namespace peerex {
namespace {

constexpr HostStreamId kReportStream = make_stream_id(HostProtocol::kTakeover);
constexpr TimeNs kUpdateIntervalNs = 5 * kMillisecond;
constexpr int kReportsPerTimeout = 10;
constexpr TimeNs kMaxReportIntervalNs = ViewLease::kMaxGrantNs / kReportsPerTimeout;

struct ReportDatagram {
  HostReport report;
  LeaseMessage lease;
  std::uint64_t listen_address = 0;
};

std::uint64_t read_run_number(std::string_view encoded_state) {
  return decode_cluster_state(encoded_state).get_run_number();
}

HostIncarnation read_boot_id(HostId host, std::string_view encoded_state) {
  const std::vector<HostEntry> hosts = decode_cluster_state(encoded_state).hosts;
  return host < hosts.size() ? hosts[host].boot_id : 0;
}

}  // namespace

TakeoverService::TakeoverService(HostNetwork& network, Options options)
    : network_(network),
      options_(std::move(options)),
      file_{options_.state_path, "running plant"},
      boot_state_(file_.load_state()),
      discarded_states_(std::filesystem::path(file_.path).replace_extension(".discarded"), network.get_own_id(),
                        boot_state_.value_or(AcceptorState())),
      agreement_(network, make_stream_id(HostProtocol::kAgreement), file_, boot_state_,
                 {.read_identifier = [](std::string_view value) -> std::uint64_t {
                    return decode_cluster_state(value).identifier;
                  },
                  .read_generation = read_run_number,
                  .have_diverged = have_states_diverged,
                  .read_own_incarnation = std::bind_front(read_boot_id, network.get_own_id()),
                  .mismatch_message = fmt::format("{} belongs to another plant than that of a majority of the hosts, "
                                                  "or they were restored from a backup without it; "
                                                  "start this host with its own --directory, or with an empty one",
                                                  options_.state_path.string()),
                  .trusts_booted_quorum = false,
                  .is_stored_state_copy = file_.is_copy()},
                 std::bind_front(&DiscardedStates::save_replaced_states, &discarded_states_)),
      takeover_({network.get_own_id(), get_quorum_rule(network.get_placement()), options_.candidates,
                 network.get_placement().failure_timeout_ns, agreement_.get_incarnation(), options_.identifier,
                 options_.has_gateway, options_.marked_cycle_limit},
                read_monotonic_clock_ns()),
      lease_(network.get_own_id(), get_quorum_rule(network.get_placement()),
             network.get_placement().failure_timeout_ns),
      thread_(std::bind_front(&TakeoverService::run_thread, this)) {}

bool TakeoverService::wait_until(const std::function<bool(Takeover&)>& is_satisfied, TimeNs timeout_ns) {
  std::unique_lock lock(mutex_);
  const bool result =
      change_.wait_for(lock, std::chrono::nanoseconds(timeout_ns), [&] { return error_ || is_satisfied(takeover_); });
  if (error_) std::rethrow_exception(error_);
  return result;
}

void TakeoverService::revoke_lease(HostId peer, std::uint64_t run_number) {
  std::unique_lock lock(mutex_);
  const TimeNs end_ns = lease_.revoke_grants(peer, run_number);
  lock.unlock();
  std::this_thread::sleep_for(std::chrono::nanoseconds(end_ns - read_monotonic_clock_ns()));
}

void TakeoverService::resume_lease(HostId peer) {
  const std::scoped_lock lock(mutex_);
  lease_.resume_grants(peer);
}

std::map<HostId, std::uint32_t> TakeoverService::get_listen_addresses() {
  const std::scoped_lock lock(mutex_);
  return listen_addresses_;
}

void TakeoverService::run_thread(const std::stop_token& stop) try {
  // A peer's state may have replaced it already, and lack some of its checks.
  if (boot_state_) update_takeover(boot_state_->decision, {}, read_monotonic_clock_ns());
  while (!stop.stop_requested()) {
    // In this order, `decision` is no older than those that have replaced the states.
    const std::vector<ClusterState> replaced_states = discarded_states_.take_new_states();
    const Decision decision = agreement_.wait_for_decision(decision_.version, kUpdateIntervalNs).decision;
    update_takeover(decision, replaced_states, read_monotonic_clock_ns());
    for (const auto& entry : agreement_.take_diverged_values())
      access_takeover([&](Takeover& takeover) { takeover.add_diverged_state(decode_cluster_state(entry.second)); });
  }
} catch (...) {
  const std::scoped_lock lock(mutex_);
  error_ = std::current_exception();
  change_.notify_all();
}

void TakeoverService::update_takeover(const Decision& decision, const std::vector<ClusterState>& replaced_states,
                                      TimeNs now_ns) {
  std::optional<ClusterState> state;
  if (decision_ != decision) {
    decision_ = decision;
    state = decode_cluster_state(decision.value);
    proposal_ns_.reset();
  }
  HostSet live_hosts;
  HostSet unstable_hosts;
  for (std::size_t host = 0; host < network_.get_placement().hosts.size(); ++host) {
    const HostStatus status = network_.get_status(host);
    unstable_hosts[host] = status.is_connection_unstable;
    // Reports and leases are datagrams, so a host that is heard only through its connection cannot take part.
    live_hosts[host] =
        host == network_.get_own_id() || (FailureDetector(network_).is_heard(host) && !status.are_datagrams_blocked);
  }

  std::unique_lock lock(mutex_);
  if (state) takeover_.set_agreed_state(*state);
  for (const ClusterState& replaced_state : replaced_states) takeover_.add_replaced_state(replaced_state);
  receive_reports();
  takeover_.advance(now_ns, live_hosts, unstable_hosts);
  const std::uint64_t active_run = takeover_.get_active_run();
  if (std::exchange(active_runs_[network_.get_own_id()], active_run) != active_run) next_report_ns_ = 0;
  lease_.set_run(active_run, active_run == 0 ? 0 : takeover_.get_state().runs.back().owner);
  options_.on_lease(lease_.get_end_ns());
  send_reports(now_ns);
  const std::optional<ClusterState> proposal = takeover_.make_proposal(options_.get_clock_cycle());
  const bool is_registered = takeover_.is_registered();
  const bool has_merged_earlier_states = takeover_.has_merged_earlier_states();
  lock.unlock();
  change_.notify_all();

  if (has_merged_earlier_states) discarded_states_.remove_taken_states();
  update_proposal(proposal, now_ns);
  if (state) options_.on_state(*state, is_registered);
}

void TakeoverService::receive_reports() {
  while (const std::optional<HostMessage> message = network_.receive_message(kReportStream, 0)) {
    const auto [report, lease, listen_address] = load_value<ReportDatagram>(message->content.data());
    takeover_.add_report(message->sender, report);
    lease_.add_message(message->sender, lease, read_monotonic_clock_ns());
    listen_addresses_[message->sender] = listen_address;
    if (std::exchange(active_runs_[message->sender], lease.run_number) != lease.run_number) next_report_ns_ = 0;
  }
}

void TakeoverService::send_reports(TimeNs now_ns) {
  const HostReport report = takeover_.make_report();
  if (std::exchange(sent_report_, report) == report && now_ns < next_report_ns_) return;
  const Placement& placement = network_.get_placement();
  next_report_ns_ = now_ns + std::min(placement.failure_timeout_ns / kReportsPerTimeout, kMaxReportIntervalNs);
  for (std::size_t host = 0; host < placement.hosts.size(); ++host) {
    ReportDatagram datagram{report, lease_.make_message(host, now_ns), options_.listen_address};
    datagram.report.is_recipient_blocked = network_.get_status(host).are_datagrams_blocked;
    // An owner whose leases cannot arrive must count this host's nodes as crashed.
    if (datagram.report.is_recipient_blocked != 0) datagram.report.served_run = 0;
    network_.send_datagram(host, kReportStream, get_bytes(datagram));
  }
}

void TakeoverService::update_proposal(const std::optional<ClusterState>& proposal, TimeNs now_ns) {
  if (!proposal) {
    if (std::exchange(proposal_ns_, std::nullopt)) agreement_.withdraw_proposal();
    return;
  }
  // The cycles in a proposal change with every call, and each new proposal starts a new ballot.
  if (proposal_ns_ && now_ns < *proposal_ns_ + 2 * network_.get_placement().failure_timeout_ns) return;
  proposal_ns_ = now_ns;
  agreement_.propose_value(decision_.version, encode_cluster_state(*proposal));
}

}  // namespace peerex
