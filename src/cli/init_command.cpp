#include <fmt/core.h>

#include "cli/shared_options.h"

namespace peerex {

std::string_view get_starter_scenario_text();

namespace {

class InitCommand : public Subcommand {
 public:
  void add_options(std::vector<Option>& options) override {
    options.push_back({"FILE", &path_, "The file to create; an existing file is never overwritten"});
  }

  int run_command() override {
    create_output_file(path_, get_starter_scenario_text());
    fmt::print("Wrote {}. Its first lines say how to run it.\n", path_.string());
    return 0;
  }

 private:
  std::filesystem::path path_ = "scenario.toml";
};

const CommandRegistration<InitCommand> kRegistration("init", "Write a commented scenario to start from");

}  // namespace
}  // namespace peerex
