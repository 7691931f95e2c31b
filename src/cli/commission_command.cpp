#include "cli/shared_options.h"
#include "commission/commissioning_report.h"
#include "config/names.h"
#include "config/operating_point_error.h"
#include "config/plant_file.h"
#include "core/error.h"
#include "plugin/library.h"

namespace peerex {
namespace {

class CommissionCommand : public Subcommand {
 public:
  void add_options(std::vector<Option>& options) override {
    scenario_options_.add_options(options);
    options.push_back(make_allow_plugins_option());
    options.push_back({"--output", &options_.output_directory, "Directory for the results and the runs", true});
    options.push_back({"--force", &options_.replace_existing, "Replace the results that the directory holds"});
    options.push_back({"--unit", &unit_name_, "The unit to test; in a cascade with its station, as s2.u01"});
    options.push_back({.name = "--procedure",
                       .destination = &options_.procedure_names,
                       .description = "Run only this procedure; may be repeated",
                       .choices = list_procedure_names()});
    options.push_back(make_jobs_option(options_.job_count));
  }

  int run_command() override try {
    Scenario scenario = scenario_options_.load_scenario();
    const auto [station, name] = split_station_prefix(scenario.plant.station_count, unit_name_);
    scenario = get_station_scenario(scenario, station);
    const std::optional<UnitId> unit = scenario.plant.layout.find_unit(name);
    if (!unit)
      throw InputError("--unit {0}: the plant's units are {1}u01 to {1}{2}", unit_name_,
                       get_station_prefix(scenario.plant.station_count, station),
                       get_unit_name(scenario.plant.layout.unit_count - 1));
    reject_overrides_hidden_for_unit(scenario_options_.overrides, scenario.plant, *unit);
    load_plugins(scenario, scenario_options_.overrides);
    options_.unit = *unit;
    const CommissioningResult result = commission_unit(scenario, options_);
    fmt::print("{}Plots: {}\n", format_commissioning_summary(result),
               (options_.output_directory / "commission.html").string());
    return result.get_verdict() == Verdict::kFail ? 1 : 0;
  } catch (const OperatingPointError& error) {
    scenario_options_.throw_with_location(error);
  }

 private:
  ScenarioOptions scenario_options_;
  CommissioningOptions options_;
  std::string unit_name_ = "u01";
};

const CommandRegistration<CommissionCommand> kRegistration(
    "commission", "Run step, load-rejection, limiter and changeover tests on a unit");

}  // namespace
}  // namespace peerex
