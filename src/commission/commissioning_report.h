#pragma once

#include "commission/commissioning.h"

namespace peerex {

[[nodiscard]] std::string format_commissioning_html(const CommissioningResult& result);
[[nodiscard]] std::string format_commissioning_json(const CommissioningResult& result);
/// Returns the terminal summary, which ends with a newline.
[[nodiscard]] std::string format_commissioning_summary(const CommissioningResult& result);

}  // namespace peerex
