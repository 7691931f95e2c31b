#include "cluster/takeover/cluster_state.h"

#include "cluster/agreement/message_codec.h"
#include "core/error.h"

namespace peerex {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunEntry, number, owner, owner_boot_id, stop_count, first_cycle, cycle_limit,
                                   checked_cycle_count, verdict, has_finished, has_unchecked_end, earlier_verdict)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostEntry, boot_id, stop_count, has_initial_files)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterState, identifier, hosts, runs, triggers, stop_count, is_stop_requested)

namespace {

constexpr int kFormatVersion = 1;

}  // namespace

Verdict RunEntry::get_total_verdict() const {
  return combine_verdicts(combine_verdicts(earlier_verdict, verdict), is_checked() ? verdict : Verdict::kNoVerdict);
}

Verdict combine_verdicts(Verdict first, Verdict second) {
  const auto get_precedence = [](Verdict verdict) {
    return std::pair(verdict == Verdict::kOutside || verdict == Verdict::kFail, verdict);
  };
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
