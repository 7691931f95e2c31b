#include <fmt/core.h>
#include <unistd.h>

#include "cli/stored_run_options.h"
#include "core/file_lock.h"
#include "history/evidence_error.h"
#include "history/recovery.h"
#include "operator/plant/plant_directory.h"
#include "report/cascade_report.h"
#include "report/report.h"

namespace peerex {
namespace {

constexpr std::string_view kPartlyComparedNote =
    "An earlier version wrote report.json; only its digest and verdict were compared.\n";

class CheckCommand : public Subcommand {
 public:
  void add_options(std::vector<Option>& options) override {
    options.push_back(make_run_directory_option("DIR", run_directory_));
    options.push_back(make_jobs_option(job_count_));
  }

  int run_command() override { return check_run_directory(run_directory_, job_count_); }

 private:
  std::filesystem::path run_directory_;
  int job_count_ = 1;
};

const CommandRegistration<CheckCommand> kRegistration("check", "Check a stored run again, record files included");

}  // namespace

int check_run_directory(const std::filesystem::path& run_directory, int job_count) {
  const PlantDirectory plant(run_directory);
  // Only a killed plant is waited for: an `up` can follow a `down` at once, and move the run.
  if (plant.is_running() && (plant.is_running(kLockTimeout) || !has_unfinished_history(run_directory)))
    throw EvidenceError("the plant in {} is still running; {} stops it", run_directory.string(),
                        plant.format_command("down"));
  if (!plant.list_stations().empty() && !plant.read_state().has_finished)
    throw EvidenceError("the cascade in {} was killed or has failed, so it has no verdict", run_directory.string());
  if (is_cascade_directory(run_directory)) {
    const CascadeReport report = check_cascade(run_directory, job_count);
    if (refresh_cascade_reports(run_directory, report.format_reports(), report.get_verdict()))
      fmt::print(kPartlyComparedNote);
    fmt::print("{}", report.format_summary(isatty(STDOUT_FILENO) != 0));
    return get_exit_status(report.get_verdict());
  }
  require_run_directory(run_directory);
  const auto [result, wall_s, is_report_partly_compared, report_text] = check_run_again(run_directory, job_count);
  if (is_report_partly_compared) fmt::print(kPartlyComparedNote);
  fmt::print("{}", format_summary(run_directory, result, wall_s, isatty(STDOUT_FILENO) != 0));
  return get_exit_status(result.verdict);
}

}  // namespace peerex
