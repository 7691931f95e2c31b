// Saves a scenario at several instants of one run, and restores each checkpoint. Prints one row for each.
//
//   checkpoint_benchmark scenarios/mission.toml lockstep|inprocess JOB_COUNT TIME_MS...
#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <climits>
#include <ranges>

#include "checkpoint/checkpoint_directory.h"
#include "core/shared_value.h"
#include "simulator/engine/interruption.h"
#include "tests/support/interrupted_run.h"

namespace peerex {
namespace {

using Clock = std::chrono::steady_clock;

double get_elapsed_ms(Clock::time_point start_time) { return to_ms((Clock::now() - start_time).count()); }
double to_mb(std::uint64_t byte_count) { return static_cast<double>(byte_count) / 1e6; }

/// Returns the sizes of the sections, summed by the kind of node.
std::string describe_sizes(const Checkpoint& checkpoint, const Layout& layout) {
  std::map<std::string, std::uint64_t> sizes;
  for (const char* name : {"simulation", "network", "physics"}) sizes[name] = checkpoint.get_section(name).size();
  for (int node = 0; node < layout.get_node_count(); ++node)
    sizes[std::string(get_name(layout.get_role(node)))] +=
        checkpoint.get_section("node/" + layout.get_node_name(node)).size();
  std::string text;
  for (const auto& [name, size] : sizes) text += fmt::format(" {} {:.1f}", name, to_mb(size));
  return text;
}

void save_checkpoints(const Scenario& scenario, RunOptions options, const std::set<TimeNs>& times_ns,
                      CheckpointDirectory& directory) {
  fmt::print("{:>8} {:>8} {:>9} {:>8} {:>12}  state_mb\n", "time_ms", "stop_ms", "write_ms", "file_mb", "contents_mb");
  options.simulation.on_start = [&](SimulationControl& control) {
    for (const TimeNs time_ns : times_ns) control.schedule_callback(time_ns);
  };
  options.simulation.on_cycle = [&](SimulationControl& control) {
    const TimeNs time_ns = control.get_time_ns();
    if (!times_ns.contains(time_ns)) return;
    const Clock::time_point start_time = Clock::now();
    Checkpoint checkpoint = control.save_checkpoint(directory.open_contents()).value();
    std::string sizes;
    std::uint64_t content_bytes = 0;
    directory.write_checkpoint(std::move(checkpoint), [&](Checkpoint& written) {
      sizes = describe_sizes(written, scenario.plant.layout);
      for (const auto& [id, size] : written.list_contents()) content_bytes += size;
    });
    const double stop_ms = get_elapsed_ms(start_time);
    // A run would continue here.
    directory.wait_for_write();
    fmt::print("{:8.0f} {:8.1f} {:9.0f} {:8.1f} {:12.1f} {}\n", to_ms(time_ns), stop_ms,
               get_elapsed_ms(start_time) - stop_ms, to_mb(file_size(directory.get_file_path(time_ns))),
               to_mb(content_bytes), sizes);
    if (time_ns == *times_ns.rbegin()) throw SimulationInterrupted();
  };
  HistoryWriter history(options.output_directory, scenario.plant.layout);
  try {
    simulate_in_directory(scenario, options.output_directory, options, history);
  } catch (const SimulationInterrupted&) {
    return;
  }
}

/// Returns the time from the start of reading the checkpoint until the plant has run two more cycles.
double measure_restore_ms(const Scenario& scenario, RunOptions options, TimeNs time_ns,
                          const CheckpointDirectory& directory) {
  const TemporaryDirectory history_directory;
  const Clock::time_point start_time = Clock::now();
  double restore_ms = 0;
  options.simulation.checkpoint = std::make_shared<Checkpoint>(directory.read_newest(time_ns).value());
  options.simulation.on_start = [&](SimulationControl& control) {
    control.schedule_callback(time_ns + 2 * from_us(scenario.plant.timing.cycle_us));
  };
  options.simulation.callback_interval_cycles = INT_MAX;
  options.simulation.on_cycle = [&](SimulationControl&) {
    restore_ms = get_elapsed_ms(start_time);
    throw SimulationInterrupted();
  };
  HistoryWriter history(history_directory.get_path(), scenario.plant.layout);
  try {
    simulate_in_directory(scenario, options.output_directory, options, history);
  } catch (const SimulationInterrupted&) {
    return restore_ms;
  }
  throw std::runtime_error("the scenario ends too soon after the checkpoint");
}

/// Returns the result of `measure` in a child process, so that no measurement inherits the memory of another.
double run_in_child(const std::function<double()>& measure) {
  const auto result = make_process_shared<double>();
  std::fflush(stdout);
  if (check_system_call(fork(), "fork") == 0) {
    *result = measure();
    std::fflush(stdout);
    _exit(0);
  }
  int status = 0;
  if (wait(&status) < 0 || status != 0) throw std::runtime_error("a measurement has failed");
  return *result;
}

/// Returns the user and system time of all ended descendants.
double get_children_cpu_s() {
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

void run_benchmark(std::span<char*> arguments) {
  const Scenario scenario = load_scenario(arguments[0]);
  const TemporaryDirectory run_directory;
  RunOptions options{.output_directory = run_directory.get_path(),
                     .runtime = parse_enum<Runtime>(arguments[1]).value(),
                     .job_count = std::stoi(arguments[2])};
  std::set<TimeNs> times_ns;
  for (const char* argument : arguments.subspan(3)) times_ns.insert(from_ms(std::stod(argument)));
  CheckpointDirectory directory(run_directory.get_path() / "checkpoints",
                                {.max_count = times_ns.size(),
                                 .job_count = options.job_count,
                                 .on_warning = [](const std::string& line) { fmt::print(stderr, "{}", line); }});
  run_in_child([&] {
    save_checkpoints(scenario, options, times_ns, directory);
    return 0;
  });

  fmt::print("{:>8} {:>20} {:>6} {:>24} {:>6}\n", "time_ms", "restore_in_place_ms", "cpu_s", "restore_new_directory_ms",
             "cpu_s");
  for (const TimeNs time_ns : std::views::reverse(times_ns)) {
    const TemporaryDirectory new_directory;
    std::string row = fmt::format("{:8.0f}", to_ms(time_ns));
    for (const TemporaryDirectory* target : {&run_directory, &new_directory}) {
      options.output_directory = target->get_path();
      const double start_cpu_s = get_children_cpu_s();
      const double restore_ms = run_in_child([&] { return measure_restore_ms(scenario, options, time_ns, directory); });
      row += fmt::format(" {:{}.0f} {:6.1f}", restore_ms, target == &run_directory ? 20 : 24,
                         get_children_cpu_s() - start_cpu_s);
    }
    fmt::print("{}\n", row);
  }
}

}  // namespace
}  // namespace peerex

int main(int argument_count, char** arguments) try {
  if (argument_count < 5)
    throw std::invalid_argument("usage: checkpoint_benchmark SCENARIO RUNTIME JOB_COUNT TIME_MS...");
  peerex::run_benchmark(std::span(arguments, argument_count).subspan(1));
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
