#include "report/stability_results.h"

#include <nlohmann/json.hpp>

namespace peerex {
namespace {

constexpr const char* kMemberName = "plugin_stability";

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StabilityResult, time_ns, unstable_units, has_grown, error)

void add_stability_results(const CheckResult& result, nlohmann::ordered_json& report) {
  if (!result.plugin_stability_results.empty()) report[kMemberName] = nlohmann::json(result.plugin_stability_results);
}

std::vector<StabilityResult> read_stability_results(const nlohmann::json& report) try {
  return report.value(kMemberName, std::vector<StabilityResult>());
} catch (const nlohmann::json::exception&) {
  return {};
}

}  // namespace peerex
