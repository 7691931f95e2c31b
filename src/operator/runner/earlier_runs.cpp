#include "operator/runner/earlier_runs.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include "config/scenario.h"
#include "core/diagnostic.h"
#include "core/file_tree.h"
#include "history/unavailable_files.h"

namespace peerex {
namespace {

constexpr int kKeptRunCount = 4;
constexpr off_t kStartSpaceBytes = 1 << 20;
/// On a full disk each start takes one share, until the rotation deletes the run that took the first.
constexpr off_t kReserveBytes = (kKeptRunCount + 1) * kStartSpaceBytes;

/// A start creates about this many files and directories, besides the initial state.
constexpr int kStartInodeCount = 24;
constexpr int kReserveInodeCount = (kKeptRunCount + 1) * kStartInodeCount;

std::filesystem::path get_reserved_inodes_path(const PlantDirectory& directory) {
  return directory.get_state_directory() / "reserved_inodes";
}

std::filesystem::path get_reserve_path(const PlantDirectory& directory) {
  return directory.get_state_directory() / "reserve";
}

/// Frees the name `newest` by renaming it to NAME.2, NAME.2 to NAME.3, and so on. Deletes the oldest.
void rotate_directories(const std::filesystem::path& newest) {
  const auto get_path = [&](int age) {
    return age == 1 ? newest.string() : fmt::format("{}.{}", newest.string(), age);
  };
  int age = 1;
  while (age < kKeptRunCount && std::filesystem::exists(get_path(age))) ++age;
  std::filesystem::remove_all(get_path(age));
  for (; age > 1; --age) std::filesystem::rename(get_path(age - 1), get_path(age));
}

bool holds_history(const PlantDirectory& directory) {
  return exists(directory.get_path() / "history") && exists(directory.get_path() / "replay.toml");
}

void move_reports(const std::filesystem::path& source, const std::filesystem::path& destination) {
  for (const char* const name : {"report.json", "report.html", "junit.xml", "original.report.json",
                                 "original.report.html", "original.junit.xml"}) {
    if (exists(source / name)) move_tree(source / name, destination / name);
  }
}

/// The history moves last. `nodes_target` leads from `destination` to the directory's nodes.
void move_run(const PlantDirectory& directory, const std::filesystem::path& destination,
              const std::filesystem::path& nodes_target, bool moves_log) {
  const std::filesystem::path& source = directory.get_path();
  create_directories(destination);
  // `check` and `export` find the record files through this link.
  if (!is_symlink(destination / "nodes")) create_directory_symlink(nodes_target, destination / "nodes");
  std::ignore = open_file(destination / kEarlierRunMarkerName, O_WRONLY | O_CREAT);
  // The original marks the directory as a run until the next run replaces it.
  remove(destination / "replay.toml");
  link_or_copy_file(source / "replay.toml", destination / "replay.toml");
  move_reports(source, destination);
  move_initial_state(directory, destination);
  for (const std::filesystem::path& path : {directory.get_log_path(), source / "history"}) {
    if (exists(path) && (moves_log || path != directory.get_log_path())) move_tree(path, destination / path.filename());
  }
  for (const std::filesystem::path& path : {destination, directory.get_state_directory(), source}) sync_directory(path);
}

}  // namespace

void move_initial_state(const PlantDirectory& directory, const std::filesystem::path& destination) {
  const std::filesystem::path path = directory.get_path() / kInitialStateDirectory;
  try {
    if (exists(path)) move_tree(path, destination / kInitialStateDirectory);
  } catch (const std::system_error& error) {
    // A copy has every record of a volume. The plant must start even if the earlier run cannot be replayed.
    if (error.code() != std::errc::no_space_on_device) throw;
    print_diagnostic("peerex: {} cannot be replayed: {}\n", destination.string(), error.what());
    remove_all(destination / (std::string(kInitialStateDirectory) + ".tmp"));
    remove_all(path);
  }
}

void keep_previous_run(const PlantDirectory& directory, bool moves_log) {
  const std::filesystem::path& source = directory.get_path();
  const std::filesystem::path destination = directory.get_state_directory() / "previous";
  if (!holds_history(directory)) return;
  // A move of this run that was killed before the history is completed.
  const bool has_replay = exists(destination / "replay.toml");
  const bool is_interrupted =
      exists(destination) && !exists(destination / "history") &&
      (!has_replay || read_file(source / "replay.toml").starts_with(read_file(destination / "replay.toml")));
  if (!is_interrupted) rotate_directories(destination);
  move_run(directory, destination, kEarlierRunNodesTarget, moves_log);
}

void keep_previous_cascade_run(const PlantDirectory& directory, std::span<const PlantDirectory> stations) {
  const std::filesystem::path& source = directory.get_path();
  const std::filesystem::path destination = directory.get_state_directory() / "previous";
  // A move that was killed is completed here.
  const std::filesystem::path staging = directory.get_state_directory() / "previous.new";
  if (!exists(staging) && std::ranges::none_of(stations, holds_history)) return;
  for (const PlantDirectory& station : stations) {
    const std::filesystem::path name = station.get_path().lexically_relative(source);
    if (holds_history(station)) move_run(station, staging / name, "../../../.." / name / "nodes", false);
  }
  move_reports(source, staging);
  for (const std::filesystem::path& path :
       {source / "replay.toml", source / "stations" / "summaries.json", directory.get_log_path()}) {
    if (exists(path))
      rename(path, staging / (path == directory.get_log_path() ? "log" : path.lexically_relative(source)));
  }
  rotate_directories(destination);
  rename(staging, destination);
  for (const std::filesystem::path& path :
       {destination / "stations", destination, directory.get_state_directory(), source})
    sync_directory(path);
}

void reserve_start_space(const PlantDirectory& directory) {
  const FileDescriptor file(open(get_reserve_path(directory).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666));
  std::ignore = fallocate(file.get(), 0, 0, kReserveBytes);
  const std::filesystem::path path = get_reserved_inodes_path(directory);
  mkdir(path.c_str(), 0777);
  for (int index = 0; index < kReserveInodeCount; ++index)
    mknod((path / std::to_string(index)).c_str(), S_IFREG | 0666, 0);
}

void release_start_space(const PlantDirectory& directory) {
  for (int index = kReserveInodeCount - 1, count = 0; index >= 0 && count < kStartInodeCount; --index)
    count += static_cast<int>(unlink((get_reserved_inodes_path(directory) / std::to_string(index)).c_str()) == 0);
  const FileDescriptor file(open(get_reserve_path(directory).c_str(), O_WRONLY | O_CLOEXEC));
  if (file.get() < 0) return;
  std::ignore = ftruncate(file.get(), std::max<off_t>(lseek(file.get(), 0, SEEK_END) - kStartSpaceBytes, 0));
}

}  // namespace peerex
