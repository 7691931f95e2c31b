#pragma once

#include <map>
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
  /// For people. Empty if the words of `name` say enough.
  std::string label;

  [[nodiscard]] bool has_limit() const { return maximum || minimum; }
  /// NaN meets no limit.
  [[nodiscard]] bool is_accepted() const { return (!maximum || value <= *maximum) && (!minimum || value >= *minimum); }
};

/// One run of a procedure.
struct ProcedureRun {
  /// The name of its directory.
  std::string name;
  /// The worst verdict of the promises that the procedure judges, and the promises that have it.
  Verdict verdict = Verdict::kPass;
  std::vector<std::string_view> promise_names;
  /// The verdict in the run's own report, which always judges the voltage promise.
  Verdict report_verdict = Verdict::kPass;
  /// The first trip, pole slip, overspeed, oscillation and limit, by clause.
  std::map<std::string, std::string> machine_findings;
};

enum class ProcedureVerdict : std::uint8_t {
  kPass,
  kFail,
  /// The plant has switched the function off, so nothing ran.
  kDisabled,
  /// The figures were measured, but none has a limit.
  kNoLimit,
};
constexpr auto get_enum_names(ProcedureVerdict) { return make_names("pass", "fail", "disabled", "no_limit"); }

struct ProcedureResult {
  std::string name;
  std::string title;
  std::string description;
  std::vector<CommissioningFigure> figures;
  std::vector<Chart> charts;
  std::vector<ProcedureRun> runs;
  /// Why the procedure could not be completed on this unit; otherwise empty.
  std::string error;
  /// The key whose value `false` disables the function under test; otherwise empty.
  std::string disabling_key;

  [[nodiscard]] ProcedureVerdict get_verdict() const;
};

/// It needs grid.ride_through.
inline constexpr std::string_view kRideThroughProcedure = "ride_through";

[[nodiscard]] std::vector<std::string> list_procedure_names();

/// Runs one commissioning procedure. Each of its runs gets a directory in `runs_directory`.
[[nodiscard]] ProcedureResult run_procedure(std::string_view name, const Experiment& experiment,
                                            const std::filesystem::path& runs_directory);

}  // namespace peerex
