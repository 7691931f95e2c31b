#include "cluster/takeover/discarded_states.h"

#include <set>

#include "cluster/agreement/message_codec.h"

namespace peerex {

DiscardedStates::DiscardedStates(std::filesystem::path path, HostId self, AcceptorState stored_state)
    : file_{std::move(path), "discarded states"}, self_(self), stored_state_(std::move(stored_state)) {
  if (const std::optional<AcceptorState> content = file_.load_state())
    encoded_states_ = decode_msgpack<std::vector<std::string>>(content->decision.value);
}

void DiscardedStates::save_replaced_states(const AcceptorState& next_state) {
  const std::scoped_lock lock(mutex_);
  if (next_state.decision != stored_state_.decision) {
    const std::vector<RunEntry> next_runs = decode_cluster_state(next_state.decision.value).runs;
    const auto is_discarded = [&](const ClusterState& state) {
      const auto is_later = [](const RunEntry& run, const RunEntry& other) {
        return has_later_triggers(run, other) || has_later_check(run, other);
      };
      return std::ranges::find_first_of(state.runs, next_runs, is_later) != state.runs.end();
    };
    const ClusterState decided_state = decode_cluster_state(stored_state_.decision.value);
    if (is_discarded(decided_state)) save_state(decided_state);
    // This host's vote may have confirmed a trigger. Only the run's owner is sure to have stored that decision.
    ClusterState accepted_state = decode_cluster_state(stored_state_.accepted_value);
    if (is_discarded(accepted_state) && accepted_state.runs.back().owner != self_) {
      const std::set decided_triggers(decided_state.triggers.begin(), decided_state.triggers.end());
      std::erase_if(accepted_state.triggers, [&](const auto& trigger) { return decided_triggers.contains(trigger); });
      save_state(accepted_state);
    }
  }
  stored_state_ = next_state;
}

void DiscardedStates::save_state(const ClusterState& state) {
  std::string encoded_state = encode_cluster_state(state);
  if (std::ranges::count(encoded_states_, encoded_state) == 0) encoded_states_.push_back(std::move(encoded_state));
  file_.store_state({.decision = {.value = encode_msgpack(encoded_states_)}});
}

std::vector<ClusterState> DiscardedStates::take_new_states() {
  const std::scoped_lock lock(mutex_);
  std::vector<ClusterState> states;
  while (taken_count_ < encoded_states_.size()) states.push_back(decode_cluster_state(encoded_states_[taken_count_++]));
  return states;
}

void DiscardedStates::remove_taken_states() {
  const std::scoped_lock lock(mutex_);
  if (taken_count_ == 0 || taken_count_ < encoded_states_.size()) return;
  // A file that remains is harmless, because no state is merged twice.
  std::error_code error;
  remove(file_.path, error);
  encoded_states_.clear();
  taken_count_ = 0;
}

}  // namespace peerex
