#pragma once

#include <functional>
#include <initializer_list>
#include <string_view>

namespace peerex {

/// Inclusive limits of a numeric key.
///
/// Each section of the plant file is a structure with a member
///
///     template <typename Visitor> void visit_fields(Visitor& visit);
///
/// that calls visit("key", member, Range{...}) for each int, std::int64_t or double, and visit("key", member) for each
/// bool, std::string, named enumeration, nested section or std::vector of sections. Reading, validation, --set and
/// writing all use this one list. The built-in plant file supplies the values of its keys; any other key defaults to
/// its member initialiser.
struct Range {
  double minimum;
  double maximum;
};

/// A section states the relations between its keys in an optional member
///
///     void check_fields(const FieldCheck& require) const { require(xd > xd_p, {"xd", "xd_p"}, "xd must exceed xd_p");
///     }
///
/// If `condition` is false, the input is refused with `message` and with the location and values of `keys`.
using FieldCheck =
    std::function<void(bool condition, std::initializer_list<std::string_view> keys, std::string_view message)>;

}  // namespace peerex
