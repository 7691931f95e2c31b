#pragma once

#include <nlohmann/json.hpp>

#include "cluster/link/placement.h"
#include "core/shared_memory.h"
#include "operator/distributed/host_monitor.h"
#include "operator/runner/plant_runner.h"

namespace peerex {

/// Returns whether the directory's scenario is only that of a command which has never joined a plant.
[[nodiscard]] bool has_unconfirmed_scenario(const PlantDirectory& directory);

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
  [[nodiscard]] ExecutorLink& get_executor_link() const { return *executor_link_.get_pointer<ExecutorLink>(); }
  /// Returns what all hosts must have in common.
  [[nodiscard]] std::string describe_plant() const;
  /// Returns whether this host runs nodes for an executor on another.
  [[nodiscard]] bool has_rack() const {
    return self_ != placement_.station_hosts[0] && std::ranges::count(list_rack_hosts(), self_) > 0;
  }
  /// By node: the host that runs it. For the nodes that follow the executor, that is the station's host.
  [[nodiscard]] std::vector<HostId> list_rack_hosts() const;
  /// By gateway: the host whose address clients are given. Two gateways never share one if there are two hosts.
  /// Thread-safe.
  [[nodiscard]] std::vector<HostId> list_gateway_hosts();

  /// Returns this host's report with only its addresses.
  [[nodiscard]] ReplicaReport make_report() const;
  /// Stores the addresses in `reports`, for the commands and the gateways. A gateway whose host is not among the
  /// `members` gets another. Returns the gateways' addresses if they have changed. Thread-safe. Throws
  /// std::system_error.
  std::optional<std::vector<std::string>> update_addresses(const std::map<HostId, ReplicaReport>& reports,
                                                           const HostSet& members, const HostNetwork& network);
  /// Returns the options of a new replica's gateways. They also serve the ports of other hosts' gateways, unless those
  /// have this host's address. Thread-safe.
  [[nodiscard]] FrontEndOptions claim_gateways();
  /// Returns true once it has reserved the ports of a gateway that has been given to this host since claim_gateways().
  /// Only a new replica serves them. Thread-safe.
  [[nodiscard]] bool claim_own_gateway();
  /// Stores the scenario as that of the directory's plant. Call it once the hosts have agreed on it.
  void confirm_scenario() const;

  void record_exit(int exit_status, std::string_view verdict_text, bool has_stopped_alone);

 private:
  [[nodiscard]] nlohmann::json describe_host() const;
  /// Throws InputError if the directory belongs to another host, placement or kind of plant.
  void record_host() const;
  void store_host_file() const;
  /// Returns the address at which this host reaches the gateways of `host`, or 0. `host_address` is that of its name.
  [[nodiscard]] std::uint32_t select_address(HostId host, std::uint32_t host_address) const;
  /// Returns whether the gateways of `host` may listen on the same sockets as those of this one.
  [[nodiscard]] bool shares_address(HostId host, std::uint32_t address) const;
  void reserve_gateway_ports(int index);
  void reserve_ports(const PlantRunnerOptions& options);

  Scenario scenario_;
  Placement placement_;
  HostId self_;
  SharedMemory executor_link_{sizeof(ExecutorLink)};
  FrontEndOptions front_end_;
  FileDescriptor lock_;
  PlantState state_;
  /// Guards the endpoints of state_, and the members below.
  std::mutex mutex_;
  std::vector<HostId> gateway_hosts_;
  /// ReplicaReport::listen_address and own_address of each host that has ever been heard.
  std::map<HostId, std::uint32_t> listen_addresses_;
  std::map<HostId, std::uint32_t> own_addresses_;
  /// Those whose address belongs to another machine or network namespace.
  HostSet remote_hosts_;
  std::vector<PortReservations> ports_;
  FileDescriptor control_listener_;
};

}  // namespace peerex
