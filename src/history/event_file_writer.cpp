#include "history/event_file_writer.h"

#include <fcntl.h>
#include <unistd.h>

namespace peerex {

EventFileWriter::EventFileWriter(const std::filesystem::path& run_directory, std::uint32_t first_index,
                                 bool has_checksum)
    : path_(get_event_file_path(run_directory, first_index)),
      checksum_path_(has_checksum ? get_event_checksum_path(run_directory, first_index) : "") {}

void EventFileWriter::replace_text(std::size_t offset, std::size_t size, std::string_view text) {
  text_.replace(offset, size, text);
  if (offset >= checksum_.text_size) return;
  edits_.emplace_back(offset, text.size());
  has_moved_text_ |= size != text.size() || offset == 0;
}

void EventFileWriter::write_changes() {
  const bool is_edited = !edits_.empty();
  if (!is_edited && checksum_.text_size == text_.size()) return;
  const EventFileChecksum previous = checksum_;
  try {
    if (is_edited) {
      // A kill during the edit must not look like damage.
      checksum_ = {};
      write_checksum();
    }
    if (has_moved_text_) {
      replace_file(path_, text_);
    } else {
      for (const auto& [offset, size] : edits_) write_text(offset, size);
      write_text(previous.text_size, text_.size() - previous.text_size);
    }
  } catch (const std::system_error&) {
    checksum_ = previous;
    std::ignore = truncate(path_.c_str(), static_cast<off_t>(previous.text_size));
    throw;
  }
  const ByteView new_text = std::as_bytes(std::span(text_)).subspan(checksum_.text_size);
  checksum_ = {text_.size(), compute_crc32c(new_text, checksum_.crc32c)};
  edits_.clear();
  has_moved_text_ = false;
  write_checksum();
}

void EventFileWriter::remove_file() const {
  // A log that a failing disk keeps has only events that ended before the retained history. It needs its checksum.
  std::error_code error;
  remove(path_, error);
  if (!error && !checksum_path_.empty()) remove(checksum_path_, error);
}

void EventFileWriter::write_text(std::size_t offset, std::size_t size) const {
  const int flags = O_WRONLY | O_CREAT | (offset == 0 ? O_TRUNC : 0);
  write_at(open_file(path_, flags), offset, std::as_bytes(std::span(text_)).subspan(offset, size),
           "cannot write " + path_.string());
}

void EventFileWriter::write_checksum() const {
  if (checksum_path_.empty()) return;
  write_at(open_file(checksum_path_, O_WRONLY | O_CREAT), 0, get_bytes(checksum_),
           "cannot write " + checksum_path_.string());
}

}  // namespace peerex
