#pragma once

#include "checker/result.h"
#include "cluster/link/placement.h"

namespace peerex {

/// What the hosts know of one run of a running plant.
struct RunEntry {
  /// Counts the plant's runs from 1.
  std::uint64_t number = 0;
  /// The host of its simulator, and the process on it.
  HostId owner = 0;
  std::uint64_t owner_boot_id = 0;
  /// ClusterState::stop_count when it started.
  std::uint64_t stop_count = 0;
  Cycle first_cycle = 0;
  /// The run never reaches this cycle.
  Cycle cycle_limit = 0;
  /// `verdict` covers this many cycles, or the whole run if is_checked().
  Cycle checked_cycle_count = 0;
  Verdict verdict = Verdict::kNotExercised;
  bool has_finished = false;
  bool has_unchecked_end = false;
  /// Of the runs with the same stop_count that ClusterState::runs no longer lists; see combine_verdicts().
  Verdict earlier_verdict = Verdict::kNotExercised;
  /// How often the run has changed ClusterState::triggers. It decreases only in a rollback.
  std::uint64_t trigger_change_count = 0;

  bool operator==(const RunEntry&) const = default;
  [[nodiscard]] bool is_same_run(const RunEntry& other) const {
    return number == other.number && owner_boot_id == other.owner_boot_id;
  }
  [[nodiscard]] bool is_checked() const { return has_finished && !has_unchecked_end; }
  /// Includes earlier_verdict, and kNoVerdict for the unchecked rest of the run.
  [[nodiscard]] Verdict get_total_verdict() const;
};

/// Returns whether both entries are of one run, and `entry` has the later check.
[[nodiscard]] bool has_later_check(const RunEntry& entry, const RunEntry& other);
/// Returns whether both entries are of one run, and `entry` has the higher trigger_change_count.
[[nodiscard]] bool has_later_triggers(const RunEntry& entry, const RunEntry& other);

struct HostEntry {
  /// Identifies the host's newest process; 0 before its first.
  std::uint64_t boot_id = 0;
  /// ClusterState::stop_count when that process registered.
  std::uint64_t stop_count = 0;
  /// Matters only before the first run.
  bool has_initial_files = false;

  bool operator==(const HostEntry&) const = default;
};

/// The value on which a majority of a running plant's hosts agrees.
struct ClusterState {
  static constexpr std::size_t kMaxRunCount = 64;
  static constexpr std::size_t kMaxMergedStateCount = 64;

  /// PlantConfig::identifier.
  std::int64_t identifier = 0;
  /// Indexed by HostId; empty in a new plant.
  std::vector<HostEntry> hosts;
  /// The newest runs, oldest first. Only the last may be served.
  std::vector<RunEntry> runs;
  /// Each confirmed trigger, as its unit and cycle, of which no archive has an outcome yet.
  std::vector<std::pair<UnitId, Cycle>> triggers;
  /// How often `peerex down` has stopped the plant.
  std::uint64_t stop_count = 0;
  bool is_stop_requested = false;
  /// The triggers of states that a rollback has discarded, until a simulator has added them to its own.
  std::vector<std::pair<UnitId, Cycle>> restored_triggers;
  /// Their verdict, while no run has the present stop_count.
  Verdict restored_verdict = Verdict::kNotExercised;
  /// The hashes of the newest such states, so that none is merged twice.
  std::vector<std::uint64_t> merged_state_hashes;

  bool operator==(const ClusterState&) const = default;
  /// Returns 0 before the first run.
  [[nodiscard]] std::uint64_t get_run_number() const { return runs.empty() ? 0 : runs.back().number; }
};

[[nodiscard]] inline bool is_breach(Verdict verdict) {
  return verdict == Verdict::kOutside || verdict == Verdict::kFail;
}
/// Returns the verdict of two intervals. Missing evidence in one does not hide a breach in the other.
[[nodiscard]] Verdict combine_verdicts(Verdict first, Verdict second);

/// Returns whether no sequence of proposals leads from the encoded state `earlier` to `later`, judged by their runs.
[[nodiscard]] bool have_states_diverged(std::string_view earlier, std::string_view later);

/// Makes the next `down` after a run report `verdict`.
void add_restored_verdict(ClusterState& state, Verdict verdict);
/// Returns whether merge_discarded_state() has nothing more to add to `state`.
[[nodiscard]] bool has_merged_state(const ClusterState& state, const ClusterState& discarded_state);
/// Adds the triggers of a state that a rollback has discarded, and the verdict of its runs that `state` lacks and no
/// `down` has reported.
void merge_discarded_state(ClusterState& state, const ClusterState& discarded_state);

[[nodiscard]] std::string encode_cluster_state(const ClusterState& state);
/// No bytes are a new plant. Throws InputError if they have another format.
[[nodiscard]] ClusterState decode_cluster_state(std::string_view bytes);

}  // namespace peerex
