#include <fmt/core.h>

#include "campaign/campaign.h"
#include "cli/batch_options.h"
#include "contingency/contingency.h"
#include "core/diagnostic.h"
#include "sweep/sweep.h"

namespace peerex {
namespace {

class MergeCommand : public Subcommand {
 public:
  void add_options(std::vector<Option>& options) override {
    options.push_back({"DIR", &directories_, "The output directories of the shards", true});
    options.push_back({"--output", &options_.output_directory, "Directory for the merged report", true});
    options.push_back({"--force", &options_.replace_existing, "Replace the results that the directory holds"});
  }

  int run_command() override {
    const ShardMerge merge({directories_.begin(), directories_.end()}, options_.output_directory);
    const auto kind_index = static_cast<std::size_t>(merge.get_shards().front().document.kind);
    const BatchDocument document =
        std::array{merge_campaign, merge_sweep, merge_contingency}[kind_index](merge, options_);
    const int status = print_batch_summary(document, options_.output_directory);
    for (const std::string& gap : merge.get_gaps()) print_diagnostic("peerex: {}\n", gap);
    return status;
  }

 private:
  std::vector<std::string> directories_;
  BatchOptions options_;
};

const CommandRegistration<MergeCommand> kRegistration(
    "merge", "Join the shards of a campaign, a sweep or a contingency study in one report");

}  // namespace
}  // namespace peerex
