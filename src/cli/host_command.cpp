#include "cli/cascade_command.h"
#include "cli/run_command.h"
#include "cluster/remote/node_server.h"
#include "cluster/remote/remote_nodes.h"
#include "executor/realtime/realtime.h"
#include "operator/runner/initial_state.h"

namespace peerex {
namespace {

/// Messages between hosts hold the program's own structures, so the hosts must run the same executable.
std::string describe_run(const Scenario& scenario, Runtime runtime) {
  return fmt::format("{}\n{}\n{}", get_name(runtime), format_scenario(scenario), read_file("/proc/self/exe"));
}

int run_share(HostNetwork& network, const Scenario& scenario, RunOptions options) {
  const Placement& placement = network.get_placement();
  const int station = placement.list_stations(network.get_own_id()).front();
  const bool is_realtime = options.runtime == Runtime::kRealtime;
  if (is_realtime) validate_realtime_placement(placement, scenario.plant.layout);
  if (placement.station_hosts[station] == network.get_own_id()) {
    if (scenario.plant.station_count > 1) return run_cascade_share(scenario, options, &network);
    if (is_realtime) return run_and_report(scenario, options, &network);
    RemoteNodes remote_nodes(network, 0, options);
    return run_and_report(scenario, options);
  }
  if (is_realtime) {
    serve_realtime_nodes(scenario, options, network);
  } else {
    serve_remote_nodes(network, station, scenario.plant, options);
  }
  fmt::print("The run has ended. Its verdict is on host {}.\n", placement.hosts[placement.station_hosts[station]].name);
  return 0;
}

class HostCommand : public Subcommand {
 public:
  void add_options(std::vector<Option>& options) override {
    arguments_.add_options(options);
    options.push_back({"--placement", &placement_path_, "The file that assigns stations and nodes to hosts", true});
    options.push_back({"--name", &name_, "This host's name in the placement file", true});
  }

  int run_command() override {
    const Scenario scenario = arguments_.load_scenario();
    reject_initial_state(scenario);
    const RunOptions options = arguments_.get_run_options();
    const Placement placement = load_placement(placement_path_, scenario.plant);
    HostNetwork network(placement, placement.find_host(name_), describe_run(scenario, options.runtime));
    return run_share(network, scenario, options);
  }

 private:
  RunArguments arguments_;
  std::filesystem::path placement_path_;
  std::string name_;
};

const CommandRegistration<HostCommand> kRegistration("host", "Run this machine's share of a plant that spans several");

}  // namespace
}  // namespace peerex
