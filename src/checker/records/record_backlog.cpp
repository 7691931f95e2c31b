#include "checker/records/record_backlog.h"

#include <map>

#include "checker/evidence/disk_losses.h"

namespace peerex {

RecordBacklog count_stored_backlog(const UnitEvidence& evidence, NodeId archive, NodeId sensor, TimeInterval interval,
                                   TimeInterval excluded_triggers, TimeNs counted_from_ns) {
  RecordBacklog backlog;
  for (const auto& reports : evidence.station.archive_reports) {
    std::map<std::pair<NodeId, Cycle>, TimeNs> stored_records;
    const auto is_stored_copy = [&](const ArchiveReport& report) {
      return report.archive == archive && report.row.sample_count > 0;
    };
    for (const ArchiveReport& report : reports) {
      if (!is_stored_copy(report) || report.time_ns <= interval.start_ns || report.time_ns < counted_from_ns ||
          report.time_ns > interval.end_ns)
        continue;
      const TimeNs trigger_ns = evidence.get_cycle_start_ns(report.row.trigger_cycle);
      const bool is_excluded = trigger_ns >= excluded_triggers.start_ns && trigger_ns < excluded_triggers.end_ns;
      if (trigger_ns < interval.start_ns && !is_excluded)
        stored_records[{report.row.sensor, report.row.trigger_cycle}] = report.time_ns;
    }
    if (stored_records.empty()) continue;
    for (const ArchiveReport& report : reports) {
      if (is_stored_copy(report) && report.time_ns <= interval.start_ns &&
          find_wipe_time(evidence.station.faults, report) > interval.start_ns)
        stored_records.erase({report.row.sensor, report.row.trigger_cycle});
    }
    for (const auto& [record, time_ns] : stored_records) {
      backlog.duration_ns = std::max(backlog.duration_ns, time_ns - interval.start_ns);
      ++backlog.station_record_count;
      if (record.first == sensor) ++backlog.sensor_record_count;
    }
  }
  return backlog;
}

}  // namespace peerex
