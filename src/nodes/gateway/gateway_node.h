#pragma once

#include "nodes/common/node_core.h"
#include "nodes/gateway/joint_order_sender.h"
#include "nodes/gateway/plant_monitor.h"
#include "nodes/gateway/poll_rate_limiter.h"
#include "nodes/gateway/reply_load.h"
#include "nodes/gateway/request_queue.h"

namespace peerex {

/// Carries clients' setpoint requests to the controllers' quorum, and collects the status and alarms of every node.
/// It answers each request exactly once, unless it loses power first.
class GatewayNode final : public Node {
 public:
  explicit GatewayNode(const BootContext& context);

  void step(const StepInput& input, std::span<const StorageCompletion> completions, StepOutput& output) override;
  void save_state(StateWriter& archive) const override;
  void load_state(StateReader& archive) override;

  [[nodiscard]] const PlantMonitor& get_monitor() const { return monitor_; }
  /// See RequestQueue::get_committed_setpoint().
  [[nodiscard]] const Setpoint& get_committed_setpoint(UnitId unit) const {
    return queues_[unit].get_committed_setpoint();
  }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(now_, core_, monitor_, joint_orders_, writer_, request_ids_, station_requests_, is_version_write_next_,
            reply_load_, results_);
    archive.transfer_fixed(queues_, poll_limiters_, earlier_versions_);
  }

 private:
  [[nodiscard]] VersionStore& get_version_store() { return monitor_.get_version_tracker().get_store(); }
  /// Returns the time base of versions; see SteadyClock.
  [[nodiscard]] std::optional<Cycle> get_version_cycle() const { return core_.get_participant().get_steady_cycle(); }
  /// Begins the plant's steady clock if no node has passed it on, once a controller's clock agrees with this gateway's.
  void start_steady_clock();
  void accept_request(const ClientRequest& request, std::int64_t max_age_cycles);
  /// Returns false if the unit's queue is full.
  [[nodiscard]] bool enqueue_request(const ClientRequest& request, bool is_valid, std::int64_t wait_cycles);
  /// No request for `unit` that follows one which has waited `wait_cycles` gets this version or a lower one, even if
  /// this gateway is cut off.
  [[nodiscard]] std::uint64_t get_version_limit(UnitId unit, std::int64_t wait_cycles);
  void record_earlier_versions();
  void read_replies();
  void send_polls();
  /// Moves new_results_ to results_, except those that wait for the disk.
  void record_results();
  void write_files();
  void report_results(StepOutput& output);

  const PlantConfig* plant_;
  NodeId node_;
  std::uint64_t incarnation_;
  TimeNs cycle_ns_;
  /// Cycles since boot, by the free-running counter.
  std::int64_t now_ = 0;
  NodeCore core_;
  PlantMonitor monitor_;
  JointOrderSender joint_orders_;
  BestEffortWriter writer_;
  RequestIdTracker request_ids_;
  StationRequests station_requests_;
  /// The version store and the request id log take turns at writer_.
  bool is_version_write_next_ = false;
  /// Indexed by UnitId.
  std::vector<RequestQueue> queues_;
  std::vector<PollRateLimiter> poll_limiters_;
  /// The versions that the gateway knew before any request that now waits for its step.
  std::vector<std::uint64_t> earlier_versions_;
  ReplyLoad reply_load_;
  /// Empty between steps.
  std::vector<ClientReply> new_results_;
  /// Not yet reported. Bounded, because a step reports more results than it can accept requests.
  std::vector<ClientReply> results_;
};

}  // namespace peerex
