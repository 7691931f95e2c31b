#pragma once

#include <string>
#include <vector>

#include "checker/result.h"
#include "history/stored_run.h"

// Text that the terminal summary, report.html and junit.xml share.

namespace peerex {

/// Returns one sentence that explains the verdict of the run.
[[nodiscard]] std::string describe_verdict(const CheckResult& result);
/// Returns a line for each of trips, lost synchronism, overspeed, undamped oscillation and limiters that the run has.
[[nodiscard]] std::vector<std::string> list_machine_findings(const CheckResult& result);
/// Returns the first open question and the number of the others, or an empty string.
[[nodiscard]] std::string describe_open_questions(const PromiseResult& result);
/// Returns the cause of an open question that a longer run would not answer, or an empty string.
[[nodiscard]] std::string_view find_permanent_cause(const PromiseResult& result);
/// Returns whether the text `finding` names such a cause.
[[nodiscard]] bool has_permanent_cause(std::string_view finding);
/// Returns the size, runtime, clock and speed of the run.
[[nodiscard]] std::string describe_run(const StoredRun& run, double wall_s);
/// Returns the figures that belong to a promise.
[[nodiscard]] std::string describe_figures(Promise promise, const CheckResult& result);
[[nodiscard]] std::string describe_interval(TimeNs start_ns, TimeNs end_ns);
[[nodiscard]] std::string describe_violation(const Violation& violation);
/// Returns whether `violation` can be `outside` without any fault, as a trip or a limiter can.
[[nodiscard]] bool is_machine_finding(const Violation& violation);
/// Returns the facts that qualify the verdict, such as lost records and faults beyond the premise.
[[nodiscard]] std::vector<std::string> list_notes(const StoredRun& run, const CheckResult& result);

/// Replaces control characters and invalid UTF-8, so that users' text cannot drive a terminal or break a document.
[[nodiscard]] std::string make_printable(std::string_view text);
/// Returns make_printable(text), escaped for the text and the quoted attributes of HTML and XML.
[[nodiscard]] std::string escape_markup(std::string_view text);

}  // namespace peerex
