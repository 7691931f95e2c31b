#include "operator/gateway/http_target.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/url/src.hpp>
#include <ranges>

#include "core/error.h"

namespace peerex {

HttpTarget::HttpTarget(std::string_view target) {
  const auto url = boost::urls::parse_origin_form(target);
  if (!url) throw InputError("\"{}\" is not a valid path and query; percent-encode special characters", target);
  segments_.assign(url->segments().begin(), url->segments().end());
  if (segments_.empty()) segments_.emplace_back();
  for (const boost::urls::param& parameter : url->params()) {
    if (!parameter.key.empty() || parameter.has_value) parameters_[parameter.key] = parameter.value;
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
    if (std::ranges::count(allowed_keys, key) == 0)
      throw InputError("unknown parameter \"{}\"; expected {}", key, fmt::join(allowed_keys, ", "));
  }
  return parameters_;
}

}  // namespace peerex
