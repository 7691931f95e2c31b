#pragma once

#include "cli/command.h"
#include "operator/plant/plant_directory.h"

namespace peerex {

/// A subcommand that acts on the directory of a plant that keeps running.
class PlantCommand : public Subcommand {
 public:
  void add_options(std::vector<Option>& options) final {
    add_plant_options(options);
    options.push_back({"-d,--directory", &directory_, "The plant's directory"});
  }

  int run_command() final { return run_on_plant(PlantDirectory(directory_)); }

 private:
  virtual void add_plant_options(std::vector<Option>& /*options*/) {}
  [[nodiscard]] virtual int run_on_plant(const PlantDirectory& directory) = 0;

  std::filesystem::path directory_ = "runs/plant";
};

}  // namespace peerex
