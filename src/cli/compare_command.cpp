#include "cli/stored_run_options.h"
#include "report/comparison.h"

namespace peerex {
namespace {

class CompareCommand : public Subcommand {
 public:
  void add_options(std::vector<Option>& options) override {
    options.push_back(make_run_directory_option("DIR1", first_directory_));
    options.push_back(make_run_directory_option("DIR2", second_directory_));
    options.push_back({"--exit-code", &uses_exit_code_, "Exit with status 1 if the histories differ"});
    options.push_back(make_jobs_option(job_count_));
  }

  int run_command() override {
    require_run_directory(first_directory_);
    require_run_directory(second_directory_);
    const StoredRun first(first_directory_);
    const StoredRun second(second_directory_);
    fmt::print("{}", format_comparison(first, second, compare_runs(first, second, job_count_)));
    return uses_exit_code_ && first.get_digest() != second.get_digest() ? 1 : 0;
  }

 private:
  std::filesystem::path first_directory_;
  std::filesystem::path second_directory_;
  bool uses_exit_code_ = false;
  int job_count_ = 1;
};

const CommandRegistration<CompareCommand> kRegistration(
    "compare", "Show where two runs first differ, and their largest differences in voltage and command");

}  // namespace
}  // namespace peerex
