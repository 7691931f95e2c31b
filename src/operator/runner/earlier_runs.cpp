#include "operator/runner/earlier_runs.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "config/scenario.h"
#include "history/unavailable_files.h"

namespace peerex {
namespace {

constexpr int kKeptRunCount = 4;
constexpr off_t kStartSpaceBytes = 1 << 20;
/// On a full disk each start takes one share, until the rotation deletes the run that took the first.
constexpr off_t kReserveBytes = (kKeptRunCount + 1) * kStartSpaceBytes;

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

}  // namespace

void keep_previous_run(const PlantDirectory& directory, bool moves_log) {
  const std::filesystem::path& source = directory.get_path();
  const std::filesystem::path destination = directory.get_state_directory() / "previous";
  if (!exists(source / "history") || !exists(source / "replay.toml")) return;
  // The history moves last. A move of this run that was killed before then is completed.
  const bool has_replay = exists(destination / "replay.toml");
  const bool is_interrupted = exists(destination) && !exists(destination / "history") &&
                              (!has_replay || equivalent(source / "replay.toml", destination / "replay.toml"));
  if (!is_interrupted) rotate_directories(destination);
  create_directory(destination);
  // `check` and `export` find the record files through this link.
  if (!is_symlink(destination / "nodes")) create_directory_symlink(kEarlierRunNodesTarget, destination / "nodes");
  std::ignore = open_file(destination / kEarlierRunMarkerName, O_WRONLY | O_CREAT);
  // The original marks the directory as a run until the next run replaces it.
  if (!exists(destination / "replay.toml")) create_hard_link(source / "replay.toml", destination / "replay.toml");
  for (const std::filesystem::path& path :
       {source / "report.json", source / "report.html", source / "junit.xml", source / "original.report.json",
        source / "original.report.html", source / "original.junit.xml", source / kInitialStateDirectory,
        directory.get_log_path(), source / "history"}) {
    if (exists(path) && (moves_log || path != directory.get_log_path())) rename(path, destination / path.filename());
  }
  for (const std::filesystem::path& path : {destination, directory.get_state_directory(), source}) sync_directory(path);
}

void reserve_start_space(const PlantDirectory& directory) {
  const FileDescriptor file(open(get_reserve_path(directory).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666));
  std::ignore = fallocate(file.get(), 0, 0, kReserveBytes);
}

void release_start_space(const PlantDirectory& directory) {
  const FileDescriptor file(open(get_reserve_path(directory).c_str(), O_WRONLY | O_CLOEXEC));
  if (file.get() < 0) return;
  std::ignore = ftruncate(file.get(), std::max<off_t>(lseek(file.get(), 0, SEEK_END) - kStartSpaceBytes, 0));
}

}  // namespace peerex
