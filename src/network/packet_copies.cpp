#include "network/packet_copies.h"

#include <algorithm>

namespace peerex {

const Packet* PacketCopies::add_packet(const Packet& header, ByteView payload) {
  std::vector<Packet>& storage = packets_.emplace_back(2 + payload.size() / sizeof(Packet));
  storage.front() = header;
  std::ranges::copy(payload, reinterpret_cast<std::byte*>(&storage[1]));
  return storage.data();
}

void PacketCopies::collect_garbage(std::vector<const Packet*> referenced_packets) {
  std::ranges::sort(referenced_packets);
  std::erase_if(packets_, [&](const std::vector<Packet>& storage) {
    return !std::ranges::binary_search(referenced_packets, storage.data());
  });
  surviving_count_ = packets_.size();
}

}  // namespace peerex
