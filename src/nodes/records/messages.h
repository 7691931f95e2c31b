#pragma once

#include <array>
#include "core/static_vector.h"

#include "core/signals.h"
#include "nodes/records/record.h"
#include "pubsub/wire.h"

// The messages of the record protocol; see docs/records.md. Each one states its sender's whole view and is repeated,
// so any of them may be lost, duplicated or reordered.

namespace peerex {

inline constexpr std::size_t kMaxAnnouncedTriggerCount = 24;

/// A trigger's state only advances, in this order, except that kSettled follows kExpired.
enum class TriggerState : std::uint8_t {
  kProposed,  ///< One node saw an event. The unit's other sensors may accept it.
  kOverdue,   ///< No sensor accepted it in time, so an archive may too.
  kAccepted,  ///< Every sensor of the unit must deliver a record.
  kSettled,   ///< An archive has synced an outcome for every sensor.
  kExpired,   ///< Accepted, and reported lost because no archive confirmed it in time.
};

/// The triggers that a sensor or controller knows. The tail holds one Cycle for each state in use.
struct TriggerList {
  static constexpr Topic kTopic = Topic::kRecordTrigger;
  std::array<TriggerState, kMaxAnnouncedTriggerCount> states{};
};

inline constexpr std::uint32_t kWindowChunkCount = 64;

enum class CreditKind : std::uint8_t {
  kGrant,
  kRelease,          ///< The archive has synced all that the sensor has of the record.
  kTriggerAccepted,  ///< Also confirms that the archive is still collecting the records.
  kTriggerSettled,
};

/// Only kGrant uses more than `key` and `kind`.
struct RecordCredit {
  static constexpr Topic kTopic = Topic::kRecordCredit;
  RecordKey key;
  /// Bit n: chunk first_chunk + n has arrived. The source may send the others.
  std::uint64_t received_mask = 0;
  std::uint32_t first_chunk = 0;
  float chunks_per_cycle = 0;
  CreditKind kind = CreditKind::kGrant;
  std::array<std::uint8_t, 7> padding{};
};

enum class ChunkKind : std::uint8_t {
  kData,   ///< The tail holds the samples of chunk `chunk_index`.
  kOffer,  ///< The source holds the record. If that is of an earlier run, the tail has its RecordSettings.
  /// The source has no sample of the record; `extent` is unset. A sensor's tail has SkippedTriggers.
  kUnavailable,
};

/// The next unsettled triggers that a sensor has not captured because its spool was full.
using SkippedTriggers = StaticVector<Cycle, 32>;

struct RecordChunk {
  static constexpr Topic kTopic = Topic::kRecordChunk;
  RecordKey key;
  RecordExtent extent;
  std::uint32_t chunk_index = 0;
  ChunkKind kind = ChunkKind::kData;
  /// Why samples of the record are missing, if any are.
  RecordLossReason reason = RecordLossReason::kNone;
  /// kOffer. Bit n: the source has an unexpired credit of archive n, so the path works in both directions.
  std::uint8_t credited_mask = 0;
  /// kOffer. 1 if the source has every sample of the record.
  std::uint8_t is_whole = 0;
};

/// Only a record's last chunk is shorter. Between archives, an 8-byte type code precedes the RecordChunk.
[[nodiscard]] inline std::uint32_t get_chunk_sample_count(const NetworkConfig& network) {
  return (network.max_payload_bytes - sizeof(FrameHeader) - sizeof(std::uint64_t) - sizeof(RecordChunk)) /
         sizeof(WaveformSample);
}

}  // namespace peerex
