#include "campaign/restoration.h"

#include <fmt/core.h>
#include <sys/mman.h>

#include "batch/isolated_tasks.h"
#include "core/error.h"
#include "core/random.h"
#include "simulator/runner/memory_run.h"

namespace peerex {
namespace {

constexpr int kSaveTimeoutS = 600;

/// Throws StateError if the child process fails.
std::string save_in_child_process(const Scenario& scenario, RunOptions options, TimeNs time_ns, TaskChannel& channel) {
  const FileDescriptor file(check_system_call(memfd_create("saved run", MFD_CLOEXEC), "memfd_create"));
  IsolatedTasks tasks{.timeout_s = kSaveTimeoutS, .on_poll = [&] { channel.send_heartbeat(); }};
  tasks.run_task = [&](int, TaskContext& context) {
    options.simulation.on_cycle = [&](SimulationControl&) { context.channel.send_heartbeat(); };
    write_at(file, 0, save_memory_run(scenario, options, time_ns));
    return std::string();
  };
  tasks.on_result = [](int, const TaskResult& result) {
    // Nothing has been tested, so this task counts as interrupted too.
    propagate_interruption(result);
    if (result.status != TaskStatus::kCompleted) throw StateError(result.text);
  };
  run_isolated_tasks(tasks);
  return read_file(fmt::format("/proc/self/fd/{}", file.get()));
}

}  // namespace

std::optional<RunDefect> test_restoration(const Scenario& scenario, const RunOptions& options,
                                          const CheckResult& uninterrupted, TaskChannel& channel) {
  const TimeNs time_ns = Random(derive_seed(scenario.seed, "checkpoint")).draw_integer(0, scenario.duration_ns - 1);
  const auto make_defect = [&](std::string_view cause) {
    return RunDefect{kRestorationCause, fmt::format("with a checkpoint at {:.6f} ms, {}", to_ms(time_ns), cause),
                     kNoUnit, time_ns};
  };
  try {
    const std::string saved_run = save_in_child_process(scenario, options, time_ns, channel);
    const MemoryRun run(scenario, options, std::as_bytes(std::span(saved_run)));
    const CheckResult& restored = run.get_result();
    if (restored.digest == uninterrupted.digest && restored.verdict == uninterrupted.verdict) return std::nullopt;
    return make_defect(fmt::format("the digest and verdict are {} and {}, instead of {} and {}", restored.digest,
                                   get_name(restored.verdict), uninterrupted.digest, get_name(uninterrupted.verdict)));
  } catch (const StateError& error) {
    return make_defect(error.what());
  }
}

}  // namespace peerex
