#include <fmt/chrono.h>

#include "cli/plant_command.h"
#include "core/cpus.h"
#include "core/diagnostic.h"
#include "core/error.h"
#include "operator/plant/control_socket.h"
#include "operator/runner/snapshot_migration.h"
#include "operator/runner/snapshots.h"

namespace peerex {
namespace {

using nlohmann::json;

/// The default of `peerex up`.
constexpr std::uint64_t kMigrationHistoryBytes = 256 << 20;

void print_snapshots(const PlantDirectory& directory) {
  std::ignore = directory.read_state();
  const json snapshots = list_snapshots(directory);
  if (snapshots.empty()) return fmt::print("The plant has no snapshot.\n");
  fmt::print("{:24} {:>14}  {}\n", "Name", "Plant time, ms", "Saved, UTC");
  for (const json& snapshot : snapshots) {
    fmt::print("{:24} {:14.0f}  {:%F %T}\n", snapshot["name"].get<std::string>(), snapshot["plant_ms"].get<double>(),
               fmt::gmtime(snapshot["unix_s"].get<std::time_t>()));
  }
}

RunOptions get_migration_options() {
  RunOptions options;
  // The plant keeps running meanwhile.
  options.job_count = std::max(static_cast<int>(get_allowed_cpus().size()) / 2, 1);
  options.history.retention_bytes = kMigrationHistoryBytes;
  options.history.segment_bytes = kMigrationHistoryBytes / 8;
  options.on_warning = [](const std::string& text) { print_diagnostic("peerex: warning: {}", text); };
  return options;
}

class SnapshotCommand : public PlantCommand {
  void add_plant_options(std::vector<Option>& options) override {
    options = {{"ACTION", &action_, "", true, std::nullopt, {"save", "list", "restore"}},
               {"NAME", &name_, "The snapshot to save or to return to"}};
  }

  int run_on_plant(const PlantDirectory& directory) override {
    if (name_.empty() != (action_ == "list"))
      throw InputError("`peerex snapshot {}` takes {} NAME", action_, name_.empty() ? "a" : "no");
    if (action_ == "list") {
      print_snapshots(directory);
      return 0;
    }
    std::ignore = get_snapshot_path(directory, name_);
    directory.require_running();
    if (exists(directory.get_host_path()))
      throw InputError("a plant on several hosts has no snapshots; `peerex backup` saves its data");
    const bool is_save = action_ == "save";
    if (!is_save) migrate_snapshot(directory, name_, get_migration_options());
    const SimulatorCommand command = is_save ? SimulatorCommand::kSaveSnapshot : SimulatorCommand::kRestoreSnapshot;
    const json reply = receive_simulator_reply(send_simulator_request(directory, command, {{"name", name_}}).get());
    if (is_save) {
      fmt::print("Saved {} at plant time {:.0f} ms.\n", name_, reply.at("plant_ms").get<double>());
    } else {
      fmt::print("The run has ended with the verdict {}, and is kept in {}.\nRun {} continues from {} at {:.0f} ms.\n",
                 reply.at("verdict").get<std::string>(), reply.at("ended_run").get<std::string>(),
                 reply.at("number").get<int>(), name_, reply.at("plant_ms").get<double>());
      if (const std::string warning = read_migration_warning(directory, name_); !warning.empty())
        print_diagnostic("peerex: warning: {}.\n", warning);
    }
    return 0;
  }

  std::string action_;
  std::string name_;
};

const CommandRegistration<SnapshotCommand> kRegistration(
    "snapshot", "Save the running plant's whole state under a name, or return to it");

}  // namespace
}  // namespace peerex
