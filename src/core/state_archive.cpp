#include "core/state_archive.h"

#include "core/page_advice.h"

namespace peerex {

void reserve_state_bytes(StateBytes& bytes, std::size_t size) {
  if (size <= bytes.capacity()) return;
  // An archive has 60 MB in a dump. Untouched capacity costs nothing, unlike page faults and copies.
  constexpr std::size_t kMinLargeBytes = 2 << 20;
  constexpr std::size_t kMaxSpareBytes = 128 << 20;
  if (size < kMinLargeBytes) return bytes.reserve(std::max(size, 2 * bytes.capacity()));
  bytes.reserve(size + std::min(8 * size, kMaxSpareBytes));
  advise_pages({bytes.data(), bytes.capacity()}, MADV_HUGEPAGE);
}

void StateWriter::transfer_bytes(const void* data, std::size_t size) {
  reserve_state_bytes(bytes_, bytes_.size() + size);
  const auto* const first = static_cast<const std::byte*>(data);
  bytes_.insert(bytes_.end(), first, first + size);
}

std::size_t StateWriter::transfer_count(std::size_t count, std::size_t /*capacity*/) {
  (*this)(static_cast<std::uint64_t>(count));
  return count;
}

ByteView StateReader::read_bytes(std::size_t size) {
  require(size <= bytes_.size(), "the state is truncated");
  const ByteView result = bytes_.first(size);
  bytes_ = bytes_.subspan(size);
  return result;
}

void StateReader::transfer_bytes(void* data, std::size_t size) {
  if (size > 0) std::memcpy(data, read_bytes(size).data(), size);
}

std::size_t StateReader::transfer_count(std::size_t /*ignored_count*/, std::size_t capacity) {
  std::uint64_t count = 0;
  (*this)(count);
  require(count <= capacity, "a length exceeds the capacity");
  require(count <= bytes_.size(), "a length exceeds the input");
  return count;
}

void read_state_bytes(ByteView bytes, const std::function<void(StateReader&)>& load) {
  StateReader reader(bytes);
  try {
    load(reader);
  } catch (const cereal::Exception& error) {
    throw StateError(error.what());
  } catch (const std::logic_error& error) {
    throw StateError(error.what());
  }
  reader.require(reader.get_remaining_size() == 0, "the state has trailing bytes");
}

}  // namespace peerex
