#include "history/run_file.h"

#include <fcntl.h>
#include <unistd.h>

namespace peerex {

std::optional<RunFile> RunFile::open_path(const std::filesystem::path& path) {
  std::error_code error;
  const std::uintmax_t size = file_size(path, error);
  if (error) return std::nullopt;
  return RunFile(open_file(path, O_RDONLY), size);
}

std::optional<ByteView> RunFile::read_range(std::uint64_t offset, std::span<std::byte> buffer) const {
  if (offset + buffer.size() > size_) return std::nullopt;
  if (file_.get() < 0) return content_.subspan(offset, buffer.size());
  if (pread(file_.get(), buffer.data(), buffer.size(), static_cast<off_t>(offset)) != std::ssize(buffer))
    return std::nullopt;
  return buffer;
}

}  // namespace peerex
