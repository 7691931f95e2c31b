#include "checkpoint/checkpoint.h"

#include <fmt/core.h>

namespace peerex {

SavedFile save_file(std::string path, ByteView content, ContentStore& contents) {
  SavedFile file{std::move(path), content.size(), compute_content_id(content)};
  if (file.size <= (is_record_path(file.path) ? SavedFile::kMaxInlineRecordBytes : SavedFile::kMaxInlineBytes)) {
    file.content.assign(content.begin(), content.end());
  } else {
    contents.add_content(file.id, content);
  }
  return file;
}

StateBytes read_saved_file(const SavedFile& file, const ContentStore& contents) {
  return file.is_inline() ? file.content : contents.read_content(file.id);
}

SavedDisks make_saved_disks(std::vector<SavedFiles> disks) {
  std::promise<std::vector<SavedFiles>> promise;
  promise.set_value(std::move(disks));
  return promise.get_future();
}

ByteView Checkpoint::get_section(std::string_view name) const {
  const auto section = sections.find(name);
  if (section == sections.end()) throw StateError(fmt::format("the section {} is missing", name));
  return section->second;
}

std::map<ContentId, std::uint64_t> Checkpoint::list_contents() const {
  std::map<ContentId, std::uint64_t> sizes;
  for (const SavedFiles& files : disks.get()) {
    for (const SavedFile& file : files) {
      if (!file.is_inline()) sizes[file.id] = file.size;
    }
  }
  return sizes;
}

}  // namespace peerex
