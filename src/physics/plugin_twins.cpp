#include "physics/plugin_twins.h"

#include <algorithm>

#include "config/names.h"
#include "core/bytes.h"
#include "plugin/failure_log.h"
#include "plugin/guarded_call.h"

namespace peerex {
namespace {

std::string get_twin_name(UnitId unit) { return "the twin of " + get_unit_name(unit); }

PluginTwins::Job compute_job(const Regulator& regulator, PluginTwins::Job job) {
  if (job.is_start) {
    job.state = regulator.make_initial_state(job.measurement, job.setpoint);
  } else {
    job.output = regulator.step(job.measurement, job.setpoint, job.state);
  }
  job.is_pending = false;
  return job;
}

}  // namespace

PluginTwins::PluginTwins(const PlantConfig& plant)
    : failures_(plant.units.size()),
      memory_(plant.units.size() * sizeof(Job)),
      jobs_(memory_.get_pointer<Job>(), plant.units.size()),
      worker_("peerex:twin", [this] { execute_jobs(); }) {
  for (std::size_t index = 0; index < plant.units.size(); ++index) {
    const auto unit = static_cast<UnitId>(index);
    const std::filesystem::path& path = plant.units[unit].regulator.plugin;
    if (!path.empty()) twins_.push_back({unit, get_plugin(path), Regulator(plant, unit, get_twin_name(unit))});
  }
}

RegulatorState PluginTwins::make_initial_state(UnitId unit, const Measurement& measurement, const Setpoint& setpoint) {
  submit_job(unit, true, measurement, setpoint);
  run_jobs();
  return jobs_[unit].state;
}

void PluginTwins::submit_step(UnitId unit, const Measurement& measurement, const Setpoint& setpoint) {
  submit_job(unit, false, measurement, setpoint);
}

void PluginTwins::submit_job(UnitId unit, bool is_start, const Measurement& measurement, const Setpoint& setpoint) {
  Job& job = jobs_[unit];
  job = {true, is_start, measurement, setpoint, job.state, job.output};
}

void PluginTwins::run_jobs() {
  while (!is_stopped_ && std::ranges::any_of(jobs_, &Job::is_pending) && !worker_.run_work()) {
    const auto job = std::ranges::find(jobs_, true, &Job::is_pending);
    if (job == jobs_.end()) return;
    const auto unit = static_cast<UnitId>(job - jobs_.begin());
    const PluginFailure failure = take_plugin_failure(get_twin_name(unit)).failure;
    // A new process would start with new static variables, and so hide that they had changed.
    is_stopped_ = failures_[unit] != PluginFailure::kNone || failure == PluginFailure::kStaticState;
    failures_[unit] = failure == PluginFailure::kNone ? PluginFailure::kProcessEnded : failure;
  }
}

void PluginTwins::execute_jobs() const {
  for (const auto& [unit, library, regulator] : twins_) {
    if (!jobs_[unit].is_pending) continue;
    // A failure must leave the job as it was.
    const Job job = compute_job(regulator, jobs_[unit]);
    const Job repetition = compute_job(regulator, jobs_[unit]);
    if (!std::ranges::equal(get_bytes(job.state), get_bytes(repetition.state)) ||
        !std::ranges::equal(get_bytes(job.output.command), get_bytes(repetition.output.command))) {
      report_plugin_failure(library, get_twin_name(unit), PluginFailure::kStaticState);
    }
    jobs_[unit] = job;
  }
}

}  // namespace peerex
