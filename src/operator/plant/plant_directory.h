#pragma once

#include <chrono>
#include <filesystem>
#include <vector>

#include "config/plant.h"
#include "core/setpoint.h"
#include "operator/plant/endpoints.h"

namespace peerex {

/// In the state directory.
inline constexpr std::string_view kControlSocketName = "control.socket";

/// The content of plant.json.
struct PlantState {
  GatewayEndpoints endpoints;
  /// No run in the directory has reached this cycle, however it ended.
  Cycle cycle_limit = 0;
  /// Of the latest run: 3, no verdict, until it has been checked.
  int exit_status = 3;
  /// False while the latest run goes on, and if it was killed or has failed.
  bool has_finished = false;
  /// With has_finished: this host of several has ended without an agreed stop, as after SIGTERM.
  bool has_stopped_alone = false;
  /// Above 1 in the directory of a cascade. Its endpoints are those of s1.
  int station_count = 1;
};

/// Makes `content` durable. A file of the same size is overwritten in place, which works on a full disk and which a
/// power loss can tear only between sectors. Throws std::system_error.
void overwrite_file(const std::filesystem::path& path, ByteView content);

/// The run directory of a plant that keeps running, with the files that outlive one run.
class PlantDirectory {
 public:
  explicit PlantDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  /// The plant's scenario without its events.
  [[nodiscard]] std::filesystem::path get_scenario_path() const { return get_state_directory() / "scenario.toml"; }
  [[nodiscard]] std::filesystem::path get_log_path() const { return get_state_directory() / "log"; }
  [[nodiscard]] std::filesystem::path get_token_path() const { return get_state_directory() / "token"; }
  /// Exists only if the directory holds one host's share of a plant on several.
  [[nodiscard]] std::filesystem::path get_host_path() const { return get_state_directory() / "host.json"; }
  /// Lists only ids from before store format version 3; see legacy_request_ids.h.
  [[nodiscard]] std::filesystem::path get_request_ids_path() const { return get_state_directory() / "request-ids.v1"; }
  /// The records that are lost as not_archived, in the format of an archive's index.
  [[nodiscard]] std::filesystem::path get_unarchived_index_path() const {
    return get_state_directory() / "unarchived.bin";
  }
  /// Says which archives hold each record; see settled_records_file.h.
  [[nodiscard]] std::filesystem::path get_settled_records_path() const { return get_state_directory() / "settled.bin"; }
  [[nodiscard]] std::filesystem::path get_audit_directory() const { return get_state_directory() / "audit"; }
  [[nodiscard]] std::filesystem::path get_state_directory() const { return path_ / "operator"; }
  [[nodiscard]] std::filesystem::path get_node_directory(const Layout& layout, NodeId node) const {
    return path_ / "nodes" / layout.get_node_name(node);
  }

  /// Returns the directories of a cascade's stations, and none for any other plant.
  [[nodiscard]] std::vector<PlantDirectory> list_stations() const;
  [[nodiscard]] PlantDirectory get_station(int station) const {
    return PlantDirectory(path_ / "stations" / get_station_name(station));
  }
  /// Returns the directory of the cascade if this is that of one of its stations.
  [[nodiscard]] std::optional<PlantDirectory> find_cascade() const;

  /// Returns format_plant_command() for this plant, or for its cascade.
  [[nodiscard]] std::string format_command(std::string_view arguments) const;

  /// Returns the runs that a return to a snapshot has ended, oldest first. Their numbers are their file names.
  [[nodiscard]] std::vector<PlantDirectory> list_ended_runs() const;
  [[nodiscard]] PlantDirectory get_next_ended_run() const;

  /// Creates the directory and marks the plant as running until every process has closed the returned descriptor.
  /// Completes an interrupted DirectoryChange. Throws InputError if a plant runs there, or if the directory holds the
  /// results of `peerex run`.
  [[nodiscard]] FileDescriptor acquire_lock() const;
  /// Waits up to `exit_timeout` for the plant's processes to exit.
  [[nodiscard]] bool is_running(std::chrono::milliseconds exit_timeout = {}) const;
  /// Throws InputError unless the plant is running.
  void require_running() const;
  /// Identifies the present run for wait_until_stopped(), which does not wait for a later one.
  [[nodiscard]] FileDescriptor open_run_handle() const;
  void wait_until_stopped(const FileDescriptor& run_handle) const;
  /// Syncs what a killed run has left in the page cache, because a node treats whatever it reads at boot as durable.
  void sync_files() const;

  [[nodiscard]] bool has_state() const;
  /// Throws InputError if the file is missing or invalid.
  [[nodiscard]] PlantState read_state() const;
  /// The new state is durable on return. Only the first call needs free space.
  void write_state(const PlantState& state) const;

  /// Returns the token for HTTP writes, which it generates if the file is missing.
  [[nodiscard]] std::string load_token() const;

 private:
  [[nodiscard]] std::filesystem::path get_state_path() const { return get_state_directory() / "plant.json"; }

  std::filesystem::path path_;
};

}  // namespace peerex
