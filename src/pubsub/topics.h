#pragma once

#include <cstdint>

#include "core/enum_names.h"

namespace peerex {

enum class Topic : std::uint8_t {
  kSample,           ///< Sensor to its unit's controllers.
  kCommand,          ///< Controller to its unit's bridges.
  kPeerState,        ///< Controller to its peers.
  kWitness,          ///< Bridge to its unit's controllers.
  kSetpointRequest,  ///< Gateway to one unit's controllers.
  kSetpointReply,    ///< Controller to the gateways.
  kBindingTransfer,  ///< Controller to its peers: the bindings of request ids, after a boot.
  kStatus,           ///< Any node to the gateways.
  kHeartbeat,        ///< Liveliness and path supervision where no periodic flow provides them.
  kRecordTrigger,    ///< Sensor or controller to its unit's sensors and controllers, and to the archives.
  kRecordCredit,     ///< Archive to sensors and controllers: credits and acknowledgements.
  kAnnouncement,     ///< Any node to its discovery scope.
  kRecordChunk,      ///< Sensor to the archives.
  kArchiveRepair,    ///< Archive to the other archive.
  kLiveliness,       ///< A unit's node to its control subscribers, while it publishes no control message.
  kAlarm,            ///< Any node to the gateways, and their requests: alarm changes.
};
constexpr auto get_enum_names(Topic) {
  return make_names("sample", "command", "peer_state", "witness", "setpoint_request", "setpoint_reply",
                    "binding_transfer", "status", "heartbeat", "record_trigger", "record_credit", "announcement",
                    "record_chunk", "archive_repair", "liveliness", "alarm");
}
inline constexpr std::size_t kTopicCount = get_enum_names(Topic{}).size();

/// Bit n selects the topic with value n.
using TopicMask = std::uint16_t;
static_assert(kTopicCount <= 16);

[[nodiscard]] constexpr TopicMask get_topic_bit(Topic topic) { return 1U << static_cast<unsigned>(topic); }

}  // namespace peerex
