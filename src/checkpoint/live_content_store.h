#pragma once

#include "checkpoint/content_store.h"

namespace peerex {

/// Needs no disk space: it reads each record from an archive's directory, and has all other contents in memory.
class LiveContentStore final : public ContentStore {
 public:
  /// Beyond this total, deleted records are not kept, and read_content() throws for them.
  static constexpr std::size_t kMaxKeptBytes = std::size_t{1} << 30;

  [[nodiscard]] bool has_content(const ContentId& id) const override { return memory_.has_content(id); }
  void add_content(const ContentId& id, ByteView content) override { memory_.add_content(id, content); }
  [[nodiscard]] StateBytes read_content(const ContentId& id) const override;
  [[nodiscard]] bool reads_records() const override { return true; }
  void add_reference(const ContentId& id, const std::filesystem::path& path) override;
  void keep_deleted_record(ByteView content) override;

 private:
  MemoryContentStore memory_;
  mutable std::mutex mutex_;
  std::multimap<ContentId, std::string> paths_;
  std::size_t kept_bytes_ = 0;
};

}  // namespace peerex
