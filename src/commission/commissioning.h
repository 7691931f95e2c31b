#pragma once

#include <nlohmann/json.hpp>

#include "commission/procedures.h"

namespace peerex {

struct CommissioningOptions {
  std::filesystem::path output_directory;
  bool replace_existing = false;
  UnitId unit = 0;
  /// A subset of list_procedure_names(); empty selects all.
  std::vector<std::string> procedure_names;
  int job_count = 1;
};

struct CommissioningResult {
  std::string unit_name;
  std::vector<ProcedureResult> procedures;
  /// From make_run_origin().
  nlohmann::json origin;
  /// The one-unit plant that every procedure starts from.
  Scenario tested_scenario;

  [[nodiscard]] std::ptrdiff_t count_procedures(ProcedureVerdict verdict) const;
  /// Returns kNotExercised if every procedure is disabled or has no limit.
  [[nodiscard]] Verdict get_verdict() const;
};

/// Runs the procedures, and writes commission.json, commission.html and runs/ into the output directory.
/// Throws InputError, before it writes anything, if the plant has no operating point or the directory holds results.
[[nodiscard]] CommissioningResult commission_unit(const Scenario& scenario, const CommissioningOptions& options);

}  // namespace peerex
