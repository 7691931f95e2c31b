#pragma once

#include "cluster/agreement/agreement_service.h"
#include "cluster/takeover/cluster_state.h"

namespace peerex {

/// The states of this host that were replaced by one without some of their triggers or checks, as after a rollback of
/// its peers. A file keeps each from before the replacement until the hosts have merged it. Thread-safe.
class DiscardedStates {
 public:
  /// Loads the states of earlier boots. `stored_state` is the content of the host's agreement file.
  DiscardedStates(std::filesystem::path path, HostId self, AcceptorState stored_state);

  /// Call it before `next_state` replaces the agreement file. Throws std::system_error.
  void save_replaced_states(const AcceptorState& next_state);
  /// Returns each state once.
  [[nodiscard]] std::vector<ClusterState> take_new_states();
  /// Removes the file, unless it has a state that take_new_states() has not returned.
  void remove_taken_states();

 private:
  void save_state(const ClusterState& state);

  AgreementFile file_;
  HostId self_;
  /// Guards the members below it, and the file.
  std::mutex mutex_;
  AcceptorState stored_state_;
  std::vector<std::string> encoded_states_;
  std::size_t taken_count_ = 0;
};

}  // namespace peerex
