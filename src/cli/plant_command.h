#pragma once

#include "cli/command.h"
#include "core/command_text.h"
#include "operator/plant/plant_directory.h"

namespace peerex {

/// A subcommand that acts on the directory of a plant that keeps running.
class PlantCommand : public Subcommand {
 public:
  void add_options(std::vector<Option>& options) final;
  int run_command() final;

 protected:
  /// What the command acts on in a cascade.
  enum class CascadeScope : std::uint8_t {
    kNothing,
    kWholeCascade,
    /// The running station that --station names.
    kOneStation,
    /// The station that --station names, or else the whole cascade.
    kStationOrCascade,
  };

 private:
  [[nodiscard]] virtual CascadeScope get_cascade_scope() const { return CascadeScope::kNothing; }
  virtual void add_plant_options(std::vector<Option>& /*options*/) {}
  [[nodiscard]] virtual int run_on_plant(const PlantDirectory& directory) = 0;
  /// Throws InputError if the command cannot act on what the options name.
  [[nodiscard]] PlantDirectory select_directory() const;

  std::filesystem::path directory_ = kDefaultPlantDirectory;
  std::string station_name_;
};

}  // namespace peerex
