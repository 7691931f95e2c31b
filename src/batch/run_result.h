#pragma once

#include "batch/batch_document.h"

namespace peerex {

/// Returns the members `verdict`, `digest`, `findings`, `promises` and `metrics` of a sweep's point or a case.
[[nodiscard]] BatchJson describe_run_result(const CheckResult& result);

[[nodiscard]] Verdict get_json_verdict(const BatchJson& run_or_promise);

/// Returns the `margin_pct` of `promise` in `run`; infinite if it has none.
[[nodiscard]] double get_margin_pct(const BatchJson& run, Promise promise);

/// Returns the members `scenario` of an array of runs.
[[nodiscard]] std::vector<std::filesystem::path> list_scenario_files(const BatchJson& runs);

/// Returns one line for a text of RunOptions::on_warning, whose first line can introduce a long list.
[[nodiscard]] std::string shorten_warning(const std::string& text);

/// Returns an integer for a whole number of milliseconds.
[[nodiscard]] BatchJson make_time_ms(TimeNs time_ns);

}  // namespace peerex
