#include "physics/plugin_twins.h"

#include <fmt/core.h>

#include <algorithm>

#include "config/names.h"

namespace peerex {
namespace {

constexpr int kMaxFailureCount = 2;

std::string get_twin_name(UnitId unit) { return "the twin of " + get_unit_name(unit); }

}  // namespace

PluginTwins::PluginTwins(const PlantConfig& plant)
    : failure_counts_(plant.units.size()),
      memory_(plant.units.size() * sizeof(Job)),
      jobs_(memory_.get_pointer<Job>(), plant.units.size()),
      worker_("peerex:twin", [this] { execute_jobs(); }) {
  for (std::size_t index = 0; index < plant.units.size(); ++index) {
    const auto unit = static_cast<UnitId>(index);
    if (!plant.units[unit].regulator.plugin.empty()) regulators_.try_emplace(unit, plant, unit, get_twin_name(unit));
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
  job = {failure_counts_[unit] < kMaxFailureCount, is_start, measurement, setpoint, job.state, job.output};
}

void PluginTwins::run_jobs() {
  while (std::ranges::any_of(jobs_, &Job::is_pending) && !worker_.run_work()) {
    const auto job = std::ranges::find(jobs_, true, &Job::is_pending);
    const auto unit = static_cast<UnitId>(job - jobs_.begin());
    if (job == jobs_.end() || ++failure_counts_[unit] < kMaxFailureCount) continue;
    job->is_pending = false;
    fmt::print(stderr, "peerex: {}: its plug-in has failed twice, so the last command is held from now on\n",
               get_twin_name(unit));
  }
}

void PluginTwins::execute_jobs() const {
  for (const auto& [unit, regulator] : regulators_) {
    if (!jobs_[unit].is_pending) continue;
    // A failure must leave the job as it was.
    Job job = jobs_[unit];
    if (job.is_start) {
      job.state = regulator.make_initial_state(job.measurement, job.setpoint);
    } else {
      job.output = regulator.step(job.measurement, job.setpoint, job.state);
    }
    job.is_pending = false;
    jobs_[unit] = job;
  }
}

}  // namespace peerex
