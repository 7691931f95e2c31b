#include <cmath>
#include <unordered_map>

#include "checker/deadline/fault_delays.h"
#include "checker/limits.h"
#include "checker/promises.h"
#include "core/portable_math.h"

namespace peerex {
namespace {

constexpr Clause kLate{"late"};
constexpr Clause kLost{"lost"};
constexpr Clause kNotSent{"not_sent"};

/// Messages of the last cycles can still be in transit when the run ends, so these cycles need no summary.
constexpr Cycle kUnsettledCycleCount = 2;
/// A shorter silence of all controllers is a matter of `freshness` alone.
constexpr Cycle kMaxSilentCycleCount = 2;

/// A cumulative-sum test of whether one pair's losses are more frequent than their probability explains.
class LossRateTest {
 public:
  explicit LossRateTest(Cycle first_cycle = 0) : last_loss_cycle_(first_cycle) {}

  /// Returns whether faults that lose a message with `probability` explain a loss in `cycle`.
  bool add_loss(Cycle cycle, double probability) {
    if (probability == 0 || probability == 1) return probability == 1;
    const Cycle gap_cycles = std::max<Cycle>(cycle - std::exchange(last_loss_cycle_, cycle), 1);
    score_ = std::max(score_ - compute_logarithm(static_cast<double>(gap_cycles) * probability) - kDrift, 0.0);
    return score_ <= kMaxScore;
  }

 private:
  /// With a drift above ln(pi), random losses take the score from 0 to kMaxScore with a probability below e^-30.
  static constexpr double kDrift = 1.2;
  static constexpr double kMaxScore = 60;

  Cycle last_loss_cycle_;
  double score_ = 0;
};

class DeadlineChecker {
 public:
  DeadlineChecker(const UnitEvidence& evidence, UnitAssessment& assessment)
      : evidence_(evidence),
        station_(evidence.station),
        deadline_ns_(from_us(station_.plant.timing.deadline_us)),
        in_service_ns_(assessment.in_service_ns),
        metrics_(assessment.metrics),
        log_(station_, evidence.unit, assessment.get_promise(Promise::kDeadline)),
        next_cycle_(evidence.find_next_cycle(station_.window.start_ns)) {}

  void add_summary(TimeNs time_ns, const DeliverySummary& summary) {
    if (time_ns != evidence_.get_cycle_start_ns(next_cycle_)) throw_missing_summary();
    if (summary.delivered_count > summary.expected_count ||
        (summary.max_latency_ns > deadline_ns_ && summary.late_count == 0)) {
      throw EvidenceError("the counts in the deliveries row of {} at {} ns contradict each other", get_name(), time_ns);
    }
    ++next_cycle_;
    unexplained_count_ += summary.expected_count - summary.delivered_count + summary.late_count;
    if (time_ns < in_service_ns_) return;

    pair_count_ += summary.expected_count;
    // A late message enters the maximum through its failure row, if it was owed.
    if (summary.delivered_count > 0 && summary.max_latency_ns <= deadline_ns_) {
      raise_latency(summary.max_latency_ns, time_ns, summary.slowest_receiver);
    }
    const auto get_unit = [this] { return get_name(); };
    raise_maximum(metrics_.max_control_latency_a_us, to_us(summary.max_lan_latency_ns[0]), time_ns, get_unit);
    raise_maximum(metrics_.max_control_latency_b_us, to_us(summary.max_lan_latency_ns[1]), time_ns, get_unit);
  }

  void add_failure(TimeNs time_ns, const DeliveryFailure& failure) {
    --unexplained_count_;
    // The fault that explains it can start after the window. The next window judges it.
    if (station_.run.has_later_rows() && time_ns >= station_.window.end_ns - kUnsettledCycleCount * evidence_.cycle_ns)
      return;
    if (time_ns < in_service_ns_) return;
    Pair& pair = get_pair(failure.sender, failure.receiver);
    const bool is_lost = failure.latency_ns == DeliveryFailure::kLost;
    // An outage drops frames and delays none, so it does not explain a message that arrived late.
    if ((pair.unhealthy.contains(time_ns) && (is_lost || explain_delay(pair, time_ns, failure))) ||
        (is_lost &&
         pair.loss_rate.add_loss(evidence_.find_nearest_cycle(time_ns),
                                 station_.faults.find_loss_probability(failure.sender, failure.receiver, time_ns)))) {
      --pair_count_;
      ++(is_lost ? metrics_.excused_loss_count : metrics_.excused_late_count);
      if (!is_lost) raise_latency(metrics_.max_raw_control_latency_us, failure.latency_ns, time_ns, failure.receiver);
      return;
    }
    const TimeInterval interval{time_ns, time_ns + deadline_ns_};
    const bool is_beyond_premise = evidence_.beyond_premise.overlaps(interval);
    if (is_lost) {
      log_.add_breach({kLost, failure.receiver, interval, is_beyond_premise}, "a {} never arrived", pair.description);
      return;
    }
    raise_latency(failure.latency_ns, time_ns, failure.receiver);
    log_.add_breach({kLate, failure.receiver, interval, is_beyond_premise}, "a {} took {:.1f} us; deadline_us is {}",
                    pair.description, to_us(failure.latency_ns), station_.plant.timing.deadline_us);
  }

  void finish() {
    if (next_cycle_ < evidence_.find_next_cycle(station_.window.end_ns) - kUnsettledCycleCount) throw_missing_summary();
    if (unexplained_count_ > 0) {
      throw EvidenceError("{} lost or late messages of {} have no failure row", unexplained_count_, get_name());
    }
    log_.add_checks(std::max<std::int64_t>(pair_count_, 0));
    check_silence();
  }

 private:
  struct Pair {
    /// The publish times at which the sender or the receiver is unhealthy.
    IntervalSet unhealthy;
    LossRateTest loss_rate;
    /// Of the late messages that only babble can explain.
    LossRateTest delay_rate;
    std::string description;
    std::optional<FaultDelayCursor> fault_delays;
  };

  /// Returns whether the faults of an unhealthy sender or receiver explain a late message, and updates delay_rate.
  bool explain_delay(Pair& pair, TimeNs time_ns, const DeliveryFailure& failure) {
    // Beyond the premise, no healthy pair may be left to show that the network is too slow.
    if (evidence_.beyond_premise.contains(time_ns)) return false;
    if (!pair.fault_delays) pair.fault_delays.emplace(station_, failure.sender, failure.receiver);
    const double bound_us = pair.fault_delays->find_bound_us(time_ns);
    if (to_us(failure.latency_ns) <= bound_us) return false;
    const FaultDelay delay = pair.fault_delays->find_delay(time_ns);
    const double excess_us = to_us(failure.latency_ns - deadline_ns_) - delay.shift_us;
    return excess_us <= 0 ||
           (bound_us <= to_us(deadline_ns_) && excess_us <= delay.babble_us &&
            pair.delay_rate.add_loss(evidence_.find_nearest_cycle(time_ns), delay.babble_probability));
  }

  [[nodiscard]] std::string get_name() const { return get_unit_name(evidence_.unit); }

  [[noreturn]] void throw_missing_summary() const {
    throw EvidenceError("the history has no deliveries row for {} in cycle {}", get_name(), next_cycle_);
  }

  /// A command that is never published does not arrive in time either.
  void check_silence() {
    IntervalSet silent = ~evidence_.beyond_premise;
    for (const ControllerTrace& trace : evidence_.controllers) silent = silent & evidence_.find_command_gaps(trace);
    for (const TimeInterval& interval : silent) {
      const Cycle cycle_count = interval.get_duration_ns() / evidence_.cycle_ns;
      if (cycle_count <= (interval.start_ns < in_service_ns_ ? kStartUpCycleCount : kMaxSilentCycleCount)) continue;
      log_.add_breach({kNotSent, kNoNode, interval}, "no controller published a command for {} cycles", cycle_count);
    }
  }

  void raise_latency(TimeNs latency_ns, TimeNs time_ns, NodeId receiver) {
    log_.add_value("control_latency_us", to_us(latency_ns), to_us(deadline_ns_));
    raise_latency(metrics_.max_control_latency_us, latency_ns, time_ns, receiver);
    raise_latency(metrics_.max_raw_control_latency_us, latency_ns, time_ns, receiver);
  }

  void raise_latency(Maximum& maximum, TimeNs latency_ns, TimeNs time_ns, NodeId receiver) {
    raise_maximum(maximum, to_us(latency_ns), time_ns,
                  [&] { return receiver == kNoNode ? get_name() : evidence_.get_node_name(receiver); });
  }

  Pair& get_pair(NodeId sender, NodeId receiver) {
    const auto [entry, is_new] = pairs_.try_emplace(std::uint32_t{sender} << 16 | receiver);
    if (!is_new) return entry->second;
    const Layout& layout = station_.layout;
    if (layout.get_unit(sender) != evidence_.unit || layout.get_unit(receiver) != evidence_.unit) {
      throw EvidenceError("a delivery failure of {} has sender {} and receiver {}", get_name(), sender, receiver);
    }
    std::string_view topic = layout.get_role(receiver) == NodeRole::kBridge ? "command" : "peer state";
    if (layout.get_role(sender) == NodeRole::kSensor) topic = "sample";
    Pair& pair = entry->second;
    for (const NodeId node : {sender, receiver}) {
      const IntervalSet unhealthy = evidence_.get_unhealthy(node) - station_.faults.get_node(node).control_unaffected;
      pair.unhealthy |= unhealthy.widen(deadline_ns_, 0);
    }
    pair.loss_rate = pair.delay_rate = LossRateTest(evidence_.find_next_cycle(station_.window.start_ns));
    pair.description = fmt::format("{} from {}", topic, layout.get_node_name(sender));
    return pair;
  }

  const UnitEvidence& evidence_;
  const StationEvidence& station_;
  TimeNs deadline_ns_;
  TimeNs in_service_ns_;
  CheckMetrics& metrics_;
  PromiseLog log_;
  Cycle next_cycle_;
  std::int64_t pair_count_ = 0;
  std::int64_t unexplained_count_ = 0;
  std::unordered_map<std::uint32_t, Pair> pairs_;
};

}  // namespace

void check_deadline(const UnitEvidence& evidence, UnitAssessment& assessment) {
  const StationEvidence& station = evidence.station;
  DeadlineChecker checker(evidence, assessment);
  visit_rows<DeliverySummary>(station.history, evidence.unit, station.window,
                              [&](TimeNs time_ns, const DeliverySummary& row) { checker.add_summary(time_ns, row); });
  // The last summary counts messages that were published after the window's end.
  visit_rows<DeliveryFailure>(station.history, evidence.unit, {station.window.start_ns, kNever},
                              [&](TimeNs time_ns, const DeliveryFailure& row) { checker.add_failure(time_ns, row); });
  checker.finish();
}

}  // namespace peerex
