#pragma once

#include <map>
#include <vector>

#include "core/byte_stream.h"

namespace peerex {

/// Lossless compression of records that resemble the previous record with the same key, word for word.
///
/// Each 32-bit word is coded in the same way as last time, unless the record's list of changes says otherwise. It is
/// either unchanged, or it changes as another word with the same old value has recently done (so copies and counters
/// cost nothing), or its difference follows in one to four bytes.
///
/// One object serves both directions of a connection, so that a peer's state is known from the reply that held an equal
/// one. The two ends must therefore process the same records in the same order.
class DeltaCodec {
 public:
  /// Appends to `output`. The size of `record` is a multiple of 4.
  void encode_record(std::uint32_t key, ByteView record, std::vector<std::byte>& output);
  /// Returns the record, which is valid until the next call. Throws std::runtime_error if `input` is malformed or the
  /// record has more than `max_size` bytes.
  [[nodiscard]] ByteView decode_record(ByteStreamReader& input, std::size_t max_size);

 private:
  static constexpr int kTableBits = 13;
  enum class WordMode : std::uint8_t { kUnchanged, kPredicted, kDifference };

  /// Both vectors have the length of the longest record so far.
  struct History {
    std::vector<std::uint32_t> words;
    std::vector<WordMode> modes;
  };

  [[nodiscard]] History& get_history(std::uint32_t key, std::size_t word_count);
  /// Returns the slot for the value that last replaced `word`.
  [[nodiscard]] std::uint32_t& get_successor(std::uint32_t word) {
    return successors_[word * 0x9e3779b1U >> (32 - kTableBits)];
  }

  std::map<std::uint32_t, History> histories_;
  std::vector<std::uint32_t> successors_ = std::vector<std::uint32_t>(1 << kTableBits);
  std::vector<std::byte> differences_;
};

}  // namespace peerex
