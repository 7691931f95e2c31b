#pragma once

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

  [[nodiscard]] bool is_accepted() const;
};

/// Runs the procedures, and writes commission.json, commission.html and runs/ into the output directory.
/// Throws InputError, before it writes anything, if the plant has no operating point or the directory holds results.
[[nodiscard]] CommissioningResult commission_unit(const Scenario& scenario, const CommissioningOptions& options);

[[nodiscard]] std::string format_commissioning_summary(const CommissioningResult& result);

}  // namespace peerex
