#pragma once

#include <cstdlib>
#include <filesystem>

#include "core/error.h"

namespace peerex {

/// A new private directory that is deleted, with its content, on destruction.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::filesystem::path& parent = std::filesystem::temp_directory_path()) {
    std::string name = parent / "peerex-XXXXXX";
    check_system_call(mkdtemp(name.data()) ? 0 : -1, "cannot create a temporary directory");
    path_ = name;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code ignored;
    remove_all(path_, ignored);
  }

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace peerex
