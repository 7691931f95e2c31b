#include "cli/batch_options.h"
#include "cli/shared_options.h"
#include "sweep/sweep.h"

namespace peerex {
namespace {

class SweepCommand : public Subcommand {
 public:
  void add_options(std::vector<Option>& options) override {
    scenario_.add_options(options);
    options.push_back({"--vary", &variations_,
                       "KEY=V1,V2,... or KEY=FIRST:LAST:STEP, with a key of --set such as event.2.at_ms; repeatable"});
    options.push_back({"--bisect", &bisection_, "KEY=LOW:HIGH: finds where the verdict changes, to 1% of the range"});
    options.push_back({"--keep-all", &keeps_all_, "Also write the scenario files of the points that pass"});
    options.push_back(make_allow_plugins_option());
    batch_.add_options(options);
  }

  int run_command() override {
    const SweepPlan plan = make_sweep_plan(scenario_.path, scenario_.list_overrides(), variations_, bisection_);
    return batch_.report_batch(run_sweep({batch_.get_batch_options(), plan, keeps_all_}));
  }

 private:
  ScenarioOptions scenario_;
  BatchArguments batch_;
  std::vector<std::string> variations_;
  std::string bisection_;
  bool keeps_all_ = false;
};

const CommandRegistration<SweepCommand> kRegistration(
    "sweep", "Run a scenario for many values of its keys, or find the value at which it fails");

}  // namespace
}  // namespace peerex
