#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// A unit keeps only the bindings with the highest versions. A generated request id names a version that the unit had
// before the id was bound, so a gateway can tell whether the id's binding may have been evicted.

namespace peerex {

/// Bits 12 to 43 of a version, with the lowest of them set: 0 is no version. The resolution is finer than the span of
/// a full binding table.
using VersionTag = std::uint32_t;

[[nodiscard]] VersionTag make_version_tag(std::uint64_t version);
/// Returns the highest version with `tag` that is not far above `current_version`, rounded down to the resolution.
/// Requires a tag other than 0.
[[nodiscard]] std::uint64_t expand_version_tag(VersionTag tag, std::uint64_t current_version);
/// Returns `version` rounded down to the resolution of a tag.
[[nodiscard]] std::uint64_t round_down_to_tag(std::uint64_t version);

/// Returns "px-VERSION-SUFFIX".
[[nodiscard]] std::string make_request_id(std::uint64_t version, std::string_view unique_suffix);
/// Returns 0 unless `request_id` has the form of make_request_id().
[[nodiscard]] VersionTag parse_version_tag(std::string_view request_id);

/// Returns a value other than 0, which is equal for two versions only if they differ by a multiple of 2^32 - 1.
[[nodiscard]] std::uint32_t hash_version(std::uint64_t version);
/// Returns hash_version() of the version that `request_id` names, or 0 if it names none.
[[nodiscard]] std::uint32_t parse_version_hash(std::string_view request_id);

/// Returns "px-VERSION-gateway-SUFFIX". A client learns such an id from a reply, so a request that has one is a retry.
[[nodiscard]] std::string make_gateway_request_id(std::uint64_t version, std::string_view unique_suffix);
[[nodiscard]] bool is_gateway_request_id(std::string_view request_id);
/// Returns "px-VERSION-command-SUFFIX". A user learns such an id from `peerex setpoint`, after its first attempt.
[[nodiscard]] std::string make_command_request_id(std::uint64_t version, std::string_view unique_suffix);
[[nodiscard]] bool is_command_request_id(std::string_view request_id);

}  // namespace peerex
