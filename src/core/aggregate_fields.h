#pragma once

#include <boost/preprocessor/repetition/enum_params.hpp>
#include <boost/preprocessor/repetition/repeat_from_to.hpp>
#include <cstdlib>
#include <tuple>
#include <type_traits>
#include <utility>

namespace peerex {

inline constexpr std::size_t kMaxAggregateFields = 63;

/// Initialises a field of any type, in unevaluated expressions.
template <std::size_t>
struct AnyField {
  template <typename Field>
  operator Field() const {  // NOLINT(google-explicit-constructor): the conversion must be implicit.
    std::abort();
  }
};

template <typename Aggregate, std::size_t... Indices>
[[nodiscard]] constexpr bool accepts_initialisers(std::index_sequence<Indices...>) {
  return requires { Aggregate{AnyField<Indices>{}...}; };
}

/// Returns the highest number of initialisers that `Aggregate` accepts, or 0.
template <typename Aggregate, std::size_t Count = 1>
[[nodiscard]] constexpr std::size_t count_fields() {
  if constexpr (Count > kMaxAggregateFields) {
    return 0;
  } else if constexpr (accepts_initialisers<Aggregate>(std::make_index_sequence<Count>()) &&
                       !accepts_initialisers<Aggregate>(std::make_index_sequence<Count + 1>())) {
    return Count;
  } else {
    return count_fields<Aggregate, Count + 1>();
  }
}

#define PEEREX_DEFINE_TIE_FIELDS(unused_depth, count, unused_data)                             \
  [[nodiscard]] auto tie_fields(auto& aggregate, std::integral_constant<std::size_t, count>) { \
    auto& [BOOST_PP_ENUM_PARAMS(count, field)] = aggregate;                                    \
    return std::tie(BOOST_PP_ENUM_PARAMS(count, field));                                       \
  }
BOOST_PP_REPEAT_FROM_TO(1, 64, PEEREX_DEFINE_TIE_FIELDS, )
#undef PEEREX_DEFINE_TIE_FIELDS

/// Returns a tuple of references to all fields. It does not compile for an aggregate with a base class, a built-in
/// array, a bit field or a mutable reference, so no field is ever skipped.
template <typename Aggregate>
[[nodiscard]] auto tie_fields(Aggregate& aggregate) {
  if constexpr (std::is_empty_v<Aggregate>) {
    return std::tuple<>();
  } else {
    return tie_fields(aggregate, std::integral_constant<std::size_t, count_fields<Aggregate>()>());
  }
}

}  // namespace peerex
