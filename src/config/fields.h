#pragma once

namespace peerex {

/// Inclusive limits of a numeric key.
///
/// Each section of the plant file is a structure with a member
///
///     template <typename Visitor> void visit_fields(Visitor& visit);
///
/// that calls visit("key", member, Range{...}) for each int, std::int64_t or double, and visit("key", member) for each
/// bool, std::string, path, named enumeration, nested section or std::vector of sections. Reading, validation, --set
/// and writing all use this one list. The built-in plant file supplies the values of its keys; any other key defaults
/// to its member initialiser.
struct Range {
  double minimum;
  double maximum;
};

}  // namespace peerex
