#include "physics/plugin_twins.h"

#include <algorithm>

#include "config/names.h"
#include "core/bytes.h"
#include "plugin/failure_log.h"
#include "plugin/guarded_call.h"

namespace peerex {
namespace {

constexpr double kTrialResetRatio = 0.99;
/// A process that ends more often in one step is ended by its plug-in.
constexpr int kMaxKillsPerStep = 3;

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
  const std::vector<Job> submitted_jobs(jobs_.begin(), jobs_.end());
  int kill_count = 0;
  while (!is_stopped_ && std::ranges::any_of(jobs_, &Job::is_pending) && !worker_.run_work()) {
    const auto job = std::ranges::find(jobs_, true, &Job::is_pending);
    const UnitId unit = job == jobs_.end() ? twins_.back().unit : static_cast<UnitId>(job - jobs_.begin());
    const PluginFailure failure = take_plugin_failure(get_twin_name(unit)).failure;
    if (failure == PluginFailure::kNone && ++kill_count <= kMaxKillsPerStep) {
      // A kill from outside is no event, so it must leave no trace in the history. It can have torn a result.
      std::ranges::copy(submitted_jobs, jobs_.begin());
      continue;
    }
    // A new process would start with new static variables, and so hide that they had changed.
    is_stopped_ = failures_[unit] != PluginFailure::kNone || failure == PluginFailure::kStaticState;
    failures_[unit] = failure == PluginFailure::kNone ? PluginFailure::kProcessEnded : failure;
  }
}

void PluginTwins::execute_jobs() {
  for (Twin& twin : twins_) {
    const Job input = jobs_[twin.unit];
    if (!input.is_pending) continue;
    const auto verify_result = [&](const Job& arguments, const Job& expected) {
      const Job repetition = compute_job(twin.regulator, arguments);
      if (!std::ranges::equal(get_bytes(expected.state), get_bytes(repetition.state)) ||
          !std::ranges::equal(get_bytes(expected.output.command), get_bytes(repetition.output.command))) {
        report_plugin_failure(twin.library, get_twin_name(twin.unit), PluginFailure::kStaticState);
      }
    };
    if (twin.previous_step) verify_result(twin.previous_step->first, twin.previous_step->second);
    const Job result = compute_job(twin.regulator, input);
    if (input.is_start) {
      verify_result(input, result);
      // The repetition of this step follows a reset at another operating point, and those of the other units.
      Job trial = result;
      trial.is_start = false;
      twin.previous_step = {trial, compute_job(twin.regulator, trial)};
      Job other_start = input;
      other_start.measurement.voltage_pu *= kTrialResetRatio;
      other_start.measurement.field_current_pu *= kTrialResetRatio * kTrialResetRatio;
      compute_job(twin.regulator, other_start);
    } else {
      twin.previous_step = {input, result};
    }
    // A failure must leave the job as it was.
    jobs_[twin.unit] = result;
  }
}

}  // namespace peerex
