#include <fcntl.h>

#include "cli/command.h"
#include "core/error.h"
#include "core/file.h"

namespace peerex {

std::string_view get_starter_scenario_text();

namespace {

class InitCommand : public Subcommand {
 public:
  void add_options(std::vector<Option>& options) override {
    options.push_back({"FILE", &path_, "The file to create; an existing file is never overwritten"});
  }

  int run_command() override {
    try {
      write_all(open_file(path_, O_WRONLY | O_CREAT | O_EXCL), std::as_bytes(std::span(get_starter_scenario_text())));
    } catch (const std::system_error& error) {
      throw InputError("{}", error.what());
    }
    fmt::print("Wrote {}. Its first lines say how to run it.\n", path_.string());
    return 0;
  }

 private:
  std::filesystem::path path_ = "scenario.toml";
};

const CommandRegistration<InitCommand> kRegistration("init", "Writes a commented scenario to start from");

}  // namespace
}  // namespace peerex
