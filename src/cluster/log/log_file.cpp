#include "cluster/log/log_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "core/error.h"
#include "core/state_archive.h"
#include "history/checksum.h"

namespace peerex {
namespace {

/// Version 1 lacks LogRecord::branch_indices. A file has it while that loses nothing, because only release 0.4.0 can
/// end a run that it has saved a checkpoint of, also after this release has refused that run.
constexpr std::uint64_t kFormatVersion = 2;
/// The file grows by its own size within these limits, in zeros. A sync that changes no size skips the file system's
/// journal, and so does not wait for other files.
constexpr std::uint64_t kMinGrowthSize = 8 << 10;
constexpr std::uint64_t kMaxGrowthSize = 1 << 20;

struct FrameHeader {
  std::uint32_t size = 0;
  std::uint32_t inverted_size = 0;
  std::uint64_t checksum = 0;
};

void append_frame(std::string& bytes, ByteView content) {
  const auto size = static_cast<std::uint32_t>(content.size());
  const FrameHeader header{size, ~size, compute_block_checksum(content)};
  for (const ByteView part : {get_bytes(header), content})
    bytes.append(reinterpret_cast<const char*>(part.data()), part.size());
}

/// Returns the content of the intact frame with which `bytes` start, if any, and removes that frame.
std::optional<ByteView> take_frame(ByteView& bytes) {
  if (bytes.size() < sizeof(FrameHeader)) return std::nullopt;
  const auto header = load_value<FrameHeader>(bytes.data());
  if (header.size != ~header.inverted_size || header.size > bytes.size() - sizeof header) return std::nullopt;
  const ByteView content = bytes.subspan(sizeof header, header.size);
  if (compute_block_checksum(content) != header.checksum) return std::nullopt;
  bytes = bytes.subspan(sizeof header + header.size);
  return content;
}

/// Returns the indices that a record of version 1 stands for.
BranchIndices derive_branch_indices(const LogHeader& header) {
  return header.gap_index != 0 ? BranchIndices{header.gap_index} : BranchIndices();
}

LogRecord decode_record(ByteView content, std::uint64_t version) {
  LogRecord record;
  if (version == 1) {
    load_state_bytes(content, record.header, record.suffix, record.is_whole);
    record.branch_indices = derive_branch_indices(record.header);
  } else {
    load_state_bytes(content, record);
  }
  return record;
}

/// Returns the records in the first `size` bytes of a file of version 1, as frames of kFormatVersion.
std::string convert_records(const std::filesystem::path& path, std::uint64_t size) {
  const std::string text = read_file(path);
  ByteView bytes = std::as_bytes(std::span(text));
  std::string frames;
  for (bool is_title = true; text.size() - bytes.size() < size; is_title = false) {
    const std::optional<ByteView> content = take_frame(bytes);
    if (!content) throw std::system_error(EIO, std::generic_category(), path.string() + " is damaged");
    if (!is_title) append_frame(frames, save_state_bytes(decode_record(*content, 1)));
  }
  return frames;
}

}  // namespace

LogRecord LogFile::load_records() const {
  if (!exists(path_)) return {};
  const std::string text = read_file(path_);
  ByteView bytes = std::as_bytes(std::span(text));
  const std::optional<ByteView> title = take_frame(bytes);
  if (!title) return {};
  std::uint64_t version = 0;
  std::uint64_t identifier = 0;
  StateReader{*title}(version, identifier);
  if (version == 0 || version > kFormatVersion)
    throw InputError("{} has format version {}; this release reads 1 to {}", path_.string(), version, kFormatVersion);
  if (identifier != identifier_) return {};

  LogRecord sum;
  while (const std::optional<ByteView> content = take_frame(bytes)) {
    LogRecord record = decode_record(*content, version);
    if (record.is_whole) sum.suffix = {record.suffix.first_index, record.suffix.checksum};
    sum.header = record.header;
    sum.branch_indices = std::move(record.branch_indices);
    sum.suffix.entries.resize(record.suffix.first_index - sum.suffix.first_index);
    std::ranges::move(record.suffix.entries, std::back_inserter(sum.suffix.entries));
  }
  ReplicaStatus& status = sum.header.status;
  if (!checksum_.matches(save_state_bytes(sum.header))) status = std::min(status, ReplicaStatus::kUnverified);
  // A frame is written only after its predecessor is synced, so one that follows a bad frame shows damage.
  for (; !bytes.empty() && status != ReplicaStatus::kMissing; bytes = bytes.subspan(1)) {
    if (ByteView rest = bytes; take_frame(rest)) status = ReplicaStatus::kMissing;
  }
  return sum;
}

void LogFile::store_record(const LogRecord& record) {
  checksum_.store_state(save_state_bytes(record.header), [&] { write_record(record); });
}

void LogFile::write_record(const LogRecord& record) {
  std::string bytes;
  const std::uint64_t min_version = record.branch_indices == derive_branch_indices(record.header) ? 1 : kFormatVersion;
  const bool replaces_file = record.is_whole || min_version > version_;
  if (replaces_file) {
    append_frame(bytes, save_state_bytes(min_version, identifier_));
    if (!record.is_whole) bytes += convert_records(path_, used_size_);
    version_ = min_version;
    used_size_ = file_size_ = 0;
  }
  append_frame(bytes, version_ == 1 ? save_state_bytes(record.header, record.suffix, record.is_whole)
                                    : save_state_bytes(record));
  const std::uint64_t offset = std::exchange(used_size_, used_size_ + bytes.size());
  if (used_size_ > file_size_) {
    file_size_ = used_size_ + std::clamp(used_size_, kMinGrowthSize, kMaxGrowthSize);
    bytes.resize(file_size_ - offset);
  }
  if (replaces_file) {
    // The entries have the hashes of users' tokens.
    replace_file(path_, bytes, 0600);
    sync_directory(path_.parent_path());
    file_ = open_file(path_, O_WRONLY);
    return;
  }
  write_at(file_, offset, std::as_bytes(std::span(bytes)), "cannot write " + path_.string());
  check_system_call(fdatasync(file_.get()), "cannot sync " + path_.string());
}

}  // namespace peerex
