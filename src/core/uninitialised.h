#pragma once

#include <new>
#include <type_traits>

namespace peerex {

/// Storage for a Value whose presence is recorded elsewhere. GCC clears an array of std::optional, or of a structure
/// with default member initialisers, with `rep stos`, which is slow to start (journal/step-stalls.md).
template <typename Value>
class Uninitialised {
  static_assert(std::is_trivially_destructible_v<Value>);

 public:
  Uninitialised() {}  // NOLINT(modernize-use-equals-default): the default constructor of the union is deleted.

  /// Constructs the result of `make_value()` in place.
  void construct_value(const auto& make_value) { new (&value_) Value(make_value()); }
  /// Requires an earlier construct_value().
  [[nodiscard]] const Value& get_value() const { return value_; }

 private:
  union {
    Value value_;
  };
};

}  // namespace peerex
