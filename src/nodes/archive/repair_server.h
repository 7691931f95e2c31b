#pragma once

#include <list>

#include "nodes/archive/catalog.h"
#include "nodes/archive/repair_messages.h"
#include "nodes/records/send_window.h"

namespace peerex {

/// Sends stored records to the other archive as its credits allow. Each file is checked against its entry first.
class RepairServer {
 public:
  RepairServer(const PlantConfig& plant, Participant& participant, Catalog& catalog, RecordDisk& disk)
      : plant_(plant), participant_(participant), catalog_(catalog), disk_(disk) {}

  /// Returns the records whose data files were found missing or damaged.
  [[nodiscard]] std::vector<CatalogRecord*> step(std::span<const StorageCompletion> completions);

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(step_count_, next_read_tag_, sessions_);
    archive.require(sessions_.size() <= 2 * get_max_repair_transfer_count(plant_.recorder),
                    "an archive has too many repair sessions");
  }

 private:
  struct Session {
    CatalogEntry entry;
    /// Unset while the read has yet to be submitted.
    std::optional<std::uint64_t> read_tag;
    int failed_read_count = 0;
    /// Empty until the read completes.
    std::vector<WaveformSample> samples;
    SendWindow window;
    float chunk_tokens = 0;
    std::uint32_t unsent_chunk = 0;
  };

  void receive_credit(const RecordCredit& credit);
  /// Returns the record if its file is missing or damaged.
  CatalogRecord* complete_read(const StorageCompletion& completion);
  void submit_read(Session& session);
  void send_chunks(Session& session);

  const PlantConfig& plant_;
  Participant& participant_;
  Catalog& catalog_;
  RecordDisk& disk_;
  std::int64_t retransmission_timeout_steps_ =
      compute_retransmission_timeout_steps(plant_, plant_.layout.get_node(NodeRole::kArchive, kNoUnit, 0));
  std::int64_t step_count_ = 0;
  std::uint64_t next_read_tag_ = make_tag(TagOwner::kRepairServer);
  /// In the order of their latest credits.
  std::list<Session> sessions_;
};

}  // namespace peerex
