#include "operator/distributed/host_directory.h"

#include <arpa/inet.h>
#include <ifaddrs.h>

#include "cluster/link/host_sockets.h"
#include "cluster/takeover/host_calls.h"
#include "core/error.h"
#include "history/checksum.h"
#include "history/run_origin.h"
#include "nodes/controller/store_format.h"
#include "nodes/factory/factory.h"
#include "operator/plant/exit_report.h"
#include "operator/plant/token.h"
#include "operator/runner/earlier_runs.h"
#include "operator/runner/setpoint_stores.h"
#include "storage/data_directory.h"

namespace peerex {

namespace {

constexpr TimeNs kPeerTimeoutNs = 2 * kSecond;
constexpr std::chrono::milliseconds kPeerPollInterval{10};

/// Copies the store, since the run empties `node_directory` and has no initial_state. Does nothing if that fails.
void keep_rejected_store(const PlantDirectory& directory, const std::filesystem::path& node_directory) try {
  const std::string content = read_file(node_directory / kSetpointStorePath);
  const std::filesystem::path path = directory.get_path() / "rejected" / node_directory.filename();
  create_durable_directories(path);
  replace_file_durably(path / fmt::format("{}.{}", kSetpointStorePath, compute_checksum_text(content)), content);
} catch (const std::system_error&) {
  return;
}

}  // namespace

using nlohmann::json;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Setpoint, version, value_pu, mode)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PeerState, origin, is_target_durable, target)

HostDirectory::HostDirectory(const PlantDirectory& directory, Scenario scenario, Placement placement, HostId self,
                             const PlantRunnerOptions& options)
    : scenario_(std::move(scenario)), placement_(std::move(placement)), self_(self), front_end_{directory} {
  scenario_.duration_ns = kNever;
  validate_running_plant(scenario_);
  lock_ = directory.acquire_lock();
  if (!exists(directory.get_host_path()) && (directory.has_state() || exists(directory.get_path() / "nodes"))) {
    throw InputError("directory {} holds a plant that ran without --placement; choose another --directory",
                     directory.get_path().string());
  }
  state_ = resume_directory(directory, scenario_);
  // The hosts agree on the identifier later.
  scenario_.plant.identifier = 0;
  reserve_ports(options);
  // Limits that exclude a stored setpoint are refused before they replace the stored scenario.
  validate_stored_setpoints();
  release_start_space(directory);
  record_host();

  const std::string token = derive_token(placement_.key);
  replace_file(directory.get_token_path(), token + '\n', 0600);
  front_end_ = {directory, state_.endpoints, token, options.allow_modbus_writes};
  control_listener_ = open_control_listener(directory);
  store_scenario(directory, scenario_);
  state_ = {.endpoints = state_.endpoints};
  directory.write_state(state_);
}

void HostDirectory::validate_stored_setpoints() const {
  Scenario scenario = scenario_;
  BootStates states = inspect_stores().at("boot_states");
  const auto find_error = [&]() -> std::string {
    try {
      std::ignore = select_stored_setpoints(states, scenario.plant);
      return {};
    } catch (const InputError& error) {
      return error.what();
    }
  };
  if (find_error().empty()) return;
  // The setpoint may have been replaced while this host was absent.
  for (const json& stores : fetch_peer_stores()) std::ignore = merge_stores(stores, states, scenario);
  if (const std::string error = find_error(); !error.empty())
    throw InputError("{}. If that was done without this host, start it after the others", error);
}

std::vector<json> HostDirectory::fetch_peer_stores() const {
  HostNetwork network(placement_, self_, describe_plant());
  HostCalls calls(network, [](const json&) -> json { throw std::runtime_error("this host is not in a run"); });
  const TimeNs deadline_ns = read_monotonic_clock_ns() + kPeerTimeoutNs;
  std::vector<json> stores;
  for (std::size_t host = 0; host < placement_.hosts.size(); ++host) {
    if (host == self_) continue;
    while (!network.get_status(host).has_passed_datagrams() && read_monotonic_clock_ns() < deadline_ns)
      std::this_thread::sleep_for(kPeerPollInterval);
    if (auto reply = calls.call_host(host, {{"call", "inspect_stores"}}, kPeerTimeoutNs))
      stores.push_back(std::move(*reply));
  }
  return stores;
}

void HostDirectory::reserve_ports(const PlantRunnerOptions& options) {
  const Layout& layout = scenario_.plant.layout;
  GatewayEndpoints& endpoints = state_.endpoints;
  endpoints = {.address = options.address.value_or(resolve_host(placement_.hosts[self_])),
               .http_port = options.http_port.value_or(endpoints.http_port),
               .modbus_port = options.modbus_port.value_or(endpoints.modbus_port),
               .gateway_count = layout.gateway_count,
               .console_addresses = endpoints.console_addresses};
  if (const std::filesystem::path path = get_directory().get_host_path(); exists(path))
    json::parse(read_file(path)).value("listen_addresses", json::array()).get_to(listen_addresses_);
  listen_addresses_[self_] = options.address ? inet_addr(options.address->c_str()) : INADDR_ANY;
  // No connection to this address succeeds. It stands for a name that does not resolve.
  endpoints.gateway_addresses.assign(layout.gateway_count, format_address(INADDR_BROADCAST));
  for (int index = 0; index < layout.gateway_count; ++index) {
    const HostId host = get_gateway_host(index);
    std::ignore = update_gateway_addresses(host, listen_addresses_[host], try_resolve_host(placement_.hosts[host]));
    if (host != self_) continue;
    for (const int port : {endpoints.http_port, endpoints.modbus_port})
      std::ignore = ports_.reserve_ports({.address = endpoints.address, .gateway_count = 1}, port + index, false);
  }
}

bool HostDirectory::has_gateway() const {
  return std::ranges::any_of(placement_.list_nodes(0, self_),
                             [&](NodeId node) { return scenario_.plant.layout.get_role(node) == NodeRole::kGateway; });
}

HostId HostDirectory::get_gateway_host(int index) const {
  return placement_.node_hosts[0][scenario_.plant.layout.get_node(NodeRole::kGateway, kNoUnit, index)];
}

bool HostDirectory::update_gateway_addresses(HostId host, std::uint32_t listen_address, std::uint32_t host_address) {
  // The loopback address of another machine would send the token to whatever listens on this one.
  const bool is_reachable = host == self_ || !is_loopback_address(listen_address) || is_loopback_address(host_address);
  const std::uint32_t address = listen_address != INADDR_ANY && is_reachable ? listen_address : host_address;
  bool has_changed = false;
  for (int index = 0; index < state_.endpoints.gateway_count && address != INADDR_ANY; ++index) {
    if (get_gateway_host(index) != host) continue;
    listen_addresses_[host] = listen_address;
    const std::string text = format_address(address);
    has_changed |= std::exchange(state_.endpoints.gateway_addresses[index], text) != text;
  }
  return has_changed;
}

std::vector<std::string> HostDirectory::list_console_addresses() const {
  if (inet_addr(front_end_.endpoints.address.c_str()) != INADDR_ANY) return {};
  ifaddrs* interfaces = nullptr;
  check_system_call(getifaddrs(&interfaces), "getifaddrs");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(interfaces, freeifaddrs);
  std::vector<std::string> addresses;
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    const in_addr_t address = reinterpret_cast<const sockaddr_in*>(entry->ifa_addr)->sin_addr.s_addr;
    // In a browser, a loopback address names the browser's own machine.
    if (!is_loopback_address(address)) addresses.push_back(format_address(address));
  }
  return addresses;
}

bool HostDirectory::update_console_addresses(int gateway_index, const std::vector<std::string>& addresses) {
  return std::exchange(state_.endpoints.console_addresses[gateway_index], addresses) != addresses;
}

json HostDirectory::describe_host() const {
  json assignment{placement_.station_hosts, placement_.node_hosts};
  for (const HostAddress& host : placement_.hosts) assignment.push_back(host.name);
  return {{"format_version", 1},
          {"name", placement_.hosts[self_].name},
          {"assignment_checksum", compute_checksum_text(assignment.dump())},
          {"listen_addresses", listen_addresses_},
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
  if (stored.at("assignment_checksum") != host["assignment_checksum"]) {
    throw InputError(
        "the plant in {} has run with other hosts, nodes or assignments, and its disks are where those put them; only "
        "addresses, ports and timeouts can change",
        get_directory().get_path().string());
  }
  store_host_file();
}

std::string HostDirectory::describe_plant() const {
  // The text must not depend on the level of the plant file at which a unit's value was given.
  Scenario scenario = scenario_;
  scenario.plant.own_unit_keys.clear();
  scenario.plant.own_network_keys.clear();
  scenario.plant.globs = {};
  // Messages between hosts hold the program's own structures, so the hosts must run the same executable.
  return fmt::format("up {} {}\n{}\n{}", state_.endpoints.http_port, state_.endpoints.modbus_port,
                     format_scenario(scenario), get_program_checksum());
}

void HostDirectory::create_initial_files(const PlantConfig& plant) const {
  const FlowTable no_flows;
  const HostEnvironment environment{plant, no_flows, get_directory().get_path()};
  const std::filesystem::path nodes_path = get_directory().get_path() / "nodes";
  create_durable_directories(nodes_path);
  for (const NodeId node : placement_.list_nodes(0, self_)) {
    if (plant.layout.get_role(node) == NodeRole::kBridge) continue;
    // Data that a node has stored is never replaced, even if every host has lost the agreed state.
    const DataDirectory directory(environment, node);
    if (directory.list_files().empty()) directory.replace_content(get_initial_files(plant, node));
  }
  sync_directory(nodes_path);
}

json HostDirectory::read_stores(const PlantConfig& plant) const {
  json defects = json::array();
  for (const NodeId node : placement_.list_nodes(0, self_)) {
    const Layout& layout = plant.layout;
    if (layout.get_role(node) != NodeRole::kController) continue;
    const auto defect = find_store_defect(get_directory(), plant, layout.get_unit(node), layout.get_role_index(node));
    if (!defect) continue;
    create_durable_directories(get_directory().get_node_directory(layout, node));
    keep_rejected_store(get_directory(), get_directory().get_node_directory(layout, node));
    defects.push_back({{"node", node}, {"message", fmt::format("host {}: {}", placement_.hosts[self_].name, *defect)}});
  }
  return {{"boot_states", read_boot_states(get_directory(), plant)}, {"defects", std::move(defects)}};
}

json HostDirectory::inspect_stores() const {
  PlantConfig plant = scenario_.plant;
  plant.identifier = find_plant_identifier(get_directory(), plant.layout);
  return {{"boot_states", read_boot_states(get_directory(), plant)}, {"defects", json::array()}};
}

void HostDirectory::record_exit(int exit_status, std::string_view verdict_text, bool has_stopped_alone) {
  state_.exit_status = exit_status;
  state_.has_finished = true;
  state_.has_stopped_alone = has_stopped_alone;
  store_or_report_exit(get_directory(), state_, verdict_text);
}

std::string merge_stores(const json& stores, BootStates& states, Scenario& scenario) {
  const BootStates host_states = stores.at("boot_states");
  states.resize(host_states.size());
  for (std::size_t unit = 0; unit < states.size(); ++unit)
    states[unit].insert(states[unit].end(), host_states[unit].begin(), host_states[unit].end());
  std::string messages;
  for (const json& defect : stores.at("defects")) {
    scenario.events.push_back(make_lost_disk_event(scenario.plant, defect.at("node")));
    messages += fmt::format("{}, and counts as a lost disk\n", defect.at("message").get<std::string>());
  }
  return messages;
}

}  // namespace peerex
