#include "checker/evidence/carried_evidence.h"

#include <set>
#include <unordered_map>

#include "checker/evidence/disk_losses.h"
#include "checker/limits.h"
#include "checker/records/record_content.h"
#include "checker/records/record_triggers.h"

namespace peerex {
namespace {

/// Of each unit. Requests without an id that got no acknowledgement and no refusal.
constexpr int kMaxUnknownRequestCount = 1024;
constexpr std::size_t kMaxTriggerCount = 256;

const RequestAttempt* find_highest_acknowledgement(std::span<const RequestAttempt> attempts) {
  const RequestAttempt* highest = nullptr;
  for (const RequestAttempt& attempt : attempts) {
    if (attempt.is_acknowledged() && (highest == nullptr || attempt.reply.version > highest->reply.version))
      highest = &attempt;
  }
  return highest;
}

/// Returns the first attempt with each value and result of the newest request ids.
std::set<const RequestAttempt*> select_identified_attempts(std::span<const RequestAttempt> attempts) {
  std::unordered_map<std::uint64_t, std::size_t> id_indices;
  for (const RequestAttempt& attempt : attempts) {
    if (has_request_id(attempt.request.kind)) id_indices.try_emplace(attempt.request.request_key, id_indices.size());
  }
  std::set<std::tuple<std::uint64_t, ControlMode, std::uint64_t, SetpointResult, std::uint64_t>> results;
  std::set<const RequestAttempt*> selection;
  for (const RequestAttempt& attempt : attempts) {
    const ClientRequest& request = attempt.request;
    if (has_request_id(request.kind) &&
        id_indices.size() - id_indices[request.request_key] <= kRememberedRequestCount &&
        results
            .emplace(request.request_key, request.mode, std::bit_cast<std::uint64_t>(request.value_pu),
                     attempt.reply.result, attempt.reply.version)
            .second) {
      selection.insert(&attempt);
    }
  }
  return selection;
}

void carry_attempts(const UnitEvidence& evidence, CarriedEvidence& carried) {
  const std::vector<RequestAttempt>& attempts = evidence.station.attempts[evidence.unit];
  const TimeNs end_ns = evidence.station.window.end_ns;
  // A later check does not know the lost disks that excuse what they have erased, so it gets no earlier result.
  TimeNs start_ns = -kNever;
  for (const TimeInterval& loss : find_double_losses(evidence)) start_ns = std::min(loss.end_ns, end_ns);
  std::set<const RequestAttempt*> selection = select_identified_attempts(attempts);
  const RequestAttempt* const highest = find_highest_acknowledgement(attempts);
  const bool is_kept = highest != nullptr && !evidence.is_erased(highest->reply.version, {highest->sent_ns, end_ns});
  if (is_kept) selection.insert(highest);
  int unknown_count = 0;
  for (const RequestAttempt& attempt : std::views::reverse(attempts)) {
    if (&attempt == highest || unknown_count == kMaxUnknownRequestCount) break;
    if (attempt.reply.result == SetpointResult::kUnknown) unknown_count += selection.insert(&attempt).second ? 1 : 0;
  }
  // A paused gateway can answer these after any number of newer acknowledgements.
  for (const RequestAttempt& attempt : std::views::reverse(attempts) |
                                           std::views::filter(&RequestAttempt::is_in_flight) |
                                           std::views::take(kMaxUnknownRequestCount))
    selection.insert(&attempt);
  for (const RequestAttempt* attempt : selection) {
    const bool has_result = attempt->is_in_flight() || attempt->sent_ns >= start_ns || (is_kept && attempt == highest);
    carried.attempts.push_back({attempt->request,
                                has_result ? attempt->reply : ClientReply{.attempt_id = kWithheldReplyId},
                                attempt->sent_ns, has_result ? attempt->replied_ns : kNever, attempt->gateway});
  }
}

void carry_record_copies(const UnitEvidence& evidence, CarriedEvidence& carried) {
  const std::vector<ArchiveReport>& reports = evidence.station.archive_reports[evidence.unit];
  const auto is_kept_copy = [&](const ArchiveReport& report) {
    return report.row.stage == RecordStage::kComplete && find_wipe_time(evidence.station.faults, report) == kNever;
  };
  std::set<Cycle> trigger_cycles;
  std::map<std::pair<Cycle, NodeId>, std::set<NodeId>> archives;
  for (const ArchiveReport& report : reports) {
    trigger_cycles.insert(report.row.trigger_cycle);
    if (is_kept_copy(report)) archives[{report.row.trigger_cycle, report.row.sensor}].insert(report.archive);
  }
  while (trigger_cycles.size() > kMaxTriggerCount) trigger_cycles.erase(trigger_cycles.begin());
  // Of the records that lack a copy, the oldest are the first to be late. The carried ones would not show that
  // retention has expired them.
  if (evidence.station.plant.recorder.retention_count > 0) archives.clear();
  for (const auto& [record, holders] : archives) {
    if (std::ssize(holders) < evidence.station.layout.archive_count && trigger_cycles.size() < 2 * kMaxTriggerCount)
      trigger_cycles.insert(record.first);
  }
  std::ranges::copy_if(reports, std::back_inserter(carried.record_copies), [&](const ArchiveReport& report) {
    return trigger_cycles.contains(report.row.trigger_cycle) && is_kept_copy(report);
  });
}

void carry_record_checksums(const UnitEvidence& evidence, CarriedEvidence& carried) {
  const StationEvidence& station = evidence.station;
  std::map<NodeId, std::set<Cycle>> open_cycles;
  for (const auto& [trigger_cycle, knowledge] : read_triggers(evidence)) {
    if (trigger_cycle < station.plant.timing.first_cycle) continue;
    for (const NodeId sensor : evidence.get_nodes(NodeRole::kSensor)) open_cycles[sensor].insert(trigger_cycle);
  }
  if (station.carried != nullptr) {
    for (const CarriedEvidence::RecordChecksum& checksum : station.carried->record_checksums) {
      if (station.layout.get_unit(checksum.sensor) == evidence.unit)
        open_cycles[checksum.sensor].insert(checksum.trigger_cycle);
    }
  }
  for (const ArchiveReport& report : station.archive_reports[evidence.unit]) {
    // A sensor can upload a record again whose copy was wiped.
    if (is_final_outcome(report.row) && find_wipe_time(station.faults, report) == kNever)
      open_cycles[report.row.sensor].erase(report.row.trigger_cycle);
  }
  for (const auto& [sensor, cycles] : open_cycles) {
    // A full spool keeps its oldest records.
    std::size_t record_count = 0;
    for (const Cycle cycle : cycles) {
      if (record_count++ == kMaxTriggerCount) break;
      for (const WaveformChecksum& block : summarise_checksums(evidence, sensor, cycle))
        carried.record_checksums.push_back({.trigger_cycle = cycle, .sensor = sensor, .block = block});
    }
  }
}

}  // namespace

std::vector<WaveformChecksum> find_carried_checksums(const UnitEvidence& evidence, NodeId sensor, Cycle trigger_cycle) {
  std::vector<WaveformChecksum> blocks;
  if (evidence.station.carried == nullptr) return blocks;
  const auto& checksums = evidence.station.carried->record_checksums;
  const std::pair key(sensor, trigger_cycle);
  auto checksum = std::ranges::lower_bound(checksums, key, {}, &CarriedEvidence::RecordChecksum::get_key);
  for (; checksum != checksums.end() && checksum->get_key() == key; ++checksum) blocks.push_back(checksum->block);
  return blocks;
}

const VoltageState* find_carried_voltage_state(const UnitEvidence& evidence) {
  const CarriedEvidence* const carried = evidence.station.carried;
  if (carried == nullptr || evidence.unit >= carried->voltage_states.size()) return nullptr;
  const VoltageState& state = carried->voltage_states[evidence.unit];
  return state.envelope.has_started ? &state : nullptr;
}

void carry_unit_evidence(const UnitEvidence& evidence, CarriedEvidence& carried) {
  carry_attempts(evidence, carried);
  carry_record_copies(evidence, carried);
  carry_record_checksums(evidence, carried);
}

}  // namespace peerex
