// Times every controller step of a scenario in lockstep, and separates the step's own cost from interrupts.
// Runs are deterministic, so each step does the same work in every run, whereas an interrupt hits other steps each
// time. The median of a step's times over several runs keeps its cache misses and page faults, and drops interrupts.
// Usage: step_time_benchmark SCENARIO [KEY=VALUE...]
#include <chrono>

#include "core/cpus.h"
#include "core/error.h"
#include "core/shared_memory.h"
#include "core/temporary_directory.h"
#include "nodes/factory/factory.h"
#include "simulator/runner/runner.h"

namespace peerex {
namespace {

constexpr std::size_t kRunCount = 3;
/// A burst such as the discovery storm shows in the worst window of this many cycles.
constexpr std::size_t kWindowCycleCount = 100;

/// One step's duration in each run, in ns; 0 if the step did not run.
using StepTimes = std::array<std::uint32_t, kRunCount>;

class TimedNode final : public Node {
 public:
  /// `times` is indexed by cycle.
  TimedNode(const BootContext& context, std::span<StepTimes> times, std::size_t run_index)
      : node_(create_node(context)),
        times_(times),
        first_cycle_(context.plant.timing.first_cycle),
        run_index_(run_index) {}

  void step(const StepInput& input, std::span<const StorageCompletion> completions, StepOutput& output) override {
    const auto start = std::chrono::steady_clock::now();
    node_->step(input, completions, output);
    const std::chrono::nanoseconds duration = std::chrono::steady_clock::now() - start;
    const auto index = static_cast<std::size_t>(input.cycle - first_cycle_);
    if (index < times_.size()) times_[index][run_index_] = duration.count();
  }

 private:
  std::unique_ptr<Node> node_;
  std::span<StepTimes> times_;
  Cycle first_cycle_;
  std::size_t run_index_;
};

void print_quantiles(std::string_view label, const DurationHistogram& times) {
  fmt::print("{}: {} steps, p50 {:.1f}, p99 {:.1f}, p99.9 {:.1f} us\n", label, times.get_count(),
             to_us(times.get_quantile(0.5)), to_us(times.get_quantile(0.99)), to_us(times.get_quantile(0.999)));
}

void print_results(std::span<const StepTimes> times, std::size_t cycle_count) {
  DurationHistogram raw_times;
  DurationHistogram median_times;
  std::vector<DurationHistogram> windows(cycle_count / kWindowCycleCount + 1);
  for (std::size_t index = 0; index < times.size(); ++index) {
    StepTimes step_times = times[index];
    std::ranges::sort(step_times);
    if (step_times.front() == 0) continue;
    for (const std::uint32_t time_ns : step_times) raw_times.add(time_ns);
    median_times.add(step_times[kRunCount / 2]);
    windows[index % cycle_count / kWindowCycleCount].add(step_times[kRunCount / 2]);
  }
  print_quantiles("with interrupts", raw_times);
  print_quantiles("median of each step", median_times);
  const auto worst =
      std::ranges::max_element(windows, {}, [](const auto& window) { return window.get_quantile(0.999); });
  print_quantiles(fmt::format("worst window, from cycle {}", (worst - windows.begin()) * kWindowCycleCount), *worst);
}

void measure_steps(const Scenario& scenario) {
  const Layout& layout = scenario.plant.layout;
  const std::size_t cycle_count = scenario.duration_ns / from_us(scenario.plant.timing.cycle_us);
  const std::size_t step_count = cycle_count * layout.unit_count * layout.controllers_per_unit;
  const SharedMemory memory(step_count * sizeof(StepTimes));
  const std::span times(memory.get_pointer<StepTimes>(), step_count);
  for (std::size_t run_index = 0; run_index < kRunCount; ++run_index) {
    const TemporaryDirectory directory;
    RunOptions options{.output_directory = directory.get_path(),
                       .runtime = Runtime::kLockstep,
                       .job_count = static_cast<int>(get_allowed_cpus().size())};
    options.create_node = [&](const BootContext& context) -> std::unique_ptr<Node> {
      if (layout.get_role(context.node) != NodeRole::kController) return create_node(context);
      const int index =
          layout.get_unit(context.node) * layout.controllers_per_unit + layout.get_role_index(context.node);
      return std::make_unique<TimedNode>(context, times.subspan(index * cycle_count, cycle_count), run_index);
    };
    if (run_scenario(scenario, options).verdict != Verdict::kPass) throw std::runtime_error("the verdict is not pass");
  }
  print_results(times, cycle_count);
}

}  // namespace
}  // namespace peerex

int main(int argument_count, char** arguments) try {
  if (argument_count < 2) throw std::runtime_error("usage: step_time_benchmark SCENARIO [KEY=VALUE...]");
  peerex::measure_steps(
      peerex::load_scenario(arguments[1], std::vector<std::string>(arguments + 2, arguments + argument_count)));
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return EXIT_FAILURE;
}
