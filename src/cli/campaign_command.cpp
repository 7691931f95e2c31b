#include "campaign/campaign_report.h"
#include "cli/progress_bar.h"
#include "cli/shared_options.h"
#include "core/error.h"
#include "plugin/library.h"

namespace peerex {
namespace {

class CampaignCommand : public Subcommand {
 public:
  void add_options(std::vector<Option>& options) override {
    options.push_back({"--runs", &options_.run_count, "Number of random schedules", true, Range{1, 1e9}});
    options.push_back({"--output", &options_.output_directory, "Directory for the report and the failures", true});
    options.push_back({"--force", &options_.replace_existing, "Replace the campaign that the directory holds"});
    options.push_back({"--seed", &seed_, "Selects the schedules"});
    options.push_back(make_set_option(options_.overrides));
    options.push_back(make_jobs_option(options_.job_count));
    options.push_back({"--first-run", &options_.first_run_index,
                       "Index of the first schedule, to repeat a run or to divide a campaign between machines", false,
                       Range{0, 1e9}});
    options.push_back({"--max-failures", &options_.max_failures_per_cause,
                       "Failures of one cause that are shrunk; further ones are counted", false, Range{1, 10'000}});
    options.push_back({"--timeout-s", &options_.timeout_s, "A run that makes no progress for this long has hung", false,
                       Range{2, 1e6}});
  }

  int run_command() override {
    options_.seed = parse_scenario("plant.unit_count = 1", std::array{"seed=" + seed_}).seed;
    load_plugins(parse_scenario("", options_.overrides).plant);
    std::optional<ProgressBar> progress;
    options_.on_progress = [&](CampaignPhase phase, int completed_count, int total_count) {
      if (completed_count == 0)
        progress.emplace(total_count, phase == CampaignPhase::kRunning ? "runs" : "failures shrunk");
      progress->set_progress(completed_count);
    };
    const CampaignResult result = run_campaign(options_);
    progress.reset();
    fmt::print("{}", format_campaign_summary(options_, result));
    return result.has_passed() ? 0 : 1;
  }

 private:
  CampaignOptions options_;
  std::string seed_ = "1";
};

const CommandRegistration<CampaignCommand> kRegistration(
    "campaign", "Run seeded random fault schedules and shrink each failure to a scenario file");

}  // namespace
}  // namespace peerex
