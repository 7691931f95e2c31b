#pragma once

#include "nodes/controller/replica.h"
#include "nodes/controller/setpoint_store.h"
#include "nodes/controller/table_replicator.h"

namespace peerex {

/// A controller's side of the setpoint register: it answers the gateways' polls, and keeps its request table equal to
/// its peers'. The referenced objects outlive it.
class SetpointServer {
 public:
  SetpointServer(const RegulatorConfig& config, Participant& participant, Replica& replica, SetpointStore& store)
      : config_(&config),
        participant_(&participant),
        replica_(&replica),
        store_(&store),
        replicator_(participant, store.get_table()) {}

  /// Call it, before serve_polls(), with each peer's digest of the previous cycle, whether it drives or not.
  void compare_table_digest(std::size_t peer_index, std::uint64_t digest) {
    replicator_.compare_digest(peer_index, digest);
  }
  /// Call it in each step, between the replica's begin_cycle() and regulate(). A joining controller answers no poll,
  /// unless its unit is blank and only an operator can restart it.
  void serve_polls();

 private:
  using RequestKeys = StaticVector<std::uint64_t, kMaxRequestsPerPoll>;

  void apply_poll(const SetpointPoll& poll, const MessageInfo& info);
  void apply_write(const SetpointPoll::Item& write, bool is_contended);
  void send_reply(const SetpointPoll& poll, const MessageInfo& info);

  const RegulatorConfig* config_;
  Participant* participant_;
  Replica* replica_;
  SetpointStore* store_;
  TableReplicator replicator_;
  /// The requests in each gateway's latest poll, by NodeId modulo kMaxGatewayCount.
  std::array<RequestKeys, kMaxGatewayCount> polled_keys_;
};

}  // namespace peerex
