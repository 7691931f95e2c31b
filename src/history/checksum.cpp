#include "history/checksum.h"

#include <fmt/core.h>
#include <xxhash.h>

namespace peerex {

std::string HistoryDigest::format_text() const { return fmt::format("{:016x}{:016x}", words[0], words[1]); }

StreamHasher::StreamHasher() : state_(XXH3_createState(), [](XXH3_state_t* state) { XXH3_freeState(state); }) {
  if (!state_) throw std::bad_alloc();
  XXH3_128bits_reset(state_.get());
}

void StreamHasher::add_bytes(ByteView bytes) { XXH3_128bits_update(state_.get(), bytes.data(), bytes.size()); }

HistoryDigest StreamHasher::get_digest() const {
  const XXH128_hash_t hash = XXH3_128bits_digest(state_.get());
  return {{hash.high64, hash.low64}};
}

std::uint64_t compute_block_checksum(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

std::string compute_checksum_text(ByteView bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return HistoryDigest{{hash.high64, hash.low64}}.format_text();
}

std::string compute_checksum_text(std::string_view text) {
  return compute_checksum_text(std::as_bytes(std::span(text)));
}

}  // namespace peerex
