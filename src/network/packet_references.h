#pragma once

#include <map>
#include "core/state_archive_fwd.h"
#include "network/packet_copies.h"

namespace peerex {

/// Saves and loads pointers to packets and latency records, so that those which shared an object still do. One object
/// serves one archive. It owns the loaded packets, and must outlive their use.
class PacketReferences {
 public:
  /// Both arguments outlive the object.
  PacketReferences(const PlantConfig& plant, const FlowTable& flows) : plant_(plant), flows_(flows) {}

  /// The first reference to a packet carries the packet.
  void transfer_packet(StateWriter& archive, const Packet* packet);
  void transfer_packet(StateReader& archive, const Packet*& packet);
  /// The same for a packet whose identity does not matter. `copies` owns the loaded one.
  static void transfer_copy(StateWriter& archive, const Packet* packet, PacketCopies& copies);
  void transfer_copy(StateReader& archive, const Packet*& packet, PacketCopies& copies) const;
  /// Returns whether the flow, the destination and the size are within the plant's limits.
  [[nodiscard]] bool is_valid_envelope(const FrameEnvelope& envelope) const;

  /// The owner of the records adds them in the same order in both directions, before any reference to them.
  void add_record(LatencyRecord& record);
  /// `record` may be null.
  void transfer_record(StateWriter& archive, const LatencyRecord* record) const;
  void transfer_record(StateReader& archive, LatencyRecord*& record) const;

  /// Returns the loaded packets.
  [[nodiscard]] std::span<const Packet* const> get_packets() const { return packets_; }

 private:
  const PlantConfig& plant_;
  const FlowTable& flows_;
  std::map<const Packet*, std::uint32_t> packet_indices_;
  std::vector<const Packet*> packets_;
  PacketCopies storage_;
  std::map<const LatencyRecord*, std::uint32_t> record_indices_{{nullptr, 0}};
  std::vector<LatencyRecord*> records_{nullptr};
};

}  // namespace peerex
