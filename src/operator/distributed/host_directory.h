#pragma once

#include <nlohmann/json.hpp>

#include "cluster/link/placement.h"
#include "operator/runner/plant_runner.h"
#include "operator/runner/setpoint_stores.h"

namespace peerex {

/// One host's directory and ports in a running plant on several hosts.
class HostDirectory {
 public:
  /// Claims them. Throws InputError. No thread outlasts it, so the caller may fork afterwards.
  HostDirectory(const PlantDirectory& directory, Scenario scenario, Placement placement, HostId self,
                const PlantRunnerOptions& options);

  [[nodiscard]] const PlantDirectory& get_directory() const { return front_end_.directory; }
  [[nodiscard]] const Scenario& get_scenario() const { return scenario_; }
  [[nodiscard]] const Placement& get_placement() const { return placement_; }
  [[nodiscard]] HostId get_own_id() const { return self_; }
  [[nodiscard]] const FrontEndOptions& get_front_end_options() const { return front_end_; }
  [[nodiscard]] const FileDescriptor& get_control_listener() const { return control_listener_; }
  /// Returns what all hosts must have in common.
  [[nodiscard]] std::string describe_plant() const;
  [[nodiscard]] bool has_gateway() const;
  [[nodiscard]] HostId get_gateway_host(int index) const;
  /// Returns the address of --address in network byte order, or 0 if it is absent or 0.0.0.0.
  [[nodiscard]] std::uint32_t get_listen_address() const { return listen_addresses_.at(self_); }
  /// Takes a peer's get_listen_address() and the address that its name has now, for the commands and for the gateways
  /// that start later. Returns whether a gateway's address has changed, so that store_host_file() is due.
  [[nodiscard]] bool update_gateway_addresses(HostId host, std::uint32_t listen_address, std::uint32_t host_address);
  /// Returns this machine's addresses other than loopback if its gateways listen on 0.0.0.0. Thread-safe.
  [[nodiscard]] std::vector<std::string> list_console_addresses() const;
  /// Takes list_console_addresses() of a gateway's host. Returns whether store_host_file() is due.
  [[nodiscard]] bool update_console_addresses(int gateway_index, const std::vector<std::string>& addresses);
  [[nodiscard]] const GatewayEndpoints& get_endpoints() const { return state_.endpoints; }
  void store_host_file() const;

  /// Gives this host's nodes the disks of a new plant.
  void create_initial_files(const PlantConfig& plant) const;
  /// Returns the "boot_states" of this host's controllers, and the "defects" of their stores.
  [[nodiscard]] nlohmann::json read_stores(const PlantConfig& plant) const;
  /// Like read_stores() without the defects, for a caller that need not know the agreed identifier.
  [[nodiscard]] nlohmann::json inspect_stores() const;
  void record_exit(int exit_status, std::string_view verdict_text, bool has_stopped_alone);

 private:
  [[nodiscard]] nlohmann::json describe_host() const;
  /// Throws InputError if the directory belongs to another host, placement or kind of plant.
  void record_host() const;
  /// Throws InputError if the limits exclude a setpoint of this host's stores that no started peer has replaced.
  void validate_stored_setpoints() const;
  /// Returns inspect_stores() of each host that has started with the same plant, through a temporary HostNetwork.
  [[nodiscard]] std::vector<nlohmann::json> fetch_peer_stores() const;
  void reserve_ports(const PlantRunnerOptions& options);

  Scenario scenario_;
  Placement placement_;
  HostId self_;
  FrontEndOptions front_end_;
  FileDescriptor lock_;
  PlantState state_;
  /// Of this host and those with a gateway, as far as they are known.
  std::map<HostId, std::uint32_t> listen_addresses_;
  PortReservations ports_;
  FileDescriptor control_listener_;
};

/// Appends the boot states of a result of read_stores(), and adds each lost store to `scenario`. Returns a line about
/// each of those.
[[nodiscard]] std::string merge_stores(const nlohmann::json& stores, BootStates& states, Scenario& scenario);

}  // namespace peerex
