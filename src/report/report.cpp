#include "report/report.h"

#include <fmt/color.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "checker/parallel_tasks.h"
#include "core/file.h"
#include "report/formats.h"
#include "report/wording.h"

namespace peerex {
namespace {

constexpr std::array kFileNames{"report.json", "report.html", "junit.xml"};
constexpr std::size_t kMaxSummaryViolationCount = 3;

std::unique_ptr<StoredRun> open_checked_run(const std::filesystem::path& run_directory, const CheckResult& result) {
  return result.verdict == Verdict::kNoVerdict ? nullptr : std::make_unique<StoredRun>(run_directory);
}

std::string format_first_violations(const PromiseResult& result) {
  std::vector<const Violation*> violations;
  violations.reserve(result.violations.size());
  for (const Violation& violation : result.violations) violations.push_back(&violation);
  std::ranges::stable_partition(violations, &Violation::is_within_premise);
  violations.resize(std::min(violations.size(), kMaxSummaryViolationCount));
  std::string text;
  for (const Violation* violation : violations)
    text += fmt::format("      {}\n", make_printable(describe_violation(*violation)));
  if (result.violations.size() > violations.size()) {
    text += fmt::format("      {} of {} checks failed in all\n", result.violation_count, result.check_count);
  }
  return text;
}

}  // namespace

std::string format_verdict(Verdict verdict, int width, bool use_color) {
  using fmt::terminal_color;
  constexpr std::array kColors{terminal_color::bright_black, terminal_color::green, terminal_color::yellow,
                               terminal_color::red, terminal_color::red};
  const fmt::text_style style =
      use_color ? fg(kColors[static_cast<std::size_t>(verdict)]) | fmt::emphasis::bold : fmt::text_style{};
  return fmt::format(style, "{:<{}}", get_name(verdict), width);
}

void write_reports(const std::filesystem::path& run_directory, const CheckResult& result, double wall_s,
                   int job_count) {
  const auto run = open_checked_run(run_directory, result);
  const std::array<std::function<std::string()>, kFileNames.size()> formatters{
      [&] { return format_json_report(run.get(), result, wall_s); },
      [&] { return format_html_report(run.get(), result, wall_s, job_count); },
      [&] { return format_junit_report(result, wall_s); }};
  run_parallel_tasks(formatters.size(), job_count,
                     [&](std::size_t index) { replace_file(run_directory / kFileNames[index], formatters[index]()); });
}

double refresh_reports(const std::filesystem::path& run_directory, const CheckResult& result, int job_count) {
  const auto exists = [&](const std::string& name) { return std::filesystem::exists(run_directory / name); };
  auto stored =
      nlohmann::json::parse(exists("report.json") ? read_file(run_directory / "report.json") : "", nullptr, false);
  if (!stored.is_object()) stored = nlohmann::json::object();
  const double wall_s = stored["wall_s"].is_number() ? stored["wall_s"].get<double>() : 0;
  const auto current = nlohmann::json::parse(format_json_report(nullptr, result, wall_s));
  const bool is_current = stored["verdict"] == current["verdict"] && stored["promises"] == current["promises"];
  if (is_current && std::ranges::all_of(kFileNames, exists)) return wall_s;

  for (const std::string name : kFileNames) {
    if (!is_current && exists(name) && !exists("original." + name)) {
      std::filesystem::rename(run_directory / name, run_directory / ("original." + name));
    }
  }
  write_reports(run_directory, result, wall_s, job_count);
  return wall_s;
}

std::string format_promise_lines(const CheckResult& result, bool use_color) {
  std::string text;
  for (const Promise promise : kPromises) {
    const PromiseResult& outcome = result.get_promise(promise);
    text += fmt::format("  {:<11}{}{}\n{}", get_name(promise), format_verdict(outcome.verdict, 9, use_color),
                        describe_figures(promise, result), format_first_violations(outcome));
  }
  return text;
}

std::string format_summary(const std::filesystem::path& run_directory, const CheckResult& result, double wall_s,
                           bool use_color) {
  std::string text;
  if (const auto run = open_checked_run(run_directory, result)) {
    text = describe_run(*run, wall_s) + "\n\n";
    text += format_promise_lines(result, use_color) + "\n";
    for (const std::string& note : list_notes(*run, result)) text += note + "\n";
    text += fmt::format("Digest: {}\nReport: {}\n", result.digest,
                        make_printable((run_directory / "report.html").string()));
  }
  return text + fmt::format("Verdict: {} ({})\n", format_verdict(result.verdict, 0, use_color),
                            make_printable(describe_verdict(result)));
}

int get_exit_status(Verdict verdict) {
  if (verdict == Verdict::kNoVerdict) return 3;
  return verdict >= Verdict::kOutside ? 1 : 0;
}

}  // namespace peerex
