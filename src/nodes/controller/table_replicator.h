#pragma once

#include "nodes/controller/request_table.h"
#include "pubsub/endpoints.h"

namespace peerex {

/// Keeps a controller's request table equal to its peers'. It never replaces an entry that three tables have,
/// unless that is provisional. The referenced objects outlive it.
class TableReplicator {
 public:
  TableReplicator(Participant& participant, RequestTable& table) : participant_(&participant), table_(&table) {}

  /// Call it, before exchange_pages(), with each peer's digest of the previous cycle, whether it drives or not.
  void compare_digest(std::size_t peer_index, std::uint64_t digest) {
    heard_peer_mask_ |= 1U << peer_index;
    if (digest == table_->get_digest()) equal_peer_mask_ |= 1U << peer_index;
  }
  /// Call it once in each step, before any other change of the table.
  void exchange_pages();

  /// Returns whether the table has every request that this controller's disk may have lost.
  [[nodiscard]] bool is_caught_up() const { return is_caught_up_; }
  /// Returns whether a vote for the row could still combine with the vote of a peer that has given up the same entry.
  [[nodiscard]] bool is_unsettled(const RequestTable::Row& row) const {
    return unsettled_cycle_count_ > 0 && row.revision > settled_revision_;
  }

 private:
  struct Page {
    RequestTablePage header;
    RequestTablePage::Items entries;
    /// It shows the sender's table of the previous cycle.
    bool is_timely = false;
  };
  using Pages = StaticVector<Page, kControllersPerUnit - 1>;
  /// The requests for which a peer has sent another entry. They take at most half of a page.
  using DisputedKeys = StaticVector<std::uint64_t, kMaxEntriesPerPage / 2>;

  [[nodiscard]] bool is_provisional(const RequestTable::Row& row) const {
    return !is_caught_up_ && table_->is_provisional(row);
  }
  void update_catch_up();
  [[nodiscard]] Pages read_pages() const;
  void merge_pages(DisputedKeys& disputed_keys);
  void resolve_dispute(const RequestTable::Row& row, const Pages& pages);
  void send_page(const DisputedKeys& disputed_keys);

  Participant* participant_;
  RequestTable* table_;
  /// While unsettled_cycle_count_ is positive, the table's revision before the first of the recent replacements.
  std::uint64_t settled_revision_ = 0;
  /// The peers whose digest arrived in this step, and those of them with an equal table.
  std::uint8_t heard_peer_mask_ = 0;
  std::uint8_t equal_peer_mask_ = 0;
  /// The peers whose table has equalled this one at some time since boot.
  std::uint8_t matched_peer_mask_ = 0;
  bool is_caught_up_ = false;
  /// For each peer, the steps in which it was heard before its table first equalled this one.
  std::array<std::uint8_t, kControllersPerUnit> unmatched_cycle_counts_{};
  int mismatch_cycle_count_ = 0;
  int unsettled_cycle_count_ = 0;
  /// The steps with a dispute since the last step without a mismatch.
  int dispute_cycle_count_ = 0;
  std::size_t next_page_row_ = 0;
};

}  // namespace peerex
