#include "operator/audit/segment_verifier.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include "operator/audit/audit_format.h"

namespace peerex {
namespace {

std::pair<std::size_t, std::uint32_t> compute_checksum(std::string_view text) {
  return {text.size(), compute_crc32c(std::as_bytes(std::span(text)))};
}

}  // namespace

void SegmentVerifier::add_segment(std::uint64_t number, std::string_view text) {
  const Segment segment{compute_checksum(text)};
  const std::scoped_lock lock(mutex_);
  segments_[number] = segment;
}

void SegmentVerifier::retain_segments(const std::set<std::uint64_t>& numbers) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(segments_, [&](const auto& segment) { return !numbers.contains(segment.first); });
}

void SegmentVerifier::verify_next_segment() {
  std::unique_lock lock(mutex_);
  if (segments_.empty()) return;
  const auto next = segments_.upper_bound(last_verified_number_);
  const std::uint64_t number = last_verified_number_ = (next == segments_.end() ? segments_.begin() : next)->first;
  lock.unlock();
  verify_segment(number);
}

void SegmentVerifier::verify_all_segments() {
  std::unique_lock lock(mutex_);
  const std::map<std::uint64_t, Segment> segments = segments_;
  lock.unlock();
  for (const auto& [number, segment] : segments) verify_segment(number);
}

void SegmentVerifier::verify_changed_segments(std::span<const std::uint64_t> numbers) {
  for (const std::uint64_t number : numbers) {
    struct stat status {};
    const bool has_status = stat(get_audit_segment_path(directory_, number).c_str(), &status) == 0;
    const std::array<std::int64_t, 3> identity{static_cast<std::int64_t>(status.st_ino), status.st_mtim.tv_sec,
                                               status.st_mtim.tv_nsec};
    std::unique_lock lock(mutex_);
    const auto segment = segments_.find(number);
    if (segment == segments_.end()) continue;
    if (std::exchange(segment->second.identity, identity) == identity && has_status) continue;
    lock.unlock();
    verify_segment(number);
  }
}

std::string SegmentVerifier::get_damage() const {
  const std::scoped_lock lock(mutex_);
  return damage_;
}

void SegmentVerifier::verify_segment(std::uint64_t number) {
  std::optional<std::pair<std::size_t, std::uint32_t>> checksum;
  std::string damage = fmt::format("{} was changed or deleted", get_audit_segment_path(directory_, number).string());
  try {
    checksum = compute_checksum(read_audit_segment(directory_, number));
  } catch (const std::system_error& error) {
    damage = error.what();
  }
  const std::scoped_lock lock(mutex_);
  const auto segment = segments_.find(number);
  if (segment != segments_.end() && segment->second.checksum != checksum && damage_.empty()) damage_ = damage;
}

}  // namespace peerex
