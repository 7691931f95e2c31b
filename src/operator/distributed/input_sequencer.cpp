#include "operator/distributed/input_sequencer.h"

#include "cluster/link/host_sockets.h"
#include "core/cpus.h"
#include "operator/plant/control_socket.h"

namespace peerex {
namespace {

/// The horizon stays between half of this and all of it ahead. A successor computes up to it before it serves.
constexpr Cycle kHorizonCycleCount = 128;
constexpr Cycle kMaxLeadCycleCount = kHorizonCycleCount / 2;
/// A gateway has given a write its version, or has ended it, within about this many cycles.
constexpr Cycle kMaxGapCycleCount = 40;

}  // namespace

InputSequencer::InputSequencer(Replication& replication, HostMonitor& monitor, Epoch epoch, SequencedRun run,
                               LogPoint log_end, const RequestExpiry& executed_writes)
    : replication_(replication),
      monitor_(monitor),
      epoch_(epoch),
      run_(std::move(run)),
      first_own_cycle_(log_end.horizon_ns),
      executed_writes_(executed_writes),
      horizon_(first_own_cycle_),
      last_input_cycle_(first_own_cycle_ + 1) {}

void InputSequencer::log_inputs(Cycle cycle, std::map<NodeId, ProcessChange> node_states, Cycle lag_cycle_count) {
  const Cycle length = segment_length_.update_length(cycle, lag_cycle_count);
  const std::scoped_lock lock(mutex_);
  cycle_ = cycle;
  callback_time_ns_ = read_monotonic_clock_ns();
  if (length != logged_length_ || !node_states.empty())
    append_inputs({.node_states = std::move(node_states), .segment_length = length});
  if (!thread_.joinable())
    thread_ = std::jthread(std::bind_front(&InputSequencer::log_requests, this), executed_writes_);
}

void InputSequencer::log_requests(const std::stop_token& stop, RequestExpiry expiry) try {
  set_allowed_cpus(run_.cpus);
  while (true) {
    CycleInputs inputs{monitor_.take_requests(epoch_, stop)};
    if (inputs.requests.empty()) return;
    std::vector<nlohmann::json> documents;
    for (const LoggedRequest& request : inputs.requests)
      expiry.record_write(documents.emplace_back(nlohmann::json::parse(request.packet)));
    std::vector<WaitingWrite> writes;
    for (std::size_t index = 0; index < documents.size(); ++index) {
      LoggedRequest& request = inputs.requests[index];
      nlohmann::json& document = documents[index];
      expiry.mark_request(document);
      if (RequestExpiry::is_write(document)) document["epoch"] = epoch_;
      request.packet = format_json(document);
      if (document["command"] == get_name(SimulatorCommand::kStop)) {
        for (const auto& [host, report] : monitor_.list_reports()) inputs.stopped_boots.push_back(report.boot_id);
      } else if (RequestExpiry::is_write(document) && document["is_expired"] == false) {
        writes.push_back({0, request.origin, request.sequence_number, std::move(document)});
      }
    }
    const std::scoped_lock lock(mutex_);
    order_superseded_writes(expiry);
    append_inputs(std::move(inputs));
    for (WaitingWrite& write : writes) {
      write.cycle = last_input_cycle_;
      write.due_time_ns = read_monotonic_clock_ns() + 2 * (write.cycle - cycle_) * cycle_time_.get_average_ns();
      waiting_writes_.push_back(std::move(write));
    }
  }
} catch (...) {
  const std::scoped_lock lock(mutex_);
  error_ = std::current_exception();
}

void InputSequencer::order_superseded_writes(const RequestExpiry& expiry) {
  // The plant passes such gaps twice as fast as clients can cause them.
  const Cycle gap_cycle_count = std::clamp<Cycle>(
      std::chrono::nanoseconds(kMinClientTimeout).count() / 2 / cycle_time_.get_average_ns(), 1, kMaxGapCycleCount);
  std::map<Cycle, CycleInputs> expiries;
  std::erase_if(waiting_writes_, [&](const WaitingWrite& write) {
    if (!expiry.is_superseded(write.request)) return false;
    // With a log that is always this slow, each write would expire in favour of the next. PendingWrites keeps the order
    // of those that are still in a gateway's queue after the gap.
    if (read_monotonic_clock_ns() < write.due_time_ns + 2 * last_commit_wait_ns_) {
      last_input_cycle_ = std::max(last_input_cycle_, write.cycle + gap_cycle_count);
      return false;
    }
    expiries[write.cycle].requests.push_back({write.origin, write.sequence_number, ""});
    return true;
  });
  for (auto& [cycle, inputs] : expiries) append_entry(cycle, std::move(inputs), cycle + 1, true);
}

void InputSequencer::append_inputs(CycleInputs inputs) {
  const Cycle length = logged_length_ != 0 ? logged_length_ : SegmentLength::kMaxCycleCount;
  const TimeNs cycle_time_ns = cycle_time_.get_average_ns();
  // A commit that takes a quarter longer than the average stalls the plant, which then makes up the time.
  const TimeNs lead_ns = std::min(read_monotonic_clock_ns() - callback_time_ns_, length * cycle_time_ns) +
                         replication_.get_commit_time_ns() * 5 / 4;
  const Cycle cycle =
      std::max(last_input_cycle_, cycle_ + std::clamp<Cycle>(ceil_div(lead_ns, cycle_time_ns), 1, kMaxLeadCycleCount));
  last_input_cycle_ = cycle + floor_mod(run_.first_cycle - cycle, length);
  if (inputs.segment_length != 0) logged_length_ = inputs.segment_length;
  append_entry(last_input_cycle_, std::move(inputs), last_input_cycle_ + 1, true);
}

void InputSequencer::log_results(Cycle cycle, CycleInputs results) {
  const bool has_failures = !results.failures.empty();
  const std::scoped_lock lock(mutex_);
  if (has_failures || results.state_checksum != 0 || horizon_ <= cycle + kHorizonCycleCount / 2)
    append_entry(cycle, std::move(results), cycle + kHorizonCycleCount, has_failures);
}

void InputSequencer::append_entry(Cycle cycle, CycleInputs inputs, Cycle horizon, bool blocks_plant) {
  horizon_ = std::max(horizon_, horizon);
  const std::optional<LogPoint> end = replication_.append_entries(
      0, epoch_, {encode_entry({.run_number = run_.number, .cycle = cycle, .inputs = std::move(inputs)})}, horizon_);
  has_ended_ |= !end;
  if (end && blocks_plant) uncommitted_entries_.push_back({end->index, cycle, read_monotonic_clock_ns()});
}

bool InputSequencer::may_compute(Cycle cycle, LogPoint read_point) {
  const std::scoped_lock lock(mutex_);
  if (error_) std::rethrow_exception(error_);
  if (!uncommitted_entries_.empty() && uncommitted_entries_.front().end_index <= read_point.index)
    last_commit_wait_ns_ = read_monotonic_clock_ns() - uncommitted_entries_.front().append_time_ns;
  std::erase_if(uncommitted_entries_, [&](const auto& entry) { return entry.end_index <= read_point.index; });
  const auto is_due = [&](const auto& entry) { return entry.cycle <= cycle; };
  if (has_ended_ || cycle >= read_point.horizon_ns || std::ranges::any_of(uncommitted_entries_, is_due)) return false;
  std::erase_if(waiting_writes_, is_due);
  return true;
}

void InputSequencer::add_cycle_time(TimeNs duration_ns) {
  const std::scoped_lock lock(mutex_);
  cycle_time_.add_sample(duration_ns);
}

}  // namespace peerex
