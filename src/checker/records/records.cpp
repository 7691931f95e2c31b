#include <set>

#include "checker/accumulation.h"
#include "checker/evidence/carried_evidence.h"
#include "checker/evidence/disk_losses.h"
#include "checker/promises.h"
#include "checker/records/record_backlog.h"
#include "checker/records/record_capacity.h"
#include "checker/records/record_content.h"
#include "checker/records/record_retention.h"
#include "checker/records/record_spool.h"
#include "checker/records/record_triggers.h"
#include "config/record_time_limit.h"
#include "history/unavailable_files.h"

namespace peerex {
namespace {

constexpr Clause kFalseComplete{"false_complete", true};
constexpr Clause kLostWithoutReason{"lost_without_reason", true};
constexpr Clause kLostWithoutFault{"lost_without_fault"};
constexpr Clause kStalled{"stalled"};
constexpr Clause kNoOutcome{"no_outcome"};
constexpr Clause kNotReplicated{"not_replicated"};

/// The records that were triggered within this time of a record count towards its time limit.
constexpr TimeNs kCompetitionNs = 30 * kSecond;
/// A sensor that learns of a trigger this late still has all its samples.
constexpr TimeNs kRingReserveNs = kSecond;
/// An archive notices a disk fault only when a write has failed.
constexpr Cycle kDiskFaultDetectionCycleCount = 500;
/// Of each unit, the triggers whose awaited records a check hands to the next.
constexpr std::size_t kMaxAwaitedTriggerCount = 256;
/// A unit's node forgets an older trigger, and raises capacity_exceeded.
constexpr std::ptrdiff_t kMaxOpenTriggerCount = 4096;
/// An awaited record with this trigger cycle and the unit's first sensor says that a check had to drop one for good.
constexpr Cycle kDroppedTriggerCycle = kNoCycle;

using RecordDelay = CarriedEvidence::RecordDelay;

/// One sensor's record of one trigger.
struct RecordEvidence {
  NodeId sensor = kNoNode;
  Cycle trigger_cycle = 0;
  /// The plant time that the record must cover.
  TimeInterval capture;
  TimeNs time_limit_ns = 0;
  std::span<const TriggerKnowledge> knowledge;
  /// The outcomes that archives synced, in time order.
  std::vector<const ArchiveReport*> reports;
  /// The sensor has recorder.retention_count newer complete records, so the archives may delete this one.
  bool is_expired = false;
  /// When the last of those was first complete.
  TimeNs expiry_ns = kNever;
  /// The faults before this time may be unknown, so an earlier delay counts only if the previous check has carried it.
  TimeNs known_from_ns = -kNever;
};

class RecordChecker {
 public:
  RecordChecker(const UnitEvidence& evidence, const UnitTriggers& triggers, PromiseLog& log,
                CarriedEvidence* next_carried)
      : evidence_(evidence),
        triggers_(triggers),
        station_(evidence.station),
        faults_(station_.faults),
        log_(log),
        retention_(station_.run),
        capacity_(station_.run, evidence.unit),
        next_carried_(next_carried) {
    if (station_.carried == nullptr) return;
    for (const RecordDelay& delay : station_.carried->record_delays) {
      if (station_.layout.get_unit(delay.sensor) == evidence.unit)
        earlier_delays_[{delay.trigger_cycle, delay.sensor, delay.node, delay.kind}] = &delay;
    }
  }

  RecordOutcome check_record(const RecordEvidence& record) {
    log_.add_checks(1);
    const TimeNs trigger_ns = evidence_.get_cycle_start_ns(record.trigger_cycle);
    RecordOutcome outcome{.sensor = record.sensor,
                          .trigger_cycle = record.trigger_cycle,
                          // Whole microseconds, as in the .cfg file.
                          .trigger_ns = floor_div(trigger_ns + kMicrosecond / 2, kMicrosecond) * kMicrosecond};
    const ArchiveReport* const complete =
        find_report(record, [](const ArchiveReport& report) { return is_complete(report); });
    const ArchiveReport* const kept =
        find_report(record, [&](const ArchiveReport& report) { return is_kept_copy(report); });
    check_time_to_outcome(record);
    if (kept != nullptr) {
      outcome.stage = RecordStage::kComplete;
      outcome.end_ns = complete->time_ns;
      outcome.sample_count = kept->row.sample_count;
      check_copies(record, *kept, outcome);
    } else if (complete != nullptr && find_report(record, [&](const ArchiveReport& report) {
                                        return is_complete(report) &&
                                               find_wipe_time(station_.faults, report) > record.expiry_ns;
                                      }) != nullptr) {
      outcome.stage = RecordStage::kComplete;
      outcome.end_ns = complete->time_ns;
      outcome.sample_count = complete->row.sample_count;
    } else if (complete != nullptr) {
      outcome.stage = RecordStage::kLost;
      outcome.end_ns = record.reports.back()->time_ns;
      outcome.reason = "archives_wiped";
    } else if (!record.reports.empty()) {
      const ArchiveReport& lost = *record.reports.front();
      outcome.stage = RecordStage::kLost;
      outcome.end_ns = lost.time_ns;
      outcome.reason = get_name(record.reports.back()->row.reason);
      outcome.sample_count = record.reports.back()->row.sample_count;
      check_loss(record, lost.archive, lost.row.reason, {lost.time_ns, record.reports.back()->time_ns});
    } else if (const TriggerKnowledge* const unarchived = find_not_archived_report(record)) {
      outcome.stage = RecordStage::kLost;
      outcome.end_ns = unarchived->interval.start_ns;
      outcome.reason = get_name(RecordLossReason::kNotArchived);
      check_loss(record, unarchived->node, RecordLossReason::kNotArchived, {outcome.end_ns, outcome.end_ns});
    }
    return outcome;
  }

  void check_time_to_outcome(const RecordEvidence& record) {
    if (record.is_expired) return;
    check_progress(record);
    check_outcome_without_archives(record);
  }

  /// Counts the complete records whose only copies are on hosts that have failed, or were removed after the run.
  [[nodiscard]] int get_unchecked_count() const { return unchecked_count_; }

  /// Judges a record whose samples precede the window, and which has only now completed, or which an archive may still
  /// have to copy.
  void check_earlier_record(const RecordEvidence& record) {
    const ArchiveReport* const source =
        find_report(record, [&](const ArchiveReport& report) { return is_kept_copy(report); });
    if (source == nullptr || record.is_expired) return;
    if (has_sample_checksums(record)) {
      RecordOutcome outcome;
      return check_copies(record, *source, outcome);
    }
    for (const NodeId archive : get_role_nodes(station_.layout, NodeRole::kArchive)) {
      const ArchiveReport* const copy = find_kept_copy(record, archive);
      if (copy == nullptr || copy->time_ns > station_.window.start_ns) check_replication(record, *source, archive);
    }
  }

 private:
  static bool is_complete(const ArchiveReport& report) { return report.row.stage == RecordStage::kComplete; }

  template <typename Predicate>
  static const ArchiveReport* find_report(const RecordEvidence& record, Predicate matches) {
    const auto found =
        std::ranges::find_if(record.reports, [&](const ArchiveReport* report) { return matches(*report); });
    return found == record.reports.end() ? nullptr : *found;
  }

  [[nodiscard]] bool has_sample_checksums(const RecordEvidence& record) const {
    return record.capture.start_ns >= station_.window.start_ns ||
           !find_carried_checksums(evidence_, record.sensor, record.trigger_cycle).empty();
  }

  /// Returns whether the report is of a complete copy on a disk that no later fault wiped.
  [[nodiscard]] bool is_kept_copy(const ArchiveReport& report) const {
    return is_complete(report) && find_wipe_time(faults_, report) == kNever;
  }

  [[nodiscard]] const ArchiveReport* find_kept_copy(const RecordEvidence& record, NodeId archive) const {
    return find_report(record,
                       [&](const ArchiveReport& report) { return report.archive == archive && is_kept_copy(report); });
  }

  [[nodiscard]] Breach make_breach(Clause clause, const RecordEvidence& record, TimeInterval interval) const {
    return {clause, record.sensor, interval, evidence_.beyond_premise.covers(interval)};
  }

  void check_copies(const RecordEvidence& record, const ArchiveReport& first_copy, RecordOutcome& outcome) {
    const RecordContent content(evidence_, first_copy.row, record.capture);
    bool has_unavailable_copy = false;
    for (const NodeId archive : get_role_nodes(station_.layout, NodeRole::kArchive)) {
      const ArchiveReport* const copy = find_kept_copy(record, archive);
      if (copy != &first_copy && !record.is_expired) check_replication(record, first_copy, archive);
      if (copy == nullptr) continue;

      const std::string directory = fmt::format("nodes/{}", evidence_.get_node_name(archive));
      if (station_.run.open_node_file(get_unavailable_notice_path(directory))) {
        has_unavailable_copy = true;
        continue;
      }
      log_.add_checks(1);
      const std::string path =
          fmt::format("{}/{}", directory, get_record_path(station_.layout, record.sensor, record.trigger_cycle));
      const auto has_file = [&](const char* extension) { return station_.run.open_node_file(path + extension); };
      if (!has_file(".cfg") || !has_file(".dat")) {
        // The newer records for which retention deleted the files can follow the window, or the run.
        const bool has_later_changes = station_.run.has_later_changes(directory);
        if (record.is_expired ||
            ((station_.run.has_later_rows() || has_later_changes) && retention_.has_expired(path))) {
          continue;
        }
        has_unavailable_copy |= has_later_changes;
        if (has_later_changes) continue;
      }
      if (!has_sample_checksums(record)) {
        if (outcome.path.empty()) outcome.path = path + ".cfg";
      } else if (const std::optional<std::string> defect = content.find_copy_defect(path)) {
        outcome.copy_defects.push_back(fmt::format("{} was reported complete, but {}", path, *defect));
        log_.add_breach(make_breach(kFalseComplete, record, {copy->time_ns, station_.window.end_ns}), "{}",
                        outcome.copy_defects.back());
      } else if (++outcome.copy_count == 1) {
        outcome.path = path + ".cfg";
      }
    }
    if (has_unavailable_copy && outcome.copy_count == 0 && !record.is_expired) ++unchecked_count_;
  }

  [[nodiscard]] bool exceeds_capacity(const RecordEvidence& record, NodeId archive) const {
    return capacity_.exceeds_capacity(archive, record.sensor, record.trigger_cycle);
  }

  /// Returns when `archive` reported capacity_exceeded on a disk that a later fault wiped. Only there is the alarm the
  /// evidence, because the index no longer exists.
  [[nodiscard]] IntervalSet find_overflows_before_wipe(NodeId archive) const {
    IntervalSet overflows;
    for (const TimeInterval& interval : station_.capacity_alarms[archive]) {
      if (find_wipe_time(faults_, {.archive = archive, .time_ns = interval.start_ns}) != kNever)
        overflows.add(interval);
    }
    return overflows;
  }

  /// Returns the number of archives that, from the start of the record until `end_ns`, were healthy and could exchange
  /// frames with a healthy `node`. An archive without capacity for the record does not count.
  [[nodiscard]] std::ptrdiff_t count_available_archives(const RecordEvidence& record, NodeId node,
                                                        TimeNs end_ns) const {
    return count_available_archives(record, node, TimeInterval{record.capture.start_ns - evidence_.cycle_ns, end_ns});
  }

  [[nodiscard]] std::ptrdiff_t count_available_archives(const RecordEvidence& record, NodeId node,
                                                        TimeInterval lifetime) const {
    if (evidence_.get_unhealthy(node).overlaps(lifetime)) return 0;
    return std::ranges::count_if(get_role_nodes(station_.layout, NodeRole::kArchive), [&](NodeId archive) {
      if (exceeds_capacity(record, archive) || find_overflows_before_wipe(archive).overlaps(lifetime)) return false;
      return archive == node ||
             !(evidence_.get_unhealthy(archive) | faults_.find_mutual_outages(node, archive)).overlaps(lifetime);
    });
  }

  /// Returns the first report that no archive stores the record. The report of a node with a fault of its own does not
  /// end a transfer between a healthy sensor and a healthy archive.
  [[nodiscard]] const TriggerKnowledge* find_not_archived_report(const RecordEvidence& record) const {
    const TriggerKnowledge* first = nullptr;
    for (const TriggerKnowledge& knowledge : record.knowledge) {
      const TimeNs time_ns = knowledge.interval.start_ns;
      if (knowledge.report.reason != RecordLossReason::kNotArchived || knowledge.report.sensor != record.sensor ||
          (first != nullptr && first->interval.start_ns <= time_ns)) {
        continue;
      }
      if (count_available_archives(record, record.sensor, time_ns) == 0 ||
          count_available_archives(record, knowledge.node, time_ns) > 0) {
        first = &knowledge;
      }
    }
    return first;
  }

  /// Returns whether no node knew the trigger within the rings' reserve, and another sensor had a fault throughout.
  [[nodiscard]] bool is_delayed_by_fault(const RecordEvidence& record) const {
    TimeInterval delay{evidence_.get_cycle_start_ns(record.trigger_cycle), kNever};
    for (const auto& [node, interval, report] : record.knowledge)
      delay.end_ns = std::min(delay.end_ns, interval.start_ns);
    return delay.get_duration_ns() >= kRingReserveNs &&
           std::ranges::any_of(evidence_.get_nodes(NodeRole::kSensor), [&](NodeId sensor) {
             return sensor != record.sensor &&
                    (evidence_.get_unhealthy(sensor) | faults_.find_outages(sensor, record.sensor))
                        .covers({delay.start_ns + evidence_.cycle_ns, delay.start_ns + kRingReserveNs});
           });
  }

  /// Returns whether the sensor's spool can have been full between the trigger and `report_ns`.
  [[nodiscard]] bool may_spool_be_full(const RecordEvidence& record, TimeNs report_ns) {
    const TimeNs trigger_ns = evidence_.get_cycle_start_ns(record.trigger_cycle);
    const TimeInterval release_interval{trigger_ns - kSpoolReleaseCycleCount * evidence_.cycle_ns, report_ns};
    // A fault delays the release of records that an archive already has.
    if (count_available_archives(record, record.sensor, release_interval) < station_.layout.archive_count) return true;
    const SpoolOccupancy& spool = spools_.try_emplace(record.sensor, evidence_, triggers_, record.sensor).first->second;
    return spool.may_be_full({trigger_ns, report_ns});
  }

  /// `report_times` spans the first and the last report of the loss.
  void check_loss(const RecordEvidence& record, NodeId reporter, RecordLossReason reason, TimeInterval report_times) {
    const TimeInterval instant{report_times.start_ns, report_times.start_ns};
    if (reason == RecordLossReason::kNone) {
      log_.add_breach(make_breach(kLostWithoutReason, record, instant),
                      "the record of trigger_cycle {} was reported lost without a reason", record.trigger_cycle);
      return;
    }
    const bool has_fault =
        reason == RecordLossReason::kNotArchived
            ? count_available_archives(record, reporter, report_times.end_ns) == 0
            : count_available_archives(record, record.sensor, report_times.end_ns) < station_.layout.archive_count;
    const bool is_due_to_retention = reason == RecordLossReason::kSuperseded && record.is_expired;
    if (reason == RecordLossReason::kTriggerMissed && is_delayed_by_fault(record)) return;
    const bool is_possible = reason != RecordLossReason::kSuperseded || station_.plant.recorder.retention_count > 0;
    if (reason == RecordLossReason::kSpoolFull && may_spool_be_full(record, report_times.end_ns)) return;
    if (is_due_to_retention || (has_fault && is_possible)) return;
    log_.add_breach(
        make_breach(kLostWithoutFault, record, instant),
        "the record of trigger_cycle {} was lost ({}) although the sensor and the archives were healthy and reachable",
        record.trigger_cycle, get_name(reason));
  }

  /// Returns when a fault of `node` can hold up a transfer. A crashed node cannot, except at the instant of the crash,
  /// from which the timeouts count.
  [[nodiscard]] IntervalSet find_transfer_faults(NodeId node) const {
    return evidence_.get_unhealthy(node) - faults_.get_node(node).crashed.widen(-1, 0);
  }

  struct Overrun {
    TimeInterval interval;
    TimeNs limit_ns = 0;
  };

  /// Returns the delay of the previous check that `interval` continues, or else an empty one at its start.
  [[nodiscard]] RecordDelay find_earlier_delay(const RecordEvidence& record, NodeId node, RecordDelay::Kind kind,
                                               TimeInterval interval) const {
    const auto found = earlier_delays_.find({record.trigger_cycle, record.sensor, node, kind});
    if (found != earlier_delays_.end()) {
      const TimeInterval earlier = found->second->interval;
      if (earlier.start_ns < interval.start_ns && interval.start_ns < earlier.end_ns &&
          interval.end_ns >= earlier.end_ns)
        return *found->second;
    }
    return {record.trigger_cycle, record.sensor, node, kind, {interval.start_ns, interval.start_ns}};
  }

  /// Adds the older records that the archive of `delay` fetched in its interval from `counted_from_ns` on.
  void add_backlog(RecordDelay& delay, TimeNs counted_from_ns) const {
    const TimeNs trigger_ns = evidence_.get_cycle_start_ns(delay.trigger_cycle);
    const RecordBacklog backlog =
        count_stored_backlog(evidence_, delay.node, delay.sensor, delay.interval,
                             {trigger_ns - kCompetitionNs, trigger_ns + kCompetitionNs}, counted_from_ns);
    delay.backlog_sensor_count += backlog.sensor_record_count;
    delay.backlog_station_count += backlog.station_record_count;
    delay.backlog_duration_ns = std::max(delay.backlog_duration_ns, backlog.duration_ns);
  }

  /// Returns the time that the limit allows for the backlog of `delay`.
  [[nodiscard]] TimeNs compute_backlog_time_ns(const RecordDelay& delay) const {
    // Of a backlog, only the records in a sensor's spool precede a record that no archive has. Repairs give way.
    const std::int64_t max_count =
        delay.kind == RecordDelay::Kind::kStalled ? kSpoolRecordCount : std::numeric_limits<std::int32_t>::max();
    const std::int64_t station_trigger_count = std::min(delay.backlog_station_count / station_.layout.sensors_per_unit,
                                                        max_count * station_.layout.unit_count);
    return std::min(delay.backlog_duration_ns,
                    compute_transfer_time_limit_ns(station_.plant, std::min(delay.backlog_sensor_count, max_count),
                                                   station_trigger_count));
  }

  /// Returns the first interval of `opportunities` in which `node` exceeded `time_limit_ns` and the time for an
  /// archive's backlog. Carries an interval that lasts until the window's end to the next check.
  std::optional<Overrun> judge_delays(const RecordEvidence& record, NodeId node, RecordDelay::Kind kind,
                                      const IntervalSet& opportunities, TimeNs time_limit_ns) {
    std::optional<Overrun> overrun;
    for (const TimeInterval& interval : opportunities - IntervalSet{{-kNever, record.known_from_ns}}) {
      RecordDelay delay = find_earlier_delay(record, node, kind, interval);
      const TimeNs counted_from_ns = std::exchange(delay.interval.end_ns, interval.end_ns);
      delay.time_limit_ns = std::max(delay.time_limit_ns, time_limit_ns);
      const TimeNs duration_ns = delay.interval.get_duration_ns();
      const bool is_carried = next_carried_ != nullptr && interval.end_ns >= station_.window.end_ns;
      TimeNs limit_ns = delay.time_limit_ns;
      if (kind != RecordDelay::Kind::kNoOutcome) {
        if (is_carried || duration_ns > limit_ns) add_backlog(delay, counted_from_ns);
        if (duration_ns > limit_ns) limit_ns += compute_backlog_time_ns(delay);
        log_.add_value("record_delay_ms", to_ms(duration_ns), to_ms(limit_ns));
      }
      if (is_carried) next_carried_->record_delays.push_back(delay);
      if (!overrun && duration_ns > limit_ns) overrun = Overrun{delay.interval, limit_ns};
    }
    return overrun;
  }

  /// Returns when an archive first synced an outcome, or the end of the run.
  [[nodiscard]] TimeNs get_archival_ns(const RecordEvidence& record) const {
    return record.reports.empty() ? station_.window.end_ns : record.reports.front()->time_ns;
  }

  /// Returns when the unit had kMaxOpenTriggerCount later triggers, if the record has been reported as not archived.
  [[nodiscard]] TimeNs find_displacement_ns(const RecordEvidence& record) const {
    if (std::ssize(triggers_) <= kMaxOpenTriggerCount || find_not_archived_report(record) == nullptr) return kNever;
    const auto later =
        std::ranges::next(triggers_.upper_bound(record.trigger_cycle), kMaxOpenTriggerCount - 1, triggers_.end());
    return later == triggers_.end() ? kNever : evidence_.get_cycle_start_ns(later->first);
  }

  void check_progress(const RecordEvidence& record) {
    const TimeNs displacement_ns = find_displacement_ns(record);
    const IntervalSet pending{{record.capture.end_ns, get_archival_ns(record)}};
    IntervalSet fault_free = pending - find_transfer_faults(record.sensor);
    for (const NodeId archive : get_role_nodes(station_.layout, NodeRole::kArchive))
      fault_free = fault_free - find_transfer_faults(archive);

    for (const NodeId archive : get_role_nodes(station_.layout, NodeRole::kArchive)) {
      if (exceeds_capacity(record, archive)) continue;
      IntervalSet knows_trigger;
      for (const auto& [node, interval, report] : record.knowledge) {
        const bool is_displaced = displacement_ns != kNever && station_.layout.get_unit(node) != kNoUnit &&
                                  station_.capacity_alarms[node].overlaps({displacement_ns, displacement_ns + kSecond});
        const TimeNs end_ns = is_displaced ? std::min(displacement_ns, interval.end_ns) : interval.end_ns;
        knows_trigger |= IntervalSet{{interval.start_ns, end_ns}} - evidence_.get_unhealthy(node) -
                         faults_.find_mutual_outages(node, archive);
      }
      const IntervalSet able = (fault_free & knows_trigger) - evidence_.get_unhealthy(archive) -
                               faults_.find_mutual_outages(record.sensor, archive) -
                               find_overflows_before_wipe(archive);
      if (const auto overrun = judge_delays(record, archive, RecordDelay::Kind::kStalled, able, record.time_limit_ns)) {
        log_.add_breach(make_breach(kStalled, record, overrun->interval),
                        "the record of trigger_cycle {} stayed pending for {:.0f} ms in which {} could end it; the "
                        "limit is {:.0f} ms",
                        record.trigger_cycle, to_ms(overrun->interval.get_duration_ns()),
                        evidence_.get_node_name(archive), to_ms(overrun->limit_ns));
        return;
      }
    }
  }

  /// Returns when the archive does not run, its disk fails every write, or it is wholly cut off from `node`. Over a
  /// lossy path or to a slow disk, a record can still be in transfer.
  [[nodiscard]] IntervalSet find_archive_outages(NodeId archive, NodeId node) const {
    IntervalSet failing_disk;
    IntervalSet slow_disk;
    IntervalSet lossy_links;
    for (const auto& [event, interval] : faults_.get_spans()) {
      if (event->type == EventType::kLinkNoise && std::max(event->loss_ratio, event->corrupt_ratio) < 1) {
        lossy_links.add(interval);
      } else if (event->type == EventType::kDiskFault && event->target == archive) {
        (event->disk_fault_mode == DiskFaultMode::kSlow ? slow_disk : failing_disk).add(interval);
      }
    }
    const IntervalSet outages =
        faults_.get_node(archive).stopped | (failing_disk - slow_disk) | find_overflows_before_wipe(archive);
    return node == archive ? outages : outages | (faults_.find_mutual_outages(node, archive) - lossy_links);
  }

  /// Judges that each running node that knows the trigger ends the record, if no archive serves it.
  void check_outcome_without_archives(const RecordEvidence& record) {
    TimeNs end_ns = get_archival_ns(record);
    for (const auto& [node, interval, report] : record.knowledge) {
      if (report.sensor == record.sensor) end_ns = std::min(end_ns, interval.start_ns);
    }
    const TimeNs trigger_ns = evidence_.get_cycle_start_ns(record.trigger_cycle);
    const TimeNs limit_ns =
        record.capture.end_ns - trigger_ns + record.time_limit_ns + kDiskFaultDetectionCycleCount * evidence_.cycle_ns;
    const IntervalSet pending{{trigger_ns, end_ns}};
    if (end_ns - trigger_ns <= limit_ns && end_ns < station_.window.end_ns) return;
    for (const auto& [node, interval, report] : record.knowledge) {
      if (report.stage != RecordStage::kTriggered) continue;
      IntervalSet unserved = (pending & IntervalSet{interval}) - faults_.get_node(node).stopped;
      for (const NodeId archive : get_role_nodes(station_.layout, NodeRole::kArchive)) {
        if (!exceeds_capacity(record, archive)) unserved = unserved & find_archive_outages(archive, node);
      }
      if (const auto overrun = judge_delays(record, node, RecordDelay::Kind::kNoOutcome, unserved, limit_ns)) {
        log_.add_breach(make_breach(kNoOutcome, record, overrun->interval),
                        "the record of trigger_cycle {} stayed pending for {:.0f} ms in which no archive worked and {} "
                        "could report it lost; the limit is {:.0f} ms",
                        record.trigger_cycle, to_ms(overrun->interval.get_duration_ns()), evidence_.get_node_name(node),
                        to_ms(overrun->limit_ns));
        return;
      }
    }
  }

  /// Returns whether `archive` had the record at the end of the previous check, whose report may not be carried.
  [[nodiscard]] bool has_carried_location(const RecordEvidence& record, NodeId archive) const {
    if (station_.carried == nullptr) return false;
    const auto get_key = [](const auto& element) { return std::pair(element.trigger_cycle, element.sensor); };
    const auto& locations = station_.carried->record_locations;
    const auto location = std::ranges::lower_bound(locations, get_key(record), {}, get_key);
    return location != locations.end() && get_key(*location) == get_key(record) &&
           (location->archive_mask & (1U << station_.layout.get_role_index(archive))) != 0;
  }

  void check_replication(const RecordEvidence& record, const ArchiveReport& source, NodeId archive) {
    const ArchiveReport* const copy = find_kept_copy(record, archive);
    if (copy == nullptr && exceeds_capacity(record, archive)) return;
    const TimeInterval uncopied{std::max(source.time_ns, station_.window.start_ns),
                                copy != nullptr ? copy->time_ns : station_.window.end_ns};
    IntervalSet has_copy;
    if (const TimeNs start_ns = station_.window.start_ns;
        record.capture.start_ns < start_ns && has_carried_location(record, archive))
      has_copy.add({start_ns, find_wipe_time(faults_, {.archive = archive, .time_ns = start_ns})});
    for (const ArchiveReport* report : record.reports) {
      if (report->archive == archive && is_complete(*report))
        has_copy.add({report->time_ns, find_wipe_time(faults_, *report)});
    }
    const IntervalSet able = IntervalSet{uncopied} - has_copy - evidence_.get_unhealthy(archive) -
                             evidence_.get_unhealthy(source.archive) -
                             faults_.find_mutual_outages(source.archive, archive) - find_overflows_before_wipe(archive);
    if (const auto overrun =
            judge_delays(record, archive, RecordDelay::Kind::kNotReplicated, able, record.time_limit_ns)) {
      log_.add_breach(
          make_breach(kNotReplicated, record, overrun->interval),
          "{} lacked the record of trigger_cycle {} for {:.0f} ms in which it could copy it; the limit is {:.0f} ms",
          evidence_.get_node_name(archive), record.trigger_cycle, to_ms(overrun->interval.get_duration_ns()),
          to_ms(overrun->limit_ns));
    }
  }

  const UnitEvidence& evidence_;
  const UnitTriggers& triggers_;
  const StationEvidence& station_;
  const FaultTimeline& faults_;
  PromiseLog& log_;
  RetentionEvidence retention_;
  CapacityEvidence capacity_;
  CarriedEvidence* next_carried_;
  std::map<std::tuple<Cycle, NodeId, NodeId, RecordDelay::Kind>, const RecordDelay*> earlier_delays_;
  std::map<NodeId, SpoolOccupancy> spools_;
  int unchecked_count_ = 0;
};

TimeNs compute_time_limit_ns(const StationEvidence& station, const UnitTriggers& triggers, Cycle trigger_cycle) {
  const Cycle first_cycle = trigger_cycle - kCompetitionNs / station.cycle_ns;
  const Cycle end_cycle = trigger_cycle + kCompetitionNs / station.cycle_ns;
  const auto unit_trigger_count = std::distance(triggers.lower_bound(first_cycle), triggers.lower_bound(end_cycle));
  const auto station_trigger_count =
      std::max(unit_trigger_count, std::ranges::lower_bound(station.trigger_cycles, end_cycle) -
                                       std::ranges::lower_bound(station.trigger_cycles, first_cycle));
  return compute_record_time_limit_ns(station.plant, unit_trigger_count, station_trigger_count);
}

/// Returns `triggers` with the previous check's reports that precede the window.
UnitTriggers add_carried_reports(const UnitEvidence& evidence, UnitTriggers triggers) {
  const StationEvidence& station = evidence.station;
  if (station.carried == nullptr) return triggers;
  for (const CarriedEvidence::TriggerReport& report : station.carried->trigger_reports) {
    const auto [start_ns, end_ns] = report.interval;
    if (report.unit != evidence.unit || start_ns >= station.window.start_ns) continue;
    const TimeNs crash_ns = station.faults.get_node(report.node).crashed.find_next(start_ns).start_ns;
    std::vector<TriggerKnowledge>& knowledge = triggers[report.row.trigger_cycle];
    // An archive's report of a complete copy is among the carried copies too.
    std::erase_if(knowledge, [&](const TriggerKnowledge& other) {
      return other.node == report.node && other.interval.start_ns == report.interval.start_ns &&
             other.report.sensor == report.row.sensor && other.report.stage == report.row.stage;
    });
    knowledge.push_back({report.node, {start_ns, std::min(end_ns, crash_ns)}, report.row});
  }
  return triggers;
}

/// Returns the time limits of the records that the previous check awaited, by trigger cycle and sensor.
std::map<std::pair<Cycle, NodeId>, TimeNs> read_awaited_limits(const UnitEvidence& evidence) {
  std::map<std::pair<Cycle, NodeId>, TimeNs> limits_ns;
  if (evidence.station.carried == nullptr) return limits_ns;
  for (const CarriedEvidence::AwaitedRecord& record : evidence.station.carried->awaited_records) {
    if (evidence.station.layout.get_unit(record.sensor) == evidence.unit)
      limits_ns[{record.trigger_cycle, record.sensor}] = record.time_limit_ns;
  }
  return limits_ns;
}

/// Appends `records`, which are in the order of their triggers, and the reports of those triggers to `carried`. A
/// trigger that every node has forgotten counts too, because a sensor can find it on its disk.
void carry_awaited_records(const UnitEvidence& evidence, const UnitTriggers& triggers,
                           std::span<const CarriedEvidence::AwaitedRecord> records, bool has_dropped_record,
                           CarriedEvidence& carried) {
  std::set<Cycle> cycles;
  for (const CarriedEvidence::AwaitedRecord& record : records) {
    if (cycles.size() == kMaxAwaitedTriggerCount && !cycles.contains(record.trigger_cycle)) {
      has_dropped_record |=
          evidence.get_cycle_start_ns(record.trigger_cycle) < evidence.station.window.end_ns - kMaxLeadInNs;
      break;
    }
    cycles.insert(record.trigger_cycle);
    carried.awaited_records.push_back(record);
  }
  if (has_dropped_record)
    carried.awaited_records.push_back({kDroppedTriggerCycle, 0, evidence.get_nodes(NodeRole::kSensor).front()});
  for (const Cycle cycle : cycles) {
    for (const auto& [node, interval, report] : triggers.at(cycle)) {
      carried.trigger_reports.push_back({interval, report, node, evidence.unit});
    }
  }
}

}  // namespace

std::vector<RecordOutcome> check_records(const UnitEvidence& evidence, UnitAssessment& assessment,
                                         bool lists_earlier_records, CarriedEvidence* carried) {
  const StationEvidence& station = evidence.station;
  PromiseLog log(station, evidence.unit, assessment.get_promise(Promise::kRecords));
  const UnitTriggers triggers = read_triggers(evidence);
  check_trigger_causes(evidence, triggers, log);

  std::map<std::pair<Cycle, NodeId>, std::vector<const ArchiveReport*>> reports;
  std::map<NodeId, std::set<Cycle>> complete_cycles;
  for (const ArchiveReport& report : station.archive_reports[evidence.unit]) {
    const RecordObservation& row = report.row;
    if (row.stage == RecordStage::kTriggered || row.reason == RecordLossReason::kNotArchived) continue;
    reports[{row.trigger_cycle, row.sensor}].push_back(&report);
    if (row.stage == RecordStage::kComplete) complete_cycles[row.sensor].insert(row.trigger_cycle);
  }
  RecordChecker checker(evidence, triggers, log, carried);
  const UnitTriggers known_triggers = add_carried_reports(evidence, triggers);
  const std::map<std::pair<Cycle, NodeId>, TimeNs> awaited_limits_ns = read_awaited_limits(evidence);
  std::vector<CarriedEvidence::AwaitedRecord> awaited_records;
  std::vector<RecordOutcome> outcomes;
  for (const auto& [trigger_cycle, knowledge] : known_triggers) {
    // The history has no checksums for the records of an earlier run.
    if (trigger_cycle < station.plant.timing.first_cycle) continue;
    const TimeInterval capture = get_capture_interval(evidence, trigger_cycle);
    const TimeNs time_limit_ns = compute_time_limit_ns(station, triggers, trigger_cycle);
    for (const NodeId sensor : evidence.get_nodes(NodeRole::kSensor)) {
      RecordEvidence record{sensor,        trigger_cycle, capture,
                            time_limit_ns, knowledge,     std::move(reports[{trigger_cycle, sensor}])};
      const std::set<Cycle>& cycles = complete_cycles[sensor];
      const int retention_count = station.plant.recorder.retention_count;
      record.is_expired =
          retention_count > 0 && std::distance(cycles.upper_bound(trigger_cycle), cycles.end()) >= retention_count;
      if (record.is_expired) {
        const Cycle newer_cycle = *std::next(cycles.upper_bound(trigger_cycle), retention_count - 1);
        for (const ArchiveReport* const report : reports[{newer_cycle, sensor}]) {
          if (report->row.stage == RecordStage::kComplete)
            record.expiry_ns = std::min(record.expiry_ns, report->time_ns);
        }
      }
      std::ranges::stable_sort(record.reports, {}, &ArchiveReport::time_ns);
      // An archive cannot tell a record that it never had from one that it deleted after reporting its outcome.
      const auto is_superseded = [](const ArchiveReport* report) {
        return report->row.reason == RecordLossReason::kSuperseded;
      };
      if (retention_count > 0 && !std::ranges::all_of(record.reports, is_superseded))
        std::erase_if(record.reports, is_superseded);
      if (capture.start_ns < station.window.start_ns && !lists_earlier_records) {
        record.known_from_ns = station.window.start_ns;
        const auto awaited = awaited_limits_ns.find({trigger_cycle, sensor});
        if (awaited != awaited_limits_ns.end()) {
          record.time_limit_ns = std::max(record.time_limit_ns, awaited->second);
          checker.check_time_to_outcome(record);
        }
        checker.check_earlier_record(record);
        if (awaited == awaited_limits_ns.end()) continue;
      } else {
        outcomes.push_back(checker.check_record(record));
      }
      if (record.reports.empty()) awaited_records.push_back({trigger_cycle, record.time_limit_ns, sensor});
    }
  }
  const bool has_dropped_record =
      awaited_limits_ns.contains({kDroppedTriggerCycle, evidence.get_nodes(NodeRole::kSensor).front()});
  if (carried != nullptr)
    carry_awaited_records(evidence, known_triggers, awaited_records, has_dropped_record, *carried);
  if (has_dropped_record) {
    log.add_open_question(
        fmt::format("over {} triggers awaited an archive for {:g} s, so not all time limits are judged",
                    kMaxAwaitedTriggerCount, to_seconds(kMaxLeadInNs)));
  }
  assessment.metrics.records_complete = std::ranges::count(outcomes, RecordStage::kComplete, &RecordOutcome::stage);
  assessment.metrics.records_lost = std::ranges::count(outcomes, RecordStage::kLost, &RecordOutcome::stage);
  assessment.metrics.records_pending = std::ranges::count(outcomes, RecordStage::kTriggered, &RecordOutcome::stage);
  if (const std::int64_t count = assessment.metrics.records_pending; count > 0)
    log.add_open_question(fmt::format("{} record{} still pending", count, count == 1 ? " is" : "s are"));
  if (const int count = checker.get_unchecked_count(); count > 0) {
    log.add_open_question(
        fmt::format("the files of {} record{} are only on a host that has failed, or were removed after the run, and "
                    "are not checked",
                    count, count == 1 ? "" : "s"));
  }
  return outcomes;
}

}  // namespace peerex
