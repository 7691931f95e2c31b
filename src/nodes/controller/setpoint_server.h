#pragma once

#include "nodes/controller/replica.h"
#include "nodes/controller/setpoint_store.h"
#include "pubsub/endpoints.h"

namespace peerex {

/// A controller's side of the setpoint register: it answers the gateways' polls, and keeps its request table equal to
/// its peers'. The referenced objects outlive it.
class SetpointServer {
 public:
  SetpointServer(const RegulatorConfig& config, Participant& participant, Replica& replica, SetpointStore& store)
      : config_(&config), participant_(&participant), replica_(&replica), store_(&store) {}

  /// Call it, before serve_polls(), with each peer's digest of the previous cycle, whether it drives or not.
  void compare_table_digest(std::size_t peer_index, std::uint64_t digest);
  /// Call it in each step, between the replica's begin_cycle() and regulate(). A joining controller answers no poll,
  /// unless its unit is blank and only an operator can restart it.
  void serve_polls();

 private:
  using RequestKeys = StaticVector<std::uint64_t, kMaxRequestsPerPoll>;

  void apply_poll(const SetpointPoll& poll, const MessageInfo& info);
  void apply_write(const SetpointPoll::Item& write, bool is_contended);
  void send_reply(const SetpointPoll& poll, const MessageInfo& info);
  void merge_entry(const RequestEntry& entry, bool is_confirmed);
  void merge_pages();
  void send_page();
  void update_catch_up();

  const RegulatorConfig* config_;
  Participant* participant_;
  Replica* replica_;
  SetpointStore* store_;
  /// The peers whose table has equalled this one at some time since boot.
  std::uint8_t matched_peer_mask_ = 0;
  /// The peers whose table has equalled this one at compared_revision_.
  std::uint8_t equal_peer_mask_ = 0;
  /// The peers whose digest arrived in this step.
  std::uint8_t heard_peer_mask_ = 0;
  /// For each peer, the steps in which it was heard before its table first equalled this one.
  std::array<std::uint8_t, kControllersPerUnit> unmatched_cycle_counts_{};
  bool is_caught_up_ = false;
  bool has_table_mismatch_ = false;
  int mismatch_cycle_count_ = 0;
  std::uint64_t compared_revision_ = 0;
  /// The rows up to this revision have been in the tables of a quorum.
  std::uint64_t confirmed_revision_ = 0;
  std::size_t next_page_row_ = 0;
  /// The requests in each gateway's latest poll, by NodeId modulo kMaxGatewayCount.
  std::array<RequestKeys, kMaxGatewayCount> polled_keys_;
};

}  // namespace peerex
