#pragma once

#include <algorithm>

#include "nodes/records/messages.h"
#include "pubsub/endpoints.h"

// The messages between archives. Records travel as they do from a sensor, in RecordChunks for RecordCredits.

namespace peerex {

/// Returns the number of records that an archive fetches from the other at one time. The sender holds each in memory.
/// A short record spends most of its time waiting for round trips and syncs, so more of them are needed for one rate.
[[nodiscard]] inline std::size_t get_max_repair_transfer_count(const RecorderConfig& recorder) {
  constexpr int kTotalDurationMs = 32'000;
  return std::clamp(kTotalDurationMs / (recorder.pre_trigger_ms + recorder.post_trigger_ms), 16, 64);
}

struct CatalogQuery {
  std::uint64_t after_revision = 0;
};

/// The tail holds a CatalogEntry for each of the sender's revisions in (after_revision, last_revision].
struct CatalogPage {
  std::uint64_t after_revision = 0;
  std::uint64_t last_revision = 0;
};

/// The position of a type in this list is its code on the wire.
using RepairBody = std::variant<CatalogQuery, CatalogPage, RecordCredit, RecordChunk>;

template <typename Body>
struct RepairMessage {
  static constexpr Topic kTopic = Topic::kArchiveRepair;
  static constexpr std::uint64_t kTypeCode = RepairBody(Body{}).index();
  std::uint64_t type_code = kTypeCode;
  Body body;
};

template <typename Body>
bool write_repair_message(Participant& participant, const Body& body, ByteView tail = {},
                          const WriteOptions& options = {}) {
  return Writer<RepairMessage<Body>>(participant).write_with_tail({.body = body}, tail, options);
}

/// Calls handle(const Body&, const MessageInfo&) for each of this step's messages of type Body.
template <typename Body, typename Handler>
void for_each_repair_message(const Participant& participant, Handler handle) {
  Reader<RepairMessage<Body>>(participant).for_each([&](const RepairMessage<Body>& message, const MessageInfo& info) {
    if (message.type_code == RepairMessage<Body>::kTypeCode) handle(message.body, info);
  });
}

}  // namespace peerex
