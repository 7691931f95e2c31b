#include "operator/distributed/host_directory.h"

#include <arpa/inet.h>
#include <ifaddrs.h>

#include "cluster/agreement/quorum.h"
#include "cluster/link/host_sockets.h"
#include "core/error.h"
#include "history/checksum.h"
#include "history/run_origin.h"
#include "operator/plant/durable_files.h"
#include "operator/plant/exit_report.h"
#include "operator/plant/token.h"
#include "operator/runner/earlier_runs.h"

namespace peerex {

namespace {

using nlohmann::json;

/// A report must fit into a datagram.
constexpr std::size_t kMaxInterfaceCount = 64;
/// With the failure timeout, this is how long a failover may take before a request fails.
constexpr TimeNs kHandoverTimeNs = 2 * kSecond;

/// In a browser, a loopback address would name the browser's own machine.
std::vector<std::uint32_t> list_interface_addresses() {
  ifaddrs* interfaces = nullptr;
  check_system_call(getifaddrs(&interfaces), "getifaddrs");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(interfaces, freeifaddrs);
  std::vector<std::uint32_t> addresses;
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    const in_addr_t address = reinterpret_cast<const sockaddr_in*>(entry->ifa_addr)->sin_addr.s_addr;
    if (!is_loopback_address(address) && addresses.size() < kMaxInterfaceCount) addresses.push_back(address);
  }
  return addresses;
}

bool is_local_address(std::uint32_t address) {
  const FileDescriptor probe(check_system_call(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  const sockaddr_in name{.sin_family = AF_INET, .sin_addr = {address}};
  return bind(probe.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0;
}

std::filesystem::path get_unconfirmed_marker_path(const PlantDirectory& directory) {
  return directory.get_state_directory() / "scenario.unconfirmed";
}

/// Unlike Placement::node_hosts, it does not depend on the numbers of units, sensors and bridges.
std::set<std::tuple<HostId, NodeRole, int>> list_remote_roles(const Placement& placement, const Layout& layout) {
  std::set<std::tuple<HostId, NodeRole, int>> roles;
  for (int node = 0; node < layout.get_node_count(); ++node) {
    const HostId host = placement.node_hosts[0][node];
    const bool has_fixed_count = layout.get_role(node) == NodeRole::kController || layout.get_unit(node) == kNoUnit;
    if (host != placement.station_hosts[0])
      roles.emplace(host, layout.get_role(node), has_fixed_count ? layout.get_role_index(node) : 0);
  }
  return roles;
}

}  // namespace

bool has_unconfirmed_scenario(const PlantDirectory& directory) {
  return exists(get_unconfirmed_marker_path(directory)) && !exists(directory.get_state_directory() / "identity.json");
}

HostDirectory::HostDirectory(const PlantDirectory& directory, Scenario scenario, Placement placement, HostId self,
                             const PlantRunnerOptions& options)
    : scenario_(std::move(scenario)), placement_(std::move(placement)), self_(self), front_end_{directory} {
  scenario_.duration_ns = kNever;
  validate_running_plant(scenario_);
  lock_ = directory.acquire_lock();
  if (!exists(directory.get_host_path()) && exists(directory.get_path() / "replay.toml")) {
    throw InputError(
        "directory {} holds a plant that ran without --placement; move it to another --directory with `peerex backup` "
        "and `peerex restore`",
        directory.get_path().string());
  }
  state_ = resume_directory(directory, scenario_);
  // The hosts agree on the identifier later.
  scenario_.plant.identifier = 0;
  const std::string token = derive_token(placement_.key);
  front_end_ = {directory,
                {},
                token,
                options.allow_modbus_writes,
                std::chrono::nanoseconds(placement_.failure_timeout_ns + kHandoverTimeNs)};
  front_end_.allow_iec104_writes = options.allow_iec104_writes;
  front_end_.executor_link = &get_executor_link();
  front_end_.dns_names = options.dns_names;
  reserve_ports(options);
  release_start_space(directory);
  record_host();

  replace_file(directory.get_token_path(), token + '\n', 0600);
  front_end_.endpoints = state_.endpoints;
  control_listener_ = open_control_listener(directory);
  // A scenario that the hosts refuse must not replace the stored one.
  if (!exists(directory.get_scenario_path())) replace_file_durably(get_unconfirmed_marker_path(directory), "");
  if (has_unconfirmed_scenario(directory)) store_scenario(directory, scenario_);
  state_ = {.endpoints = state_.endpoints};
  directory.write_state(state_);
}

void HostDirectory::reserve_ports(const PlantRunnerOptions& options) {
  const Layout& layout = scenario_.plant.layout;
  GatewayEndpoints& endpoints = state_.endpoints;
  endpoints = {.address = options.address.value_or(resolve_host(placement_.hosts[self_])),
               .http_port = options.http_port.value_or(endpoints.http_port),
               .modbus_port = options.modbus_port.value_or(endpoints.modbus_port),
               .iec104_port = options.iec104_port,
               .gateway_count = layout.gateway_count,
               .console_addresses = endpoints.console_addresses};
  if (const std::filesystem::path path = get_directory().get_host_path(); exists(path)) {
    const json stored = json::parse(read_file(path));
    stored.value("listen_addresses", json::array()).get_to(listen_addresses_);
    stored.value("own_addresses", json::array()).get_to(own_addresses_);
  }
  listen_addresses_[self_] = options.address ? inet_addr(options.address->c_str()) : INADDR_ANY;
  own_addresses_[self_] = select_address(self_, try_resolve_host(placement_.hosts[self_]));
  for (int index = 0; index < layout.gateway_count; ++index) {
    HostId host = placement_.node_hosts[0][layout.get_node(NodeRole::kGateway, kNoUnit, index)];
    if (std::ranges::count(gateway_hosts_, host) > 0) host = (host + 1) % placement_.get_founder_count();
    gateway_hosts_.push_back(host);
    const std::uint32_t host_address = try_resolve_host(placement_.hosts[host]);
    remote_hosts_[host] = !is_local_address(host_address);
    const std::uint32_t address = select_address(host, host_address);
    // No connection to the broadcast address succeeds. It stands for a name that does not resolve.
    endpoints.gateway_addresses.push_back(format_address(address != INADDR_ANY ? address : INADDR_BROADCAST));
    front_end_.unserved_gateways.insert(index);
    if (host == self_) reserve_gateway_ports(index);
  }
}

void HostDirectory::reserve_gateway_ports(int index) {
  const GatewayEndpoints& endpoints = state_.endpoints;
  // After a failure, none of them may stay reserved.
  PortReservations ports;
  for (const auto& port : {std::optional(endpoints.http_port), {endpoints.modbus_port}, endpoints.iec104_port}) {
    if (port)
      std::ignore = ports.reserve_ports({.address = endpoints.address, .gateway_count = 1}, *port + index, false);
  }
  ports_.push_back(std::move(ports));
  front_end_.unserved_gateways.erase(index);
}

FrontEndOptions HostDirectory::claim_gateways() {
  const std::scoped_lock lock(mutex_);
  for (const int index : std::set(front_end_.unserved_gateways)) {
    const HostId host = gateway_hosts_[index];
    // A host that this one has never heard may be lost for good, so its address in the placement file counts.
    const std::uint32_t address = own_addresses_.contains(host)
                                      ? own_addresses_[host]
                                      : inet_addr(state_.endpoints.gateway_addresses[index].c_str());
    if (host != self_ && shares_address(host, address)) continue;
    try {
      reserve_gateway_ports(index);
    } catch (const InputError&) {
      // Clients are not given this address, and a third host can have it too.
      continue;
    }
  }
  store_host_file();
  FrontEndOptions options = front_end_;
  options.endpoints = state_.endpoints;
  return options;
}

bool HostDirectory::shares_address(HostId host, std::uint32_t address) const {
  // Each machine has its own loopback addresses.
  return address == own_addresses_.at(self_) && (!is_loopback_address(address) || !remote_hosts_[host]);
}

bool HostDirectory::claim_own_gateway() {
  const std::scoped_lock lock(mutex_);
  for (const int index : std::set(front_end_.unserved_gateways)) {
    if (gateway_hosts_[index] != self_) continue;
    try {
      reserve_gateway_ports(index);
      return true;
    } catch (const InputError&) {
      // The removed host has the ports until it exits.
      continue;
    }
  }
  return false;
}

void HostDirectory::confirm_scenario() const {
  store_scenario(get_directory(), scenario_);
  if (remove(get_unconfirmed_marker_path(get_directory()))) sync_directory(get_directory().get_state_directory());
}

std::vector<HostId> HostDirectory::list_gateway_hosts() {
  const std::scoped_lock lock(mutex_);
  return gateway_hosts_;
}

std::vector<HostId> HostDirectory::list_rack_hosts() const {
  std::vector<HostId> hosts = placement_.node_hosts[0];
  for (std::size_t node = 0; node < hosts.size(); ++node) {
    if (scenario_.plant.layout.get_unit(node) == kNoUnit) hosts[node] = placement_.station_hosts[0];
  }
  return hosts;
}

ReplicaReport HostDirectory::make_report() const {
  ReplicaReport report{.listen_address = listen_addresses_.at(self_), .own_address = own_addresses_.at(self_)};
  if (inet_addr(state_.endpoints.address.c_str()) == INADDR_ANY)
    report.interface_addresses = list_interface_addresses();
  return report;
}

std::uint32_t HostDirectory::select_address(HostId host, std::uint32_t host_address) const {
  const std::uint32_t listen_address = listen_addresses_.contains(host) ? listen_addresses_.at(host) : INADDR_ANY;
  // The loopback address of another machine would send the token to whatever listens on this one.
  const bool is_reachable = host == self_ || !is_loopback_address(listen_address) || is_loopback_address(host_address);
  return listen_address != INADDR_ANY && is_reachable ? listen_address : host_address;
}

std::optional<std::vector<std::string>> HostDirectory::update_addresses(const std::map<HostId, ReplicaReport>& reports,
                                                                        const HostSet& members,
                                                                        const HostNetwork& network) {
  const std::scoped_lock lock(mutex_);
  const json previous_host = describe_host();
  GatewayEndpoints& endpoints = state_.endpoints;
  for (HostId& host : gateway_hosts_) {
    if (members[host]) continue;
    HostSet unused_hosts = members;
    for (const HostId used_host : gateway_hosts_) unused_hosts.reset(used_host);
    host = find_first_host(unused_hosts.any() ? unused_hosts : members);
  }
  std::vector<std::string> console_addresses;
  for (const auto& [host, report] : reports) {
    listen_addresses_[host] = report.listen_address;
    own_addresses_[host] = report.own_address;
    if (host >= placement_.get_founder_count() && is_loopback_address(report.own_address) && !remote_hosts_[host])
      remote_hosts_[host] = !is_local_address(network.get_status(host).address);
    std::ranges::transform(report.interface_addresses, std::back_inserter(console_addresses), format_address);
    const std::uint32_t address =
        host == self_ ? report.own_address : select_address(host, network.get_status(host).address);
    if (address == INADDR_ANY) continue;
    if (!is_loopback_address(address) || is_loopback_address(own_addresses_[self_]))
      console_addresses.push_back(format_address(address));
    for (int index = 0; index < endpoints.gateway_count; ++index) {
      if (gateway_hosts_[index] == host) endpoints.gateway_addresses[index] = format_address(address);
    }
  }
  // Any host can serve a console.
  for (int index = 0; index < endpoints.gateway_count; ++index) endpoints.console_addresses[index] = console_addresses;
  if (describe_host() != previous_host) store_host_file();
  if (previous_host["gateway_addresses"] == endpoints.gateway_addresses) return std::nullopt;
  return endpoints.gateway_addresses;
}

json HostDirectory::describe_host() const {
  json assignment{placement_.station_hosts, placement_.node_hosts};
  json roles{placement_.station_hosts, list_remote_roles(placement_, scenario_.plant.layout)};
  for (const HostAddress& host : std::span(placement_.hosts).first(placement_.get_founder_count())) {
    assignment.push_back(host.name);
    roles.push_back(host.name);
  }
  std::map<int, std::string> served_gateways;
  for (int index = 0; index < state_.endpoints.gateway_count && own_addresses_.at(self_) != INADDR_ANY; ++index) {
    if (!front_end_.unserved_gateways.contains(index))
      served_gateways[index] = format_address(own_addresses_.at(self_));
  }
  return {{"format_version", 1},
          {"served_gateways", served_gateways},
          {"name", placement_.hosts[self_].name},
          {"assignment_checksum", compute_checksum_text(assignment.dump())},
          {"roles_checksum", compute_checksum_text(roles.dump())},
          {"listen_addresses", listen_addresses_},
          {"own_addresses", own_addresses_},
          {"gateway_addresses", state_.endpoints.gateway_addresses},
          {"console_addresses", state_.endpoints.console_addresses}};
}

void HostDirectory::store_host_file() const {
  replace_file_durably(get_directory().get_host_path(), describe_host().dump(1) + '\n');
}

void HostDirectory::record_host() const {
  const json host = describe_host();
  const std::filesystem::path path = get_directory().get_host_path();
  const json stored = exists(path) ? json::parse(read_file(path)) : host;
  if (stored.at("name") != host["name"]) {
    throw InputError("directory {} belongs to host {}; give each host its own --directory",
                     get_directory().get_path().string(), stored["name"].get<std::string>());
  }
  // Only in a share of release 0.3.0 does each node's host matter.
  const bool has_all_disks =
      stored.contains("roles_checksum") && !exists(get_directory().get_path() / kLegacyAgreementPath);
  const char* const key = has_all_disks ? "roles_checksum" : "assignment_checksum";
  if (stored.at(key) != host[key] && !has_unconfirmed_scenario(get_directory())) {
    throw InputError(
        "the plant in {} has run with other hosts, nodes or assignments, and its disks are where those put them; only "
        "addresses, ports, timeouts and the hosts of `peerex add-host` can change",
        get_directory().get_path().string());
  }
  store_host_file();
}

std::string HostDirectory::describe_plant() const {
  // Messages between hosts hold the program's own structures, so the hosts must run the same executable.
  return fmt::format("up {} {}\n{}\n{}", state_.endpoints.http_port, state_.endpoints.modbus_port,
                     format_comparable_scenario(scenario_), get_program_checksum());
}

void HostDirectory::record_exit(int exit_status, std::string_view verdict_text, bool has_stopped_alone) {
  state_.exit_status = exit_status;
  state_.has_finished = true;
  state_.has_stopped_alone = has_stopped_alone;
  store_or_report_exit(get_directory(), state_, verdict_text);
}

}  // namespace peerex
