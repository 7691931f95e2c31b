#include "cluster/takeover/cluster_state.h"

#include "cluster/agreement/message_codec.h"
#include "core/error.h"
#include "core/random.h"

namespace peerex {

// A state of release 0.2.0 lacks trigger_change_count, and the fields after is_stop_requested.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RunEntry, number, owner, owner_boot_id, stop_count, first_cycle,
                                                cycle_limit, checked_cycle_count, verdict, has_finished,
                                                has_unchecked_end, earlier_verdict, trigger_change_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostEntry, boot_id, stop_count, has_initial_files)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterState, identifier, hosts, runs, triggers, stop_count,
                                                is_stop_requested, restored_triggers, restored_verdict,
                                                merged_state_hashes)

namespace {

constexpr int kFormatVersion = 1;

std::uint64_t compute_state_hash(const ClusterState& state) { return derive_seed(0, encode_cluster_state(state)); }

}  // namespace

Verdict RunEntry::get_total_verdict() const {
  return combine_verdicts(combine_verdicts(earlier_verdict, verdict), is_checked() ? verdict : Verdict::kNoVerdict);
}

bool has_later_check(const RunEntry& entry, const RunEntry& other) {
  return entry.is_same_run(other) && std::pair(entry.has_finished, entry.checked_cycle_count) >
                                         std::pair(other.has_finished, other.checked_cycle_count);
}

bool has_later_triggers(const RunEntry& entry, const RunEntry& other) {
  return entry.is_same_run(other) && entry.trigger_change_count > other.trigger_change_count;
}

Verdict combine_verdicts(Verdict first, Verdict second) {
  const auto get_precedence = [](Verdict verdict) { return std::pair(is_breach(verdict), verdict); };
  return std::ranges::max(first, second, {}, get_precedence);
}

bool have_states_diverged(std::string_view earlier, std::string_view later) {
  const std::vector<RunEntry> runs = decode_cluster_state(earlier).runs;
  const ClusterState later_state = decode_cluster_state(later);
  if (runs.empty()) return false;
  if (later_state.get_run_number() < runs.back().number) return true;
  return std::ranges::any_of(later_state.runs, [&](const RunEntry& run) {
    // First cycles follow the wall clock, so this also separates branches that list no run number in common.
    if (run.number > runs.back().number) return run.first_cycle < runs.back().first_cycle;
    const auto other = std::ranges::find(runs, run.number, &RunEntry::number);
    return other != runs.end() && other->owner_boot_id != run.owner_boot_id;
  });
}

void add_restored_verdict(ClusterState& state, Verdict verdict) {
  const auto first_run = std::ranges::find(state.runs, state.stop_count, &RunEntry::stop_count);
  Verdict& total_verdict = first_run == state.runs.end() ? state.restored_verdict : first_run->earlier_verdict;
  total_verdict = combine_verdicts(total_verdict, verdict);
}

bool has_merged_state(const ClusterState& state, const ClusterState& discarded_state) {
  return std::ranges::count(state.merged_state_hashes, compute_state_hash(discarded_state)) > 0;
}

void merge_discarded_state(ClusterState& state, const ClusterState& discarded_state) {
  if (has_merged_state(state, discarded_state)) return;
  for (const RunEntry& run : discarded_state.runs) {
    if (run.stop_count == discarded_state.stop_count &&
        std::ranges::none_of(state.runs, [&](const RunEntry& other) { return run.is_same_run(other); }))
      add_restored_verdict(state, run.get_total_verdict());
  }
  std::ranges::copy(discarded_state.triggers, std::back_inserter(state.restored_triggers));
  std::ranges::copy(discarded_state.restored_triggers, std::back_inserter(state.restored_triggers));
  std::vector<std::uint64_t>& hashes = state.merged_state_hashes;
  if (hashes.size() == ClusterState::kMaxMergedStateCount) hashes.erase(hashes.begin());
  hashes.push_back(compute_state_hash(discarded_state));
}

std::string encode_cluster_state(const ClusterState& state) {
  nlohmann::json document = state;
  document["format_version"] = kFormatVersion;
  return encode_msgpack(document);
}

ClusterState decode_cluster_state(std::string_view bytes) {
  if (bytes.empty()) return {};
  const auto document = decode_msgpack<nlohmann::json>(bytes);
  if (const int version = document.at("format_version"); version != kFormatVersion)
    throw InputError("the hosts' agreed state: expected format_version {}, got {}", kFormatVersion, version);
  return document;
}

}  // namespace peerex
