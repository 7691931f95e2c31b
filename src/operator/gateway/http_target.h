#pragma once

#include <initializer_list>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace peerex {

/// The percent-decoded path and query of an HTTP request.
class HttpTarget {
 public:
  /// Throws InputError if `target` is not a valid path with an optional query.
  explicit HttpTarget(std::string_view target);

  /// `pattern` is a path in which "*" stands for one segment. Returns nullopt unless the path matches, and otherwise
  /// that segment, which has no slash, or "" if `pattern` has no "*".
  [[nodiscard]] std::optional<std::string> match_path(std::string_view pattern) const;
  /// Returns the query's parameters. Throws InputError if one is not among `allowed_keys`.
  [[nodiscard]] std::map<std::string, std::string> parse_query(
      std::initializer_list<std::string_view> allowed_keys) const;

 private:
  std::vector<std::string> segments_;
  std::map<std::string, std::string> parameters_;
};

}  // namespace peerex
