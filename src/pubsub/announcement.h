#pragma once

#include <array>

#include "pubsub/qos.h"
#include "pubsub/topics.h"

namespace peerex {

enum class AnnouncementKind : std::uint8_t {
  kReply,  ///< Never answered.
  kJoin,   ///< Multicast after a boot or a LAN's return; answered by the nodes whose multicast the sender missed.
  kQuery,  ///< Unicast; always answered.
};

struct WriterAnnouncement {
  Topic topic = Topic::kSample;
  std::uint8_t padding = 0;
  Qos qos;
};
static_assert(sizeof(WriterAnnouncement) == 12);

/// One WriterAnnouncement for each of the sender's topics follows it.
struct Announcement {
  static constexpr Topic kTopic = Topic::kAnnouncement;

  /// In a query, the incarnation that the sender holds for the destination; otherwise 0.
  std::uint64_t known_incarnation = 0;
  /// An incarnation of the sender's node that a query showed to be older than the sender, or 0.
  std::uint64_t superseded_incarnation = 0;
  /// In a join, the cycles for which the sender has been receiving on the frame's LANs.
  std::uint16_t listening_cycles = 0;
  TopicMask reader_topics = 0;
  AnnouncementKind kind = AnnouncementKind::kReply;
  std::array<std::uint8_t, 3> padding{};
};

}  // namespace peerex
