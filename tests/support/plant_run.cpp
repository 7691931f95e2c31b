#include "tests/support/plant_run.h"

#include <ranges>

#include "history/stored_run.h"

namespace peerex {
namespace {

/// Returns whether a promise is undecided for another reason than that the run ends in a transient or a record.
bool has_lasting_question(const CheckResult& result) {
  return std::ranges::any_of(kPromises, [&](Promise promise) {
    return std::ranges::any_of(result.get_promise(promise).open_questions, [&](const auto& question) {
      return promise != Promise::kRecords && !(promise == Promise::kVoltage && question.message.starts_with("at "));
    });
  });
}

}  // namespace

PlantRun::PlantRun(std::string_view scenario_text, RunOptions options)
    : PlantRun(parse_scenario(scenario_text), std::move(options)) {}

PlantRun::PlantRun(Scenario scenario, RunOptions options) : scenario_(std::move(scenario)) {
  options.output_directory = get_directory();
  result_ = run_scenario(scenario_, options);
  stored_run_ = std::make_unique<StoredRun>(get_directory());
}

PlantRun::~PlantRun() = default;

testing::AssertionResult PlantRun::has_passed() const { return describe_result(result_.verdict == Verdict::kPass); }

testing::AssertionResult PlantRun::has_no_breach() const {
  return describe_result(result_.verdict == Verdict::kPass ||
                         (result_.verdict == Verdict::kUndecided && !has_lasting_question(result_)));
}

testing::AssertionResult PlantRun::is_safe() const {
  return describe_result(result_.verdict >= Verdict::kPass && result_.verdict <= Verdict::kOutside &&
                         !result_.has_safety_violation() && (result_.verdict == Verdict::kOutside || has_no_breach()));
}

const HistoryReader& PlantRun::get_history() const { return stored_run_->get_history(); }

int PlantRun::find_source(std::string_view name) const {
  if (name.empty()) return 0;
  const std::optional<UnitId> unit = scenario_.plant.layout.find_unit(name);
  return unit ? *unit : scenario_.plant.layout.find_node(name).value();
}

testing::AssertionResult PlantRun::describe_result(bool is_success) const {
  testing::AssertionResult description(is_success);
  description << "verdict " << get_name(result_.verdict) << " " << result_.evidence_error;
  for (const Promise promise : kPromises) {
    for (const Violation& violation : result_.get_promise(promise).violations | std::views::take(4)) {
      description << fmt::format("\n  {} {} {:.3f}..{:.3f} ms: {}", get_name(promise), violation.node,
                                 to_ms(violation.start_ns), to_ms(violation.end_ns), violation.message);
    }
    for (const auto& question : result_.get_promise(promise).open_questions | std::views::take(4))
      description << fmt::format("\n  {} undecided: {}", get_name(promise), question.message);
  }
  return description;
}

}  // namespace peerex
