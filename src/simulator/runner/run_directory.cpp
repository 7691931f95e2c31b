#include "simulator/runner/run_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <array>

#include "config/scenario.h"
#include "core/error.h"

namespace peerex {
namespace {

/// replay.toml marks the directory as a run, so it is deleted last.
constexpr auto kRunEntries = std::to_array<std::string_view>(
    {"report.json", "report.html", "junit.xml", "original.report.json", "original.report.html", "original.junit.xml",
     "processes.json", "history", "captures", "nodes", "stations", kInitialStateDirectory, "replay.toml"});

}  // namespace

FileDescriptor lock_output_directory(const std::filesystem::path& directory) try {
  std::filesystem::create_directories(directory);
  FileDescriptor lock = open_file(directory, O_RDONLY | O_DIRECTORY);
  check_system_call(access(directory.c_str(), W_OK), "access");
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0)
    throw InputError("output directory {} is in use by a running plant", directory.string());
  return lock;
} catch (const std::system_error& error) {
  throw InputError("cannot use output directory {}: {}", directory.string(), error.code().message());
}

FileDescriptor lock_run_directory(const std::filesystem::path& directory, ExistingRun policy) {
  FileDescriptor lock = lock_output_directory(directory);
  const bool holds_run = exists(directory / "replay.toml");
  if (holds_run && policy == ExistingRun::kRefuse) {
    throw InputError("output directory {} already holds a run; choose another, or pass --force to replace it",
                     directory.string());
  }
  for (const std::string_view entry : kRunEntries) {
    if (policy == ExistingRun::kKeepNodeData && entry == "nodes") continue;
    if (!holds_run && exists(directory / entry)) {
      throw InputError("output directory {} holds no run, but a run would overwrite its entry {}", directory.string(),
                       entry);
    }
  }
  return lock;
}

void clear_run_directory(const std::filesystem::path& directory, ExistingRun policy) {
  for (const std::string_view entry : kRunEntries) {
    if (policy != ExistingRun::kKeepNodeData || entry != "nodes") remove_all(directory / entry);
  }
  const FileDescriptor marker = open_file(directory / "replay.toml", O_WRONLY | O_CREAT);
}

FileDescriptor claim_run_directory(const std::filesystem::path& directory, ExistingRun policy) {
  FileDescriptor lock = lock_run_directory(directory, policy);
  clear_run_directory(directory, policy);
  return lock;
}

}  // namespace peerex
