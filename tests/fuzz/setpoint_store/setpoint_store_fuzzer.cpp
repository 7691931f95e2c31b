#include <vector>

#include "core/error.h"
#include "nodes/controller/store_format.h"

namespace peerex {
namespace {

void check_round_trip(ByteView file) {
  const std::optional<StoreSnapshot> snapshot = decode_store(file);
  if (!snapshot) return;
  const StoreSlot slot = encode_store_slot(0, snapshot->target, snapshot->table);
  const std::optional<StoreSnapshot> copy = decode_store({slot.data(), slot.size()});
  check_invariant(copy && copy->target == snapshot->target && copy->table.get_digest() == snapshot->table.get_digest(),
                  "a decoded store survives a round trip");
}

}  // namespace
}  // namespace peerex

/// Decodes the input as it is, and again with a valid checksum, which the fuzzer could not guess.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const peerex::ByteView input = std::as_bytes(std::span(data, size));
  peerex::check_round_trip(input);
  if (size < sizeof(std::uint32_t)) return 0;
  std::vector<std::byte> sealed(input.begin(), input.end());
  const std::uint32_t checksum = peerex::compute_crc32c(input.subspan(sizeof(std::uint32_t)));
  std::memcpy(sealed.data(), &checksum, sizeof checksum);
  peerex::check_round_trip(sealed);
  return 0;
}
