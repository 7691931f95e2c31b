#include "checker/evidence/station_evidence.h"

#include "network/analysis/path_bounds.h"

#include <map>
#include <set>

namespace peerex {
namespace {

const CarriedEvidence& get_carried(const StationEvidence& station) {
  static const CarriedEvidence kEmpty;
  return station.carried != nullptr ? *station.carried : kEmpty;
}

std::vector<RequestAttempt> list_carried_attempts(const StationEvidence& station) {
  std::vector<RequestAttempt> attempts;
  for (const auto& [request, reply, sent_ns, replied_ns, gateway] : get_carried(station).attempts) {
    if (sent_ns >= station.window.start_ns) continue;
    if (request.unit >= station.layout.unit_count || gateway >= station.layout.get_node_count())
      throw EvidenceError("the carried request of {} ns has the invalid unit {} or gateway {}", sent_ns, request.unit,
                          gateway);
    attempts.push_back({request, "(deleted with the history)", gateway, sent_ns, replied_ns, reply});
  }
  return attempts;
}

void read_alarms(NodeId observer, StationEvidence& station) {
  const IntervalSet& crashed = station.faults.get_node(observer).crashed;
  const auto add_span = [&](Alarm alarm, NodeId subject, TimeNs start_ns, TimeNs cleared_ns) {
    const TimeInterval interval{start_ns, std::min(cleared_ns, crashed.find_next(start_ns).start_ns)};
    if (interval.end_ns >= station.window.end_ns)
      station.active_alarms.push_back({start_ns, observer, {.subject = subject, .alarm = alarm, .active = 1}});
    if (alarm == Alarm::kNodeDead) {
      station.death_alarms[subject].push_back({observer, interval});
    } else if (alarm == Alarm::kCapacityExceeded) {
      station.capacity_alarms[subject].add(interval);
    } else {
      station.holding_alarms[subject].add(interval);
    }
  };
  std::map<std::pair<Alarm, NodeId>, TimeNs> raise_times;
  const auto add_change = [&](TimeNs time_ns, const AlarmChange& change) {
    const bool is_capacity_alarm = change.alarm == Alarm::kCapacityExceeded && change.subject == observer;
    if (change.alarm != Alarm::kNodeDead && change.alarm != Alarm::kBridgeHolding && !is_capacity_alarm) return;
    if (change.subject >= station.layout.get_node_count()) {
      throw EvidenceError("the {} alarm of {} at {} ns has the invalid subject {}", get_name(change.alarm),
                          station.layout.get_node_name(observer), time_ns, change.subject);
    }
    if (const auto raised = raise_times.extract({change.alarm, change.subject})) {
      add_span(change.alarm, change.subject, raised.mapped(), time_ns);
    }
    if (change.active != 0) raise_times[{change.alarm, change.subject}] = time_ns;
  };
  for (const auto& alarm : get_carried(station).alarms) {
    if (alarm.observer == observer && alarm.start_ns < station.window.start_ns)
      add_change(alarm.start_ns, alarm.change);
  }
  visit_rows<AlarmChange>(station.history, observer, station.window, add_change);
  for (const auto& [key, start_ns] : raise_times) add_span(key.first, key.second, start_ns, kNever);
}

void read_archive_reports(StationEvidence& station) {
  const Layout& layout = station.layout;
  std::set<std::pair<Cycle, UnitId>> triggers;
  for (const NodeId archive : get_role_nodes(layout, NodeRole::kArchive)) {
    const auto add_report = [&](TimeNs time_ns, const RecordObservation& row) {
      const bool has_valid_sensor =
          layout.get_unit(row.sensor) == row.unit && layout.get_role(row.sensor) == NodeRole::kSensor;
      if (row.unit >= layout.unit_count || (row.stage != RecordStage::kTriggered && !has_valid_sensor)) {
        throw EvidenceError("the record row of {} at {} ns has the invalid unit {} or sensor {}",
                            layout.get_node_name(archive), time_ns, row.unit, row.sensor);
      }
      station.archive_reports[row.unit].push_back({archive, time_ns, row});
      triggers.emplace(row.trigger_cycle, row.unit);
    };
    for (const ArchiveReport& copy : get_carried(station).record_copies) {
      if (copy.archive == archive && copy.time_ns < station.window.start_ns) add_report(copy.time_ns, copy.row);
    }
    visit_rows<RecordObservation>(station.history, archive, station.window, add_report);
  }
  for (const auto& trigger : triggers) station.trigger_cycles.push_back(trigger.first);
}

}  // namespace

StationEvidence::StationEvidence(const StoredRun& stored_run, const CarriedEvidence* earlier_evidence)
    : run(stored_run),
      carried(earlier_evidence),
      plant(run.get_plant()),
      layout(run.get_layout()),
      history(run.get_history()),
      window(run.get_window()),
      cycle_ns(from_us(plant.timing.cycle_us)),
      faults(run),
      host_stalls(run),
      death_alarms(layout.get_node_count()),
      holding_alarms(layout.get_node_count()),
      capacity_alarms(layout.get_node_count()),
      attempts(layout.unit_count),
      archive_reports(layout.unit_count) {
  for (int node = 0; node < layout.get_node_count(); ++node) read_alarms(node, *this);
  for (RequestAttempt& attempt : read_request_attempts(run, list_carried_attempts(*this))) {
    const UnitId unit = attempt.request.unit;
    attempts[unit].push_back(std::move(attempt));
  }
  read_archive_reports(*this);
}

const PathBounds& StationEvidence::get_path_bounds() const {
  std::call_once(path_bounds_flag_, [this] { path_bounds_ = std::make_shared<PathBounds>(plant); });
  return *path_bounds_;
}

}  // namespace peerex
