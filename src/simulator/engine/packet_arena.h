#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "core/prefetch.h"
#include "network/lan.h"

namespace peerex {

/// Holds published packets, so that the LANs and the inboxes share one copy of each without counting references.
class PacketArena {
 public:
  [[nodiscard]] Packet& create_packet(TimeNs publish_time_ns, const FrameEnvelope& envelope, const std::byte* payload);

  /// Tells the arena that the LANs no longer hold packets published before oldest_publish_ns. It reuses their memory
  /// once now_ns has advanced by a further inbox_retention_ns.
  void reclaim_blocks(TimeNs oldest_publish_ns, TimeNs now_ns, TimeNs inbox_retention_ns);

 private:
  static constexpr std::size_t kBlockBytes = 16'384;

  struct alignas(kCacheLineBytes) BlockBytes : std::array<std::byte, kBlockBytes> {};

  struct Block {
    std::unique_ptr<BlockBytes> bytes;
    TimeNs last_publish_ns = -kNever;
    TimeNs reuse_time_ns = kNever;
  };

  void start_block();

  Block current_;
  std::size_t used_bytes_ = kBlockBytes;
  std::deque<Block> full_blocks_;
  std::vector<std::unique_ptr<BlockBytes>> free_blocks_;
};

}  // namespace peerex
