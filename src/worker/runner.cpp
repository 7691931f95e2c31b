#include "worker/runner.h"

#include <unistd.h>

#include "batch/group_run.h"
#include "batch/job_memory.h"
#include "campaign/campaign_tasks.h"
#include "config/input_access.h"
#include "contingency/case_result.h"
#include "core/error.h"
#include "core/error_description.h"
#include "core/heap.h"
#include "plugin/library.h"
#include "queue/job_protocol.h"

namespace peerex {
namespace {

using nlohmann::json;

class Runner {
 public:
  explicit Runner(int timeout_s)
      : timeout_s_(timeout_s),
        context_{{FileDescriptor(check_system_call(dup(STDERR_FILENO), "dup")), getppid()}, job_share_} {}

  void load_inputs(int inputs_number) try {
    const json inputs = json::from_cbor(read_file(get_input_path({}, inputs_number)));
    dictionary_ = inputs.at("dictionary");
    for (const auto& [path, content] : inputs.at("plugins").items())
      load_received_plugin(path, content.get_ref<const std::string&>());
  } catch (const std::exception& error) {
    context_.channel.exit_with_result(format_json_line(describe_error(error)));
  }

  void run_tasks() {
    while (const std::optional<int> number = ForkedTasks(context_, timeout_s_, {}).wait_for_next_task()) {
      const json input = read_task(*number);
      if (input.at("type") == kCampaignTaskType) {
        send_result(*number, {.text = run_campaign_task(input, timeout_s_, context_.channel)});
      } else {
        run_scenario_task(*number, input);
      }
      release_excess_memory();
    }
  }

 private:
  [[nodiscard]] json read_task(int number) const {
    return json::from_cbor(decompress_task(read_file(get_input_path({}, number)), dictionary_));
  }

  void send_result(int number, const TaskResult& result) const {
    context_.channel.send_message(
        format_json_line(BatchJson::array({number, result.status, result.text, result.lacks_resources})));
  }

  /// For a task with a shared beginning it does not return, and takes all further tasks as members of that group.
  void run_scenario_task(int first_number, const json& input) {
    const auto read_member = [this](int number) {
      const json task = read_task(number);
      return RunGroup::Member{number, task.at("divergence_ns"), task.at("checksum")};
    };
    const RunGroup group{.members = {read_member(first_number)},
                         .is_event_postponed = input.at("is_event_postponed"),
                         .is_single = input.at("is_single")};
    PlantConfig plant;
    RunSource source{.load_scenario = [&](int number, bool) {
      Scenario scenario = parse_scenario(read_task(number).at("scenario").get<std::string>());
      plant = scenario.plant;
      return scenario;
    }};
    if (input.at("type") == get_name(BatchKind::kContingency))
      source.describe_run = [&](const CheckResult& result) { return describe_case_run(result, plant); };
    run_group(source, group, timeout_s_, context_, std::bind_front(&Runner::send_result, this), read_member);
  }

  int timeout_s_;
  /// The worker limits the number of tasks.
  std::atomic<int> job_share_ = INT_MAX;
  TaskContext context_;
  std::string dictionary_;
};

}  // namespace

std::filesystem::path get_input_path(const std::filesystem::path& directory, int serial_number) {
  return directory / std::to_string(serial_number);
}

void run_runner(int inputs_number, int timeout_s) {
  try {
    retain_freed_memory();
    are_input_files_allowed = false;
    Runner runner(timeout_s);
    runner.load_inputs(inputs_number);
    runner.run_tasks();
  } catch (const std::exception& error) {
    exit_with_error(error);
  }
  _exit(EXIT_FAILURE);
}

}  // namespace peerex
