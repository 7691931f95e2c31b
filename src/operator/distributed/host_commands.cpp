#include "operator/distributed/host_commands.h"

#include "cluster/link/host_sockets.h"
#include "cluster/replication/membership.h"
#include "core/error.h"

namespace peerex {
namespace {

using nlohmann::json;

/// A command repeats its request much more often.
constexpr TimeNs kChangeTimeoutNs = kSecond;

/// What a host that hears the executor and a majority knows.
struct PlantView {
  const Placement& placement;
  HostId self;
  SharedState state;
  HostSet live_hosts;
  Replication& replication;
  /// Absent until the executor has computed a cycle under its epoch.
  std::optional<ReplicaReport> executor_report;
};

/// `change` applies only to the state that the command has checked, so it cannot undo a later command.
void request_change(const PlantView& plant, const std::function<void(SharedState&)>& change) {
  plant.replication.request_change(
      [change, base = plant.state, deadline_ns = read_monotonic_clock_ns() + kChangeTimeoutNs](SharedState& state) {
        if (state == base && read_monotonic_clock_ns() < deadline_ns) change(state);
      });
}

/// SharedState::user_value has, by host, the incarnation and the monotonic time of its newest barrier.
using Barriers = std::map<HostId, std::pair<HostIncarnation, TimeNs>>;

Barriers decode_barriers(const SharedState& state) {
  return state.user_value.empty() ? Barriers() : json::parse(state.user_value).get<Barriers>();
}

/// Returns whether `state` was agreed after `start_ns`, and so has every change that was complete by then. Otherwise it
/// proposes a state that shows this.
bool pass_barrier(const SharedState& state, TimeNs start_ns, HostId self, Replication& replication) {
  const auto has_barrier = [self, start_ns, incarnation = replication.get_incarnation()](const SharedState& agreed) {
    const auto [barrier_incarnation, time_ns] = decode_barriers(agreed)[self];
    return barrier_incarnation == incarnation && time_ns >= start_ns;
  };
  if (has_barrier(state)) return true;
  replication.request_change([=, incarnation = replication.get_incarnation()](SharedState& successor) {
    if (has_barrier(successor)) return;
    Barriers barriers = decode_barriers(successor);
    std::erase_if(barriers, [&](const auto& entry) { return successor.quorum.removed_hosts[entry.first]; });
    barriers[self] = {incarnation, start_ns};
    successor.user_value = json(barriers).dump();
  });
  return false;
}

void require_other_executor(const PlantView& plant, HostId host) {
  HostSet hosts = plant.state.quorum.get_all_hosts().reset(host);
  for (const HostId drained_host : plant.state.drained_hosts) hosts.reset(drained_host);
  if (hosts.none()) throw InputError("every other host is drained, or there is none; add a host, or undo a drain");
}

void reject_second_transition(const PlantView& plant) {
  const HostSet hosts = find_hosts_in_transition(plant.state);
  if (hosts.none()) return;
  const std::string name = format_host_names(plant.placement, hosts);
  if (plant.state.leaving_hosts.any()) throw InputError("host {} is still leaving; hosts change one at a time", name);
  throw InputError("host {0} is still joining; start it, or run `peerex remove-host {0}`", name);
}

/// Each of these returns whether the change is complete.
bool drain_host(const PlantView& plant, HostId host, bool is_drained) {
  if (plant.state.quorum.removed_hosts[host] || plant.state.leaving_hosts[host])
    throw InputError("host {} has been removed", plant.placement.hosts[host].name);
  if (plant.state.drained_hosts.contains(host) == is_drained && (is_drained || !plant.state.slow_hosts[host])) {
    return !is_drained || (plant.state.executors[0].host != host && plant.executor_report &&
                           plant.executor_report->drained_hosts.contains(host));
  }
  if (is_drained) require_other_executor(plant, host);
  request_change(plant, [host, is_drained](SharedState& state) {
    state.drained_hosts.erase(host);
    state.slow_hosts.reset(host);
    if (is_drained) state.drained_hosts.insert(host);
  });
  return false;
}

bool add_host(const PlantView& plant, HostId host, const HostAddress& address) {
  const QuorumRule& quorum = plant.state.quorum;
  const std::vector<HostAddress>& hosts = plant.placement.hosts;
  if (host < hosts.size() && !address.address.empty() && address != hosts[host]) {
    throw InputError("host {} has the address {} and port {}; omit ADDRESS, or choose a new name", address.name,
                     hosts[host].address, hosts[host].port);
  }
  if (host < quorum.host_count && quorum.get_members()[host] && !plant.state.leaving_hosts[host]) return true;
  reject_second_transition(plant);
  if (host == kMaxHostCount) throw InputError("the plant has had {} hosts, which is the limit", kMaxHostCount);
  if (host >= quorum.host_count && address.address.empty()) throw InputError("a new host needs an ADDRESS");
  for (std::size_t other = 0; other < quorum.host_count; ++other) {
    if (quorum.get_members()[other] && hosts[other].address == address.address && hosts[other].port == address.port)
      throw InputError("host {} has the same address and port {}", hosts[other].name, address.port);
  }
  if (host > quorum.host_count || (host == quorum.host_count && hosts.size() > host && hosts[host] != address))
    throw InputError("this host's placement file has a host number that the plant has not given; delete that entry");
  request_change(plant, [host, address](SharedState& state) { add_learner(state, host, address); });
  return false;
}

bool remove_host(const PlantView& plant, HostId host) {
  const std::string& name = plant.placement.hosts[host].name;
  if (host == plant.self) throw InputError("this is host {}; run the command on a host that stays", name);
  if (!plant.state.quorum.get_members()[host]) return true;
  if (plant.state.leaving_hosts[host]) return false;
  if (!plant.state.quorum.learners[host]) reject_second_transition(plant);
  require_other_executor(plant, host);
  QuorumRule quorum = plant.state.quorum;
  quorum.removed_hosts.set(host);
  if (!quorum.is_quorum(plant.live_hosts)) {
    throw InputError("the plant would have no majority without host {}; first start or remove host {}", name,
                     format_host_names(plant.placement, quorum.get_all_hosts() & ~plant.live_hosts));
  }
  request_change(plant, [host](SharedState& state) { request_removal(state, host); });
  return false;
}

json declare_lost_hosts(const json& request, const Placement& placement, Replication& replication) {
  HostSet hosts;
  for (const std::string name : request.at("hosts")) hosts.set(placement.find_host(name));
  const HostSet missing_hosts = replication.find_missing_hosts();
  if (missing_hosts.none()) {
    throw InputError(
        "the plant waits for no host's disk. If it has no majority, first start the lost hosts with empty directories");
  }
  if (hosts != missing_hosts) {
    throw InputError("the plant waits for the disk of host {}, not {}", format_host_names(placement, missing_hosts),
                     format_host_names(placement, hosts));
  }
  replication.declare_lost_hosts(hosts);
  return {{"is_done", true}};
}

}  // namespace

json execute_host_command(SimulatorCommand command, const json& request, const HostNetwork& network,
                          Replication& replication, const HostMonitor& monitor) try {
  const ClusterStatus status = replication.get_status();
  const std::shared_ptr<const Placement> placement = network.get_current_placement();
  if (command == SimulatorCommand::kDeclareLost) return declare_lost_hosts(request, *placement, replication);
  const TimeNs start_ns = request.value("start_time", read_monotonic_clock_ns());
  if (!status.state || !pass_barrier(*status.state, start_ns, network.get_own_id(), replication) ||
      !replication.find_executor(0))
    return {{"is_done", false}, {"start_time", start_ns}};
  const std::string name = request.at("host");
  const auto entry = std::ranges::find(placement->hosts, name, &HostAddress::name);
  const bool is_new = command == SimulatorCommand::kAddHost && entry == placement->hosts.end();
  const HostId host = is_new ? placement->hosts.size() : placement->find_host(name);

  PlantView plant{*placement, network.get_own_id(), *status.state, status.live_hosts, replication};
  const StationExecutor& executor = plant.state.executors[0];
  if (auto report = monitor.list_live_reports().extract(executor.host);
      report && report.mapped().executed_epoch == executor.epoch)
    plant.executor_report = std::move(report.mapped());
  json reply{{"executor", placement->hosts[executor.host].name}};
  if (command == SimulatorCommand::kDrain) {
    reply["is_done"] = drain_host(plant, host, request.at("is_drained"));
  } else if (command == SimulatorCommand::kRemoveHost) {
    reply["is_done"] = remove_host(plant, host);
    reply["voter_count"] = plant.state.quorum.get_all_hosts().count();
  } else {
    reply["is_done"] = add_host(plant, host, {name, request.at("address"), request.at("port")});
    if (!is_new && host >= placement->get_founder_count()) {
      reply["entry"] = fmt::format(R"({{ name = "{}", address = "{}", port = {}, number = {} }})", name, entry->address,
                                   entry->port, host + 1);
    }
  }
  return reply;
} catch (const InputError& error) {
  return {{"error", error.what()}};
}

}  // namespace peerex
