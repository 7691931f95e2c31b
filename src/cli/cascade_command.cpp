#include "cli/cascade_command.h"

#include <fmt/core.h>
#include <unistd.h>

#include "cli/progress_bar.h"
#include "report/report.h"

namespace peerex {
namespace {

CascadeReport run_with_progress(const Scenario& scenario, const RunOptions& options, HostNetwork* network) {
  ProgressBar progress(to_ms(scenario.duration_ns), "plant ms");
  return run_cascade(scenario, options, network, [&](TimeNs time_ns) { progress.set_progress(to_ms(time_ns)); });
}

}  // namespace

int print_cascade_summary(const CascadeReport& report) {
  fmt::print("{}", report.format_summary(isatty(STDOUT_FILENO) != 0));
  return get_exit_status(report.get_verdict());
}

int run_cascade_share(const Scenario& scenario, const RunOptions& options, HostNetwork* network) {
  return print_cascade_summary(run_with_progress(scenario, options, network));
}

}  // namespace peerex
