#include "core/request_id.h"

#include <fmt/core.h>

#include <charconv>

namespace peerex {
namespace {

constexpr std::string_view kPrefix = "px-";
constexpr int kTagShift = 12;
/// A tagged version can exceed the current one, as that of an unacknowledged write does, by up to 2^32.
constexpr std::uint64_t kMaxTagLead = std::uint64_t{1} << (32 - kTagShift);

}  // namespace

VersionTag make_version_tag(std::uint64_t version) { return static_cast<VersionTag>(version >> kTagShift) | 1U; }

std::uint64_t expand_version_tag(VersionTag tag, std::uint64_t current_version) {
  // The plant file's setpoint has version 0, however high the others are.
  if (tag == make_version_tag(0)) return 0;
  const std::uint64_t limit = (current_version >> kTagShift) + kMaxTagLead;
  return (limit - static_cast<VersionTag>(limit - tag) - 1) << kTagShift;
}

std::string make_request_id(std::uint64_t version, std::string_view unique_suffix) {
  return fmt::format("{}{}-{}", kPrefix, version, unique_suffix);
}

VersionTag parse_version_tag(std::string_view request_id) {
  if (!request_id.starts_with(kPrefix)) return 0;
  std::uint64_t version = 0;
  const auto [end, error] = std::from_chars(request_id.begin() + kPrefix.size(), request_id.end(), version);
  return error == std::errc() && end != request_id.end() && *end == '-' ? make_version_tag(version) : 0;
}

}  // namespace peerex
