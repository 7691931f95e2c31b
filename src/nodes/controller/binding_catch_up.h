#pragma once

#include "nodes/controller/setpoint_store.h"

namespace peerex {

/// What a controller does after each boot, because it cannot tell an old disk from a kept one: it takes an epoch above
/// those of two peers, and copies the bindings of peers that have taken it. spec/setpoint.pml checks these rules.
class BindingCatchUp {
 public:
  enum class Phase : std::uint8_t { kCaughtUp, kReadingEpochs, kCopying };

  /// Until it has caught up, a controller queries a silent peer in one cycle of this many. Queries outrank discovery,
  /// without which no peer answers, so in a cold start one query in each cycle could fill a slow link forever.
  static constexpr int kUnansweredQueryPeriodCycles = 5;

  struct Page {
    BindingTransfer header;
    BindingTransfer::Items items;
  };

  /// `store` outlives this object. A peer is not waited for once it has sent no page for `timeout_cycles`.
  BindingCatchUp(SetpointStore& store, std::size_t controller_index, std::uint64_t incarnation, int timeout_cycles);

  [[nodiscard]] Phase get_phase() const { return phase_; }
  /// Bit k: the controller has not caught up, and waits for the table of peer k.
  [[nodiscard]] std::uint8_t get_pending_mask() const;
  /// Returns whether advance_cycle() has nothing left to do.
  [[nodiscard]] bool is_finished() const { return is_finished_; }

  void handle_page(std::size_t source_index, const Page& page);
  /// Call it once in each cycle. Returns the query to send to the peers, if any.
  [[nodiscard]] std::optional<BindingTransfer> advance_cycle();
  /// Returns the answer to a peer's query, if it asks for one.
  [[nodiscard]] std::optional<Page> answer_query(const BindingTransfer& query);

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(is_finished_, phase_, cycle_count_, epoch_, sources_);
  }

 private:
  static constexpr int kRangeCount = BindingTransfer::kKeyRangeCount;

  struct Source {
    /// The lowest key of each range that is not yet copied.
    std::array<std::uint64_t, kRangeCount> next_keys{};
    std::bitset<kRangeCount> copied_ranges;
    bool has_sent_epoch = false;
    /// These hold for all its pages.
    bool was_caught_up = true;
    bool was_complete = true;
    std::int64_t last_page_cycle = 0;

    template <typename Archive>
    void serialize(Archive& archive) {
      archive(next_keys, copied_ranges, has_sent_epoch, was_caught_up, was_complete, last_page_cycle);
    }
  };

  void choose_epoch();
  [[nodiscard]] bool has_enough_copies() const;
  /// Returns whether the copies include each chosen binding that any disk still has.
  [[nodiscard]] bool are_copies_complete() const;
  [[nodiscard]] bool is_silent(const Source& source) const {
    return cycle_count_ - source.last_page_cycle > timeout_cycles_;
  }

  bool is_finished_ = false;
  Phase phase_ = Phase::kReadingEpochs;
  SetpointStore* store_;
  std::size_t controller_index_;
  std::uint64_t incarnation_;
  int timeout_cycles_;
  std::int64_t cycle_count_ = 0;
  /// 0 during kReadingEpochs.
  std::uint64_t epoch_ = 0;
  /// By controller index. The own entry is unused.
  std::array<Source, kControllersPerUnit> sources_;
};

}  // namespace peerex
