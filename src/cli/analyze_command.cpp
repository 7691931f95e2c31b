#include <fmt/core.h>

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
    const Scenario scenario = scenario_options_.load_scenario();
    const FlowTable flows = build_flow_table(scenario.plant);
    const NetworkAnalysis analysis = analyze_network(scenario.plant, flows);
    if (is_json_) {
      fmt::print("{}\n", make_analysis_json(analysis).dump(2));
      print_diagnostic("{}", format_analysis_warning(analysis));
    } else {
      fmt::print("{}", format_analysis(analysis));
    }
    return analysis.is_accepted() ? 0 : 1;
  }

 private:
  ScenarioOptions scenario_options_;
  bool is_json_ = false;
};

const CommandRegistration<AnalyzeCommand> kRegistration(
    "analyze", "Check the network's delay bounds and its capacity for every class, without running");

}  // namespace
}  // namespace peerex
