#include "operator/distributed/disk_watchdog.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <functional>
#include <future>

#include "core/file.h"
#include "report/report.h"

namespace peerex {
namespace {

constexpr std::chrono::nanoseconds kPollInterval{50 * kMillisecond};
constexpr int kPollsPerProbe = 20;

/// Only a hang matters. A disk that returns errors is handled where each write fails.
void probe_disk(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666));
  std::ignore = write(file.get(), "\n", 1);
  fdatasync(file.get());
}

[[noreturn]] void exit_process(const std::string& message) {
  // Standard error may be a file on the hung disk.
  const std::future<ssize_t> output =
      std::async(std::launch::async, write, STDERR_FILENO, message.data(), message.size());
  output.wait_for(std::chrono::seconds(1));
  _exit(get_exit_status(Verdict::kNoVerdict));
}

}  // namespace

DiskWatchdog::DiskWatchdog(std::filesystem::path probe_path, TimeNs timeout_ns)
    : probe_path_(std::move(probe_path)),
      timeout_ns_(timeout_ns),
      thread_(std::bind_front(&DiskWatchdog::watch_disk, this)) {}

void DiskWatchdog::watch_disk(const std::stop_token& stop) const {
  while (!stop.stop_requested()) {
    const std::future<void> probe = std::async(std::launch::async, probe_disk, probe_path_);
    for (TimeNs waited_ns = 0; probe.wait_for(kPollInterval) != std::future_status::ready;) {
      waited_ns += kPollInterval.count();
      if (waited_ns < timeout_ns_) continue;
      exit_process(fmt::format("peerex: this host stops, because a write to {} has not returned in {:.0f} ms\n",
                               probe_path_.string(), to_ms(timeout_ns_)));
    }
    for (int count = 0; count < kPollsPerProbe && !stop.stop_requested(); ++count)
      std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace peerex
