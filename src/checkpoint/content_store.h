#pragma once

#include <array>
#include <filesystem>
#include <map>
#include <mutex>
#include <set>
#include <string>

#include "core/bytes.h"
#include "core/state_archive_fwd.h"

namespace peerex {

/// The XXH3 128-bit checksum of a file's content.
using ContentId = std::array<std::uint64_t, 2>;

[[nodiscard]] ContentId compute_content_id(ByteView content);
/// Returns the 32 hexadecimal digits that xxh128sum prints.
[[nodiscard]] std::string format_content_id(const ContentId& id);

/// The contents of the nodes' large files, each stored once however many checkpoints refer to it. Thread-safe.
class ContentStore {
 public:
  virtual ~ContentStore() = default;
  /// Returns true only if the content is known to be intact.
  [[nodiscard]] virtual bool has_content(const ContentId& id) const = 0;
  /// Requires that `id` is that of `content`. Does nothing if has_content(id).
  virtual void add_content(const ContentId& id, ByteView content) = 0;
  /// Throws StateError if the content is missing or damaged.
  [[nodiscard]] virtual StateBytes read_content(const ContentId& id) const = 0;

  /// If true, add_reference() can replace add_content() for the file of a record, which the store then reads from
  /// `path`.
  [[nodiscard]] virtual bool reads_records() const { return false; }
  virtual void add_reference(const ContentId& /*id*/, const std::filesystem::path& /*path*/) {}
  /// Called before any record's file is deleted or replaced.
  virtual void keep_deleted_record(ByteView /*content*/) {}
};

class MemoryContentStore final : public ContentStore {
 public:
  [[nodiscard]] bool has_content(const ContentId& id) const override;
  void add_content(const ContentId& id, ByteView content) override;
  [[nodiscard]] StateBytes read_content(const ContentId& id) const override;

 private:
  mutable std::mutex mutex_;
  std::map<ContentId, StateBytes> contents_;
};

/// One synced file for each content, named by its id. A write throws std::system_error if it fails, and also if it
/// would leave the running nodes too little space.
class DirectoryContentStore final : public ContentStore {
 public:
  /// The first add_content() creates the directory.
  explicit DirectoryContentStore(std::filesystem::path path) : path_(std::move(path)) {}

  [[nodiscard]] bool has_content(const ContentId& id) const override;
  void add_content(const ContentId& id, ByteView content) override;
  [[nodiscard]] StateBytes read_content(const ContentId& id) const override;

  /// Makes the added contents survive a power loss.
  void sync_contents() const;
  /// Deletes every other content. No add_content() may be in progress.
  void retain_contents(const std::set<ContentId>& kept_ids);

  /// Makes the next add_content() of each content verify its file, and replace it if it is damaged.
  void forget_contents();

 private:
  std::filesystem::path path_;
  mutable std::mutex mutex_;
  /// Those that this object has written or verified, and has not found missing or damaged since.
  mutable std::set<ContentId> intact_ids_;
  std::set<ContentId> writing_ids_;
};

/// Returns at most the first `max_size` bytes of a regular file. Throws std::system_error.
[[nodiscard]] StateBytes read_file_bytes(const std::filesystem::path& path, std::size_t max_size = SIZE_MAX);

}  // namespace peerex
