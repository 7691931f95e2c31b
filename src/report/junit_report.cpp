#include <fmt/format.h>

#include <algorithm>

#include "report/formats.h"
#include "report/wording.h"

namespace peerex {
namespace {

std::string format_outcome(Promise promise, const CheckResult& result) {
  const PromiseResult& outcome = result.get_promise(promise);
  if (outcome.verdict == Verdict::kPass) return {};
  if (outcome.verdict == Verdict::kNotExercised) return R"(<skipped message="not_exercised"/>)";
  if (outcome.verdict == Verdict::kNoVerdict) {
    return fmt::format(R"(<error type="no_verdict" message="{}"/>)", escape_markup(result.evidence_error));
  }
  if (outcome.verdict == Verdict::kUndecided) {
    return fmt::format(R"(<error type="undecided" message="{}{}"/>)", escape_markup(describe_open_questions(outcome)),
                       find_permanent_cause(outcome).empty() ? "; run longer" : "");
  }
  std::string lines;
  for (const Violation& violation : outcome.violations) lines += escape_markup(describe_violation(violation)) + "\n";
  return fmt::format(R"(<failure type="{}" message="{} of {} checks failed">{}</failure>)", get_name(outcome.verdict),
                     outcome.violation_count, outcome.check_count, lines);
}

}  // namespace

std::string format_junit_report(const CheckResult& result, double wall_s) {
  const auto count_verdict = [&](Verdict verdict) {
    return std::ranges::count(result.promises, verdict, &PromiseResult::verdict);
  };
  std::string xml = fmt::format(
      "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<testsuites>\n"
      "<testsuite name=\"peerex\" tests=\"{}\" failures=\"{}\" errors=\"{}\" skipped=\"{}\" time=\"{:.3f}\">\n",
      kPromises.size(), count_verdict(Verdict::kFail) + count_verdict(Verdict::kOutside),
      count_verdict(Verdict::kNoVerdict) + count_verdict(Verdict::kUndecided), count_verdict(Verdict::kNotExercised),
      wall_s);
  for (const Promise promise : kPromises) {
    xml += fmt::format("<testcase classname=\"peerex.promises\" name=\"{}\">{}<system-out>{}</system-out></testcase>\n",
                       get_name(promise), format_outcome(promise, result),
                       escape_markup(describe_figures(promise, result)));
  }
  return xml + fmt::format("<system-out>{}</system-out>\n</testsuite>\n</testsuites>\n",
                           escape_markup(describe_verdict(result)));
}

}  // namespace peerex
