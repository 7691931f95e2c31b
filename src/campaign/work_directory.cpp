#include "campaign/work_directory.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>

namespace peerex {
namespace {

std::filesystem::path select_parent_directory(const std::filesystem::path& output_directory, int job_count) {
  constexpr std::uintmax_t kBytesPerJob = std::uintmax_t{1} << 30;
  constexpr const char* kMemoryDirectory = "/dev/shm";
  const bool has_room = access(kMemoryDirectory, W_OK) == 0 &&
                        std::filesystem::space(kMemoryDirectory).available >= kBytesPerJob * job_count;
  return has_room ? kMemoryDirectory : output_directory;
}

}  // namespace

WorkDirectory::WorkDirectory(const std::filesystem::path& output_directory, int job_count)
    : directory_(select_parent_directory(output_directory, job_count)) {
  std::array<int, 2> descriptors{};
  check_system_call(pipe2(descriptors.data(), O_CLOEXEC), "pipe2");
  const FileDescriptor read_end(descriptors[0]);
  lifetime_pipe_ = FileDescriptor(descriptors[1]);
  cleanup_process_id_ = check_system_call(fork(), "fork");
  if (cleanup_process_id_ != 0) return;

  // In a session of its own it does not get the terminal's signals.
  setsid();
  lifetime_pipe_ = {};
  char byte = 0;
  std::error_code ignored;
  if (read(read_end.get(), &byte, 1) == 0) remove_all(directory_.get_path(), ignored);
  _exit(EXIT_SUCCESS);
}

WorkDirectory::~WorkDirectory() {
  lifetime_pipe_ = {};
  waitpid(cleanup_process_id_, nullptr, 0);
}

}  // namespace peerex
