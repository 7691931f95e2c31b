#pragma once

#include <array>
#include <cereal/cereal.hpp>
#include <cereal/types/bitset.hpp>
#include <cereal/types/complex.hpp>
#include <cereal/types/tuple.hpp>
#include <cereal/types/utility.hpp>
#include <cereal/types/variant.hpp>
#include <memory>
#include <optional>
#include <ranges>

#include "core/aggregate_fields.h"
#include "core/bytes.h"
#include "core/state_archive_fwd.h"

// The cereal archives of checkpoints. A class lists its state once, for both directions:
//
//   template <typename Archive>
//   void serialize(Archive& archive) { archive(count_, window_); }
//
// An object is constructed normally and then loaded in place, so constants and references are left out. An aggregate
// without `serialize` is saved field by field, without its padding. Pointers, spans and views do not compile.
// Loading checks every length, bool and named enumeration, and throws StateError. Include this in source files only.

namespace peerex {

template <typename Value>
concept HasStateMembers = requires(Value& value, StateWriter& archive) { value.serialize(archive); } ||
                          requires(const Value& value, StateWriter& archive) { value.save(archive); };

template <typename Value>
inline constexpr bool kIsStdArray = false;
template <typename Element, std::size_t Size>
inline constexpr bool kIsStdArray<std::array<Element, Size>> = true;

template <typename Value>
concept PlainStructure =
    std::is_class_v<Value> && std::is_aggregate_v<Value> && !kIsStdArray<Value> && !HasStateMembers<Value>;

/// True if the object representation has no padding, and every bit pattern is a valid value.
template <typename Value>
[[nodiscard]] constexpr bool is_saved_bitwise() {
  if constexpr (kIsStdArray<Value>) {
    return is_saved_bitwise<typename Value::value_type>();
  } else if constexpr (PlainStructure<Value> && std::is_trivially_copyable_v<Value>) {
    return []<typename... Fields>(std::type_identity<std::tuple<Fields&...>>) {
      return (is_saved_bitwise<Fields>() && ...) && (sizeof(Fields) + ... + 0) == sizeof(Value);
    }(std::type_identity<decltype(tie_fields(std::declval<Value&>()))>());
  } else {
    return std::is_same_v<Value, std::byte> || (std::is_arithmetic_v<Value> && !std::is_same_v<Value, bool>);
  }
}

/// The members that both archives offer to `serialize`.
template <typename Archive>
class StateArchive {
 public:
  /// Rejects loaded state unless `condition` holds. Use it for each value that indexes memory or bounds a loop.
  void require(bool condition, const char* description) const {
    if (Archive::kIsLoading && !condition) throw StateError(description);
  }

  /// Transfers the elements of a range, such as a span of a buffer's used part, without their number.
  template <std::ranges::range Range>
  void transfer_elements(Range&& range) {
    using Element = std::ranges::range_value_t<Range>;
    if constexpr (std::ranges::contiguous_range<Range> && is_saved_bitwise<Element>()) {
      get_archive().transfer_bytes(std::ranges::data(range), std::ranges::size(range) * sizeof(Element));
    } else {
      for (auto& element : range) get_archive()(element);
    }
  }

  /// Transfers containers whose size the constructor sets, and rejects any other size.
  void transfer_fixed(auto&... containers) {
    ((require_equal(std::size(containers), "a container of fixed size has another size"),
      transfer_elements(containers)),
     ...);
  }

  /// Saves `expected`, and rejects a loaded value that differs from it.
  template <typename Value>
  void require_equal(const Value& expected, const char* description) {
    Value value = expected;
    get_archive()(value);
    require(value == expected, description);
  }

 private:
  Archive& get_archive() { return static_cast<Archive&>(*this); }
};

/// Appends to `bytes`, which outlives it. Equal states give equal bytes.
class StateWriter : public cereal::OutputArchive<StateWriter, cereal::AllowEmptyClassElision>,
                    public StateArchive<StateWriter> {
 public:
  static constexpr bool kIsLoading = false;

  explicit StateWriter(StateBytes& bytes) : OutputArchive(this), bytes_(bytes) {}

  void transfer_bytes(const void* data, std::size_t size);
  /// Saves the number of elements that follow, and returns it.
  std::size_t transfer_count(std::size_t count, std::size_t capacity = SIZE_MAX);

 private:
  StateBytes& bytes_;
};

/// Reads `bytes`, which outlive it. After a StateError the loaded objects may only be destroyed.
class StateReader : public cereal::InputArchive<StateReader, cereal::AllowEmptyClassElision>,
                    public StateArchive<StateReader> {
 public:
  static constexpr bool kIsLoading = true;

  explicit StateReader(ByteView bytes) : InputArchive(this), bytes_(bytes) {}

  void transfer_bytes(void* data, std::size_t size);
  /// Returns the saved number of elements, which is at most `capacity` and the number of remaining bytes.
  [[nodiscard]] std::size_t transfer_count(std::size_t ignored_count, std::size_t capacity = SIZE_MAX);
  /// Consumes `size` bytes without copying them.
  [[nodiscard]] ByteView read_bytes(std::size_t size);
  [[nodiscard]] std::size_t get_remaining_size() const { return bytes_.size(); }

 private:
  ByteView bytes_;
};

[[nodiscard]] StateBytes save_state_bytes(const auto&... objects) {
  StateBytes bytes;
  StateWriter{bytes}(objects...);
  return bytes;
}

/// Calls `load` with a reader of `bytes`. Throws StateError unless they are valid and all are consumed.
void read_state_bytes(ByteView bytes, const std::function<void(StateReader&)>& load);

void load_state_bytes(ByteView bytes, auto&... objects) {
  read_state_bytes(bytes, [&](StateReader& reader) { reader(objects...); });
}

// The overloads below are found by cereal. They replace those of its own that allocate before they have read, replace
// an object that was constructed with constants, or reverse equal keys.

template <typename Archive>
concept AnyStateArchive = std::is_same_v<Archive, StateWriter> || std::is_same_v<Archive, StateReader>;

template <AnyStateArchive Archive, typename Number>
  requires std::is_arithmetic_v<Number>
void serialize(Archive& archive, Number& number) {
  if constexpr (std::is_same_v<Number, bool> && Archive::kIsLoading) {
    std::uint8_t byte = 0;
    archive(byte);
    archive.require(byte <= 1, "a bool is neither 0 nor 1");
    number = byte != 0;
  } else {
    archive.transfer_bytes(&number, sizeof number);
  }
}

template <typename Enum>
  requires std::is_enum_v<Enum> && requires { get_enum_names(Enum{}); }
void epilogue(StateReader& archive, const Enum& value) {
  archive.require(static_cast<std::size_t>(value) < get_enum_names(Enum{}).size(), "an enumerator is out of range");
}

template <AnyStateArchive Archive, typename Value>
void serialize(Archive& archive, cereal::NameValuePair<Value>& pair) {
  archive(pair.value);
}

template <AnyStateArchive Archive, typename Element, std::size_t Size>
void serialize(Archive& archive, std::array<Element, Size>& array) {
  archive.transfer_elements(array);
}

template <AnyStateArchive Archive, PlainStructure Structure>
void serialize(Archive& archive, Structure& structure) {
  if constexpr (is_saved_bitwise<Structure>()) {
    archive.transfer_bytes(&structure, sizeof structure);
  } else {
    std::apply([&](auto&... fields) { (archive(fields), ...); }, tie_fields(structure));
  }
}

/// Clang caches std::is_default_constructible as false for a nested class that was queried before its outer class
/// ended.
template <typename Value>
concept HasDefaultConstructor = requires { Value(); };

/// A string, vector, deque, list, StaticVector or circular buffer.
template <typename Container>
concept StateSequence = !HasStateMembers<Container> && requires(Container& container) { container.pop_back(); };

/// Existing elements are loaded in place. If an element has no default constructor, the size is fixed.
template <AnyStateArchive Archive, StateSequence Sequence>
void serialize(Archive& archive, Sequence& sequence) {
  using Element = typename Sequence::value_type;
  if constexpr (!HasDefaultConstructor<Element>) {
    archive.transfer_fixed(sequence);
  } else if constexpr (!Archive::kIsLoading) {
    archive.transfer_count(sequence.size());
    archive.transfer_elements(std::as_const(sequence));
  } else {
    std::size_t capacity = sequence.max_size();
    if constexpr (requires { sequence.full(); }) capacity = sequence.capacity();
    const std::size_t count = archive.transfer_count(0, capacity);
    if constexpr (is_saved_bitwise<Element>()) {
      archive.require(count <= archive.get_remaining_size() / sizeof(Element), "a length exceeds the input");
      sequence.resize(count);
      archive.transfer_elements(sequence);
    } else {
      // It grows while it reads, so that short input cannot allocate many large elements.
      if (sequence.size() > count) sequence.resize(count);
      archive.transfer_elements(sequence);
      while (sequence.size() < count) {
        sequence.resize(sequence.size() + 1);
        archive(sequence.back());
      }
    }
  }
}

template <AnyStateArchive Archive>
void serialize(Archive& archive, std::vector<bool>& flags) {
  flags.resize(archive.transfer_count(flags.size()));
  for (auto&& flag : flags) {
    bool value = flag;
    archive(value);
    if constexpr (Archive::kIsLoading) flag = value;
  }
}

/// An ordered set or map. Hash tables are excluded, because their iteration order depends on their history.
template <typename Container>
concept StateSet = !HasStateMembers<Container> && requires { typename Container::key_compare; };

template <AnyStateArchive Archive, StateSet Set>
void serialize(Archive& archive, Set& set) {
  const std::size_t count = archive.transfer_count(set.size());
  if constexpr (!Archive::kIsLoading) {
    for (const auto& element : set) archive(element);
  } else {
    set.clear();
    for (std::size_t index = 0; index < count; ++index) {
      if constexpr (requires { typename Set::mapped_type; }) {
        std::pair<typename Set::key_type, typename Set::mapped_type> element;
        archive(element);
        set.emplace_hint(set.end(), std::move(element));
      } else {
        typename Set::key_type key{};
        archive(key);
        set.emplace_hint(set.end(), std::move(key));
      }
    }
  }
}

/// Transfers an optional or unique_ptr. An existing value is loaded in place. A missing one is constructed if it has a
/// default constructor.
template <typename Value, typename Archive>
void transfer_nullable(Archive& archive, auto& holder, const auto& construct_value) {
  bool has_value = static_cast<bool>(holder);
  archive(has_value);
  if constexpr (Archive::kIsLoading && HasDefaultConstructor<Value>) {
    if (!has_value) holder.reset();
    if (has_value && !holder) construct_value(holder);
  }
  archive.require(has_value == static_cast<bool>(holder),
                  "an optional part is present in only one of state and object");
  if (has_value) archive(*holder);
}

template <AnyStateArchive Archive, typename Value>
void serialize(Archive& archive, std::optional<Value>& optional) {
  transfer_nullable<Value>(archive, optional,
                           [](auto& holder) { holder.emplace(std::remove_cvref_t<decltype(*holder)>()); });
}

template <AnyStateArchive Archive, typename Value>
void serialize(Archive& archive, std::unique_ptr<Value>& pointer) {
  transfer_nullable<Value>(archive, pointer, []<typename Pointee>(std::unique_ptr<Pointee>& holder) {
    holder = std::make_unique<Pointee>();
  });
}

}  // namespace peerex

CEREAL_SETUP_ARCHIVE_TRAITS(peerex::StateReader, peerex::StateWriter)
