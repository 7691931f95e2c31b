#include "operator/gateway/http_target.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string.hpp>
#include <ranges>

#include "core/error.h"

namespace peerex {
namespace {

/// RFC 3986's characters of a path and a query, apart from letters, digits and percent-encoded bytes.
constexpr std::string_view kAllowedPunctuation = "-._~!$&'()*+,;=:@/?";

bool is_origin_form(std::string_view target) {
  for (std::size_t index = 0; index < target.size(); ++index) {
    const unsigned char character = target[index];
    if (character == '%') {
      const std::string_view digits = target.substr(index + 1, 2);
      if (digits.size() < 2 || !boost::all(digits, boost::is_xdigit())) return false;
    } else if (std::isalnum(character) == 0 && kAllowedPunctuation.find(target[index]) == std::string_view::npos) {
      return false;
    }
  }
  return target.starts_with('/');
}

/// Requires a part of a target for which is_origin_form() holds.
std::string decode_percent_escapes(std::string text) {
  for (std::size_t index = 0; (index = text.find('%', index)) != std::string::npos; ++index)
    text.replace(index, 3, boost::algorithm::unhex(text.substr(index + 1, 2)));
  return text;
}

/// Returns the parts before and after the first `separator`; the second is empty if there is none.
std::pair<std::string, std::string> split_once(std::string_view text, char separator) {
  const std::size_t index = text.find(separator);
  return {std::string(text.substr(0, index)),
          std::string(index == std::string_view::npos ? "" : text.substr(index + 1))};
}

}  // namespace

// Boost.URL would do this, but Debian 12's default Boost predates it.
HttpTarget::HttpTarget(std::string_view target) {
  if (!is_origin_form(target))
    throw InputError("\"{}\" is not a valid path and query; percent-encode special characters", target);
  auto [path, query] = split_once(target.substr(1), '?');
  boost::split(segments_, path, boost::is_any_of("/"));
  std::ranges::transform(segments_, segments_.begin(), decode_percent_escapes);
  std::ranges::replace(query, '+', ' ');
  std::vector<std::string> parameters;
  for (const std::string& parameter : boost::split(parameters, query, boost::is_any_of("&"))) {
    const auto [key, value] = split_once(parameter, '=');
    if (!parameter.empty()) parameters_[decode_percent_escapes(key)] = decode_percent_escapes(value);
  }
}

std::optional<std::string> HttpTarget::match_path(std::string_view pattern) const {
  std::string argument;
  const auto match_segment = [&](const std::string& segment, const auto& pattern_range) {
    const std::string_view pattern_segment(pattern_range.begin(), pattern_range.end());
    if (pattern_segment != "*") return segment == pattern_segment;
    argument = segment;
    return segment.find_first_of(std::string_view("/\0", 2)) == std::string::npos;
  };
  if (!std::ranges::equal(segments_, std::views::split(pattern.substr(1), '/'), match_segment)) return std::nullopt;
  return argument;
}

std::map<std::string, std::string> HttpTarget::parse_query(std::initializer_list<std::string_view> allowed_keys) const {
  for (const auto& [key, value] : parameters_) {
    if (allowed_keys.size() == 0)
      throw InputError("unknown parameter \"{}\"; this request takes its arguments in the body, and no query", key);
    if (std::ranges::count(allowed_keys, key) == 0)
      throw InputError("unknown parameter \"{}\"; expected {}", key, fmt::join(allowed_keys, ", "));
  }
  return parameters_;
}

}  // namespace peerex
