#include "core/request_id.h"

#include <fmt/core.h>

#include <charconv>
#include <optional>

namespace peerex {
namespace {

constexpr std::string_view kPrefix = "px-";
constexpr int kTagShift = 12;
/// A tagged version can exceed the current one, as that of an unacknowledged write does, by up to 2^32.
constexpr std::uint64_t kMaxTagLead = std::uint64_t{1} << (32 - kTagShift);

std::optional<std::uint64_t> parse_version(std::string_view request_id) {
  if (!request_id.starts_with(kPrefix)) return std::nullopt;
  std::uint64_t version = 0;
  const auto [end, error] = std::from_chars(request_id.begin() + kPrefix.size(), request_id.end(), version);
  return error == std::errc() && end != request_id.end() && *end == '-' ? std::optional(version) : std::nullopt;
}

}  // namespace

VersionTag make_version_tag(std::uint64_t version) { return static_cast<VersionTag>(version >> kTagShift) | 1U; }

std::uint64_t expand_version_tag(VersionTag tag, std::uint64_t current_version) {
  // The plant file's setpoint has version 0, however high the others are.
  if (tag == make_version_tag(0)) return 0;
  const std::uint64_t limit = (current_version >> kTagShift) + kMaxTagLead;
  return (limit - static_cast<VersionTag>(limit - tag) - 1) << kTagShift;
}

std::uint64_t round_down_to_tag(std::uint64_t version) {
  return expand_version_tag(make_version_tag(version), version);
}

std::string make_request_id(std::uint64_t version, std::string_view unique_suffix) {
  return fmt::format("{}{}-{}", kPrefix, version, unique_suffix);
}

VersionTag parse_version_tag(std::string_view request_id) {
  const std::optional<std::uint64_t> version = parse_version(request_id);
  return version ? make_version_tag(*version) : 0;
}

std::uint32_t hash_version(std::uint64_t version) { return version % UINT32_MAX + 1; }

std::uint32_t parse_version_hash(std::string_view request_id) {
  const std::optional<std::uint64_t> version = parse_version(request_id);
  return version ? hash_version(*version) : 0;
}

std::string make_gateway_request_id(std::uint64_t version, std::string_view unique_suffix) {
  return make_request_id(version, fmt::format("gateway-{}", unique_suffix));
}

bool is_gateway_request_id(std::string_view request_id) {
  const std::optional<std::uint64_t> version = parse_version(request_id);
  return version && request_id.starts_with(make_gateway_request_id(*version, ""));
}

std::string make_command_request_id(std::uint64_t version, std::string_view unique_suffix) {
  return make_request_id(version, fmt::format("command-{}", unique_suffix));
}

bool is_command_request_id(std::string_view request_id) {
  return request_id.starts_with(make_command_request_id(parse_version(request_id).value_or(0), ""));
}

}  // namespace peerex
