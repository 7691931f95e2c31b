#include "operator/audit/audit_writer.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "core/diagnostic.h"
#include "core/error.h"
#include "operator/audit/audit_format.h"
#include "operator/audit/audit_permissions.h"
#include "operator/audit/audit_progress.h"

namespace peerex {
namespace {

/// The file has between one and two times this much space ahead of its end, for when the disk is full.
constexpr std::size_t kReserveBytes = 128 << 10;
/// No more is copied or compared while the lock is held.
constexpr std::size_t kChunkBytes = 256 << 10;
constexpr std::chrono::milliseconds kRetryInterval{200};
constexpr std::chrono::seconds kVerificationInterval{1};

/// Calls `function` without the lock, which it takes again also if that throws.
template <typename Function>
auto call_unlocked(std::unique_lock<std::mutex>& lock, const Function& function) {
  lock.unlock();
  const std::unique_ptr<std::unique_lock<std::mutex>, decltype([](auto* owner) { owner->lock(); })> relock(&lock);
  return function();
}

/// Returns whether `path` names the open `file`.
bool has_name(const FileDescriptor& file, const std::filesystem::path& path) {
  struct stat open_status {};
  struct stat named_status {};
  return fstat(file.get(), &open_status) == 0 && stat(path.c_str(), &named_status) == 0 &&
         open_status.st_dev == named_status.st_dev && open_status.st_ino == named_status.st_ino;
}

}  // namespace

AuditWriter::AuditWriter(PlantDirectory directory, std::set<std::uint64_t> retained_numbers, SegmentVerifier* verifier,
                         std::uint64_t number, std::string text, std::size_t stored_size)
    : directory_(std::move(directory)),
      verifier_(verifier),
      segments_{{number, std::move(retained_numbers), std::move(text), stored_size, stored_size}},
      append_count_(++get_audit_progress().append_count),
      change_append_count_(get_audit_progress().change_append_count = append_count_),
      write_thread_(std::bind_front(&AuditWriter::run_writes, this)),
      sync_thread_(std::bind_front(&AuditWriter::run_syncs, this)) {}

void AuditWriter::start_segment(std::string_view text, std::set<std::uint64_t> retained_numbers) {
  const std::scoped_lock lock(mutex_);
  segments_.push_back({segments_.back().number + 1, std::move(retained_numbers), std::string(text)});
  append_count_ = ++get_audit_progress().append_count;
  write_signal_.notify_one();
}

void AuditWriter::append_text(std::string_view text, bool changes_state) {
  const std::scoped_lock lock(mutex_);
  segments_.back().text += text;
  append_count_ = ++get_audit_progress().append_count;
  if (changes_state) get_audit_progress().change_append_count = change_append_count_ = append_count_;
  write_signal_.notify_one();
}

void AuditWriter::call_when_durable(Callback callback, std::size_t max_count) {
  Lock lock(mutex_);
  if (waiters_.size() >= max_count) return;
  waiters_.push_back({{segments_.back().number, segments_.back().text.size()}, std::move(callback)});
  notify_waiters(lock);
}

bool AuditWriter::wait_until_written(std::chrono::milliseconds timeout) {
  Lock lock(mutex_);
  progress_signal_.wait_until(lock, std::min(Clock::now(), write_start_time_) + timeout,
                              [this] { return is_written() || !select_error().empty(); });
  return is_written();
}

void AuditWriter::wait_until_synced(std::chrono::milliseconds timeout) {
  Lock lock(mutex_);
  progress_signal_.wait_until(lock, std::min({Clock::now(), write_start_time_, sync_start_time_}) + timeout,
                              [this] { return is_durable() || !select_error().empty(); });
}

std::string AuditWriter::sync_text() {
  Lock lock(mutex_);
  needs_verification_ = true;
  sync_signal_.notify_one();
  progress_signal_.wait(lock, [this] { return !needs_verification_; });
  // The first failure can be that of a call which began before the disk recovered.
  for (int attempt = 0; attempt < 3 && !is_durable(); ++attempt) {
    needs_retry_ = true;
    write_signal_.notify_one();
    progress_signal_.wait(lock, [&, count = failure_count_] { return is_durable() || failure_count_ != count; });
  }
  return is_durable() ? "" : select_error();
}

std::string AuditWriter::wait_until_closed(std::uint64_t number) {
  Lock lock(mutex_);
  progress_signal_.wait(lock, [&] { return segments_.front().number > number || !select_error().empty(); });
  return segments_.front().number > number ? "" : select_error();
}

std::string AuditWriter::get_error() const {
  const std::scoped_lock lock(mutex_);
  return select_error();
}

std::chrono::nanoseconds AuditWriter::get_stall_duration() const {
  const std::scoped_lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  return now - std::min({now, write_start_time_, sync_start_time_});
}

std::size_t AuditWriter::get_unsynced_size() const {
  const std::scoped_lock lock(mutex_);
  std::size_t size = 0;
  for (const Segment& segment : segments_) size += segment.text.size() - segment.synced_size;
  return size;
}

std::string AuditWriter::copy_unsynced_text() const {
  const std::scoped_lock lock(mutex_);
  std::string text;
  for (const Segment& segment : segments_) text.append(segment.text, segment.synced_size);
  return text;
}

bool AuditWriter::is_written() const {
  return std::ranges::all_of(
      segments_, [](const Segment& segment) { return segment.file && segment.written_size == segment.text.size(); });
}

bool AuditWriter::is_durable() const {
  const Segment& segment = segments_.front();
  return segments_.size() == 1 && segment.file && !segment.needs_replacement &&
         segment.synced_size == segment.text.size();
}

void AuditWriter::run_writes(const std::stop_token& stop) {
  AuditProgress& progress = get_audit_progress();
  Lock lock(mutex_);
  while (write_signal_.wait(lock, stop, [this] { return !is_written(); })) {
    if (stop.stop_requested() && !select_error().empty()) return;
    if (!select_error().empty()) write_signal_.wait_for(lock, stop, kRetryInterval, [this] { return needs_retry_; });
    needs_retry_ = false;
    write_start_time_ = Clock::now();
    const std::uint64_t append_count = append_count_;
    try {
      // A segment is complete before the next exists.
      for (std::uint64_t number = segments_.front().number, last = segments_.back().number; number <= last; ++number) {
        if (number >= segments_.front().number) write_segment(lock, segments_[number - segments_.front().number]);
      }
      write_error_.clear();
      progress.written_count = append_count;
    } catch (const std::system_error& error) {
      write_error_ = error.what();
      ++failure_count_;
    }
    write_start_time_ = Clock::time_point::max();
    sync_signal_.notify_one();
    notify_waiters(lock);
  }
}

void AuditWriter::write_segment(Lock& lock, Segment& segment) {
  if (!segment.file) open_segment(lock, segment);
  const std::shared_ptr<FileDescriptor> file = segment.file;
  for (const std::size_t size = segment.text.size(); segment.written_size < size && segment.file == file;) {
    const std::size_t offset = segment.written_size;
    const std::string chunk = segment.text.substr(offset, kChunkBytes);
    const std::size_t end = offset + chunk.size();
    const bool needs_space = segment.reserved_size < end + kReserveBytes;
    if (needs_space) segment.reserved_size = end + 2 * kReserveBytes;
    call_unlocked(lock, [&] {
      if (needs_space)
        std::ignore = fallocate(file->get(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(end + 2 * kReserveBytes));
      write_at(*file, offset, std::as_bytes(std::span(chunk)), "cannot write the audit log");
    });
    segment.written_size = end;
    if (change_append_count_ > get_audit_progress().written_count) ++get_audit_progress().state_revision;
  }
}

void AuditWriter::open_segment(Lock& lock, Segment& segment) {
  const std::uint64_t number = segment.number;
  const bool replaces_file = segment.needs_replacement;
  const std::string text = replaces_file ? segment.text : "";
  const std::size_t size = replaces_file ? text.size() : segment.written_size;
  segment.file = call_unlocked(lock, [&] {
    create_directories(directory_.get_audit_directory());
    // The other hosts have a replicated log, so it replaces any files.
    if (verifier_ == nullptr) reject_foreign_directory(number, text);
    if (verifier_ != nullptr) verifier_->retain_segments(segment.retained_numbers);
    for (const std::uint64_t other : list_audit_segments(directory_)) {
      if (other < number && !segment.retained_numbers.contains(other))
        remove(get_audit_segment_path(directory_, other));
    }
    const std::filesystem::path path = get_audit_segment_path(directory_, number);
    if (replaces_file) replace_file(path, text, kAuditFileMode);
    auto file = std::make_shared<FileDescriptor>(open_file(path, O_WRONLY | O_CREAT, kAuditFileMode));
    const auto end = static_cast<off_t>(size);
    if (lseek(file->get(), 0, SEEK_END) > end)
      check_system_call(ftruncate(file->get(), end), "cannot truncate the audit log");
    std::ignore = fallocate(file->get(), FALLOC_FL_KEEP_SIZE, 0, end + off_t{2 * kReserveBytes});
    return file;
  });
  segment.written_size = size;
  segment.reserved_size = size + 2 * kReserveBytes;
  segment.has_durable_name = false;
  if (replaces_file) ++get_audit_progress().state_revision;
}

void AuditWriter::reject_foreign_directory(std::uint64_t number, std::string_view text) {
  const std::filesystem::path path = directory_.get_audit_directory();
  struct stat status {};
  check_system_call(stat(path.c_str(), &status), "cannot read the status of " + path.string());
  const std::pair<std::uint64_t, std::uint64_t> id(status.st_dev, status.st_ino);
  if (directory_id_ && id != *directory_id_) {
    const std::vector<std::uint64_t> numbers = list_audit_segments(directory_);
    // A copy of this log ends with a prefix of its segment.
    if (!numbers.empty() && (numbers.back() != number || !text.starts_with(read_audit_segment(directory_, number)))) {
      throw std::system_error(EEXIST, std::generic_category(),
                              path.string() + " has been replaced by another log; restart the plant to use that");
    }
  }
  directory_id_ = id;
}

bool AuditWriter::has_sync_work() const {
  const Segment& segment = segments_.front();
  return segment.file && (segment.synced_size < segment.written_size || segment.needs_replacement);
}

void AuditWriter::run_syncs(const std::stop_token& stop) {
  const auto is_first_complete = [this] {
    const Segment& segment = segments_.front();
    return segments_.size() > 1 && segment.file && !has_sync_work() && segment.synced_size == segment.text.size();
  };
  const auto has_work = [&] { return has_sync_work() || is_first_complete() || needs_verification_; };
  Lock lock(mutex_);
  for (Clock::time_point verification_time = Clock::now() + kVerificationInterval;;) {
    sync_signal_.wait_until(lock, stop, verification_time, has_work);
    if (stop.stop_requested()) return;
    sync_start_time_ = Clock::now();
    if (has_sync_work()) sync_segment(lock, segments_.front());
    notify_waiters(lock);
    if (is_first_complete()) {
      verify_segment(lock, segments_.front());
      if (is_first_complete()) close_first_segment(lock);
    }
    if (const bool is_requested = needs_verification_; is_requested || Clock::now() >= verification_time) {
      verify_segment(lock, segments_.back());
      if (verifier_ != nullptr) call_unlocked(lock, [this] { verifier_->verify_next_segment(); });
      verification_time = Clock::now() + kVerificationInterval;
      if (is_requested) needs_verification_ = false;
    }
    sync_start_time_ = Clock::time_point::max();
    progress_signal_.notify_all();
  }
}

void AuditWriter::sync_segment(Lock& lock, Segment& segment) try {
  const std::shared_ptr<FileDescriptor> file = segment.file;
  const std::size_t size = segment.written_size;
  const bool is_named = call_unlocked(lock, [&, number = segment.number, syncs_name = !segment.has_durable_name] {
    check_system_call(fdatasync(file->get()), "cannot sync the audit log");
    if (!has_name(*file, get_audit_segment_path(directory_, number))) return false;
    if (!syncs_name) return true;
    // A process that was killed can have left the previous segment unsynced.
    if (const auto path = get_audit_segment_path(directory_, number - 1); exists(path)) sync_file(path);
    for (const auto& path : {directory_.get_audit_directory(), directory_.get_state_directory()}) sync_directory(path);
    return true;
  });
  if (!is_named) return replace_damaged_file(lock, segment);
  segment.synced_size = size;
  segment.has_durable_name = true;
  segment.needs_replacement = false;
  sync_error_.clear();
} catch (const std::system_error& error) {
  sync_error_ = error.what();
  ++failure_count_;
  segment.needs_replacement = true;
  segment.file = nullptr;
  write_signal_.notify_one();
}

void AuditWriter::verify_segment(Lock& lock, Segment& segment) {
  const std::shared_ptr<FileDescriptor> file = segment.file;
  if (!file) return;
  const std::uint64_t number = segment.number;
  const std::filesystem::path path = get_audit_segment_path(directory_, number);
  const std::size_t size = segment.written_size;
  bool is_intact = call_unlocked(lock, [&] { return has_name(*file, path); });
  try {
    // The last read finds any bytes beyond the text.
    for (std::size_t offset = 0; is_intact && offset <= size; offset += kChunkBytes) {
      const std::string chunk =
          call_unlocked(lock, [&] { return read_audit_segment(directory_, number, offset, kChunkBytes); });
      is_intact = chunk.size() >= std::min(size - offset, kChunkBytes) &&
                  std::string_view(segment.text).substr(offset).starts_with(chunk);
    }
  } catch (const std::system_error& error) {
    is_intact = !is_medium_error(error);
  }
  if (!is_intact) replace_damaged_file(lock, segment);
}

void AuditWriter::replace_damaged_file(Lock& lock, Segment& segment) {
  const std::filesystem::path path = get_audit_segment_path(directory_, segment.number);
  segment.needs_replacement = true;
  segment.file = nullptr;
  write_signal_.notify_one();
  call_unlocked(lock,
                [&] { print_diagnostic("peerex: {} was changed or deleted; writing it again\n", path.string()); });
}

void AuditWriter::close_first_segment(Lock& lock) {
  const Segment& segment = segments_.front();
  // No thread changes the segment any more.
  if (verifier_ != nullptr) call_unlocked(lock, [&] { verifier_->add_segment(segment.number, segment.text); });
  std::shared_ptr<FileDescriptor> file = segment.file;
  segments_.pop_front();
  call_unlocked(lock, [&] { file.reset(); });
}

void AuditWriter::notify_waiters(Lock& lock) {
  progress_signal_.notify_all();
  const std::string error = select_error();
  const Segment& first = segments_.front();
  const std::pair durable_end(first.number, first.needs_replacement ? 0 : first.synced_size);
  std::vector<Waiter> waiters;
  for (; !waiters_.empty() && (!error.empty() || waiters_.front().end <= durable_end); waiters_.pop_front())
    waiters.push_back(std::move(waiters_.front()));
  if (waiters.empty()) return;
  call_unlocked(lock, [&] {
    for (const auto& [end, callback] : std::exchange(waiters, {})) callback(end <= durable_end ? "" : error);
  });
}

}  // namespace peerex
