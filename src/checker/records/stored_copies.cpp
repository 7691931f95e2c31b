#include "checker/records/stored_copies.h"

#include "checker/promise_log.h"
#include "checker/records/record_retention.h"
#include "core/parallel_tasks.h"
#include "history/unavailable_files.h"

namespace peerex {
namespace {

using FileChecksum = CarriedEvidence::FileChecksum;
using RecordLocation = CarriedEvidence::RecordLocation;

constexpr std::array kExtensions{".cfg", ".dat"};
constexpr std::size_t kReadBytes = std::size_t{256} << 10;

enum class CopyState : std::uint8_t { kIntact, kMissing, kAltered };

struct StoredCopy {
  /// Both are relative to the run directory, and the path has no extension.
  std::string data_directory;
  std::string path;
  CopyState state = CopyState::kIntact;
};

std::vector<StoredCopy> list_copies(const Layout& layout, const RecordLocation& location) {
  std::vector<StoredCopy> copies;
  for (const NodeId archive : get_role_nodes(layout, NodeRole::kArchive)) {
    if ((location.archive_mask >> layout.get_role_index(archive) & 1U) == 0) continue;
    const std::string directory = "nodes/" + layout.get_node_name(archive);
    copies.push_back({directory, directory + "/" + get_record_path(layout, location.sensor, location.trigger_cycle)});
  }
  return copies;
}

/// Returns nullopt if a file is missing or cannot be read.
std::optional<std::uint32_t> compute_files_crc32c(const StoredRun& run, const std::string& base_path) {
  thread_local std::vector<std::byte> buffer(kReadBytes);
  std::uint32_t crc32c = 0;
  for (const char* const extension : kExtensions) {
    const std::optional<RunFile> file = run.open_node_file(base_path + extension);
    if (!file) return std::nullopt;
    for (std::uint64_t offset = 0; offset < file->get_size(); offset += kReadBytes) {
      const std::optional<ByteView> bytes =
          file->read_range(offset, std::span(buffer).first(std::min(kReadBytes, file->get_size() - offset)));
      if (!bytes) return std::nullopt;
      crc32c = compute_crc32c(*bytes, crc32c);
    }
  }
  return crc32c;
}

/// Returns the element of the record at `location`, or nullptr.
auto* find_record(auto& records, const RecordLocation& location) {
  const auto get_key = [](const auto& record) { return std::pair(record.trigger_cycle, record.sensor); };
  const auto found = std::ranges::lower_bound(records, get_key(location), {}, get_key);
  return found != records.end() && get_key(*found) == get_key(location) ? &*found : nullptr;
}

CopyState read_copy_state(const StoredRun& run, const std::string& base_path, const FileChecksum* checksum) {
  const auto has_file = [&](const char* extension) { return run.open_node_file(base_path + extension).has_value(); };
  if (!std::ranges::all_of(kExtensions, has_file)) return CopyState::kMissing;
  return checksum == nullptr || compute_files_crc32c(run, base_path) == checksum->crc32c ? CopyState::kIntact
                                                                                         : CopyState::kAltered;
}

void raise_verdict(Assessment& assessment, Verdict verdict) {
  PromiseResult& result = assessment.get_promise(Promise::kRecords);
  result.verdict = std::max(result.verdict, verdict);
  assessment.verdict = std::max(assessment.verdict, verdict);
}

void add_violation(const Violation& violation, CheckResult& total) {
  const auto is_of_series = [&](const Violation& other) {
    return other.node == violation.node && other.clause == violation.clause;
  };
  for (Assessment* const assessment : std::array<Assessment*, 2>{&total, &total.units.at(violation.unit)}) {
    PromiseResult& result = assessment->get_promise(Promise::kRecords);
    ++result.violation_count;
    ++result.safety_violation_count;
    result.check_count = std::max(result.check_count, result.violation_count);
    result.last_violation_ns = violation.end_ns;
    raise_verdict(*assessment, Verdict::kFail);
    if (std::ranges::count_if(result.violations, is_of_series) < PromiseLog::kMaxViolationsPerClause)
      result.violations.push_back(violation);
  }
}

void add_unchecked_records(UnitId unit, int record_count, CheckResult& total) {
  const std::string message = fmt::format(
      "the files of {} earlier record{} are only on a host that has failed, or were removed after the run, and are not "
      "checked",
      record_count, record_count == 1 ? "" : "s");
  for (Assessment* const assessment : std::array<Assessment*, 2>{&total, &total.units.at(unit)}) {
    std::vector<OpenQuestion>& questions = assessment->get_promise(Promise::kRecords).open_questions;
    if (std::ranges::count(questions, get_unit_name(unit), &OpenQuestion::node) == 0)
      questions.push_back({get_unit_name(unit), message});
    raise_verdict(*assessment, Verdict::kUndecided);
  }
}

bool is_reported(const std::string& defect_prefix, const UnitAssessment& unit) {
  return std::ranges::any_of(unit.get_promise(Promise::kRecords).violations,
                             [&](const Violation& violation) { return violation.message.starts_with(defect_prefix); });
}

}  // namespace

std::vector<FileChecksum> update_file_checksums(const StoredRun& run, std::span<const RecordLocation> locations,
                                                std::span<const FileChecksum> known,
                                                std::span<const RecordOutcome> verified, int job_count) {
  std::vector<std::optional<std::uint32_t>> crcs(locations.size());
  run_parallel_tasks(locations.size(), job_count, [&](std::size_t index) {
    const RecordLocation& location = locations[index];
    if (const FileChecksum* const checksum = find_record(known, location)) {
      crcs[index] = checksum->crc32c;
      return;
    }
    const RecordOutcome* const outcome = find_record(verified, location);
    for (const StoredCopy& copy : list_copies(run.get_layout(), location)) {
      if (!crcs[index] && (outcome == nullptr || outcome->path == copy.path + ".cfg"))
        crcs[index] = compute_files_crc32c(run, copy.path);
    }
  });
  std::vector<FileChecksum> checksums;
  for (std::size_t index = 0; index < locations.size(); ++index) {
    if (const std::optional<std::uint32_t> crc32c = crcs[index])
      checksums.push_back({locations[index].trigger_cycle, locations[index].sensor, 0, *crc32c});
  }
  return checksums;
}

void check_stored_copies(const StoredRun& run, std::span<const RecordLocation> locations,
                         std::span<const FileChecksum> checksums, int job_count, CheckResult& total) {
  const Layout& layout = run.get_layout();
  std::vector<std::vector<StoredCopy>> copies(locations.size());
  run_parallel_tasks(locations.size(), job_count, [&](std::size_t index) {
    copies[index] = list_copies(layout, locations[index]);
    for (StoredCopy& copy : copies[index])
      copy.state = read_copy_state(run, copy.path, find_record(checksums, locations[index]));
  });

  RetentionEvidence retention(run);
  std::map<UnitId, int> unchecked_counts;
  for (std::size_t index = 0; index < locations.size(); ++index) {
    const NodeId sensor = locations[index].sensor;
    const UnitId unit = layout.get_unit(sensor);
    RecordOutcome checked;
    bool has_unavailable_copy = false;
    for (const auto& [directory, path, state] : copies[index]) {
      if (run.open_node_file(get_unavailable_notice_path(directory))) {
        has_unavailable_copy = true;
      } else if (state == CopyState::kIntact) {
        if (++checked.copy_count == 1) checked.path = path + ".cfg";
      } else if (state == CopyState::kMissing && run.has_later_changes(directory)) {
        has_unavailable_copy |= !retention.has_expired(path);
      } else {
        const std::string prefix = path + " was reported complete, but ";
        checked.copy_defects.push_back(prefix + (state == CopyState::kMissing
                                                     ? "its .cfg or .dat file is missing"
                                                     : "its files differ from those that an earlier check verified"));
        if (is_reported(prefix, total.units.at(unit))) continue;
        add_violation({.start_ns = total.duration_ns,
                       .end_ns = total.duration_ns,
                       .node = layout.get_node_name(sensor),
                       .unit = unit,
                       .clause = std::string(kRecordFileClause),
                       .message = checked.copy_defects.back(),
                       .breach_count = 1,
                       .is_safety_clause = true},
                      total);
      }
    }
    if (has_unavailable_copy && checked.copy_count == 0) ++unchecked_counts[unit];
    if (RecordOutcome* const outcome = find_record(total.records, locations[index])) {
      outcome->path = std::move(checked.path);
      outcome->copy_count = checked.copy_count;
      outcome->copy_defects = std::move(checked.copy_defects);
    }
  }
  for (const auto& [unit, record_count] : unchecked_counts) add_unchecked_records(unit, record_count, total);
}

}  // namespace peerex
