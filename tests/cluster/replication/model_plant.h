#pragma once

#include <fmt/core.h>

#include <ranges>

#include "core/error.h"
#include "tests/cluster/replication/model_host.h"

namespace peerex {

/// The machines and links of three founders and two further hosts, and an operator who follows the hosts' messages.
class ModelPlant {
 public:
  static constexpr HostId kHostCount = 5;

  ModelPlant(std::uint64_t seed, ModelCounts& counts)
      : world{LossyNetwork<ModelMessage>(seed), Random(mix_bits(seed)), counts} {
    for (HostId host = 0; host < kHostCount; ++host) world.disks[host] = {};
    for (const HostId host : {0, 1, 2}) hosts_[host].emplace(world, host);
    run_for(2 * kSecond);
  }

  [[nodiscard]] HostId draw_host() { return static_cast<HostId>(world.random.draw_integer(0, kHostCount - 1)); }
  [[nodiscard]] ModelHost* find_host(HostId host) { return hosts_[host] ? &*hosts_[host] : nullptr; }
  [[nodiscard]] HostSet get_members() const { return world.newest_state.quorum.get_members(); }

  void stop_host(HostId host) {
    hosts_[host].reset();
    world.replicas.erase(host);
  }

  void boot_host(HostId host) {
    if (!get_members()[host]) return;
    stop_host(host);
    hosts_[host].emplace(world, host);
    for (std::optional<ModelHost>& other : hosts_) {
      if (other) other->expire_report(host);
    }
  }

  void boot_members() {
    for (HostId host = 0; host < kHostCount; ++host) {
      if (!hosts_[host]) boot_host(host);
    }
  }

  void replace_disk(HostId host) {
    stop_host(host);
    world.disks[host] = {};
    boot_host(host);
  }

  /// While `host` is down, the other members confirm entries. One of those then loses power and the rest their disks.
  /// The first returns at a later fault, or at the end.
  void lose_confirmed_entries(HostId host) {
    const HostId survivor = world.newest_state.executors[0].host;
    if (!get_members()[host] || host == survivor) return;
    stop_host(host);
    run_for(kSecond);
    stop_host(survivor);
    for (HostId other = 0; other < kHostCount; ++other) {
      world.disks[other].is_verified = false;
      if (other != host && other != survivor) replace_disk(other);
    }
    boot_host(host);
    run_for(world.random.draw_integer(2, 15) * kSecond);
  }

  /// Returns whether the plant can lose any one disk.
  [[nodiscard]] bool has_full_redundancy() const {
    return cut_hosts.none() && get_members().count() >= 3 && is_settled();
  }

  /// Returns whether no host is joining or leaving, and each member has caught up.
  [[nodiscard]] bool is_settled() const {
    return find_hosts_in_transition(world.newest_state).none() &&
           std::ranges::all_of(std::views::iota(HostId{0}, kHostCount), [this](HostId host) {
             return !get_members()[host] ||
                    (hosts_[host] && hosts_[host]->get_report().is_ready &&
                     hosts_[host]->get_report().replica.is_ready && hosts_[host]->get_state() == world.newest_state);
           });
  }

  void run_for(TimeNs duration_ns) {
    for (const TimeNs end_ns = world.now_ns + duration_ns; world.now_ns < end_ns; world.now_ns += ModelWorld::kTickNs) {
      world.network.deliver_messages(world.now_ns, std::bind_front(&ModelPlant::deliver_message, this));
      for (HostId host = 0; host < kHostCount; ++host) {
        if (!hosts_[host]) continue;
        hosts_[host]->run_tick(detect_live_hosts(host));
        const std::optional<SharedState>& state = hosts_[host]->get_state();
        if (state && !state->quorum.get_members()[host]) stop_host(host);
      }
      if (declares_losses && world.now_ns % kSecond == 0) declare_missing_hosts();
    }
  }

  [[nodiscard]] std::string describe_hosts() const {
    const SharedState& state = world.newest_state;
    std::string text = fmt::format("epoch {} on host {}; members {:05b}, in transition {:05b}, leaving {:05b}\n",
                                   state.executors[0].epoch, state.executors[0].host, get_members().to_ulong(),
                                   find_hosts_in_transition(state).to_ulong(), state.leaving_hosts.to_ulong());
    for (const std::optional<ModelHost>& host : hosts_) {
      if (!host) continue;
      const HostReport& report = host->get_report();
      text += fmt::format("host {}: has state {}, votes {}, misses {:05b}, is ready {}, run {}, cycle {}\n",
                          host->get_id(), host->get_state() == state, report.is_ready, report.missing_hosts.to_ulong(),
                          report.replica.is_ready, report.replica.start_index, report.replica.cycle);
    }
    return text;
  }

  ModelWorld world;
  /// These exchange nothing with any other host.
  HostSet cut_hosts;
  bool declares_losses = false;

 private:
  [[nodiscard]] bool can_reach(HostId sender, HostId receiver) const {
    return hosts_[sender] && hosts_[receiver] && !cut_hosts[sender] && !cut_hosts[receiver];
  }

  void deliver_message(HostId sender, HostId receiver, const ModelMessage& message) try {
    if (can_reach(sender, receiver)) hosts_[receiver]->receive_message(sender, message);
  } catch (const InputError&) {
    ++world.counts.refusal_count;
    stop_host(receiver);
    world.disks[receiver] = {};
  }

  [[nodiscard]] HostSet detect_live_hosts(HostId observer) {
    HostSet live_hosts;
    for (HostId host = 0; host < kHostCount; ++host) {
      if (can_reach(host, observer)) heard_end_ns_[observer][host] = world.now_ns + ModelWorld::kFailureTimeoutNs;
      live_hosts[host] = hosts_[host] && world.now_ns < heard_end_ns_[observer][host];
    }
    return live_hosts;
  }

  /// Declares the hosts that the plant has been asking for since the previous call.
  void declare_missing_hosts() {
    HostSet hosts;
    for (const std::optional<ModelHost>& host : hosts_) {
      if (host && hosts.none()) hosts = host->find_missing_hosts();
    }
    if (std::exchange(missing_hosts_, hosts) != hosts || hosts.none()) return;
    world.has_declaration = true;
    for (std::optional<ModelHost>& host : hosts_) {
      if (host && !cut_hosts[host->get_id()]) host->declare_lost_hosts(hosts);
    }
  }

  std::array<std::optional<ModelHost>, kHostCount> hosts_;
  std::array<std::array<TimeNs, kHostCount>, kHostCount> heard_end_ns_{};
  HostSet missing_hosts_;
};

}  // namespace peerex
