// A record is its key, its word count, its changes of mode, and its differences. A change is the distance from the
// previous one, counted from 1, times 4 plus the new mode; 0 ends them. Those numbers are varints. A byte with four
// lengths precedes each four differences, which are zigzag-coded.
#include "cluster/remote/delta_codec.h"

#include <bit>
#include <utility>

namespace peerex {
namespace {

constexpr std::size_t kWordSize = sizeof(std::uint32_t);
constexpr unsigned kLengthsPerByte = 4;

void append_varint(std::vector<std::byte>& output, std::size_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<std::byte>(value | 0x80));
  output.push_back(static_cast<std::byte>(value));
}

std::size_t read_varint(ByteStreamReader& input) {
  std::size_t value = 0;
  for (int shift = 0; shift < 35; shift += 7) {
    const auto byte = input.read_value<std::uint8_t>();
    value |= std::size_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return value;
  }
  throw std::runtime_error("a compressed record has a varint of more than 5 bytes");
}

}  // namespace

DeltaCodec::History& DeltaCodec::get_history(std::uint32_t key, std::size_t word_count) {
  History& history = histories_[key];
  history.words.resize(std::max(history.words.size(), word_count));
  history.modes.resize(history.words.size());
  return history;
}

void DeltaCodec::encode_record(std::uint32_t key, ByteView record, std::vector<std::byte>& output) {
  check_invariant(record.size() % kWordSize == 0, "a record consists of whole words");
  const std::size_t word_count = record.size() / kWordSize;
  History& history = get_history(key, word_count);
  append_varint(output, key);
  append_varint(output, word_count);

  differences_.resize(std::max(differences_.size(), word_count * (kWordSize + 1)));
  std::byte* next = differences_.data();
  std::byte* lengths = nullptr;
  unsigned difference_count = 0;
  std::size_t change_end = 0;
  for (std::size_t index = 0; index < word_count; ++index) {
    const auto word = load_value<std::uint32_t>(&record[index * kWordSize]);
    const std::uint32_t old_word = std::exchange(history.words[index], word);
    WordMode mode = WordMode::kUnchanged;
    if (word != old_word)
      mode = std::exchange(get_successor(old_word), word) == word ? WordMode::kPredicted : WordMode::kDifference;
    if (std::exchange(history.modes[index], mode) != mode)
      append_varint(output, (index + 1 - std::exchange(change_end, index + 1)) << 2 | static_cast<unsigned>(mode));
    if (mode != WordMode::kDifference) continue;

    const std::uint32_t difference = word - old_word;
    const std::uint32_t zigzag = difference << 1 ^ -(difference >> 31);
    const unsigned last_byte_index = (std::bit_width(zigzag) - 1) / 8;
    const unsigned slot = difference_count++ % kLengthsPerByte;
    if (slot == 0) *(lengths = next++) = {};
    *lengths |= static_cast<std::byte>(last_byte_index << 2 * slot);
    std::memcpy(next, &zigzag, kWordSize);
    next += last_byte_index + 1;
  }
  append_varint(output, 0);
  output.insert(output.end(), differences_.data(), next);
}

ByteView DeltaCodec::decode_record(ByteStreamReader& input, std::size_t max_size) {
  const auto key = static_cast<std::uint32_t>(read_varint(input));
  const std::size_t word_count = read_varint(input);
  if (word_count > max_size / kWordSize) throw std::runtime_error("a compressed record exceeds max_size");
  History& history = get_history(key, word_count);
  std::size_t change_end = 0;
  while (const std::size_t change = read_varint(input)) {
    change_end += change >> 2;
    if (change < 4 || change_end > word_count || (change & 3) > static_cast<unsigned>(WordMode::kDifference))
      throw std::runtime_error("a compressed record has an invalid change of mode");
    history.modes[change_end - 1] = static_cast<WordMode>(change & 3);
  }

  unsigned difference_count = 0;
  unsigned lengths = 0;
  for (std::size_t index = 0; index < word_count; ++index) {
    if (history.modes[index] == WordMode::kUnchanged) continue;
    std::uint32_t& word = history.words[index];
    std::uint32_t& successor = get_successor(word);
    if (history.modes[index] == WordMode::kDifference) {
      lengths = difference_count++ % kLengthsPerByte == 0 ? input.read_value<std::uint8_t>() : lengths >> 2;
      const ByteView bytes = input.read_bytes((lengths & 3) + 1);
      std::uint32_t zigzag = 0;
      for (std::size_t byte = 0; byte < bytes.size(); ++byte)
        zigzag |= std::to_integer<std::uint32_t>(bytes[byte]) << 8 * byte;
      successor = word + (zigzag >> 1 ^ -(zigzag & 1));
    }
    word = successor;
  }
  return std::as_bytes(std::span(history.words).first(word_count));
}

}  // namespace peerex
