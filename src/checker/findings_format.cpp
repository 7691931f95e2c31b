#include "checker/findings_format.h"

#include <mutex>
#include <nlohmann/json.hpp>
#include <set>

#include "checker/evidence/carried_evidence.h"
#include "checker/metric_table.h"
#include "history/evidence_error.h"

namespace peerex {

namespace {

constexpr int kFindingsFormatVersion = 1;

static_assert(sizeof(CarriedEvidence::ActiveAlarm) == 24 && sizeof(CarriedEvidence::Attempt) == 80 &&
                  sizeof(CarriedEvidence::LastFiring) == 80 && sizeof(ArchiveReport) == 48 &&
                  sizeof(CarriedEvidence::RecordLocation) == 16 && sizeof(CarriedEvidence::RecordChecksum) == 32 &&
                  sizeof(VoltageState) == 568 && sizeof(CarriedEvidence::FileChecksum) == 16 &&
                  sizeof(TraceState) == 128 && sizeof(TraceInterval) == 32 && sizeof(JointEnvelopeState) == 88 &&
                  sizeof(CarriedEvidence::MissCount) == 24 && sizeof(CarriedEvidence::AwaitedRecord) == 24 &&
                  sizeof(CarriedEvidence::TriggerReport) == 56 && sizeof(CarriedEvidence::RecordDelay) == 64,
              "kFindingsFormatVersion must change too");

/// Calls visit(name, elements) for each list.
void visit_lists(auto& carried, auto visit) {
  visit("alarms", carried.alarms);
  visit("attempts", carried.attempts);
  visit("firings", carried.firings);
  visit("record_copies", carried.record_copies);
  visit("voltage_states", carried.voltage_states);
  visit("record_checksums", carried.record_checksums);
  visit("record_locations", carried.record_locations);
  visit("file_checksums", carried.file_checksums);
  visit("trace_states", carried.trace_states);
  visit("trace_intervals", carried.trace_intervals);
  visit("miss_counts", carried.miss_counts);
  visit("joint_states", carried.joint_states);
  visit("awaited_records", carried.awaited_records);
  visit("trigger_reports", carried.trigger_reports);
  visit("record_delays", carried.record_delays);
}

}  // namespace

// Enumerations are stored as their values.
static_assert(static_cast<int>(Verdict::kNoVerdict) == 5, "kFindingsFormatVersion must change too");

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TimeInterval, start_ns, end_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Violation, start_ns, end_ns, node, unit, clause, message, breach_count,
                                   is_within_premise, is_safety_clause)

void to_json(nlohmann::json& array, const LimitedValue& judged) {
  array = {judged.quantity, judged.value, judged.limit};
}

void from_json(const nlohmann::json& array, LimitedValue& judged) {
  // A quantity's text must outlive every result.
  static std::mutex mutex;
  static std::set<std::string> quantities;
  const std::scoped_lock lock(mutex);
  judged = {*quantities.insert(array.at(0).get<std::string>()).first, array.at(1), array.at(2)};
}

// The findings of release 0.3.0 have no worst_value.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PromiseResult, verdict, check_count, violation_count,
                                                safety_violation_count, last_violation_ns, violations, worst_value)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Maximum, value, node, time_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Excursion, unit, start_ns, end_ns, max_error_pct, max_twin_deviation_pct, cause)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RejoinInterval, controller, start_ns, end_ns, is_restart)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RecordOutcome, sensor, trigger_cycle, trigger_ns, end_ns, stage, reason,
                                   sample_count, path, copy_count, copy_defects)

void to_json(nlohmann::json& object, const CheckMetrics& metrics) {
  for (const auto& [name, member] : kMaximumMetrics) object[name] = metrics.*member;
  for (const auto& [name, member] : kCountMetrics) object[name] = metrics.*member;
}

void from_json(const nlohmann::json& object, CheckMetrics& metrics) {
  for (const auto& [name, member] : kMaximumMetrics) metrics.*member = object.value(std::string(name), Maximum());
  for (const auto& [name, member] : kCountMetrics) metrics.*member = object.value(std::string(name), std::int64_t{0});
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UnitAssessment, verdict, promises, metrics, in_service_ns, beyond_premise, trip_ns,
                                   trip_mask)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CheckResult, verdict, promises, metrics, evidence_error, duration_ns, units,
                                   excursions, rejoins, records)

std::string encode_findings(const CheckResult& result) {
  nlohmann::json document = result;
  document["format_version"] = kFindingsFormatVersion;
  if (result.carried) {
    visit_lists(*result.carried, [&](const char* name, const auto& elements) {
      std::vector<std::uint8_t> bytes(elements.size() * sizeof(elements[0]));
      if (!bytes.empty()) std::memcpy(bytes.data(), elements.data(), bytes.size());
      document["carried"][name] = nlohmann::json::binary(std::move(bytes));
    });
  }
  std::string bytes;
  nlohmann::json::to_cbor(document, bytes);
  return bytes;
}

CheckResult decode_findings(std::string_view bytes) try {
  const auto document = nlohmann::json::from_cbor(bytes);
  if (document.at("format_version") != kFindingsFormatVersion) {
    throw EvidenceError("the stored findings have format_version {}; expected {}", document.at("format_version").dump(),
                        kFindingsFormatVersion);
  }
  CheckResult result = document;
  if (!document.contains("carried")) return result;
  CarriedEvidence carried;
  visit_lists(carried, [&]<typename Element>(const char* name, std::vector<Element>& elements) {
    // Earlier releases stored fewer lists.
    if (!document.at("carried").contains(name)) return;
    const auto& list = document.at("carried").at(name).get_binary();
    elements.resize(list.size() / sizeof(Element));
    if (!elements.empty()) std::memcpy(elements.data(), list.data(), std::span(elements).size_bytes());
  });
  result.carried = std::make_shared<CarriedEvidence>(std::move(carried));
  return result;
} catch (const nlohmann::json::exception& error) {
  throw EvidenceError("the stored findings are invalid: {}", error.what());
}

}  // namespace peerex
