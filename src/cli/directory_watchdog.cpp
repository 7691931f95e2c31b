#include "cli/directory_watchdog.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "core/diagnostic.h"
#include "core/file.h"

namespace peerex {

std::jthread start_directory_watchdog(const std::filesystem::path& path) {
  // The open descriptor keeps the inode's number from being reused.
  return std::jthread([path, handle = open_file(path, O_PATH)](const std::stop_token& stop) {
    const auto is_replaced = [&] {
      struct stat own {};
      struct stat named {};
      if (stat(path.c_str(), &named) != 0) return errno == ENOENT;
      return fstat(handle.get(), &own) == 0 && (named.st_dev != own.st_dev || named.st_ino != own.st_ino);
    };
    while (!is_replaced()) {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
      if (stop.stop_requested()) return;
    }
    print_diagnostic("peerex: {} was deleted, moved or replaced, so the plant ends without a verdict\n", path.string());
    _exit(3);
  });
}

}  // namespace peerex
