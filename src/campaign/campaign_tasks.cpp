#include "campaign/campaign_tasks.h"

#include "batch/batch_document.h"
#include "batch/remote_tasks.h"
#include "campaign/restoration.h"

namespace peerex {
namespace {

constexpr int kMaxShrinkTestCount = 500;
/// Each test that reproduces a hang costs a whole timeout.
constexpr int kMaxHangShrinkTestCount = 12;

FailingScenario shrink_failure(const ShrinkTask& task, const NodeFactory& create_node, int timeout_s,
                               TaskChannel& channel) {
  const CampaignSchedule& schedule = task.schedule;
  // A schedule beyond the premise has that cause only from its undisturbed scenario.
  const bool is_unstable = task.defect.cause == kUnstableCause;
  const auto find_defect = [&](const Scenario& candidate) {
    std::optional<RunDefect> found;
    IsolatedTasks tasks{.timeout_s = timeout_s, .on_poll = [&] { channel.send_heartbeat(); }};
    tasks.run_task = [&](int, TaskContext& context) {
      return run_schedule({.scenario = candidate,
                           .is_within_premise = schedule.is_within_premise || is_unstable,
                           .tests_restoration = task.defect.cause == kRestorationCause},
                          create_node, context.channel);
    };
    tasks.on_result = [&](int, const TaskResult& task_result) {
      // The candidate is untested, so the shrinking counts as interrupted too.
      propagate_interruption(task_result);
      for (const RunOutcome outcome = decode_outcome(task_result); const RunDefect& defect : outcome.defects) {
        if (defect.cause == task.defect.cause) found = defect;
      }
    };
    run_isolated_tasks(tasks);
    return found;
  };
  FailingScenario failing{schedule.scenario, task.defect};
  if (is_unstable) {
    const Scenario undisturbed = make_undisturbed_scenario(schedule.scenario);
    if (const std::optional<RunDefect> defect = find_defect(undisturbed)) failing = {undisturbed, *defect};
  }
  return shrink_scenario(std::move(failing), find_defect,
                         task.defect.cause == kHangCause ? kMaxHangShrinkTestCount : kMaxShrinkTestCount,
                         task.keeps_plant);
}

nlohmann::json describe_schedule(const CampaignSchedule& schedule) {
  // A new member must not compile until it travels too.
  const auto& [scenario, is_within_premise, is_plant_healthy, features, tests_initial_stability, tests_restoration,
               station] = schedule;
  return {{"scenario", format_scenario(scenario)},
          {"is_within_premise", is_within_premise},
          {"is_plant_healthy", is_plant_healthy},
          {"features", features},
          {"tests_initial_stability", tests_initial_stability},
          {"tests_restoration", tests_restoration},
          {"station", station}};
}

}  // namespace

std::string run_shrink_task(const ShrinkTask& task, const NodeFactory& create_node, int timeout_s,
                            TaskChannel& channel) {
  const auto [scenario, defect] = shrink_failure(task, create_node, timeout_s, channel);
  return format_json_line(BatchJson::array({format_scenario(scenario), defect.message, scenario.events.size()}));
}

std::string encode_schedule_task(const CampaignSchedule& schedule) {
  return encode_task_input(kCampaignTaskType, describe_schedule(schedule));
}

std::string encode_shrink_task(const ShrinkTask& task) {
  nlohmann::json input = describe_schedule(task.schedule);
  input.update({{"defect", task.defect}, {"keeps_plant", task.keeps_plant}});
  return encode_task_input(kCampaignTaskType, std::move(input));
}

std::string run_campaign_task(const nlohmann::json& input, int timeout_s, TaskChannel& channel) {
  CampaignSchedule schedule{parse_scenario(input.at("scenario").get<std::string>()),
                            input.at("is_within_premise"),
                            input.at("is_plant_healthy"),
                            input.at("features"),
                            input.at("tests_initial_stability"),
                            input.at("tests_restoration"),
                            input.at("station")};
  if (!input.contains("defect")) return run_schedule(schedule, {}, channel);
  return run_shrink_task({std::move(schedule), input["defect"], input.at("keeps_plant")}, {}, timeout_s, channel);
}

}  // namespace peerex
