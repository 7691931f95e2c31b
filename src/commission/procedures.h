#pragma once

#include <optional>

#include "commission/experiment.h"
#include "report/page.h"

namespace peerex {

/// A measured value and, if it has any, its acceptance limits.
struct CommissioningFigure {
  /// Ends with the unit: "rise_time_s".
  std::string name;
  double value = 0;
  std::optional<double> maximum;
  std::optional<double> minimum;

  /// NaN meets no limit.
  [[nodiscard]] bool is_accepted() const { return (!maximum || value <= *maximum) && (!minimum || value >= *minimum); }
};

struct ProcedureResult {
  std::string name;
  std::string description;
  std::vector<CommissioningFigure> figures;
  std::vector<Chart> charts;
  /// The name of each run's directory, and the verdict on its promises.
  std::vector<std::pair<std::string, Verdict>> runs;
  /// Why the procedure could not be completed on this unit; otherwise empty.
  std::string error;

  [[nodiscard]] bool is_accepted() const;
};

[[nodiscard]] std::vector<std::string> list_procedure_names();

/// Runs one commissioning procedure. Each of its runs gets a directory in `runs_directory`.
[[nodiscard]] ProcedureResult run_procedure(std::string_view name, const Experiment& experiment,
                                            const std::filesystem::path& runs_directory);

}  // namespace peerex
