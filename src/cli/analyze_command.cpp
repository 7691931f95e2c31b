#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/shared_options.h"
#include "core/diagnostic.h"
#include "network/analysis/analysis_output.h"

namespace peerex {
namespace {

class AnalyzeCommand : public Subcommand {
 public:
  void add_options(std::vector<Option>& options) override {
    scenario_options_.add_options(options);
    options.push_back({"--json", &is_json_, "Print the figures of every flow and port as JSON"});
  }

  int run_command() override {
    const PlantConfig plant = scenario_options_.load_scenario().plant;
    nlohmann::json document;
    std::vector<std::string> rejected_stations;
    // The bounds of equal stations are equal.
    for (int station = 0; station < (plant.stations ? plant.station_count : 1); ++station) {
      const FlowTable flows = build_flow_table(plant.get_station(station));
      const NetworkAnalysis analysis = analyze_network(plant.get_station(station), flows);
      const std::string name = get_station_name(station);
      if (!analysis.is_accepted()) rejected_stations.push_back(name);
      if (!is_json_) {
        const std::string heading = fmt::format("{}Station {}\n\n", station > 0 ? "\n" : "", name);
        fmt::print("{}{}", plant.stations ? heading : "", format_analysis(analysis));
        continue;
      }
      (plant.stations ? document["stations"][name] : document) = make_analysis_json(analysis);
      if (const std::string warning = format_analysis_warning(analysis); !warning.empty())
        print_diagnostic("{}{}", plant.stations ? name + ": " : "", warning);
    }
    if (is_json_) {
      fmt::print("{}\n", document.dump(2));
    } else if (plant.stations && !rejected_stations.empty()) {
      fmt::print("\nThe cascade is not accepted, because of {}.\n", fmt::join(rejected_stations, ", "));
    }
    return rejected_stations.empty() ? 0 : 1;
  }

 private:
  ScenarioOptions scenario_options_;
  bool is_json_ = false;
};

const CommandRegistration<AnalyzeCommand> kRegistration(
    "analyze", "Check the network's delay bounds and its capacity for every class, without running");

}  // namespace
}  // namespace peerex
