#pragma once

#include <nlohmann/json_fwd.hpp>

#include "checker/result.h"
#include "history/stored_run.h"
#include "report/page.h"

// What the reports add for a run that is judged by the host's clock. For any other run these functions do nothing.

namespace peerex {

void add_realtime_notes(const StoredRun& run, const CheckResult& result, std::vector<std::string>& notes);
void add_realtime_members(const StoredRun& run, const CheckResult& result, nlohmann::ordered_json& report);
void add_miss_section(const StoredRun& run, const CheckResult& result, HtmlPage& page);

}  // namespace peerex
