#pragma once

#include <vector>

#include "nodes/messages/setpoint_messages.h"

namespace peerex {

/// The unit's newest requests, by version. Its content does not depend on the order of insertion, so peers converge
/// by exchanging entries. Lookup and insertion are O(kCapacity).
class RequestTable {
 public:
  /// The table and the setpoint fit one 4 KiB slot of the store.
  static constexpr std::size_t kCapacity = 160;

  struct Row {
    RequestEntry entry;
    /// The table's revision after the entry was inserted.
    std::uint64_t revision = 0;
  };

  RequestTable() { rows_.reserve(kCapacity); }
  /// A copy would lose the capacity, and allocate in a step.
  RequestTable(RequestTable&&) = default;
  RequestTable& operator=(RequestTable&&) = default;

  /// Of two entries with one key, and in a full table, the higher versions stay. Ignores version 0.
  void insert_entry(const RequestEntry& entry);
  /// Requires a row with the same key.
  void replace_entry(const RequestEntry& entry);
  [[nodiscard]] const Row* find_row(std::uint64_t request_key) const;

  /// A row is provisional from its insertion until the next call of this function.
  void establish_rows() { established_revision_ = revision_; }
  [[nodiscard]] bool is_provisional(const Row& row) const { return row.revision > established_revision_; }
  [[nodiscard]] std::uint64_t get_established_revision() const { return established_revision_; }

  [[nodiscard]] std::span<const Row> get_rows() const { return rows_; }
  /// Increases with each change.
  [[nodiscard]] std::uint64_t get_revision() const { return revision_; }
  [[nodiscard]] std::uint64_t get_digest() const { return digest_; }
  /// See SetpointReply::eviction_version.
  [[nodiscard]] std::uint64_t get_eviction_version() const;

 private:
  std::uint64_t revision_ = 0;
  std::uint64_t established_revision_ = 0;
  std::uint64_t digest_ = 0;
  /// On the heap, because a step with no request does not use them.
  std::vector<Row> rows_;
};

}  // namespace peerex
