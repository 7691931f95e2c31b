#include "core/disk_watchdog.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <functional>
#include <future>

#include "core/file.h"

namespace peerex {
namespace {

constexpr std::chrono::nanoseconds kPollInterval{50 * kMillisecond};
constexpr int kExitStatus = 3;

/// Only a hang matters. A disk that returns errors is handled where each write fails.
void probe_disk(const std::filesystem::path& path) {
  if (const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)); directory.get() >= 0) {
    futimens(directory.get(), nullptr);
    fsync(directory.get());
    return;
  }
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666));
  std::ignore = write(file.get(), "\n", 1);
  fdatasync(file.get());
}

[[noreturn]] void exit_process(const std::string& message) {
  // Standard error may be a file on the hung disk.
  try {
    const std::future<ssize_t> output =
        std::async(std::launch::async, write, STDERR_FILENO, message.data(), message.size());
    output.wait_for(std::chrono::seconds(1));
    _exit(kExitStatus);
  } catch (const std::system_error&) {
    _exit(kExitStatus);
  }
}

}  // namespace

DiskWatchdog::DiskWatchdog(std::filesystem::path probe_path, TimeNs interval_ns, TimeNs timeout_ns)
    : probe_path_(std::move(probe_path)),
      interval_ns_(interval_ns),
      timeout_ns_(timeout_ns),
      watch_thread_(std::bind_front(&DiskWatchdog::watch_disk, this)),
      probe_thread_(std::bind_front(&DiskWatchdog::repeat_probes, this)) {}

void DiskWatchdog::repeat_probes(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    probe_age_ns_ = 0;
    probe_disk(probe_path_);
    probe_age_ns_ = -1;
    for (TimeNs wait_ns = 0; wait_ns < interval_ns_ && !stop.stop_requested(); wait_ns += kPollInterval.count())
      std::this_thread::sleep_for(kPollInterval);
  }
}

void DiskWatchdog::watch_disk(const std::stop_token& stop) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kPollInterval)) {
    TimeNs age_ns = probe_age_ns_;
    if (age_ns < 0 || !probe_age_ns_.compare_exchange_strong(age_ns, age_ns + kPollInterval.count())) continue;
    if (age_ns < timeout_ns_) continue;
    exit_process(fmt::format("peerex: this host stops, because a write to {} has not returned in {:.0f} ms\n",
                             probe_path_.string(), to_ms(timeout_ns_)));
  }
}

}  // namespace peerex
