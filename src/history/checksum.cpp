#include "history/checksum.h"

#include <fmt/core.h>

// A checkpoint holds the members of the state, so their layout must be that of this build.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include "core/state_archive.h"

namespace peerex {

std::string HistoryDigest::format_text() const { return fmt::format("{:016x}{:016x}", words[0], words[1]); }

StreamHasher::StreamHasher() {
  static_assert(sizeof(XXH3_state_t) == sizeof state_);
  XXH3_128bits_reset(new (state_.data()) XXH3_state_t());
}

template <typename Archive>
void StreamHasher::serialize(Archive& archive) {
  auto& state = *reinterpret_cast<XXH3_state_t*>(state_.data());
  archive.transfer_elements(std::span(state.acc));
  archive.transfer_elements(std::span(state.buffer));
  archive(state.bufferedSize, state.nbStripesSoFar, state.totalLen);
  archive.require(state.bufferedSize <= sizeof state.buffer && state.nbStripesSoFar < state.nbStripesPerBlock,
                  "a stream's hash state is out of range");
}
PEEREX_INSTANTIATE_SERIALIZE(StreamHasher);

void StreamHasher::add_bytes(ByteView bytes) {
  XXH3_128bits_update(reinterpret_cast<XXH3_state_t*>(state_.data()), bytes.data(), bytes.size());
}

HistoryDigest StreamHasher::get_digest() const {
  const XXH128_hash_t hash = XXH3_128bits_digest(reinterpret_cast<const XXH3_state_t*>(state_.data()));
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
