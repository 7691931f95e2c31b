#include "campaign/restoration.h"

#include <gtest/gtest.h>

#include "batch/isolated_tasks.h"
#include "campaign/campaign.h"
#include "core/temporary_directory.h"
#include "nodes/factory/factory.h"

namespace peerex {
namespace {

/// Reports its age in the observation of each step, and does not save it.
class ControllerWithUnsavedField final : public Node {
 public:
  explicit ControllerWithUnsavedField(const BootContext& context) : node_(create_node(context)) {}

  void step(const StepInput& input, std::span<const StorageCompletion> completions, StepOutput& output) override {
    node_->step(input, completions, output);
    output.controller->padding[0] = ++step_count_ > 1 ? 1 : 0;
  }
  void save_state(StateWriter& archive) const override { node_->save_state(archive); }
  void load_state(StateReader& archive) override { node_->load_state(archive); }

 private:
  std::unique_ptr<Node> node_;
  int step_count_ = 0;
};

TEST(Restoration, CampaignRestoresOneRunOfEachInterval) {
  const TemporaryDirectory directory;
  const CampaignResult result = CampaignResult::parse_json(
      run_campaign({.batch = {.output_directory = directory.get_path(), .job_count = 2},
                    .definition = {.run_count = 6, .seed = 5, .overrides = {"plant.unit_count=1"}},
                    .restore_interval = 3})
          .results);
  EXPECT_EQ(result.get_count("totals", "runs_restored"), 2);
  EXPECT_TRUE(result.has_passed());
}

TEST(Restoration, UnsavedFieldIsADefect) {
  const CampaignSchedule schedule{.scenario = parse_scenario("plant.unit_count = 1\nduration_ms = 200"),
                                  .tests_restoration = true};
  const NodeFactory create_broken_node = [](const BootContext& context) -> std::unique_ptr<Node> {
    if (context.node != 0) return create_node(context);
    return std::make_unique<ControllerWithUnsavedField>(context);
  };
  RunOutcome outcome;
  run_isolated_tasks(
      {.timeout_s = 600,
       .run_task = [&](int,
                       TaskContext& context) { return run_schedule(schedule, create_broken_node, context.channel); },
       .on_result = [&](int, const TaskResult& result) { outcome = decode_outcome(result); }});
  ASSERT_EQ(outcome.defects.size(), 1);
  EXPECT_EQ(outcome.defects.front().cause, kRestorationCause);
}

}  // namespace
}  // namespace peerex
