#include <fmt/chrono.h>
#include <sys/socket.h>
#include <unistd.h>

#include "cli/plant_command.h"
#include "cli/running_hosts.h"
#include "core/diagnostic.h"
#include "core/error.h"
#include "operator/distributed/run_start.h"
#include "operator/plant/control_socket.h"
#include "operator/runner/backup_content.h"
#include "operator/runner/plant_run.h"

namespace peerex {
namespace {

void reject_outdated_host(const PlantDirectory& directory) {
  if (const std::optional<std::string> address = find_running_host(directory)) {
    throw InputError(
        "the plant is running at {}, so the host in {} may lack some of its data; back it up on a running host",
        *address, directory.get_path().string());
  }
  const std::optional<RunEnd> end = read_run_end(directory);
  if (!end || !end->files_checksum) return;
  const DiskChanges changes = find_disk_changes(directory, end->files_checksum);
  if (changes.damaged_files.empty()) return;
  throw InputError("{} has changed since run {} ended; back the plant up on another host, or while it runs",
                   (directory.get_path() / changes.damaged_files.begin()->first).string(), end->number);
}

/// A host that does not answer can have had a later run.
void warn_of_later_runs(const PlantDirectory& directory) {
  const auto stop_time =
      std::chrono::file_clock::to_sys(last_write_time(directory.get_state_directory() / "plant.json"));
  print_diagnostic(
      "peerex: the backup has the plant as this host stopped it, at {:%F %T} UTC. If other hosts have run it since, "
      "back "
      "it up on one of those.\n",
      fmt::gmtime(std::chrono::system_clock::to_time_t(stop_time)));
}

/// Only this process writes the file, so that the plant never waits for its disk.
void receive_backup(const FileDescriptor& connection, BackupOutput& output) {
  std::array<int, 2> sockets{};
  check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()), "socketpair");
  const FileDescriptor stream(sockets[0]);
  send_control_file(connection.get(), FileDescriptor(sockets[1]));
  std::vector<std::byte> buffer(1 << 20);
  while (const std::size_t size = check_system_call(
             TEMP_FAILURE_RETRY(read(stream.get(), buffer.data(), buffer.size())), "cannot receive the backup"))
    output.append_bytes(std::span(buffer).first(size));
}

class BackupCommand : public PlantCommand {
  void add_plant_options(std::vector<Option>& options) override {
    options = {
        {"FILE", &path_, "The backup to create, such as plant.tar.zst; an existing file is never replaced", true}};
  }

  int run_on_plant(const PlantDirectory& directory) override {
    if (!is_directory(absolute(path_).parent_path()))
      throw InputError("FILE {}: its directory does not exist", path_.string());
    if (!directory.is_running()) {
      const bool is_host = exists(directory.get_host_path());
      if (is_host) reject_outdated_host(directory);
      back_up_stopped_plant(directory, path_);
      fmt::print("Wrote {}, from the stopped plant.\n", path_.string());
      if (is_host) warn_of_later_runs(directory);
      return 0;
    }
    BackupOutput output(path_);
    synchronize_host(directory);
    const FileDescriptor connection =
        send_simulator_request(directory, SimulatorCommand::kBackup, {{"path", absolute(path_)}});
    nlohmann::json reply = receive_simulator_reply(connection.get());
    // A running plant of release 0.4.0 writes to the path instead.
    if (reply.contains("needs_file")) {
      receive_backup(connection, output);
      reply = receive_simulator_reply(connection.get());
      output.commit();
    }
    fmt::print("Wrote {}, at plant time {:.0f} ms.\n", path_.string(), reply.at("plant_ms").get<double>());
    return 0;
  }

  std::filesystem::path path_;
};

/// Release 0.4.0 stored the rate of generated requests, which a host that is given a copy of the file would send.
void remove_stored_traffic(const PlantDirectory& directory) try {
  const Scenario scenario = load_scenario(directory.get_scenario_path());
  if (scenario.operators.rate_per_s > 0) store_scenario(directory, scenario);
} catch (const InputError&) {
  // `peerex up` reports it.
  return;
}

class RestoreCommand : public PlantCommand {
  void add_plant_options(std::vector<Option>& options) override {
    options = {{"FILE", &path_, "A file that `peerex backup` wrote", true}};
  }

  int run_on_plant(const PlantDirectory& directory) override {
    const std::size_t file_count = restore_backup(path_, directory);
    remove_stored_traffic(directory);
    fmt::print("Restored {} files to {}; {} starts the plant.\n", file_count, directory.get_path().string(),
               directory.format_command("up"));
    return 0;
  }

  std::filesystem::path path_;
};

const CommandRegistration<BackupCommand> kBackupRegistration(
    "backup", "Save a plant's setpoints, records, users and logs to a file, also while it runs");
const CommandRegistration<RestoreCommand> kRestoreRegistration("restore", "Unpack a backup into an empty directory");

}  // namespace
}  // namespace peerex
