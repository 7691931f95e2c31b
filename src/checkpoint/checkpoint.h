#pragma once

#include <future>
#include <memory>

#include "checkpoint/content_store.h"
#include "core/time.h"

namespace peerex {

/// A node's file at the instant of a checkpoint.
struct SavedFile {
  /// A larger content is in the ContentStore.
  static constexpr std::size_t kMaxInlineBytes = 64 << 10;
  /// An archive has up to 262,144 records, which must not add up to the limit of a checkpoint's size.
  static constexpr std::size_t kMaxInlineRecordBytes = 2 << 10;

  /// Relative to the node's data directory.
  std::string path;
  std::uint64_t size = 0;
  ContentId id{};
  /// Empty unless is_inline().
  StateBytes content;

  [[nodiscard]] bool is_inline() const { return content.size() == size; }
};

using SavedFiles = std::vector<SavedFile>;
/// Indexed by NodeId. Real files are read while the plant runs on. get() waits for that, and rethrows its error.
using SavedDisks = std::shared_future<std::vector<SavedFiles>>;

/// Returns whether a node's file belongs to a complete record. Such a file can be deleted or replaced, but not changed.
[[nodiscard]] inline bool is_record_path(std::string_view path) { return path.starts_with("records/"); }

[[nodiscard]] SavedFile save_file(std::string path, ByteView content, ContentStore& contents);
/// Throws StateError if the content is missing or damaged.
[[nodiscard]] StateBytes read_saved_file(const SavedFile& file, const ContentStore& contents);
[[nodiscard]] SavedDisks make_saved_disks(std::vector<SavedFiles> disks);

/// The whole state of one station at one instant; see docs/checkpoints.md.
struct Checkpoint {
  TimeNs time_ns = 0;
  /// The name of each input of the run, with its value or checksum.
  std::map<std::string, std::string> inputs;
  /// The simulator's are named simulation, network, physics and node/NAME. Its caller may add others.
  std::map<std::string, StateBytes, std::less<>> sections;
  SavedDisks disks = make_saved_disks({});
  /// It has the content of each file in `disks` that is not inline.
  std::shared_ptr<ContentStore> contents;
  /// The permissions with which its file is created.
  unsigned file_mode = 0666;

  /// Throws StateError if there is no such section.
  [[nodiscard]] ByteView get_section(std::string_view name) const;
  /// Returns the id and size of each content that `disks` needs from the store.
  [[nodiscard]] std::map<ContentId, std::uint64_t> list_contents() const;
};

}  // namespace peerex
