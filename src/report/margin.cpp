#include "report/margin.h"

#include <nlohmann/json.hpp>

namespace peerex {
namespace {

/// An infinite value would become null in JSON.
constexpr double kMaxValue = 1e12;

}  // namespace

nlohmann::ordered_json describe_margin(const PromiseResult& result) {
  const bool is_breached = result.violation_count > 0;
  if (result.verdict != Verdict::kPass && !is_breached) return {{"margin_pct", nullptr}};
  const auto& [quantity, unbounded_value, limit] = result.worst_value;
  const double value = std::min(unbounded_value, kMaxValue);
  if (quantity.empty() || is_breached != (value > limit)) {
    return {{"margin_pct", is_breached ? -100 : 100},
            {"quantity", "violation_count"},
            {"value", result.violation_count},
            {"limit", 0}};
  }
  return {{"margin_pct", 100 * (limit - value) / limit}, {"quantity", quantity}, {"value", value}, {"limit", limit}};
}

}  // namespace peerex
