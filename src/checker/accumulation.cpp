#include "checker/accumulation.h"

#include <algorithm>
#include <map>
#include <set>

#include "checker/checker.h"
#include "checker/evidence/disk_losses.h"
#include "checker/evidence/interval_set.h"
#include "checker/findings_format.h"
#include "checker/limits.h"
#include "checker/metric_table.h"
#include "checker/promise_log.h"
#include "checker/records/stored_copies.h"
#include "checker/voltage/machine_trace.h"

// A window begins with a lead-in, which the earlier result has judged already. The checker judges the window twice, up
// to the end of the lead-in and in full, and only the difference is new. That difference is also free of whatever the
// checker concludes at the window's start for lack of earlier rows.

namespace peerex {
namespace {

constexpr TimeNs kLeadInNs = 20 * kSecond;
/// Some node reports a trigger within this time.
constexpr TimeNs kTriggerDelayNs = 5 * kSecond;
/// Some checkers read a few cycles before their window.
constexpr TimeNs kRowMarginNs = 500 * kMillisecond;
/// Of each list of intervals and of the records. The counts and verdicts are not capped.
constexpr std::size_t kMaxListSize = 10'000;
/// The capacity of an archive.
constexpr std::size_t kMaxRecordLocationCount = 1 << 18;

template <typename Element>
void keep_newest(std::vector<Element>& elements, std::size_t max_size = kMaxListSize) {
  if (elements.size() > max_size) elements.erase(elements.begin(), elements.end() - max_size);
}

/// A trigger cycle and a sensor.
using OutcomeKey = std::pair<Cycle, NodeId>;

OutcomeKey get_outcome_key(const RecordOutcome& record) { return {record.trigger_cycle, record.sensor}; }

bool is_machine_failure(const Violation& violation) {
  return violation.clause == kLostSynchronismClause || violation.clause == kOverspeedClause ||
         violation.clause == kTrippedClause;
}

/// The message of a machine failure has a count or a maximum over its whole interval, which `continuation` extends.
void update_message(Violation& known, const Violation& continuation) {
  constexpr std::string_view kPartialPrefix = "in its first ";
  if (continuation.start_ns <= known.start_ns) {
    known.message = continuation.message;
  } else if (!known.message.starts_with(kPartialPrefix)) {
    known.message = fmt::format("{}{:.0f} ms: {}", kPartialPrefix, to_ms(known.end_ns - known.start_ns), known.message);
  }
}

class PromiseMerger {
 public:
  PromiseMerger(PromiseResult& total, const PromiseResult& lead_in) : total_(total), lead_in_(lead_in) {
    for (std::size_t index = 0; index < total.violations.size(); ++index)
      series_[get_series_key(total.violations[index])].push_back(index);
    std::set<ClauseKey> outside_clauses;
    std::set<ClauseKey> failed_clauses;
    for (const Violation& violation : total.violations)
      (violation.is_within_premise ? failed_clauses : outside_clauses).insert({violation.unit, violation.clause});
    for (const Violation& violation : lead_in.violations) {
      lead_in_counts_[{get_series_key(violation), violation.start_ns}] += violation.breach_count;
      const ClauseKey key{violation.unit, violation.clause};
      if (violation.is_within_premise && outside_clauses.contains(key) && !failed_clauses.contains(key))
        clauses_with_earlier_cause_.insert(key);
    }
  }

  void add_result(const PromiseResult& current) {
    if (total_.verdict == Verdict::kUndecided) total_.verdict = Verdict::kPass;
    total_.verdict = std::max(total_.verdict, std::min(current.verdict, Verdict::kPass));
    total_.open_questions = current.open_questions;
    if (!total_.open_questions.empty()) total_.verdict = std::max(total_.verdict, Verdict::kUndecided);

    const std::int64_t violation_count = std::max<std::int64_t>(current.violation_count - lead_in_.violation_count, 0);
    total_.check_count += std::max<std::int64_t>(current.check_count - lead_in_.check_count, 0);
    total_.violation_count += violation_count;
    total_.safety_violation_count +=
        std::max<std::int64_t>(current.safety_violation_count - lead_in_.safety_violation_count, 0);
    if (const LimitedValue& known = lead_in_.worst_value;
        current.worst_value.value * known.limit > known.value * current.worst_value.limit)
      total_.add_value(current.worst_value);
    for (const Violation& violation : current.violations) add_violation(violation);
    std::ranges::stable_sort(total_.violations, {}, &Violation::start_ns);
    // The cap may have removed the new breaches from the list.
    if (violation_count > 0 && total_.verdict < Verdict::kOutside) total_.verdict = current.verdict;
    if (violation_count > 0) total_.last_violation_ns = std::max(total_.last_violation_ns, current.last_violation_ns);
    total_.check_count = std::max(total_.check_count, total_.violation_count);
  }

 private:
  using ClauseKey = std::pair<UnitId, std::string>;
  using SeriesKey = std::tuple<std::string, std::string, bool>;

  static SeriesKey get_series_key(const Violation& violation) {
    return {violation.node, violation.clause, violation.is_within_premise};
  }

  void add_violation(Violation violation) {
    const std::int64_t lead_in_count = lead_in_counts_[{get_series_key(violation), violation.start_ns}];
    if (clauses_with_earlier_cause_.contains({violation.unit, violation.clause})) violation.is_within_premise = false;
    std::vector<std::size_t>& series = series_[get_series_key(violation)];
    const std::int64_t new_count = std::max<std::int64_t>(violation.breach_count - lead_in_count, 0);
    for (const std::size_t index : series) {
      Violation& known = total_.violations[index];
      const bool is_same_file = violation.clause != kRecordFileClause || known.message == violation.message;
      if (known.end_ns < violation.start_ns || known.start_ns > violation.end_ns || !is_same_file) continue;
      if (violation.end_ns > known.end_ns && is_machine_failure(violation) && violation.clause != kTrippedClause)
        update_message(known, violation);
      known.end_ns = std::max(known.end_ns, violation.end_ns);
      known.breach_count += new_count;
      return;
    }
    if (new_count == 0 && violation.clause != kRecordFileClause) return;
    total_.verdict = std::max(total_.verdict, violation.get_verdict());
    if (series.size() == PromiseLog::kMaxViolationsPerClause) return;
    if (new_count == 0) {
      total_.violation_count += violation.breach_count;
      total_.safety_violation_count += violation.breach_count;
    }
    series.push_back(total_.violations.size());
    total_.violations.push_back(std::move(violation));
  }

  PromiseResult& total_;
  const PromiseResult& lead_in_;
  /// Indices into total_.violations.
  std::map<SeriesKey, std::vector<std::size_t>> series_;
  /// The breach counts of the lead-in's violations, by series and start.
  std::map<std::pair<SeriesKey, TimeNs>, std::int64_t> lead_in_counts_;
  /// The lead-in shows these as `fail` where a check with earlier rows found `outside`: their cause precedes the
  /// window.
  std::set<ClauseKey> clauses_with_earlier_cause_;
};

void merge_assessment(Assessment& total, const Assessment& lead_in, const Assessment& current) {
  total.verdict = Verdict::kNotExercised;
  for (const Promise promise : kPromises) {
    PromiseMerger(total.get_promise(promise), lead_in.get_promise(promise)).add_result(current.get_promise(promise));
    total.verdict = std::max(total.verdict, total.get_promise(promise).verdict);
  }
  for (const auto& [name, member] : kMaximumMetrics) {
    const Maximum& maximum = current.metrics.*member;
    const bool is_new = (lead_in.metrics.*member).node.empty() || maximum.value > (lead_in.metrics.*member).value;
    if (!is_new || maximum.node.empty()) continue;
    raise_maximum(total.metrics.*member, maximum.value, maximum.time_ns, [&] { return maximum.node; });
  }
  // A difference is negative for a request or a record that has moved to another count.
  for (const auto& [name, member] : kCountMetrics)
    total.metrics.*member += current.metrics.*member - lead_in.metrics.*member;
}

void merge_unit(UnitAssessment& total, const UnitAssessment& lead_in, const UnitAssessment& current,
                TimeNs new_from_ns) {
  merge_assessment(total, lead_in, current);
  if (total.in_service_ns == kNever) total.in_service_ns = current.in_service_ns;
  if (total.trip_ns == kNever) std::tie(total.trip_ns, total.trip_mask) = std::tie(current.trip_ns, current.trip_mask);
  if (std::exchange(total.twin_plugin_failure, current.twin_plugin_failure) != current.twin_plugin_failure)
    total.twin_plugin_failure_ns = current.twin_plugin_failure_ns;
  IntervalSet beyond_premise;
  for (const TimeInterval& interval : total.beyond_premise) beyond_premise.add(interval);
  for (const auto& [start_ns, end_ns] : current.beyond_premise) {
    if (end_ns > new_from_ns) beyond_premise.add({std::max(start_ns, new_from_ns), end_ns});
  }
  total.beyond_premise.assign(beyond_premise.begin(), beyond_premise.end());
  keep_newest(total.beyond_premise);
  // The charts show only the history that is retained.
  total.voltage_limits = current.voltage_limits;
  total.recovery = current.recovery;
  total.recovery_message = current.recovery_message;
  const bool has_explained_failure = std::ranges::any_of(
      total.get_promise(Promise::kVoltage).violations,
      [](const Violation& violation) { return is_machine_failure(violation) && !violation.is_within_premise; });
  if (has_explained_failure) total.recovery = std::max(total.recovery, Recovery::kNotJudged);
}

/// Returns whether the record was reported lost for a reason after which it can still complete.
bool is_provisional_loss(const RecordOutcome& record) {
  return record.stage == RecordStage::kLost && (record.reason == get_name(RecordLossReason::kNotArchived) ||
                                                record.reason == get_name(RecordLossReason::kSourceUnreachable));
}

bool can_complete(const RecordOutcome& record) {
  return record.stage == RecordStage::kTriggered || is_provisional_loss(record);
}

/// Keeps the newest records, and the older ones that a later report can still move to another count.
void trim_records(std::vector<RecordOutcome>& records) {
  if (records.size() <= kMaxListSize) return;
  const auto newest = records.end() - kMaxListSize;
  records.erase(std::remove_if(records.begin(), newest, std::not_fn(can_complete)), newest);
  keep_newest(records, kMaxRecordLocationCount);
}

void merge_lists(CheckResult& total, const CheckResult& current) {
  const TimeNs new_from_ns = total.duration_ns;
  total.joint_control = current.joint_control;
  for (const Excursion& excursion : current.excursions) {
    if (excursion.end_ns <= new_from_ns) continue;
    const auto known = std::ranges::find_if(total.excursions, [&](const Excursion& other) {
      return other.unit == excursion.unit && other.end_ns >= std::max(excursion.start_ns, new_from_ns);
    });
    if (known == total.excursions.end() || excursion.start_ns > known->end_ns) {
      total.excursions.push_back(excursion);
      continue;
    }
    known->end_ns = excursion.end_ns;
    known->max_error_pct = std::max(known->max_error_pct, excursion.max_error_pct);
    known->max_twin_deviation_pct = std::max(known->max_twin_deviation_pct, excursion.max_twin_deviation_pct);
  }
  std::ranges::copy_if(current.rejoins, std::back_inserter(total.rejoins),
                       [&](const RejoinInterval& rejoin) { return rejoin.end_ns >= new_from_ns; });
  std::map<std::pair<Cycle, NodeId>, RecordOutcome> records;
  for (const std::vector<RecordOutcome>* const list : {&std::as_const(total.records), &current.records}) {
    for (const RecordOutcome& record : *list) records[{record.trigger_cycle, record.sensor}] = record;
  }
  total.records.clear();
  for (auto& [key, record] : records) total.records.push_back(std::move(record));
  keep_newest(total.excursions);
  keep_newest(total.rejoins);
}

/// A record that is still counted as pending was lost after the longest lead-in, or its time limit was not judged.
void add_unjudged_records(CheckResult& total) {
  for (std::size_t unit = 0; unit <= total.units.size(); ++unit) {
    Assessment& assessment = unit < total.units.size() ? static_cast<Assessment&>(total.units[unit]) : total;
    PromiseResult& result = assessment.get_promise(Promise::kRecords);
    if (assessment.metrics.records_pending == 0 || !result.open_questions.empty()) continue;
    result.open_questions.push_back({unit < total.units.size() ? get_unit_name(unit) : "plant",
                                     "a record was still pending when its history was deleted"});
    result.verdict = std::max(result.verdict, Verdict::kUndecided);
    assessment.verdict = std::max(assessment.verdict, Verdict::kUndecided);
  }
}

/// Moves `record_count` records from records_complete to records_lost, or back if it is negative.
void add_lost_count(CheckResult& total, UnitId unit, int record_count) {
  for (CheckMetrics* const metrics : {&total.metrics, &total.units.at(unit).metrics}) {
    metrics->records_lost += record_count;
    metrics->records_complete -= record_count;
  }
}

void set_complete(RecordOutcome& record, const ArchiveReport& report) {
  record.stage = RecordStage::kComplete;
  record.reason.clear();
  record.end_ns = report.time_ns;
  record.sample_count = report.row.sample_count;
}

/// Applies an archive's report to a record that was lost before it.
void update_lost_record(CheckResult& total, UnitId unit, RecordOutcome& record, const ArchiveReport& report) {
  const RecordObservation& row = report.row;
  if (row.stage == RecordStage::kComplete) {
    set_complete(record, report);
    add_lost_count(total, unit, -1);
  } else if (row.reason == RecordLossReason::kSuperseded ? record.reason == get_name(RecordLossReason::kNotArchived)
                                                         : is_provisional_loss(record)) {
    record.reason = get_name(row.reason);
    record.sample_count = row.sample_count;
  }
}

RecordOutcome* find_outcome(CheckResult& total, const OutcomeKey& key) {
  const auto record = std::ranges::lower_bound(total.records, key, {}, get_outcome_key);
  return record != total.records.end() && get_outcome_key(*record) == key ? &*record : nullptr;
}

/// Returns the outcomes that the archives synced in `window`, in time order.
std::vector<ArchiveReport> read_archive_outcomes(const StoredRun& run, TimeInterval window) {
  std::vector<ArchiveReport> reports;
  for (const NodeId archive : get_role_nodes(run.get_layout(), NodeRole::kArchive)) {
    visit_rows<RecordObservation>(
        run.get_history(), archive, window, [&](TimeNs time_ns, const RecordObservation& row) {
          if (row.stage != RecordStage::kTriggered && row.reason != RecordLossReason::kNotArchived)
            reports.push_back({archive, time_ns, row});
        });
  }
  std::ranges::stable_sort(reports, {}, &ArchiveReport::time_ns);
  return reports;
}

/// Corrects each lost or pending record that an archive has reported after its samples left the window. A pending
/// one completes only if total.carried, which is still the previous check's, let this check judge its time limit.
void add_late_outcomes(CheckResult& total, const Layout& layout, std::span<const ArchiveReport> reports) {
  std::set<OutcomeKey> awaited_keys;
  if (total.carried) {
    for (const CarriedEvidence::AwaitedRecord& record : total.carried->awaited_records)
      awaited_keys.emplace(record.trigger_cycle, record.sensor);
  }
  for (const ArchiveReport& report : reports) {
    RecordOutcome* const record = find_outcome(total, {report.row.trigger_cycle, report.row.sensor});
    if (record == nullptr) continue;
    const UnitId unit = layout.get_unit(record->sensor);
    if (record->stage == RecordStage::kLost && report.time_ns > record->end_ns) {
      update_lost_record(total, unit, *record, report);
    } else if (record->stage == RecordStage::kTriggered && report.row.stage == RecordStage::kComplete &&
               awaited_keys.contains(get_outcome_key(*record))) {
      set_complete(*record, report);
      for (CheckMetrics* const metrics : {&total.metrics, &total.units.at(unit).metrics}) {
        --metrics->records_pending;
        ++metrics->records_complete;
      }
    }
  }
}

struct RecordCopies {
  std::uint32_t archive_mask = 0;
  /// Whether an archive had the record at the end of the previous check.
  bool was_complete = false;
  bool has_wiped_copy = false;
  TimeNs last_report_ns = 0;
  /// 0 if was_complete.
  TimeNs first_report_ns = 0;
  /// When the last copy was wiped, or kNever.
  TimeNs wipe_ns = 0;
};

/// Erases each record that still had a copy when its sensor had `retention_count` newer ones.
void erase_expired_records(std::map<OutcomeKey, RecordCopies>& records, int retention_count) {
  if (retention_count == 0) return;
  std::map<NodeId, std::vector<OutcomeKey>> older_keys;
  for (const auto& [key, copies] : records) {
    std::vector<OutcomeKey>& keys = older_keys[key.second];
    if (std::ssize(keys) >= retention_count) {
      const auto expired = records.find(keys[keys.size() - retention_count]);
      if (expired->second.wipe_ns > copies.first_report_ns) records.erase(expired);
    }
    keys.push_back(key);
  }
}

/// Returns the records that have been complete and have not expired, at the end of the run's selected window.
std::map<OutcomeKey, RecordCopies> find_record_copies(const CheckResult& earlier, const StoredRun& run,
                                                      std::span<const ArchiveReport> reports) {
  const FaultTimeline faults(run);
  const auto get_archive_bit = [&](NodeId archive) { return 1U << run.get_layout().get_role_index(archive); };
  const auto add_copy = [&](RecordCopies& copies, NodeId archive, TimeNs wipe_ns) {
    if (wipe_ns == kNever) copies.archive_mask |= get_archive_bit(archive);
    copies.has_wiped_copy |= wipe_ns != kNever;
    copies.wipe_ns = std::max(copies.wipe_ns, wipe_ns);
  };
  std::map<OutcomeKey, RecordCopies> records;
  if (earlier.carried) {
    for (const NodeId archive : get_role_nodes(run.get_layout(), NodeRole::kArchive)) {
      const TimeNs wipe_ns = find_wipe_time(faults, {.archive = archive, .time_ns = earlier.duration_ns});
      for (const CarriedEvidence::RecordLocation& location : earlier.carried->record_locations) {
        RecordCopies& copies = records[{location.trigger_cycle, location.sensor}];
        copies.was_complete = true;
        if ((location.archive_mask & get_archive_bit(archive)) != 0) add_copy(copies, archive, wipe_ns);
      }
    }
  }
  for (const ArchiveReport& report : reports) {
    if (report.row.stage != RecordStage::kComplete || report.row.trigger_cycle < run.get_plant().timing.first_cycle)
      continue;
    RecordCopies& copies = records[{report.row.trigger_cycle, report.row.sensor}];
    add_copy(copies, report.archive, find_wipe_time(faults, report));
    if (!copies.was_complete && copies.first_report_ns == 0) copies.first_report_ns = report.time_ns;
    copies.last_report_ns = report.time_ns;
  }
  erase_expired_records(records, run.get_plant().recorder.retention_count);
  return records;
}

std::vector<CarriedEvidence::RecordLocation> list_locations(const std::map<OutcomeKey, RecordCopies>& records) {
  std::vector<CarriedEvidence::RecordLocation> locations;
  for (const auto& [key, copies] : records) {
    if (copies.archive_mask != 0) locations.push_back({key.first, key.second, 0, copies.archive_mask});
  }
  keep_newest(locations, kMaxRecordLocationCount);
  return locations;
}

/// Adds the locations and the file checksums of `records` to current.carried.
void carry_record_locations(const CheckResult& earlier, const std::map<OutcomeKey, RecordCopies>& records,
                            const StoredRun& run, int job_count, CheckResult& current) {
  std::vector<RecordOutcome> verified = current.records;
  std::ranges::sort(verified, {}, get_outcome_key);
  std::vector<CarriedEvidence::FileChecksum> known;
  if (earlier.carried) known = earlier.carried->file_checksums;
  // The previous check read the files later than its rows, so it can have read one that a wipe had just replaced.
  std::erase_if(known, [&](const CarriedEvidence::FileChecksum& checksum) {
    const auto record = records.find({checksum.trigger_cycle, checksum.sensor});
    return record != records.end() && record->second.has_wiped_copy &&
           std::ranges::binary_search(verified, record->first, {}, get_outcome_key);
  });
  auto carried = std::make_shared<CarriedEvidence>(*current.carried);
  carried->record_locations = list_locations(records);
  carried->file_checksums = update_file_checksums(run, carried->record_locations, known, verified, job_count);
  current.carried = std::move(carried);
}

void add_wiped_records(CheckResult& total, const Layout& layout, const std::map<OutcomeKey, RecordCopies>& records) {
  for (const auto& [key, copies] : records) {
    RecordOutcome* const record = find_outcome(total, key);
    if (copies.archive_mask != 0) continue;
    if (record != nullptr ? record->stage != RecordStage::kComplete : !copies.was_complete) continue;
    add_lost_count(total, layout.get_unit(key.second), 1);
    if (record == nullptr) continue;
    *record = {.sensor = record->sensor,
               .trigger_cycle = record->trigger_cycle,
               .trigger_ns = record->trigger_ns,
               .end_ns = std::max(record->end_ns, copies.last_report_ns),
               .stage = RecordStage::kLost,
               .reason = "archives_wiped"};
  }
}

}  // namespace

TimeNs get_next_window_start_ns(const CheckResult& earlier, const PlantConfig& plant) {
  // The checker judges only the records whose first sample is in its window.
  const TimeNs pre_trigger_ns = plant.recorder.pre_trigger_ms * kMillisecond;
  TimeNs start_ns = earlier.duration_ns - std::max(kLeadInNs, pre_trigger_ns + kTriggerDelayNs);
  for (const RecordOutcome& record : earlier.records) {
    if (can_complete(record) && record.trigger_ns >= earlier.duration_ns - kMaxLeadInNs)
      start_ns = std::min(start_ns, record.trigger_ns - pre_trigger_ns);
  }
  // Every check takes its means over the same intervals.
  return std::max<TimeNs>(start_ns, 0) / kWidthIntervalNs * kWidthIntervalNs;
}

TimeNs get_first_row_time_ns(TimeNs window_start_ns) { return std::max<TimeNs>(window_start_ns - kRowMarginNs, 0); }

CheckResult extend_result(const CheckResult& earlier, StoredRun& run, TimeInterval window, int job_count,
                          std::span<const StabilityResult> stability_results) try {
  if (earlier.verdict == Verdict::kNoVerdict) return earlier;
  const auto check_until = [&](TimeNs end_ns) {
    run.select_window({window.start_ns, end_ns});
    return check_stored_run(run, job_count, window.start_ns > 0 ? earlier.carried.get() : nullptr, stability_results);
  };
  CheckResult current = check_until(window.end_ns);
  const std::vector<ArchiveReport> reports = read_archive_outcomes(run, window);
  std::map<OutcomeKey, RecordCopies> records = find_record_copies(earlier, run, reports);
  if (current.carried) carry_record_locations(earlier, records, run, job_count, current);
  if (window.start_ns == 0) return current;
  // Only the records whose samples precede the window remain.
  for (const RecordOutcome& record : current.records) records.erase(get_outcome_key(record));
  const CheckResult lead_in = check_until(earlier.duration_ns);

  CheckResult total = earlier;
  merge_assessment(total, lead_in, current);
  for (std::size_t unit = 0; unit < total.units.size(); ++unit)
    merge_unit(total.units[unit], lead_in.units[unit], current.units[unit], earlier.duration_ns);
  merge_lists(total, current);
  add_late_outcomes(total, run.get_layout(), reports);
  add_wiped_records(total, run.get_layout(), records);
  trim_records(total.records);
  add_unjudged_records(total);
  total.carried = current.carried;
  total.plugin_stability_results = current.plugin_stability_results;
  std::ranges::copy(lead_in.plugin_stability_results, std::back_inserter(total.plugin_stability_results));
  total.is_stability_untested = current.is_stability_untested;
  total.digest = current.digest;
  total.duration_ns = current.duration_ns;
  if (!current.carried && earlier.carried)
    check_stored_copies(run, list_locations(records), earlier.carried->file_checksums, job_count, total);
  total.recovery = std::ranges::max_element(total.units, {}, &UnitAssessment::recovery)->recovery;
  total.recovery_message = current.recovery_message;
  return total;
} catch (const EvidenceError& error) {
  return make_failed_check_result(earlier, error.what());
}

CheckResult make_failed_check_result(const CheckResult& earlier, std::string error) {
  if (earlier.verdict == Verdict::kNoVerdict) return earlier;
  if (earlier.duration_ns > 0)
    error += fmt::format("; the verdict up to {:.0f} ms was {}", to_ms(earlier.duration_ns), get_name(earlier.verdict));
  for (const Promise promise : kPromises) {
    const std::vector<Violation>& violations = earlier.get_promise(promise).violations;
    const auto worst = std::ranges::max_element(violations, {}, &Violation::get_verdict);
    if (worst == violations.end()) continue;
    error += fmt::format("; {} was breached ({}) by {} at {:.0f} ms: {}", get_name(promise), worst->clause, worst->node,
                         to_ms(worst->start_ns), worst->message);
  }
  return make_no_verdict_result(std::move(error));
}

bool has_provisional_failure(const CheckResult& result) {
  return std::ranges::any_of(result.units, [&](const UnitAssessment& unit) {
    const std::vector<Violation>& violations = unit.get_promise(Promise::kVoltage).violations;
    const auto first = std::ranges::find(violations, true, &Violation::is_within_premise);
    return first != violations.end() && first->start_ns > result.duration_ns - kFailureWindowNs;
  });
}

CheckResult extend_stored_findings(StoredRun& run, std::string_view findings, int job_count,
                                   std::span<const StabilityResult> stability_results) {
  CheckResult earlier = decode_findings(findings);
  if (earlier.verdict == Verdict::kNoVerdict) return earlier;
  TimeInterval window{run.get_window().start_ns + kRowMarginNs, run.get_window().end_ns};
  // The retained history starts at a segment's edge, which depends on the wall clock. The intervals of means must not.
  window.start_ns +=
      std::max<TimeNs>(get_next_window_start_ns(earlier, run.get_scenario().plant) - window.start_ns, 0) %
      kWidthIntervalNs;
  if (std::ssize(earlier.units) != run.get_layout().unit_count || earlier.duration_ns <= window.start_ns ||
      earlier.duration_ns > window.end_ns) {
    throw EvidenceError("the stored findings, which end at {} ns, do not fit the retained history",
                        earlier.duration_ns);
  }
  return extend_result(earlier, run, window, job_count, stability_results);
}

}  // namespace peerex
