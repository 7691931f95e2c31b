#include "simulator/runner/run_directory.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <map>
#include <regex>

#include "config/scenario.h"
#include "core/error.h"
#include "core/file_lock.h"
#include "core/parallel_tasks.h"
#include "history/unavailable_files.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

/// Holds the files of the previous run until they are deleted.
constexpr std::string_view kReplacedRunDirectory = ".replaced-run";
/// With less free space, the new run could fill the disk before the previous one is deleted.
constexpr std::uintmax_t kMinDeferredDeletionFreeBytes = std::uintmax_t{4} << 30;
/// Deleting a file waits for the device if the file system discards freed blocks.
constexpr int kDeletionThreadCount = 4;

/// replay.toml marks the directory as a run, so it is deleted last. --resume refuses a history without checkpoints/.
constexpr auto kRunEntries = std::to_array<std::string_view>(
    {"report.json", "report.html", "junit.xml", "original.report.json", "original.report.html", "original.junit.xml",
     "processes.json", "history", "checkpoints", "captures", "nodes", "stations", kInitialStateDirectory,
     kReplacedRunDirectory, kRecoveryDirectory, "replay.toml"});

/// Returns whether a run gives this name to an element of one of its directories.
bool is_written_by_run(const fs::path& path) {
  static const std::map<std::string, std::regex, std::less<>> kNamePatterns{
      {"history", std::regex(R"((main-\d+\.segment(\.index)?|events-\d+\.toml|findings\.cbor|overview\.bin)(\.tmp)?|)"
                             R"(manifest\.json|manifest\.xxh128|details\.json|unfinished)")},
      {"checkpoints", std::regex(R"(\d+\.(checkpoint|exchanges)(\.tmp)?|contents|inputs\.toml(\.tmp)?)")},
      {"contents", std::regex(R"([0-9a-f]{32}(\.tmp)?)")},
      {"captures", std::regex(R"((u\d+\.[csb]\d+|gateway\d+|archive\d+)-[ab]\.pcap|[ab]\.[\w.-]+-up\.pcap)")},
      {"nodes", std::regex(R"(run_id|u\d+\.[csb]\d+|gateway\d+|archive\d+)")},
      {"stations", std::regex(R"(s\d+|summaries\.json)")},
      {std::string(kRecoveryDirectory),
       std::regex(R"((agreement|run_id|finished|events-s\d+\.toml|(log|checkpoint)-s\d+)(\.tmp)?|)"
                  R"(processes\.json|replica-s\d+|interrupted-s\d+-\d+)")},
      {std::string(kInitialStateDirectory), std::regex("nodes|operator")}};
  const auto pattern = kNamePatterns.find(path.parent_path().filename().string());
  return pattern != kNamePatterns.end() && std::regex_match(path.filename().string(), pattern->second);
}

/// A user's scenario can be named replay.toml too. A run's is empty at first, and then has its history beside it.
bool holds_run(const fs::path& directory) {
  const fs::path path = directory / "replay.toml";
  return is_regular_file(path) &&
         (file_size(path) == 0 || exists(directory / "report.json") ||
          std::ranges::any_of(std::array{"history", "nodes", "stations", kRecoveryDirectory.data()},
                              [&](const char* name) { return !list_run_files(directory / name).empty(); }));
}

/// Calls `remove_file` for the elements of the run's directories. Keeps the files that no run has written.
void remove_run_entry(const fs::path& path, const std::function<void(const fs::path&)>& remove_file) {
  for (const fs::path& child : list_run_files(path)) {
    if (path.filename() == "stations" && is_directory(child)) {
      remove_all(child / kReplacedRunDirectory);
      for (const std::string_view entry : kRunEntries) remove_run_entry(child / entry, remove_file);
      if (fs::is_empty(child)) fs::remove(child);
    } else if (child.filename() == "contents") {
      remove_run_entry(child, remove_file);
    } else {
      remove_file(child);
    }
  }
  if (!is_directory(path) || (!is_symlink(path) && fs::is_empty(path))) fs::remove(path);
}

/// The disks of a plant have the data of all its runs. The directories of its earlier runs link to them.
void reject_plant_directory(const fs::path& directory) {
  std::vector paths{directory, weakly_canonical(directory), weakly_canonical(directory / "nodes").parent_path()};
  for (const fs::path& station : list_run_files(directory / "stations")) {
    if (is_directory(station)) paths.push_back(weakly_canonical(station / "nodes").parent_path());
  }
  // An ended run and a snapshot have disks of their own. Any directory on the way to them can be a symbolic link.
  for (const fs::path& run : std::vector(paths)) {
    if (exists(run / kEndedRunMarkerPath)) {
      throw InputError(
          "output directory {} has the disks of a run that `peerex snapshot restore` has ended, whose records a run "
          "would erase; choose another",
          directory.string());
    }
    for (fs::path path = absolute(run).lexically_normal(); path.has_relative_path(); path = path.parent_path()) {
      if ((path.filename() == "ended" || path.filename() == "snapshots") && path.parent_path().filename() == "operator")
        paths.push_back(path.parent_path().parent_path());
    }
  }
  for (const fs::path& path : paths) {
    if (!exists(path / "operator" / "plant.json")) continue;
    throw InputError(
        "output directory {} belongs to the plant of `peerex up` in {}, whose setpoints and records a run would erase; "
        "choose another",
        directory.string(), path.string());
  }
}

}  // namespace

std::vector<fs::path> list_run_files(const fs::path& directory) {
  std::vector<fs::path> paths;
  if (!is_directory(directory)) return paths;
  for (const fs::path& path : fs::directory_iterator(directory)) {
    if (is_written_by_run(path)) paths.push_back(path);
  }
  return paths;
}

FileDescriptor lock_output_directory(const std::filesystem::path& directory, std::chrono::milliseconds timeout) try {
  std::filesystem::create_directories(directory);
  FileDescriptor lock = open_file(directory, O_RDONLY | O_DIRECTORY);
  check_system_call(access(directory.c_str(), W_OK), "access");
  if (!try_lock_file(lock, LockMode::kExclusive, timeout))
    throw InputError("output directory {} is in use by another peerex command", directory.string());
  return lock;
} catch (const std::system_error& error) {
  throw InputError("cannot use output directory {}: {}", directory.string(), error.code().message());
}

FileDescriptor lock_run_directory(const std::filesystem::path& directory, ExistingRun policy) {
  if (policy == ExistingRun::kClaimed) return {};
  FileDescriptor lock = lock_output_directory(directory, kLockTimeout);
  check_run_directory(directory, policy);
  return lock;
}

void check_run_directory(const std::filesystem::path& directory, ExistingRun policy) {
  if (policy != ExistingRun::kKeepNodeData) reject_plant_directory(directory);
  for (const std::string_view entry : kRunEntries) {
    // Only the entries that are files have an extension.
    const fs::path path = directory / entry;
    if (!path.has_extension() && exists(symlink_status(path)) && !is_directory(path))
      throw InputError("output directory {} has a file {}, where a run needs a directory", directory.string(), entry);
  }
  const bool has_run = holds_run(directory);
  if (has_run && policy == ExistingRun::kRefuse) {
    throw InputError("output directory {} already holds a run; choose another, or pass --force to replace it{}",
                     directory.string(), exists(directory / "checkpoints") ? ", or --resume to continue it" : "");
  }
  for (const std::string_view entry : kRunEntries) {
    if (entry == kRecoveryDirectory || (policy == ExistingRun::kKeepNodeData && entry == "nodes")) continue;
    if (!has_run && exists(directory / entry)) {
      throw InputError("output directory {} holds no run, but a run would overwrite its entry {}", directory.string(),
                       entry);
    }
  }
}

void move_run_aside(const std::filesystem::path& directory, ExistingRun policy,
                    const std::filesystem::path& kept_path) {
  if (policy == ExistingRun::kClaimed) return;
  delete_replaced_run(directory);
  const fs::path replaced_run = directory / kReplacedRunDirectory;
  const bool has_free_space = space(directory).available >= kMinDeferredDeletionFreeBytes;
  int moved_count = 0;
  const auto remove_file = [&](const fs::path& path) {
    if (path == kept_path) return;
    // The rename fails if a symbolic link leads to another file system.
    std::error_code error;
    if (has_free_space && moved_count == 0) create_directory(replaced_run, error);
    if (has_free_space) rename(path, replaced_run / std::to_string(moved_count++), error);
    if (!has_free_space || error) remove_all(path);
  };
  for (const std::string_view entry : kRunEntries) {
    // Only the entries that are files have an extension.
    if (policy == ExistingRun::kResume && (!fs::path(entry).has_extension() || entry == "replay.toml")) continue;
    if (policy != ExistingRun::kKeepNodeData || entry != "nodes") remove_run_entry(directory / entry, remove_file);
  }
  if (policy == ExistingRun::kResume) fs::remove(directory / "stations" / "summaries.json");
  if (is_regular_file(directory / kEarlierRunMarkerName) && fs::is_empty(directory / kEarlierRunMarkerName))
    fs::remove(directory / kEarlierRunMarkerName);
  const FileDescriptor marker = open_file(directory / "replay.toml", O_WRONLY | O_CREAT);
}

void delete_replaced_run(const std::filesystem::path& directory) {
  const fs::path replaced_run = directory / kReplacedRunDirectory;
  if (!is_directory(symlink_status(replaced_run))) return;
  const std::vector<fs::path> paths{fs::directory_iterator(replaced_run), fs::directory_iterator()};
  run_parallel_tasks(paths.size(), kDeletionThreadCount, [&](std::size_t index) { remove_all(paths[index]); });
  fs::remove(replaced_run);
}

void clear_run_directory(const std::filesystem::path& directory, ExistingRun policy) {
  move_run_aside(directory, policy);
  delete_replaced_run(directory);
}

void move_run_entries(const std::filesystem::path& directory, const std::filesystem::path& destination) {
  create_directories(destination);
  for (const std::string_view entry : kRunEntries) {
    if (entry == kRecoveryDirectory || entry == kReplacedRunDirectory || !exists(directory / entry)) continue;
    rename(directory / entry, destination / entry);
  }
  const FileDescriptor marker = open_file(directory / "replay.toml", O_WRONLY | O_CREAT);
}

void reject_input_in_run(const std::filesystem::path& input_path, const std::filesystem::path& directory) {
  const fs::path relative_path =
      weakly_canonical(absolute(input_path)).lexically_relative(weakly_canonical(absolute(directory)));
  if (relative_path.empty() || std::ranges::find(kRunEntries, relative_path.begin()->string()) == kRunEntries.end())
    return;
  throw InputError("{} is inside what a run writes to output directory {}; choose another --output",
                   input_path.string(), directory.string());
}

FileDescriptor claim_run_directory(const std::filesystem::path& directory, ExistingRun policy) {
  FileDescriptor lock = lock_run_directory(directory, policy);
  clear_run_directory(directory, policy);
  return lock;
}

}  // namespace peerex
