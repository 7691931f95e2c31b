#pragma once

#include "nodes/archive/catalog.h"
#include "nodes/archive/repair_messages.h"

namespace peerex {

/// Follows the other archive's catalog, and answers its queries. When either archive restarts, the other's whole
/// catalog is read again. A large one takes seconds, so its newest entries are also sent ahead, newest first.
class CatalogExchange {
 public:
  CatalogExchange(const PlantConfig& plant, Participant& participant, const Catalog& catalog)
      : plant_(plant), participant_(participant), catalog_(catalog) {}

  /// Returns the peer's entries that arrived in this step.
  [[nodiscard]] std::vector<CatalogEntry> step();

  /// Returns whether the peer has recently answered, which shows that the path works in both directions.
  [[nodiscard]] bool is_peer_reachable() const { return step_count_ < reachable_until_step_; }
  /// False after a start, until the peer's catalog has been read or the peer has failed to answer.
  [[nodiscard]] bool has_caught_up() const { return has_caught_up_; }

  /// Reads the peer's whole catalog again after a delay, which restores the entries that the caller has dropped.
  void schedule_rescan();

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(step_count_, query_step_, rescan_step_, reachable_until_step_, peer_incarnation_, peer_revision_,
            has_caught_up_, preview_revision_);
  }

 private:
  void answer_query(const CatalogQuery& query);
  void send_preview();
  void receive_page(const CatalogPage& page, const MessageInfo& info, std::vector<CatalogEntry>& entries);

  const PlantConfig& plant_;
  Participant& participant_;
  const Catalog& catalog_;
  std::int64_t step_count_ = 0;
  std::int64_t query_step_ = 0;
  std::int64_t rescan_step_ = kNever;
  std::int64_t reachable_until_step_ = 0;
  std::uint64_t peer_incarnation_ = 0;
  std::uint64_t peer_revision_ = 0;
  bool has_caught_up_ = false;
  /// The entries from this revision on have been sent ahead.
  std::uint64_t preview_revision_ = 0;
};

}  // namespace peerex
