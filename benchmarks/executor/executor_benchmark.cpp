// The executors' own cost, with the 724 nodes of the reference plant doing no work.
#include <benchmark/benchmark.h>

#include <thread>

#include "core/cpus.h"
#include "executor/inprocess/inprocess_executor.h"
#include "executor/process/process_executor.h"
#include "tests/executor/support/executor_fixture.h"

namespace peerex {
namespace {

constexpr int kUnitCount = 40;
constexpr int kWindowsPerCycle = 3;

struct NullSink final : StepSink {
  void handle_output(const StepRequest& /*request*/, const StepOutput& /*output*/, TimeNs /*cpu_time_ns*/) override {}
  void handle_failure(const StepRequest& /*request*/, ProcessChange /*change*/) override { std::abort(); }
};

std::unique_ptr<Node> create_empty_node(const BootContext& /*context*/) {
  return std::make_unique<FunctionNode>(
      [](auto&, auto, StepOutput& output) { std::ignore = output.frames.add_frame({.size = 228}); });
}

/// A request is about 1 KiB and a reply 256 bytes.
class EmptyPlant {
 public:
  explicit EmptyPlant(int worker_count) : windows_(worker_count) {
    WorkerAssignment& assignment = fixture_.assignment;
    assignment.worker_cpus.clear();
    for (int cpu = 0; cpu < worker_count; ++cpu) assignment.worker_cpus.push_back(cpu);
    const int node_count = fixture_.plant.layout.get_node_count();
    for (int node = 0; node < node_count; ++node) {
      assignment.node_workers[node] = node % worker_count;
      windows_[node % worker_count][node * kWindowsPerCycle / node_count].push_back(
          {.node = static_cast<NodeId>(node), .input = {.frames = frames_}});
    }
  }

  [[nodiscard]] std::unique_ptr<NodeExecutor> start_nodes(const ExecutorFactory& create_executor) const {
    auto executor = create_executor(fixture_.environment, fixture_.assignment);
    for (int node = 0; node < fixture_.plant.layout.get_node_count(); ++node) executor->start_node(node, 0);
    run_cycles(*executor, 1);
    return executor;
  }

  /// Pinned workers meet at a spin barrier after each window.
  void run_cycles(NodeExecutor& executor, int cycle_count) const {
    std::atomic<std::size_t> arrival_count = 0;
    const auto run_worker = [&](int worker_index) {
      pin_thread(worker_index);
      NullSink sink;
      for (int window = 0; window < cycle_count * kWindowsPerCycle; ++window) {
        executor.run_steps(worker_index, windows_[worker_index][window % kWindowsPerCycle], sink);
        ++arrival_count;
        while (arrival_count < (window + 1) * windows_.size()) std::this_thread::yield();
      }
    };
    std::vector<std::jthread> threads;
    while (threads.size() < windows_.size()) threads.emplace_back(run_worker, threads.size());
  }

 private:
  ExecutorFixture fixture_{create_empty_node, kUnitCount};
  std::array<std::byte, 110> payload_{};
  std::vector<ReceivedFrame> frames_{8, {payload_.data(), sizeof payload_}};
  std::vector<std::array<std::vector<StepRequest>, kWindowsPerCycle>> windows_;
};

int get_default_worker_count() { return std::max(1, static_cast<int>(std::thread::hardware_concurrency()) - 2); }

void measure_cycle(benchmark::State& state, const ExecutorFactory& create_executor, int worker_count) {
  constexpr int kCycleCount = 200;
  const EmptyPlant plant(worker_count);
  const auto executor = plant.start_nodes(create_executor);
  while (state.KeepRunningBatch(kCycleCount)) plant.run_cycles(*executor, kCycleCount);
}

void measure_start_up(benchmark::State& state) {
  auto previous_time = std::chrono::steady_clock::now();
  const auto end_phase = [&](const char* name) {
    const auto now = std::chrono::steady_clock::now();
    state.counters[name] = std::chrono::duration<double, std::milli>(now - std::exchange(previous_time, now)).count();
  };
  while (state.KeepRunning()) {
    const EmptyPlant plant(get_default_worker_count());
    end_phase("directories_ms");
    auto executor = plant.start_nodes(make_process_executor(Transport::kUdp));
    end_phase("first_cycle_ms");
    executor.reset();
    end_phase("teardown_ms");
  }
}

BENCHMARK_CAPTURE(measure_cycle, inprocess, make_inprocess_executor, 1)->UseRealTime();
BENCHMARK_CAPTURE(measure_cycle, udp, make_process_executor(Transport::kUdp), get_default_worker_count())
    ->UseRealTime();
BENCHMARK_CAPTURE(measure_cycle, shm, make_process_executor(Transport::kSharedMemory), get_default_worker_count())
    ->UseRealTime();
BENCHMARK(measure_start_up)->Iterations(1)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace peerex
