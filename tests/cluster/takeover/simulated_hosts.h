#pragma once

#include <deque>
#include <set>
#include <utility>
#include <variant>

#include "cluster/agreement/agreement.h"
#include "cluster/takeover/takeover.h"
#include "config/schedule.h"
#include "tests/support/lossy_network.h"

namespace peerex {

/// The hosts of a running plant in simulated time, each with its real Agreement and Takeover. The last four have a
/// rack each. Throws std::logic_error when a safety property is violated.
class SimulatedHosts {
 public:
  static constexpr TimeNs kTickNs = 10 * kMillisecond;
  static constexpr TimeNs kFailureTimeoutNs = kSecond;
  /// Fast enough to exhaust a lease within the failure timeout.
  static constexpr Cycle kCyclesPerTick = 100;

  SimulatedHosts(std::size_t host_count, std::uint64_t seed) : network(seed), hosts_(host_count), random_(seed + 1) {
    for (std::size_t host = 0; host < host_count; ++host) boot_host(host, true);
  }

  void boot_host(HostId id, bool has_empty_disk) {
    Host& host = hosts_[id];
    if (has_empty_disk) host.disk.reset();
    const QuorumRule quorum{hosts_.size(), 0};
    const std::uint64_t boot_id = random_.draw_bits() | 1;
    std::vector<HostId> candidates;
    for (std::size_t other = 0; other < hosts_.size(); ++other) candidates.push_back(other);
    const auto store = [&host](const AcceptorState& state) { host.disk = state; };
    const auto send = [this, id](HostId receiver, const AgreementMessage& message) {
      network.send_message(id, receiver, message, now_ns_);
    };
    host.process.emplace(Process{Agreement({quorum, id, boot_id, kFailureTimeoutNs, store, send}, host.disk, now_ns_),
                                 Takeover({id, quorum, candidates, kFailureTimeoutNs, boot_id, 1}, now_ns_),
                                 std::vector(hosts_.size(), now_ns_)});
  }

  void kill_host(HostId host) { hosts_[host].process.reset(); }
  [[nodiscard]] bool is_running(HostId host) const { return hosts_[host].process.has_value(); }
  [[nodiscard]] bool has_caught_up(HostId host) const {
    return is_running(host) && hosts_[host].process->agreement.has_caught_up();
  }
  [[nodiscard]] Takeover& get_takeover(HostId host) { return hosts_[host].process->takeover; }
  /// Returns the newest run that any host has learned.
  [[nodiscard]] const RunEntry& get_newest_run() const { return runs_.rbegin()->second; }
  [[nodiscard]] std::size_t get_run_count() const { return runs_.size(); }

  void run_for(TimeNs duration_ns) {
    for (const TimeNs end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; now_ns_ += kTickNs) {
      network.deliver_messages(now_ns_, std::bind_front(&SimulatedHosts::receive_message, this));
      for (std::size_t host = 0; host < hosts_.size(); ++host) {
        if (is_running(host) && !frozen_hosts[host]) advance_host(host, *hosts_[host].process);
      }
    }
  }

  /// Returns false if no run acknowledges a setpoint within `timeout_ns`.
  [[nodiscard]] bool wait_for_acknowledgement(TimeNs timeout_ns) {
    const std::uint64_t count = acknowledgement_count_;
    for (const TimeNs end_ns = now_ns_ + timeout_ns; now_ns_ < end_ns && acknowledgement_count_ == count;)
      run_for(kTickNs);
    return acknowledgement_count_ > count;
  }

  using Message = std::variant<AgreementMessage, HostReport>;
  LossyNetwork<Message> network;
  /// Pairs of a sender and a receiver.
  std::set<std::pair<HostId, HostId>> cut_links;
  HostSet frozen_hosts;

 private:
  struct Process {
    Agreement agreement;
    Takeover takeover;
    std::vector<TimeNs> heard_ns;
    std::uint64_t version = 0;
    bool has_proposal = false;
    /// A process notices a change of its task late.
    HostTask task = HostTask::kWait;
    std::uint64_t run_number = 0;
    /// Ticks until a run that has ended is checked, or 0.
    int check_tick_count = 0;
  };

  struct Host {
    std::optional<Process> process;
    std::optional<AcceptorState> disk;
    /// Over all of its processes and disks.
    std::uint64_t highest_run = 0;
  };

  static void require(bool condition, std::string_view violation) {
    if (!condition) throw std::logic_error(std::string(violation));
  }

  [[nodiscard]] bool can_reach(HostId sender, HostId receiver) const {
    return is_running(receiver) && !frozen_hosts[receiver] && !cut_links.contains({sender, receiver});
  }

  void receive_message(HostId sender, HostId receiver, const Message& message) {
    if (!can_reach(sender, receiver)) return;
    Process& process = *hosts_[receiver].process;
    process.heard_ns[sender] = now_ns_;
    if (const auto* report = std::get_if<HostReport>(&message)) return process.takeover.add_report(sender, *report);
    process.agreement.receive_message(sender, std::get<AgreementMessage>(message), now_ns_);
  }

  void advance_host(HostId id, Process& process) {
    Takeover& takeover = process.takeover;
    process.agreement.handle_timers(now_ns_);
    if (const Decision& decision = process.agreement.get_decision(); decision.version != process.version) {
      process.version = decision.version;
      process.has_proposal = false;
      takeover.set_agreed_state(decode_cluster_state(decision.value));
      check_runs(takeover.get_state());
    }
    HostSet live_hosts;
    for (std::size_t peer = 0; peer < hosts_.size(); ++peer)
      live_hosts[peer] = peer == id || now_ns_ <= process.heard_ns[peer] + kFailureTimeoutNs;
    takeover.advance(now_ns_, live_hosts);
    for (std::size_t peer = 0; peer < hosts_.size() && now_ns_ % (5 * kTickNs) == 0; ++peer) {
      if (peer != id) network.send_message(id, peer, takeover.make_report(), now_ns_);
    }
    // The clocks are useless, so only the agreed limits keep cycles apart.
    const std::optional<ClusterState> proposal = takeover.make_proposal(random_.draw_integer(0, 1000));
    if (!proposal) process.agreement.withdraw_proposal();
    if (!std::exchange(process.has_proposal, proposal.has_value()) && proposal)
      process.agreement.propose_value(process.version, encode_cluster_state(*proposal), now_ns_);
    run_task(id, process);
  }

  void run_task(HostId id, Process& process) {
    Takeover& takeover = process.takeover;
    if (process.check_tick_count > 0) {
      takeover.get_progress().has_finished = --process.check_tick_count == 0;
      return;
    }
    if (process.task == HostTask::kSimulate) simulate_cycles(id, process);
    const bool has_changed =
        takeover.get_task() != process.task || takeover.get_state().get_run_number() != process.run_number;
    if (!has_changed || random_.draw_integer(0, 9) != 0) return;
    takeover.set_served_run(0);
    if (std::exchange(process.task, HostTask::kWait) == HostTask::kSimulate) {
      takeover.abandon_run();
      process.check_tick_count = static_cast<int>(random_.draw_integer(1, 200));
      return;
    }
    begin_task(id, process);
  }

  void begin_task(HostId id, Process& process) {
    Takeover& takeover = process.takeover;
    process.task = takeover.get_task();
    process.run_number = takeover.get_state().get_run_number();
    if (process.task == HostTask::kCreateFiles) {
      require(last_cycles_.empty(), "a host has created the files of a new plant after a run");
      takeover.confirm_initial_files();
    }
    if (process.task != HostTask::kServe && process.task != HostTask::kSimulate) return;
    require(std::exchange(hosts_[id].highest_run, process.run_number) <= process.run_number,
            "a host has returned to an earlier run");
    if (process.task == HostTask::kServe) return takeover.set_served_run(process.run_number);
    require(last_cycles_.emplace(process.run_number, 0).second, "a run has been simulated twice");
    takeover.begin_run();
  }

  void simulate_cycles(HostId id, Process& process) {
    Takeover& takeover = process.takeover;
    RunProgress& progress = takeover.get_progress();
    if (!takeover.has_cycle_lease()) return;
    last_cycles_[progress.number] = progress.cycle += kCyclesPerTick;
    check_cycles();

    int rack_count = 0;
    for (std::size_t rack = hosts_.size() - 4; rack < hosts_.size(); ++rack) {
      rack_count += rack == id || (can_reach(id, rack) && can_reach(rack, id) &&
                                   get_takeover(rack).get_served_run(rack) == progress.number);
    }
    if (rack_count >= 3) {
      require(std::exchange(acknowledging_run_, progress.number) <= progress.number,
              "an earlier run has acknowledged after a later one");
      ++acknowledgement_count_;
    }
    if (takeover.get_state().triggers != progress.triggers) return;
    // One trigger is pending at a time, and its cycle stands for all earlier ones.
    if (!progress.triggers.empty()) confirmed_triggers_[progress.number] = progress.triggers[0].second;
    if (random_.draw_integer(0, 19) == 0) progress.triggers = {{0, progress.cycle}};
  }

  void check_runs(const ClusterState& state) {
    for (const RunEntry& run : state.runs) {
      const RunEntry& first = runs_.emplace(run.number, run).first->second;
      require(first.owner_boot_id == run.owner_boot_id && first.first_cycle == run.first_cycle,
              "a run number has been granted twice");
    }
    for (const auto& [number, cycle] : confirmed_triggers_) {
      require(number >= state.get_run_number() || (!state.triggers.empty() && state.triggers[0].second >= cycle),
              "a confirmed trigger is lost");
    }
    check_cycles();
  }

  void check_cycles() const {
    for (const auto& [number, cycle] : last_cycles_) {
      const auto next = runs_.upper_bound(number);
      require(next == runs_.end() || cycle < next->second.first_cycle - kWarmUpCycleCount, "two runs share a cycle");
    }
  }

  std::deque<Host> hosts_;
  Random random_;
  TimeNs now_ns_ = 0;
  /// The keys are run numbers.
  std::map<std::uint64_t, RunEntry> runs_;
  std::map<std::uint64_t, Cycle> last_cycles_;
  std::map<std::uint64_t, Cycle> confirmed_triggers_;
  std::uint64_t acknowledging_run_ = 0;
  std::uint64_t acknowledgement_count_ = 0;
};

}  // namespace peerex
