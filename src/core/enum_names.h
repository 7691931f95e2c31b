#pragma once

#include <array>
#include <optional>
#include <string_view>

namespace peerex {

/// An enumeration gets its user-facing names from an overload `get_enum_names(Enum)` that returns this list.
template <typename... Names>
[[nodiscard]] constexpr std::array<std::string_view, sizeof...(Names)> make_names(Names... names) {
  return {names...};
}

/// Returns "invalid" for a value outside the enumeration, which only damaged input can produce.
template <typename Enum>
[[nodiscard]] constexpr std::string_view get_name(Enum value) {
  constexpr auto kNames = get_enum_names(Enum{});
  const auto index = static_cast<std::size_t>(value);
  return index < kNames.size() ? kNames[index] : "invalid";
}

template <typename Enum>
[[nodiscard]] constexpr std::optional<Enum> parse_enum(std::string_view name) {
  constexpr auto kNames = get_enum_names(Enum{});
  for (std::size_t index = 0; index < kNames.size(); ++index) {
    if (kNames[index] == name) return static_cast<Enum>(index);
  }
  return std::nullopt;
}

}  // namespace peerex
