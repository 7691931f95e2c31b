#include <fmt/core.h>

#include "cli/shared_options.h"

namespace peerex {
namespace {

class ShowCommand : public Subcommand {
 public:
  void add_options(std::vector<Option>& options) override { scenario_options_.add_options(options); }

  int run_command() override {
    fmt::print("{}", format_scenario(scenario_options_.load_scenario()));
    return 0;
  }

 private:
  ScenarioOptions scenario_options_;
};

const CommandRegistration<ShowCommand> kRegistration(
    "show", "Print a scenario with its plant file, overrides, globs and repetitions resolved");

}  // namespace
}  // namespace peerex
