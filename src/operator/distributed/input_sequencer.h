#pragma once

#include <nlohmann/json.hpp>

#include "cluster/log/moving_average.h"
#include "cluster/replication/replication.h"
#include "operator/distributed/host_monitor.h"
#include "operator/runner/segment_length.h"
#include "operator/service/request_expiry.h"

namespace peerex {

struct SequencedRun {
  std::uint64_t number = 0;
  Cycle first_cycle = 0;
  /// For the sequencer's thread, which would inherit the affinity of a pinned worker.
  std::vector<int> cpus;
};

/// The executor's end of the log, for one epoch. It gives each input the cycle of a callback that is far enough ahead
/// for a majority to sync the entry before the plant gets there, and keeps the horizon ahead of the plant. A thread of
/// its own logs the requests as they arrive; the simulator's thread calls the functions.
class InputSequencer {
 public:
  /// `log_end` is where the earlier epochs have left the log. `executed_writes` has their writes by the first
  /// log_inputs(). The references outlive the sequencer.
  InputSequencer(Replication& replication, HostMonitor& monitor, Epoch epoch, SequencedRun run, LogPoint log_end,
                 const RequestExpiry& executed_writes);

  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  /// An earlier epoch can have computed the segments before this cycle, so they must be repeated unchanged.
  [[nodiscard]] Cycle get_first_own_cycle() const { return first_own_cycle_; }

  /// Logs `node_states`, and any change of the SegmentLength, while the plant is in the callback of `cycle`. No later
  /// input gets that cycle. Requests are logged from the first call on.
  void log_inputs(Cycle cycle, std::map<NodeId, ProcessChange> node_states, Cycle lag_cycle_count);
  /// The requests that arrive later are not logged in this run.
  void stop_requests() { thread_ = {}; }
  /// Logs what the segment of `cycle` has shown. The plant waits for its commit only if it has failures.
  void log_results(Cycle cycle, CycleInputs results);
  /// Returns whether the segment of `cycle` may be computed, once the log has been read up to `read_point`.
  /// Throws the error of the thread.
  [[nodiscard]] bool may_compute(Cycle cycle, LogPoint read_point);
  /// Takes the wall time of each cycle of a segment, without the waits for the log.
  void add_cycle_time(TimeNs duration_ns);

 private:
  struct UncommittedEntry {
    std::uint64_t end_index;
    Cycle cycle;
    TimeNs append_time_ns;
  };

  struct WaitingWrite {
    Cycle cycle = 0;
    BootId origin = 0;
    std::uint64_t sequence_number = 0;
    nlohmann::json request;
    /// By then the plant would have reached its cycle at half its speed.
    TimeNs due_time_ns = 0;
  };

  void log_requests(const std::stop_token& stop, RequestExpiry expiry);
  /// These three require mutex_. This one keeps the waiting writes from replacing those that supersede them.
  void order_superseded_writes(const RequestExpiry& expiry);
  void append_inputs(CycleInputs inputs);
  void append_entry(Cycle cycle, CycleInputs inputs, Cycle horizon, bool blocks_plant);

  Replication& replication_;
  HostMonitor& monitor_;
  Epoch epoch_;
  SequencedRun run_;
  Cycle first_own_cycle_;
  const RequestExpiry& executed_writes_;
  SegmentLength segment_length_;

  /// Guards the members up to thread_.
  std::mutex mutex_;
  /// Of the entries that were appended so far.
  Cycle horizon_;
  Cycle last_input_cycle_;
  /// The SegmentLength from last_input_cycle_ on, or 0 until this epoch has logged one.
  Cycle logged_length_ = 0;
  /// The plant's newest callback, and when it last was there.
  Cycle cycle_ = kNoCycle;
  TimeNs callback_time_ns_ = 0;
  /// Those before whose cycle the plant must wait, in log order.
  std::deque<UncommittedEntry> uncommitted_entries_;
  /// How long the oldest of them had waited at the last commit.
  TimeNs last_commit_wait_ns_ = 0;
  /// The logged writes whose cycle the plant has not been permitted to compute.
  std::vector<WaitingWrite> waiting_writes_;
  bool has_ended_ = false;
  std::exception_ptr error_;
  MovingAverage cycle_time_{kMillisecond};
  std::jthread thread_;
};

}  // namespace peerex
