#include <fmt/core.h>

#include "cli/command.h"
#include "cluster/link/plant_key.h"

namespace peerex {
namespace {

class KeygenCommand : public Subcommand {
 public:
  void add_options(std::vector<Option>& options) override {
    options.push_back({"FILE", &path_, "The key file to create; an existing file is never replaced", true});
  }

  int run_command() override {
    generate_key_file(path_);
    fmt::print("Wrote {}. Copy it to each host of the plant over a secure channel.\n", path_.string());
    return 0;
  }

 private:
  std::filesystem::path path_;
};

const CommandRegistration<KeygenCommand> kRegistration("keygen", "Generate the key that authenticates a plant's hosts");

}  // namespace
}  // namespace peerex
